//! Bounds the work that one client address can leave in the service by closing its streams.
//!
//! A closed stream counts against no connection limit, but its events may still wait behind an
//! asynchronous handler, and each snapshot carries them. So a `Ping` follows each close. If the
//! service answers a later `Ping` with id 0 first, the stream is charged until its own `Pong`.

use std::{collections::VecDeque, mem, net::IpAddr};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splice_sdk::{ClientId, Context, StreamId, StreamInfo};

/// The charge for a stream's unfinished handler, beyond its input.
const HANDLER_BYTES: usize = 4 << 10;
/// A connection is paused at this many such streams. A library closes one that has 1,024.
const MAX_STREAMS_PER_CONNECTION: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) struct ClosedStreams {
    limit_bytes: usize,
    /// Each stream that opened on this instance, until the service has handled its close.
    streams: FxHashMap<StreamId, Entry>,
    /// The streams that closed since the last `Ping` with id 0.
    current_batch: Vec<StreamId>,
    unanswered_batches: VecDeque<Vec<StreamId>>,
    charged_bytes: FxHashMap<IpAddr, usize>,
    /// By connection: the number of its closed streams whose `Pong` is due.
    closed_counts: FxHashMap<ClientId, usize>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    address: IpAddr,
    connection: Option<ClientId>,
    byte_count: usize,
    /// The answers that are due up to that of the close. Zero while the stream is open.
    ping_count: u8,
    is_charged: bool,
}

impl ClosedStreams {
    pub fn new(limit_bytes: usize) -> Self {
        let (streams, current_batch, unanswered_batches, charged_bytes) = Default::default();
        let closed_counts = FxHashMap::default();
        Self {
            limit_bytes,
            streams,
            current_batch,
            unanswered_batches,
            charged_bytes,
            closed_counts,
        }
    }

    pub fn is_paused(&self, client: ClientId) -> bool {
        self.closed_counts.get(&client).is_some_and(|&count| count >= MAX_STREAMS_PER_CONNECTION)
    }

    /// Records a new stream, or returns `false` if its address is over the limit.
    pub fn admit_stream(&mut self, stream: StreamId, info: &StreamInfo) -> bool {
        let address = info.client.client_address.ip();
        let is_admitted = self.charged_bytes.get(&address).is_none_or(|&it| it < self.limit_bytes);
        if is_admitted {
            let entry = Entry {
                address,
                connection: info.connection.map(ClientId::from),
                byte_count: HANDLER_BYTES,
                ping_count: 0,
                is_charged: false,
            };
            self.streams.insert(stream, entry);
        }
        is_admitted
    }

    pub fn record_request(&mut self, stream: StreamId, byte_count: usize) {
        self.streams.entry(stream).and_modify(|entry| entry.byte_count += byte_count);
    }

    /// Returns whether the caller must send `Ping`. `input_bytes` may still be queued in the
    /// service, and `is_held` says that an earlier `Ping` of `stream` is unanswered.
    #[must_use]
    pub fn record_close(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        input_bytes: usize,
        is_held: bool,
    ) -> bool {
        let Some(entry) = self.streams.get_mut(&stream) else { return false };
        entry.byte_count += input_bytes;
        entry.ping_count = 1 + u8::from(is_held);
        self.current_batch.push(stream);
        if let Some(client) = entry.connection {
            *self.closed_counts.entry(client).or_default() += 1;
            if self.is_paused(client) {
                context.set_client_paused(client, true);
            }
        }
        true
    }

    pub fn handle_stream_pong(&mut self, context: &mut Context, stream: StreamId) {
        match self.streams.get_mut(&stream) {
            Some(&mut Entry { ping_count: 1, connection, .. }) => {
                self.remove_stream(stream);
                if let Some(client) = connection
                    && let Some(count @ 2..) = self.closed_counts.remove(&client)
                {
                    self.closed_counts.insert(client, count - 1);
                    if count == MAX_STREAMS_PER_CONNECTION {
                        context.set_client_paused(client, false);
                    }
                }
            }
            Some(entry) => entry.ping_count = entry.ping_count.saturating_sub(1),
            None => {}
        }
    }

    pub fn remove_stream(&mut self, stream: StreamId) {
        if let Some(entry) = self.streams.remove(&stream).filter(|entry| entry.is_charged)
            && let Some(charged_bytes) = self.charged_bytes.remove(&entry.address)
            && charged_bytes > entry.byte_count
        {
            self.charged_bytes.insert(entry.address, charged_bytes - entry.byte_count);
        }
    }

    pub fn record_batch_ping(&mut self) {
        self.unanswered_batches.push_back(mem::take(&mut self.current_batch));
    }

    pub fn handle_batch_pong(&mut self) {
        for stream in self.unanswered_batches.pop_front().unwrap_or_default() {
            if let Some(entry) = self.streams.get_mut(&stream) {
                entry.is_charged = true;
                *self.charged_bytes.entry(entry.address).or_default() += entry.byte_count;
            }
        }
    }
}
