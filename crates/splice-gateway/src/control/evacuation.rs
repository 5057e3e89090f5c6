//! The control thread's part in evacuations, which run on a thread of their own.

use std::{
    net::{SocketAddr, TcpListener},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use anyhow::{Context, Result};
use splice_api::GatewayAddressing;
use tokio::time::sleep;

use super::{SAMPLE_INTERVAL, auxiliary_sockets::AuxiliarySockets, session::Session};
use crate::{data_path::DataPath, evacuation::spawn_thread};

/// Returns `None` unless evacuations are configured.
pub(super) fn get_peer_address(data_path: &DataPath) -> Option<SocketAddr> {
    let port = data_path.config.evacuation.as_ref()?.peer_port;
    Some(SocketAddr::new(data_path.quic.sockets.get_forwarding_address()?.ip(), port))
}

/// Returns `None` unless evacuations are configured, and if the machine's addresses cannot be read:
/// an empty list would let another gateway take them.
pub(super) fn describe_addressing(data_path: &DataPath) -> Option<GatewayAddressing> {
    let (options, shared) = (data_path.config.evacuation.as_ref()?, &data_path.activity.shared);
    Some(GatewayAddressing {
        shared_networks: options.shared_networks.clone(),
        is_steering: shared.is_attached(),
        route_state: shared.get_route_state(),
        route_error: shared.get_error(),
        movable_ips: options.list_own_ips().ok()?,
        is_evacuating: data_path.activity.is_forwarding(),
    })
}

pub(super) fn bind_peer_port(
    data_path: &DataPath,
    sockets: &mut AuxiliarySockets,
) -> Result<Option<TcpListener>> {
    let bind_socket = |_| {
        let address = get_peer_address(data_path)
            .context("[evacuation] needs a private IP in quic.forwarding_address")?;
        sockets
            .bind_tcp(address)
            .with_context(|| format!("cannot bind evacuation.peer_port at {address}"))
    };
    data_path.config.evacuation.as_ref().map(bind_socket).transpose()
}

/// Serves until it is dropped. Returns only with an error.
pub(super) async fn serve_peer_port(
    listener: Option<TcpListener>,
    session: &Session,
    data_path: &Arc<DataPath>,
) -> Result<()> {
    let Some((listener, options)) = listener.zip(data_path.config.evacuation.clone()) else {
        return std::future::pending().await;
    };
    let has_predecessors = &data_path.activity.has_predecessors;
    has_predecessors.store(!session.predecessors.is_empty(), Relaxed);
    let _thread = spawn_thread(listener, options, data_path.clone(), session.client.clone())?;
    while !session.predecessors.is_empty() {
        sleep(SAMPLE_INTERVAL).await;
    }
    has_predecessors.store(false, Relaxed);
    std::future::pending().await
}
