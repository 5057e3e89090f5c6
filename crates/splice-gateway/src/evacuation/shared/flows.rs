//! The kinds of flows on shared addresses, and how a gateway knows that it has one.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splice_gateway_core::{
    evacuation::locator::{Environment, Holder, PeerId},
    udp::FlowPath,
};
use splice_net_admin::Flow;

use super::{SharedRouter, peers::SILENCE_THRESHOLD};
use crate::quic::{CONNECTION_ID_LEN, Relocation};

/// What gateways ask each other about. The encoding is positional.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum FlowKey {
    Tcp(Flow),
    Udp(Flow),
    /// Only a connection that has moved has an owner: the ID itself names the gateway of any other.
    Quic([u8; CONNECTION_ID_LEN]),
}

/// Each has a locator of its own, so that a flood of one kind does not use up the others' searches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Tcp,
    Udp,
    Quic,
}

/// The router as the locator of one kind sees it.
pub(super) struct KindView<'a>(pub(super) &'a SharedRouter, pub(super) Kind);

/// The flows of a batch, whose frames are buffered until they are released or this is dropped.
pub(in crate::evacuation) struct HeldFlows {
    router: Option<Rc<SharedRouter>>,
    holder: Holder,
    keys: Vec<FlowKey>,
}

impl Kind {
    pub(super) const ALL: [Self; 3] = [Self::Tcp, Self::Udp, Self::Quic];
}

impl FlowKey {
    pub(super) fn get_kind(&self) -> Kind {
        match self {
            Self::Tcp(_) => Kind::Tcp,
            Self::Udp(_) => Kind::Udp,
            Self::Quic(_) => Kind::Quic,
        }
    }
}

impl Environment<FlowKey> for KindView<'_> {
    fn has_flow(&self, key: &FlowKey) -> bool {
        let SharedRouter { connections, data_path, .. } = self.0;
        match *key {
            // Only a lack of kernel memory fails it. A wrong denial would reset the connection.
            FlowKey::Tcp(flow) => connections.has_connection(flow).unwrap_or(true),
            // A worker is about to begin an ownerless flow.
            FlowKey::Udp(Flow { client_address, public_address }) => {
                data_path.shared_datagrams.is_ownerless(key)
                    || data_path
                        .udp
                        .flows
                        .has_shared_flow(FlowPath { client_address, public_address })
            }
            FlowKey::Quic(id) => data_path.quic.relocations.find_id(&id) == Some(Relocation::Here),
        }
    }

    fn has_departed(&self, key: &FlowKey) -> bool {
        let FlowKey::Quic(id) = key else { return false };
        self.0.data_path.quic.relocations.find_id(id) == Some(Relocation::Departed)
    }

    fn is_responsive(&self, peer: PeerId) -> bool {
        self.0.peers.is_responsive(peer)
    }

    /// Each new UDP flow needs a search, so that waits for no silent gateway.
    fn list_peers(&self) -> Vec<PeerId> {
        let tunnel_timeout = Duration::from_millis(self.0.data_path.config.timeouts.tunnel_ms);
        let max_silence = if self.1 == Kind::Udp { SILENCE_THRESHOLD } else { tunnel_timeout };
        self.0.peers.list_possible_owners(max_silence)
    }

    /// Nor does it wait for a gateway with a stale map.
    fn get_roster_version(&self) -> u64 {
        let version = self.0.peers.roster_version.get();
        if self.1 == Kind::Udp { version.min(1) } else { version }
    }
}

impl HeldFlows {
    /// Without `router` it holds nothing.
    pub(in crate::evacuation) fn new(router: Option<Rc<SharedRouter>>, holder: Holder) -> Self {
        Self { router, holder, keys: Vec::new() }
    }

    /// Call it before `flows` are fenced. It ignores those on other addresses.
    pub(in crate::evacuation) fn hold_connections(&mut self, flows: &[Flow]) {
        let Some(router) = self.router.clone() else { return };
        let flows = flows.iter().filter(|it| router.options.is_shared(&it.public_address.ip()));
        self.hold_keys(&router, Kind::Tcp, flows.copied().map(FlowKey::Tcp).collect());
    }

    /// Call it before the UDP flows of the ports are exported.
    pub(in crate::evacuation) fn hold_ports(&mut self, is_exported: impl Fn(u16) -> bool) {
        let Some(router) = self.router.clone() else { return };
        let paths = router.data_path.udp.flows.list_shared_flows(is_exported).into_iter();
        let keys = paths.map(|FlowPath { client_address, public_address }| {
            FlowKey::Udp(Flow { client_address, public_address })
        });
        let keys = Vec::from_iter(keys);
        // A new flow's mark would keep its datagrams from the locator after the export.
        router.data_path.shared_datagrams.remove_marks(&keys);
        self.hold_keys(&router, Kind::Udp, keys);
    }

    /// Routes the buffered frames. `new_owner` names the target of a committed batch.
    pub(in crate::evacuation) fn release_flows(&mut self, new_owner: Option<&str>) {
        let Some(router) = self.router.as_deref() else { return };
        let (new_owner, now) = (new_owner.and_then(|it| router.peers.find_id(it)), Instant::now());
        for key in self.keys.drain(..) {
            let kind = key.get_kind();
            router.get_locator(kind).release_flows(&[key], new_owner, &KindView(router, kind), now);
        }
        router.run_actions();
    }

    fn hold_keys(&mut self, router: &SharedRouter, kind: Kind, keys: Vec<FlowKey>) {
        router.get_locator(kind).hold_flows(&keys, self.holder);
        self.keys.extend(keys);
    }
}

impl Drop for HeldFlows {
    fn drop(&mut self) {
        self.release_flows(None);
    }
}
