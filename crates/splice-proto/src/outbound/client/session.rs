//! One session in a sidecar: its dials, its timeouts and its end.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use super::{
    ClientEvent, FALLBACK_DELAY, GatewayContact, Mode, SessionClient, redirect::NextGateway,
};
use crate::{
    frame::LinkMessage,
    outbound::{
        LegEnd, Network, Owner, SessionId, SocketKey,
        endpoint::{Endpoint, EndpointEvent, LinkError},
        link::BufferedLink,
        message::{Hello, Refusal, SESSION_VERSION, Timeouts, encode_payload},
        relay::SocketState,
    },
    settings::{MAX_PING_INTERVAL, Settings},
    tunnel::Side,
};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(500);
/// A gateway's listener outlives its upgrades. So if its machine refuses dials for this long, the
/// process has ended, and its legs with it.
const REFUSED_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A session without streams ends after this long, so that the next selects its gateway anew.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Session {
    pub endpoint: Endpoint,
    pub gateway: GatewayContact,
    pub next_gateway: Option<NextGateway>,
    /// The gateway has never attached it, so it has no stream.
    pub is_new: bool,
    /// The gateway's, once it has sent them.
    pub timeouts: Timeouts,
    pub link_step: LinkStep,
    /// Dials that have failed since the gateway last accepted one.
    pub failure_count: u32,
    /// Since when no link is attached.
    pub detach_time: Option<Instant>,
    pub next_open_time: Instant,
    /// Since when the gateway's machine refuses every dial.
    refusal_time: Option<Instant>,
    last_use_time: Instant,
    /// When the last ping was sent. Both ends rely on pings to tell an idle link from a lost one.
    ping_time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkStep {
    /// The next dial starts at this time.
    Waiting(Instant),
    /// The handshakes must end by this time.
    Dialling(Instant),
    /// The `Hello` is sent.
    Requested,
    Accepted,
    /// The session's end is announced. The gateway closes the link once it has read that.
    Closing,
}

impl Session {
    pub fn new(
        id: SessionId,
        gateway: GatewayContact,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Self {
        let [link_ms, tunnel_ms] =
            [settings.link_timeout, settings.tunnel_timeout].map(|it| it.as_millis() as u32);
        Self {
            endpoint: Endpoint::new(id, Side::Instance, settings, now),
            gateway,
            next_gateway: None,
            is_new: true,
            timeouts: Timeouts { link_ms, tunnel_ms },
            link_step: LinkStep::Waiting(now),
            failure_count: 0,
            detach_time: Some(now),
            next_open_time: now,
            refusal_time: None,
            last_use_time: now,
            ping_time: now,
        }
    }

    pub fn can_open_stream(&self, now: Instant) -> bool {
        self.link_step == LinkStep::Accepted
            && self.endpoint.is_attached()
            && self.next_open_time <= now
    }

    pub fn is_about_to_attach(&self, now: Instant) -> bool {
        self.failure_count <= 1 && self.detach_time.is_some_and(|time| now < time + FALLBACK_DELAY)
    }

    pub fn get_deadline(&self, mode: Mode, is_probing: bool, now: Instant) -> Option<Instant> {
        let link_time = match (self.link_step, &self.endpoint.link) {
            _ if self.endpoint.is_ended => None,
            (LinkStep::Waiting(time) | LinkStep::Dialling(time), _) => Some(time),
            (_, link) => link.as_ref().map(|it| {
                let ping_time = self.ping_time + self.get_ping_interval(is_probing);
                ping_time.min(it.link.last_input + self.get_link_timeout())
            }),
        };
        let endpoint_time = match mode {
            Mode::Active => self.endpoint.get_deadline(now),
            _ => self.endpoint.has_unread_input.then_some(now),
        };
        link_time.into_iter().chain(endpoint_time).min()
    }

    fn get_dialled_gateway(&self) -> &GatewayContact {
        self.next_gateway
            .as_ref()
            .filter(|it| it.is_dialled)
            .map_or(&self.gateway, |it| &it.contact)
    }

    fn get_link_timeout(&self) -> Duration {
        Duration::from_millis(self.timeouts.link_ms.into())
    }

    fn get_ping_interval(&self, is_probing: bool) -> Duration {
        // A gateway acknowledges a small write only with its next output, and an exit waits for that.
        let is_urgent = is_probing || self.endpoint.has_unacknowledged_payload();
        (self.get_link_timeout() / 3).min(if is_urgent {
            PROBE_INTERVAL
        } else {
            MAX_PING_INTERVAL
        })
    }

    /// Dials, sends the link messages that are due, and writes the link.
    fn advance_link(
        &mut self,
        network: &mut impl Network,
        owner: Owner,
        (mode, is_probing): (Mode, bool),
        dial_timeout: Duration,
        now: Instant,
    ) -> io::Result<()> {
        let key = SocketKey::Link(self.endpoint.id);
        if matches!(self.link_step, LinkStep::Waiting(time) if time <= now) {
            self.link_step = LinkStep::Dialling(now + dial_timeout);
            network.dial_gateway(key, self.get_dialled_gateway())?;
        }
        if let LinkStep::Dialling(deadline) = self.link_step {
            if !network.poll_connected(key)? {
                return if now < deadline { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) };
            }
            let hello =
                encode_payload(&Hello { session: self.endpoint.id, owner, is_new: self.is_new });
            let link = &mut self.endpoint.link.insert(BufferedLink::new(now)).link;
            link.send_with_payload(LinkMessage::Version(SESSION_VERSION), &hello);
            self.link_step = LinkStep::Requested;
        }
        let (ping_interval, link_timeout) =
            (self.get_ping_interval(is_probing), self.get_link_timeout());
        let Some(BufferedLink { link, .. }) = &mut self.endpoint.link else { return Ok(()) };
        if link.last_input + link_timeout <= now {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if mode == Mode::Active && link.send_cursor.is_none() {
            link.attach_tunnel(&mut self.endpoint.tunnel);
        }
        if self.ping_time + ping_interval <= now {
            self.ping_time = now;
            link.send_ping(now);
        }
        self.endpoint.write_link(network)
    }

    /// Returns whether the session has outlived its use.
    fn is_obsolete(&self, is_closing: bool, has_waiting_flows: bool, now: Instant) -> bool {
        let is_unused = !self.gateway.is_available || self.last_use_time + IDLE_TIMEOUT <= now;
        self.endpoint.relays.is_empty()
            && (is_closing || (!has_waiting_flows && (is_unused || self.is_new)))
    }
}

impl SessionClient {
    /// Applies the link's input, and runs the relays.
    pub(super) fn read_session(&mut self, network: &mut impl Network, id: SessionId, now: Instant) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let result = session.endpoint.read_link(network, &mut self.buffer, now);
        if session.endpoint.is_attached() {
            (session.is_new, session.detach_time) = (false, None);
        }
        self.handle_session_events(network, id, now);
        match result {
            Ok(()) => {}
            Err(LinkError::Io(error)) => self.fail_link(network, id, &error, now),
            Err(LinkError::Protocol(error)) => self.end_session(network, id, &error),
        }
        if let Some(session) = self.sessions.get_mut(&id).filter(|_| self.mode == Mode::Active) {
            session.endpoint.run_relays(network, &mut self.buffer, now);
            if self.is_closing {
                // No process is left to read an answer.
                let relays = session.endpoint.relays.iter().filter(|(_, it)| it.has_input_ended);
                for stream in Vec::from_iter(relays.map(|(&stream, _)| stream)) {
                    session.endpoint.remove_relay(network, stream, LegEnd::ProgramExit);
                }
            }
            self.handle_session_events(network, id, now);
        }
    }

    /// Writes the link, and removes the session once nothing is left of it.
    pub(super) fn write_session(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        owner: Owner,
        now: Instant,
    ) {
        let has_waiting_flows = self.has_waiting_flows();
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if !session.endpoint.relays.is_empty() {
            session.last_use_time = now;
        }
        if self.mode == Mode::Active && session.is_obsolete(self.is_closing, has_waiting_flows, now)
        {
            let is_delivered = session.endpoint.tunnel.get_unacknowledged_range().is_empty();
            match (session.link_step, &mut session.endpoint.link) {
                (LinkStep::Closing, _) => {}
                _ if session.is_new => session.endpoint.is_ended = true,
                // The gateway must have the last frames first, and acknowledges them on request.
                (LinkStep::Accepted, Some(it)) if !is_delivered => {
                    if it.link.probe_time.is_none() && !it.is_blocked() {
                        let _ = it.write_output(
                            network,
                            SocketKey::Link(id),
                            Some(&mut session.endpoint.tunnel),
                        );
                        it.link.send_ping(now);
                    }
                }
                (LinkStep::Accepted, Some(it)) if it.link.send_cursor.is_some() => {
                    it.link.send_message(LinkMessage::Aborted(owner.epoch));
                    session.link_step = LinkStep::Closing;
                }
                _ => session.endpoint.is_ended |= is_delivered && session.failure_count > 0,
            }
        }
        if !session.endpoint.is_ended {
            let state = (self.mode, self.is_probing);
            if let Err(error) =
                session.advance_link(network, owner, state, self.settings.dial_timeout, now)
            {
                self.fail_link(network, id, &error, now);
            }
        }
        let is_done = |it: &Session| it.endpoint.is_ended && it.endpoint.relays.is_empty();
        if self.mode == Mode::Active && self.sessions.get(&id).is_some_and(is_done) {
            network.close(SocketKey::Link(id), false);
            self.sessions.remove(&id);
        }
    }

    fn handle_session_events(&mut self, network: &mut impl Network, id: SessionId, now: Instant) {
        while let Some(session) = self.sessions.get_mut(&id)
            && let Some(event) = session.endpoint.events.pop_front()
        {
            match event {
                EndpointEvent::Accepted(timeouts) if session.link_step == LinkStep::Requested => {
                    (session.timeouts, session.link_step) = (timeouts, LinkStep::Accepted);
                    (session.failure_count, session.refusal_time) = (0, None);
                    session.detach_time.take_if(|_| self.mode == Mode::Standby);
                    if let Some(next) = session.next_gateway.take_if(|it| it.is_dialled) {
                        session.gateway = next.contact;
                        session.gateway.apply_view(&self.gateways);
                    }
                }
                EndpointEvent::NextGateway(contact) => {
                    if let Some(it) = &mut session.endpoint.link {
                        it.link.send_with_payload(LinkMessage::Ping, &encode_payload(&contact));
                    }
                    session.next_gateway = Some(NextGateway::new(contact));
                }
                // A standby link proves nothing about the session that the image will have.
                EndpointEvent::Refused(refusal)
                    if refusal == Refusal::Unavailable
                        || session.is_new
                        || self.mode != Mode::Active
                        || (refusal == Refusal::UnknownSession
                            && session.next_gateway.is_some()) =>
                {
                    self.fail_link(network, id, &io::Error::other(refusal), now);
                }
                EndpointEvent::Refused(refusal) => self.end_session(network, id, &refusal),
                event => self.handle_stream_event(network, id, event, now),
            }
        }
    }

    /// Closes the link or ends its dial, and schedules the next unless the session is lost.
    fn fail_link(
        &mut self,
        network: &mut impl Network,
        id: SessionId,
        error: &io::Error,
        now: Instant,
    ) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        network.close(SocketKey::Link(id), false);
        session.endpoint.link = None;
        let detach_time = *session.detach_time.get_or_insert(now);
        let was_accepted = session.link_step == LinkStep::Accepted;
        let mut delay = match session.link_step {
            LinkStep::Waiting(_) => return,
            LinkStep::Closing => return session.endpoint.is_ended = true,
            LinkStep::Accepted => Duration::ZERO,
            LinkStep::Dialling(_) | LinkStep::Requested => {
                session.failure_count += 1;
                MIN_REDIAL_DELAY * (1 << session.failure_count.min(8))
            }
        };
        let is_refused = error.kind() == io::ErrorKind::ConnectionRefused;
        let is_next_dialled = session.next_gateway.as_ref().is_some_and(|it| it.is_dialled);
        if !is_next_dialled {
            session.refusal_time = is_refused.then(|| session.refusal_time.unwrap_or(now));
        }
        let has_exited = is_refused
            && (is_next_dialled
                || session.refusal_time.is_some_and(|time| time + REFUSED_DIAL_TIMEOUT <= now));
        let is_unknown =
            error.get_ref().and_then(|it| it.downcast_ref()) == Some(&Refusal::UnknownSession);
        let mut is_lost = has_exited;
        // The end of an accepted link may be the export, whose outcome its gateway knows first.
        if let Some(next) = session.next_gateway.as_mut().filter(|_| !was_accepted || is_unknown) {
            is_lost = next.record_failure(has_exited || is_unknown);
            delay = if next.is_dialled { Duration::ZERO } else { delay };
        }
        session.link_step = LinkStep::Waiting(now + delay.min(MAX_REDIAL_DELAY));
        if session.failure_count == 1 && !(is_unknown && session.next_gateway.is_some()) {
            let (gateway_name, reason) = (session.gateway.name.clone(), error.to_string());
            self.events.push_back(ClientEvent::DialFailed { gateway_name, reason });
        }
        if self.mode != Mode::Active || session.is_new {
            return;
        }
        let tunnel_ms = session.timeouts.tunnel_ms;
        if is_lost && is_unknown {
            self.end_session(network, id, error);
        } else if is_lost {
            self.end_session(network, id, &"the gateway's process has ended");
        } else if detach_time + Duration::from_millis(tunnel_ms.into()) <= now {
            self.end_session(
                network,
                id,
                &format!("no link within timeouts.tunnel_ms = {tunnel_ms}"),
            );
        } else if detach_time + FALLBACK_DELAY <= now {
            // The program has sent no byte on these, so another gateway can take them.
            let relays = session.endpoint.relays.iter();
            let requested = relays.filter(|(_, relay)| relay.socket == SocketState::Requested);
            for stream in Vec::from_iter(requested.map(|(&stream, _)| stream)) {
                session.endpoint.abort_stream(stream, LegEnd::InstanceLost);
            }
        }
    }

    fn end_session(&mut self, network: &mut impl Network, id: SessionId, reason: &dyn ToString) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if self.mode != Mode::Active {
            return session.endpoint.close_link(network);
        }
        if let connection_count @ 1.. = session.endpoint.relays.len() {
            let (gateway_name, reason) = (session.gateway.name.clone(), reason.to_string());
            self.events.push_back(ClientEvent::SessionLost {
                gateway_name,
                connection_count,
                reason,
            });
        }
        session.endpoint.end_session(network, LegEnd::InstanceLost);
    }
}
