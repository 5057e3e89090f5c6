//! One end of a session: its tunnel, its link and its relays.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
    time::Instant,
};

use serde::{Deserialize, Serialize};

use super::{
    GatewayContact, LegEnd, Network, SessionId, SocketKey,
    link::BufferedLink,
    message::{Notice, Refusal, Timeouts, decode_payload},
    relay::{Relay, SocketState, Step},
};
use crate::{
    frame::{AbortReason, Decoded, Frame, LinkMessage, Message, ProtocolError, StreamKind},
    id::{StreamId, TunnelId},
    settings::Settings,
    tunnel::{CheckpointError, Event, Offsets, Side, Tunnel},
};

/// Frames without payload need no space in the log, so a peer that never acknowledges them would
/// grow it without bound. A session fails at this many times the limit of its log.
const MAX_LOG_FACTOR: u64 = 2;

#[derive(Debug)]
pub(super) struct Endpoint {
    pub id: SessionId,
    pub tunnel: Tunnel<()>,
    /// Its socket is `SocketKey::Link(id)`.
    pub link: Option<BufferedLink>,
    pub relays: BTreeMap<StreamId, Relay>,
    /// Every stream is aborted, and no link may attach again.
    pub is_ended: bool,
    /// What only the client or only the server handles.
    pub events: VecDeque<EndpointEvent>,
    /// The relays that need a step in the next turn, and those that need one later.
    ready_streams: BTreeSet<StreamId>,
    timers: BTreeSet<(Instant, StreamId)>,
    pub has_unread_input: bool,
    max_log_bytes: u64,
    /// The log has no bytes of a socket after this position.
    payload_end: u64,
}

#[derive(Debug)]
pub(super) enum EndpointEvent {
    Accepted(Timeouts),
    Refused(Refusal),
    /// The instance's process has ended.
    Closed,
    /// The gateway names the target of its evacuation, or the instance echoes that.
    NextGateway(GatewayContact),
    Opened(StreamId),
    /// A deferred leg may start.
    Resumed(StreamId),
    Connected(StreamId),
    /// A stream was aborted before its leg was connected.
    ConnectFailed(StreamId, AbortReason),
    Removed(Box<Relay>, LegEnd, Option<Offsets>),
}

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A resend would fail again, so the session must end.
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
}

/// An [`Endpoint`] without its link.
#[derive(Serialize, Deserialize)]
pub(super) struct EndpointState {
    pub id: SessionId,
    #[serde(with = "serde_bytes")]
    tunnel: Vec<u8>,
    relays: BTreeMap<StreamId, Relay>,
    is_ended: bool,
}

impl Endpoint {
    pub fn new(id: SessionId, side: Side, settings: &Arc<Settings>, now: Instant) -> Self {
        Self::from_tunnel(id, Tunnel::new(TunnelId(0), side, settings.clone(), now), settings)
    }

    pub fn export_state(&self) -> EndpointState {
        let (tunnel, relays) = (self.tunnel.export_state(), self.relays.clone());
        EndpointState { id: self.id, tunnel, relays, is_ended: self.is_ended }
    }

    pub fn import_state(
        state: EndpointState,
        settings: &Arc<Settings>,
        now: Instant,
    ) -> Result<Self, CheckpointError> {
        let tunnel = Tunnel::import_state(&state.tunnel, settings, now)?;
        // The state has no events, and the exporter may not have handled these.
        let events = (state.relays.iter())
            .filter(|(_, relay)| relay.socket == SocketState::Requested)
            .filter_map(|(&stream, relay)| Some((stream, relay.abort_cause?.to_abort_reason())))
            .map(|(stream, reason)| EndpointEvent::ConnectFailed(stream, reason));
        Ok(Self {
            events: events.collect(),
            ready_streams: state.relays.keys().copied().collect(),
            relays: state.relays,
            is_ended: state.is_ended,
            has_unread_input: true,
            ..Self::from_tunnel(state.id, tunnel, settings)
        })
    }

    /// Returns whether both ends have sent `Attach` on the link.
    pub fn is_attached(&self) -> bool {
        self.link
            .as_ref()
            .is_some_and(|it| it.link.send_cursor.and(it.link.receive_cursor).is_some())
    }

    /// Returns whether the other end may lack bytes of a socket. A stream's end does not count.
    pub fn has_undelivered_payload(&self) -> bool {
        self.has_unacknowledged_payload() || self.relays.values().any(|it| !it.has_input_ended)
    }

    pub fn has_unacknowledged_payload(&self) -> bool {
        self.tunnel.get_unacknowledged_range().start < self.payload_end
    }

    pub fn get_socket_key(&self, stream: StreamId) -> SocketKey {
        SocketKey::Stream(self.id, stream)
    }

