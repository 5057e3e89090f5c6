//! Moves bytes between the holder and the sockets of its links.

use std::{collections::VecDeque, io};

use splice_proto::{
    budget::Reservation,
    frame::{LinkMessage, Message},
    holder::Holder,
    id::LinkId,
    tracked_map::TrackedMap,
};

use super::Socket;
use crate::{Context, Service};

/// Bytes read from one link in one turn, and encoded for it at a time.
const BATCH_BYTES: usize = 64 * 1024;

pub(super) struct Links<K> {
    /// A socket is dirty from a readiness event until it has no input or output left.
    sockets: TrackedMap<LinkId, LinkSocket<K>>,
    write_buffer: Vec<u8>,
    /// Output leaves the holder only through [`Self::hold_output`].
    is_gated: bool,
    /// The sequence number of the last checkpoint, of any replica.
    sequence: u64,
    /// Held output up to this sequence number may be sent.
    released_sequence: u64,
}

struct LinkSocket<K> {
    stream: K,
    /// The start of an incomplete message.
    partial_input: Vec<u8>,
    /// Output that the socket did not accept.
    blocked_output: Vec<u8>,
    /// Whole messages, each batch with the sequence number of the checkpoint that covers it. The
    /// tunnel's log bounds them, because the gateway acknowledges no frame that is still here.
    held_output: VecDeque<(u64, Vec<u8>, Reservation)>,
}

impl<K: Socket> Links<K> {
    pub(super) fn new() -> Self {
        let (sockets, write_buffer) = Default::default();
        Self { sockets, write_buffer, is_gated: false, sequence: 0, released_sequence: 0 }
    }

    pub(super) fn insert(&mut self, link: LinkId, stream: K) {
        let (partial_input, blocked_output, held_output) = Default::default();
        let socket = LinkSocket { stream, partial_input, blocked_output, held_output };
        self.sockets.insert(link, socket);
    }

    pub(super) fn remove(&mut self, link: LinkId) {
        self.sockets.remove(&link);
    }

    pub(super) fn socket_mut(&mut self, link: LinkId) -> Option<&mut K> {
        self.sockets.get_mut(&link).map(|socket| &mut socket.stream)
    }

    pub(super) fn has_input(&self) -> bool {
        self.sockets.iter_dirty().any(|(_, socket)| socket.stream.is_readable())
    }

    /// Reads one batch from each link and delivers its events.
    pub(super) fn read_input(
        &mut self,
        buffer: &mut K::Buffer,
        service: &mut impl Service,
        context: &mut Context,
    ) {
        self.visit_dirty_sockets(|link, socket| {
            let result = socket.read_input(link, buffer, service, context);
            result.map(|()| true).inspect_err(|_| context.holder.handle_link_closed(link))
        });
    }

    /// Writes until each link has no output or a full socket.
    pub(super) fn write_output(&mut self, holder: &mut Holder<u64>) {
        let (is_gated, released_sequence) = (self.is_gated, self.released_sequence);
        if !is_gated {
            holder.links_with_output().for_each(|link| _ = self.sockets.get_mut(&link));
        }
        let mut buffer = std::mem::take(&mut self.write_buffer);
        self.visit_dirty_sockets(|link, socket| {
            let result = socket.write_output(&mut buffer, released_sequence, |output| {
                if !is_gated && holder.has_output(link) {
                    holder.write_output(link, output, BATCH_BYTES);
                }
            });
            let is_flushed = result.inspect_err(|_| holder.handle_link_closed(link))?;
            Ok(!is_flushed || socket.stream.is_readable() || !socket.held_output.is_empty())
        });
        self.write_buffer = buffer;
        holder.end_turn();
    }

    pub(super) fn is_gated(&self) -> bool {
        self.is_gated
    }

    pub(super) fn next_sequence(&self) -> u64 {
        self.sequence + 1
    }

    /// Closes the gate, and holds all output that is due until the checkpoint of
    /// [`Self::next_sequence`], which was just taken, is acknowledged.
    ///
    /// Holding bytes instead of log positions covers every message, whatever it reveals.
    pub(super) fn hold_output(&mut self, holder: &mut Holder<u64>) {
        (self.is_gated, self.sequence) = (true, self.next_sequence());
        for link in holder.links_with_output().collect::<Vec<_>>() {
            let Some(socket) = self.sockets.get_mut(&link) else { continue };
            while holder.has_output(link) {
                let mut output = Vec::new();
                holder.write_output(link, &mut output, BATCH_BYTES);
                let mut reservation = holder.get_log_pool().create_reservation();
                reservation.grow(output.capacity());
                socket.held_output.push_back((self.sequence, output, reservation));
            }
        }
    }

    pub(super) fn release_output(&mut self, sequence: u64) {
        self.released_sequence = sequence;
    }

    pub(super) fn open_gate(&mut self) {
        (self.is_gated, self.released_sequence) = (false, self.sequence);
    }

    /// Sends a message that passes the gate because it reveals nothing.
    pub(super) fn send_keepalives(&mut self, links: &[LinkId]) {
        for link in links {
            if let Some(socket) = self.sockets.get_mut(link) {
                Message::Link(LinkMessage::Acknowledge(0)).encode(&[], &mut socket.blocked_output);
            }
        }
    }

    /// `visit` returns whether a socket stays dirty. An error closes the socket.
    fn visit_dirty_sockets(
        &mut self,
        mut visit: impl FnMut(LinkId, &mut LinkSocket<K>) -> io::Result<bool>,
    ) {
        let mut failed_links = Vec::new();
        self.sockets.update_dirty(|link, socket| {
            visit(link, socket).unwrap_or_else(|error| {
                tracing::debug!(%link, %error, "link closed");
                failed_links.push(link);
                false
            })
        });
        failed_links.into_iter().for_each(|link| self.remove(link));
    }
}

impl<K: Socket> LinkSocket<K> {
    fn read_input(
        &mut self,
        link: LinkId,
        buffer: &mut K::Buffer,
        service: &mut impl Service,
        context: &mut Context,
    ) -> io::Result<()> {
        if !self.stream.is_readable() {
            return Ok(());
        }
        let mut input = self.stream.read(buffer, BATCH_BYTES)?;
        if input.is_empty() {
            return Ok(());
        }
        let mut joined_input = std::mem::take(&mut self.partial_input);
        if !joined_input.is_empty() {
            joined_input.extend_from_slice(input);
            input = &joined_input;
        }
        context.detect_pause(context.read_clock());
        context.dispatch_link_input(service, link, &mut input);
        self.partial_input = input.to_vec();
        Ok(())
    }

    /// Returns whether the kernel has all output that may be sent. `write_new_output` appends what
    /// follows the held output.
    fn write_output(
        &mut self,
        buffer: &mut Vec<u8>,
        released_sequence: u64,
        mut write_new_output: impl FnMut(&mut Vec<u8>),
    ) -> io::Result<bool> {
        while self.stream.is_writable() && self.stream.flush()? {
            buffer.clear();
            buffer.extend(std::mem::take(&mut self.blocked_output));
            while let Some((_, output, _)) = self.held_output.pop_front_if(|(sequence, ..)| {
                *sequence <= released_sequence && buffer.len() < BATCH_BYTES
            }) {
                buffer.extend(output);
            }
            if buffer.is_empty() {
                write_new_output(buffer);
            }
            if buffer.is_empty() {
                return Ok(true);
            }
            let written_bytes = self.stream.write(buffer)?;
            self.blocked_output = buffer[written_bytes..].to_vec();
            if written_bytes == 0 {
                break;
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests;
