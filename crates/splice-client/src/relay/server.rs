//! The agent's end of the relay.

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    os::unix::net,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use http_body_util::{BodyExt, Either, Full, Limited};
use hyper::{
    Request, Response, StatusCode, body::Incoming, header::CONTENT_TYPE,
    server::conn::http2::Builder, service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use splice_api::{ApiError, ErrorCode, RelayToken, path};
use splice_proto::id::InstanceId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ACCEPTED_BYTE, LONG_TIMEOUTS_HEADER, PROBE_PATH, REFUSAL_STATUS, RELAYED_PATHS, with_short_path,
};
use crate::{ControlClient, error::convert_transport_error};

/// Further instances connect directly.
const MAX_INSTANCES: usize = 1024;
/// One instance gets a small part of the 4,096 calls that control allows on a connection.
const MAX_CALLS_PER_INSTANCE: u32 = 32;
const MAX_BODY_BYTES: usize = 64 << 10;
const MAX_HEADER_BYTES: u32 = 4 << 10;
const MAX_PENDING_CONNECTIONS: usize = 16;
const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

type RelayedResponse = Response<Either<Incoming, Full<Bytes>>>;

struct Relay {
    client: ControlClient,
    long_timeout_client: ControlClient,
    /// An instance's new connection replaces its previous one.
    connections: Mutex<HashMap<InstanceId, AbortOnDropHandle<()>>>,
}

/// Listens at `path`, in place of the socket that an earlier agent has left.
pub fn bind_relay_socket(path: &Path) -> io::Result<net::UnixListener> {
    let _ = std::fs::remove_file(path);
    let listener = with_short_path(path, |path| net::UnixListener::bind(path))?;
    listener.set_nonblocking(true).map(|()| listener)
}

/// Relays for each instance that presents the token which `find_token` returns for it. `agent` is
/// the agent's client. It returns only if `listener` cannot be registered.
pub async fn serve_relay(
    listener: net::UnixListener,
    agent: ControlClient,
    find_token: impl Fn(InstanceId) -> Option<RelayToken> + Send + Sync + 'static,
) -> io::Result<Infallible> {
    let listener = UnixListener::from_std(listener)?;
    let client = agent.with_shared_connections(splice_identity::RELAY_MARKER);
    let relay = Arc::new(Relay {
        long_timeout_client: client.with_long_timeouts(),
        client,
        connections: Mutex::default(),
    });
    let (permits, find_token) =
        (Arc::new(Semaphore::new(MAX_PENDING_CONNECTIONS)), Arc::new(find_token));
    loop {
        let permit = permits.clone().acquire_owned().await;
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let (relay, find_token) = (relay.clone(), find_token.clone());
        tokio::spawn(async move {
            let _permit = permit;
            if let Ok(Ok((instance_id, token))) =
                timeout(PREAMBLE_TIMEOUT, read_preamble(&mut stream)).await
                && find_token(instance_id)
                    .is_some_and(|expected| u128::from_be_bytes(expected.0) == token)
            {
                relay.admit_connection(instance_id, stream);
            }
        });
    }
}

async fn read_preamble(stream: &mut UnixStream) -> io::Result<(InstanceId, u128)> {
    Ok((InstanceId(stream.read_u128().await?), stream.read_u128().await?))
}

impl Relay {
    fn admit_connection(self: Arc<Self>, instance_id: InstanceId, stream: UnixStream) {
        let mut connections = self.connections.lock();
        connections.retain(|&id, task| id != instance_id && !task.is_finished());
        if connections.len() < MAX_INSTANCES {
            let task = tokio::spawn(self.clone().serve_connection(instance_id, stream));
            connections.insert(instance_id, AbortOnDropHandle::new(task));
        }
    }

    async fn serve_connection(self: Arc<Self>, instance_id: InstanceId, mut stream: UnixStream) {
        if stream.write_u8(ACCEPTED_BYTE).await.is_err() {
            return;
        }
        let service = service_fn(move |request| {
            let relay = self.clone();
            async move {
                let result = relay.forward_request(instance_id, request).await;
                Ok::<_, Infallible>(result.unwrap_or_else(build_error_response))
            }
        });
        let _ = Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_CALLS_PER_INSTANCE)
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_send_buf_size(MAX_BODY_BYTES)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), service)
            .await;
    }

    async fn forward_request(
        &self,
        instance_id: InstanceId,
        request: Request<Incoming>,
    ) -> Result<RelayedResponse, ApiError> {
        let (head, body) = request.into_parts();
        if head.uri.path() == PROBE_PATH {
            return Ok(Response::new(Either::Right(Full::default())));
        }
        let build_refusal = |message: String| ApiError::new(ErrorCode::Forbidden, message);
        let address = head.uri.authority().and_then(|it| it.as_str().parse::<SocketAddr>().ok());
        if !address.is_some_and(|address| self.client.addresses().contains(&address))
            || head.uri.scheme_str() != Some("https")
            || !RELAYED_PATHS.contains(&head.uri.path())
        {
            return Err(build_refusal(format!("the agent does not relay {}", head.uri)));
        }
        let expiry = self.client.credentials.as_ref().map(|it| it.certificate_info().expires_at);
        if expiry < Some(SystemTime::now()) {
            return Err(build_refusal("the agent's certificate has expired".into()));
        }
        // A paused instance must not hold a call open on the shared connection.
        let body = Limited::new(body, MAX_BODY_BYTES).collect().await;
        let body = body.map_err(|error| build_refusal(error.to_string()))?.to_bytes();
        let mut builder = Request::builder()
            .method(head.method)
            .uri(head.uri)
            .header(path::RELAYED_INSTANCE_HEADER, instance_id.to_string());
        for name in [CONTENT_TYPE.as_str(), path::RELAYED_ISSUER_HEADER] {
            if let Some(value) = head.headers.get(name) {
                builder = builder.header(name, value);
            }
        }
        let request =
            builder.body(Full::new(body)).map_err(|error| build_refusal(error.to_string()))?;
        let client = match head.headers.contains_key(LONG_TIMEOUTS_HEADER) {
            true => &self.long_timeout_client,
            false => &self.client,
        };
        match client.get_connection_pool().request(request).await {
            Ok(response) => Ok(response.map(Either::Left)),
            Err(error) if is_agent_error(&error) => Err(build_refusal(error.to_string())),
            Err(error) => Err(convert_transport_error(&error)),
        }
    }
}

/// Returns whether TLS failed or the agent lacks a resource. An instance has its own certificate,
/// roots and limits, so its direct call may succeed.
fn is_agent_error(error: &(dyn std::error::Error + 'static)) -> bool {
    match error.downcast_ref::<io::Error>() {
        Some(error) if error.kind() == io::ErrorKind::InvalidData => true,
        Some(error) => match error.raw_os_error() {
            Some(code) => [libc::EMFILE, libc::ENOBUFS, libc::ENOMEM].contains(&code),
            None => error.get_ref().is_some_and(|inner| is_agent_error(inner)),
        },
        None => error.source().is_some_and(is_agent_error),
    }
}

fn build_error_response(error: ApiError) -> RelayedResponse {
    let body = serde_json::to_vec(&error).expect("an error has only strings");
    let mut response = Response::new(Either::Right(Full::from(body)));
    *response.status_mut() = match error.code {
        ErrorCode::Forbidden => REFUSAL_STATUS,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    response
}
