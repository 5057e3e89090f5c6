//! The flows of a server in its own network namespace. They need no socket: datagrams enter through
//! a raw socket with the client's address, and replies leave through a netfilter queue.

use std::{collections::VecDeque, io, net::SocketAddr, os::fd::AsFd, time::Duration};

use anyhow::{Context as _, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_namespace::{
    SocketFactory,
    network::{ReplyQueue, Verdict},
};
use splice_sdk::{ConnectionId, Context};

use super::{
    FIRST_UDP_KEY,
    players::{Origin, Players, Recipient},
};
use crate::{
    forward::{Client, select_addresses},
    network::{
        Flow, Injector, parse_packet,
        socket_table::{SocketEntry, SocketTable},
    },
};

/// Nothing reports that the server has read its socket.
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_TURN_REPLY_COUNT: usize = 1024;
/// A flow is paused after one waiting datagram, so only very many flows reach this.
const MAX_WAITING_BYTES: usize = 8 << 20;

pub(in crate::forward) struct NamespaceFlows {
    state: RelayState,
    address: SocketAddr,
    injector: Injector,
    replies: ReplyQueue,
    table: SocketTable,
    /// The server's sockets at the last query.
    server_sockets: Vec<SocketEntry>,
    /// What each of those can still take, at least.
    free_bytes: usize,
    /// The server is frozen, or about to be.
    is_suspended: bool,
    buffer: Vec<u8>,
}

/// What moves with the server.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::forward) struct RelayState {
    /// Each with its addresses in the namespace, from its first datagram on.
    flows: FxHashMap<ConnectionId, (Origin, Option<Flow>)>,
    players: Players,
    /// Datagrams that would overflow the server's socket, as those of a move's pause can.
    waiting_datagrams: VecDeque<(ConnectionId, Flow, ByteBuf)>,
    waiting_bytes: usize,
}

impl NamespaceFlows {
    pub fn open(
        context: &mut Context,
        address: SocketAddr,
        sockets: &SocketFactory,
        state: RelayState,
    ) -> Result<Self> {
        let replies = ReplyQueue::open(sockets, address.port()).with_context(|| {
            format!("cannot intercept the replies of UDP port {}", address.port())
        })?;
        context.register_io(replies.as_fd(), FIRST_UDP_KEY)?;
        Ok(Self {
            state,
            address,
            injector: Injector::new(sockets),
            replies,
            table: SocketTable::open(Some(sockets))?,
            server_sockets: Vec::new(),
            free_bytes: 0,
            is_suspended: !context.is_active(),
            buffer: Vec::new(),
        })
    }

    pub fn state(&self) -> &RelayState {
        &self.state
    }

    pub(super) fn open_flow(&mut self, id: ConnectionId, client: Client, port: u16) {
        self.state.flows.insert(id, ((client, port), None));
    }

    pub(super) fn close_flow(&mut self, context: &Context, id: ConnectionId) {
        if let Some((_, Some(flow))) = self.state.flows.remove(&id) {
            self.state.players.remove_flow(id, flow.source, context.now());
        }
    }

    pub(super) fn relay_datagram(&mut self, context: &mut Context, id: ConnectionId, data: &[u8]) {
        let Some(flow) = self.find_addresses(id) else { return };
        self.state.players.record_input(id, flow.source);
        let size = estimate_kernel_size(data);
        if self.state.waiting_datagrams.is_empty() && self.reserve_space(size) {
            self.injector.inject_datagram(flow, data, Verdict::Deliver);
        } else if self.state.waiting_bytes + size <= MAX_WAITING_BYTES {
            if self.state.waiting_datagrams.is_empty() && !self.is_suspended {
                context.set_timer(FIRST_UDP_KEY.into(), SPACE_POLL_INTERVAL);
            }
            self.state.waiting_bytes += size;
            self.state.waiting_datagrams.push_back((id, flow, data.to_vec().into()));
            context.set_client_paused(id.into(), true);
        }
    }

