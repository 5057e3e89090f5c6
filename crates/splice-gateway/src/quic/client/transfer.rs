//! Converts a [`Client`] to and from its layout in a transfer.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{ConnectionHandle, Endpoint};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{
    ClientKey, CloseReason, Destination, Lease, SourcePermit, StreamKey,
    upgrade::format::DestinationState,
};
use splice_proto::id::ServiceId;

use super::{Client, Phase};
use crate::{
    leg::{Core, Leg, QuicClientKey},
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
    /// For a client that has no tunnel yet.
    destination: Option<DestinationState>,
    /// `None` if only the path of a WebTransport request can select a service.
    pub(in crate::quic) service_id: Option<ServiceId>,
    streams: SubstreamsState,
    held_datagram: Option<Bytes>,
    client_end: Option<Box<SessionEnd>>,
    is_service_closed: bool,
    is_draining: bool,
}

impl Client {
    /// Returns whether the QUIC handshake is complete, and no tunnel was asked for a stream.
    pub(in crate::quic) fn can_move_alone(&self) -> bool {
        matches!(self.phase, Phase::Handshaking(..)) && self.session.quic.is_exportable()
    }

    /// Returns `None` during the QUIC handshake, and once the client has left its tunnel.
    pub(in crate::quic) fn export_state(
        &self,
        endpoint: &Endpoint,
        now: Instant,
    ) -> Option<ClientState> {
        let Self {
            session,
            key,
            phase,
            streams,
            held_datagram,
            client_end,
            is_service_closed,
            is_draining,
            lease,
            // Only a client that has left its tunnel has these two.
            deadline: _,
            unreported_close: _,
            address: _,
            _permit,
        } = self;
        Some(ClientState {
            destination: match phase {
                Phase::Handshaking(destination, _) => Some(destination.export_state()),
                Phase::Waiting | Phase::Open(_) => None,
                Phase::Delivering(_) | Phase::Closed | Phase::Discarded => return None,
            },
            session: session.export_state(endpoint, ConnectionHandle(key.index as usize), now)?,
            service_id: lease.as_ref().map(|lease| lease.service.id),
            streams: streams.export_state(),
            held_datagram: held_datagram.clone(),
            client_end: client_end.clone(),
            is_service_closed: *is_service_closed,
            is_draining: *is_draining,
        })
    }

    /// Adds the connection to `endpoint`. Call [`Self::join_tunnel`] or [`Self::join_core`] next.
    pub(in crate::quic) fn import_state(
        state: ClientState,
        lease: Option<Lease>,
        endpoint: &mut Endpoint,
        resources: &QuicResources,
        now: Instant,
    ) -> Option<Self> {
        let (handle, session) = Session::import_state(state.session, endpoint, resources, now)?;
        let (address, admission) = (session.quic.remote_address(), &resources.admission);
        Some(Self {
            session,
            key: QuicClientKey { index: handle.0 as u32, client: ClientKey::default() },
            phase: state.destination.map_or(Phase::Waiting, |destination| {
                let permit = admission.quic_handshakes.acquire_permit(address.ip());
                Phase::Handshaking(Destination::import_state(destination), permit)
            }),
            streams: Substreams::import_state(state.streams),
            deadline: None,
            held_datagram: state.held_datagram,
            client_end: state.client_end,
            is_service_closed: state.is_service_closed,
            is_draining: state.is_draining,
            unreported_close: None,
            lease,
            address,
            _permit: admission.inherit_quic_client(address.ip()),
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

    /// Continues a client that has moved alone. Returns false if its state was that of a tunnel's.
    pub(in crate::quic) fn join_core(&mut self, core: &mut Core) -> bool {
        let Phase::Handshaking(destination, _) = &self.phase else { return false };
        let service = self.lease.as_ref().map(|lease| &lease.service);
        let create_leg = |client| Leg::QuicConnection(QuicClientKey { client, ..self.key });
        self.key.client = core.add_client(destination.scheme, self.address, service, create_leg);
        true
    }

    /// Ends an imported client that cannot send a packet.
    pub(in crate::quic) fn fail_without_listener(&mut self, detail: String, core: &mut Core) {
        self.fail(CloseReason::DescriptorLimit, Some(detail), core);
    }

    pub(in crate::quic) fn into_permit(self) -> SourcePermit {
        self._permit
    }
}
