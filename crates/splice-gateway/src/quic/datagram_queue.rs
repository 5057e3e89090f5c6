//! A connection's outgoing datagrams, which share a congested path with its streams.
//!
//! quinn sends no stream data while it has datagrams. So it gets them in batches, and after each
//! batch that had to wait, the streams may send as many bytes.

use std::{collections::VecDeque, time::Instant};

use bytes::Bytes;
use quinn_proto::Transmit;
use serde::{Deserialize, Serialize};

use super::{congestion::NoTransmit, connection::Connection, settings::DATAGRAM_QUEUE_LEN};

const BATCH_LEN: usize = 4096;
/// What a queued datagram takes besides its payload, here and in quinn.
const ENTRY_LEN: usize = size_of::<quinn_proto::Datagram>();

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DatagramQueue {
    datagrams: VecDeque<Bytes>,
    memory_bytes: usize,
    /// Packet bytes that the streams may send before the next batch.
    stream_quota: usize,
}

impl DatagramQueue {
    /// Queues `datagram`, which displaces the oldest if the queue is full. It is dropped if it
    /// exceeds the path's limit or the client takes no datagrams.
    pub(super) fn push_datagram(&mut self, quic: &mut Connection, datagram: Bytes) {
        if quic.datagrams().max_size().is_none_or(|max_len| datagram.len() > max_len) {
            return;
        }
        self.memory_bytes += ENTRY_LEN + datagram.len();
        self.datagrams.push_back(datagram);
        while self.memory_bytes + get_batch_len(quic) > DATAGRAM_QUEUE_LEN {
            self.pop_datagram();
        }
    }

    pub(super) fn is_empty(&self, quic: &mut Connection) -> bool {
        self.datagrams.is_empty() && get_batch_len(quic) == 0
    }

    /// Like [`Connection::poll_transmit`], with the queued datagrams.
    pub(super) fn poll_transmit(
        &mut self,
        quic: &mut Connection,
        now: Instant,
        max_count: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if self.stream_quota > 0 && get_batch_len(quic) == 0 {
            match quic.poll_transmit(now, max_count, buffer) {
                Ok(transmit) => {
                    self.stream_quota = self.stream_quota.saturating_sub(transmit.size);
                    return Some(transmit);
                }
                Err(NoTransmit::Congested) => return None,
                Err(NoTransmit::Idle) => self.stream_quota = 0,
            }
        }
        if get_batch_len(quic) == 0 {
            while get_batch_len(quic) < BATCH_LEN
                && let Some(datagram) = self.pop_datagram()
            {
                let _ = quic.datagrams().send(datagram, true);
            }
        }
        let transmit = quic.poll_transmit(now, max_count, buffer).ok();
        if transmit.is_none() && get_batch_len(quic) > 0 {
            self.stream_quota = BATCH_LEN;
        }
        transmit
    }

    fn pop_datagram(&mut self) -> Option<Bytes> {
        self.datagrams.pop_front().inspect(|it| self.memory_bytes -= ENTRY_LEN + it.len())
    }
}

/// Returns the memory of the datagrams that quinn has not sent yet.
fn get_batch_len(quic: &mut Connection) -> usize {
    DATAGRAM_QUEUE_LEN - ENTRY_LEN - quic.datagrams().send_buffer_space()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quinn_proto::Dir;

    use super::{super::test_peers::complete_handshake, *};

    #[test]
    fn datagrams_and_a_stream_share_a_congested_path() {
        for datagram_len in [16, 350, 700, 1100] {
            let ([mut client, mut server], mut now) = complete_handshake();
            let id = server.get_connection().streams().open(Dir::Uni).unwrap();
            let mut queue = DatagramQueue::default();
            let (mut packet_count, mut stream_bytes, mut datagram_bytes) = (0, 0, 0);
            for _ in 0..200 {
                let quic = server.get_connection();
                for _ in 0..DATAGRAM_QUEUE_LEN / (ENTRY_LEN + datagram_len) {
                    queue.push_datagram(quic, vec![1; datagram_len].into());
                }
                let _ = quic.send_stream(id).write(&[1; 20_000]);
                quic.handle_timeout(now);
                let mut packet = Vec::new();
                while queue.poll_transmit(quic, now, 1, &mut packet).is_some() {
                    packet_count += 1;
                    if packet_count % 20 != 0 {
                        client.handle_packet(&packet, now);
                    }
                    // The queue never runs empty.
                    for _ in 0..packet.len().div_ceil(datagram_len) {
                        queue.push_datagram(quic, vec![1; datagram_len].into());
                    }
                    packet.clear();
                }
                now += Duration::from_millis(30);
                let quic = client.get_connection();
                quic.read_stream(id, usize::MAX, |data| stream_bytes += data.len());
                datagram_bytes +=
                    datagram_len * std::iter::from_fn(|| quic.datagrams().recv()).count();
                client.poll_packets(now).iter().for_each(|it| server.handle_packet(it, now));
            }
            assert!(
                stream_bytes.min(datagram_bytes) > (stream_bytes + datagram_bytes) / 4,
                "{stream_bytes} stream bytes, and {datagram_bytes} in datagrams of {datagram_len}"
            );
        }
    }
}
