//! Obtains the instance's identity: from an agent's launch file, or with a join token.

use std::{env, fmt::Display, fs, net::SocketAddr, path::Path, pin::pin, time::Duration};

use mio::net::TcpListener;
use splice_api::{
    ControlEndpoints, ENDPOINTS_FILE_PATH, ErrorCode, JoinRequest, LAUNCH_FILE_VARIABLE,
    LAUNCH_FILE_VERSION, LaunchFile, LaunchResponse, path,
};
use splice_client::{ControlAddresses, ControlClient};
use splice_identity::SigningRequest;
use tokio::{
    signal::unix::Signal,
    time::{sleep, timeout},
};

use super::{
    RunError,
    acceptor::bind_listener,
    endpoints::{EndpointSource, EndpointWatcher},
};

const JOIN_TOKEN_VARIABLE: &str = "SPLICE_JOIN_TOKEN";
/// Names a file that exists once control has accepted the join token, for a readiness probe.
const READY_FILE_VARIABLE: &str = "SPLICE_READY_FILE";
const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a standby waits after SIGTERM for the answer to a join that control may have committed.
const JOIN_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A committed launch, with the listener on its private address.
pub(super) struct Startup {
    pub(super) file: LaunchFile,
    pub(super) endpoints: EndpointWatcher,
    pub(super) listener: TcpListener,
    pub(super) has_agent: bool,
    /// SIGTERM arrived during the join. The instance only reports its stop, which frees the move.
    pub(super) is_terminated: bool,
}

pub(super) async fn obtain_launch(terminate: &mut Signal) -> Result<Startup, RunError> {
    if let Some(path) = env::var_os(LAUNCH_FILE_VARIABLE) {
        let path = Path::new(&path);
        let file = read_launch_file(path).map_err(|error| {
            RunError::Launch(format!("cannot read the launch file {}: {error}", path.display()))
        })?;
        let listener = bind_listener(file.launch.placement.private_address)?;
        let source = EndpointSource::Agent(path.with_file_name(ENDPOINTS_FILE_PATH));
        let LaunchFile { control_addresses, ca_certificate_pem, .. } = file.clone();
        let endpoints = EndpointWatcher::new(
            source,
            ControlEndpoints { control_addresses, ca_certificate_pem },
        );
        Ok(Startup { file, endpoints, listener, has_agent: true, is_terminated: false })
    } else if let Ok(token) = env::var(JOIN_TOKEN_VARIABLE) {
        join_cluster(token.trim().to_owned(), terminate).await
    } else {
        Err(RunError::Launch(format!(
            "neither {LAUNCH_FILE_VARIABLE} nor {JOIN_TOKEN_VARIABLE} is set; start this program \
             with `splice service create NAME --listen URL -- COMMAND`"
        )))
    }
}

fn read_launch_file(path: &Path) -> crate::Result<LaunchFile> {
    let file: LaunchFile = serde_json::from_slice(&fs::read(path)?)?;
    match file.format_version {
        LAUNCH_FILE_VERSION => Ok(file),
        version => {
            Err(format!("format_version is {version}, expected {LAUNCH_FILE_VERSION}").into())
        }
    }
}

async fn join_cluster(token: String, terminate: &mut Signal) -> Result<Startup, RunError> {
    // A volume may keep the file of an earlier process.
    let _ = env::var_os(READY_FILE_VARIABLE).map(fs::remove_file);
    let (names, control_addresses) =
        parse_variable("SPLICE_CONTROL_ADDRESSES", None, resolve_addresses)?;
    let (ca_file, ca_certificate_pem) = parse_variable("SPLICE_CA_FILE", None, |path| {
        std::io::Result::Ok((std::path::absolute(path)?, fs::read_to_string(path)?))
    })?;
    let listener =
        bind_listener(parse_variable("SPLICE_PRIVATE_ADDRESS", None, parse_private_address)?)?;
    let private_address = listener.local_addr()?;
    let SigningRequest { csr_pem, private_key_pem } =
        SigningRequest::generate().map_err(|error| RunError::Join(error.into()))?;
    let host = env::var("SPLICE_HOST").or_else(|_| env::var("HOSTNAME"));
    let request = JoinRequest {
        token,
        csr_pem,
        private_address,
        host: host.unwrap_or_else(|_| "unnamed".to_owned()),
        replace_holder: parse_variable("SPLICE_REPLACE_HOLDER", Some("false"), str::parse)?,
    };
    let client = ControlClient::new_anonymous(control_addresses.clone(), &ca_certificate_pem)
        .map_err(|error| RunError::Join(error.into()))?;
    let mut endpoints = EndpointWatcher::new(
        EndpointSource::Environment { names, ca_file },
        ControlEndpoints { control_addresses, ca_certificate_pem },
    );
    let (LaunchResponse { launch, certificate_chain_pem }, is_terminated) =
        repeat_join(client.clone(), &mut endpoints, &request, terminate)
            .await
            .map_err(RunError::Join)?;
    // A connection from before a rotation may have brought a certificate of the new authority.
    endpoints.reload_roots();
    let file = LaunchFile {
        format_version: LAUNCH_FILE_VERSION,
        launch,
        control_addresses: client.addresses(),
        ca_certificate_pem: endpoints.current.ca_certificate_pem.clone(),
        certificate_chain_pem,
        private_key_pem,
        relay: None,
    };
    Ok(Startup { file, endpoints, listener, has_agent: false, is_terminated })
}

