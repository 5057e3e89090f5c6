//! Counts unfinished handshakes by client address, so that one client cannot take all of them.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use ipnet::IpNet;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Clone, Default)]
pub(super) struct HandshakeCounts(Arc<Mutex<HashMap<IpNet, usize>>>);

/// Counts one unfinished handshake until it is dropped.
pub(super) struct HandshakePermit {
    counts: HandshakeCounts,
    network: IpNet,
    total_count: Gauge,
}

impl HandshakeCounts {
    pub(super) fn get_count(&self, client_ip: IpAddr) -> usize {
        self.0.lock().get(&to_network(client_ip)).copied().unwrap_or(0)
    }

    pub(super) fn acquire_permit(&self, client_ip: IpAddr, total_count: &Gauge) -> HandshakePermit {
        let network = to_network(client_ip);
        *self.0.lock().entry(network).or_default() += 1;
        total_count.inc();
        HandshakePermit { counts: self.clone(), network, total_count: total_count.clone() }
    }
}

impl Drop for HandshakePermit {
    fn drop(&mut self) {
        self.total_count.dec();
        let mut counts = self.counts.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.network) {
            counts.insert(self.network, count - 1);
        }
    }
}

/// An IPv6 client can use any address of its /64.
fn to_network(client_ip: IpAddr) -> IpNet {
    let ip = client_ip.to_canonical();
    IpNet::new_assert(ip, if ip.is_ipv4() { 32 } else { 64 }).trunc()
}
