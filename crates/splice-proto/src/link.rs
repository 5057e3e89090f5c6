//! What both ends keep for one link: its cursors in the two logs, and its unsent link messages.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{
    frame::{Frame, LinkMessage, Message, ProtocolError},
    tunnel::{Event, Tunnel},
    version::INITIAL_WIRE_VERSION,
};

/// Why a state machine asks its driver to close a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    #[error("the link is no longer needed")]
    Obsolete,
    #[error("the link timed out")]
    Timeout,
    #[error("the peer is not the expected instance or a registered gateway")]
    Identity,
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
}

#[derive(Debug)]
pub(crate) struct Link {
    /// Encoded link messages. They are sent before any further logged frame.
    outbox: Vec<u8>,
    /// Position of the next logged frame to send. `None` unless this end has attached.
    pub send_cursor: Option<u64>,
    /// Position of the next logged frame to arrive. `None` until the peer has attached.
    pub receive_cursor: Option<u64>,
    /// The version that both ends understand.
    pub wire_version: u32,
    pub last_input: Instant,
    /// When a message that needs an answer was sent, if no input has arrived since.
    pub probe_time: Option<Instant>,
}

/// A [`Link`] on its way to another process.
#[derive(Serialize, Deserialize)]
pub(crate) struct LinkState {
    #[serde(with = "serde_bytes")]
    outbox: Vec<u8>,
    send_cursor: Option<u64>,
    receive_cursor: Option<u64>,
    wire_version: u32,
    time_since_input: Duration,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            outbox: Vec::new(),
            send_cursor: None,
            receive_cursor: None,
            wire_version: INITIAL_WIRE_VERSION,
            last_input: now,
            probe_time: None,
        }
    }

    pub fn export_state(&self, now: Instant) -> LinkState {
        let Self { send_cursor, receive_cursor, wire_version, .. } = *self;
        let (outbox, time_since_input) = (self.outbox.clone(), now - self.last_input);
        LinkState { outbox, send_cursor, receive_cursor, wire_version, time_since_input }
    }

    pub fn import_state(state: LinkState, now: Instant) -> Self {
        let LinkState { outbox, send_cursor, receive_cursor, wire_version, .. } = state;
        let last_input = now.checked_sub(state.time_since_input).unwrap_or(now);
        Self { outbox, send_cursor, receive_cursor, wire_version, last_input, probe_time: None }
    }

    pub fn record_input(&mut self, now: Instant) {
        self.last_input = now;
        self.probe_time = None;
    }

    /// Advances the receive cursor past `byte_count` bytes of the peer's log.
    pub fn skip_input(&mut self, byte_count: u64) {
        self.receive_cursor = self.receive_cursor.map(|cursor| cursor.saturating_add(byte_count));
    }

    pub fn send_message(&mut self, message: LinkMessage) {
        self.send_with_payload(message, &[]);
    }

    pub fn send_with_payload(&mut self, message: LinkMessage, payload: &[u8]) {
        Message::Link(message).encode(payload, &mut self.outbox);
    }

    pub fn send_ping(&mut self, now: Instant) {
        self.probe_time = Some(now);
        self.send_message(LinkMessage::Ping);
    }

    /// Starts sending all of `tunnel`'s unacknowledged frames. The peer drops those it has.
    pub fn attach_tunnel<T>(&mut self, tunnel: &mut Tunnel<T>) {
        let (received, start) = tunnel.restart_transmission();
        self.send_message(LinkMessage::Attach { tunnel: Some(tunnel.id()), received, start });
        self.send_cursor = Some(start);
    }

    /// Acknowledges what `tunnel` has received, or nothing if this link is not attached to one.
    pub fn send_acknowledgement<T>(&mut self, tunnel: Option<&mut Tunnel<T>>) {
        self.acknowledge_with_payload(tunnel, &[]);
    }

    pub fn acknowledge_with_payload<T>(&mut self, tunnel: Option<&mut Tunnel<T>>, payload: &[u8]) {
        let position = self.send_cursor.and(tunnel).map_or(0, Tunnel::take_acknowledgement);
        self.send_with_payload(LinkMessage::Acknowledge(position), payload);
    }

    /// Applies `frame`, the first `size` bytes of `input`, if it is the next one that `tunnel`
    /// expects, and discards it otherwise. A broadcast stays in `input` until its last recipient.
    #[inline]
    pub fn receive_frame<'a, T>(
        &mut self,
        tunnel: Option<&mut Tunnel<T>>,
        (frame, payload, size): (Frame, &'a [u8], usize),
        input: &mut &'a [u8],
    ) -> Result<Option<Event<'a>>, ProtocolError> {
        let cursor = self.receive_cursor.ok_or(ProtocolError::UnexpectedMessage)?;
        let mut event = None;
        if let Some(tunnel) = tunnel.filter(|tunnel| tunnel.received_position() == cursor) {
            event = tunnel.handle_frame(frame, payload, size, self.last_input)?;
            if tunnel.received_position() == cursor {
                return Ok(event);
            }
        }
        self.skip_input(size as u64);
        *input = &input[size..];
        Ok(event)
    }

    pub fn has_output<T>(&self, tunnel: Option<&Tunnel<T>>) -> bool {
        !self.outbox.is_empty()
            || self
                .send_cursor
                .zip(tunnel)
                .is_some_and(|(cursor, tunnel)| tunnel.has_output(cursor))
    }

    /// See [`Tunnel::has_own_output`].
    pub fn has_own_output<T>(&self, tunnel: Option<&Tunnel<T>>) -> bool {
        !self.outbox.is_empty()
            || self.send_cursor.zip(tunnel).is_some_and(|(cursor, it)| it.has_own_output(cursor))
    }

    pub fn delayable_bytes<T>(&self, tunnel: &Tunnel<T>) -> Option<u64> {
        self.send_cursor.filter(|_| self.outbox.is_empty()).map(|cursor| tunnel.log_end() - cursor)
    }

    pub fn write_output<T>(
        &mut self,
        tunnel: Option<&mut Tunnel<T>>,
        output: &mut Vec<u8>,
        limit_bytes: usize,
    ) {
        output.append(&mut self.outbox);
        if let Some((cursor, tunnel)) = self.send_cursor.as_mut().zip(tunnel) {
            tunnel.write_output(cursor, output, limit_bytes);
        }
    }
}
