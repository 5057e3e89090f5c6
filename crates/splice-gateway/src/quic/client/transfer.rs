//! Converts a [`Client`] to and from its layout in a transfer.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{ConnectionHandle, Endpoint};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{ClientKey, Lease, StreamKey};

use super::{Client, Phase};
use crate::{
    leg::{Core, QuicClientKey},
    quic::{
        QuicResources,
        session::{Session, SessionState},
        session_event::SessionEnd,
        substreams::{Legs, Substreams, SubstreamsState},
    },
};

#[derive(Serialize, Deserialize)]
pub(in crate::quic) struct ClientState {
    session: SessionState,
    streams: SubstreamsState,
    held_datagram: Option<Bytes>,
    client_end: Option<Box<SessionEnd>>,
    is_service_closed: bool,
    is_draining: bool,
}

impl Client {
    /// Returns `None` unless the client belongs to a tunnel.
    pub(in crate::quic) fn export_state(
        &self,
        endpoint: &Endpoint,
        now: Instant,
    ) -> Option<ClientState> {
        let Self {
            session,
            key,
            phase: Phase::Waiting | Phase::Open(_),
            streams,
            held_datagram,
            client_end,
            is_service_closed,
            is_draining,
            // Only a client that has left its tunnel has these two.
            deadline: _,
            unreported_close: _,
            lease: _,
            address: _,
            _permit,
        } = self
        else {
            return None;
        };
        Some(ClientState {
            session: session.export_state(endpoint, ConnectionHandle(key.index as usize), now)?,
            streams: streams.export_state(),
            held_datagram: held_datagram.clone(),
            client_end: client_end.clone(),
            is_service_closed: *is_service_closed,
            is_draining: *is_draining,
        })
    }

    /// Adds the connection to `endpoint`. Call [`Self::join_tunnel`] next.
    pub(in crate::quic) fn import_state(
        state: ClientState,
        lease: Option<Lease>,
        endpoint: &mut Endpoint,
        resources: &QuicResources,
        now: Instant,
    ) -> Option<Self> {
        let (handle, session) = Session::import_state(state.session, endpoint, resources, now)?;
        let address = session.quic.remote_address();
        Some(Self {
            session,
            key: QuicClientKey { index: handle.0 as u32, client: ClientKey::default() },
            phase: Phase::Waiting,
            streams: Substreams::import_state(state.streams),
            deadline: None,
            held_datagram: state.held_datagram,
            client_end: state.client_end,
            is_service_closed: state.is_service_closed,
            is_draining: state.is_draining,
            unreported_close: None,
            lease,
            address,
            _permit: resources.admission.inherit_quic_client(address.ip()),
        })
    }

    /// Continues as the client `key` of an imported tunnel, which may have opened `stream` for it.
    pub(in crate::quic) fn join_tunnel(
        &mut self,
        key: ClientKey,
        stream: Option<StreamKey>,
        core: &mut Core,
    ) {
        (self.key.client, self.phase) = (key, stream.map_or(Phase::Waiting, Phase::Open));
        if let Some(tunnel) = self.get_tunnel(core) {
            self.streams.attach_streams(self.key, &mut Legs { session: &mut self.session, tunnel });
        }
    }
}
