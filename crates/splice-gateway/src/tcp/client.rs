//! A routed TCP or TLS client, and its socket as the core's relay uses it.

use std::{
    io::{self, IoSlice},
    mem,
};

use splice_gateway_core::{
    Lease,
    relay::{ClientSocket, InputEnd, TcpRelay, TcpSocket},
};
use splice_io::{Read, ReadBuffer, Stream};

use super::{connection::Origin, output::Chain};

pub(super) struct Client {
    pub(super) stream: Stream,
    pub(super) relay: TcpRelay,
    /// Output from this turn's link input.
    pub(super) staged: Option<Chain>,
    /// Bytes relayed in either direction that `SocketBuffers` has not counted yet.
    pub(super) relayed_len: u32,
    pub(super) has_error_event: bool,
    pub(super) is_queued: bool,
    /// Its receive buffer was enlarged while it was not read.
    pub(super) has_headroom: bool,
    pub(super) origin: Box<Origin>,
    _lease: Lease,
}

pub(super) struct StreamSocket<'a> {
    pub(super) stream: &'a mut Stream,
    pub(super) buffer: &'a mut ReadBuffer,
    pub(super) has_error_event: bool,
}

impl Client {
    pub(super) fn new(stream: Stream, relay: TcpRelay, origin: Box<Origin>, lease: Lease) -> Self {
        let (staged, relayed_len, has_error_event, is_queued) = Default::default();
        Self {
            stream,
            relay,
            staged,
            relayed_len,
            has_error_event,
            is_queued,
            has_headroom: false,
            origin,
            _lease: lease,
        }
    }
}

impl ClientSocket for StreamSocket<'_> {
    #[inline]
    fn read(
        &mut self,
        limit: usize,
        mut handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>> {
        match self.stream.read(self.buffer, limit)? {
            Read::Data(data) => handle_data(data),
            Read::Blocked => {}
            Read::End => return Ok(Some(InputEnd::Finished)),
        }
        Ok(None)
    }

    fn is_writable(&self) -> bool {
        self.stream.is_writable()
    }

    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.stream.write_vectored(slices)
    }

    fn finish(&mut self) -> io::Result<bool> {
        self.stream.finish()
    }

    fn flush(&mut self) -> io::Result<bool> {
        self.stream.flush()
    }
}

impl TcpSocket for StreamSocket<'_> {
    fn is_readable(&self) -> bool {
        self.stream.is_readable()
    }

    fn check_error(&mut self) -> io::Result<()> {
        if mem::take(&mut self.has_error_event) { self.stream.check_error() } else { Ok(()) }
    }

    fn get_unacknowledged_len(&mut self) -> usize {
        self.stream.get_unacknowledged_len().unwrap_or(0)
    }
}