    /// Returns a relay, which gets a step in the next turn.
    pub fn wake_relay(&mut self, stream: StreamId) -> Option<&mut Relay> {
        let relay = self.relays.get_mut(&stream)?;
        self.ready_streams.insert(stream);
        Some(relay)
    }

    pub fn insert_relay(&mut self, stream: StreamId, relay: Relay) {
        self.relays.insert(stream, relay);
        self.ready_streams.insert(stream);
    }

    /// Closes a relay's socket at once, and aborts its stream unless both directions have ended.
    pub fn remove_relay(&mut self, network: &mut impl Network, stream: StreamId, end: LegEnd) {
        let Some(relay) = self.relays.remove(&stream) else { return };
        network.close(self.get_socket_key(stream), end == LegEnd::Finished);
        let offsets = self.tunnel.offsets(stream);
        self.tunnel.remove_stream(stream, end.to_abort_reason());
        self.events.push_back(EndpointEvent::Removed(relay.into(), end, offsets));
    }

    /// Aborts a stream. Its socket is reset after the bytes that have arrived.
    pub fn abort_stream(&mut self, stream: StreamId, cause: LegEnd) {
        self.tunnel.abort_stream(stream, cause.to_abort_reason());
        self.handle_abort(stream, cause.to_abort_reason(), cause);
    }

    /// Closes the link for good, and aborts every stream.
    pub fn end_session(&mut self, network: &mut impl Network, cause: LegEnd) {
        self.close_link(network);
        self.is_ended = true;
        for stream in Vec::from_iter(self.relays.keys().copied()) {
            self.abort_stream(stream, cause);
        }
    }

    pub fn close_link(&mut self, network: &mut impl Network) {
        if self.link.take().is_some() {
            network.close(SocketKey::Link(self.id), false);
        }
    }

    /// Reads the link once, and applies its messages.
    pub fn read_link(
        &mut self,
        network: &mut impl Network,
        buffer: &mut [u8],
        now: Instant,
    ) -> Result<(), LinkError> {
        self.has_unread_input = false;
        let Some(mut link) = self.link.take() else { return Ok(()) };
        let read_result = link.read_input(network, SocketKey::Link(self.id), buffer, now);
        let bytes = std::mem::take(&mut link.input);
        let mut input = &bytes[..];
        let result = self.handle_messages(network, &mut link, &mut input);
        link.input = input.to_vec();
        self.link = Some(link);
        result?;
        self.has_unread_input = read_result?;
        let range = self.tunnel.get_unacknowledged_range();
        match range.end - range.start > self.max_log_bytes {
            true => Err(ProtocolError::Position { position: range.start, end: range.end }.into()),
            false => Ok(()),
        }
    }

    /// Runs the tunnel's timers, and one step of each relay that has work.
    pub fn run_relays(&mut self, network: &mut impl Network, buffer: &mut [u8], now: Instant) {
        self.tunnel.handle_timeout(now);
        while let Some(event) = self.tunnel.poll_event() {
            self.handle_event(network, event);
        }
        while let Some(&(_, stream)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.pop_first();
            self.ready_streams.insert(stream);
        }
        for stream in std::mem::take(&mut self.ready_streams) {
            let key = self.get_socket_key(stream);
            let Some(relay) = self.relays.get_mut(&stream) else { continue };
            let step = relay.run_step(network, (key, stream), &mut self.tunnel, buffer, now);
            self.payload_end = self.payload_end.max(relay.payload_end);
            match step {
                Step::AfterEvent => {}
                Step::At(time) if time <= now => _ = self.ready_streams.insert(stream),
                // One timer each, because every step of a waiting relay asks for another.
                Step::At(time) => {
                    if let Some(previous) = relay.timer.replace(time) {
                        self.timers.remove(&(previous, stream));
                    }
                    self.timers.insert((time, stream));
                }
                Step::Never(end) => self.remove_relay(network, stream, end),
            }
        }
    }

    pub fn write_link(&mut self, network: &mut impl Network) -> io::Result<()> {
        let Some(link) = &mut self.link else { return Ok(()) };
        link.write_output(network, SocketKey::Link(self.id), Some(&mut self.tunnel))
    }

