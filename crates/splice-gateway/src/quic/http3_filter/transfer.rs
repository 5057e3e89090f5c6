//! Converts an [`Http3Filter`] to and from its layout in a transfer.

use serde::{Deserialize, Serialize};
use splice_gateway_core::{Destination, upgrade::format::DestinationState};
use splice_proto::id::ServiceId;

use super::{Http3Filter, QuicResources, StreamState};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct Http3FilterState {
    destination: DestinationState,
    service_id: ServiceId,
    streams: StreamState,
}

impl Http3Filter {
    pub(in crate::quic) fn export_state(&self) -> Http3FilterState {
        let Self {
            directory: _,
            destination,
            service_id,
            streams,
            reservation: _,
            max_heads_len: _,
        } = self;
        Http3FilterState {
            destination: destination.export_state(),
            service_id: *service_id,
            streams: streams.clone(),
        }
    }

    pub(in crate::quic) fn import_state(
        Http3FilterState { destination, service_id, streams }: Http3FilterState,
        resources: &QuicResources,
    ) -> Self {
        let mut filter = Self::new(*Destination::import_state(destination), service_id, resources);
        let heads = streams.unchecked_heads.values().chain(streams.accepted_heads.values());
        let heads = heads.chain(streams.early_heads.values().map(|head| &head.frame));
        filter.reservation.grow(heads.map(Vec::len).sum());
        Self { streams, ..filter }
    }
}
