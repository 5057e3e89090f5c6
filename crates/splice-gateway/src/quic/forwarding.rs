//! Passes packets to the gateway that holds their connection. That gateway answers the client
//! directly, from the public address that both share.
//!
//! A forwarded datagram is a 32-byte HMAC, then a version byte and an [`Envelope`] in postcard.

use std::net::SocketAddr;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use splice_api::GatewayPeer;
use splice_proto::id::Incarnation;

use super::{connection_id::GatewayId, listener::Path};

const ENVELOPE_VERSION: u8 = 1;
const TAG_LEN: usize = 32;

/// The gateways of this gateway's group.
#[derive(Default)]
pub(crate) struct Roster {
    pub(super) own_incarnation: Incarnation,
    pub(super) peers: Vec<GatewayPeer>,
}

/// What to do with a packet whose connection this gateway does not have.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Owner {
    /// No gateway has it, so a stateless reset is safe.
    Nobody,
    Peer(SocketAddr),
    /// A gateway that this one cannot reach may have it. All gateways share the reset key, so a
    /// stateless reset would end a live connection.
    Unknown,
}

impl Roster {
    /// Returns whether a registered gateway may have sent from `sender`. One that has left the
    /// roster still has the key. The port is ignored, because a stale roster misses restarts.
    pub(super) fn is_peer_address(&self, sender: SocketAddr) -> bool {
        let mut addresses = self.peers.iter().map(|peer| peer.forwarding_address);
        addresses.any(|address| address.is_none_or(|it| it.ip() == sender.ip()))
    }

    pub(super) fn find_owner(&self, gateway_id: GatewayId) -> Owner {
        if gateway_id == to_gateway_id(self.own_incarnation) {
            return Owner::Nobody;
        }
        if let Some(peer) =
            self.peers.iter().find(|peer| to_gateway_id(peer.incarnation) == gateway_id)
        {
            return peer.forwarding_address.map_or(Owner::Unknown, Owner::Peer);
        }
        let has_lost_id = |peer: &&GatewayPeer| {
            peer.lost_incarnations.iter().any(|&it| to_gateway_id(it) == gateway_id)
        };
        if let Some(peer) = self.peers.iter().find(has_lost_id) {
            let own = self.own_incarnation;
            if peer.incarnation == own || peer.lost_incarnations.contains(&own) {
                return Owner::Nobody;
            }
            return peer.forwarding_address.map_or(Owner::Unknown, Owner::Peer);
        }
        let newest = self.peers.iter().map(|peer| peer.incarnation).max().unwrap_or_default();
        let is_newer = gateway_id.wrapping_sub(to_gateway_id(newest)).cast_signed() > 0;
        if is_newer { Owner::Unknown } else { Owner::Nobody }
    }

    pub(super) fn find_forwarding_address(&self, name: &str) -> Option<SocketAddr> {
        self.peers.iter().find(|peer| peer.name == name)?.forwarding_address
    }

    /// Returns whether `gateway_id` may be that of this or an earlier registration of this gateway.
    /// A restore makes incarnations jump, so the 32 bits of an earlier one can appear newer.
    pub(super) fn is_possible_own_id(&self, gateway_id: GatewayId) -> bool {
        !matches!(self.find_owner(gateway_id), Owner::Peer(_))
    }
}

pub(super) fn to_gateway_id(incarnation: Incarnation) -> GatewayId {
    incarnation.0 as GatewayId
}

