//! Moves bytes between the holder and the sockets of its links.

use std::{collections::VecDeque, io};

use rustc_hash::FxHashMap;
use splice_proto::{
    budget::Reservation,
    frame::{LinkMessage, Message},
    holder::Holder,
    id::{Incarnation, LinkId},
    link::CloseReason,
    link_sharing::{CHANNEL_COUNT, ChannelInput, Channels, write_channel},
    replica_drop::{LinkStart, ReplicaDrop},
    tracked_map::TrackedMap,
};

use super::Socket;
use crate::{Context, Service};

/// Bytes read from one link in one turn, and encoded for it at a time.
const BATCH_BYTES: usize = 64 * 1024;

type SocketKeys = FxHashMap<LinkId, LinkId>;

pub(super) struct Links<K> {
    /// A socket is dirty from a readiness event until it has no input or output left.
    sockets: TrackedMap<LinkId, LinkSocket<K>>,
    /// The key in `sockets` of each open link. That is the id of the socket's first link.
    socket_keys: SocketKeys,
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
    gateway_name: String,
    channels: Channels,
    /// Indexed by channel.
    links: [Option<LinkId>; CHANNEL_COUNT],
    /// The start of an incomplete message.
    partial_input: Vec<u8>,
    /// The first messages have been read, or have shown whether they relay the drop of a replica.
    is_identified: bool,
    /// `partial_input` has whole messages.
    has_peeked_input: bool,
    /// Output that the socket did not accept.
    blocked_output: Vec<u8>,
    /// Whole messages, each batch with the sequence number of the checkpoint that covers it. The
    /// tunnel's log bounds them, because the gateway acknowledges no frame that is still here.
    held_output: VecDeque<(u64, Vec<u8>, Reservation)>,
}

impl<S: crate::Service, K: Socket> super::Instance<S, K> {
    /// Iterates over the sockets of the gateways' links.
    pub fn iter_link_sockets(&self) -> impl Iterator<Item = &K> {
        self.links.sockets.values().map(|socket| &socket.stream)
    }
}

impl<K: Socket> Links<K> {
    pub(super) fn new() -> Self {
        let (sockets, socket_keys, write_buffer) = Default::default();
        Self {
            sockets,
            socket_keys,
            write_buffer,
            is_gated: false,
            sequence: 0,
            released_sequence: 0,
        }
    }

    pub(super) fn insert(&mut self, link: LinkId, gateway_name: String, stream: K) {
        let socket = LinkSocket {
            stream,
            gateway_name,
            channels: Channels::for_instance(),
            links: [Some(link), None],
            partial_input: Vec::new(),
            is_identified: false,
            has_peeked_input: false,
            blocked_output: Vec::new(),
            held_output: VecDeque::new(),
        };
        self.sockets.insert(link, socket);
        self.socket_keys.insert(link, link);
    }

    /// Closes the link's socket, unless the link is only obsolete and shares it with another.
    pub(super) fn close_link(
        &mut self,
        link: LinkId,
        reason: CloseReason,
        holder: &mut Holder<u64>,
    ) {
        let Some(key) = self.socket_keys.remove(&link) else { return };
        let Some(socket) = self.sockets.get_mut(&key) else { return };
        let Some(channel) = socket.find_channel(link) else { return };
        socket.links[channel] = None;
        socket.channels.close_channel(channel);
        if reason != CloseReason::Obsolete || socket.links[1 - channel].is_none() {
            self.remove_socket(key, holder);
        }
    }

    pub(super) fn socket_mut(&mut self, link: LinkId) -> Option<&mut K> {
        self.sockets.get_mut(&link).map(|socket| &mut socket.stream)
    }

    pub(super) fn has_input(&self) -> bool {
        self.sockets.iter_dirty().any(|(_, socket)| socket.has_input())
    }

    pub(super) fn has_unidentified_input(&self) -> bool {
        self.is_gated
            && self.sockets.iter_dirty().any(|(_, it)| !it.is_identified && it.stream.is_readable())
    }

