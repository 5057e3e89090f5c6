//! A client's connection, as one tunnel stream sees it.

use std::io::{self, IoSlice};

use mio::{
    Interest, Registry, Token,
    event::{Event, Source},
    net::TcpStream,
};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{
    Destination,
    http::{Exchange, HeadBuffer},
};
use splice_io::{Read, ReadBuffer, Ring, Stream};

/// Bounds the bytes of later requests that one read can bring.
const MAX_HTTP_READ_LEN: usize = 32 << 10;

/// A [`Stream`] that ends after one HTTP exchange, if it started with one that did not upgrade it.
pub(crate) struct ClientStream {
    pub(super) stream: Stream,
    /// `None` if the client does not speak HTTP, or no longer does.
    pub(super) http: Option<Box<HttpState>>,
}

/// A connection that waits for the head of a request.
pub(super) struct HttpConnection {
    pub(super) stream: Stream,
    pub(super) head: HeadBuffer,
    pub(super) context: RequestContext,
}

/// What routes a connection's requests, besides their heads.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RequestContext {
    /// What the client dialled before its first request.
    pub(super) destination: Box<Destination>,
    pub(super) has_routed_request: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HttpState {
    exchange: Exchange,
    context: RequestContext,
}

impl ClientStream {
    pub(super) fn new(stream: Stream) -> Self {
        Self { stream, http: None }
    }

    pub(super) fn with_exchange(
        stream: Stream,
        exchange: Exchange,
        context: RequestContext,
    ) -> Self {
        Self { stream, http: Some(Box::new(HttpState { exchange, context })) }
    }

    /// Returns the connection if it can carry another request.
    pub(super) fn into_reusable(self) -> Option<HttpConnection> {
        let http = self.http.filter(|http| http.exchange.is_reusable())?;
        let (head, context) = (http.exchange.into_next_head(), http.context);
        Some(HttpConnection { stream: self.stream, head, context })
    }

    pub(super) fn socket(&self) -> &TcpStream {
        self.stream.socket()
    }

    pub(super) fn handle_event(&mut self, event: &Event) {
        self.stream.handle_event(event);
    }

    /// Does nothing during an HTTP exchange, after which the connection changes its registration.
    #[inline]
    pub(super) fn attach_ring(&mut self, ring: &Ring, token: Token) {
        if self.http.is_none() {
            self.stream.attach_ring(ring, token);
        }
    }

    #[inline]
    pub(super) fn prefetch_state(&self) {
        self.stream.prefetch_state();
    }

    #[inline]
    pub(super) fn mark_readable(&mut self) {
        self.stream.mark_readable();
    }

    #[inline]
    pub(super) fn is_readable(&self) -> bool {
        let Some(HttpState { exchange, .. }) = self.http.as_deref() else {
            return self.stream.is_readable();
        };
        exchange.has_deliverable_input() || exchange.is_complete() || self.stream.is_readable()
    }

    #[inline]
    pub(super) fn read<'a>(
        &mut self,
        buffer: &'a mut ReadBuffer,
        limit: usize,
    ) -> io::Result<Read<'a>> {
        if self.http.is_none() {
            return self.stream.read(buffer, limit);
        }
        self.read_request(&mut buffer.as_mut()[..limit.min(MAX_HTTP_READ_LEN)])
    }

    pub(super) fn is_writable(&self) -> bool {
        self.stream.is_writable()
    }

    #[inline]
    pub(super) fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.stream.write_vectored(slices)
    }

    /// Takes note of the service's next bytes before they are written. Returns the length of their
    /// suffix that follows the end of an HTTP response, and must not be written.
    #[inline]
    pub(super) fn record_output(&mut self, data: &[u8]) -> usize {
        let Some(http) = &mut self.http else { return 0 };
        let surplus_len = http.exchange.record_output(data);
        self.remove_upgraded_exchange();
        surplus_len
    }

    /// Returns whether the service has been given a whole HTTP request, and has answered it in full.
    #[inline]
    pub(super) fn is_exchange_complete(&self) -> bool {
        self.http.as_ref().is_some_and(|http| http.exchange.is_complete())
    }

    pub(super) fn flush(&mut self) -> io::Result<bool> {
        self.stream.flush()
    }

    /// Ends the output. A connection that can carry another request stays open.
    pub(super) fn finish(&mut self) -> io::Result<bool> {
        if let Some(http) = &mut self.http {
            http.exchange.finish_output();
        }
        if self.is_reusable() { self.stream.flush() } else { self.stream.finish() }
    }

    /// Returns the length of the output that closing the tunnel stream now could lose.
    pub(super) fn get_unacknowledged_len(&self) -> io::Result<usize> {
        if self.is_reusable() && self.stream.buffered_output_len() == 0 {
            return Ok(0);
        }
        self.stream.get_unacknowledged_len()
    }

    pub(super) fn check_error(&mut self) -> io::Result<()> {
        self.stream.check_error()
    }

    pub(super) fn reset(self) {
        self.stream.reset();
    }

    fn is_reusable(&self) -> bool {
        self.http.as_ref().is_some_and(|http| http.exchange.is_reusable())
    }

    #[cold]
    fn read_request<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<Read<'a>> {
        let Some(HttpState { exchange, .. }) = self.http.as_deref_mut() else {
            return self.stream.read_into(buffer);
        };
        if exchange.is_complete() {
            return Ok(Read::End);
        }
        if exchange.needs_input() {
            match self.stream.read_into(buffer)? {
                Read::Data(data) => exchange.push_input(data),
                Read::Blocked => return Ok(Read::Blocked),
                Read::End => return Ok(Read::End),
            }
        }
        let taken_len = exchange.take_input(buffer)?;
        self.remove_upgraded_exchange();
        Ok(if taken_len == 0 { Read::Blocked } else { Read::Data(&buffer[..taken_len]) })
    }

    fn remove_upgraded_exchange(&mut self) {
        self.http.take_if(|http| http.exchange.is_upgraded() && http.exchange.needs_input());
    }
}

impl Source for ClientStream {
    fn register(&mut self, registry: &Registry, token: Token, kinds: Interest) -> io::Result<()> {
        self.stream.register(registry, token, kinds)
    }

    fn reregister(&mut self, registry: &Registry, token: Token, kinds: Interest) -> io::Result<()> {
        self.stream.reregister(registry, token, kinds)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.stream.deregister(registry)
    }
}
