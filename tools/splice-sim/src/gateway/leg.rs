//! The driver of one client leg, around the production relays.

use std::{io::IoSlice, mem};

use splice_gateway_core::{
    ClientEvent, ClientKey, CloseReason, Lease, StreamKey, WorkerCore,
    relay::{QuicRelay, QuicRelayState, TcpRelay},
};
use splice_proto::{
    frame::{AbortReason, ConnectionInfo, StreamKind},
    listen::RouteStamp,
    tunnel::{Event, Tunnel},
};

use crate::{
    checker::Side,
    clients::{RoutedClient, SharedPeer},
    environment::Environment,
};

pub(super) type Core = WorkerCore<LegKey>;

#[derive(Debug, Clone, Copy)]
pub(super) enum LegKey {
    Client(ClientKey),
    Substream(ClientKey),
    Flow(ClientKey),
}

pub(super) struct Leg {
    pub peer: SharedPeer,
    pub lease: Lease,
    pub transport: Transport,
}

pub(super) enum Transport {
    /// With the payloads of this turn.
    Tcp(TcpRelay, Vec<Vec<u8>>),
    Quic(QuicConnection),
}

/// It carries datagrams, or one stream. The checker has the stream at the connection's index plus 1.
pub(super) struct QuicConnection {
    /// `None` after the handshake.
    route: Option<(Box<ConnectionInfo>, Box<RouteStamp>)>,
    key: Option<StreamKey>,
    relay: Option<QuicRelay>,
    close_reason: Option<CloseReason>,
}

impl Leg {
    pub fn new(client: RoutedClient, lease: Lease, core: &mut Core) -> (ClientKey, Self) {
        let RoutedClient { peer, service, info, stamp, exchange } = client;
        let key =
            core.add_client(info.protocol, info.client_address, Some(&service), LegKey::Client);
        let transport = if info.protocol.is_quic() {
            Transport::Quic(QuicConnection {
                route: Some((info, stamp)),
                key: None,
                relay: None,
                close_reason: None,
            })
        } else {
            core.open_client(key, &service, info, stamp);
            Transport::Tcp(TcpRelay::new(exchange), Vec::new())
        };
        (key, Self { peer, lease, transport })
    }

    /// Returns whether the client stays open.
    pub fn handle_client_event(
        &mut self,
        key: ClientKey,
        event: ClientEvent,
        core: &mut Core,
        environment: &mut Environment,
    ) -> bool {
        let index = self.peer.borrow().connection_index;
        self.peer.borrow_mut().has_event = true;
        let reason = match (event, &mut self.transport) {
            (ClientEvent::Opened(stream), transport) => {
                let route = self.lease.service.get_route().expect("the service is not deleted");
                self.peer
                    .borrow()
                    .list_indexes()
                    .for_each(|index| environment.checker.record_open(index, route.generation));
                match transport {
                    Transport::Tcp(relay, _) => relay.stream = Some(stream),
                    Transport::Quic(connection) => connection.key = Some(stream),
                }
                return true;
            }
            (ClientEvent::TunnelLost(reason), transport) => {
                environment.check_reset(index, reason);
                self.peer.borrow_mut().may_fail = true;
                let Transport::Tcp(relay, _) = transport else {
                    return self.close_client(key, reason.into(), core, environment);
                };
                relay.handle_tunnel_loss(reason);
                return true;
            }
            (ClientEvent::LingerCheckDue, _) => return true,
            (
                ClientEvent::Failed(reason),
                Transport::Tcp(TcpRelay { stream: None, .. }, _)
                | Transport::Quic(QuicConnection { key: None, .. }),
            ) => reason,
            _ => panic!("P2: an open client got {event:?}"),
        };
        environment.count_event("clients without a stream");
        self.peer.borrow_mut().may_fail = true;
        self.close_client(key, reason, core, environment)
    }

    pub fn handle_tunnel_event(
        &mut self,
        key: LegKey,
        event: Event,
        tunnel: &mut Tunnel<LegKey>,
        environment: &mut Environment,
    ) {
        let mut peer = self.peer.borrow_mut();
        let index = peer.connection_index + usize::from(matches!(key, LegKey::Substream(_)));
        if let Event::Aborted { reason, .. } = event {
            environment.check_reset(index, reason);
            peer.may_fail = true;
            // The failure of a QUIC client's only stream ends its connection, and the reverse.
            if peer.has_stream {
                peer.plan_reset(environment);
            }
        }
        match (&mut self.transport, key, event) {
            (Transport::Tcp(relay, payloads), _, event) => {
                peer.has_event = true;
                match event {
                    Event::Data { data, .. } => payloads.push(data.to_vec()),
                    _ => relay.handle_tunnel_event(&event),
                }
            }
            (Transport::Quic(connection), _, Event::Aborted { reason, .. }) => {
                connection.close_reason = Some(reason.into())
            }
            (
                Transport::Quic(QuicConnection { relay: Some(relay), .. }),
                LegKey::Substream(_),
                event,
            ) => {
                relay.handle_tunnel_event(&event, &mut peer.open_socket(environment), tunnel);
            }
            (_, _, Event::Datagram { data, .. }) => {
                environment.checker.connections[index].check_datagram(Side::Service, data)
            }
            (_, _, Event::Finished { .. }) => {
                environment.checker.connections[index].check_end(Side::Service);
                environment.count_event("clean ends");
            }
            (_, _, Event::Writable { .. }) => {}
            (_, _, event) => panic!("P2: no service caused {event:?}"),
        }
    }

