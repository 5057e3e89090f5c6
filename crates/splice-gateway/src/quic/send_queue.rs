//! Collects the packets of several clients, and sends them together. Alternating between quinn and
//! the kernel for each packet costs more. See `journal/quic-cost.md`.

use std::sync::Arc;

use splice_io::udp::{QuicSocket, Transmit, TransmitEcn};

use super::table::ClientTable;
use crate::metrics::Metrics;

/// Bounds the delay of the first queued packet.
const MAX_TRANSMIT_COUNT: usize = 32;

/// Converts to the type of the unpatched quinn, which the sockets share with the benchmark's clients.
pub(super) fn convert_transmit(transmit: &quinn_proto::Transmit) -> Transmit {
    let quinn_proto::Transmit { destination, ecn, size, segment_size, src_ip } = *transmit;
    let ecn = ecn.and_then(|ecn| TransmitEcn::from_bits(ecn as u8));
    Transmit { destination, ecn, size, segment_size, src_ip }
}

#[derive(Default)]
pub(super) struct SendQueue {
    /// Each with the index of its client.
    transmits: Vec<(usize, Transmit)>,
    contents: Vec<u8>,
}

impl SendQueue {
    /// Queues `contents`. Returns `false` instead for a segmented send that the caller
    /// can make at once, without a copy and without reordering the client's packets.
    pub(super) fn try_push(
        &mut self,
        client_index: usize,
        transmit: &Transmit,
        contents: &[u8],
    ) -> bool {
        let is_queued = transmit.segment_size.is_none()
            || self.transmits.iter().any(|&(index, _)| index == client_index);
        if is_queued {
            self.transmits.push((client_index, Transmit { ..*transmit }));
            self.contents.extend_from_slice(&contents[..transmit.size]);
        }
        is_queued
    }

    pub(super) fn is_full(&self) -> bool {
        self.transmits.len() >= MAX_TRANSMIT_COUNT
    }

    /// Sends the queued packets. Their clients must still be in `clients`.
    pub(super) fn send_packets(
        &mut self,
        clients: &ClientTable,
        worker_index: usize,
        metrics: &Metrics,
    ) {
        let get_listener =
            |index| clients.get_listener(index).expect("a removal follows the client's sends");
        let batches = self.transmits.chunk_by(|(first_index, first), (second_index, second)| {
            QuicSocket::can_batch(first, second)
                && Arc::ptr_eq(get_listener(*first_index), get_listener(*second_index))
        });
        let mut offset = 0;
        for batch in batches {
            let (listener, transmits) = (get_listener(batch[0].0), batch.iter().map(|it| &it.1));
            let socket = listener.get_socket(worker_index);
            let sent_count = match batch {
                [_] => 0,
                _ => socket.send_batch(transmits.clone(), &self.contents[offset..]),
            };
            for (index, transmit) in transmits.enumerate() {
                if index >= sent_count {
                    listener.send(worker_index, transmit, &self.contents[offset..], metrics);
                }
                offset += transmit.size;
            }
        }
        self.transmits.clear();
        self.contents.clear();
    }
}
