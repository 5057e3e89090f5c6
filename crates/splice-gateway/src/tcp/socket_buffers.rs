//! Enlarges the socket buffers of clients in a bulk transfer, within one pool.
//!
//! The kernel's own tuning has no limit per process, and a small fixed size limits throughput.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use slab::Slab;
use splice_io::socket::set_buffer_size;
use splice_proto::budget::Reservation;

use super::client::Client;
use crate::worker::Context;

/// Traffic is counted here in units of at least this size, which keeps messages off this path.
const SAMPLE_LEN: u32 = 256 << 10;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A buffer doubles when this many times its size has passed within one interval.
const GROWTH_THRESHOLD: usize = 8;
pub(super) const MAX_BUFFER_SIZE: usize = 1 << 20;
/// A socket has two buffers, and the kernel doubles each.
const KERNEL_BYTES_PER_BYTE: usize = 4;
/// One client takes at most this fraction of what the pool has available.
const POOL_SHARE_DIVISOR: usize = 8;

/// The clients of one worker that have recently relayed much data, by index.
#[derive(Default)]
pub(super) struct SocketBuffers {
    transfers: FxHashMap<u32, Transfer>,
    interval_end: Option<Instant>,
}

struct Transfer {
    buffer_size: usize,
    /// Bytes relayed in the current interval.
    relayed_len: usize,
    reservation: Reservation,
}

impl SocketBuffers {
    #[inline]
    pub(super) fn record_traffic(&mut self, index: u32, client: &mut Client, context: &Context) {
        if client.relayed_len < SAMPLE_LEN {
            return;
        }
        let pool = &context.shared.socket_buffer_pool;
        let transfer = self.transfers.entry(index).or_insert_with(|| Transfer {
            buffer_size: context.shared.config.limits.client_socket_buffer_bytes,
            relayed_len: 0,
            reservation: pool.create_reservation(),
        });
        transfer.relayed_len += std::mem::take(&mut client.relayed_len) as usize;
        let added_bytes = KERNEL_BYTES_PER_BYTE * transfer.buffer_size;
        if transfer.buffer_size < MAX_BUFFER_SIZE
            && transfer.relayed_len >= GROWTH_THRESHOLD * transfer.buffer_size
            && transfer.reservation.size() + added_bytes <= pool.available() / POOL_SHARE_DIVISOR
            && transfer.reservation.try_grow(added_bytes)
        {
            transfer.buffer_size *= 2;
            // A failure leaves the smaller buffers, which only limits throughput.
            let _ = set_buffer_size(client.stream.socket(), transfer.buffer_size);
        }
    }

    /// Restores the base size of buffers that are empty and have been idle for an interval.
    pub(super) fn shrink_idle_buffers(&mut self, clients: &Slab<Client>, context: &Context) {
        if self.interval_end.is_some_and(|end| context.now < end) {
            return;
        }
        self.interval_end = Some(context.now + SAMPLE_INTERVAL);
        let base_size = context.shared.config.limits.client_socket_buffer_bytes;
        self.transfers.retain(|&index, transfer| {
            let stream = &clients[index as usize].stream;
            let is_empty =
                || !stream.is_readable() && matches!(stream.get_unacknowledged_len(), Ok(0));
            let shrink_buffers =
                || is_empty() && set_buffer_size(stream.socket(), base_size).is_ok();
            let is_idle = std::mem::take(&mut transfer.relayed_len) == 0;
            !(is_idle && (transfer.buffer_size == base_size || shrink_buffers()))
        });
    }

    pub(super) fn remove_client(&mut self, index: u32) {
        self.transfers.remove(&index);
    }
}
