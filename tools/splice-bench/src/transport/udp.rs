//! The transport of plain UDP clients. Each write is one datagram, whose first byte is a [`Tag`].

use std::{
    io::ErrorKind,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
};

use mio::{Interest, Token, net::UdpSocket};

use super::{Arrival, Closure, ConnectOptions, Input, Network, Transport};
use crate::{
    random::Random,
    session::Output,
    time::{Micros, NEVER},
};

/// Every message that a session or a case sends over UDP fits.
pub const MAX_UDP_BYTES: usize = 2048;

/// What a datagram carries. Nothing is retransmitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Tag {
    /// A message whose loss is counted.
    Datagram,
    /// One of the few messages that open and end a session.
    StreamData,
    StreamEnd,
    /// The sender has forgotten the flow.
    Close,
}

impl Tag {
    pub fn encode_datagram(self, data: &[u8]) -> Vec<u8> {
        [&[self as u8], data].concat()
    }

    pub fn decode_datagram(datagram: &[u8]) -> Option<(Self, &[u8])> {
        datagram.split_first().and_then(|(&tag, data)| Some((Self::from_repr(tag)?, data)))
    }
}

pub struct UdpTransport {
    socket: UdpSocket,
    is_readable: bool,
    is_input_ended: bool,
    is_output_ended: bool,
}

impl UdpTransport {
    pub fn connect(
        options: ConnectOptions,
        key: usize,
        network: &Network,
        random: &mut Random,
    ) -> anyhow::Result<Self> {
        let wildcard_ip = match options.address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let source_ip = network.draw_source_ip(random).unwrap_or(wildcard_ip);
        let mut socket = UdpSocket::bind(SocketAddr::new(source_ip, 0))?;
        socket.connect(options.address)?;
        network.poll.registry().register(&mut socket, Token(key), Interest::READABLE)?;
        Ok(Self { socket, is_readable: false, is_input_ended: false, is_output_ended: false })
    }

    /// A datagram that cannot be sent counts as lost.
    pub fn send_tagged(&self, tag: Tag, data: &[u8]) {
        let _ = self.socket.send(&tag.encode_datagram(data));
    }
}

impl Transport for UdpTransport {
    fn handle_arrival(&mut self, _arrival: Arrival, _now: Micros) {
        self.is_readable = true;
    }

    fn receive(&mut self, input: &mut dyn Input, _now: Micros) -> Result<(), Closure> {
        let mut buffer = [0; MAX_UDP_BYTES];
        while self.is_readable {
            let len = match self.socket.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            match Tag::decode_datagram(&buffer[..len]) {
                Some((Tag::Datagram, data)) => input.handle_datagram(data)?,
                Some((Tag::StreamData, data)) => input.handle_stream_data(0, Some(data))?,
                Some((Tag::StreamEnd, _)) => {
                    self.is_input_ended = true;
                    input.handle_stream_data(0, None)?;
                }
                Some((Tag::Close, _)) => return Err(Closure::from_error("the flow's close")),
                None => return Err(Closure::from_error("a datagram without a valid tag")),
            }
        }
        self.is_readable = false;
        Ok(())
    }

    fn transmit(&mut self, _network: &mut Network, _now: Micros) -> Result<Micros, Closure> {
        Ok(NEVER)
    }

    fn get_close_delay(&self, _now: Micros) -> Micros {
        0
    }

    fn get_queued_len(&self) -> usize {
        0
    }

    fn may_close(&self, _is_initiator: bool) -> bool {
        self.is_input_ended && self.is_output_ended
    }
}

impl Output for UdpTransport {
    fn write_stream(&mut self, _stream_index: usize, data: &[u8]) {
        if !data.is_empty() {
            self.send_tagged(Tag::StreamData, data);
        }
    }

    fn finish_stream(&mut self, _stream_index: usize) {
        self.is_output_ended = true;
        self.send_tagged(Tag::StreamEnd, &[]);
    }

    fn send_own_stream(&mut self, _data: &[u8]) {
        unreachable!("sessions use one-way streams only on QUIC")
    }

    fn send_datagram(&mut self, data: &[u8]) {
        self.send_tagged(Tag::Datagram, data);
    }
}
