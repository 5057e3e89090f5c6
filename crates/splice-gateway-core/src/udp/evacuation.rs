//! Takes the flows of single ports out of a running table, and adds those of another machine.
//!
//! All flows of a port move in one batch, ended ones included. So one gateway at a time decides
//! whether a datagram begins a flow.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    time::Instant,
};

use super::{FlowPath, FlowState, FlowTable, transfer::export_state};
use crate::{ClientKey, CloseReason, WorkerCore};

impl<L: Copy> FlowTable<L> {
    /// Returns the number of open flows of each public address that has any flow.
    pub fn count_open_flows(&self) -> BTreeMap<SocketAddr, usize> {
        let mut counts = BTreeMap::new();
        for flow in self.flows.values() {
            *counts.entry(flow.path.public_address).or_default() +=
                usize::from(flow.session.is_some());
        }
        counts
    }

    pub fn get_path(&self, client: ClientKey) -> Option<FlowPath> {
        Some(self.flows[*self.keys_by_client.get(client)?].path)
    }

    /// Forgets an exported flow without telling its service. The core forgets `client` too.
    pub fn release_flow(&mut self, client: ClientKey) {
        if let Some(key) = self.keys_by_client.remove(client) {
            self.forget_flow(key);
        }
    }

    /// Removes the ended flows of `ports` on `ips`. The result has an entry for each of `ports`.
    pub fn take_ended_flows(
        &mut self,
        ports: &BTreeSet<u16>,
        ips: &[IpAddr],
        now: Instant,
    ) -> BTreeMap<u16, Vec<FlowState>> {
        let mut states = BTreeMap::from_iter(ports.iter().map(|&port| (port, Vec::new())));
        let mut keys = Vec::new();
        for (key, flow) in self.flows.iter().filter(|(_, flow)| flow.session.is_none()) {
            let address = flow.path.public_address;
            if let Some(states) = states.get_mut(&address.port())
                && ips.contains(&address.ip())
            {
                states.push(export_state(flow, now));
                keys.push(key);
            }
        }
        keys.into_iter().for_each(|key| self.forget_flow(key));
        states
    }

    /// Ends the flows that have the path of one of `states`, before those are imported. A failed
    /// evacuation leaves such flows at its target, while their clients continue at its source.
    pub fn remove_superseded_flows(&mut self, states: &[FlowState], core: &mut WorkerCore<L>) {
        for state in states {
            if let Some(key) = self.find_flow(state.path).filter(|&it| !self.flows[it].is_summary())
            {
                self.remove_flow(key, CloseReason::FlowEvicted, core);
            }
        }
    }
}
