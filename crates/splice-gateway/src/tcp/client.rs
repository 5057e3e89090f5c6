//! Relays between one client's socket and its tunnel stream.

use std::{
    io::{self, ErrorKind, IoSlice},
    mem,
};

use serde::{Deserialize, Serialize};
use splice_gateway_core::{Lease, StreamKey};
use splice_io::{Read, ReadBuffer};
use splice_proto::{frame::AbortReason, id::StreamId};

use super::{
    client_stream::ClientStream,
    connection::Origin,
    output::{Backlog, Chain},
};
use crate::leg::{Core, Tunnel};

/// The most that one client is read in one turn, so that a busy client cannot starve the others.
const READ_QUANTUM: usize = 256 << 10;
const MAX_BACKLOG_SLICE_COUNT: usize = 32;

/// A routed client leg.
pub(super) struct Client {
    pub(super) stream: ClientStream,
    /// `None` while the client waits for its tunnel.
    pub(super) stream_key: Option<StreamKey>,
    /// Output from this turn's link input. It follows `backlog`.
    pub(super) staged: Option<Chain>,
    pub(super) backlog: Option<Box<Backlog>>,
    /// Bytes that `stream` accepted but still holds as ciphertext.
    pub(super) unflushed_len: u32,
    /// Bytes of the backlog and `unflushed_len`, whose credit is withheld.
    pub(super) withheld_len: u32,
    /// Bytes relayed in either direction that `SocketBuffers` has not counted yet.
    pub(super) relayed_len: u32,
    /// The last sample of the output that has not reached the client's kernel.
    pub(super) undelivered_len: u32,
    pub(super) input_state: InputState,
    pub(super) output_state: OutputState,
    pub(super) has_error_event: bool,
    pub(super) is_queued: bool,
    pub(super) origin: Box<Origin>,
    _lease: Lease,
}

/// The direction from the client to the service.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum InputState {
    Open,
    /// The service takes no more input. Unread input would turn the close into a reset.
    Discarding,
    Ended,
}

/// The direction from the service to the client.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum OutputState {
    Open,
    /// The FIN follows the buffered output.
    Finishing,
    Finished,
    /// The socket failed. Output is discarded while the remaining input is relayed.
    Failed(AbortReason),
    /// A reset follows the output that the socket accepts at once.
    Aborted(AbortReason),
}

impl Client {
    pub(super) fn new(stream: ClientStream, origin: Box<Origin>, lease: Lease) -> Self {
        Self {
            stream,
            stream_key: None,
            staged: None,
            backlog: None,
            unflushed_len: 0,
            withheld_len: 0,
            relayed_len: 0,
            undelivered_len: u32::MAX,
            input_state: InputState::Open,
            output_state: OutputState::Open,
            has_error_event: false,
            is_queued: false,
            origin,
            _lease: lease,
        }
    }

