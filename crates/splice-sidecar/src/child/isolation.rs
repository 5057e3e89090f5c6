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

/// Joins the namespaces that the agent has prepared, or else creates them. An error means that the
/// child must share the host's.
pub(crate) fn open_namespaces() -> Result<Namespaces> {
    if parse_switch(env::var(SWITCH_VARIABLE).ok().as_deref())? == Some(false) {
        bail!("{SWITCH_VARIABLE} is off");
    }
    if let Ok(cause) = env::var(ERROR_VARIABLE) {
        bail!(cause);
    }
    let socket = match env::var(DESCRIPTOR_VARIABLE) {
        Ok(number) => (number.parse().ok())
            .and_then(|number| take_inherited_descriptor(number).ok())
            .with_context(|| format!("a wrapper has closed the inherited descriptor {number}"))?,
        Err(_) if env::var_os(LAUNCH_FILE_VARIABLE).is_some() => bail!(
            "the agent has prepared none: upgrade it, or if --forward is not in the service's \
             command itself, set {SWITCH_VARIABLE}=on in the service's environment"
        ),
        Err(_) => prepare_namespaces(None)?.socket,
    };
    Namespaces::join(socket)
}

/// Returns how to start `command` with the sidecar's environment and working directory.
pub(super) fn create_spawn_options(
    namespaces: &Namespaces,
    command: &[String],
    variable: (&str, &str),
) -> Result<SpawnOptions> {
    let host_directory = namespaces.service_directory().and_then(|path| path.to_str());
    let translate = |text: OsString| match text.to_str().zip(host_directory) {
        Some((text, directory)) => text.replace(directory, SERVICE_DIRECTORY).into(),
        None => text,
    };
    let hidden_names = [&PRIVATE_VARIABLES[..], &[DESCRIPTOR_VARIABLE, variable.0]].concat();
    let environment = env::vars_os()
        .filter(|(name, _)| !hidden_names.iter().any(|hidden| name == hidden))
        .map(|(name, value)| (name, translate(value)))
        .chain([(variable.0.into(), variable.1.into())]);
    Ok(SpawnOptions {
        command: command.iter().map(|word| translate(word.into())).collect(),
        environment: environment.collect(),
        working_directory: namespaces.translate_path(&env::current_dir()?),
        pid: FIRST_PID,
        clock_offsets_ns: [0, 0],
        is_skeleton: false,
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
        paths: arguments.paths.create_options(),
        create_socket: Arc::new(create_socket),
    }
}
