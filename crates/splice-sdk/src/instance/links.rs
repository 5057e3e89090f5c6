//! Moves bytes between the holder and the sockets of its links.

use std::io;

use splice_proto::{holder::Holder, id::LinkId, tracked_map::TrackedMap};

use super::Socket;
use crate::{Context, Service};

/// Bytes read from one link in one turn, and encoded for it at a time.
const BATCH_BYTES: usize = 64 * 1024;

pub(super) struct Links<K> {
    /// A socket is dirty from a readiness event until it has no input or output left.
    sockets: TrackedMap<LinkId, LinkSocket<K>>,
    write_buffer: Vec<u8>,
}

struct LinkSocket<K> {
    stream: K,
    /// The start of an incomplete message.
    partial_input: Vec<u8>,
    /// Output that the socket did not accept.
    blocked_output: Vec<u8>,
}

impl<K: Socket> Links<K> {
    pub(super) fn new() -> Self {
        Self { sockets: TrackedMap::default(), write_buffer: Vec::new() }
    }

    pub(super) fn insert(&mut self, link: LinkId, stream: K) {
        let socket = LinkSocket { stream, partial_input: Vec::new(), blocked_output: Vec::new() };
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
        holder.links_with_output().for_each(|link| _ = self.sockets.get_mut(&link));
        let mut buffer = std::mem::take(&mut self.write_buffer);
        self.visit_dirty_sockets(|link, socket| {
            let result = socket.write_output(link, &mut buffer, holder);
            let is_flushed = result.inspect_err(|_| holder.handle_link_closed(link))?;
            Ok(!is_flushed || socket.stream.is_readable())
        });
        self.write_buffer = buffer;
        holder.end_turn();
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

    /// Returns whether the kernel has all output.
    fn write_output(
        &mut self,
        link: LinkId,
        buffer: &mut Vec<u8>,
        holder: &mut Holder<u64>,
    ) -> io::Result<bool> {
        while self.stream.is_writable() && self.stream.flush()? {
            if self.blocked_output.is_empty() && !holder.has_output(link) {
                return Ok(true);
            }
            buffer.clear();
            buffer.extend(std::mem::take(&mut self.blocked_output));
            if buffer.is_empty() {
                holder.write_output(link, buffer, BATCH_BYTES);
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