    /// While the gate is closed, reads the start of each new link without delivering it. Returns the
    /// drops that those links relay, each with its gateway.
    pub(super) fn peek_drops(&mut self, buffer: &mut K::Buffer) -> Vec<(Incarnation, ReplicaDrop)> {
        let mut drops = Vec::new();
        if self.is_gated {
            self.sockets.update_dirty(|_, socket| {
                drops.extend(socket.peek_drop(buffer));
                true
            });
        }
        drops
    }

    /// Reads one batch from each link and delivers its events.
    pub(super) fn read_input(
        &mut self,
        buffer: &mut K::Buffer,
        service: &mut impl Service,
        context: &mut Context,
    ) {
        let failed_keys = visit_dirty_sockets(&mut self.sockets, |key, socket| {
            if self.is_gated && !socket.is_identified {
                return Ok(true);
            }
            socket.read_input(key, &mut self.socket_keys, buffer, service, context).map(|()| true)
        });
        failed_keys.into_iter().for_each(|key| self.remove_socket(key, &mut context.holder));
    }

    /// Writes until each link has no output or a full socket.
    pub(super) fn write_output(&mut self, holder: &mut Holder<u64>) {
        if !self.is_gated {
            holder.links_with_output().for_each(|link| _ = self.find_socket(link));
        }
        let failed_keys = visit_dirty_sockets(&mut self.sockets, |_, socket| {
            let holder = (!self.is_gated).then_some(&mut *holder);
            let is_flushed =
                socket.write_output(&mut self.write_buffer, self.released_sequence, holder)?;
            Ok(!is_flushed || socket.has_input() || !socket.held_output.is_empty())
        });
        failed_keys.into_iter().for_each(|key| self.remove_socket(key, holder));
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
        let sequence = self.next_sequence();
        (self.is_gated, self.sequence) = (true, sequence);
        for link in holder.links_with_output().collect::<Vec<_>>() {
            let key = self.socket_keys.get(&link);
            let Some(socket) = key.and_then(|key| self.sockets.get_mut(key)) else { continue };
            while holder.has_output(link) {
                self.write_buffer.clear();
                socket.write_batch(&mut self.write_buffer, Some(holder));
                let output = self.write_buffer.clone();
                let mut reservation = holder.get_log_pool().create_reservation();
                reservation.grow(output.capacity());
                socket.held_output.push_back((sequence, output, reservation));
            }
        }
    }

    pub(super) fn release_output(&mut self, sequence: u64) {
        self.released_sequence = sequence;
    }

    pub(super) fn close_gate(&mut self) {
        self.is_gated = true;
    }

    pub(super) fn open_gate(&mut self) {
        (self.is_gated, self.released_sequence) = (false, self.sequence);
    }

    pub(super) fn send_keepalives(&mut self, links: &[LinkId]) {
        self.send_ungated(links, LinkMessage::Acknowledge(0));
    }

    /// Sends a message that passes the gate because it reveals nothing.
    pub(super) fn send_ungated(&mut self, links: &[LinkId], message: LinkMessage) {
        for &link in links {
            if let Some(socket) = self.find_socket(link)
                && let Some(channel) = socket.find_channel(link)
            {
                write_channel(channel, &mut socket.blocked_output, |output| {
                    Message::Link(message.clone()).encode(&[], output)
                });
            }
        }
    }

    /// Returns whether the gateway's host has acknowledged all output of `link` that may be sent.
    pub(super) fn is_output_acknowledged(&self, link: LinkId) -> bool {
        let socket = self.socket_keys.get(&link).and_then(|key| self.sockets.get(key));
        socket.is_some_and(|it| it.blocked_output.is_empty() && it.stream.is_output_acknowledged())
    }

    /// Marks the socket dirty.
    fn find_socket(&mut self, link: LinkId) -> Option<&mut LinkSocket<K>> {
        self.sockets.get_mut(self.socket_keys.get(&link)?)
    }

    fn remove_socket(&mut self, key: LinkId, holder: &mut Holder<u64>) {
        for link in self.sockets.remove(&key).into_iter().flat_map(|it| it.links).flatten() {
            self.socket_keys.remove(&link);
            holder.handle_link_closed(link);
        }
    }
}

