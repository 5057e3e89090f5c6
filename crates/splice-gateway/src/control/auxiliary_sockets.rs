//! The listening sockets that the control thread serves itself.

use std::{
    io,
    net::{SocketAddr, TcpListener, UdpSocket},
};

use socket2::Socket;
use splice_node::retry_while_in_use;

use crate::{descriptors::ExportedDescriptors, upgrade::messages::ListenerState};

/// Binds each address unless the predecessor has, and keeps its socket for a successor.
#[derive(Default)]
pub(super) struct AuxiliarySockets {
    inherited: Vec<ListenerState<Socket>>,
    used: Vec<(bool, SocketAddr, Socket)>,
}

impl AuxiliarySockets {
    pub(super) fn from_inherited(inherited: Vec<ListenerState<Socket>>) -> Self {
        Self { inherited, used: Vec::new() }
    }

    pub(super) fn bind_tcp(&mut self, address: SocketAddr) -> io::Result<TcpListener> {
        self.bind_socket(false, address, TcpListener::bind)
    }

    pub(super) fn bind_udp_and_tcp(
        &mut self,
        address: SocketAddr,
    ) -> io::Result<(UdpSocket, TcpListener)> {
        Ok((self.bind_socket(true, address, UdpSocket::bind)?, self.bind_tcp(address)?))
    }

    /// Closes the inherited sockets that this configuration does not name.
    pub(super) fn close_unused(&mut self) {
        self.inherited.clear();
    }

    pub(super) fn export_sockets<'a>(
        &'a self,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Vec<ListenerState> {
        let export_socket = |&(is_udp, address, ref socket): &'a (_, _, Socket)| ListenerState {
            is_udp,
            address,
            sockets: vec![descriptors.push(socket)],
        };
        self.used.iter().map(export_socket).collect()
    }

    fn bind_socket<S: From<Socket> + Into<Socket>>(
        &mut self,
        is_udp: bool,
        address: SocketAddr,
        bind: fn(SocketAddr) -> io::Result<S>,
    ) -> io::Result<S> {
        let inherited =
            self.inherited.iter_mut().find(|it| (it.is_udp, it.address) == (is_udp, address));
        let socket = match inherited.and_then(|listener| listener.sockets.pop()) {
            Some(socket) => socket,
            None => retry_while_in_use(|| bind(address))?.into(),
        };
        self.used.push((is_udp, address, socket.try_clone()?));
        Ok(socket.into())
    }
}
