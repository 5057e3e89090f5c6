//! Ports of the child, such as one for metrics, that its host offers to direct clients.

use std::{io, net::SocketAddr, sync::Arc};

use anyhow::{Context, Result};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::spawn_local,
    time::sleep,
};

use super::{Network, RETRY_INTERVAL, direct::Peer, socket_table::SocketTable};
use crate::forward::{Client, open_namespace_socket, select_addresses};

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
    let (source, destination) =
        select_addresses(client, &listeners, None).context("the server does not listen there")?;
    let socket = open_namespace_socket(&network.sockets, source)?;
    Ok((TcpSocket::from_std_stream(socket.into()), SocketAddr::new(destination, port)))
}
