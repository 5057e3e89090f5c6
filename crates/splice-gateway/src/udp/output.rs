//! Collects replies, so that each socket sends those of one turn with one system call.

use std::{
    io::{ErrorKind, IoSlice},
    mem,
    net::SocketAddr,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use splice_gateway_core::udp::FlowPath;

use super::Listener;

/// The replies that may wait for full send buffers, as after the pause of a move.
const MAX_RETAINED_BYTES: usize = 4 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Output {
    /// Each with its range of `payloads`.
    datagrams: Vec<(FlowPath, Range<usize>)>,
    payloads: Vec<u8>,
}

impl Output {
    #[inline]
    pub(super) fn push_datagram(&mut self, path: FlowPath, data: &[u8]) {
        let start = self.payloads.len();
        self.payloads.extend_from_slice(data);
        self.datagrams.push((path, start..self.payloads.len()));
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        (!self.datagrams.is_empty()).then(|| now + RETRY_INTERVAL)
    }

    /// Returns how many datagrams were sent, and how many were dropped. The rest stay, in order.
    pub(super) fn send_datagrams(
        &mut self,
        find_listener: impl Fn(SocketAddr) -> Option<Arc<Listener>>,
    ) -> (u64, u64) {
        let (mut retained, mut full_addresses, mut sent_count) = (Self::default(), Vec::new(), 0);
        for run in self.datagrams.chunk_by(|a, b| a.0.public_address == b.0.public_address) {
            let address = run[0].0.public_address;
            let Some(listener) = find_listener(address) else { continue };
            let create_message = |(path, range): &(FlowPath, Range<usize>)| {
                (path.client_address.into(), IoSlice::new(&self.payloads[range.clone()]))
            };
            let (messages, mut index) = (Vec::from_iter(run.iter().map(create_message)), 0);
            while index < run.len() && !full_addresses.contains(&address) {
                match listener.socket.send_datagrams(&messages[index..], address.ip()) {
                    Ok(count) => (index, sent_count) = (index + count.max(1), sent_count + count),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        full_addresses.push(address)
                    }
                    Err(_) => index += 1,
                }
            }
            for (path, range) in &run[index..] {
                if retained.get_size() < MAX_RETAINED_BYTES {
                    retained.push_datagram(*path, &self.payloads[range.clone()]);
                }
            }
        }
        let dropped_count = self.datagrams.len() - sent_count - retained.datagrams.len();
        self.datagrams.clear();
        self.payloads.clear();
        if !retained.datagrams.is_empty() {
            mem::swap(self, &mut retained);
        }
        (sent_count as u64, dropped_count as u64)
    }

    fn get_size(&self) -> usize {
        self.payloads.len() + size_of_val(&self.datagrams[..])
    }
}