/// `visit` returns whether a socket stays dirty. Returns the keys for which it failed.
fn visit_dirty_sockets<K>(
    sockets: &mut TrackedMap<LinkId, LinkSocket<K>>,
    mut visit: impl FnMut(LinkId, &mut LinkSocket<K>) -> io::Result<bool>,
) -> Vec<LinkId> {
    let mut failed_keys = Vec::new();
    sockets.update_dirty(|link, socket| {
        visit(link, socket).unwrap_or_else(|error| {
            tracing::debug!(%link, %error, "link closed");
            failed_keys.push(link);
            false
        })
    });
    failed_keys
}

impl<K: Socket> LinkSocket<K> {
    fn find_channel(&self, link: LinkId) -> Option<usize> {
        self.links.iter().position(|&it| it == Some(link))
    }

    fn has_input(&self) -> bool {
        self.has_peeked_input || self.stream.is_readable()
    }

    fn peek_drop(&mut self, buffer: &mut K::Buffer) -> Option<(Incarnation, ReplicaDrop)> {
        if self.is_identified || !self.stream.is_readable() {
            return None;
        }
        // `read_input` gets an error again, and closes the socket.
        let start = self.stream.read(buffer, BATCH_BYTES).map_or(LinkStart::Other, |input| {
            self.partial_input.extend_from_slice(input);
            LinkStart::decode(&self.partial_input)
        });
        self.is_identified = start != LinkStart::Incomplete;
        self.has_peeked_input = self.is_identified;
        let LinkStart::ReplicaDrop(gateway, replica_drop) = start else { return None };
        Some((gateway, replica_drop))
    }

    fn read_input(
        &mut self,
        key: LinkId,
        socket_keys: &mut SocketKeys,
        buffer: &mut K::Buffer,
        service: &mut impl Service,
        context: &mut Context,
    ) -> io::Result<()> {
        let mut input = &[][..];
        if !std::mem::take(&mut self.has_peeked_input) {
            if self.stream.is_readable() {
                input = self.stream.read(buffer, BATCH_BYTES)?;
            }
            if input.is_empty() {
                return Ok(());
            }
        }
        self.is_identified = true;
        let mut joined_input = std::mem::take(&mut self.partial_input);
        if !joined_input.is_empty() {
            joined_input.extend_from_slice(input);
            input = &joined_input;
        }
        context.detect_pause(context.read_clock());
        while let Some((channel, item)) = self.channels.poll_input(&mut input) {
            match item {
                ChannelInput::Messages(mut messages) => {
                    let link = *self.links[channel].get_or_insert_with(|| {
                        self.channels.open_channel(channel);
                        let link = context.holder.accept_link(self.gateway_name.clone());
                        socket_keys.insert(link, key);
                        link
                    });
                    context.dispatch_link_input(service, link, &mut messages);
                }
                ChannelInput::Closed => {
                    if let Some(link) = self.links[channel].take() {
                        socket_keys.remove(&link);
                        context.holder.handle_link_closed(link);
                    }
                    if self.links[1 - channel].is_none() {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                }
            }
        }
        self.partial_input = input.to_vec();
        Ok(())
    }

    /// Appends the channels' own messages, and with `holder` a batch of the links' output.
    fn write_batch(&mut self, output: &mut Vec<u8>, mut holder: Option<&mut Holder<u64>>) {
        self.channels.write_batch(output, BATCH_BYTES, |channel, output| {
            if let (Some(link), Some(holder)) = (self.links[channel], &mut holder)
                && holder.has_output(link)
            {
                holder.write_output(link, output, BATCH_BYTES);
            }
        });
    }

    /// Returns whether the kernel has all output that may be sent. That of `holder` follows the
    /// held output.
    fn write_output(
        &mut self,
        buffer: &mut Vec<u8>,
        released_sequence: u64,
        mut holder: Option<&mut Holder<u64>>,
    ) -> io::Result<bool> {
        while self.stream.is_writable() && self.stream.flush()? {
            buffer.clear();
            buffer.extend(std::mem::take(&mut self.blocked_output));
            while let Some((_, output, _)) = self.held_output.pop_front_if(|(sequence, ..)| {
                *sequence <= released_sequence && buffer.len() < BATCH_BYTES
            }) {
                buffer.extend(output);
            }
            // A channel's close must not pass that channel's held output.
            if buffer.is_empty() && self.held_output.is_empty() {
                self.write_batch(buffer, holder.as_deref_mut());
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
