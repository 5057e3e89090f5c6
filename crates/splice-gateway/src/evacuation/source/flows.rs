//! Freezes UDP ports, and takes their flows out of a worker.

use std::{collections::BTreeSet, net::IpAddr, sync::Arc};

use splice_gateway_core::udp::select_worker;

use super::{
    link::Link,
    router::{Route, RouteKey},
};
use crate::{
    data_path::DataPath,
    evacuation::{
        Resources,
        shared::HeldFlows,
        worker::{Batch, Survey, run_task},
    },
    udp::Diversion,
};

/// Keeps the datagrams of each port that has flows here, until its batch. Returns how many ports
/// have not moved yet.
pub(super) fn record_local_ports(
    survey: &Survey,
    ips: &[IpAddr],
    link: &Link,
    resources: &Resources,
) -> usize {
    let is_moving = |ip| ips.contains(&ip) || resources.options.is_shared(&ip);
    let addresses = survey.flow_counts.keys().filter(|address| is_moving(address.ip()));
    let ports = addresses.map(|address| address.port()).chain(survey.core.udp_ports.clone());
    link.router.borrow_mut().local_keys.extend(ports.map(RouteKey::UdpPort));
    list_local_ports(link).len()
}

/// Takes whole ports with about `max_count` flows out of the worker at `index`, and leaves them frozen.
pub(super) async fn take_flow_batch(
    data_path: &DataPath,
    index: usize,
    own_ips: &[IpAddr],
    max_count: usize,
    link: &Link,
    held_flows: &mut HeldFlows,
) -> Option<Batch> {
    let mut ports = list_local_ports(link);
    ports.retain(|&port| select_worker(port, data_path.mailboxes.get_worker_count()) == index);
    ports.first()?;
    let shared_paths = data_path.udp.flows.list_shared_flows(|port| ports.contains(&port));
    let shared_ips = BTreeSet::from_iter(shared_paths.iter().map(|path| path.public_address.ip()));
    let ips = Arc::from_iter(own_ips.iter().copied().chain(shared_ips));
    let diversion = Diversion { ips: ips.clone(), frames: link.diverted_frames.0.clone() };
    let ports =
        run_task(data_path, index, move |worker| worker.select_ports(&ports, &ips, max_count))
            .await;
    ports.first()?;
    link.router.borrow_mut().freeze_keys(ports.iter().copied().map(RouteKey::UdpPort));
    held_flows.hold_ports(|port| ports.contains(&port));
    let settings = data_path.settings.tunnel.clone();
    let (batch, is_complete) =
        run_task(data_path, index, move |worker| worker.take_flows(&ports, &diversion, &settings))
            .await;
    if is_complete {
        return Some(batch);
    }
    batch.give_to_workers(data_path).await;
    link.release_flows(Route::Local);
    held_flows.release_flows(None);
    None
}

fn list_local_ports(link: &Link) -> BTreeSet<u16> {
    let get_port = |key: &RouteKey| if let RouteKey::UdpPort(it) = key { Some(*it) } else { None };
    link.router.borrow().local_keys.iter().filter_map(get_port).collect()
}
