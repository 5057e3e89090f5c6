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
    io,
    net::{self, Ipv4Addr, SocketAddr},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, future::try_join_all, stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket},
    sync::oneshot,
    time::{sleep, timeout},
};

pub(crate) use self::authority::Authority;
use self::authority::Transport;
pub use self::options::DnsOptions;
use crate::config::Config;

/// Longer queries are malformed for this server's purposes.
const MAX_QUERY_BYTES: usize = 4096;
/// Bounds the descriptors that DNS takes from clients and links. Others wait in the backlog.
const MAX_TCP_CONNECTIONS: usize = 16;
const TCP_CONNECTION_LIFETIME: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
    let (mut sender, result) = oneshot::channel();
    thread::Builder::new().name("dns".into()).spawn(move || {
        let serve = async {
            tokio::select! {
                result = try_join_all(sockets.into_iter().map(|it| serve_sockets(it, &authority))) => result.map(drop),
                () = sender.closed() => Ok(()),
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.and_then(|runtime| runtime.block_on(serve));
        let _ = sender.send(result);
    })?;
    result.await?.context("cannot serve DNS")
}

async fn serve_sockets((socket, listener): Sockets, authority: &Authority) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    listener.set_nonblocking(true)?;
    let (socket, listener) = (UdpSocket::from_std(socket)?, TcpListener::from_std(listener)?);
    let serve_connections =
        stream::repeat(()).for_each_concurrent(MAX_TCP_CONNECTIONS, |()| async {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let _ =
                        timeout(TCP_CONNECTION_LIFETIME, serve_connection(stream, authority)).await;
                }
                Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
            }
        });
    tokio::join!(serve_datagrams(&socket, authority), serve_connections);
    Ok(())
}

async fn serve_datagrams(socket: &UdpSocket, authority: &Authority) {
    let mut buffer = vec![0; MAX_QUERY_BYTES];
    loop {
        if let Ok((len, source)) = socket.recv_from(&mut buffer).await
            && let Some(response) = authority.answer_query(&buffer[..len], Transport::Udp)
        {
            // The resolver repeats a query whose response is lost.
            let _ = socket.send_to(&response, source).await;
        }
    }
}

/// Serves messages with a length prefix (RFC 1035, section 4.2.2) until any error.
async fn serve_connection(mut stream: TcpStream, authority: &Authority) -> Option<()> {
    let mut buffer = vec![0; MAX_QUERY_BYTES];
    loop {
        let query = buffer.get_mut(..stream.read_u16().await.ok()?.into())?;
        stream.read_exact(query).await.ok()?;
        let response = authority.answer_query(query, Transport::Tcp)?;
        let prefix = u16::try_from(response.len()).ok()?.to_be_bytes();
        stream.write_all(&[&prefix[..], &response].concat()).await.ok()?;
    }
}
