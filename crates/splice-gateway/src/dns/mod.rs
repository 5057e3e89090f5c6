//! Authoritative DNS, which steers clients to each service's preferred gateways.
//!
//! It answers from the gateway's copy of the map, and so needs no control quorum. It has a thread
//! of its own, so that a flood of queries delays neither heartbeats nor the workers' event loops.

mod authority;
mod names;
mod options;
#[cfg(test)]
mod tests;

use std::{
    io::{self, IoSliceMut},
    net::{self, Ipv4Addr, SocketAddr},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use splice_io::udp::create_udp_state;
use splice_node::serve_newest_connections;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::oneshot,
};

pub(crate) use self::authority::Authority;
use self::authority::Transport;
pub use self::options::DnsOptions;
use crate::config::Config;

/// Longer queries are malformed for this server's purposes.
const MAX_QUERY_BYTES: usize = 4096;
/// Bounds the descriptors that DNS takes from clients and links. A further connection
/// displaces the oldest, so that idle ones block no query.
const MAX_TCP_CONNECTIONS: usize = 1024;
const MIN_TCP_CONNECTIONS: usize = 16;
/// Within those bounds, each listener may use this fraction of the process's descriptors.
const DESCRIPTOR_SHARE_DIVISOR: u64 = 128;
const TCP_CONNECTION_LIFETIME: Duration = Duration::from_secs(3);

type Sockets = (net::UdpSocket, net::TcpListener);

/// Returns the addresses to bind, of which there are none without a zone.
pub(crate) fn list_addresses(config: &Config) -> impl Iterator<Item = SocketAddr> {
    let wildcard = config.public_ips.is_empty().then_some(Ipv4Addr::UNSPECIFIED.into());
    let ips = config.public_ips.iter().copied().chain(wildcard);
    ips.filter(|_| config.dns.is_enabled()).map(|ip| SocketAddr::new(ip, config.dns.port))
}

/// Answers queries until it is dropped. Returns only with an error.
pub(crate) async fn serve_dns(sockets: Vec<Sockets>, authority: Arc<Authority>) -> Result<()> {
    if sockets.is_empty() {
        return std::future::pending().await;
    }
    let descriptor_share = splice_node::raise_descriptor_limit() / DESCRIPTOR_SHARE_DIVISOR;
    let connection_limit =
        (descriptor_share as usize).clamp(MIN_TCP_CONNECTIONS, MAX_TCP_CONNECTIONS);
    let (mut sender, result) = oneshot::channel();
    thread::Builder::new().name("dns".into()).spawn(move || {
        let serve = async {
            tokio::select! {
                result = try_join_all(sockets.into_iter().map(|it| serve_sockets(it, &authority, connection_limit))) => result.map(drop),
                () = sender.closed() => Ok(()),
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.and_then(|runtime| runtime.block_on(serve));
        let _ = sender.send(result);
    })?;
    result.await?.context("cannot serve DNS")
}

async fn serve_sockets(
    (socket, listener): Sockets,
    authority: &Arc<Authority>,
    connection_limit: usize,
) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    listener.set_nonblocking(true)?;
    let state = create_udp_state(&socket)?;
    let (socket, listener) = (UdpSocket::from_std(socket)?, TcpListener::from_std(listener)?);
    tokio::join!(
        serve_datagrams(&socket, &state, authority),
        serve_listener(listener, authority, connection_limit)
    );
    Ok(())
}

/// Replies from the address that each query was sent to, which a wildcard socket does not by itself.
async fn serve_datagrams(socket: &UdpSocket, state: &UdpSocketState, authority: &Authority) {
    let (mut buffer, mut metadata) = (vec![0; MAX_QUERY_BYTES], [RecvMeta::default()]);
    loop {
        let receive =
            || state.recv(socket.into(), &mut [IoSliceMut::new(&mut buffer)], &mut metadata);
        let Ok(_) = socket.async_io(Interest::READABLE, receive).await else { continue };
        let [RecvMeta { addr: destination, dst_ip: src_ip, len, stride, .. }] = metadata;
        for query in buffer[..len].chunks(stride.max(1)) {
            if let Some(contents) = &authority.answer_query(query, Transport::Udp) {
                let reply =
                    Transmit { destination, src_ip, contents, ecn: None, segment_size: None };
                // The resolver repeats a query whose response is lost.
                let _ = state.try_send(socket.into(), &reply);
            }
        }
    }
}

async fn serve_listener(
    listener: TcpListener,
    authority: &Arc<Authority>,
    connection_limit: usize,
) {
    let serve_stream = |stream| serve_connection(stream, authority.clone());
    serve_newest_connections(listener, connection_limit, TCP_CONNECTION_LIFETIME, serve_stream)
        .await;
}

/// Serves messages with a length prefix (RFC 1035, section 4.2.2) until any error.
async fn serve_connection(mut stream: TcpStream, authority: Arc<Authority>) -> Option<()> {
    let mut buffer = vec![0; MAX_QUERY_BYTES];
    loop {
        let query = buffer.get_mut(..stream.read_u16().await.ok()?.into())?;
        stream.read_exact(query).await.ok()?;
        let response = authority.answer_query(query, Transport::Tcp)?;
        let prefix = u16::try_from(response.len()).ok()?.to_be_bytes();
        stream.write_all(&[&prefix[..], &response].concat()).await.ok()?;
    }
}
