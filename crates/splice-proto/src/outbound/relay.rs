//! Relays between one stream and its socket. Both ends of a session run the same code.

use std::{
    collections::VecDeque,
    io::{self, Read},
    net::SocketAddr,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use super::{
    ConnectFailure, LegEnd, Network, SocketKey,
    message::{Notice, encode_payload},
};
use crate::{frame::AbortReason, id::StreamId, tunnel::Tunnel};

/// A reset waits behind the bytes before it, until their reader has taken none for this long.
const RESET_TIMEOUT: Duration = Duration::from_secs(60);
/// No event reports an empty send queue, so a relay that waits for one polls, with a backoff.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Its encoding is part of an image and of a gateway's upgrade.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Relay {
    /// The address of the program's socket.
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub socket: SocketState,
    /// It waits for space in the log.
    pub notice: Option<Notice>,
    /// Bytes of the stream that the socket has not taken. The stream's credit bounds them.
    output: VecDeque<u8>,
    /// The start of `output` whose credit was returned before a move took it back from the kernel.
    credited_bytes: usize,
    output_state: OutputState,
    /// A move has taken these bytes from the kernel. They precede the socket's.
    input: VecDeque<u8>,
    pub has_input_ended: bool,
    /// The stream is aborted. The socket gets a reset after `output`.
    pub abort_cause: Option<LegEnd>,
    /// The socket is reset or has timed out. The stream is aborted after the remaining input.
    socket_failure: Option<LegEnd>,
    /// It is `Connecting`, but an evacuation has delayed or closed its socket.
    pub is_deferred: bool,
    /// While the relay only waits for its last bytes: when they last moved, and how many are left.
    #[serde(skip)]
    progress: Option<(Instant, usize)>,
    #[serde(skip)]
    pub start_time: Option<Instant>,
    /// Its entry in the endpoint's timers.
    #[serde(skip)]
    pub timer: Option<Instant>,
    /// The log position after the last bytes that it has read from its socket.
    #[serde(skip)]
    pub payload_end: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SocketState {
    /// On a gateway, the destination has not answered.
    Connecting,
    /// In a sidecar, the gateway has not answered.
    Requested,
    /// In a sidecar, the leg is connected, and the program's handshake is due.
    Accepted,
    Open,
    /// The program had closed its end at a pause, and `input` is all that it has written.
    Detached {
        is_reset: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum OutputState {
    Open,
    /// The FIN follows `output`.
    Finishing,
    Finished,
}

/// When a relay needs its next step.
pub(super) enum Step {
    AfterEvent,
    At(Instant),
    /// Close its socket and remove it.
    Never(LegEnd),
}

impl Relay {
    pub fn new(source: SocketAddr, destination: SocketAddr, socket: SocketState) -> Self {
        Self {
            source,
            destination,
            socket,
            notice: None,
            output: VecDeque::new(),
            credited_bytes: 0,
            output_state: OutputState::Open,
            input: VecDeque::new(),
            has_input_ended: false,
            abort_cause: None,
            socket_failure: None,
            is_deferred: false,
            progress: None,
            start_time: None,
            timer: None,
            payload_end: 0,
        }
    }

    pub fn push_output(&mut self, data: &[u8]) {
        self.output.extend(data);
    }

    pub fn finish_output(&mut self) {
        self.output_state = OutputState::Finishing;
    }

    /// Takes back the bytes that a move has found in the kernel, and a FIN behind `output`.
    pub fn restore_queues(&mut self, output: Vec<u8>, is_finished: bool, input: &[u8]) {
        self.credited_bytes += output.len();
        let later_output = std::mem::replace(&mut self.output, output.into());
        self.output.extend(later_output);
        self.input.extend(input);
        if is_finished {
            self.finish_output();
        }
    }

    /// Moves bytes in both directions. `buffer` bounds the read.
    pub fn run_step(
        &mut self,
        network: &mut impl Network,
        (key, stream): (SocketKey, StreamId),
        tunnel: &mut Tunnel<()>,
        buffer: &mut [u8],
        now: Instant,
    ) -> Step {
        if self.is_deferred {
            return self.abort_cause.map_or(Step::AfterEvent, Step::Never);
        }
        if self.socket == SocketState::Connecting {
            match (self.abort_cause, network.poll_connected(key).map_err(|error| error.kind())) {
                (Some(cause), _) => return Step::Never(cause),
                (_, Ok(false)) => return Step::AfterEvent,
                // The destination has accepted the connection, and has reset it since.
                (_, Ok(true) | Err(io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe)) => {
                    (self.socket, self.notice) = (SocketState::Open, Some(Notice::Connected));
                }
                (_, Err(kind)) => return Step::Never(LegEnd::Failed(ConnectFailure::from(kind))),
            }
        }
        if matches!(self.socket, SocketState::Requested | SocketState::Accepted) {
            return Step::AfterEvent;
        }
        if let Some(notice) = self.notice.take().filter(|_| self.abort_cause.is_none()) {
            let payload = encode_payload(&notice);
            if self.has_input_ended {
                tunnel.send_late_datagram(stream, &payload);
            } else if !tunnel.send_datagram(stream, &payload) {
                self.notice = Some(notice);
            }
        }
        if matches!(self.notice, Some(Notice::Connected)) {
            return Step::At(now + MIN_POLL_INTERVAL);
        }
        self.write_output(network, key, stream, tunnel);
        let read_bytes = self.read_input(network, key, stream, tunnel, buffer);
        match self.check_end(network, key, read_bytes, now) {
            Step::Never(end) => Step::Never(end),
            _ if read_bytes > 0 => Step::At(now),
            step => step,
        }
    }

    fn write_output(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        stream: StreamId,
        tunnel: &mut Tunnel<()>,
    ) {
        let previous_len = self.output.len();
        if self.socket_failure.is_none()
            && let Err(error) = self.flush_output(network, key)
        {
            self.socket_failure = Some(classify_error(&error));
        }
        if self.output.is_empty() || self.socket_failure.is_some() {
            self.output = VecDeque::new();
        }
        let byte_count = previous_len - self.output.len();
        let credited_bytes = byte_count.min(self.credited_bytes);
        self.credited_bytes -= credited_bytes;
        if byte_count > credited_bytes {
            tunnel.consume_input(stream, byte_count - credited_bytes);
        }
    }

    fn flush_output(&mut self, network: &mut impl Network, key: SocketKey) -> io::Result<()> {
        if let SocketState::Detached { is_reset } = self.socket {
            if is_reset || !self.output.is_empty() {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            if self.output_state == OutputState::Finishing {
                self.output_state = OutputState::Finished;
            }
            return Ok(());
        }
        loop {
            let data = self.output.as_slices().0;
            let (data_len, byte_count) = (data.len(), network.write(key, data)?);
            self.output.drain(..byte_count);
            if self.output.is_empty() || byte_count < data_len {
                break;
            }
        }
        if self.output.is_empty() && self.output_state == OutputState::Finishing {
            network.finish(key)?;
            self.output_state = OutputState::Finished;
        }
        Ok(())
    }

    /// Reads once, and only within the stream's credit. Returns the number of bytes.
    fn read_input(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        stream: StreamId,
        tunnel: &mut Tunnel<()>,
        buffer: &mut [u8],
    ) -> usize {
        if self.has_input_ended {
            return 0;
        }
        // The input of an aborted stream is discarded, so that its writer goes on to its next read.
        let capacity =
            self.abort_cause.map_or_else(|| tunnel.poll_send_capacity(stream), |_| usize::MAX);
        let buffer_len = capacity.min(buffer.len());
        let buffer = &mut buffer[..buffer_len];
        let result = match self.socket {
            _ if !self.input.is_empty() => self.input.read(buffer).map(|it| (it > 0).then_some(it)),
            SocketState::Detached { is_reset: false } => Ok(Some(0)),
            SocketState::Detached { .. } => Err(io::ErrorKind::ConnectionReset.into()),
            _ => network.read(key, buffer),
        };
        match result {
            Ok(None) => return 0,
            Ok(Some(byte_count @ 1..)) => {
                // Only an aborted stream refuses data within its capacity.
                let _ = tunnel.send_data(stream, &buffer[..byte_count]);
                self.payload_end = tunnel.get_unacknowledged_range().end;
                return byte_count;
            }
            Ok(Some(0)) => tunnel.finish_stream(stream),
            Err(error) => {
                // The reset has followed a FIN.
                if error.kind() == io::ErrorKind::BrokenPipe {
                    tunnel.finish_stream(stream);
                }
                self.socket_failure.get_or_insert(classify_error(&error));
            }
        }
        (self.has_input_ended, self.input) = (true, VecDeque::new());
        0
    }

    fn check_end(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        read_bytes: usize,
        now: Instant,
    ) -> Step {
        let is_finished = self.has_input_ended && self.output_state == OutputState::Finished;
        // No keepalive probe ends the wait of a detached relay for the other end's FIN.
        let is_orphan = self.has_input_ended && matches!(self.socket, SocketState::Detached { .. });
        let (end, remaining_bytes) = match (self.abort_cause, self.socket_failure) {
            (Some(cause), Some(_)) => return Step::Never(cause),
            (None, Some(_)) if is_finished => return Step::Never(LegEnd::Finished),
            (None, Some(failure)) => (failure, usize::from(!self.has_input_ended)),
            (None, None) if !is_finished && is_orphan => (LegEnd::ProgramReset, 1),
            (None, None) if !is_finished => return Step::AfterEvent,
            (cause, None) => (
                cause.filter(|_| !is_finished).unwrap_or(LegEnd::Finished),
                self.output.len() + network.count_unacknowledged_bytes(key),
            ),
        };
        let has_progressed = self.socket_failure.is_some() && read_bytes > 0;
        self.progress.take_if(|it| has_progressed || remaining_bytes < it.1);
        let idle_duration = now - self.progress.get_or_insert((now, remaining_bytes)).0;
        if remaining_bytes == 0 || (end != LegEnd::Finished && idle_duration >= RESET_TIMEOUT) {
            return Step::Never(end);
        }
        Step::At(now + idle_duration.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    }
}

impl LegEnd {
    /// Returns what the other end learns of a stream that is still open.
    pub(super) fn to_abort_reason(self) -> AbortReason {
        match self {
            Self::Failed(failure) => failure.to_abort_reason(),
            _ => AbortReason::Client(0),
        }
    }
}

fn classify_error(error: &io::Error) -> LegEnd {
    match error.kind() {
        io::ErrorKind::ConnectionReset
        | io::ErrorKind::BrokenPipe
        | io::ErrorKind::NotConnected => LegEnd::DestinationReset,
        _ => LegEnd::DestinationTimeout,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbound::{GatewayContact, Keepalive, SessionId};

    /// A detached relay has no socket.
    struct EmptyNetwork;

    impl Network for EmptyNetwork {
        fn connect(&mut self, _: SocketKey, _: SocketAddr) -> io::Result<()> {
            unreachable!()
        }
        fn dial_gateway(&mut self, _: SocketKey, _: &GatewayContact) -> io::Result<()> {
            unreachable!()
        }
        fn poll_connected(&mut self, _: SocketKey) -> io::Result<bool> {
            unreachable!()
        }
        fn read(&mut self, _: SocketKey, _: &mut [u8]) -> io::Result<Option<usize>> {
            unreachable!()
        }
        fn write(&mut self, _: SocketKey, _: &[u8]) -> io::Result<usize> {
            unreachable!()
        }
        fn finish(&mut self, _: SocketKey) -> io::Result<()> {
            unreachable!()
        }
        fn count_unacknowledged_bytes(&mut self, _: SocketKey) -> usize {
            0
        }
        fn set_keepalive(&mut self, _: SocketKey, _: Keepalive) {}
        fn rename(&mut self, _: SocketKey, _: SocketKey) {}
        fn close(&mut self, _: SocketKey, _: bool) {}
        fn draw_session_id(&mut self) -> SessionId {
            unreachable!()
        }
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any start time will do")]
    fn detached_relay_ends_without_the_fin_of_its_destination() {
        let (address, start_time) = ("192.0.2.1:80".parse().unwrap(), Instant::now());
        let mut relay = Relay::new(address, address, SocketState::Detached { is_reset: false });
        relay.has_input_ended = true;
        let mut check_end = |now| relay.check_end(&mut EmptyNetwork, SocketKey::Standby(0), 0, now);
        assert!(matches!(check_end(start_time), Step::At(_)));
        assert!(matches!(check_end(start_time + RESET_TIMEOUT), Step::Never(LegEnd::ProgramReset)));
    }
}
