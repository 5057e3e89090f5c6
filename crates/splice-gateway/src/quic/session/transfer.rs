//! Converts a [`Session`] to and from its layout in a transfer.

use std::time::Instant;

use quinn_proto::{ConnectionHandle, Endpoint, StreamId};
use serde::{Deserialize, Serialize};

use super::Session;
use crate::quic::{
    QuicResources,
    connection::{Connection, ConnectionState},
    datagram_queue::DatagramQueue,
    http3_filter::{Http3Filter, Http3FilterState},
    webtransport::WebTransport,
    window::{FlowControl, FlowControlState},
};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct SessionState {
    quic: ConnectionState,
    flow_control: FlowControlState,
    uses_webtransport: bool,
    is_finishing: bool,
    datagrams: DatagramQueue,
    reset_streams: Vec<StreamId>,
    webtransport: Option<Box<WebTransport>>,
    http3: Option<Http3FilterState>,
}

impl Session {
    /// Returns `None` during the QUIC handshake, and while a close is deferred or not polled.
    pub(in crate::quic) fn export_state(
        &self,
        endpoint: &Endpoint,
        handle: ConnectionHandle,
        now: Instant,
    ) -> Option<SessionState> {
        let Self {
            quic,
            flow_control,
            uses_webtransport,
            is_finishing,
            datagrams,
            reset_streams,
            deferred_close: None,
            webtransport,
            http3,
        } = self
        else {
            return None;
        };
        Some(SessionState {
            quic: quic.export_state(endpoint, handle, now)?,
            flow_control: flow_control.export_state(),
            uses_webtransport: *uses_webtransport,
            is_finishing: *is_finishing,
            datagrams: datagrams.clone(),
            reset_streams: reset_streams.clone(),
            webtransport: webtransport.clone(),
            http3: http3.as_deref().map(Http3Filter::export_state),
        })
    }

    pub(in crate::quic) fn import_state(
        state: SessionState,
        endpoint: &mut Endpoint,
        resources: &QuicResources,
        now: Instant,
    ) -> Option<(ConnectionHandle, Self)> {
        let (handle, quic) = Connection::import_state(state.quic, endpoint, now)?;
        let session = Self {
            quic,
            flow_control: FlowControl::import_state(
                state.flow_control,
                &resources.buffer_pool,
                now,
            ),
            uses_webtransport: state.uses_webtransport,
            is_finishing: state.is_finishing,
            datagrams: state.datagrams,
            reset_streams: state.reset_streams,
            deferred_close: None,
            webtransport: state.webtransport,
            http3: state.http3.map(|it| Http3Filter::import_state(it, resources).into()),
        };
        Some((handle, session))
    }
}
