//! Carries sessions in a process image.
//!
//! The source sends [`SessionClient::prepare_move`] ahead, and [`SessionClient::export_image`] in the
//! pause. It uses no socket from [`SessionClient::freeze`] on, unless the move is aborted. So the
//! gateway has no acknowledgement and no frame that the image lacks.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{
    ClientEvent, Flow, GatewayContact, Mode, SessionClient, get_flow,
    redirect::NextGateway,
    session::{LinkStep, Session},
};
use crate::{
    outbound::{
        LegEnd, Network, SessionId, SocketKey,
        endpoint::{Endpoint, EndpointState},
        message::Timeouts,
        relay::SocketState,
    },
    tunnel::CheckpointError,
};

/// A gateway counts as silent if it has not answered the source's probes for this long.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(500);
/// A restored program repeats a SYN at once, unless it had just given that attempt up.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);

/// What a target needs to dial a session's gateway ahead of the pause.
#[derive(Serialize, Deserialize)]
pub struct SessionContact {
    id: SessionId,
    gateway: GatewayContact,
}

/// The sessions of a frozen source. Its encoding is positional, and the next release reads it.
#[derive(Serialize, Deserialize)]
pub struct ClientImage(Vec<SessionImage>);

#[derive(Serialize, Deserialize)]
struct SessionImage {
    gateway: GatewayContact,
    next_gateway: Option<GatewayContact>,
    timeouts: Timeouts,
    detached_duration: Duration,
    /// The source has streams there, and reaches the gateway.
    needs_link: bool,
    endpoint: EndpointState,
}

impl SessionClient {
    /// Starts a move on its source.
    pub fn prepare_move(&mut self) -> Vec<SessionContact> {
        self.is_probing = true;
        let describe =
            |it: &Session| SessionContact { id: it.endpoint.id, gateway: it.gateway.clone() };
        self.iter_carried_sessions().filter(|it| !it.endpoint.is_ended).map(describe).collect()
    }

