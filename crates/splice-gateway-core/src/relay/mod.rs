//! Relays one byte stream between a client and a tunnel: backlog, credit and half-close.
//!
//! [`TcpRelay`] and [`QuicRelay`] add only how their transport fails and closes.

mod backlog;
mod http;
mod quic;
mod tcp;
mod transfer;

use std::{
    io::{self, IoSlice},
    mem,
};

use backlog::Backlog;
pub use quic::{QuicRelay, QuicStream};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use splice_proto::{
    frame::AbortReason,
    id::StreamId,
    tunnel::{Event, Tunnel},
};
pub use tcp::{Progress, TcpRelay, TcpSocket};
pub use transfer::QuicRelayState;

const MAX_BACKLOG_SLICE_COUNT: usize = 32;

/// The client's side of a byte stream. No call blocks.
pub trait ClientSocket {
    /// Passes at most `limit` bytes to `handle_data`. Returns the end of the input once it is reached.
    fn read(
        &mut self,
        limit: usize,
        handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>>;

    /// Returns false after a short write, until the socket has space again.
    fn is_writable(&self) -> bool;

    /// Accepts a prefix of `slices`, and returns its length.
    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize>;

    /// Ends the output. Returns false if the call must be repeated.
    fn finish(&mut self) -> io::Result<bool>;

    /// Returns whether the accepted bytes have left the memory that their credit backs.
    fn flush(&mut self) -> io::Result<bool>;
}

/// How the client ended a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputEnd {
    Finished,
    Reset(u64),
}

/// The direction from the client to the service.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Open,
    /// The service takes no more input.
    Stopped,
    Ended,
}

/// The direction from the service to the client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Output {
    Open,
    /// The FIN follows the backlog.
    Finishing,
    Finished,
    /// The client takes no more output.
    Closed(AbortReason),
    /// A reset is due.
    Aborted(AbortReason),
}

struct Relay {
    input: Input,
    output: Output,
    backlog: Option<Box<Backlog>>,
    /// Bytes that the socket has accepted, and not flushed.
    unflushed_len: u32,
    /// Bytes from the service whose credit is not returned yet.
    withheld_len: u32,
}

impl Relay {
    fn new(input: Input, output: Output) -> Self {
        Self { input, output, backlog: None, unflushed_len: 0, withheld_len: 0 }
    }

    /// Applies the end of a direction. It takes effect in the next write.
    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Finished { .. } if self.output == Output::Open => {
                self.output = Output::Finishing
            }
            Event::Stopped { .. } if self.input == Input::Open => self.input = Input::Stopped,
            Event::Reset { code, .. } => self.output = Output::Aborted(AbortReason::Service(code)),
            Event::Aborted { reason, .. } => self.output = Output::Aborted(reason),
            _ => {}
        }
    }

    /// Reads at most `limit` bytes, which the stream's credit must cover. Returns their count.
    #[inline]
    fn read_input<L>(
        &mut self,
        socket: &mut impl ClientSocket,
        limit: usize,
        tunnel: &mut Tunnel<L>,
        id: StreamId,
    ) -> io::Result<usize> {
        let mut read_len = 0;
        let end = socket.read(limit, |data| {
            read_len += data.len();
            // Data within the credit is accepted.
            let _ = tunnel.send_data(id, data);
        })?;
        match end {
            None => return Ok(read_len),
            Some(InputEnd::Finished) => tunnel.finish_stream(id),
            Some(InputEnd::Reset(code)) => tunnel.reset_stream(id, code),
        }
        self.input = Input::Ended;
        Ok(read_len)
    }

    /// Writes the backlog, then `staged`, then a FIN that is due. Returns the flushed length.
    #[inline]
    fn write_output(
        &mut self,
        socket: &mut impl ClientSocket,
        mut staged: &mut [IoSlice],
    ) -> io::Result<u32> {
        self.write_backlog(socket)?;
        if self.backlog.is_none() && !staged.is_empty() {
            let written_len = socket.write(staged)?;
            IoSlice::advance_slices(&mut staged, written_len);
            self.unflushed_len += written_len as u32;
        }
        if !staged.is_empty() {
            staged.iter().for_each(|slice| self.push_backlog(slice));
            // One write takes a limited number of slices, so the socket may still have space.
            self.write_backlog(socket)?;
        }
        if self.output == Output::Finishing && self.backlog.is_none() && socket.finish()? {
            self.output = Output::Finished;
        }
        Ok(if socket.flush()? { mem::take(&mut self.unflushed_len) } else { 0 })
    }

    /// Returns the credit of the bytes that this process no longer holds.
    #[inline]
    fn return_credit<L>(&mut self, tunnel: &mut Tunnel<L>, id: StreamId) {
        let held_len = self.get_backlog_len() as u32 + self.unflushed_len;
        if let consumed_len @ 1.. = self.withheld_len.saturating_sub(held_len) {
            self.withheld_len = held_len;
            tunnel.consume_input(id, consumed_len as usize);
        }
    }

    fn discard_output(&mut self) {
        (self.backlog, self.unflushed_len) = (None, 0);
    }

    #[inline]
    fn get_backlog_len(&self) -> usize {
        self.backlog.as_ref().map_or(0, |backlog| backlog.len)
    }

    fn push_backlog(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.backlog.get_or_insert_default().push_bytes(bytes);
        }
    }

    #[inline]
    fn write_backlog(&mut self, socket: &mut impl ClientSocket) -> io::Result<()> {
        while let Some(backlog) = self.backlog.as_mut().filter(|_| socket.is_writable()) {
            let chunks = backlog.list_chunks().take(MAX_BACKLOG_SLICE_COUNT).map(IoSlice::new);
            let written_len =
                socket.write(&SmallVec::<[_; MAX_BACKLOG_SLICE_COUNT]>::from_iter(chunks))?;
            backlog.remove_prefix(written_len);
            self.backlog.take_if(|backlog| backlog.len == 0);
            self.unflushed_len += written_len as u32;
        }
        Ok(())
    }
}
