//! Gives each leg the keepalive options of the child's socket, whose own probes end at the sidecar.
//!
//! No event reports a `setsockopt`, so a thread reads the options of the connections that last.

use std::{
    collections::HashMap,
    sync::Weak,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use procfs::process::FDTarget;
use rustix::process::{PidfdGetfdFlags, pidfd_getfd};
use splice_outbound::read_keepalive;
use splice_proto::outbound::{Flow, Keepalive, SocketKey};

use crate::network::{Network, loopback::open_child_processes, socket_table::SocketTable};

/// A connection's options are first read after one to two of these.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const REREAD_INTERVAL: Duration = Duration::from_secs(30);

struct Connection {
    flow: Flow,
    next_read_time: Instant,
    /// `None` before the first read. A moved connection's leg may have any options.
    sent_options: Option<Keepalive>,
}

/// Returns once `network` is dropped.
pub(in crate::network) fn mirror_keepalives(network: &Weak<Network>) {
    let mut connections = HashMap::new();
    loop {
        thread::sleep(TICK_INTERVAL);
        let Some(network) = network.upgrade() else { return };
        let (now, mut previous) = (Instant::now(), std::mem::take(&mut connections));
        for (flow, key) in network.gateways.0.inspect(|driver| driver.client.list_sockets()) {
            let added =
                Connection { flow, next_read_time: now + TICK_INTERVAL, sent_options: None };
            connections.insert(key, previous.remove(&key).unwrap_or(added));
        }
        if connections.values().any(|it| it.next_read_time <= now) {
            // One scan serves all, so that their later scans coincide.
            connections.values_mut().for_each(|it| it.next_read_time = now + REREAD_INTERVAL);
            if let Err(error) = send_changed_options(&network, &mut connections) {
                tracing::debug!(%error, "cannot read the keepalive options of the child");
            }
        }
    }
}

fn send_changed_options(
    Network { gateways, sockets, .. }: &Network,
    connections: &mut HashMap<SocketKey, Connection>,
) -> Result<()> {
    let keys: HashMap<_, _> = connections.iter().map(|(&key, it)| (it.flow, key)).collect();
    let find_key = |(flow, inode)| Some((inode, *keys.get(&flow)?));
    let inodes = SocketTable::open(Some(sockets))?.list_connections()?;
    let keys: HashMap<_, _> = inodes.into_iter().filter_map(find_key).collect();
    for (process, pidfd) in open_child_processes(sockets) {
        let Ok(descriptors) = process.fd() else { continue };
        for descriptor in descriptors.flatten() {
            let FDTarget::Socket(inode) = descriptor.target else { continue };
            let Some(&key) = keys.get(&inode) else { continue };
            let Some(connection) = connections.get_mut(&key) else { continue };
            // The copy would hide the child's `close` from a move's pause, which takes this lock.
            let mut driver = gateways.0.lock();
            if driver.unannounced_flows.is_some() {
                connection.next_read_time = Instant::now();
            } else if let Ok(copy) = pidfd_getfd(&pidfd, descriptor.fd, PidfdGetfdFlags::empty())
                && rustix::fs::fstat(&copy)?.st_ino == inode
                && let options = read_keepalive(&copy)?
                && connection.sent_options.replace(options) != Some(options)
            {
                driver.client.set_keepalive(key, options);
            }
        }
    }
    Ok(())
}