    /// Stops all use of the sockets.
    pub fn freeze(&mut self, network: &mut impl Network) {
        for (id, stream) in std::mem::take(&mut self.abandoned_streams) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.endpoint.remove_relay(network, stream, LegEnd::ProgramReset);
            }
        }
        self.mode = Mode::Frozen;
    }

    /// Closes the socket `key`, which the program had closed, and from which a pause has read `input`.
    pub fn detach_socket(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        input: &[u8],
        is_reset: bool,
    ) {
        if let SocketKey::Stream(id, stream) = key
            && let Some(relay) = self.wake_relay((id, stream))
        {
            // The pause has read an end of file if an earlier call had taken the socket's error.
            let has_reset = (network.read(key, &mut [0]))
                .is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionReset);
            relay.socket = SocketState::Detached { is_reset: is_reset || has_reset };
            relay.restore_queues(Vec::new(), false, input);
            network.close(key, false);
        }
    }

    /// With `is_forced`, the target need not reach the gateways.
    pub fn export_image(&self, is_forced: bool, freeze_time: Instant) -> ClientImage {
        let export_session =
            |Session { endpoint, gateway, next_gateway, timeouts, detach_time, .. }: &Session| {
                let is_answering = endpoint.is_attached()
                    && endpoint
                        .link
                        .as_ref()
                        .is_some_and(|it| freeze_time < it.link.last_input + MAX_ANSWER_AGE);
                SessionImage {
                    gateway: gateway.clone(),
                    next_gateway: next_gateway.as_ref().map(|it| it.contact.clone()),
                    timeouts: *timeouts,
                    detached_duration: detach_time
                        .map_or(Duration::ZERO, |time| freeze_time - time),
                    needs_link: is_answering && !is_forced && !endpoint.relays.is_empty(),
                    endpoint: endpoint.export_state(),
                }
            };
        ClientImage(self.iter_carried_sessions().map(export_session).collect())
    }

    /// Starts a move on its target. The sessions of an earlier process there are dropped.
    pub fn start_standby(
        &mut self,
        network: &mut impl Network,
        contacts: Vec<SessionContact>,
        now: Instant,
    ) {
        for (id, Session { endpoint, .. }) in std::mem::take(&mut self.sessions) {
            network.close(SocketKey::Link(id), false);
            endpoint
                .relays
                .keys()
                .for_each(|&it| network.close(endpoint.get_socket_key(it), false));
        }
        self.attempts.values_mut().for_each(|attempt| *attempt = None);
        (self.mode, self.next_selection_time) = (Mode::Standby, None);
        for SessionContact { id, gateway } in contacts {
            let mut session = Session::new(id, gateway, &self.settings, now);
            session.is_new = false;
            self.sessions.insert(id, session);
        }
    }

    /// Returns whether each standby link is accepted, or has failed twice or timed out.
    pub fn is_standby_settled(&self, now: Instant) -> bool {
        let is_settled =
            |it: &Session| it.link_step == LinkStep::Accepted || self.has_standby_failed(it, now);
        self.sessions.values().all(is_settled)
    }

    /// Takes the source's sessions. The driver then gives the network each of [`Self::list_sockets`].
    ///
    /// Returns a gateway that the source reaches and this instance does not. The move must then fail.
    pub fn import_image(
        &mut self,
        network: &mut impl Network,
        ClientImage(images): ClientImage,
        now: Instant,
    ) -> Result<Option<GatewayContact>, CheckpointError> {
        let (mut standby_sessions, mut unreachable_gateway) =
            (std::mem::take(&mut self.sessions), None);
        for image in images {
            let SessionImage {
                gateway,
                next_gateway,
                timeouts,
                detached_duration,
                needs_link,
                endpoint,
            } = image;
            let id = endpoint.id;
            // An evacuation may have moved the session since its contact was sent.
            let standby = standby_sessions.remove(&id).filter(|it| it.gateway.name == gateway.name);
            if standby.is_none() {
                network.close(SocketKey::Link(id), false);
            }
            if needs_link && standby.as_ref().is_some_and(|it| self.has_standby_failed(it, now)) {
                unreachable_gateway = Some(gateway.clone());
            }
            let mut session =
                standby.unwrap_or_else(|| Session::new(id, gateway, &self.settings, now));
            let link = session.endpoint.link.take();
            session.endpoint = Endpoint::import_state(endpoint, &self.settings, now)?;
            (session.endpoint.link, session.is_new, session.timeouts) = (link, false, timeouts);
            session.detach_time = now.checked_sub(detached_duration).or(Some(now));
            session.next_gateway = next_gateway.map(NextGateway::new);
            if session.endpoint.is_ended {
                session.endpoint.close_link(network);
            }
            self.sessions.insert(id, session);
        }
        standby_sessions.into_keys().for_each(|id| network.close(SocketKey::Link(id), false));
        let attempts = self
            .iter_relays()
            .filter(|(_, relay)| {
                matches!(relay.socket, SocketState::Requested | SocketState::Accepted)
            })
            .map(|(stream, relay)| (get_flow(relay), stream, relay.socket));
        for (flow, stream, state) in Vec::from_iter(attempts) {
            if self.attempts.insert(flow, Some(stream)).is_none() {
                self.unclaimed_flows.insert(flow);
            } else if state == SocketState::Accepted {
                self.events.push_back(ClientEvent::ConnectEnded(flow, Ok(())));
            }
        }
        Ok(unreachable_gateway)
    }

    /// Adds what a move has taken from the kernel: the bytes and the FIN that the program has not
    /// read, and the bytes that it has written.
    pub fn restore_queues(
        &mut self,
        key: SocketKey,
        (unread, is_finished): (Vec<u8>, bool),
        written: &[u8],
    ) {
        if let SocketKey::Stream(id, stream) = key
            && let Some(relay) = self.wake_relay((id, stream))
        {
            relay.restore_queues(unread, is_finished, written);
        }
    }

    /// Activates a move's target, or continues on its source after an abort.
    pub fn resume(&mut self, now: Instant) {
        (self.mode, self.is_probing) = (Mode::Active, false);
        self.claim_deadline = (!self.unclaimed_flows.is_empty()).then(|| now + CLAIM_TIMEOUT);
    }

    pub(super) fn expire_unclaimed_flows(&mut self, now: Instant) {
        if self.claim_deadline.take_if(|time| *time <= now).is_some() {
            let flows: Vec<Flow> = std::mem::take(&mut self.unclaimed_flows).into_iter().collect();
            flows.into_iter().for_each(|flow| self.cancel_connect(flow));
        }
    }

    fn has_standby_failed(&self, session: &Session, now: Instant) -> bool {
        let is_overdue = |time| time + self.settings.dial_timeout <= now;
        session.link_step != LinkStep::Accepted
            && (session.failure_count > 1 || session.detach_time.is_some_and(is_overdue))
    }

    fn iter_carried_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.values().filter(|it| !it.is_new && it.link_step != LinkStep::Closing)
    }
}
