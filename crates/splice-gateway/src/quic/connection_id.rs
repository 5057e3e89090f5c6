//! Connection IDs that name their gateway, process and worker.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | A random value that is congruent to the worker index modulo the worker count |
//! | 6 | A random nonce |
//! | 1 | The process index, masked with a keyed hash of the bytes before it |
//! | 4 | The gateway id, masked with a keyed hash of the bytes before it |
//!
//! The mask keeps an observer from linking a client's successive IDs by their gateway.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

use quinn_proto::{ConnectionId, ConnectionIdGenerator};

use super::hmac_key::HmacKey;

const PROCESS_INDEX_OFFSET: usize = 7;
const PREFIX_LEN: usize = PROCESS_INDEX_OFFSET + 1;
pub(crate) const CONNECTION_ID_LEN: usize = PREFIX_LEN + size_of::<GatewayId>();
/// The ID of a Retry is longer, so that its answer is not taken for a packet of a connection.
pub(super) const RETRY_ID_LEN: usize = CONNECTION_ID_LEN + 1;

pub(super) const LONG_HEADER_BIT: u8 = 0x80;
/// Offsets of the destination connection ID in a packet (RFC 8999).
pub(super) const SHORT_HEADER_ID_OFFSET: usize = 1;
pub(super) const LONG_HEADER_ID_OFFSET: usize = 6;

/// The low bits of a gateway's incarnation.
pub(super) type GatewayId = u32;

/// Creates and decodes the connection IDs of one worker.
#[derive(Clone)]
pub(super) struct IdCodec {
    pub(super) key: HmacKey,
    /// It changes when the gateway registers again.
    pub(super) gateway_id: Arc<AtomicU32>,
    /// Set while the endpoint builds a Retry.
    pub(super) is_retrying: Arc<AtomicBool>,
    pub(super) process_index: u8,
    pub(super) worker_index: usize,
    pub(super) worker_count: usize,
}

impl IdCodec {
    /// Returns the gateway that issued the destination ID of `packet`. The result is arbitrary
    /// for an ID of the same length that a client chose.
    pub(super) fn decode_gateway_id(&self, packet: &[u8]) -> Option<GatewayId> {
        let (prefix, masked_id) = get_destination_id(packet)?.split_at_checked(PREFIX_LEN)?;
        Some(GatewayId::from_be_bytes(masked_id.try_into().ok()?) ^ self.compute_mask(prefix))
    }

    /// Returns which of its gateway's processes issued the destination ID of `packet`.
    pub(super) fn decode_process_index(&self, packet: &[u8]) -> Option<u8> {
        let (prefix, rest) = get_destination_id(packet)?.split_at_checked(PROCESS_INDEX_OFFSET)?;
        Some(rest.first()? ^ self.compute_mask(prefix) as u8)
    }

    fn compute_mask(&self, prefix: &[u8]) -> u32 {
        let tag = self.key.compute_tag(prefix);
        u32::from_be_bytes(*tag.first_chunk().expect("an HMAC tag exceeds 4 bytes"))
    }
}

impl ConnectionIdGenerator for IdCodec {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut prefix: [u8; PREFIX_LEN] = rand::random();
        let multiple = usize::from(prefix[0]) % (256 / self.worker_count);
        prefix[0] = (multiple * self.worker_count + self.worker_index) as u8;
        prefix[PROCESS_INDEX_OFFSET] =
            self.process_index ^ self.compute_mask(&prefix[..PROCESS_INDEX_OFFSET]) as u8;
        let masked_id = self.gateway_id.load(Ordering::Relaxed) ^ self.compute_mask(&prefix);
        let is_retrying = self.is_retrying.load(Ordering::Relaxed);
        let id_len = if is_retrying { RETRY_ID_LEN } else { CONNECTION_ID_LEN };
        ConnectionId::new(&[&prefix[..], &masked_id.to_be_bytes(), &[0]].concat()[..id_len])
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_LEN
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Returns the worker that the destination ID of `packet` names. The steering program of a
/// listener computes the same function in the kernel.
pub(super) fn decode_worker_index(packet: &[u8], worker_count: usize) -> Option<usize> {
    Some(usize::from(*get_destination_id(packet)?.first()?) % worker_count)
}

pub(super) fn has_long_header(packet: &[u8]) -> bool {
    packet.first().is_some_and(|flags| flags & LONG_HEADER_BIT != 0)
}

pub(super) fn get_destination_id(packet: &[u8]) -> Option<&[u8]> {
    if has_long_header(packet) {
        let id_len = *packet.get(LONG_HEADER_ID_OFFSET - 1)?;
        packet[LONG_HEADER_ID_OFFSET..].get(..id_len.into())
    } else {
        packet.get(SHORT_HEADER_ID_OFFSET..)?.get(..CONNECTION_ID_LEN)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_codec(gateway_id: GatewayId, worker_index: usize, worker_count: usize) -> IdCodec {
        let key = HmacKey::new(b"key");
        IdCodec {
            key,
            gateway_id: Arc::new(gateway_id.into()),
            is_retrying: Arc::default(),
            process_index: gateway_id as u8,
            worker_index,
            worker_count,
        }
    }

    proptest! {
        #[test]
        fn id_names_its_gateway_process_and_worker(gateway_id: u32, index: u8, count in 1..=256_usize) {
            let index = usize::from(index) % count;
            let id = create_codec(gateway_id, index, count).generate_cid();
            for header in [&[0x40][..], &[0xe0, 0, 0, 0, 1, CONNECTION_ID_LEN as u8]] {
                let packet = [header, &id, b"payload"].concat();
                prop_assert_eq!(decode_worker_index(&packet, count), Some(index));
                prop_assert_eq!(create_codec(0, 0, 1).decode_gateway_id(&packet), Some(gateway_id));
                let process_index = create_codec(0, 0, 1).decode_process_index(&packet);
                prop_assert_eq!(process_index, Some(gateway_id as u8));
            }
        }

        #[test]
        fn arbitrary_packet_does_not_panic(packet in prop::collection::vec(any::<u8>(), 0..24)) {
            decode_worker_index(&packet, 3);
            create_codec(0, 0, 1).decode_gateway_id(&packet);
        }
    }
}