    /// Returns when a turn is due without an event of a socket.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if self.has_unread_input || !self.ready_streams.is_empty() || !self.events.is_empty() {
            return Some(now);
        }
        let relay_time = self.timers.first().map(|(time, _)| *time);
        relay_time.into_iter().chain(self.tunnel.next_timeout()).min()
    }

    fn from_tunnel(id: SessionId, tunnel: Tunnel<()>, settings: &Settings) -> Self {
        let (link, relays, is_ended, events, ready_streams, timers, has_unread_input) =
            Default::default();
        let max_log_bytes = MAX_LOG_FACTOR * settings.max_log as u64;
        Self {
            id,
            payload_end: tunnel.get_unacknowledged_range().end,
            tunnel,
            link,
            relays,
            is_ended,
            events,
            ready_streams,
            timers,
            has_unread_input,
            max_log_bytes,
        }
    }

    fn handle_messages(
        &mut self,
        network: &mut impl Network,
        buffered: &mut BufferedLink,
        input: &mut &[u8],
    ) -> Result<(), ProtocolError> {
        let (is_blocked, link) = (buffered.is_blocked(), &mut buffered.link);
        while let Some(Decoded { message, payload, size }) = Message::decode(input)? {
            let message = match message {
                Message::Logged(Frame::Broadcast { .. }) => {
                    return Err(ProtocolError::UnexpectedMessage);
                }
                Message::Logged(frame) => {
                    let frame = (frame, payload, size);
                    if let Some(event) = link.receive_frame(Some(&mut self.tunnel), frame, input)? {
                        self.handle_event(network, event);
                    }
                    continue;
                }
                Message::Link(message) => message,
            };
            *input = &input[size..];
            let malformed = ProtocolError::Malformed { size };
            match message {
                LinkMessage::Attach { received, start, .. } if link.send_cursor.is_some() => {
                    self.tunnel.handle_attach(received, start)?;
                    link.receive_cursor = Some(start);
                }
                LinkMessage::Acknowledge(position) => {
                    self.tunnel.handle_acknowledgement(position)?
                }
                LinkMessage::Skip(byte_count) => link.skip_input(byte_count),
                LinkMessage::Ping if !payload.is_empty() => {
                    let gateway = decode_payload(payload).ok_or(malformed)?;
                    self.events.push_back(EndpointEvent::NextGateway(gateway));
                }
                LinkMessage::Ping if is_blocked => {}
                LinkMessage::Ping => link.send_acknowledgement(Some(&mut self.tunnel)),
                LinkMessage::Standby => {
                    let timeouts = decode_payload(payload).ok_or(malformed)?;
                    self.events.push_back(EndpointEvent::Accepted(timeouts));
                }
                LinkMessage::UnknownTunnel => {
                    let refusal = decode_payload(payload).unwrap_or(Refusal::Unavailable);
                    self.events.push_back(EndpointEvent::Refused(refusal));
                }
                LinkMessage::Aborted(_) => self.events.push_back(EndpointEvent::Closed),
                _ => return Err(ProtocolError::UnexpectedMessage),
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, network: &mut impl Network, event: Event<'_>) {
        match event {
            Event::Opened { stream, kind } => {
                // The stream's later frames may precede the server's decision.
                let (source, destination) = match &kind {
                    StreamKind::Connection(info) => (info.client_address, info.public_address),
                    _ => {
                        self.tunnel.remove_stream(stream, AbortReason::LinkProtocol);
                        return;
                    }
                };
                self.insert_relay(stream, Relay::new(source, destination, SocketState::Connecting));
                self.events.push_back(EndpointEvent::Opened(stream));
            }
            Event::Data { stream, data } => {
                _ = self.wake_relay(stream).map(|it| it.push_output(data))
            }
            Event::Finished { stream } => _ = self.wake_relay(stream).map(Relay::finish_output),
            Event::Writable { stream } => _ = self.wake_relay(stream),
            Event::Datagram { connection: stream, data } => {
                match (decode_payload(data), self.relays.get_mut(&stream)) {
                    (Some(Notice::Connected), Some(relay))
                        if relay.socket == SocketState::Requested =>
                    {
                        relay.socket = SocketState::Accepted;
                        self.events.push_back(EndpointEvent::Connected(stream));
                    }
                    (Some(Notice::Keepalive(keepalive)), Some(_)) => {
                        network.set_keepalive(self.get_socket_key(stream), keepalive);
                    }
                    _ => {}
                }
            }
            Event::Aborted { stream, reason } => {
                self.handle_abort(stream, reason, LegEnd::ProgramReset)
            }
            Event::Reset { stream, .. } | Event::Stopped { stream, .. } => {
                self.abort_stream(stream, LegEnd::ProtocolError);
            }
            Event::DrainRequested { .. } | Event::ResumeRequested { .. } => {}
        }
    }

    fn handle_abort(&mut self, stream: StreamId, reason: AbortReason, cause: LegEnd) {
        if let Some(relay) = self.wake_relay(stream).filter(|it| it.abort_cause.is_none()) {
            relay.abort_cause = Some(cause);
            if relay.socket == SocketState::Requested {
                self.events.push_back(EndpointEvent::ConnectFailed(stream, reason));
            }
        }
    }
}