    /// Returns the part of the service's next `payload` that the client may get. Output past the end
    /// of an HTTP response ends the tunnel stream, which the service sees as a reset.
    #[inline]
    pub(super) fn admit_output<'a>(&mut self, payload: &'a [u8]) -> Option<IoSlice<'a>> {
        let admitted_len = payload.len() - self.stream.record_output(payload);
        if admitted_len < payload.len() && self.output_state == OutputState::Open {
            self.output_state = OutputState::Finishing;
        }
        (admitted_len > 0).then(|| IoSlice::new(&payload[..admitted_len]))
    }

    /// Writes the backlog and `staged`, which has passed [`Self::admit_output`], then reads once.
    #[inline]
    pub(super) fn relay_bytes(
        &mut self,
        staged: &mut [IoSlice],
        core: &mut Core,
        buffer: &mut ReadBuffer,
    ) -> io::Result<()> {
        // A reset would destroy a whole response, and the next request, which may be another service's.
        if matches!(self.output_state, OutputState::Aborted(_))
            && self.stream.is_exchange_complete()
        {
            (self.input_state, self.output_state) = (InputState::Ended, OutputState::Finishing);
        }
        self.withheld_len += staged.iter().map(|slice| slice.len() as u32).sum::<u32>();
        let consumed_len = match self.write_output(staged) {
            Ok(flushed_len) => {
                self.relayed_len += flushed_len;
                flushed_len
            }
            Err(error) if self.input_state == InputState::Open => self.discard_output(error.kind()),
            Err(error) => return Err(error),
        };
        self.withheld_len -= consumed_len;
        if let Some(StreamKey { tunnel, id }) = self.stream_key
            && let Some(tunnel) = core.get_tunnel(tunnel)
        {
            if consumed_len > 0 {
                tunnel.consume_input(id, consumed_len as usize);
            }
            if self.input_state == InputState::Open && self.stream.is_readable() {
                self.read_input(tunnel, id, buffer)?;
            }
        }
        if self.input_state == InputState::Discarding {
            match self.stream.read(buffer, READ_QUANTUM)? {
                Read::Data(_) => self.is_queued = true,
                Read::Blocked => {}
                Read::End => self.input_state = InputState::Ended,
            }
        }
        Ok(())
    }

    /// Returns the number of discarded bytes. A read reports the failure after the last input.
    fn discard_output(&mut self, failure: ErrorKind) -> u32 {
        if !matches!(self.output_state, OutputState::Aborted(_)) {
            self.output_state = OutputState::Failed(classify_error(failure));
        }
        (self.backlog, self.unflushed_len) = (None, 0);
        self.withheld_len
    }

    /// Returns whether `undelivered_len` has fallen, which it has at the first sample.
    pub(super) fn update_undelivered_len(&mut self) -> bool {
        let chunks = self.backlog.iter().flat_map(|backlog| backlog.list_chunks());
        let len = chunks.map(<[u8]>::len).sum::<usize>()
            + self.stream.get_unacknowledged_len().unwrap_or(0);
        mem::replace(&mut self.undelivered_len, len as u32) > len as u32
    }

    /// Reads no more than the stream's credit, so a stalled service pauses the client by TCP flow
    /// control. Sets `is_queued` if more can be read.
    fn read_input(
        &mut self,
        tunnel: &mut Tunnel,
        id: StreamId,
        buffer: &mut ReadBuffer,
    ) -> io::Result<()> {
        let capacity = tunnel.poll_send_capacity(id);
        match self.stream.read(buffer, capacity.min(READ_QUANTUM))? {
            Read::Data(data) => {
                tunnel.send_data(id, data).map_err(io::Error::other)?;
                self.relayed_len += data.len() as u32;
                self.is_queued = self.stream.is_readable();
            }
            Read::Blocked => {}
            Read::End => {
                self.input_state = InputState::Ended;
                tunnel.finish_stream(id);
            }
        }
        Ok(())
    }

    /// Returns the number of payload bytes that have left this process.
    fn write_output(&mut self, mut staged: &mut [IoSlice]) -> io::Result<u32> {
        // A client that is not being read learns of a reset or a keepalive timeout only here.
        if mem::take(&mut self.has_error_event) {
            self.stream.check_error()?;
        }
        let mut accepted_len = self.write_backlog()?;
        if self.backlog.is_none() && !staged.is_empty() {
            let written_len = self.stream.write_vectored(staged)?;
            IoSlice::advance_slices(&mut staged, written_len);
            accepted_len += written_len;
        }
        if !staged.is_empty() {
            let backlog = self.backlog.get_or_insert_default();
            staged.iter().for_each(|slice| backlog.push_bytes(slice));
            // One write takes a limited number of slices, so the socket may still have space.
            accepted_len += self.write_backlog()?;
        }
        self.unflushed_len += accepted_len as u32;
        if self.output_state == OutputState::Finishing
            && self.backlog.is_none()
            && self.stream.finish()?
        {
            self.output_state = OutputState::Finished;
        }
        Ok(if self.stream.flush()? { mem::take(&mut self.unflushed_len) } else { 0 })
    }

    fn write_backlog(&mut self) -> io::Result<usize> {
        let mut accepted_len = 0;
        while let Some(backlog) = self.backlog.as_mut().filter(|_| self.stream.is_writable()) {
            let chunks = backlog.list_chunks().take(MAX_BACKLOG_SLICE_COUNT);
            let written_len =
                self.stream.write_vectored(&chunks.map(IoSlice::new).collect::<Vec<_>>())?;
            backlog.remove_prefix(written_len);
            self.backlog.take_if(|backlog| backlog.is_empty());
            accepted_len += written_len;
        }
        Ok(accepted_len)
    }
}

pub(super) fn classify_error(kind: ErrorKind) -> AbortReason {
    match kind {
        ErrorKind::TimedOut | ErrorKind::HostUnreachable => AbortReason::ClientTimeout,
        ErrorKind::InvalidData => AbortReason::ClientProtocol,
        _ => AbortReason::Client(0),
    }
}
