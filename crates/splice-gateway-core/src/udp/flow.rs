//! The state of one flow.

use std::{collections::VecDeque, time::Instant};

use serde::{Deserialize, Serialize};
use splice_api::{FlowBinding, FlowStatus};
use splice_proto::{
    budget::{Pool, Reservation},
    id::{ServiceId, StreamId},
    tunnel::Tunnel,
};

use super::{FlowPath, former::FlowKind};
use crate::{ClientKey, FlowRecords, Lease, Permit, StreamKey, prefix_limits::PrefixPermit};

/// The limit of QUIC, by RFC 9000, section 8.
const AMPLIFICATION_FACTOR: u32 = 3;
const MAX_QUEUE_BYTES: usize = 256 << 10;
/// What a queued datagram takes besides its payload: spare capacity and its allocation.
const QUEUE_ENTRY_BYTES: usize = 64;

slotmap::new_key_type! {
    pub(super) struct FlowKey;
}

pub(super) struct Flow {
    pub path: FlowPath,
    pub service_id: ServiceId,
    pub kind: FlowKind,
    pub start_time: Instant,
    pub input_time: Instant,
    /// Its entry among the idle timers. Input does not move that.
    pub timer_deadline: Instant,
    /// When it was last queued for the map.
    pub report_time: Instant,
    pub return_path: ReturnPath,
    /// `None` once the flow has ended.
    pub session: Option<Session>,
    /// From the counter of its `kind`.
    pub _permit: Permit,
}

/// A flow's client in the worker's core.
pub(super) struct Session {
    pub client: ClientKey,
    /// `None` while the client waits for the tunnel.
    pub stream: Option<StreamKey>,
    /// Never empty.
    pub queue: Option<Box<InputQueue>>,
    /// The flow is among those that retry their queue.
    pub is_blocked: bool,
    /// From the client, and to it.
    pub byte_counts: [u64; 2],
    pub _lease: Lease,
    pub _prefix_permit: Option<Box<PrefixPermit>>,
}

/// The evidence that the client's address is its own.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ReturnPath {
    Unconfirmed {
        reply_allowance: u32,
        has_reply: bool,
    },
    /// The client has sent a datagram after a reply.
    Confirmed,
}

/// Datagrams that the tunnel's log has not accepted yet, oldest first.
pub(super) struct InputQueue {
    pub datagrams: VecDeque<Box<[u8]>>,
    reservation: Reservation,
}

impl Flow {
    pub fn is_current(&self) -> bool {
        matches!(self.kind, FlowKind::Current)
    }

    pub fn is_summary(&self) -> bool {
        matches!(self.kind, FlowKind::Summary(_))
    }

    pub fn get_status(&self) -> FlowStatus {
        match (&self.session, self.return_path) {
            (None, _) => FlowStatus::Ended,
            (_, ReturnPath::Confirmed) => FlowStatus::Open,
            _ => FlowStatus::Unconfirmed,
        }
    }

    /// Queues the status of a flow that the map may lack, among the changes that are rarely dropped.
    pub fn repeat_status(&self, records: &FlowRecords) {
        if !self.is_summary() {
            queue_status(records, self.path, self.service_id, self.get_status(), true);
            records.mark_unreported_port(self.path.public_address.port());
        }
    }

    /// Queues `status` for the gateway's next report to control.
    pub fn report_status(&mut self, status: FlowStatus, records: &FlowRecords, now: Instant) {
        let is_trusted = self.return_path == ReturnPath::Confirmed || status == FlowStatus::Ended;
        if !self.is_summary() {
            queue_status(records, self.path, self.service_id, status, is_trusted);
        }
        self.report_time = now;
    }
}

pub(super) fn queue_status(
    records: &FlowRecords,
    FlowPath { client_address, public_address }: FlowPath,
    service_id: ServiceId,
    status: FlowStatus,
    is_trusted: bool,
) {
    let binding = FlowBinding { client_address, public_address, service_id };
    records.queue_change(binding, status, is_trusted);
}

impl ReturnPath {
    /// Returns whether this datagram confirms the path.
    #[inline]
    pub fn record_input(&mut self, len: usize) -> bool {
        let Self::Unconfirmed { reply_allowance, has_reply } = self else { return false };
        *reply_allowance = reply_allowance.saturating_add(AMPLIFICATION_FACTOR * len as u32);
        if *has_reply {
            *self = Self::Confirmed;
        }
        *self == Self::Confirmed
    }

    /// Returns whether a reply of `len` bytes may be sent, and counts it.
    #[inline]
    pub fn admit_reply(&mut self, len: usize) -> bool {
        /// Keeps empty replies from being free.
        const HEADER_BYTES: u32 = 28;
        let Self::Unconfirmed { reply_allowance, has_reply } = self else { return true };
        let Some(rest) = reply_allowance.checked_sub(HEADER_BYTES.max(len as u32)) else {
            return false;
        };
        (*reply_allowance, *has_reply) = (rest, true);
        true
    }
}

impl Session {
    pub fn new(
        client: ClientKey,
        stream: Option<StreamKey>,
        lease: Lease,
        prefix_permit: Option<Box<PrefixPermit>>,
    ) -> Self {
        Self {
            client,
            stream,
            queue: None,
            is_blocked: false,
            byte_counts: [0; 2],
            _lease: lease,
            _prefix_permit: prefix_permit,
        }
    }

    /// Queues `data`, and returns how many datagrams were dropped for that. `reserved_bytes` of
    /// `pool` stay free.
    pub fn queue_datagram(&mut self, data: &[u8], pool: &Pool, reserved_bytes: usize) -> u64 {
        let mut queue = self.queue.take().unwrap_or_else(|| {
            InputQueue { datagrams: VecDeque::new(), reservation: pool.create_reservation() }.into()
        });
        let (size, mut dropped_count) = (data.len() + QUEUE_ENTRY_BYTES, 0);
        loop {
            if queue.reservation.size() + size <= MAX_QUEUE_BYTES
                && pool.available() >= reserved_bytes
                && queue.reservation.try_grow(size)
            {
                queue.datagrams.push_back(data.into());
                self.queue = Some(queue);
                return dropped_count;
            }
            dropped_count += 1;
            if !queue.pop_datagram() {
                return dropped_count;
            }
        }
    }

    /// Logs up to `max_count` queued datagrams, and returns how many.
    pub fn flush_queue<L>(
        &mut self,
        id: StreamId,
        tunnel: &mut Tunnel<L>,
        max_count: usize,
    ) -> usize {
        let Some(queue) = &mut self.queue else { return 0 };
        let mut count = 0;
        while count < max_count
            && queue.datagrams.front().is_some_and(|data| tunnel.send_datagram(id, data))
        {
            queue.pop_datagram();
            count += 1;
        }
        self.queue.take_if(|queue| queue.datagrams.is_empty());
        count
    }
}

impl InputQueue {
    fn pop_datagram(&mut self) -> bool {
        let data = self.datagrams.pop_front();
        data.map(|data| self.reservation.shrink(data.len() + QUEUE_ENTRY_BYTES)).is_some()
    }
}
