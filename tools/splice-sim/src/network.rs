//! Private addresses, and ordered byte streams that delay, split and break.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    rc::Rc,
};

use splice_proto::id::InstanceId;

use crate::{environment::Environment, fault::Direction};

pub type Network = BTreeMap<SocketAddr, Listener>;

/// Separates some nodes from the others. The nodes on each side still reach each other.
#[derive(Debug, Default)]
pub struct Partition {
    /// The names of the hosts and gateways on one side.
    pub members: BTreeSet<String>,
    /// The direction, as the members see it, in which packets still pass.
    pub open_direction: Option<Direction>,
}

impl Partition {
    pub fn is_path_cut(&self, sender: &str, receiver: &str) -> bool {
        match [sender, receiver].map(|name| self.members.contains(name)) {
            [true, false] => self.open_direction != Some(Direction::Outbound),
            [false, true] => self.open_direction != Some(Direction::Inbound),
            _ => false,
        }
    }
}

/// It accepts any server name, so that only the identity check protects a reused address.
pub struct Listener {
    pub instance_id: InstanceId,
    pub host: String,
    /// Sockets with the dialling gateway's name, or `None` for a source instance.
    pub accept_queue: Vec<(Option<String>, Socket)>,
    /// The key of each datagram between a holder and its replica, and whether it is an answer.
    pub probe_queue: Vec<([u8; 32], bool)>,
}

impl Listener {
    pub fn connect_socket(&mut self, gateway_name: Option<String>) -> Socket {
        self.connect_from(gateway_name.clone().unwrap_or_default(), gateway_name)
    }

    /// Connects an instance on `host`.
    pub fn connect_instance(&mut self, host: &str) -> Socket {
        self.connect_from(host.to_owned(), None)
    }

    fn connect_from(&mut self, node: String, gateway_name: Option<String>) -> Socket {
        let [forward, backward]: [Rc<RefCell<Vec<u8>>>; 2] = Default::default();
        let accepted = Socket {
            incoming: forward.clone(),
            outgoing: backward.clone(),
            input: Vec::new(),
            node: self.host.clone(),
            peer_node: node.clone(),
        };
        self.accept_queue.push((gateway_name, accepted));
        Socket {
            incoming: backward,
            outgoing: forward,
            input: Vec::new(),
            node,
            peer_node: self.host.clone(),
        }
    }
}

/// One end of a connection. Dropping it closes the connection.
pub struct Socket {
    incoming: Rc<RefCell<Vec<u8>>>,
    outgoing: Rc<RefCell<Vec<u8>>>,
    /// Bytes that have arrived.
    pub input: Vec<u8>,
    /// The host or gateway of this end.
    pub node: String,
    pub peer_node: String,
}

impl Socket {
    const BUFFER_SIZE: usize = 4096;

    /// Lets some bytes arrive. Returns false once the peer's close is noticed, which may lose
    /// any tail of its bytes.
    pub fn receive_bytes(&mut self, environment: &mut Environment) -> bool {
        if environment.partition.is_path_cut(&self.peer_node, &self.node) {
            return true;
        }
        let mut incoming = self.incoming.borrow_mut();
        if !incoming.is_empty() {
            let size = environment.draw_index(3 * incoming.len()).min(incoming.len());
            self.input.extend_from_slice(&incoming[..size]);
            incoming.drain(..size);
        }
        Rc::strong_count(&self.incoming) == 2 || environment.draw_bool(0.5)
    }

    /// Passes `input` to `read`, and keeps what that leaves.
    pub fn consume_input(&mut self, read: impl FnOnce(&mut &[u8])) {
        let mut rest = &self.input[..];
        read(&mut rest);
        let consumed_size = self.input.len() - rest.len();
        self.input.drain(..consumed_size);
    }

    /// Passes the send buffer and its size limit to `write`, unless it is full.
    pub fn write_if_ready(&self, write: impl FnOnce(&mut Vec<u8>, usize)) {
        let mut outgoing = self.outgoing.borrow_mut();
        if outgoing.len() < Self::BUFFER_SIZE {
            write(&mut outgoing, Self::BUFFER_SIZE);
        }
    }
}
