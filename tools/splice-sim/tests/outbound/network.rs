//! TCP connections with small queues, which report only edges, as epoll does.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, ErrorKind, Read},
    net::SocketAddr,
};

use rand::{RngExt, rngs::SmallRng};
use splice_proto::outbound::{GatewayContact, Keepalive, Network, SessionId, SocketKey};

pub const QUEUE_BYTES: usize = 3000;
/// Connections to it are refused.
pub const CLOSED_PORT: u16 = 1;

/// The index of a socket. The two ends of a connection differ in the lowest bit.
pub type SocketIndex = usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Host(usize),
    Gateway(usize),
    /// A leg between two gateways. Nothing reaches or leaves it.
    Transit,
    Destination,
}

pub struct Socket {
    pub machine: Machine,
    pub send_queue: VecDeque<u8>,
    pub receive_queue: VecDeque<u8>,
    pub is_fin_sent: bool,
    pub is_fin_received: bool,
    pub error: Option<ErrorKind>,
    pub is_closed: bool,
    is_connected: bool,
    /// The peer gets this error as soon as a packet reaches it.
    pending_error: Option<ErrorKind>,
}

/// A handshake that has not arrived.
pub struct Dial {
    pub socket: SocketIndex,
    pub address: SocketAddr,
}

pub struct Internet {
    pub random: SmallRng,
    pub sockets: Vec<Socket>,
    pub dials: Vec<Dial>,
    /// The sockets whose readiness has changed.
    pub events: BTreeSet<SocketIndex>,
    pub isolated_machines: BTreeSet<Machine>,
    open_connections: BTreeSet<SocketIndex>,
}

/// One process's sockets.
pub struct ProcessNetwork<'a> {
    pub internet: &'a mut Internet,
    pub machine: Machine,
    pub table: &'a mut BTreeMap<SocketKey, SocketIndex>,
}

impl Internet {
    pub fn new(random: SmallRng) -> Self {
        let (sockets, dials, events, isolated_machines, open_connections) = Default::default();
        Self { random, sockets, dials, events, isolated_machines, open_connections }
    }

    /// Returns the socket of `machines[0]`.
    pub fn create_connection(&mut self, machines: [Machine; 2], is_connected: bool) -> SocketIndex {
        self.open_connections.insert(self.sockets.len());
        self.sockets.extend(machines.map(|machine| Socket {
            machine,
            send_queue: VecDeque::new(),
            receive_queue: VecDeque::new(),
            is_fin_sent: false,
            is_fin_received: false,
            error: None,
            is_closed: false,
            is_connected,
            pending_error: None,
        }));
        self.sockets.len() - 2
    }

    /// Returns the dials whose SYN arrives now.
    pub fn take_arrived_dials(&mut self) -> Vec<Dial> {
        let dials = std::mem::take(&mut self.dials).into_iter();
        let dials = Vec::from_iter(dials.filter(|it| !self.sockets[it.socket].is_closed));
        let arrived;
        (arrived, self.dials) = dials
            .into_iter()
            .partition(|it| self.is_reachable(it.socket) && self.random.random_bool(0.3));
        arrived
    }

    pub fn answer_dial(&mut self, index: SocketIndex, is_accepted: bool) {
        self.sockets[index].is_connected = is_accepted;
        self.sockets[index ^ 1].is_connected = is_accepted;
        self.sockets[index].error = (!is_accepted).then_some(ErrorKind::ConnectionRefused);
        self.sockets[index ^ 1].is_closed = !is_accepted;
        self.events.insert(index);
    }

    /// Delivers a random part of each send queue.
    pub fn deliver_packets(&mut self) {
        for index in Vec::from_iter(self.open_connections.iter().flat_map(|&it| [it, it ^ 1])) {
            if self.is_reachable(index) && self.random.random_bool(0.7) {
                self.deliver_from(index);
            }
        }
        let sockets = &self.sockets;
        self.open_connections.retain(|&it| !(sockets[it].is_closed && sockets[it ^ 1].is_closed));
    }

    pub fn read(&mut self, index: SocketIndex, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let socket = &mut self.sockets[index];
        match socket.error {
            _ if !socket.receive_queue.is_empty() => {
                Ok(Some(socket.receive_queue.read(buffer)?).filter(|&count| count > 0))
            }
            Some(kind) => Err(kind.into()),
            None => Ok((socket.is_fin_received && !buffer.is_empty()).then_some(0)),
        }
    }

    pub fn write(&mut self, index: SocketIndex, data: &[u8]) -> io::Result<usize> {
        let socket = &mut self.sockets[index];
        socket.error.map_or(Ok(()), Err)?;
        assert!(data.is_empty() || !socket.is_fin_sent, "a write follows the FIN");
        let byte_count = data.len().min(QUEUE_BYTES.saturating_sub(socket.send_queue.len()));
        socket.send_queue.extend(&data[..byte_count]);
        Ok(byte_count)
    }

