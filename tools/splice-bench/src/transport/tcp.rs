//! The transport of tcp, tls, ws and wss clients.

use std::{
    io::ErrorKind,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use mio::{Interest, Token};
use rustls::pki_types::ServerName;
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use splice_io::{Read, Stream};

use super::{
    Arrival, Closure, ConnectOptions, Input, Network, Transport,
    path::Transit,
    websocket::{self, Decoder, Item},
};
use crate::{
    random::Random,
    session::Output,
    time::{Micros, NEVER},
};

const READ_BYTES: usize = 64 * 1024;
/// The classic BPF instruction `ret #0`.
const DROP_ALL_PACKETS: SockFilter = SockFilter::new(0x06, 0, 0, 0);

pub struct TcpTransport {
    stream: Stream,
    phase: Phase,
    websocket: Option<WebSocket>,
    /// Incoming `None` stands for the end of the stream.
    transit: Option<Box<Transit<Option<Vec<u8>>>>>,
    /// Output that has not entered the transit yet.
    new_output: BytesMut,
    /// Output that waits for the socket.
    unsent_output: BytesMut,
    is_finish_requested: bool,
    is_output_ended: bool,
    is_input_ended: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Handshaking,
    Upgrading,
    Open,
}

struct WebSocket {
    decoder: Decoder,
    mask: [u8; 4],
    has_close_frame: bool,
}

impl TcpTransport {
    pub fn is_handshaking(&self) -> bool {
        self.phase == Phase::Handshaking
    }

    pub fn connect(
        options: ConnectOptions,
        key: usize,
        network: &Network,
        random: &mut Random,
    ) -> anyhow::Result<Self> {
        let protocol = options.protocol;
        let source_ip = network.draw_source_ip(random);
        let socket = mio::net::TcpStream::from_std(open_socket(&options, source_ip)?.into());
        let mut stream = if protocol.is_encrypted() {
            let server_name = ServerName::try_from(options.server_name.to_owned())?;
            Stream::connect_tls(socket, network.tls_config.clone(), server_name)?
        } else {
            Stream::plain(socket)
        };
        let interests = Interest::READABLE | Interest::WRITABLE;
        network.poll.registry().register(&mut stream, Token(key), interests)?;
        let mut unsent_output = BytesMut::new();
        let websocket = protocol.is_websocket().then(|| {
            unsent_output
                .extend(websocket::encode_upgrade_request(options.server_name, "").bytes());
            let mask = (random.draw_word() as u32).to_le_bytes();
            WebSocket { decoder: Decoder::default(), mask, has_close_frame: false }
        });
        Ok(Self {
            stream,
            phase: Phase::Handshaking,
            websocket,
            transit: options.path.map(|path| Transit::new(path, options.close_start)),
            new_output: BytesMut::new(),
            unsent_output,
            is_finish_requested: false,
            is_output_ended: false,
            is_input_ended: false,
        })
    }

    /// Closes the socket, which resets the connection unless its output has ended. A vanishing
    /// client's socket is returned instead, set to drop packets before they are acknowledged.
    pub fn close(mut self, closure: &Closure, network: &Network) -> Option<Stream> {
        if !matches!(closure, Closure::Vanish) {
            return None;
        }
        network.poll.registry().deregister(&mut self.stream).ok()?;
        // Without the filter, the application is still silent.
        let _ = SockRef::from(self.stream.socket()).attach_filter(&[DROP_ALL_PACKETS]);
        Some(self.stream)
    }

    fn read_socket(
        &mut self,
        buffer: &mut [u8],
        input: &mut dyn Input,
        now: Micros,
    ) -> Result<(), Closure> {
        while !self.is_input_ended {
            let limit = input.get_allowance(true).min(buffer.len());
            let data = match self.stream.read_into(&mut buffer[..limit])? {
                Read::Blocked => break,
                Read::Data(data) => Some(data),
                Read::End => None,
            };
            self.is_input_ended = data.is_none();
            input.consume_allowance(data.map_or(0, <[u8]>::len));
            if let Some(transit) = &mut self.transit {
                let arrival = now + transit.path.draw_stream_delay();
                transit.close_delay.record_delay(now, arrival);
                transit.incoming.push_ordered(arrival, data.map(Vec::from));
            } else {
                self.deliver_input(data, input)?;
            }
        }
        Ok(())
    }

    /// Handles `data`, or the end of the stream.
    fn deliver_input(&mut self, data: Option<&[u8]>, input: &mut dyn Input) -> Result<(), Closure> {
        match (&mut self.websocket, data) {
            (None, data) => input.handle_stream_data(0, data)?,
            (Some(websocket), None) if websocket.has_close_frame => {}
            (Some(_), None) => return Err(Closure::from_error("no WebSocket Close frame")),
            (Some(websocket), Some(mut data)) => {
                while let Some(item) =
                    websocket.decoder.decode_item(&mut data).map_err(Closure::from_error)?
                {
                    match item {
                        Item::Upgraded => self.phase = Phase::Open,
                        Item::Payload(payload) => input.handle_stream_data(0, Some(payload))?,
                        Item::Close => {
                            websocket.has_close_frame = true;
                            input.handle_stream_data(0, None)?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Moves output through the transit, and returns whether none is left before the socket's queue.
    fn release_output(&mut self, now: Micros) -> bool {
        if self.phase != Phase::Open {
            return false;
        }
        let output = std::mem::take(&mut self.new_output);
        let Some(transit) = &mut self.transit else {
            self.unsent_output.unsplit(output);
            return true;
        };
        if !output.is_empty() {
            let arrival = now + transit.path.draw_stream_delay();
            transit.close_delay.record_delay(now, arrival);
            transit.outgoing.push_ordered(arrival, output.into());
        }
        while let Some(data) = transit.outgoing.pop_available(now) {
            self.unsent_output.extend_from_slice(&data);
        }
        transit.outgoing.get_deadline() == NEVER
    }
}

impl Transport for TcpTransport {
    fn handle_arrival(&mut self, arrival: Arrival, _now: Micros) {
        if let Arrival::Readiness(event) = arrival {
            self.stream.handle_event(&event);
        }
    }

    fn receive(&mut self, input: &mut dyn Input, now: Micros) -> Result<(), Closure> {
        thread_local! {
            static READ_BUFFER: std::cell::RefCell<Vec<u8>> = vec![0; READ_BYTES].into();
        }
        if self.phase == Phase::Handshaking {
            if !self.stream.handshake()? {
                return Ok(());
            }
            self.phase = if self.websocket.is_some() { Phase::Upgrading } else { Phase::Open };
        }
        READ_BUFFER.with_borrow_mut(|buffer| self.read_socket(buffer, input, now))?;
        while let Some(data) = self.transit.as_mut().and_then(|it| it.incoming.pop_available(now)) {
            self.deliver_input(data.as_deref(), input)?;
        }
        Ok(())
    }

    fn transmit(&mut self, _network: &mut Network, now: Micros) -> Result<Micros, Closure> {
        if self.phase != Phase::Handshaking && !self.is_output_ended {
            let is_released = self.release_output(now);
            if !self.unsent_output.is_empty() {
                let written_len = self.stream.write(&self.unsent_output)?;
                self.unsent_output.advance(written_len);
            }
            if self.unsent_output.is_empty() {
                self.unsent_output = BytesMut::new();
                // A WebSocket half-closes by its Close frame alone.
                let may_finish = self.websocket.as_ref().is_none_or(|it| it.has_close_frame);
                if is_released && self.is_finish_requested && may_finish {
                    self.is_output_ended = self.stream.finish()?;
                }
                self.stream.flush()?;
            }
        }
        Ok(self.transit.as_ref().map_or(NEVER, |transit| transit.get_deadline()))
    }

    fn get_close_delay(&self, now: Micros) -> Micros {
        self.transit.as_ref().map_or(0, |transit| transit.close_delay.get_total(now))
    }

    fn get_queued_len(&self) -> usize {
        self.unsent_output.len()
    }

    fn may_close(&self, _is_initiator: bool) -> bool {
        self.is_input_ended && self.is_output_ended
    }
}

impl Output for TcpTransport {
    fn frame_message(&mut self, message: &mut Vec<u8>) {
        if let Some(websocket) = &self.websocket {
            *message = websocket::encode_binary(message, websocket.mask);
        }
    }

    fn write_stream(&mut self, _stream_index: usize, data: &[u8]) {
        self.new_output.extend_from_slice(data);
    }

    fn finish_stream(&mut self, _stream_index: usize) {
        self.is_finish_requested = true;
        if let Some(websocket) = &self.websocket {
            self.new_output.extend(websocket::encode_close(websocket.mask));
        }
    }

    fn send_own_stream(&mut self, _data: &[u8]) {
        unreachable!("sessions use one-way streams only on QUIC")
    }

    fn send_datagram(&mut self, _data: &[u8]) {
        unreachable!("sessions use datagrams only on QUIC and UDP")
    }
}

fn open_socket(options: &ConnectOptions, source_ip: Option<IpAddr>) -> std::io::Result<Socket> {
    let socket =
        Socket::new(Domain::for_address(options.address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_linger(Some(Duration::ZERO))?;
    if let Some(len) = options.receive_window {
        socket.set_recv_buffer_size(len as usize)?;
    }
    if let Some(ip) = source_ip {
        socket.bind(&SocketAddr::new(ip, 0).into())?;
    }
    let in_progress = rustix::io::Errno::INPROGRESS.raw_os_error();
    match socket.connect(&options.address.into()) {
        Err(error)
            if error.raw_os_error() != Some(in_progress)
                && error.kind() != ErrorKind::Interrupted =>
        {
            Err(error)
        }
        _ => Ok(socket),
    }
}
