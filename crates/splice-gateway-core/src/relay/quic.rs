//! A QUIC stream, each of whose directions can fail alone.

use std::io::IoSlice;

use splice_proto::{
    frame::AbortReason,
    id::StreamId,
    tunnel::{Event, Tunnel},
};

use super::{ClientSocket, Input, Output, Relay};

const CLOSED: Output = Output::Closed(AbortReason::Client(0));

/// One stream of a QUIC connection. Its calls never fail: the connection's driver ends the relay.
pub trait QuicStream: ClientSocket {
    /// Returns false while the client's stream limit holds back a stream that the service opened.
    /// Until then the socket accepts nothing.
    fn is_open(&self) -> bool;

    /// Returns whether a read with a nonzero limit would yield bytes.
    fn has_unread_input(&mut self) -> bool;

    /// Sends `STOP_SENDING`, unless the input has ended.
    fn stop_input(&mut self, code: u64);

    /// Sends `RESET_STREAM`, unless the output has ended.
    fn reset_output(&mut self, code: u64);
}

/// Relays between a QUIC stream and a substream of a tunnel.
pub struct QuicRelay {
    pub(super) relay: Relay,
    pub id: StreamId,
    /// The code of the `STOP_SENDING` that is due while the input is [`Input::Stopped`].
    pub(super) stop_code: u64,
    pub(super) has_no_credit: bool,
}

impl QuicRelay {
    pub fn new(id: StreamId, has_input: bool, has_output: bool) -> Self {
        let input = if has_input { Input::Open } else { Input::Ended };
        let relay = Relay::new(input, if has_output { Output::Open } else { CLOSED });
        Self { relay, id, stop_code: 0, has_no_credit: false }
    }

    /// Returns whether unread input waits for credit.
    pub fn is_blocked(&self) -> bool {
        self.has_no_credit && self.relay.input == Input::Open
    }

    pub fn has_input(&self) -> bool {
        self.relay.input != Input::Ended
    }

    /// Returns false once the client has acknowledged all output, or it was reset.
    pub fn has_output(&self) -> bool {
        self.relay.output != CLOSED
    }

    /// Applies an event. For [`Event::Aborted`] outside a paced drain there is [`Self::abort_stream`].
    pub fn handle_tunnel_event<L>(
        &mut self,
        event: &Event,
        socket: &mut impl QuicStream,
        tunnel: &mut Tunnel<L>,
    ) {
        match *event {
            Event::Data { data, .. } => {
                self.relay.withheld_len += data.len() as u32;
                return self.write_output(&mut [IoSlice::new(data)], socket, tunnel);
            }
            Event::Writable { .. } => return self.relay_input(socket, tunnel),
            Event::Stopped { code, .. } => self.stop_code = code,
            _ => {}
        }
        self.relay.handle_event(event);
        self.flush_output(socket, tunnel);
    }

    /// Moves input to the tunnel until the input or the credit runs out.
    pub fn relay_input<L>(&mut self, socket: &mut impl QuicStream, tunnel: &mut Tunnel<L>) {
        while self.relay.input == Input::Open && socket.is_open() {
            let capacity = tunnel.poll_send_capacity(self.id);
            let read_len = self.relay.read_input(socket, capacity, tunnel, self.id).unwrap_or(0);
            if read_len < capacity.max(1) {
                self.has_no_credit = capacity == 0 && socket.has_unread_input();
                return;
            }
        }
    }

    /// Sends the backlog, and whichever of FIN, `RESET_STREAM` and `STOP_SENDING` are due.
    pub fn flush_output<L>(&mut self, socket: &mut impl QuicStream, tunnel: &mut Tunnel<L>) {
        if !socket.is_open() {
            return;
        }
        if self.relay.input == Input::Stopped {
            socket.stop_input(self.stop_code);
            self.relay.input = Input::Ended;
        }
        if let Output::Aborted(AbortReason::Service(code)) = self.relay.output {
            self.reset_output(code, socket, tunnel);
        }
        self.write_output(&mut [], socket, tunnel);
        // In a paced drain the connection's error ends the stream. A reset would stop retransmissions.
        if self.relay.output == Output::Aborted(AbortReason::GatewayShutdown)
            && self.relay.backlog.is_none()
        {
            self.relay.output = CLOSED;
        }
    }

    /// Reports that the client has acknowledged everything up to the FIN.
    pub fn handle_delivery(&mut self) {
        self.relay.output = CLOSED;
    }

    /// Ends the output at both ends, as a client's `STOP_SENDING` requires (RFC 9000, section 3.5).
    pub fn reset_output<L>(
        &mut self,
        code: u64,
        socket: &mut impl QuicStream,
        tunnel: &mut Tunnel<L>,
    ) {
        socket.reset_output(code);
        self.close_output(code, tunnel);
    }

    /// Fails both directions at the client.
    pub fn abort_stream(&mut self, code: u64, socket: &mut impl QuicStream) {
        if self.has_input() {
            socket.stop_input(code);
        }
        if self.has_output() {
            socket.reset_output(code);
        }
        (self.relay.input, self.relay.output) = (Input::Ended, CLOSED);
    }

    /// Ends the stream of a connection that closed cleanly. Blocked input stays if `should_drain`.
    pub fn end_stream<L>(&mut self, should_drain: bool, tunnel: &mut Tunnel<L>) {
        self.close_output(0, tunnel);
        if !(should_drain && self.is_blocked()) {
            tunnel.reset_stream(self.id, 0);
            self.relay.input = Input::Ended;
        }
    }

    /// Aborts the stream of a failed connection, unless input is blocked.
    pub fn abort_drained_stream<L>(&mut self, reason: AbortReason, tunnel: &mut Tunnel<L>) {
        // A service may read no further until its output is consumed.
        self.relay.discard_output();
        self.relay.return_credit(tunnel, self.id);
        if !self.is_blocked() {
            tunnel.remove_stream(self.id, reason);
            (self.relay.input, self.relay.output) = (Input::Ended, CLOSED);
        }
    }

    fn close_output<L>(&mut self, code: u64, tunnel: &mut Tunnel<L>) {
        tunnel.stop_receiving(self.id, code);
        self.relay.output = CLOSED;
        self.relay.discard_output();
        self.relay.return_credit(tunnel, self.id);
    }

    #[inline]
    fn write_output<L>(
        &mut self,
        staged: &mut [IoSlice],
        socket: &mut impl QuicStream,
        tunnel: &mut Tunnel<L>,
    ) {
        let _ = self.relay.write_output(socket, staged);
        self.relay.return_credit(tunnel, self.id);
    }
}
