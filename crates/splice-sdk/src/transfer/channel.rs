//! Carries records on the connection between two instances.
//!
//! A channel can change to a second connection at any byte. Each end begins its output there with the
//! offset at which it has left the first one. The accepting end writes first. The dialling end follows
//! once it has read up to that offset, so a connection that was never accepted changes nothing.

use std::{cmp::Ordering, io, mem};

use super::{
    Result,
    record::{Record, RecordReader, RecordWriter},
};
use crate::instance::Socket;

const OFFSET_BYTES: usize = size_of::<u64>();

pub(crate) struct Channel<K> {
    pub(crate) socket: K,
    pub(crate) written_bytes: u64,
    /// Set by each read or write of at least one byte.
    pub(super) has_progressed: bool,
    /// Set when `socket` is replaced.
    pub(crate) has_switched: bool,
    read_bytes: u64,
    reader: RecordReader,
    next: Option<NextConnection<K>>,
    /// The dialling end keeps it until the next change, because a close may discard bytes in flight.
    previous_socket: Option<K>,
    /// The rest of the offset that precedes the output on a new connection.
    unsent_offset: Vec<u8>,
}

struct NextConnection<K> {
    socket: K,
    is_accepted: bool,
    /// The peer's offset, and the bytes that arrived with it.
    input: Vec<u8>,
}

impl<K: Socket> NextConnection<K> {
    fn get_peer_offset(&self) -> Option<u64> {
        self.input.first_chunk().copied().map(u64::from_le_bytes)
    }

    fn read_peer_offset(&mut self, buffer: &mut K::Buffer) -> io::Result<()> {
        if self.get_peer_offset().is_none() {
            self.socket.flush()?;
            self.input.extend_from_slice(self.socket.read(buffer, usize::MAX)?);
        }
        Ok(())
    }
}

impl<K: Socket> Channel<K> {
    pub(crate) fn new(socket: K) -> Self {
        Self {
            socket,
            written_bytes: 0,
            has_progressed: false,
            has_switched: false,
            read_bytes: 0,
            reader: RecordReader::default(),
            next: None,
            previous_socket: None,
            unsent_offset: Vec::new(),
        }
    }

    pub(crate) fn is_switching(&self) -> bool {
        self.next.is_some()
    }

    /// Returns whether the next connection has input that `socket.is_readable()` does not show.
    pub(crate) fn has_switch_input(&self) -> bool {
        self.next
            .as_ref()
            .is_some_and(|it| it.socket.is_readable() && it.input.len() < OFFSET_BYTES)
    }

    /// Changes to `socket` once the peer has accepted it. An earlier error of `socket` only ends the attempt.
    pub(crate) fn dial_next_socket(&mut self, socket: K) {
        self.next = Some(NextConnection { socket, is_accepted: false, input: Vec::new() });
    }

    /// Writes all further output to `socket`, which the peer has dialled.
    pub(crate) fn accept_next_socket(&mut self, socket: K) -> &mut K {
        self.unsent_offset = self.written_bytes.to_le_bytes().into();
        let next = NextConnection { socket, is_accepted: true, input: Vec::new() };
        &mut self.next.insert(next).socket
    }

    pub(crate) fn iter_sockets_mut(&mut self) -> impl Iterator<Item = &mut K> {
        [&mut self.socket].into_iter().chain(self.next.as_mut().map(|next| &mut next.socket))
    }

    /// Reads from each socket once, and passes each completed record to `handle_record`.
    pub(crate) fn read_records(
        &mut self,
        buffer: &mut K::Buffer,
        mut handle_record: impl FnMut(Record<'_>) -> Result,
    ) -> Result {
        if let Some(next) = &mut self.next
            && let Err(error) = next.read_peer_offset(buffer)
        {
            if next.is_accepted {
                return Err(error.into());
            }
            tracing::warn!(%error, "cannot open the next connection");
            self.next = None;
        }
        if !self.is_socket_drained()? {
            let input = self.socket.read(buffer, usize::MAX)?;
            self.decode_input(input, &mut handle_record)?;
        }
        if self.is_socket_drained()?
            && self.socket.flush()?
            && let Some(NextConnection { socket, is_accepted, input }) = self.next.take()
        {
            let previous_socket = mem::replace(&mut self.socket, socket);
            self.has_switched = true;
            if !is_accepted {
                self.unsent_offset = self.written_bytes.to_le_bytes().into();
                self.previous_socket = Some(previous_socket);
            }
            self.decode_input(&input[OFFSET_BYTES..], &mut handle_record)?;
            self.write_offset()?;
        }
        Ok(())
    }

    /// Writes until `writer` is empty or the socket is full.
    pub(crate) fn write_records(&mut self, writer: &mut RecordWriter) -> Result {
        if !self.write_offset()? {
            return Ok(());
        }
        let is_drained = self.is_socket_drained()?;
        let socket = match &mut self.next {
            Some(next) if next.is_accepted => &mut next.socket,
            // Further output would delay the flush for which the change waits.
            _ if is_drained => return Ok(()),
            _ => &mut self.socket,
        };
        while socket.flush()? && !writer.peek_output().is_empty() {
            let written_bytes = socket.write(writer.peek_output())?;
            if written_bytes == 0 {
                break;
            }
            writer.advance(written_bytes);
            self.written_bytes += written_bytes as u64;
            self.has_progressed = true;
        }
        Ok(())
    }

    /// Returns whether records may follow.
    fn write_offset(&mut self) -> io::Result<bool> {
        if self.unsent_offset.is_empty() {
            return Ok(true);
        }
        if self.next.is_some() && !self.socket.flush()? {
            return Ok(false);
        }
        let socket = self.next.as_mut().map_or(&mut self.socket, |next| &mut next.socket);
        if socket.flush()? {
            let mut offset = mem::take(&mut self.unsent_offset);
            self.unsent_offset = offset.split_off(socket.write(&offset)?);
            socket.flush()?;
        }
        Ok(self.unsent_offset.is_empty())
    }

    /// Returns whether all further input arrives on the next connection.
    fn is_socket_drained(&self) -> io::Result<bool> {
        let Some(offset) = self.next.as_ref().and_then(NextConnection::get_peer_offset) else {
            return Ok(false);
        };
        match offset.cmp(&self.read_bytes) {
            Ordering::Less => Err(io::Error::other(format!(
                "the next connection continues at offset {offset}, but {} bytes are read",
                self.read_bytes
            ))),
            ordering => Ok(ordering.is_eq()),
        }
    }

    fn decode_input(
        &mut self,
        mut input: &[u8],
        handle_record: &mut impl FnMut(Record<'_>) -> Result,
    ) -> Result {
        self.has_progressed |= !input.is_empty();
        self.read_bytes += input.len() as u64;
        while let Some(record) = self.reader.read_record(&mut input)? {
            handle_record(record)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
