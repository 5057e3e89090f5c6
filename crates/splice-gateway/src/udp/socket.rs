//! The public sockets of `udp://` listeners. The control thread binds them.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use socket2::Socket;
use splice_gateway_core::{
    Counter, Permit,
    udp::{FlowPath, FlowResources, select_worker},
};
use splice_io::udp::DatagramSocket;

use crate::{mailbox::Mailboxes, quic::create_public_socket, worker::Message};

/// A bound socket. It closes when the control thread drops it.
pub(crate) struct Listener {
    pub(crate) address: SocketAddr,
    pub(crate) socket: DatagramSocket,
    /// The kernel's count of dropped datagrams, when it was last read.
    drop_count: AtomicU32,
    _permit: Permit,
}

impl Listener {
    #[inline]
    pub(super) fn build_path(
        &self,
        client_address: SocketAddr,
        dialled_ip: Option<IpAddr>,
    ) -> FlowPath {
        let mut public_address = self.address;
        public_address.set_ip(dialled_ip.unwrap_or(public_address.ip()));
        FlowPath { client_address, public_address }
    }

    /// Returns how many datagrams the kernel has dropped since the last call.
    pub(super) fn take_drop_count(&self) -> u64 {
        let count = self.socket.get_drop_count();
        count.wrapping_sub(self.drop_count.swap(count, Ordering::Relaxed)).into()
    }
}

/// What the control thread needs to bind them.
#[derive(Clone)]
pub(crate) struct UdpResources {
    pub(crate) flows: Arc<FlowResources>,
    pub(crate) mailboxes: Arc<Mailboxes<Message>>,
    pub(crate) descriptors: Counter,
    pub(crate) is_port_shared: bool,
}

impl UdpResources {
    /// Serves `address` for as long as the result exists. It binds the address unless a
    /// predecessor's socket is `inherited`.
    pub(crate) fn bind_listener(
        &self,
        address: SocketAddr,
        inherited: Option<Socket>,
    ) -> io::Result<Arc<Listener>> {
        let bind_socket = || {
            let socket = create_public_socket(address)?;
            socket.set_reuse_port(self.is_port_shared)?;
            socket.bind(&address.into()).map(|()| socket)
        };
        let socket = DatagramSocket::new(inherited.map_or_else(bind_socket, Ok)?, address)?;
        let drop_count = socket.get_drop_count().into();
        let listener = Arc::new(Listener {
            address,
            socket,
            drop_count,
            _permit: self.descriptors.acquire_permit(),
        });
        let worker_index = select_worker(address.port(), self.mailboxes.get_worker_count());
        self.mailboxes.send(worker_index, Message::UdpListener(Arc::downgrade(&listener)));
        Ok(listener)
    }
}
