//! quinn's default congestion controller, as a hook into `poll_transmit`.
//!
//! quinn subjects `CONNECTION_CLOSE` to congestion control while other frames are pending. A closed
//! connection handles no acknowledgement, so a full window would hold that frame back for good.

use std::{any::Any, cell::Cell, sync::Arc, time::Instant};

use quinn_proto::{
    Connection, RttEstimator, Transmit,
    congestion::{Controller, ControllerFactory, ControllerMetrics, Cubic, CubicConfig},
};

/// quinn does not pace a window above `u32::MAX`.
const UNLIMITED_WINDOW: u64 = 1 << 32;

thread_local! {
    /// quinn passes a controller nothing that identifies the connection.
    static IS_CLOSED: Cell<bool> = const { Cell::new(false) };
    static WAS_WINDOW_READ: Cell<bool> = const { Cell::new(false) };
}

/// Why a connection has no packet to send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum NoTransmit {
    Idle,
    /// Frames wait for the congestion window or the pacer.
    Congested,
}

/// Calls [`Connection::poll_transmit`], without congestion control if `quic` is closed.
pub(super) fn poll_transmit(
    quic: &mut Connection,
    now: Instant,
    max_count: usize,
    buffer: &mut Vec<u8>,
) -> Result<Transmit, NoTransmit> {
    IS_CLOSED.set(quic.is_closed());
    WAS_WINDOW_READ.set(false);
    let transmit = quic.poll_transmit(now, max_count, buffer);
    IS_CLOSED.set(false);
    // quinn reads the window only for a packet that has frames besides an acknowledgement.
    transmit.ok_or(if WAS_WINDOW_READ.get() { NoTransmit::Congested } else { NoTransmit::Idle })
}

#[derive(Default)]
pub(super) struct HookedCubicFactory(Arc<CubicConfig>);

#[derive(Clone)]
struct HookedCubic(Cubic);

impl ControllerFactory for HookedCubicFactory {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(HookedCubic(Cubic::new(self.0.clone(), now, current_mtu)))
    }
}

impl Controller for HookedCubic {
    fn window(&self) -> u64 {
        WAS_WINDOW_READ.set(true);
        if IS_CLOSED.get() { UNLIMITED_WINDOW } else { self.0.window() }
    }

    fn on_sent(&mut self, now: Instant, bytes: u64, last_packet_number: u64) {
        self.0.on_sent(now, bytes, last_packet_number);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.0.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight: u64,
        app_limited: bool,
        largest: Option<u64>,
    ) {
        self.0.on_end_acks(now, in_flight, app_limited, largest);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.0.on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.0.on_mtu_update(new_mtu);
    }

    fn initial_window(&self) -> u64 {
        self.0.initial_window()
    }

    fn metrics(&self) -> ControllerMetrics {
        self.0.metrics()
    }

    fn restore_window(&mut self, window: u64, ssthresh: Option<u64>) {
        self.0.restore_window(window, ssthresh);
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
