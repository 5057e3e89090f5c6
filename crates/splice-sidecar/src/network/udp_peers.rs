//! The peers of one UDP socket of the child: who may send to it, and whose first answer is due.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Instant,
};

/// A further peer replaces the least recently used half.
const MAX_PEER_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct UdpPeers {
    /// An answer may come from another port, as in TFTP, so the keys have none.
    peers: HashMap<IpAddr, Peer>,
    /// The socket has sent a broadcast or multicast, which any host may answer.
    pub accepts_all: bool,
}

struct Peer {
    use_time: Instant,
    /// The destination and the time of the first request, until an answer arrives.
    request: Option<(SocketAddr, Instant)>,
    has_sent_request: bool,
}

impl UdpPeers {
    /// Returns whether a datagram to `destination` would be the first request to that peer.
    pub fn is_first_request(&self, destination: SocketAddr) -> bool {
        self.peers.get(&get_key(destination)).is_none_or(|peer| !peer.has_sent_request)
    }

    /// A DNS query is no request, because a move's target repeats it.
    pub fn record_output(&mut self, destination: SocketAddr, is_request: bool, now: Instant) {
        if self.peers.len() >= MAX_PEER_COUNT {
            let mut times = Vec::from_iter(self.peers.values().map(|peer| peer.use_time));
            let median_time = *times.select_nth_unstable(MAX_PEER_COUNT / 2).1;
            self.peers.retain(|_, peer| peer.use_time > median_time);
        }
        self.accepts_all |= destination.ip().is_multicast();
        let new_peer = Peer { use_time: now, request: None, has_sent_request: false };
        let peer = self.peers.entry(get_key(destination)).or_insert(new_peer);
        peer.use_time = now;
        if is_request && !std::mem::replace(&mut peer.has_sent_request, true) {
            peer.request = Some((destination, now));
        }
    }

    /// Records a datagram or an ICMP error of `source`. Returns whether the child may get it.
    pub fn admit_input(&mut self, source: SocketAddr, now: Instant) -> bool {
        let Some(peer) = self.peers.get_mut(&get_key(source)) else { return self.accepts_all };
        (peer.use_time, peer.request) = (now, None);
        true
    }

    /// Iterates over the destinations and times of the first requests that have no answer.
    pub fn iter_requests(&self) -> impl Iterator<Item = (SocketAddr, Instant)> {
        self.peers.values().filter_map(|peer| peer.request)
    }
}

/// A wildcard socket answers from 127.0.0.1, whichever loopback address the request had.
fn get_key(address: SocketAddr) -> IpAddr {
    match address.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => Ipv4Addr::LOCALHOST.into(),
        ip => ip,
    }
}
