//! Enlarges the socket buffers of clients in a bulk transfer, within one pool.
//!
//! The kernel's own tuning has no limit per process, and a small fixed size limits throughput.

use std::{
    os::fd::AsFd,
    time::{Duration, Instant},
};

use mio::net::TcpStream;
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use splice_gateway_core::{ClientKey, FinalInputBudget};
use splice_io::socket::{adjust_receive_headroom, get_receive_queue_len, set_buffer_size};
use splice_proto::budget::{Pool, Reservation};

use super::client::Client;
use crate::leg::Core;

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

/// The clients of one worker that have recently relayed much data.
pub(super) struct SocketBuffers {
    base_size: usize,
    pool: Pool,
    final_input_budget: FinalInputBudget,
    transfers: FxHashMap<ClientKey, BulkTransfer>,
    interval_end: Option<Instant>,
}

struct BulkTransfer {
    buffer_size: usize,
    /// Bytes relayed in the current interval.
    relayed_len: usize,
    reservation: Reservation,
}

impl SocketBuffers {
    pub(super) fn new(base_size: usize, pool: Pool, final_input_budget: FinalInputBudget) -> Self {
        Self {
            base_size,
            pool,
            final_input_budget,
            transfers: FxHashMap::default(),
            interval_end: None,
        }
    }

    #[inline]
    pub(super) fn record_traffic(&mut self, key: ClientKey, client: &mut Client) {
        if client.relayed_len < SAMPLE_LEN {
            return;
        }
        let pool = &self.pool;
        let transfer = self.transfers.entry(key).or_insert_with(|| BulkTransfer {
            buffer_size: self.base_size,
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

    /// Makes space for the advertised window while the client `is_blocked`, and then takes it back.
    #[cold]
    pub(super) fn update_headroom(&self, key: ClientKey, client: &mut Client, is_blocked: bool) {
        let (socket, size) = (client.stream.socket(), self.get_buffer_size(key));
        // Either call fails only on an invalid descriptor.
        client.has_headroom = match is_blocked {
            true => adjust_receive_headroom(socket, size).unwrap_or(false),
            false => set_buffer_size(socket, size).is_err(),
        };
    }

    /// Returns whether a departed client's socket may keep its unread input for longer.
    #[cold]
    pub(super) fn keep_final_input(
        &self,
        key: ClientKey,
        client: &Client,
        core: &mut Core,
    ) -> bool {
        let held_len = get_receive_queue_len(client.stream.socket().as_fd()).unwrap_or(0);
        core.keep_final_input(key, held_len, &self.final_input_budget)
    }

    /// Restores the base size of buffers that are empty and have been idle for an interval.
    pub(super) fn shrink_idle_buffers(
        &mut self,
        clients: &SecondaryMap<ClientKey, Client>,
        now: Instant,
    ) {
        if self.interval_end.is_some_and(|end| now < end) {
            return;
        }
        self.interval_end = Some(now + SAMPLE_INTERVAL);
        let base_size = self.base_size;
        self.transfers.retain(|&key, transfer| {
            let stream = &clients[key].stream;
            let is_empty =
                || !stream.is_readable() && matches!(stream.get_unacknowledged_len(), Ok(0));
            let shrink_buffers =
                || is_empty() && set_buffer_size(stream.socket(), base_size).is_ok();
            let is_idle = std::mem::take(&mut transfer.relayed_len) == 0;
            !(is_idle && (transfer.buffer_size == base_size || shrink_buffers()))
        });
    }

    pub(super) fn get_buffer_size(&self, key: ClientKey) -> usize {
        self.transfers.get(&key).map_or(self.base_size, |transfer| transfer.buffer_size)
    }

    /// Counts an inherited socket's buffers, which get the base size once they are idle.
    pub(super) fn inherit_client(&mut self, key: ClientKey, buffer_size: usize) {
        if buffer_size != self.base_size {
            let mut reservation = self.pool.create_reservation();
            reservation.grow(KERNEL_BYTES_PER_BYTE * buffer_size.saturating_sub(self.base_size));
            self.transfers.insert(key, BulkTransfer { buffer_size, relayed_len: 1, reservation });
        }
    }

    /// Forgets a client, and leaves its buffers as they are.
    pub(super) fn release_client(&mut self, key: ClientKey) {
        self.transfers.remove(&key);
    }

    /// Restores the base size. The caller keeps the result until the send queue is empty.
    pub(super) fn remove_client(
        &mut self,
        key: ClientKey,
        socket: &TcpStream,
    ) -> Option<Reservation> {
        let transfer = self.transfers.remove(&key)?;
        // It fails only on an invalid descriptor.
        let _ = set_buffer_size(socket, self.base_size);
        Some(transfer.reservation)
    }
}
