//! A client's connection with its HTTP state.

use mio::net::TcpStream;
use splice_gateway_core::{
    Destination,
    http::{Exchange, RequestReader},
};
use splice_io::Stream;

/// A connection that has its service.
pub(crate) struct ClientStream {
    pub(super) stream: Stream,
    /// `None` if the client does not speak HTTP.
    pub(super) exchange: Option<Box<Exchange>>,
}

/// A connection that waits for the head of a request.
pub(super) struct HttpConnection {
    pub(super) stream: Stream,
    pub(super) reader: RequestReader,
}

impl ClientStream {
    pub(super) fn new(stream: Stream) -> Self {
        Self { stream, exchange: None }
    }

    pub(super) fn socket(&self) -> &TcpStream {
        self.stream.socket()
    }
}

impl HttpConnection {
    pub(super) fn new(stream: Stream, destination: Box<Destination>) -> Self {
        Self { stream, reader: RequestReader::new(destination) }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.reader.is_idle()
    }
}
