//! Converts a [`FlowControl`] to and from its layout in a transfer.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use splice_proto::budget::Pool;

use super::{FlowControl, Window};
use crate::quic::withheld_credit::{WithheldCredit, WithheldCreditState};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct FlowControlState {
    receive_window: WindowState,
    withheld_credit: WithheldCreditState,
    send_window: WindowState,
    read_len: usize,
    written_len: usize,
    unread_len: usize,
}

/// An import starts a new period.
#[derive(Serialize, Deserialize)]
struct WindowState {
    size: u32,
    reserved_len: u32,
    has_blocked_streams: bool,
}

impl FlowControl {
    pub(in crate::quic) fn export_state(&self) -> FlowControlState {
        let Self {
            receive_window,
            withheld_credit,
            send_window,
            read_len,
            written_len,
            unread_len,
        } = self;
        FlowControlState {
            receive_window: receive_window.export_state(),
            withheld_credit: withheld_credit.export_state(),
            send_window: send_window.export_state(),
            read_len: *read_len,
            written_len: *written_len,
            unread_len: *unread_len,
        }
    }

    /// Credit cannot be withdrawn, so the windows may exceed `pool` until they shrink.
    pub(in crate::quic) fn import_state(
        state: FlowControlState,
        pool: &Pool,
        now: Instant,
    ) -> Self {
        Self {
            receive_window: Window::import_state(state.receive_window, pool, now),
            withheld_credit: WithheldCredit::import_state(state.withheld_credit, now),
            send_window: Window::import_state(state.send_window, pool, now),
            read_len: state.read_len,
            written_len: state.written_len,
            unread_len: state.unread_len,
        }
    }
}

impl Window {
    fn export_state(&self) -> WindowState {
        let Self {
            size,
            reservation,
            max_size: _,
            has_blocked_streams,
            period_start: _,
            period_len: _,
        } = self;
        WindowState {
            size: *size as u32,
            reserved_len: reservation.size() as u32,
            has_blocked_streams: *has_blocked_streams,
        }
    }

    fn import_state(state: WindowState, pool: &Pool, now: Instant) -> Self {
        let WindowState { size, reserved_len, has_blocked_streams } = state;
        let mut window = Self { size: size as usize, has_blocked_streams, ..Self::new(pool, now) };
        window.reservation.grow(reserved_len as usize);
        window
    }
}
