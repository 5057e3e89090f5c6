//! A TCP socket that tracks its readiness, to avoid system calls that would return `EAGAIN`.

use std::io::{self, ErrorKind, IoSlice, Read as _, Write as _};

use mio::{event::Event, net::TcpStream};
use socket2::SockRef;

use crate::Read;

/// `UIO_MAXIOV`: the kernel's limit on the slices of one write.
const MAX_SLICE_COUNT: usize = 1024;

pub(crate) struct Tcp {
    pub(crate) socket: TcpStream,
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// A short read no longer proves that the socket is drained, and no later event will report
    /// what remains: a FIN, an error, or the data behind an urgent mark.
    must_read_until_blocked: bool,
    /// Output that the socket has not accepted. It precedes every later write.
    pub(crate) unsent_output: Vec<u8>,
}

impl Tcp {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self {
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
        match retry_interrupted(|| self.socket.read(buffer))? {
            None => {
                self.is_readable = false;
                Ok(Read::Blocked)
            }
            Some(0) => Ok(Read::End),
            Some(read_len) => {
                // A short read drained the socket, and more data raises a new event.
                self.is_readable = read_len == buffer.len() || self.must_read_until_blocked;
                Ok(Read::Data(&buffer[..read_len]))
            }
        }
    }

    pub(crate) fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        if self.flush()? { self.send_slices(slices) } else { Ok(0) }
    }

    /// Writes `data`, and retains what the socket does not accept.
    pub(crate) fn write_or_retain(&mut self, data: &[u8]) -> io::Result<()> {
        let written_len = self.write(&[IoSlice::new(data)])?;
        self.unsent_output.extend_from_slice(&data[written_len..]);
        Ok(())
    }

    /// Returns whether the kernel has all output.
    #[inline]
    pub(crate) fn flush(&mut self) -> io::Result<bool> {
        if !self.unsent_output.is_empty() {
            let output = std::mem::take(&mut self.unsent_output);
            let result = self.send_slices(&[IoSlice::new(&output)]);
            self.unsent_output = output;
            remove_prefix(&mut self.unsent_output, result?);
        }
        Ok(self.unsent_output.is_empty())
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
