//! The flows of a server in its own network namespace. They need no socket: datagrams enter through
//! a raw socket with the client's address, and replies leave through a netfilter queue.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    io,
    net::SocketAddr,
    os::fd::AsFd,
    time::Duration,
};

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
/// A poll that delivers nothing delays the next by one more interval for this many waiting datagrams.
const POLL_STEP_DATAGRAM_COUNT: usize = 1024;
/// A flow is paused after one waiting datagram, so only very many flows reach this. Further
/// datagrams are dropped, because a pause of all input would stop the TCP clients too.
const MAX_WAITING_BYTES: usize = 64 << 20;

pub(in crate::forward) struct NamespaceFlows {
    state: RelayState,
    address: SocketAddr,
    injector: Injector,
    replies: ReplyQueue,
    table: SocketTable,
    /// The server's sockets at the last query.
    server_sockets: Vec<SocketEntry>,
    /// The connected sockets by their peer, and under `None` the least space of all others.
    spaces: HashMap<Option<SocketAddr>, Space>,
    /// The keys of `spaces` for which a datagram waits.
    blocked_keys: HashSet<Option<SocketAddr>>,
    /// The datagrams that exceeded [`MAX_WAITING_BYTES`].
    dropped_count: u64,
    /// The server is frozen, or about to be.
    is_suspended: bool,
    buffer: Vec<u8>,
}

/// What a socket of the server can still take, at least.
#[derive(Clone, Copy)]
struct Space {
    free_bytes: usize,
    /// An empty socket takes a datagram of any size.
    is_empty: bool,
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
            spaces: HashMap::new(),
            blocked_keys: HashSet::new(),
            dropped_count: 0,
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
        let Some(flow) = self.find_addresses(context, id) else { return };
        self.state.players.record_input(id, flow.source);
        let size = estimate_kernel_size(data);
        if !self.is_suspended && self.reserve_space(flow, size, true) {
            return self.injector.inject_datagram(flow, data, Verdict::Deliver);
        }
        if self.state.waiting_bytes >= MAX_WAITING_BYTES {
            self.dropped_count += 1;
            if self.dropped_count.is_power_of_two() {
                tracing::warn!(
                    self.dropped_count,
                    "dropping datagrams, because the server does not read its UDP socket"
                );
            }
            return;
        }
        if self.state.waiting_datagrams.is_empty() && !self.is_suspended {
            context.set_timer(FIRST_UDP_KEY.into(), SPACE_POLL_INTERVAL);
        }
        self.state.waiting_bytes += size;
        self.state.waiting_datagrams.push_back((id, flow, data.to_vec().into()));
        context.set_client_paused(id.into(), true);
    }

    /// Passes on the server's replies, and the waiting datagrams for which it has space.
    pub(super) fn advance_flows(&mut self, context: &mut Context) {
        let has_more_replies = !self.relay_replies(context, MAX_TURN_REPLY_COUNT);
        if self.is_suspended {
            return;
        }
        self.blocked_keys.clear();
        let mut datagrams = std::mem::take(&mut self.state.waiting_datagrams);
        let previous_count = datagrams.len();
        if !datagrams.is_empty() {
            // No query may follow a blocked datagram, or a later one could overtake it.
            self.query_sockets();
        }
        datagrams.retain(|(id, flow, data)| {
            let size = estimate_kernel_size(data);
            let has_space = self.reserve_space(*flow, size, false);
            if has_space {
                self.state.waiting_bytes -= size;
                self.injector.inject_datagram(*flow, data, Verdict::Deliver);
                context.set_client_paused((*id).into(), false);
            }
            !has_space
        });
        self.state.waiting_datagrams = datagrams;
        if has_more_replies || !self.state.waiting_datagrams.is_empty() {
            let is_stalled = self.state.waiting_datagrams.len() == previous_count;
            let step_count = if is_stalled { previous_count / POLL_STEP_DATAGRAM_COUNT } else { 0 };
            let interval = SPACE_POLL_INTERVAL * (1 + step_count as u32);
            let delay = if has_more_replies { Duration::ZERO } else { interval };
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
    fn find_addresses(&mut self, context: &Context, id: ConnectionId) -> Option<Flow> {
        let (origin @ (client, port), flow) = *self.state.flows.get(&id)?;
        if flow.is_some() {
            return flow;
        }
        if self.server_sockets.is_empty() {
            self.query_sockets();
        }
        let (source_ip, destination_ip) =
            select_addresses(client, &self.server_sockets, Some(self.address.ip()))?;
        let get_public_address = |id| context.connection_info(id).map(|info| info.public_address);
        let (source, now) = ((source_ip, port).into(), context.now());
        let source = self.state.players.add_flow(id, origin, source, get_public_address, now);
        let flow = Flow { source, destination: (destination_ip, self.address.port()).into() };
        self.state.flows.insert(id, (origin, Some(flow)));
        Some(flow)
    }

    /// Returns whether the socket that gets `flow` has `size` free bytes and no waiting datagram,
    /// and counts the bytes as used.
    fn reserve_space(&mut self, flow: Flow, size: usize, may_query: bool) -> bool {
        let key = self.get_space_key(flow);
        if self.blocked_keys.contains(&key) {
            return false;
        }
        match self.spaces.get_mut(&key) {
            Some(space) if space.free_bytes >= size || space.is_empty => {
                *space =
                    Space { free_bytes: space.free_bytes.saturating_sub(size), is_empty: false };
                true
            }
            _ if may_query => {
                self.query_sockets();
                self.reserve_space(flow, size, false)
            }
            Some(_) => {
                self.blocked_keys.insert(key);
                false
            }
            // The server has no socket for it, so the kernel drops it.
            None => true,
        }
    }

    fn get_space_key(&self, flow: Flow) -> Option<SocketAddr> {
        Some(flow.source).filter(|&source| self.spaces.contains_key(&Some(source)))
    }

    fn query_sockets(&mut self) {
        self.server_sockets = self.table.list_udp_sockets(self.address.port()).unwrap_or_default();
        self.spaces.clear();
        for SocketEntry { peer_address: peer, queued_bytes, buffer_bytes, .. } in
            &self.server_sockets
        {
            // The last eighth is for other senders, and for a target whose kernel counts more.
            let free_bytes = (buffer_bytes / 8 * 7).saturating_sub(*queued_bytes) as usize;
            let key = (peer.port() != 0).then(|| (peer.ip().to_canonical(), peer.port()).into());
            let space = self.spaces.entry(key).or_insert(Space { free_bytes, is_empty: true });
            space.free_bytes = space.free_bytes.min(free_bytes);
            space.is_empty &= *queued_bytes == 0;
        }
        let flows = self.state.waiting_datagrams.iter().map(|(_, flow, _)| *flow);
        self.blocked_keys = flows.map(|flow| self.get_space_key(flow)).collect();
    }
}

/// Returns an upper bound of what the kernel charges a socket for `data`. It rounds allocations up
/// to a power of two.
fn estimate_kernel_size(data: &[u8]) -> usize {
    2 * data.len() + 1280
}
