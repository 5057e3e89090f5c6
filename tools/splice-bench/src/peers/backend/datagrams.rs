//! The backends of the UDP cases, in which each datagram is one message of its flow's stream.

use std::{collections::HashMap, io::ErrorKind, net::SocketAddr, time::Duration};

use anyhow::Result;
use mio::{Events, Interest, Poll, Token, net::UdpSocket};
use splice_io::udp::create_udp_socket;
use splice_sdk::StreamId;

use super::{Responder, sockets::STOP_TOKEN};
use crate::{
    service::{Host, StreamHandler},
    transport::{MAX_UDP_BYTES, Tag},
};

/// A [`Host`] that passes each message, as a datagram, to its function.
pub(super) struct FlowHost<F>(pub F);

impl<F: FnMut(StreamId, &[u8])> Host for FlowHost<F> {
    fn send_data(&mut self, stream: StreamId, data: &[u8]) {
        self.0(stream, &Tag::StreamData.encode_datagram(data));
    }

    fn finish_stream(&mut self, _stream: StreamId) {}

    fn reset_stream(&mut self, _stream: StreamId) {}
}

impl Responder {
    pub(super) fn handle_flow_input(
        &mut self,
        host: &mut dyn Host,
        stream: StreamId,
        input: &[u8],
    ) {
        self.has_flows = true;
        if let Some((Tag::StreamData, data)) = Tag::decode_datagram(input) {
            self.handle_data(host, stream, data);
        }
    }
}

/// The backend of one service behind a peer.
pub(super) struct DatagramServer {
    pub poll: Poll,
    pub socket: UdpSocket,
}

impl DatagramServer {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let (poll, socket) = (Poll::new()?, create_udp_socket(address)?);
        socket.bind(&address.into())?;
        let mut socket = UdpSocket::from_std(socket.into());
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self { poll, socket })
    }

    pub fn run_loop(mut self, should_busy_poll: bool) -> Result<()> {
        let (mut events, mut buffer) = (Events::with_capacity(2), [0; MAX_UDP_BYTES]);
        let (mut responder, mut streams, mut addresses) =
            (Responder::default(), HashMap::new(), Vec::new());
        while events.iter().all(|event| event.token() != STOP_TOKEN) {
            let input = match self.socket.recv_from(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                result => Some(result?),
            };
            let input = input.map(|(len, address)| {
                let stream = streams.entry(address).or_insert_with(|| {
                    addresses.push(address);
                    StreamId(addresses.len() as u64 - 1)
                });
                (*stream, &buffer[..len])
            });
            let host = &mut FlowHost(|stream: StreamId, datagram: &[u8]| {
                let _ = self.socket.send_to(datagram, addresses[stream.0 as usize]);
            });
            input.inspect(|(stream, data)| responder.handle_flow_input(host, *stream, data));
            responder.send_due_messages(host);
            responder.failure.take().map_or(Ok(()), Err)?;
            if input.is_none() {
                let timeout =
                    if should_busy_poll { Some(Duration::ZERO) } else { responder.get_timeout() };
                match self.poll.poll(&mut events, timeout) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }
}
