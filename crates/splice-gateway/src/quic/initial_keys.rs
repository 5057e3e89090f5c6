//! The keys of Initial packets. The endpoint, the router and the new connection each ask for those
//! of the same connection ID, so they share one derivation.

use std::{cell::RefCell, sync::Arc};

use quinn_proto::{
    ConnectionId,
    crypto::{HeaderKey, KeyPair, Keys},
};
use rustls::{
    CipherSuite, Side,
    quic::{self, DirectionalKeys, Version},
};

use super::packet_key::ScanningPacketKey;
use crate::compact_keys::CIPHER_SUITES;

thread_local! {
    /// quinn passes its key provider nothing but the ID.
    static LATEST_KEYS: RefCell<Option<InitialKeys>> = const { RefCell::new(None) };
}

/// The server's keys for one connection ID. They are no secret (RFC 9001 section 5.2).
#[derive(Clone)]
pub(super) struct InitialKeys {
    id: ConnectionId,
    keys: Arc<quic::Keys>,
}

/// The keys of the packets that `sender` sends.
struct SharedKey {
    keys: Arc<quic::Keys>,
    sender: Side,
}

impl InitialKeys {
    /// Derives the keys of `id`, unless this thread has just done so.
    pub(super) fn derive(id: &ConnectionId) -> Self {
        LATEST_KEYS.with_borrow_mut(|latest| {
            latest.take_if(|keys| keys.id != *id);
            latest.get_or_insert_with(|| Self { id: *id, keys: derive_keys(id).into() }).clone()
        })
    }

    /// Saves this thread's next [`Self::derive`] for the same ID its work.
    pub(super) fn store_in_cache(&self) {
        LATEST_KEYS.set(Some(self.clone()));
    }

    pub(super) fn to_keys(&self) -> Keys {
        let share_key = |sender| SharedKey { keys: self.keys.clone(), sender };
        Keys {
            header: KeyPair {
                local: Box::new(share_key(Side::Server)),
                remote: Box::new(share_key(Side::Client)),
            },
            packet: KeyPair {
                local: Box::new(ScanningPacketKey(share_key(Side::Server))),
                remote: Box::new(ScanningPacketKey(share_key(Side::Client))),
            },
        }
    }
}

fn derive_keys(id: &ConnectionId) -> quic::Keys {
    let suite = CIPHER_SUITES.iter().find(|it| it.suite() == CipherSuite::TLS13_AES_128_GCM_SHA256);
    let suite = suite.and_then(|suite| suite.tls13()?.quic_suite());
    suite.expect("the suite supports QUIC").keys(id, Side::Server, Version::V1)
}

impl SharedKey {
    fn get_keys(&self) -> &DirectionalKeys {
        match self.sender {
            Side::Server => &self.keys.local,
            Side::Client => &self.keys.remote,
        }
    }
}

impl std::borrow::Borrow<Box<dyn quic::PacketKey>> for SharedKey {
    fn borrow(&self) -> &Box<dyn quic::PacketKey> {
        &self.get_keys().packet
    }
}

impl HeaderKey for SharedKey {
    fn decrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.get_keys().header.decrypt(number_offset, packet);
    }

    fn encrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.get_keys().header.encrypt(number_offset, packet);
    }

    fn sample_size(&self) -> usize {
        self.get_keys().header.sample_size()
    }
}

#[test]
fn keys_are_shared_only_for_the_same_id() {
    let [first, repeated, other] =
        [1, 1, 2].map(|byte| InitialKeys::derive(&ConnectionId::new(&[byte; 8])));
    assert!(Arc::ptr_eq(&first.keys, &repeated.keys) && !Arc::ptr_eq(&first.keys, &other.keys));
    first.store_in_cache();
    assert!(Arc::ptr_eq(&first.keys, &InitialKeys::derive(&first.id).keys));
}