    /// Returns whether the client stays open. A relay runs only after an event, so a lost one stops it.
    pub fn serve_client(
        &mut self,
        key: ClientKey,
        core: &mut Core,
        environment: &mut Environment,
    ) -> bool {
        let mut peer = self.peer.borrow_mut();
        let reason = match &mut self.transport {
            Transport::Tcp(..) if !mem::take(&mut peer.has_event) => None,
            Transport::Tcp(relay, payloads) => {
                let payloads = mem::take(payloads);
                let mut slices: Vec<_> =
                    payloads.iter().map(|payload| IoSlice::new(payload)).collect();
                let progress = relay.relay_bytes(
                    key,
                    &mut peer.open_socket(environment),
                    &mut slices,
                    false,
                    core,
                );
                peer.has_event = progress.has_more_work;
                progress.close_reason
            }
            Transport::Quic(connection) => {
                if let Some((info, stamp)) =
                    connection.route.take_if(|_| environment.draw_bool(0.5))
                {
                    core.open_client(key, &self.lease.service, info, stamp);
                }
                connection.key.and_then(|stream| {
                    let tunnel =
                        core.get_tunnel(stream.tunnel).expect("the loss of a tunnel is reported");
                    match connection.close_reason {
                        None if peer.has_stream => {
                            connection.serve_stream(key, stream, &mut peer, tunnel, environment)
                        }
                        None => peer.send_datagrams(stream.id, tunnel, environment),
                        reason => reason,
                    }
                })
            }
        };
        drop(peer);
        reason.is_none_or(|reason| self.close_client(key, reason, core, environment))
    }

    /// Returns false.
    fn close_client(
        &mut self,
        key: ClientKey,
        reason: CloseReason,
        core: &mut Core,
        environment: &mut Environment,
    ) -> bool {
        let mut peer = self.peer.borrow_mut();
        match &mut self.transport {
            Transport::Tcp(relay, _) => {
                let response = relay.take_failure_response(reason);
                let reader = relay.exchange.take().and_then(|exchange| exchange.into_reader());
                peer.handle_close(reason, response, reader, environment);
            }
            Transport::Quic(connection) => {
                if let Some((relay, stream)) = connection.relay.as_ref().zip(connection.key)
                    && let Some(tunnel) = core.get_tunnel(stream.tunnel)
                {
                    tunnel.remove_stream(relay.id, reason.to_abort_reason());
                }
                peer.is_closed = true;
            }
        }
        core.close_client(key, reason, None);
        false
    }
}

impl QuicConnection {
    /// Returns false once the service has aborted it. The driver closes such a client before an export.
    pub fn is_exportable(&self) -> bool {
        self.close_reason.is_none()
    }

    pub fn export_state(&self) -> Option<QuicRelayState> {
        self.relay.as_ref().map(QuicRelay::export_state)
    }

    pub fn import_state(
        state: Option<QuicRelayState>,
        (key, stream): (ClientKey, Option<StreamKey>),
        core: &mut Core,
    ) -> Self {
        let relay = state.map(QuicRelay::import_state);
        if let Some((relay, stream)) = relay.as_ref().zip(stream) {
            let tunnel = core.get_tunnel(stream.tunnel).expect("the tunnel was just imported");
            tunnel.set_context(relay.id, LegKey::Substream(key));
        }
        Self { route: None, key: stream, relay, close_reason: None }
    }

    fn serve_stream(
        &mut self,
        key: ClientKey,
        connection: StreamKey,
        peer: &mut crate::clients::Peer,
        tunnel: &mut Tunnel<LegKey>,
        environment: &mut Environment,
    ) -> Option<CloseReason> {
        if self.relay.is_none() {
            let kind = StreamKind::Substream { connection: connection.id, is_bidirectional: true };
            self.relay = Some(QuicRelay::new(
                tunnel.open_stream(kind, LegKey::Substream(key)).ok()?,
                true,
                true,
            ));
            peer.has_event = true;
        }
        let relay = self.relay.as_mut()?;
        if mem::take(&mut peer.has_event) {
            relay.relay_input(&mut peer.open_socket(environment), tunnel);
            relay.flush_output(&mut peer.open_socket(environment), tunnel);
        }
        let stream = &mut environment.checker.connections[peer.connection_index + 1];
        let is_finished = [Side::Client, Side::Service]
            .map(|side| stream.direction_from(side).is_end_received)
            == [true; 2];
        // A service's reset of a stream that has ended in both directions causes no event.
        let is_abandoned = stream.is_reset_planned
            && !relay.has_input()
            && stream.direction_from(Side::Service).is_end_received;
        if is_finished {
            environment.count_event("finished QUIC streams");
        }
        (is_finished || is_abandoned || peer.is_reset).then(|| {
            peer.plan_reset(environment);
            AbortReason::Client(0).into()
        })
    }
}
