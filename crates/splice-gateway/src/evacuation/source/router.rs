//! Decides where each steered frame goes: to this kernel, to the target, or into a buffer.

use std::{collections::HashSet, mem, net::IpAddr};

use serde_bytes::ByteBuf;
use splice_net_admin::{Flow, PacketKind, classify_frame};

/// Further packets of the batch in progress are lost.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// Bounds what a SYN flood adds to `local_flows`.
const MAX_LOCAL_FLOW_COUNT: usize = 1 << 20;

pub(super) struct Router {
    ips: Vec<IpAddr>,
    /// Set once the evacuation cannot be abandoned. Until then no packet reaches the target.
    pub(super) is_forwarding: bool,
    /// New connections stay here while the target is silent, unless the addresses are moving.
    pub(super) can_accept_locally: bool,
    /// Those of the batch in progress.
    frozen_flows: HashSet<Flow>,
    buffered_frames: Vec<ByteBuf>,
    buffered_bytes: usize,
    /// Resumed and accepted flows. The target would answer a late frame of one with a reset.
    local_flows: HashSet<Flow>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Route {
    Local,
    Target,
}

impl Router {
    pub(super) fn new(ips: Vec<IpAddr>, is_forwarding: bool) -> Self {
        let (frozen_flows, buffered_frames, local_flows) = Default::default();
        Self {
            ips,
            is_forwarding,
            can_accept_locally: true,
            frozen_flows,
            buffered_frames,
            buffered_bytes: 0,
            local_flows,
        }
    }

    /// Returns `None` for a frame that is buffered or dropped.
    pub(super) fn route_frame(&mut self, frame: &[u8], is_target_silent: bool) -> Option<Route> {
        let (_, kind) = classify_frame(frame).filter(|(ip, _)| self.ips.contains(ip))?;
        let is_local = match kind {
            // A QUIC connection that started here could not move.
            PacketKind::Other => return self.is_forwarding.then_some(Route::Target),
            PacketKind::Segment(flow) | PacketKind::ConnectionRequest(flow)
                if self.frozen_flows.contains(&flow) =>
            {
                self.buffered_bytes += frame.len();
                let has_space = self.buffered_bytes <= MAX_BUFFERED_BYTES;
                self.buffered_frames.extend(has_space.then(|| frame.to_vec().into()));
                return None;
            }
            PacketKind::Segment(flow) => !self.is_forwarding || self.local_flows.contains(&flow),
            PacketKind::ConnectionRequest(flow) => {
                let is_local = !self.is_forwarding || (is_target_silent && self.can_accept_locally);
                self.local_flows.remove(&flow);
                if is_local && self.local_flows.len() < MAX_LOCAL_FLOW_COUNT {
                    self.local_flows.insert(flow);
                }
                is_local
            }
        };
        Some(if is_local { Route::Local } else { Route::Target })
    }

    /// Buffers the frames of `flows` from now on. Call it before they are fenced.
    pub(super) fn freeze_flows(&mut self, flows: &[Flow]) {
        flows.iter().for_each(|flow| _ = self.local_flows.remove(flow));
        self.frozen_flows.extend(flows);
    }

    /// Sends the frozen flows to `route` from now on, and returns their buffered frames.
    pub(super) fn release_flows(&mut self, route: Route) -> Vec<ByteBuf> {
        self.local_flows.extend(self.frozen_flows.drain().filter(|_| route == Route::Local));
        self.buffered_bytes = 0;
        mem::take(&mut self.buffered_frames)
    }
}
