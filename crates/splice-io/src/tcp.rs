//! A TCP socket that tracks its readiness, to avoid system calls that would return `EAGAIN`.

use std::{
    io::{self, ErrorKind, IoSlice, Read as _, Write as _},
    mem,
};

use mio::{event::Event, net::TcpStream};
use socket2::SockRef;

use crate::{Read, ring::RingSocket};

/// `UIO_MAXIOV`: the kernel's limit on the slices of one write.
const MAX_SLICE_COUNT: usize = 1024;

pub(crate) struct Tcp {
    /// Declared first, so that its requests end before the socket is closed.
    pub(crate) ring: Option<RingSocket>,
    pub(crate) socket: TcpStream,
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// A short read no longer proves that the socket is drained, and no later event will report
    /// what remains: a FIN, an error, or the data behind an urgent mark.
    must_read_until_blocked: bool,
    /// Output that the socket has not accepted. It precedes every later write.
    pub(crate) unsent_output: Vec<u8>,
    /// Input that an earlier ring received. It precedes all other input.
    pub(crate) unread_input: Vec<u8>,
    /// The socket must stay on epoll, because its caller waits for its delivery or its end.
    is_closing: bool,
}

impl Tcp {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self {
            ring: None,
            unread_input: Vec::new(),
            is_closing: false,
            socket,
            is_readable: true,
            is_writable: true,
            must_read_until_blocked: false,
            unsent_output: Vec::new(),
        }
    }

    pub(crate) fn handle_event(&mut self, event: &Event) {
        self.must_read_until_blocked |=
            event.is_read_closed() || event.is_error() || event.is_priority();
        self.is_readable |= event.is_readable() || self.must_read_until_blocked;
        self.is_writable |= event.is_writable() || event.is_write_closed() || event.is_error();
    }

    pub(crate) fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<Read<'a>> {
        if !self.is_readable || buffer.is_empty() {
            return Ok(Read::Blocked);
        }
        if !self.unread_input.is_empty() {
            let read_len = self.unread_input.as_slice().read(buffer)?;
            remove_prefix(&mut self.unread_input, read_len);
            return Ok(Read::Data(&buffer[..read_len]));
        }
        if let Some(input) = self.ring.as_ref().map(|ring| ring.take_input(buffer))
            && input.read_len > 0
        {
            self.is_readable = !input.is_drained || self.must_read_until_blocked;
            return Ok(Read::Data(&buffer[..input.read_len]));
        }
        match retry_interrupted(|| self.socket.read(buffer))? {
            None => {
                self.is_readable = false;
                self.check_ring_error().map(|()| Read::Blocked)
            }
            Some(0) => self.check_ring_error().map(|()| Read::End),
            Some(read_len) => {
                // A short read drained the socket, and more data raises a new event.
                self.is_readable = read_len == buffer.len() || self.must_read_until_blocked;
                self.record_system_call(read_len, !self.is_readable);
                Ok(Read::Data(&buffer[..read_len]))
            }
        }
    }

    pub(crate) fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let total_len: usize = slices.iter().map(|slice| slice.len()).sum();
        let can_write = self.is_writable && (self.unsent_output.is_empty() || self.flush()?);
        if !can_write || total_len == 0 {
            return Ok(0);
        }
        match self.ring.as_ref().and_then(|ring| ring.queue_send(slices, total_len)) {
            Some(0) if !self.flush()? => Ok(0),
            Some(0) | None => self.send_slices(slices),
            Some(queued_len) => Ok(queued_len),
        }
    }

    /// Writes `data`, and retains what the socket does not accept.
    pub(crate) fn write_or_retain(&mut self, data: &[u8]) -> io::Result<()> {
        let written_len = self.write(&[IoSlice::new(data)])?;
        self.unsent_output.extend_from_slice(&data[written_len..]);
        Ok(())
    }

    /// Returns whether all output is in the kernel, or queued in the ring.
    #[inline]
    pub(crate) fn flush(&mut self) -> io::Result<bool> {
        if let Some(ring) = &self.ring {
            if !self.unsent_output.is_empty() {
                ring.stop_requests();
            }
            let remainder = ring.take_unsent_output()?;
            if !remainder.is_empty() {
                self.unsent_output.splice(..0, remainder);
            }
        }
        if !self.unsent_output.is_empty() {
            let output = mem::take(&mut self.unsent_output);
            let result = self.send_slices(&[IoSlice::new(&output)]);
            self.unsent_output = output;
            remove_prefix(&mut self.unsent_output, result?);
        }
        Ok(self.unsent_output.is_empty())
    }

    /// Passes the unsent output to the kernel, which sends it with the next write, or after about
    /// 200 ms. The next flush reports a failure.
    pub(crate) fn send_with_next_write(&mut self) {
        if self.ring.is_none() && !self.unsent_output.is_empty() {
            let flags = libc::MSG_MORE | libc::MSG_NOSIGNAL;
            let result = SockRef::from(&self.socket).send_with_flags(&self.unsent_output, flags);
            remove_prefix(&mut self.unsent_output, result.unwrap_or(0));
        }
    }

    /// Completes a queued write, and keeps the socket on epoll from now on.
    pub(crate) fn start_closing(&mut self) {
        self.is_closing = true;
        self.ring.iter().for_each(RingSocket::stop_requests);
    }

    pub(crate) fn check_ring_error(&self) -> io::Result<()> {
        self.ring.as_ref().map_or(Ok(()), RingSocket::check_error)
    }

    pub(crate) fn has_unread_input(&self) -> bool {
        !self.unread_input.is_empty()
            || self.ring.as_ref().is_some_and(RingSocket::has_input)
            || matches!(self.socket.peek(&mut [0]), Ok(1))
    }

    /// Returns all unread input and unsent output outside the kernel, after ending the requests.
    pub(crate) fn copy_buffers(&self) -> [Vec<u8>; 2] {
        let [input, output] = self.ring.as_ref().map(RingSocket::copy_buffers).unwrap_or_default();
        [[&self.unread_input[..], &input].concat(), [&output[..], &self.unsent_output].concat()]
    }

    fn record_system_call(&mut self, byte_count: usize, is_complete: bool) {
        if let Some(ring) = &mut self.ring {
            let needs_epoll = self.is_closing
                || self.must_read_until_blocked
                || !self.is_writable
                || !self.unsent_output.is_empty();
            ring.record_system_call(byte_count, is_complete && !needs_epoll);
        }
    }

    fn send_slices(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let slices = &slices[..slices.len().min(MAX_SLICE_COUNT)];
        let total_len: usize = slices.iter().map(|slice| slice.len()).sum();
        if !self.is_writable || total_len == 0 {
            return Ok(0);
        }
        let written_len = retry_interrupted(|| match slices {
            [slice] => self.socket.write(slice),
            _ => SockRef::from(&self.socket).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL),
        })?
        .unwrap_or(0);
        self.is_writable = written_len == total_len;
        self.record_system_call(written_len, self.is_writable);
        if !self.is_writable {
            // Only epoll reports when the socket has space again.
            self.ring.iter().for_each(RingSocket::stop_requests);
        }
        Ok(written_len)
    }
}

/// Removes `prefix_len` bytes from `buffer`, and frees its allocation if none remain.
pub(crate) fn remove_prefix(buffer: &mut Vec<u8>, prefix_len: usize) {
    if prefix_len == buffer.len() {
        *buffer = Vec::new();
    } else {
        buffer.drain(..prefix_len);
    }
}

/// Runs `operation` until no signal interrupts it. Returns `None` if it would block.
fn retry_interrupted(
    mut operation: impl FnMut() -> io::Result<usize>,
) -> io::Result<Option<usize>> {
    loop {
        match operation() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            result => return result.map(Some),
        }
    }
}
