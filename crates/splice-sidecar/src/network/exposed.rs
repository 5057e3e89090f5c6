//! Ports of the child, such as one for metrics, that its host offers to direct clients.

use std::{io, net::SocketAddr, sync::Arc};

use anyhow::Result;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::spawn_local,
    time::sleep,
};

use super::{Network, RETRY_INTERVAL, access::get_access, direct::Peer, socket_table::SocketTable};
use crate::forward::{Client, open_namespace_socket};

/// Fails on a move's target if another program has `address`, and would answer for the service.
pub(crate) fn check_exposed_address(address: SocketAddr) -> Result<(), String> {
    // On the holder's own machine, it is the holder that has the port.
    let is_holder_local = (get_access().and_then(|access| access.holder_address))
        .is_some_and(|holder| std::net::UdpSocket::bind((holder.ip(), 0)).is_ok());
    match std::net::TcpListener::bind(address) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse && !is_holder_local => {
            Err(format!("another program on the target's host has the --expose address {address}"))
        }
        _ => Ok(()),
    }
}

pub(super) async fn serve_port(network: Arc<Network>, address: SocketAddr) {
    let listener = bind_listener(address).await;
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                drop(spawn_local(relay_client(network.clone(), address, socket, peer)))
            }
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// The previous holder has the port until it exits, if it runs on the same machine.
async fn bind_listener(address: SocketAddr) -> TcpListener {
    let mut has_warned = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => return listener,
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%error, "cannot listen on the --expose address {address} yet");
            }
            Err(_) => {}
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn relay_client(
    network: Arc<Network>,
    address: SocketAddr,
    host: TcpStream,
    peer: SocketAddr,
) {
    let registration = network.direct.admit_connection(Peer::Exposed(address)).await;
    let connection = async {
        let (socket, destination) =
            open_socket(&network, address.port(), peer).map_err(io::Error::other)?;
        socket.connect(destination).await
    };
    match registration.run_until_reset(connection).await {
        Ok(child) => registration.relay_bytes(child, host).await,
        Err(error) => {
            tracing::info!(%error, "resetting a client of the --expose address {address}");
            let _ = host.set_zero_linger();
        }
    }
}

fn open_socket(network: &Network, port: u16, peer: SocketAddr) -> Result<(TcpSocket, SocketAddr)> {
    let listeners = SocketTable::open(Some(&network.sockets))?.list_listeners(port)?;
    let client = Client::new(peer.ip(), true);
    let (socket, destination) = open_namespace_socket(&network.sockets, client, &listeners, None)?;
    Ok((TcpSocket::from_std_stream(socket.into()), SocketAddr::new(destination, port)))
}
