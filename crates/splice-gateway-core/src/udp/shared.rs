//! Lists the flows on addresses that gateways share, for the thread that answers the other gateways.

use std::{collections::HashSet, sync::OnceLock};

use ipnet::IpNet;
use parking_lot::Mutex;

use super::{FlowPath, FlowResources, FlowTable};

#[derive(Default)]
pub(super) struct SharedFlows {
    networks: OnceLock<Vec<IpNet>>,
    paths: Mutex<HashSet<FlowPath>>,
}

impl SharedFlows {
    pub(super) fn set_membership(&self, path: FlowPath, is_member: bool) {
        if self
            .networks
            .get()
            .into_iter()
            .flatten()
            .any(|it| it.contains(&path.public_address.ip()))
        {
            let mut paths = self.paths.lock();
            let _ = if is_member { paths.insert(path) } else { paths.remove(&path) };
        }
    }
}

impl FlowResources {
    /// Call it once, before the first flow.
    pub fn set_shared_networks(&self, networks: Vec<IpNet>) {
        self.shared_flows.networks.set(networks).expect("the shared networks do not change");
    }

    pub fn has_shared_flow(&self, path: FlowPath) -> bool {
        self.shared_flows.paths.lock().contains(&path)
    }

    /// Returns the flows on shared addresses whose public port `is_listed`.
    pub fn list_shared_flows(&self, is_listed: impl Fn(u16) -> bool) -> Vec<FlowPath> {
        let paths = self.shared_flows.paths.lock();
        paths.iter().copied().filter(|path| is_listed(path.public_address.port())).collect()
    }
}

impl<L: Copy> FlowTable<L> {
    /// Returns whether `path` has a flow, which may have ended.
    #[inline]
    pub fn has_flow(&self, path: FlowPath) -> bool {
        self.find_flow(path).is_some()
    }
}
