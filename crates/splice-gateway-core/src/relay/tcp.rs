//! A TCP or TLS connection, which fails as a whole, and whose close must not lose its last bytes.

use std::{
    io::{self, ErrorKind, IoSlice},
    mem,
};

use splice_proto::{frame::AbortReason, tunnel::Event};

use super::{ClientSocket, Input, Output, Relay};
use crate::{ClientKey, CloseReason, Linger, StreamKey, WorkerCore, http::Exchange};

/// The most that one client is read in one turn, so that a busy client cannot starve the others.
const READ_QUANTUM: usize = 256 << 10;

/// A TCP or TLS connection. Every error is final, and reads first return the input before it.
pub trait TcpSocket: ClientSocket {
    /// Returns whether a read may yield data, the end or an error.
    fn is_readable(&self) -> bool;

    /// Fails if the connection was reset or timed out, which a client that is not read shows only here.
    fn check_error(&mut self) -> io::Result<()>;

    /// Returns the length of the accepted output that has not reached the client's kernel.
    fn get_unacknowledged_len(&mut self) -> usize;
}

/// Relays between a connection and a tunnel stream, for its whole life or one HTTP exchange.
pub struct TcpRelay {
    pub(super) relay: Relay,
    /// `None` while the client waits for its tunnel.
    pub stream: Option<StreamKey>,
    /// `None` if the client does not speak HTTP, or no longer does.
    pub exchange: Option<Box<Exchange>>,
    /// The last sample of the output that has not reached the client's kernel.
    pub(super) undelivered_len: u32,
}

/// The result of [`TcpRelay::relay_bytes`].
#[derive(Default)]
pub struct Progress {
    /// In both directions.
    pub relayed_len: u32,
    /// Another call is due without an event.
    pub has_more_work: bool,
    /// The driver must close the client.
    pub close_reason: Option<CloseReason>,
    pub error: Option<io::Error>,
    /// That close would discard input, so the driver first tries [`WorkerCore::keep_final_input`].
    pub has_final_input: bool,
}

impl TcpRelay {
    pub fn new(exchange: Option<Box<Exchange>>) -> Self {
        let relay = Relay::new(Input::Open, Output::Open);
        Self { relay, stream: None, exchange, undelivered_len: u32::MAX }
    }

    /// Applies any event but [`Event::Data`], whose payload goes to [`Self::relay_bytes`].
    pub fn handle_tunnel_event(&mut self, event: &Event) {
        self.relay.handle_event(event);
    }

    /// Returns whether the service would get further input of the client.
    pub fn is_input_open(&self) -> bool {
        self.relay.input == Input::Open
            && self.exchange.as_ref().is_none_or(|it| it.is_upgraded() || !it.is_request_complete())
    }

    /// A stream that has ended in both directions still delivers its last bytes.
    pub fn handle_tunnel_loss(&mut self, reason: AbortReason) {
        if self.relay.input == Input::Open || self.relay.output == Output::Open {
            self.relay.output = Output::Aborted(reason);
        }
    }

    /// Writes the backlog and the service's new `payloads`, and reads once. Call it after each
    /// event of the socket, the stream or the client `key`. With `is_draining`, an HTTP response
    /// is the last of its connection.
    #[inline]
    pub fn relay_bytes<L: Copy>(
        &mut self,
        key: ClientKey,
        socket: &mut impl TcpSocket,
        payloads: &mut [IoSlice],
        is_draining: bool,
        core: &mut WorkerCore<L>,
    ) -> Progress {
        self.relay.withheld_len += payloads.iter().map(|slice| slice.len() as u32).sum::<u32>();
        match self.exchange.take() {
            None => self.run_turn(key, socket, payloads, core),
            Some(exchange) => {
                self.relay_exchange(exchange, key, socket, payloads, is_draining, core)
            }
        }
    }

    #[inline]
    pub(super) fn run_turn<L: Copy>(
        &mut self,
        key: ClientKey,
        socket: &mut impl TcpSocket,
        payloads: &mut [IoSlice],
        core: &mut WorkerCore<L>,
    ) -> Progress {
        let mut progress = Progress::default();
        progress.error = self.transfer_bytes(socket, payloads, core, &mut progress).err();
        if progress.error.is_some() || self.relay.output != Output::Open {
            progress.close_reason = self.find_close_reason(key, socket, &mut progress, core);
        }
        progress
    }

