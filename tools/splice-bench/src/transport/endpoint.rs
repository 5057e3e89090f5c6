//! The QUIC client driver of the traffic generators, for a mio event loop.

use std::{
    cell::RefCell,
    io,
    net::{IpAddr, SocketAddr},
    ops::Range,
    sync::Arc,
    time::Instant,
};

use mio::{Registry, Token};
use quinn_proto::{
    ClientConfig, ConnectError, Connection, ConnectionEvent, ConnectionHandle, DatagramEvent,
    EcnCodepoint, Endpoint, EndpointEvent, StreamId, Transmit, WriteError,
};
use splice_io::udp::{QuicSocket, ReceiveBatch, create_udp_socket};

thread_local! {
    // A thread may have thousands of endpoints, so they share their buffers.
    static RECEIVE_BATCH: RefCell<ReceiveBatch> = RefCell::default();
    static SEND_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// One QUIC endpoint on one or more UDP sockets. A connection may use any of them at any time.
pub struct ClientEndpoint {
    endpoint: Endpoint,
    sockets: Vec<QuicSocket>,
}

/// A connection of a [`ClientEndpoint`].
pub struct ClientConnection {
    /// quinn's state machine.
    pub quic: Connection,
    /// Identifies the connection in [`ClientEndpoint::receive_batch`].
    pub handle: ConnectionHandle,
    /// The socket that sends its packets. Changing it looks like a NAT rebinding.
    pub socket_index: usize,
}

impl ClientEndpoint {
    /// Binds and registers one socket for each of `tokens`.
    pub fn bind(
        mut select_ip: impl FnMut() -> IpAddr,
        registry: &Registry,
        tokens: Range<usize>,
    ) -> io::Result<Self> {
        let bind_socket = |token| {
            let address = SocketAddr::new(select_ip(), 0);
            let socket = QuicSocket::bind(create_udp_socket(address)?, address)?;
            socket.register(registry, Token(token)).map(|()| socket)
        };
        let sockets = tokens.map(bind_socket).collect::<io::Result<_>>()?;
        Ok(Self { endpoint: Endpoint::new(Arc::default(), None, true, None), sockets })
    }

    /// Starts a connection on the first socket.
    pub fn connect(
        &mut self,
        config: ClientConfig,
        address: SocketAddr,
        server_name: &str,
    ) -> Result<ClientConnection, ConnectError> {
        let (handle, quic) = self.endpoint.connect(Instant::now(), config, address, server_name)?;
        Ok(ClientConnection { quic, handle, socket_index: 0 })
    }

    /// Forgets a connection. Its later packets are dropped without a response.
    pub fn remove_connection(&mut self, connection: &ClientConnection) {
        self.endpoint.handle_event(connection.handle, EndpointEvent::drained());
    }

    /// Reads the socket `socket_index` once, and passes each packet of a known connection to
    /// `handle_packet`. Returns whether more datagrams may be queued.
    pub fn receive_batch(
        &mut self,
        socket_index: usize,
        mut handle_packet: impl FnMut(ConnectionHandle, ConnectionEvent),
    ) -> bool {
        RECEIVE_BATCH.with_borrow_mut(|batch| {
            let is_full = self.sockets[socket_index].receive_batch(batch);
            let now = Instant::now();
            for (metadata, data) in batch.iter_datagrams() {
                let ecn = metadata.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
                if let Some(DatagramEvent::ConnectionEvent(handle, event)) = self.endpoint.handle(
                    now,
                    metadata.addr,
                    None,
                    ecn,
                    data.into(),
                    &mut Vec::new(),
                ) {
                    handle_packet(handle, event);
                }
            }
            is_full
        })
    }

    /// Sends every packet that `connection` has ready.
    pub fn send_packets(
        &mut self,
        connection: &mut ClientConnection,
        now: Instant,
    ) -> io::Result<()> {
        let mut result = Ok(());
        self.build_packets(connection, now, usize::MAX, |socket, transmit, contents| {
            if let Err(error) = socket.send_packets(&transmit, contents) {
                result = Err(error);
            }
        });
        result
    }

    /// Passes every packet that `connection` has ready to `handle_packets`, at most
    /// `max_segment_count` at a time.
    pub fn build_packets(
        &mut self,
        connection: &mut ClientConnection,
        now: Instant,
        max_segment_count: usize,
        mut handle_packets: impl FnMut(&QuicSocket, Transmit, &[u8]),
    ) {
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(connection.handle, event) {
                connection.quic.handle_event(reply);
            }
        }
        let socket = self.get_socket(connection);
        let segment_count = socket.get_segment_limit().min(max_segment_count);
        SEND_BUFFER.with_borrow_mut(|buffer| {
            while let Some(transmit) = connection.quic.poll_transmit(now, segment_count, buffer) {
                handle_packets(socket, transmit, buffer);
                buffer.clear();
            }
            buffer.clear();
        });
    }

    /// Returns the socket that sends the packets of `connection`.
    pub fn get_socket(&self, connection: &ClientConnection) -> &QuicSocket {
        &self.sockets[connection.socket_index]
    }
}

impl ClientConnection {
    /// Writes as much of `data` to the stream `id` as flow control allows, and returns that length.
    pub fn write_stream(&mut self, id: StreamId, data: &[u8]) -> Result<usize, WriteError> {
        if data.is_empty() {
            return Ok(0);
        }
        match self.quic.send_stream(id).write(data) {
            Err(WriteError::Blocked) => Ok(0),
            result => result,
        }
    }
}
