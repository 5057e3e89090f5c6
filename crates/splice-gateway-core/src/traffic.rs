//! Counts each service's traffic, by which control assigns gateways and hosts.

use std::{
    mem,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use splice_api::ServiceTraffic;

use crate::Service;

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

impl Service {
    /// Returns the traffic since the last call, or `None` if the service has had no client.
    pub fn take_traffic(&self) -> Option<ServiceTraffic> {
        let traffic = ServiceTraffic {
            service_id: self.id,
            connection_count: self.connection_count.load(Relaxed) as u64,
            arrival_count: self.traffic.arrival_count.swap(0, Relaxed),
            message_count: self.traffic.message_count.swap(0, Relaxed),
            packet_count: self.traffic.packet_count.swap(0, Relaxed),
        };
        (traffic.connection_count + traffic.arrival_count + traffic.message_count > 0)
            .then_some(traffic)
    }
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
