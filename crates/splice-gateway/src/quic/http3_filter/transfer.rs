//! Converts an [`Http3Filter`] to and from its layout in a transfer.

use std::collections::{BTreeMap, VecDeque};

use quinn_proto::StreamId;
use serde::{Deserialize, Serialize};
use splice_gateway_core::{Destination, http::AuthorityDecoder, upgrade::format::DestinationState};
use splice_proto::id::ServiceId;

use super::{EarlyHead, Http3Filter, InputEnd, QuicResources};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct Http3FilterState {
    destination: DestinationState,
    service_id: ServiceId,
    is_http3: bool,
    decoder: Option<AuthorityDecoder>,
    has_new_entries: bool,
    prefixes: BTreeMap<StreamId, Vec<u8>>,
    unchecked_heads: BTreeMap<StreamId, Vec<u8>>,
    accepted_heads: BTreeMap<StreamId, Vec<u8>>,
    accepted_ids: VecDeque<StreamId>,
    accepted_ends: BTreeMap<StreamId, InputEnd>,
    early_heads: BTreeMap<StreamId, EarlyHead>,
}

impl Http3Filter {
    pub(in crate::quic) fn export_state(&self) -> Http3FilterState {
        let Self {
            directory: _,
            destination,
            service_id,
            is_http3,
            decoder,
            has_new_entries,
            prefixes,
            unchecked_heads,
            accepted_heads,
            accepted_ids,
            accepted_ends,
            early_heads,
            reservation: _,
            max_heads_len: _,
        } = self;
        Http3FilterState {
            destination: destination.export_state(),
            service_id: *service_id,
            is_http3: *is_http3,
            decoder: decoder.clone(),
            has_new_entries: *has_new_entries,
            prefixes: prefixes.clone(),
            unchecked_heads: unchecked_heads.clone(),
            accepted_heads: accepted_heads.clone(),
            accepted_ids: accepted_ids.clone(),
            accepted_ends: accepted_ends.clone(),
            early_heads: early_heads.clone(),
        }
    }

    pub(in crate::quic) fn import_state(
        state: Http3FilterState,
        resources: &QuicResources,
    ) -> Self {
        let mut filter = Self {
            is_http3: state.is_http3,
            decoder: state.decoder,
            has_new_entries: state.has_new_entries,
            prefixes: state.prefixes,
            unchecked_heads: state.unchecked_heads,
            accepted_heads: state.accepted_heads,
            accepted_ids: state.accepted_ids,
            accepted_ends: state.accepted_ends,
            early_heads: state.early_heads,
            ..Self::new(*Destination::import_state(state.destination), state.service_id, resources)
        };
        let heads = filter.unchecked_heads.values().chain(filter.accepted_heads.values());
        let heads = heads.chain(filter.early_heads.values().map(|head| &head.frame));
        filter.reservation.grow(heads.map(Vec::len).sum());
        filter
    }
}
