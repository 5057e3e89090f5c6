//! Obtains the namespaces of a child that can move as a process image.

use std::{env, ffi::OsString, os::fd::OwnedFd, sync::Arc};

use anyhow::{Context, Result, bail};
use splice_api::LAUNCH_FILE_VARIABLE;
use splice_image::ProgramOptions;
use splice_namespace::{
    DESCRIPTOR_VARIABLE, ERROR_VARIABLE, FIRST_PID, Namespaces, SERVICE_DIRECTORY, SWITCH_VARIABLE,
    SpawnOptions, parse_switch, prepare_namespaces, take_inherited_descriptor,
};

use super::{ChildArguments, PRIVATE_VARIABLES};

/// The namespaces that the agent has prepared, or without an agent the right to create some.
pub(crate) struct NamespaceSource {
    socket: Option<OwnedFd>,
    is_required: bool,
}

impl NamespaceSource {
    /// Call it before any process is started. An error means that the child must share the host's.
    pub fn open() -> Result<Self> {
        let switch = parse_switch(env::var(SWITCH_VARIABLE).ok().as_deref())?;
        if switch == Some(false) {
            bail!("{SWITCH_VARIABLE} is off");
        }
        if let Ok(cause) = env::var(ERROR_VARIABLE) {
            bail!(cause);
        }
        let socket = match env::var(DESCRIPTOR_VARIABLE) {
            Ok(number) => Some(
                (number.parse().ok())
                    .and_then(|number| take_inherited_descriptor(number).ok())
                    .with_context(|| {
                        format!("a wrapper has closed the inherited descriptor {number}")
                    })?,
            ),
            Err(_) if env::var_os(LAUNCH_FILE_VARIABLE).is_some() => bail!(
                "the agent has prepared none: upgrade it, or if a script runs the sidecar or adds \
                 --forward, set {SWITCH_VARIABLE}=on in the service's environment"
            ),
            Err(_) => None,
        };
        Ok(Self { socket, is_required: switch.is_some() })
    }

    /// Returns whether the service asks for namespaces, whatever its program is.
    pub fn is_required(&self) -> bool {
        self.is_required
    }

    pub fn join(mut self) -> Result<Namespaces> {
        Namespaces::join(match self.socket.take() {
            Some(socket) => socket,
            None => prepare_namespaces(None)?.socket,
        })
    }
}

/// Ends the init process of unused namespaces. The inherited descriptor itself stays open.
impl Drop for NamespaceSource {
    fn drop(&mut self) {
        if let Some(socket) = &self.socket {
            let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
        }
    }
}

/// Returns how to start `command` with the sidecar's environment and working directory.
pub(super) fn create_spawn_options(
    namespaces: &Namespaces,
    arguments: &ChildArguments,
    variable: (&str, &str),
    has_private_directories: bool,
) -> Result<SpawnOptions> {
    let host_directory = namespaces.service_directory().and_then(|path| path.to_str());
    let translate = |text: OsString| match text.to_str().zip(host_directory) {
        Some((text, directory)) => text.replace(directory, SERVICE_DIRECTORY).into(),
        None => text,
    };
    let hidden_names = [&PRIVATE_VARIABLES[..], &[variable.0]].concat();
    let environment = env::vars_os()
        .filter(|(name, _)| !hidden_names.iter().any(|hidden| name == hidden))
        .map(|(name, value)| (name, translate(value)))
        .chain([(variable.0.into(), variable.1.into())]);
    Ok(SpawnOptions {
        command: arguments.command.iter().map(|word| translate(word.into())).collect(),
        environment: environment.collect(),
        working_directory: namespaces.translate_path(&env::current_dir()?),
        pid: FIRST_PID,
        has_private_directories,
        ..SpawnOptions::default()
    })
}

pub(crate) fn create_program_options(
    namespaces: &Namespaces,
    arguments: &ChildArguments,
) -> ProgramOptions {
    let sockets = namespaces.sockets().clone();
    let create_socket = move |domain: i32, kind: i32, protocol: i32| {
        sockets.create_socket(domain.into(), kind.into(), Some(protocol.into())).map(OwnedFd::from)
    };
    ProgramOptions {
        init_pid: namespaces.init_pid(),
        working_directory: namespaces.service_directory().map(|_| SERVICE_DIRECTORY.into()),
        host_working_directory: namespaces.service_directory().map(Into::into),
        paths: arguments.paths.create_options(namespaces),
        create_socket: Arc::new(create_socket),
    }
}
