//! An instance's connection to its agent.

use std::{io, path::Path, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
    header::HeaderValue,
};
use hyper_util::rt::TokioIo;
use socket2::{Domain, SockAddr, Socket, Type};
use splice_api::{RelayAccess, path::RELAYED_ISSUER_HEADER};
use splice_proto::id::InstanceId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    sync::Mutex,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    ACCEPTED_BYTE, LONG_TIMEOUTS_HEADER, PROBE_PATH, REFUSAL_STATUS, RELAYED_PATHS, with_short_path,
};

/// An agent that does not answer by itself within this many intervals is hung. They are counted, not
/// timed, so that an instance that was paused or is short of CPU does not blame its agent.
const AGENT_TIMEOUT_INTERVAL_COUNT: u32 = 10;
const AGENT_TIMEOUT_INTERVAL: Duration = Duration::from_millis(25);
/// After this time without a response, the instance checks whether the agent is the cause.
const PROBE_DELAY: Duration = Duration::from_millis(100);
/// How long calls do not wait for an agent that was hung.
const HUNG_AGENT_PERIOD: Duration = Duration::from_secs(3);

pub(crate) struct RelayLink {
    access: RelayAccess,
    instance_id: InstanceId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    connection: Option<Connection>,
    hung_at: Option<Instant>,
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Full<Bytes>>,
    executor: CancellableExecutor,
}

/// Hyper keeps a connection open while it has a stream, unless its tasks end.
#[derive(Clone, Default)]
struct CancellableExecutor(CancellationToken);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for CancellableExecutor {
    fn execute(&self, future: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(future));
    }
}

impl RelayLink {
    pub fn new(access: RelayAccess, instance_id: InstanceId) -> Arc<Self> {
        Arc::new(Self { access, instance_id, state: Mutex::default() })
    }

    /// Returns `None` if the instance must send `request` directly. Control may have served it.
    /// `backlog` is the time that control is expected to take.
    pub async fn send_request(
        &self,
        mut request: Request<Full<Bytes>>,
        issuer_id: &str,
        has_long_timeouts: bool,
        backlog: Duration,
    ) -> Option<Response<Incoming>> {
        RELAYED_PATHS.contains(&request.uri().path()).then_some(())?;
        let headers = request.headers_mut();
        headers.insert(RELAYED_ISSUER_HEADER, issuer_id.try_into().ok()?);
        if has_long_timeouts {
            headers.insert(LONG_TIMEOUTS_HEADER, HeaderValue::from_static("1"));
        }
        let mut connection = self.get_connection().await?;
        let result = tokio::select! {
            biased;
            result = connection.sender.send_request(request) => result,
            () = self.close_if_hung(PROBE_DELAY + backlog) => return None,
        };
        let refusals = [REFUSAL_STATUS, StatusCode::UNAUTHORIZED];
        result.ok().filter(|response| !refusals.contains(&response.status()))
    }

    /// Probes the agent once, after `delay`. It returns only if it has closed the connection.
    pub async fn close_if_hung(&self, delay: Duration) {
        sleep(delay).await;
        let connection = self.state.lock().await.connection.clone();
        if let Some(Connection { mut sender, executor }) = connection {
            let probe = Request::get(format!("http://agent{PROBE_PATH}")).body(Full::default());
            if wait_for_agent(sender.send_request(probe.expect("the URI is valid"))).await.is_none()
            {
                self.state.lock().await.hung_at = Some(Instant::now());
                return executor.0.cancel();
            }
        }
        std::future::pending().await
    }

    /// Ends the calls in flight, which makes a watch open again.
    pub async fn close_connection(&self) {
        if let Some(connection) = self.state.lock().await.connection.take() {
            connection.executor.0.cancel();
        }
    }

    async fn get_connection(&self) -> Option<Connection> {
        let mut state = self.state.lock().await;
        state.connection.take_if(|it| it.sender.is_closed() || it.executor.0.is_cancelled());
        let is_hung = state.hung_at.is_some_and(|it| it.elapsed() < HUNG_AGENT_PERIOD);
        if state.connection.is_none() && !is_hung {
            match wait_for_agent(self.open_connection()).await {
                Some(Ok(connection)) => state.connection = Some(connection),
                Some(Err(error)) => tracing::debug!(%error, "cannot connect to the agent's relay"),
                None => state.hung_at = Some(Instant::now()),
            }
        }
        state.connection.clone()
    }

    async fn open_connection(&self) -> io::Result<Connection> {
        // A Unix socket connects at once, or fails if the listener's backlog is full.
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        let path = Path::new(&self.access.socket_path);
        with_short_path(path, |path| socket.connect(&SockAddr::unix(path)?))?;
        let mut stream = UnixStream::from_std(socket.into())?;
        let preamble = [self.instance_id.0.to_be_bytes(), self.access.token.0];
        stream.write_all(preamble.as_flattened()).await?;
        if stream.read_u8().await? != ACCEPTED_BYTE {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let executor = CancellableExecutor::default();
        let (sender, connection) = Builder::new(executor.clone())
            .handshake(TokioIo::new(stream))
            .await
            .map_err(io::Error::other)?;
        hyper::rt::Executor::execute(&executor, connection);
        Ok(Connection { sender, executor })
    }
}

/// Returns `None` if the agent is hung.
async fn wait_for_agent<T>(answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = pin!(answer);
    for _ in 0..AGENT_TIMEOUT_INTERVAL_COUNT {
        if let Ok(output) = timeout(AGENT_TIMEOUT_INTERVAL, &mut answer).await {
            return Some(output);
        }
    }
    None
}
