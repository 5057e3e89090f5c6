//! A client's connection, as the tunnel stream of one exchange sees it.

use std::io::{self, IoSlice};

use splice_http::http2::create_error;

use super::exchange::{Exchange, HalfClose};
use crate::relay::{ClientSocket, InputEnd, TcpSocket};

/// Bounds the copy that a read of a body needs.
const MAX_READ_LEN: usize = 32 << 10;

/// Its input ends with the exchange, and its FIN leaves a reusable connection open.
pub(crate) struct ExchangeSocket<'a, S> {
    pub(crate) socket: &'a mut S,
    pub(crate) exchange: &'a mut Exchange,
    /// It has read input, which the exchange may have withheld.
    pub(crate) has_read: bool,
}

impl<S: TcpSocket> ClientSocket for ExchangeSocket<'_, S> {
    fn read(
        &mut self,
        limit: usize,
        handle_data: impl FnMut(&[u8]),
    ) -> io::Result<Option<InputEnd>> {
        let Self { socket, exchange, has_read } = self;
        if exchange.is_complete() {
            return Ok(Some(InputEnd::Finished));
        }
        // What follows a complete request needs no credit, since the service does not get it.
        let credit = if exchange.is_request_complete() && !exchange.is_upgraded() {
            usize::MAX
        } else {
            limit
        };
        let read_len = exchange.get_read_len().min(credit).min(MAX_READ_LEN);
        let push_input = |data: &[u8]| {
            exchange.push_input(data);
            *has_read = true;
        };
        if read_len > 0 && socket.read(read_len, push_input)?.is_some() {
            if exchange.http2.as_ref().is_some_and(|filter| !filter.state.unparsed.is_empty()) {
                return Err(create_error("the input ends inside an HTTP/2 frame"));
            }
            match exchange.half_close {
                _ if exchange.is_upgraded() || !exchange.is_request_complete() => {
                    return Ok(Some(InputEnd::Finished));
                }
                HalfClose::None => exchange.half_close = HalfClose::Received,
                HalfClose::Received | HalfClose::Probed => {}
            }
        }
        exchange.take_input(limit, handle_data).map(|()| None)
    }

    fn is_writable(&self) -> bool {
        self.socket.is_writable()
    }

    fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match &mut self.exchange.http2 {
            Some(filter) => filter.write_output(self.socket, slices),
            None => self.socket.write(slices),
        }
    }

    fn finish(&mut self) -> io::Result<bool> {
        self.exchange.finish_output();
        if self.exchange.is_reusable() { self.socket.flush() } else { self.socket.finish() }
    }

    fn flush(&mut self) -> io::Result<bool> {
        if let Some(filter) = &mut self.exchange.http2 {
            filter.write_replies(self.socket)?;
        }
        self.socket.flush()
    }
}

impl<S: TcpSocket> TcpSocket for ExchangeSocket<'_, S> {
    fn is_readable(&self) -> bool {
        self.exchange.has_deliverable_input()
            || self.exchange.is_complete()
            || self.socket.is_readable()
    }

    fn check_error(&mut self) -> io::Result<()> {
        self.socket.check_error()
    }

    /// The driver waits for the delivery on a connection that stays open.
    fn get_unacknowledged_len(&mut self) -> usize {
        let is_delivered = self.exchange.is_reusable() && self.socket.flush().unwrap_or(true);
        if is_delivered { 0 } else { self.socket.get_unacknowledged_len() }
    }
}