/// A client's packet between two gateways.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Envelope<'a> {
    pub(super) path: Path,
    /// The other gateway sent the packet back, because it does not serve the public address.
    pub(super) is_returned: bool,
    pub(super) packet: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub(super) fn seal(&self, key: &hmac::Key) -> Vec<u8> {
        let body =
            postcard::to_vec(&(ENVELOPE_VERSION, self)).expect("an envelope is serializable");
        [hmac::sign(key, &body).as_ref(), &body].concat()
    }

    pub(super) fn open(key: &hmac::Key, datagram: &'a [u8]) -> Option<Self> {
        let (tag, body) = datagram.split_at_checked(TAG_LEN)?;
        hmac::verify(key, body, tag).ok()?;
        postcard::from_bytes(body.strip_prefix(&[ENVELOPE_VERSION])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_peer(incarnation: u64, forwarding_address: &str) -> GatewayPeer {
        GatewayPeer {
            name: format!("gateway-{incarnation}"),
            incarnation: Incarnation(incarnation),
            forwarding_address: forwarding_address.parse().ok(),
            is_draining: false,
            close_over_ms: None,
            lost_incarnations: Vec::new(),
        }
    }

    #[test]
    fn only_ids_of_this_or_a_removed_gateway_allow_a_reset() {
        let peers = vec![
            create_peer(10, "127.0.0.1:1"),
            create_peer(20, "127.0.0.1:2"),
            create_peer(30, ""),
        ];
        let roster = Roster { own_incarnation: Incarnation(10), peers };
        let peer_address = "127.0.0.1:2".parse().unwrap();
        let expected = [
            Owner::Nobody,
            Owner::Nobody,
            Owner::Peer(peer_address),
            Owner::Unknown,
            Owner::Unknown,
        ];
        assert_eq!([10, 15, 20, 30, 31].map(|id| roster.find_owner(id)), expected);
    }

    #[test]
    fn id_from_before_a_restore_may_belong_to_a_predecessor() {
        // After a restore, incarnations continue from the Unix time in microseconds.
        for own in (0..4).map(|quarter| (400_000 << 32) + (quarter << 30) + 100) {
            let peers = [(own, ""), (own + 1, "127.0.0.1:2")];
            let peers = peers.map(|(incarnation, address)| create_peer(incarnation, address));
            let roster = Roster { own_incarnation: Incarnation(own), peers: peers.into() };
            let ids = [10, own, own + 1].map(|it| to_gateway_id(Incarnation(it)));
            assert_eq!(ids.map(|id| roster.is_possible_own_id(id)), [true, true, false]);
        }
    }

    #[test]
    fn id_from_a_lost_control_cluster_still_names_its_gateway() {
        let peers = [10, 20].map(|incarnation| GatewayPeer {
            lost_incarnations: vec![Incarnation(incarnation / 10)],
            ..create_peer(incarnation, "127.0.0.1:2")
        });
        let roster = Roster { own_incarnation: Incarnation(10), peers: peers.into() };
        let expected = [Owner::Nobody, Owner::Peer("127.0.0.1:2".parse().unwrap())];
        assert_eq!([1, 2].map(|id| roster.find_owner(id)), expected);
    }

    #[test]
    fn envelope_has_the_released_format() {
        let released = b"\x7a\x6b\x17\x46\x43\x77\x9f\xbf\x90\x16\xa3\x3e\xa3\xad\x68\xb8\
            \xad\x57\xa8\x8f\x56\x8c\xa8\xeb\xfc\x90\x01\x6d\x1b\x62\xfc\x38\
            \x01\x00\xc0\x00\x02\x01\x05\x00\xc0\x00\x02\x02\xbb\x03\x02\x01\
            \x06\x70\x61\x63\x6b\x65\x74";
        let key = hmac::Key::new(hmac::HMAC_SHA256, b"key");
        let [client_address, public_address] =
            ["192.0.2.1:5", "192.0.2.2:443"].map(|text| text.parse().unwrap());
        let path = Path { client_address, public_address, ecn_bits: 2 };
        let expected = Envelope { path, is_returned: true, packet: b"packet" };
        assert_eq!(expected.seal(&key), released);
        assert_eq!(Envelope::open(&key, released), Some(expected));
    }

    proptest! {
        #[test]
        fn envelope_opens_only_unmodified(packet: Vec<u8>, index: prop::sample::Index, mask in 1..=255_u8) {
            let key = hmac::Key::new(hmac::HMAC_SHA256, b"key");
            let [client_address, public_address] = ["[::1]:5", "[::1]:443"].map(|text| text.parse().unwrap());
            let path = Path { client_address, public_address, ecn_bits: 2 };
            let envelope = Envelope { path, is_returned: false, packet: &packet };
            let mut datagram = envelope.seal(&key);
            prop_assert_eq!(Envelope::open(&key, &datagram), Some(envelope));
            prop_assert_eq!(Envelope::open(&key, &packet), None);
            *index.get_mut(&mut datagram) ^= mask;
            prop_assert_eq!(Envelope::open(&key, &datagram), None);
        }
    }
}