    #[inline]
    fn transfer_bytes<L: Copy>(
        &mut self,
        socket: &mut impl TcpSocket,
        payloads: &mut [IoSlice],
        core: &mut WorkerCore<L>,
        progress: &mut Progress,
    ) -> io::Result<()> {
        let relay = &mut self.relay;
        match socket.check_error().and_then(|()| relay.write_output(socket, payloads)) {
            Ok(flushed_len) => progress.relayed_len = flushed_len,
            // A read reports the failure after the last input.
            Err(error) if relay.input == Input::Open => {
                if !matches!(relay.output, Output::Aborted(_)) {
                    relay.output = Output::Closed(classify_error(&error));
                }
                relay.discard_output();
            }
            Err(error) => return Err(error),
        }
        if let Some(StreamKey { tunnel, id }) = self.stream
            && let Some(tunnel) = core.get_tunnel(tunnel)
        {
            relay.return_credit(tunnel, id);
            // Without credit nothing is read, so TCP flow control pauses the client.
            if relay.input == Input::Open && socket.is_readable() {
                let limit = tunnel.poll_send_capacity(id).min(READ_QUANTUM);
                let read_len = relay.read_input(socket, limit, tunnel, id)?;
                progress.relayed_len += read_len as u32;
                progress.has_more_work = read_len > 0 && socket.is_readable();
            }
        }
        // Unread input would turn the close into a reset.
        if relay.input == Input::Stopped
            && socket.read(READ_QUANTUM, |_| progress.has_more_work = true)?.is_some()
        {
            relay.input = Input::Ended;
        }
        Ok(())
    }

    /// Returns `None` while a client whose output has ended, or whose relay failed, must stay open.
    #[cold]
    fn find_close_reason<L: Copy>(
        &mut self,
        key: ClientKey,
        socket: &mut impl TcpSocket,
        progress: &mut Progress,
        core: &mut WorkerCore<L>,
    ) -> Option<CloseReason> {
        let has_relayed = progress.relayed_len > 0;
        match (self.relay.output, self.relay.input, &progress.error) {
            // A paced drain delivers the output first, and times that out.
            (Output::Aborted(AbortReason::GatewayShutdown), _, None)
                if self.relay.get_backlog_len() + socket.get_unacknowledged_len() > 0 =>
            {
                None
            }
            (Output::Aborted(reason), ..) => Some(reason.into()),
            (Output::Finished, Input::Ended, Some(_)) => Some(CloseReason::Finished),
            (.., Some(error)) => Some(classify_error(error).into()),
            (Output::Closed(reason), ..) => {
                let is_overdue = core.check_linger_timeout(key, Linger::BeforeReset, has_relayed);
                if is_overdue
                    && core.extend_linger_timeout(key)
                    && let Some(StreamKey { tunnel, id }) = self.stream
                    && let Some(tunnel) = core.get_tunnel(tunnel)
                {
                    tunnel.request_resume(id);
                    return None;
                }
                progress.has_final_input = is_overdue;
                is_overdue.then(|| reason.into())
            }
            // The kernel soon abandons a closed socket whose peer does not read, so it stays open.
            (_, Input::Stopped, _) | (Output::Finished, Input::Ended, _) => {
                let len = (self.relay.get_backlog_len() + socket.get_unacknowledged_len()) as u32;
                let has_progressed =
                    mem::replace(&mut self.undelivered_len, len) > len || has_relayed;
                let is_overdue =
                    core.check_linger_timeout(key, Linger::BeforeCleanClose, has_progressed);
                match len {
                    0 if is_overdue || self.relay.input == Input::Ended => {
                        Some(CloseReason::Finished)
                    }
                    _ => is_overdue.then_some(CloseReason::LingerTimeout),
                }
            }
            _ => None,
        }
    }
}

fn classify_error(error: &io::Error) -> AbortReason {
    match error.kind() {
        ErrorKind::TimedOut | ErrorKind::HostUnreachable => AbortReason::ClientTimeout,
        ErrorKind::InvalidData => AbortReason::ClientProtocol,
        _ => AbortReason::Client(0),
    }
}
