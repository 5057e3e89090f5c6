//! Counts each service's traffic, by which control assigns gateways and hosts.

use std::{
    mem,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// The payload of a TCP segment at an MTU of 1,500.
const SEGMENT_BYTES: usize = 1448;

/// What all workers have counted for one service since the last report.
#[derive(Default)]
pub(crate) struct SharedTraffic {
    pub(crate) arrival_count: AtomicU64,
    message_count: AtomicU64,
    packet_count: AtomicU64,
}

/// What one worker has not yet added to [`SharedTraffic`]. A message costs no atomic operation.
#[derive(Default)]
pub(crate) struct WorkerTraffic {
    pub(crate) message_count: u64,
    packet_count: u64,
}

impl WorkerTraffic {
    /// Estimates the packets of one read or write of a link.
    #[inline]
    pub(crate) fn record_link_transfer(&mut self, byte_count: usize) {
        self.packet_count += byte_count.div_ceil(SEGMENT_BYTES) as u64;
    }

    pub(crate) fn flush_counts(&mut self, shared: &SharedTraffic) {
        let Self { message_count, packet_count } = mem::take(self);
        shared.message_count.fetch_add(message_count, Relaxed);
        shared.packet_count.fetch_add(packet_count, Relaxed);
    }
}
