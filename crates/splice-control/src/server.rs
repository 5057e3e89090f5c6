//! Accepts TLS connections, and serves HTTP/1.1 and HTTP/2 on them.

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
use splice_identity::{CertificateInfo, Role};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tower_service::Service;

use crate::{
    api::{Caller, build_router},
    metrics::GaugeGuard,
    node::Node,
    raft::transport::create_socket,
};

const LISTEN_BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this many connections without a certificate, handshakes included, the oldest is closed.
const MAX_ANONYMOUS_CONNECTIONS: usize = 2048;
const ANONYMOUS_CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
/// A connection stops taking calls this long before its lifetime ends.
const CLOSING_PERIOD: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A peer that acknowledges or reads nothing for this long is disconnected.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_HEADER_BYTES: u32 = 64 << 10;
const MAX_CALLS_PER_CONNECTION: u32 = 4096;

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
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let router = build_router(node.clone());
    let mut anonymous_tasks: VecDeque<AbortHandle> = VecDeque::new();
    loop {
        let result = listener.accept().await;
        if result.is_err() || anonymous_tasks.len() >= MAX_ANONYMOUS_CONNECTIONS {
            anonymous_tasks.retain(|task| !task.is_finished());
        }
        match result {
            Ok((socket, _)) => {
                let task = tokio::spawn(authenticate_connection(
                    acceptor.clone(),
                    socket,
                    router.clone(),
                    node.clone(),
                ));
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

/// Serves an anonymous connection itself, and gives an authenticated one a task of its own.
async fn authenticate_connection(
    acceptor: TlsAcceptor,
    socket: TcpStream,
    router: Router,
    node: Arc<Node>,
) -> io::Result<()> {
    let count = GaugeGuard::new(&node.metrics.connections);
    let mut stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    match stream.get_ref().1.peer_certificates().and_then(<[_]>::first) {
        Some(leaf) => {
            let certificate = CertificateInfo::parse(leaf).map_err(io::Error::other)?;
            let mut runtime = &node.api_runtime;
            if certificate.identity.role() == Role::Control {
                runtime = &node.raft_runtime;
                move_socket(stream.get_mut().0, runtime)?;
            }
            runtime.spawn(serve_http(stream, router, Caller(Some(certificate.into())), count));
        }
        None => serve_http(stream, router, Caller(None), count).await,
    }
    Ok(())
}

/// Makes `runtime` poll `socket`.
fn move_socket(socket: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let _context = runtime.enter();
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}

/// Closes the connection before its certificate expires, so that the client presents its new one.
async fn serve_http(
    stream: TlsStream<TcpStream>,
    router: Router,
    caller: Caller,
    _count: GaugeGuard,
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
        .max_header_list_size(MAX_HEADER_BYTES);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    if timeout(lifetime.saturating_sub(CLOSING_PERIOD), connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        let _ = timeout(HANDSHAKE_TIMEOUT, connection).await;
    }
}
