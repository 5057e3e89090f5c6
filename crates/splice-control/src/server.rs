//! Accepts TLS connections, and serves HTTP/1.1 and HTTP/2 on them.

mod admission;

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::Router;
use hyper::{Request, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use socket2::{SockRef, TcpKeepalive};
use splice_identity::{CertificateInfo, compute_issuer_id};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::OwnedSemaphorePermit,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::task::AbortOnDropHandle;
use tower_service::Service;

use self::admission::{Admission, ClientClass, SocketCount};
use crate::{
    api::{Caller, build_router},
    metrics::GaugeGuard,
    node::Node,
    raft::transport::{create_socket, list_protocols},
};

const LISTEN_BACKLOG: u32 = 4096;
/// Allows for a client on a delayed path. `MAX_ANONYMOUS_CONNECTIONS` bounds the cost.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the calls of a closing connection may continue.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// A slow client's handshake continues after this time without its permit.
const MAX_PERMIT_DURATION: Duration = Duration::from_millis(50);
/// Beyond this many connections without a certificate, handshakes included, the oldest is closed.
const MAX_ANONYMOUS_CONNECTIONS: usize = 2048;
const ANONYMOUS_CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
/// A connection stops taking calls this long before its lifetime ends.
const CLOSING_PERIOD: Duration = Duration::from_secs(1);
const ROTATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A peer that acknowledges or reads nothing for this long is disconnected.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_HEADER_BYTES: u32 = 64 << 10;
const MAX_CALLS_PER_CONNECTION: u32 = 4096;

struct Server {
    node: Arc<Node>,
    acceptor: TlsAcceptor,
    router: Router,
    admission: Admission,
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PEER_TIMEOUT))?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(PEER_TIMEOUT))?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn serve_connections(listener: TcpListener, node: Arc<Node>) {
    let mut config = node.certificates.credentials.build_control_server_config();
    config.alpn_protocols = list_protocols(&[b"h2", b"http/1.1"]);
    let server = Arc::new(Server {
        acceptor: TlsAcceptor::from(Arc::new(config)),
        router: build_router(node.clone()),
        admission: Admission::new(node.config.get_worker_count()),
        node,
    });
    let mut anonymous_tasks: VecDeque<AbortHandle> = VecDeque::new();
    loop {
        let result = listener.accept().await;
        // A handle keeps the memory of its finished task allocated.
        while anonymous_tasks.pop_front_if(|task| task.is_finished()).is_some() {}
        let result = result.and_then(|(socket, _)| Ok((socket, server.admission.count_socket()?)));
        if result.is_err() || anonymous_tasks.len() >= MAX_ANONYMOUS_CONNECTIONS {
            anonymous_tasks.retain(|task| !task.is_finished());
        }
        match result {
            Ok((socket, count)) => {
                let task = tokio::spawn(server.clone().admit_connection(socket, count));
                anonymous_tasks.push_back(task.abort_handle());
                let excess = anonymous_tasks.len().saturating_sub(MAX_ANONYMOUS_CONNECTIONS);
                anonymous_tasks.drain(..excess).for_each(|task| task.abort());
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                anonymous_tasks.drain(..anonymous_tasks.len() / 2).for_each(|task| task.abort());
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

impl Server {
    /// Waits for the ClientHello and a permit, then passes a client to the runtime of its class.
    async fn admit_connection(
        self: Arc<Self>,
        socket: TcpStream,
        count: SocketCount,
    ) -> io::Result<()> {
        let mut hello = [0; 1024];
        let length = timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut hello)).await??;
        let class = ClientClass::from_hello(&hello[..length]);
        let Some(permit) = self.admission.acquire_permit(class).await else {
            self.node.metrics.shed_connections.inc();
            return Ok(());
        };
        let runtime = match class {
            ClientClass::Peer => return self.authenticate_connection(socket, permit, count).await,
            ClientClass::Node => self.node.api_runtime.clone(),
            ClientClass::Relay | ClientClass::Other => self.node.instance_runtime.clone(),
        };
        let socket = socket.into_std()?;
        let serving = async move {
            self.authenticate_connection(TcpStream::from_std(socket)?, permit, count).await
        };
        AbortOnDropHandle::new(runtime.spawn(serving)).await?
    }

    /// Serves an anonymous connection itself, and gives an authenticated one a task of its own.
    async fn authenticate_connection(
        &self,
        socket: TcpStream,
        permit: OwnedSemaphorePermit,
        socket_count: SocketCount,
    ) -> io::Result<()> {
        let count = (GaugeGuard::new(&self.node.metrics.connections), socket_count);
        let mut handshake = self.acceptor.accept(socket);
        let early_result = timeout(MAX_PERMIT_DURATION, &mut handshake).await;
        drop(permit);
        let stream = match early_result {
            Ok(result) => result?,
            Err(_) => timeout(HANDSHAKE_TIMEOUT, handshake).await??,
        };
        let chain = stream.get_ref().1.peer_certificates();
        let leaf = chain.and_then(<[_]>::first);
        let issuer_id = chain.map(compute_issuer_id);
        let rotation = wait_for_rotation(self.node.clone(), issuer_id.clone());
        let certificate = leaf.map(CertificateInfo::parse).transpose().map_err(io::Error::other)?;
        let certificate = certificate.map(Arc::new);
        if let Some((info, issuer_id)) = certificate.as_ref().zip(issuer_id) {
            let certificates = &self.node.instance_certificates;
            certificates.record_issuer(&info.identity, issuer_id, Arc::downgrade(info));
        }
        let is_authenticated = certificate.is_some();
        let serving =
            Box::pin(serve_http(stream, self.router.clone(), Caller(certificate), rotation, count));
        if is_authenticated {
            tokio::spawn(serving);
        } else {
            serving.await;
        }
        Ok(())
    }
}

/// Counts a connection from when `issuer_id` is not this node's, and returns once its client has
/// had the time to renew.
async fn wait_for_rotation(node: Arc<Node>, issuer_id: Option<String>) -> GaugeGuard {
    let mut current_id = node.certificates.issuer_id.subscribe();
    let _ = current_id.wait_for(|current| issuer_id.as_ref().is_some_and(|id| id != current)).await;
    let count = GaugeGuard::new(&node.metrics.old_issuer_connections);
    sleep(ROTATION_TIMEOUT.mul_f64(rand::random_range(0.6..1.0))).await;
    count
}

/// Closes the connection before its certificate expires or its issuer is replaced, so that the
/// client presents its new one.
async fn serve_http(
    stream: TlsStream<TcpStream>,
    router: Router,
    caller: Caller,
    rotation: impl Future<Output = GaugeGuard>,
    _count: (GaugeGuard, SocketCount),
) {
    let lifetime = caller.0.as_ref().map_or(ANONYMOUS_CONNECTION_LIFETIME, |certificate| {
        certificate.expires_at.duration_since(SystemTime::now()).unwrap_or_default()
    });
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        router.clone().call(request)
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    builder
        .http2()
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .max_pending_accept_reset_streams(MAX_CALLS_PER_CONNECTION as usize)
        .max_header_list_size(MAX_HEADER_BYTES);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let _old_issuer_count = tokio::select! {
        _ = connection.as_mut() => return,
        () = sleep(lifetime.saturating_sub(CLOSING_PERIOD)) => None,
        count = rotation => Some(count),
    };
    connection.as_mut().graceful_shutdown();
    let _ = timeout(SHUTDOWN_TIMEOUT, connection).await;
}
