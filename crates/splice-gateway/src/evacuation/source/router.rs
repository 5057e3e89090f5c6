//! Decides where each steered frame goes: to this kernel, to the target, or into a buffer.

use std::{collections::HashSet, mem, net::IpAddr};

use serde_bytes::ByteBuf;
use splice_net_admin::{Flow, PacketKind, classify_frame};

/// Further packets of the batch in progress are lost.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// Bounds what a SYN flood adds to `local_keys`.
const MAX_LOCAL_KEY_COUNT: usize = 1 << 20;

/// Names the frames that change their route together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::evacuation) enum RouteKey {
    Tcp(Flow),
    /// Every plain UDP flow of this public port, new ones included.
    UdpPort(u16),
    /// Every QUIC packet. The workers route those by their connection ID.
    Quic,
}

/// Returns the key of a UDP datagram with this payload, or `None` if it must not start anything here.
pub(super) type DatagramClassifier = Box<dyn Fn(Flow, &[u8]) -> Option<RouteKey>>;

pub(super) struct Router {
    ips: Vec<IpAddr>,
    classify_datagram: DatagramClassifier,
    /// Set once the evacuation cannot be abandoned. Until then no packet reaches the target.
    pub(super) is_forwarding: bool,
    /// New connections stay here while the target is silent, unless the addresses are moving.
    pub(super) can_accept_locally: bool,
    /// Those of the batch in progress.
    frozen_keys: HashSet<RouteKey>,
    buffered_frames: Vec<ByteBuf>,
    buffered_bytes: usize,
    /// What may have state here. The target would answer a late TCP segment with a reset, and
    /// would begin a second flow for a datagram.
    pub(super) local_keys: HashSet<RouteKey>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Route {
    Local,
    Target,
}

impl Router {
    pub(super) fn new(
        ips: Vec<IpAddr>,
        classify_datagram: DatagramClassifier,
        is_forwarding: bool,
    ) -> Self {
        let (frozen_keys, buffered_frames, local_keys) = Default::default();
        Self {
            ips,
            classify_datagram,
            is_forwarding,
            can_accept_locally: true,
            frozen_keys,
            buffered_frames,
            buffered_bytes: 0,
            local_keys,
        }
    }

    /// Returns `None` for a frame that is buffered or dropped.
    pub(super) fn route_frame(&mut self, frame: &[u8], is_target_silent: bool) -> Option<Route> {
        let (_, kind) = classify_frame(frame).filter(|(ip, _)| self.ips.contains(ip))?;
        let key = match kind {
            PacketKind::Segment(flow) | PacketKind::ConnectionRequest(flow) => {
                Some(RouteKey::Tcp(flow))
            }
            PacketKind::Datagram(flow, payload) => (self.classify_datagram)(flow, payload),
            PacketKind::Other => None,
        };
        let Some(key) = key else { return self.is_forwarding.then_some(Route::Target) };
        if key == RouteKey::Quic {
            return Some(Route::Local);
        }
        if self.frozen_keys.contains(&key) {
            self.buffered_bytes += frame.len();
            let has_space = self.buffered_bytes <= MAX_BUFFERED_BYTES;
            self.buffered_frames.extend(has_space.then(|| frame.to_vec().into()));
            return None;
        }
        let is_local = match kind {
            PacketKind::ConnectionRequest(_) => {
                self.local_keys.remove(&key);
                self.is_accepting_locally(is_target_silent)
            }
            _ => !self.is_forwarding || self.local_keys.contains(&key),
        };
        // A UDP port is always recorded: there are at most 65,535.
        let has_space =
            matches!(key, RouteKey::UdpPort(_)) || self.local_keys.len() < MAX_LOCAL_KEY_COUNT;
        if is_local && has_space && !matches!(kind, PacketKind::Segment(_)) {
            self.local_keys.insert(key);
        }
        Some(if is_local { Route::Local } else { Route::Target })
    }

    /// Returns whether a new connection starts here.
    pub(super) fn is_accepting_locally(&self, is_target_silent: bool) -> bool {
        !self.is_forwarding || (is_target_silent && self.can_accept_locally)
    }

    /// Buffers the frames of `keys` from now on. Call it before their state is exported.
    pub(super) fn freeze_keys(&mut self, keys: impl IntoIterator<Item = RouteKey>) {
        for key in keys {
            self.local_keys.remove(&key);
            self.frozen_keys.insert(key);
        }
    }

    /// Sends the frozen keys to `route` from now on, and returns their buffered frames.
    pub(super) fn release_flows(&mut self, route: Route) -> Vec<ByteBuf> {
        self.local_keys.extend(self.frozen_keys.drain().filter(|_| route == Route::Local));
        self.buffered_bytes = 0;
        mem::take(&mut self.buffered_frames)
    }
}
