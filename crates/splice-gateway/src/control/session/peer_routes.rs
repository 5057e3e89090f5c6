//! Asks other gateways for newer holders while the map is stale, and answers their queries.
//!
//! A datagram on the forwarding socket is a nonce, and an encrypted [`PeerMessage`] in postcard: a
//! placement has a secret. A replayed one has no effect. See `journal/peer-routes.md`.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce},
    rand,
};
use serde::{Deserialize, Serialize};
use splice_api::GatewayPeer;
use splice_gateway_core::{HolderAnswer, HolderQuery};
use tokio::time::{MissedTickBehavior, interval};

use super::Session;
use crate::{control::STALE_MAP_AGE, quic::derive_group_key, worker::Message};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// Each round asks the next peers in turn, because some may be without control too.
const ROUND_PEER_COUNT: usize = 4;
/// Their answers fit into 1,200 bytes.
const MAX_QUERY_COUNT: usize = 10;

#[derive(Serialize, Deserialize)]
enum PeerMessage {
    Queries(Vec<HolderQuery>),
    Answers(Vec<HolderAnswer>),
}

impl PeerMessage {
    fn seal(&self, key: &LessSafeKey) -> Option<Vec<u8>> {
        let (mut nonce, mut body) = ([0; NONCE_LEN], postcard::to_vec(self).ok()?);
        rand::fill(&mut nonce).ok()?;
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut body)
            .ok()?;
        Some([&nonce[..], &body].concat())
    }

    fn open(key: &LessSafeKey, datagram: &mut [u8]) -> Option<Self> {
        let (nonce, body) = datagram.split_first_chunk_mut()?;
        let body =
            key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), body).ok()?;
        postcard::from_bytes(body).ok()
    }
}

fn derive_key(secret: u128, group: &str) -> Option<LessSafeKey> {
    let key = derive_group_key(secret, "peer-routes", group);
    Some(LessSafeKey::new(key.expand(&[], &AES_256_GCM).ok()?.into()))
}

impl Session {
    /// It never returns.
    pub(in crate::control) async fn exchange_routes(&self) {
        let mut datagrams = self.data_path.quic.sockets.peer_datagrams.lock().await;
        let (mut rounds, mut round_index) = (interval(QUERY_INTERVAL), 0);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((datagram, sender)) = datagrams.recv() => {
                    self.handle_peer_datagram(datagram, sender);
                }
                _ = rounds.tick() => {
                    if self.last_event_time.get().elapsed() > STALE_MAP_AGE {
                        self.send_holder_queries(round_index);
                        round_index += 1;
                    }
                }
            }
        }
    }

    fn send_holder_queries(&self, round_index: usize) -> Option<()> {
        let (services, key) = (self.services.borrow(), self.derive_peer_key()?);
        let ping_interval = self.data_path.settings.tunnel.ping_interval;
        let mut queries = services.list_holder_queries(ping_interval, Instant::now());
        // A peer drops the end of a long burst.
        let start_index = (round_index * 100 * MAX_QUERY_COUNT).checked_rem(queries.len())?;
        queries.rotate_left(start_index);
        let addresses: Vec<_> = (services.get_group()?.peers.iter())
            .filter(|peer| Some(peer.incarnation) != self.incarnation.get())
            .filter_map(|peer| peer.forwarding_address)
            .collect();
        for offset in 0..ROUND_PEER_COUNT.min(addresses.len()) {
            let address = addresses[(round_index * ROUND_PEER_COUNT + offset) % addresses.len()];
            for chunk in queries.chunks(MAX_QUERY_COUNT) {
                self.send_to_peer(&PeerMessage::Queries(chunk.to_vec()), &key, address);
            }
        }
        Some(())
    }

    fn handle_peer_datagram(&self, mut datagram: Vec<u8>, sender: SocketAddr) -> Option<()> {
        // A gateway that has left the roster still has the key.
        let is_sender = |it: &GatewayPeer| {
            it.forwarding_address
                .is_some_and(|it| (it.ip(), it.port()) == (sender.ip(), sender.port()))
        };
        self.services.borrow().get_group()?.peers.iter().find(|it| is_sender(it))?;
        let key = self.derive_peer_key()?;
        match PeerMessage::open(&key, &mut datagram)? {
            PeerMessage::Queries(queries) => {
                let answers = self.services.borrow().answer_holder_queries(&queries);
                if !answers.is_empty() {
                    self.send_to_peer(&PeerMessage::Answers(answers), &key, sender);
                }
            }
            PeerMessage::Answers(answers) => {
                let update = self.services.borrow_mut().apply_holder_answers(&answers)?;
                tracing::info!(%sender, "following moves that another gateway has reported");
                self.data_path.mailboxes.broadcast(|| Message::MapUpdate(update.clone()));
            }
        }
        Some(())
    }

    fn derive_peer_key(&self) -> Option<LessSafeKey> {
        let secret = self.services.borrow().get_group()?.quic_secret.0;
        derive_key(secret, &self.data_path.config.group)
    }

    fn send_to_peer(&self, message: &PeerMessage, key: &LessSafeKey, address: SocketAddr) {
        let socket = &self.data_path.quic.sockets.forwarding_socket;
        if let Some(Err(error)) = message.seal(key).map(|it| socket.send_to(&it, address)) {
            tracing::debug!(%error, %address, "cannot send routes to a gateway");
        }
    }
}

#[test]
fn message_opens_only_unchanged_and_in_its_own_group() {
    let key = derive_key(1, "first").unwrap();
    let datagram = PeerMessage::Queries(Vec::new()).seal(&key).unwrap();
    assert!(PeerMessage::open(&key, &mut datagram.clone()).is_some());
    for other_key in [derive_key(2, "first"), derive_key(1, "second")] {
        assert!(PeerMessage::open(&other_key.unwrap(), &mut datagram.clone()).is_none());
    }
    for index in 0..datagram.len() {
        let mut changed = datagram.clone();
        changed[index] ^= 1;
        assert!(PeerMessage::open(&key, &mut changed).is_none());
        assert!(PeerMessage::open(&key, &mut datagram[..index].to_vec()).is_none());
    }
}
