//! Converts [`Substreams`] to and from their layout in a transfer.

use std::collections::{BTreeMap, VecDeque};

use quinn_proto::{Dir, StreamId as QuicStreamId};
use serde::{Deserialize, Serialize};
use splice_gateway_core::relay::{QuicRelay, QuicRelayState};

use super::{Legs, Substream, Substreams};
use crate::leg::{Leg, QuicClientKey};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct SubstreamsState {
    streams: Vec<SubstreamState>,
    client_queue: VecDeque<QuicStreamId>,
    write_queue: VecDeque<QuicStreamId>,
}

#[derive(Serialize, Deserialize)]
struct SubstreamState {
    /// The direction of a stream that waits in the service's queue.
    quic_id: Result<QuicStreamId, Dir>,
    relay: QuicRelayState,
    is_in_write_queue: bool,
    has_written: bool,
}

impl Substreams {
    pub(in crate::quic) fn export_state(&self) -> SubstreamsState {
        let Self {
            streams,
            keys: _,
            client_queue,
            service_queue,
            overflow_deadline: _,
            write_queue,
            blocked_count: _,
        } = self;
        let directions =
            BTreeMap::from_iter(service_queue.iter().map(|(position, &key)| (key, position.0)));
        let streams = streams.iter().map(|(key, stream)| {
            let Substream { quic_id, ref relay, is_in_write_queue, has_written } = *stream;
            let quic_id = quic_id.ok_or_else(|| directions[&key]);
            SubstreamState { quic_id, relay: relay.export_state(), is_in_write_queue, has_written }
        });
        let (client_queue, write_queue) = (client_queue.clone(), write_queue.clone());
        SubstreamsState { streams: streams.collect(), client_queue, write_queue }
    }

    /// Call [`Self::attach_streams`] next.
    pub(in crate::quic) fn import_state(state: SubstreamsState) -> Self {
        let SubstreamsState { streams, client_queue, write_queue } = state;
        let mut this = Self { client_queue, write_queue, ..Self::default() };
        this.streams.reserve_exact(streams.len());
        for SubstreamState { quic_id, relay, is_in_write_queue, has_written } in streams {
            let (key, relay) = (this.streams.vacant_key(), QuicRelay::import_state(relay));
            this.blocked_count += usize::from(relay.is_blocked());
            match quic_id {
                Ok(id) => this.keys.insert(id, key),
                Err(direction) => this.service_queue.insert((direction, relay.id), key),
            };
            let quic_id = quic_id.ok();
            this.streams.insert(Substream { quic_id, relay, is_in_write_queue, has_written });
        }
        this
    }

    /// Directs an imported tunnel's events to these streams. It reports credit only to a stream that
    /// has asked for it, so each stream with input asks again.
    pub(in crate::quic) fn attach_streams(&mut self, client: QuicClientKey, legs: &mut Legs) {
        let mut open_keys = Vec::new();
        for (key, Substream { relay, .. }) in &self.streams {
            legs.tunnel.set_context(relay.id, Leg::QuicStream(client, key as u32));
            open_keys.extend(relay.has_input().then_some(key));
        }
        for key in open_keys {
            self.update_stream(key, legs, |relay, socket, tunnel| {
                relay.relay_input(socket, tunnel)
            });
        }
    }
}
