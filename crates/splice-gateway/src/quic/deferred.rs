//! The connection attempts that wait for their Retry during an overload.
//!
//! A client whose Initial is dropped backs off exponentially, so the worker would idle between the
//! retransmissions of a wave. Instead the attempt waits here, and gets its Retry when a signature is
//! near. The answer proves that the client is still there. See `journal/reconnect-waves.md`.

use std::{
    collections::{HashMap, hash_map::Entry},
    io::Cursor,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{ConnectionId, FixedLengthConnectionIdParser, ProtectedHeader};
use splice_gateway_core::{HandshakeKey, HandshakeQueue};

use super::{
    QUIC_VERSION,
    connection_id::{CONNECTION_ID_LEN, RETRY_ID_LEN},
    ingress::Datagram,
    listener::{Listener, Path},
};

/// RFC 9000 section 14.1.
pub(super) const MIN_INITIAL_LEN: usize = 1200;
/// The longest packet number, and the sample for header protection (RFC 9001 section 5.4.2).
const PROTECTED_PREFIX_LEN: usize = 4 + 16;
/// Only another server's token makes a header longer. Such an attempt gets its Retry at once.
const MAX_HEADER_LEN: usize = 256;

pub(super) struct DeferredAttempts {
    queue: HandshakeQueue<DeferredAttempt>,
    /// Clients choose the keys, so the hash function is keyed.
    ids: HashMap<ConnectionId, HandshakeKey>,
}

/// The part of an Initial that a Retry depends on.
pub(super) struct DeferredAttempt {
    pub(super) listener: Arc<Listener>,
    pub(super) path: Path,
    id: ConnectionId,
    prefix: Box<[u8]>,
    datagram_len: usize,
}

impl DeferredAttempt {
    /// Returns the Initial with a payload of zeros, which quinn does not decrypt for a Retry.
    pub(super) fn build_packet(&self) -> Vec<u8> {
        let mut packet = self.prefix.to_vec();
        packet.resize(self.datagram_len, 0);
        packet
    }
}

impl DeferredAttempts {
    pub(super) fn new(max_count: usize, timeout: Duration) -> Self {
        Self { queue: HandshakeQueue::new(max_count, timeout), ids: HashMap::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Keeps `datagram` if it is a client's first Initial, or a repetition. Returns whether it is.
    pub(super) fn try_insert(&mut self, datagram: &Datagram, now: Instant) -> bool {
        let &Datagram { listener, path, packet, .. } = datagram;
        let Some((id, header_len)) = parse_first_initial(packet) else { return false };
        let prefix = packet[..header_len + PROTECTED_PREFIX_LEN].into();
        let (listener, datagram_len) = (listener.clone(), packet.len());
        let attempt = DeferredAttempt { listener, path, id, prefix, datagram_len };
        match self.ids.entry(id) {
            // Under a flood the newest attempt runs first, so a repetition is another chance.
            Entry::Occupied(entry) => {
                self.queue.requeue_last(*entry.get());
                // The latest packet shows whether the client has given up.
                if let Some(previous) = self.queue.get_mut(*entry.get())
                    && previous.path.client_address == path.client_address
                {
                    *previous = attempt;
                }
            }
            Entry::Vacant(entry) => {
                let key = self.queue.insert_idle(attempt, Some(path.client_address.ip()), now);
                entry.insert(key);
                self.queue.start_handshake(key, now).map(|key| self.remove_attempt(key));
                self.queue.mark_due(key);
            }
        }
        true
    }

    pub(super) fn pop_attempt(&mut self, now: Instant) -> Option<DeferredAttempt> {
        self.queue.pop_due(now).and_then(|key| self.remove_attempt(key))
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        while let Some((deadline, key)) = self.queue.find_next_timer()
            && deadline <= now
        {
            self.remove_attempt(key);
        }
    }

    fn remove_attempt(&mut self, key: HandshakeKey) -> Option<DeferredAttempt> {
        self.queue.remove(key).inspect(|attempt| _ = self.ids.remove(&attempt.id))
    }
}

/// Returns the destination ID and header length of an Initial whose ID no gateway has issued.
fn parse_first_initial(packet: &[u8]) -> Option<(ConnectionId, usize)> {
    let mut cursor = Cursor::new(packet.get(..MIN_INITIAL_LEN)?[..MAX_HEADER_LEN].into());
    let id_parser = FixedLengthConnectionIdParser::new(CONNECTION_ID_LEN);
    let header = ProtectedHeader::decode(&mut cursor, &id_parser, &[QUIC_VERSION], true);
    let Ok(ProtectedHeader::Initial(header)) = header else { return None };
    let is_own_id = header.dst_cid.len() == CONNECTION_ID_LEN
        || (header.dst_cid.len() == RETRY_ID_LEN && !header.token_pos.is_empty());
    (!is_own_id).then_some((header.dst_cid, cursor.position() as usize))
}

#[cfg(test)]
mod tests {
    use splice_gateway_core::Counter;

    use super::{
        super::{hello::starts_with_close, message::Hop, test_peers::connect_peers},
        *,
    };

    fn create_initial(id: &[u8], token: &[u8]) -> Vec<u8> {
        let mut packet =
            [&[0xc0, 0, 0, 0, 1, id.len() as u8], id, &[0, token.len() as u8], token, &[0x44, 0]]
                .concat();
        packet.resize(MIN_INITIAL_LEN, 7);
        packet
    }

    #[test]
    fn attempt_of_a_client_that_gave_up_is_recognized() {
        let address = "127.0.0.1:0".parse().unwrap();
        let listener = &Arc::new(Listener::bind(address, 1, false, &Counter::default()).unwrap());
        let path = Path { client_address: address, public_address: address, ecn_bits: 0 };
        let (mut attempts, now) =
            (DeferredAttempts::new(2, Duration::from_secs(10)), Instant::now());
        for has_closed in [false, true] {
            let [mut client, _] = connect_peers(&crate::config::Config::new(Vec::new()), now);
            let mut packets = client.poll_packets(now);
            if has_closed {
                client.get_connection().close(now, 1_u8.into(), Default::default());
                packets.extend(client.poll_packets(now));
            }
            for packet in &packets {
                assert!(
                    attempts.try_insert(
                        &Datagram { listener, path, packet, hop: Hop::FromClient },
                        now
                    )
                );
            }
            let packet = attempts.pop_attempt(now).unwrap().build_packet();
            assert_eq!(starts_with_close(&packet), has_closed);
        }
    }

    #[test]
    fn each_first_initial_waits_once_until_its_timeout() {
        let address = "127.0.0.1:0".parse().unwrap();
        let listener = &Arc::new(Listener::bind(address, 1, false, &Counter::default()).unwrap());
        let path = Path { client_address: address, public_address: address, ecn_bits: 0 };
        let (timeout, now) = (Duration::from_secs(10), Instant::now());
        let mut attempts = DeferredAttempts::new(2, timeout);
        let mut insert_packet = |packet: &[u8]| {
            attempts.try_insert(&Datagram { listener, path, packet, hop: Hop::FromClient }, now)
        };
        let first = create_initial(&[1; RETRY_ID_LEN], &[]);
        assert!(insert_packet(&first) && insert_packet(&first));
        assert!(insert_packet(&create_initial(&[2; 8], b"token")));
        assert!(!insert_packet(&first[..MIN_INITIAL_LEN - 1]));
        assert!(!insert_packet(&create_initial(&[3; RETRY_ID_LEN], b"token")));
        assert!(!insert_packet(&create_initial(&[4; CONNECTION_ID_LEN], &[])));

        let packet = attempts.pop_attempt(now).unwrap().build_packet();
        assert_eq!((packet.len(), &packet[..43], packet[43]), (first.len(), &first[..43], 0));
        assert!(!attempts.is_empty());
        attempts.remove_expired(now + timeout);
        assert!(attempts.is_empty());
    }
}