    /// Passes on the server's replies, and the waiting datagrams for which it has space.
    pub(super) fn advance_flows(&mut self, context: &mut Context) {
        let has_more_replies = !self.relay_replies(context, MAX_TURN_REPLY_COUNT);
        if self.is_suspended {
            return;
        }
        while let Some((_, _, data)) = self.state.waiting_datagrams.front()
            && let size = estimate_kernel_size(data)
            && self.reserve_space(size)
            && let Some((id, flow, data)) = self.state.waiting_datagrams.pop_front()
        {
            self.state.waiting_bytes -= size;
            self.injector.inject_datagram(flow, &data, Verdict::Deliver);
            context.set_client_paused(id.into(), false);
        }
        if has_more_replies || !self.state.waiting_datagrams.is_empty() {
            let delay = if has_more_replies { Duration::ZERO } else { SPACE_POLL_INTERVAL };
            context.set_timer(FIRST_UDP_KEY.into(), delay);
        }
    }

    /// Sends the server nothing more, because its image would lack that.
    pub fn suspend_input(&mut self) {
        self.is_suspended = true;
    }

    /// Logs all that the frozen server has sent, so that the checkpoint has it.
    pub fn finish_replies(&mut self, context: &mut Context) {
        self.relay_replies(context, usize::MAX);
    }

    pub fn resume_flows(&mut self, context: &mut Context) {
        self.is_suspended = false;
        if context.is_active() {
            self.advance_flows(context);
        }
    }

    /// Returns whether the queue is empty.
    fn relay_replies(&mut self, context: &mut Context, max_count: usize) -> bool {
        let mut relay_reply = || -> io::Result<()> {
            let packet = self.replies.receive_packet(&mut self.buffer)?;
            let Some((flow, Some(payload))) = parse_packet(packet) else { return Ok(()) };
            match self.state.players.find_recipient(flow.destination, context.now()) {
                Recipient::Flow(id) => _ = context.send_datagram(id, payload),
                Recipient::FormerPlayer => {}
                Recipient::Other => self.replies.release_last_packet()?,
            }
            Ok(())
        };
        let error = (0..max_count).find_map(|_| relay_reply().err());
        let is_empty = error.as_ref().is_some_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        if let Some(error) = self.replies.discard_packets().err().or(error.filter(|_| !is_empty)) {
            tracing::warn!(%error, "cannot relay a datagram of the server");
        }
        is_empty
    }

    /// Returns `None` while the server has no UDP socket on its port.
    fn find_addresses(&mut self, id: ConnectionId) -> Option<Flow> {
        let (origin @ (client, port), flow) = *self.state.flows.get(&id)?;
        if flow.is_some() {
            return flow;
        }
        if self.server_sockets.is_empty() {
            self.query_sockets();
        }
        let (source_ip, destination_ip) =
            select_addresses(client, &self.server_sockets, Some(self.address.ip()))?;
        let source = self.state.players.add_flow(id, origin, (source_ip, port).into());
        let flow = Flow { source, destination: (destination_ip, self.address.port()).into() };
        self.state.flows.insert(id, (origin, Some(flow)));
        Some(flow)
    }

    /// Returns whether the server's socket has `size` free bytes, and counts them as used.
    fn reserve_space(&mut self, size: usize) -> bool {
        if self.is_suspended {
            return false;
        }
        if self.free_bytes < size {
            self.query_sockets();
        }
        // An empty socket takes a datagram of any size.
        let has_space =
            self.free_bytes >= size || self.server_sockets.iter().all(|it| it.queued_bytes == 0);
        self.free_bytes = self.free_bytes.saturating_sub(size);
        has_space
    }

    fn query_sockets(&mut self) {
        self.server_sockets = self.table.list_udp_sockets(self.address.port()).unwrap_or_default();
        // The last eighth is for other senders, and for a target whose kernel counts more.
        let get_free_bytes =
            |it: &SocketEntry| (it.buffer_bytes / 8 * 7).saturating_sub(it.queued_bytes) as usize;
        self.free_bytes = self.server_sockets.iter().map(get_free_bytes).min().unwrap_or(0);
    }
}

/// Returns an upper bound of what the kernel charges a socket for `data`. It rounds allocations up
/// to a power of two.
fn estimate_kernel_size(data: &[u8]) -> usize {
    2 * data.len() + 1280
}