    pub fn close(&mut self, index: SocketIndex, is_clean: bool) {
        let socket = &mut self.sockets[index];
        if is_clean && socket.receive_queue.is_empty() {
            socket.is_fin_sent = true;
        } else {
            (socket.send_queue, socket.pending_error) =
                (VecDeque::new(), Some(ErrorKind::ConnectionReset));
        }
        socket.is_closed = true;
    }

    /// Resets both ends, as a middlebox does.
    pub fn break_connection(&mut self, index: SocketIndex) {
        for index in [index, index ^ 1] {
            self.fail_socket(index, ErrorKind::ConnectionReset);
        }
    }

    fn is_reachable(&self, index: SocketIndex) -> bool {
        let machines = [index, index ^ 1].map(|it| self.sockets[it].machine);
        let is_isolated = |it| it == &Machine::Transit || self.isolated_machines.contains(it);
        machines[0] == machines[1] || !machines.iter().any(is_isolated)
    }

    fn deliver_from(&mut self, index: SocketIndex) {
        let [sender, receiver] = self.sockets.get_disjoint_mut([index, index ^ 1]).unwrap();
        if !sender.is_connected || sender.error.is_some() {
            return;
        }
        if let Some(kind) = sender.pending_error.take() {
            sender.error = Some(kind);
            return self.fail_socket(index ^ 1, kind);
        }
        if receiver.is_closed && !sender.send_queue.is_empty() {
            receiver.pending_error.get_or_insert(ErrorKind::ConnectionReset);
            return;
        }
        let space = QUEUE_BYTES.saturating_sub(receiver.receive_queue.len());
        let byte_count =
            sender.send_queue.len().min(space).min(self.random.random_range(1..QUEUE_BYTES));
        // Only a writer that has found the queue full gets an event.
        self.events
            .extend((byte_count > 0 && sender.send_queue.len() >= QUEUE_BYTES).then_some(index));
        receiver.receive_queue.extend(sender.send_queue.drain(..byte_count));
        let has_fin =
            sender.is_fin_sent && sender.send_queue.is_empty() && !receiver.is_fin_received;
        receiver.is_fin_received |= has_fin;
        self.events.extend((byte_count > 0 || has_fin).then_some(index ^ 1));
    }

    fn fail_socket(&mut self, index: SocketIndex, kind: ErrorKind) {
        let socket = &mut self.sockets[index];
        socket.error.get_or_insert(if socket.is_fin_received {
            ErrorKind::BrokenPipe
        } else {
            kind
        });
        socket.send_queue.clear();
        self.events.insert(index);
    }
}

impl ProcessNetwork<'_> {
    fn start_dial(&mut self, key: SocketKey, peer: Machine, address: SocketAddr) -> io::Result<()> {
        let socket = self.internet.create_connection([self.machine, peer], false);
        assert_eq!(self.table.insert(key, socket), None, "{key:?} is in use");
        self.internet.dials.push(Dial { socket, address });
        Ok(())
    }
}

impl Network for ProcessNetwork<'_> {
    fn connect(&mut self, key: SocketKey, destination: SocketAddr) -> io::Result<()> {
        self.start_dial(key, Machine::Destination, destination)
    }

    fn dial_gateway(&mut self, key: SocketKey, gateway: &GatewayContact) -> io::Result<()> {
        self.start_dial(key, Machine::Gateway(gateway.address.port().into()), gateway.address)
    }

    fn poll_connected(&mut self, key: SocketKey) -> io::Result<bool> {
        let socket = &self.internet.sockets[self.table[&key]];
        socket.error.map_or(Ok(socket.is_connected), |kind| Err(kind.into()))
    }

    fn read(&mut self, key: SocketKey, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        self.internet.read(self.table[&key], buffer)
    }

    fn write(&mut self, key: SocketKey, data: &[u8]) -> io::Result<usize> {
        self.internet.write(self.table[&key], data)
    }

    fn finish(&mut self, key: SocketKey) -> io::Result<()> {
        self.internet.sockets[self.table[&key]].is_fin_sent = true;
        Ok(())
    }

    fn count_unacknowledged_bytes(&mut self, key: SocketKey) -> usize {
        let Some(&index) = self.table.get(&key) else { return 0 };
        let [socket, peer] = [index, index ^ 1].map(|it| &self.internet.sockets[it]);
        socket.send_queue.len() + usize::from(socket.is_fin_sent && !peer.is_fin_received)
    }

    fn set_keepalive(&mut self, _: SocketKey, _: Keepalive) {}

    fn rename(&mut self, key: SocketKey, new_key: SocketKey) {
        let index = self.table.remove(&key).unwrap();
        assert_eq!(self.table.insert(new_key, index), None, "{new_key:?} is in use");
    }

    fn close(&mut self, key: SocketKey, is_clean: bool) {
        if let Some(index) = self.table.remove(&key) {
            self.internet.close(index, is_clean);
        }
    }

    fn draw_session_id(&mut self) -> SessionId {
        SessionId(self.internet.random.random())
    }
}