/// Repeats `request` until the service needs an instance. Also returns whether SIGTERM has arrived.
async fn repeat_join(
    mut client: ControlClient,
    endpoints: &mut EndpointWatcher,
    request: &JoinRequest,
    terminate: &mut Signal,
) -> crate::Result<(LaunchResponse, bool)> {
    // Control scopes the idempotency key by `csr_pem`. A call that a change interrupts keeps it.
    let mut call_index = 0_u64;
    let mut changes = endpoints.clone().subscribe();
    loop {
        let call_client = client.clone();
        let call =
            call_client.post(path::JOIN).json(request).idempotency_key(call_index.to_string());
        let mut answer = pin!(call.send_until_served());
        tokio::select! {
            result = &mut answer => match result {
                Err(error) if error.code() == Some(ErrorCode::NoVacancy) => {
                    if call_index == 0 {
                        create_ready_file()?;
                    }
                    call_index += 1;
                }
                result => {
                    let response = result?;
                    create_ready_file()?;
                    return Ok((response, false));
                }
            },
            Some(latest) = changes.recv() => {
                endpoints.current = latest;
                client.set_addresses(endpoints.current.control_addresses.clone().into()).await?;
                client = client.with_anonymous_roots(&endpoints.current.ca_certificate_pem)?;
                continue;
            }
            _ = terminate.recv() => match timeout(JOIN_ANSWER_TIMEOUT, answer).await {
                Ok(Ok(response)) => return Ok((response, true)),
                _ => break,
            },
        }
        tokio::select! {
            () = sleep(JOIN_RETRY_INTERVAL) => {}
            _ = terminate.recv() => break,
        }
    }
    Err("SIGTERM arrived first".into())
}

fn create_ready_file() -> crate::Result {
    let Some(path) = env::var_os(READY_FILE_VARIABLE) else { return Ok(()) };
    fs::write(&path, "")
        .map_err(|error| format!("cannot create {READY_FILE_VARIABLE}={path:?}: {error}").into())
}

fn parse_variable<T, E: Display>(
    name: &str,
    default: Option<&str>,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, RunError> {
    let value = env::var(name).ok().or(default.map(str::to_owned)).ok_or_else(|| {
        RunError::Launch(format!("{name} must be set together with {JOIN_TOKEN_VARIABLE}"))
    })?;
    parse(&value).map_err(|error| RunError::Launch(format!("invalid {name}={value:?}: {error}")))
}

fn parse_private_address(text: &str) -> crate::Result<SocketAddr> {
    let address: SocketAddr = text.parse()?;
    if address.ip().is_unspecified() {
        return Err("gateways cannot dial a wildcard address".into());
    }
    Ok(address)
}

fn resolve_addresses(list: &str) -> crate::Result<(ControlAddresses, Vec<SocketAddr>)> {
    let entries = list.split(',').map(str::trim).filter(|entry| !entry.is_empty());
    let names = ControlAddresses::try_from(entries.map(str::to_owned).collect::<Vec<_>>())?;
    let addresses = names.resolve()?;
    Ok((names, addresses))
}

#[test]
fn released_launch_file_is_read_and_still_written() {
    let file: LaunchFile = serde_json::from_slice(splice_golden::LAUNCH_FILE).unwrap();
    assert_eq!(file.format_version, LAUNCH_FILE_VERSION);
    let expected = serde_json::from_slice(splice_golden::LAUNCH_FILE).unwrap();
    assert!(splice_golden::extends_value(&serde_json::json!(file), &expected));
}
