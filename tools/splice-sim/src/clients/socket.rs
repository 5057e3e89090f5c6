//! A client's socket at the gateway. The checker sees each byte as the gateway reads or writes it.

use std::io::{self, ErrorKind, IoSlice};

use splice_gateway_core::relay::{ClientSocket, InputEnd, QuicStream, TcpSocket};

use super::Peer;
use crate::{
    checker::{Connection, Side},
    environment::Environment,
};

pub struct PeerSocket<'a> {
    peer: &'a mut Peer,
    connection: &'a mut Connection,
}

impl Peer {
    pub fn open_socket<'a>(&'a mut self, environment: &'a mut Environment) -> PeerSocket<'a> {
        let index = self.connection_index + usize::from(self.has_stream);
        PeerSocket { peer: self, connection: &mut environment.checker.connections[index] }
    }
}

impl PeerSocket<'_> {
    fn receive_bytes(&mut self, mut data: &[u8]) {
        assert!(data.is_empty() || !self.peer.has_received_end, "P2: output follows its end");
        let Some(exchange) = &mut self.peer.exchange else {
            return self.connection.check_data(Side::Service, data);
        };
        while !exchange.head.ends_with(b"\r\n\r\n") {
            let Some(&byte) = data.split_off_first() else { return };
            exchange.head.push(byte);
            if exchange.head == self.connection.response_head {
                self.connection.check_data(Side::Service, &exchange.head);
            }
        }
        self.connection.check_data(Side::Service, data);
        let received_count = self.connection.direction_from(Side::Service).received_count;
        assert!(received_count <= exchange.response_len, "P1: output follows a response");
        // The gateway resets the stream of a service that continues after its response.
        self.connection.is_reset_planned |= received_count == exchange.response_len;
    }
}

impl ClientSocket for PeerSocket<'_> {
    fn read(
        &mut self,
        limit: usize,
        mut handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>> {
        let (peer, direction) = (&mut *self.peer, self.connection.direction_from(Side::Client));
        if peer.input.is_empty() {
            direction.is_finished |= peer.has_sent_end;
            return self
                .check_error()
                .map(|()| self.peer.has_sent_end.then_some(InputEnd::Finished));
        }
        let data: Vec<_> = peer.input.drain(..limit.min(peer.input.len())).collect();
        direction.sent.extend(&data);
        // The gateway ends the input of an exchange.
        direction.is_finished =
            peer.input.is_empty() && peer.exchange.as_ref().is_some_and(|it| it.unsent_len == 0);
        if !data.is_empty() {
            handle_data(&data);
        }
        // A QUIC stream reports its end with the last bytes.
        let is_end = peer.has_stream && peer.input.is_empty() && peer.has_sent_end;
        direction.is_finished |= is_end;
        Ok(is_end.then_some(InputEnd::Finished))
    }

    fn is_writable(&self) -> bool {
        self.peer.is_writable
    }

    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.check_error()?;
        let mut written_len = 0;
        for slice in slices {
            let len = slice.len().min(self.peer.space);
            self.receive_bytes(&slice[..len]);
            (self.peer.space, written_len) = (self.peer.space - len, written_len + len);
            self.peer.is_writable &= len == slice.len();
        }
        Ok(written_len)
    }

    fn finish(&mut self) -> io::Result<bool> {
        self.check_error()?;
        self.peer.has_received_end = true;
        let output = self.connection.direction_from(Side::Service);
        match &self.peer.exchange {
            None => self.connection.check_end(Side::Service),
            Some(exchange) if exchange.head.starts_with(b"HTTP/1.1 502") => {
                assert!(output.is_finished, "P2: status 502 replaces a response");
            }
            Some(exchange) if output.received_count == exchange.response_len => {}
            // An upgrade passes on an incomplete head.
            Some(exchange) if output.received_count == 0 => assert!(
                output.is_finished && output.sent.starts_with(&exchange.head),
                "P2: early end of a response"
            ),
            Some(_) => self.connection.check_end(Side::Service),
        }
        Ok(true)
    }

    fn flush(&mut self) -> io::Result<bool> {
        self.check_error().map(|()| true)
    }
}

impl TcpSocket for PeerSocket<'_> {
    fn is_readable(&self) -> bool {
        !self.peer.input.is_empty() || self.peer.has_sent_end || self.peer.is_reset
    }

    fn check_error(&mut self) -> io::Result<()> {
        if self.peer.is_reset { Err(ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    fn get_unacknowledged_len(&mut self) -> usize {
        0
    }
}

impl QuicStream for PeerSocket<'_> {
    fn is_open(&self) -> bool {
        true
    }

    fn has_unread_input(&mut self) -> bool {
        !self.peer.input.is_empty()
    }

    fn stop_input(&mut self, _: u64) {
        self.reset_output(0);
    }

    fn reset_output(&mut self, _: u64) {
        assert!(self.connection.is_reset_planned, "P2: unplanned reset of a QUIC stream");
        self.peer.is_reset = true;
    }
}
