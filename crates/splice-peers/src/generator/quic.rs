//! A QUIC client with quinn's defaults, its own socket and one stream.

use std::{
    cell::RefCell,
    io::{ErrorKind, IoSliceMut},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use anyhow::{Result, bail};
use mio::{Interest, Registry, Token, net::UdpSocket};
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, Event, ReadError,
    StreamId, TransportConfig, WriteError, crypto::rustls::QuicClientConfig,
};
use quinn_udp::{EcnCodepoint, RecvMeta, Transmit, UdpSocketState};

use crate::tls::SERVER_NAME;

const MAX_SEGMENT_COUNT: usize = 32;
const RECEIVE_BUFFER_LEN: usize = 4 << 20;

thread_local! {
    static PACKETS_IN: RefCell<Vec<u8>> = RefCell::new(vec![0; 1 << 16]);
    static PACKETS_OUT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct QuicConnection {
    pub output: Vec<u8>,
    socket: UdpSocket,
    socket_state: UdpSocketState,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    connection: Connection,
    stream: Option<StreamId>,
    /// The deadline that the caller's timer is set to.
    timer_deadline: Option<Instant>,
}

impl QuicConnection {
    pub fn connect(
        address: SocketAddr,
        tls: Arc<rustls::ClientConfig>,
        registry: &Registry,
        index: usize,
    ) -> Result<Self> {
        let mut socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let socket_state = UdpSocketState::new((&socket).into())?;
        socket_state.set_recv_buffer_size((&socket).into(), RECEIVE_BUFFER_LEN)?;
        registry.register(&mut socket, Token(index), Interest::READABLE)?;
        let mut transport = TransportConfig::default();
        // Clients do not run between the steps of a measurement.
        transport.max_idle_timeout(None);
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(transport.into());
        let mut endpoint = Endpoint::new(Arc::default(), None, true, None);
        let (handle, connection) =
            endpoint.connect(Instant::now(), config, address, SERVER_NAME)?;
        Ok(Self {
            output: Vec::new(),
            socket,
            socket_state,
            endpoint,
            handle,
            connection,
            stream: None,
            timer_deadline: None,
        })
    }

    pub fn close(&mut self) -> Result<()> {
        self.connection.close(Instant::now(), 0_u32.into(), "".into());
        self.flush_output()
    }

    /// Runs the timers that are due, writes to the stream and sends packets.
    pub fn flush_output(&mut self) -> Result<()> {
        let now = Instant::now();
        if self.timer_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.connection.handle_timeout(now);
        }
        self.handle_events()?;
        self.stream = self.stream.or_else(|| self.connection.streams().open(Dir::Bi));
        if let Some(stream) = self.stream.filter(|_| !self.output.is_empty()) {
            match self.connection.send_stream(stream).write(&self.output) {
                Err(WriteError::Blocked) => {}
                written_len => drop(self.output.drain(..written_len?)),
            }
        }
        PACKETS_OUT.with_borrow_mut(|buffer| self.send_packets(now, buffer))
    }

    pub fn read_input(&mut self, mut handle_data: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        PACKETS_IN.with_borrow_mut(|buffer| self.receive_packets(buffer))?;
        if let Some(stream) = self.stream {
            let mut stream = self.connection.recv_stream(stream);
            let mut chunks = stream.read(true)?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => handle_data(&chunk.bytes)?,
                    Err(ReadError::Blocked) => break,
                    end => bail!("the proxy ended the stream: {end:?}"),
                }
            }
        }
        self.flush_output()
    }

    /// Returns when to call [`Self::read_input`], unless an earlier result is still pending.
    pub fn take_deadline(&mut self) -> Option<Instant> {
        let deadline = self.connection.poll_timeout()?;
        self.timer_deadline
            .is_none_or(|pending| deadline < pending)
            .then(|| *self.timer_deadline.insert(deadline))
    }

    fn handle_events(&mut self) -> Result<()> {
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(reply);
            }
        }
        while let Some(event) = self.connection.poll() {
            if let Event::ConnectionLost { reason } = event {
                bail!("the QUIC connection was lost: {reason}");
            }
        }
        Ok(())
    }

    fn send_packets(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Result<()> {
        let segment_count = self.socket_state.max_gso_segments().min(MAX_SEGMENT_COUNT);
        while let Some(packets) = self.connection.poll_transmit(now, segment_count, buffer) {
            let quinn_proto::Transmit { destination, segment_size, src_ip, ecn, .. } = packets;
            let ecn = ecn.map(|_| EcnCodepoint::Ect0);
            let transmit = Transmit { destination, ecn, contents: buffer, segment_size, src_ip };
            self.socket_state.try_send((&self.socket).into(), &transmit)?;
            buffer.clear();
        }
        Ok(())
    }

    fn receive_packets(&mut self, buffer: &mut [u8]) -> Result<()> {
        loop {
            let mut metadata = [RecvMeta::default()];
            match self.socket_state.recv(
                (&self.socket).into(),
                &mut [IoSliceMut::new(buffer)],
                &mut metadata,
            ) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let ([RecvMeta { addr, len, stride, ecn, .. }], now) = (metadata, Instant::now());
            let ecn = ecn.and_then(|ecn| quinn_proto::EcnCodepoint::from_bits(ecn as u8));
            for packet in buffer[..len].chunks(stride.max(1)) {
                let event =
                    self.endpoint.handle(now, addr, None, ecn, packet.into(), &mut Vec::new());
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    self.connection.handle_event(event);
                }
            }
        }
    }
}
