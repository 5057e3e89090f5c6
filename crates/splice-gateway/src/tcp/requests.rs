//! Reads the next HTTP request of a `ws` or `wss` connection, and routes it.

use std::io;

use splice_gateway_core::{
    CloseReason, Destination, Directory, Match, Miss,
    http::{Exchange, HeadBuffer, Rejection, RequestHead},
};
use splice_io::{Read, Stream};

use super::client_stream::{ClientStream, HttpConnection, RequestContext};

pub(super) const READ_LEN: usize = 16 << 10;

/// The result of one read of an [`HttpConnection`].
pub(super) enum Progress {
    Incomplete(HttpConnection),
    Routed(ClientStream, Destination, Match),
    /// The response is written. The text is for the log.
    Rejected(Stream, CloseReason, String),
}

impl HttpConnection {
    pub(super) fn new(stream: Stream, destination: Box<Destination>) -> Self {
        let context = RequestContext { destination, has_routed_request: false };
        Self { stream, head: HeadBuffer::default(), context }
    }

    /// Returns whether it has served a request, and nothing of the next has arrived.
    pub(super) fn is_idle(&self) -> bool {
        self.context.has_routed_request && self.head.is_empty()
    }

    /// Reads at most once, so that a client cannot occupy its worker.
    pub(super) fn read_request(mut self, directory: &Directory) -> io::Result<Progress> {
        self.stream.flush()?;
        let mut parsed = self.head.parse_request();
        if matches!(parsed, Ok(None)) {
            match self.stream.read_into(&mut [0; READ_LEN])? {
                Read::Data(data) => self.head.push_bytes(data),
                Read::Blocked => {}
                Read::End => {
                    self.stream.finish()?;
                    return Err(io::Error::other("the client closed before its HTTP request"));
                }
            }
            parsed = self.head.parse_request();
        }
        match parsed {
            Ok(None) => Ok(Progress::Incomplete(self)),
            Ok(Some(request)) => self.route_request(request, directory),
            Err(rejection) => {
                self.reject_request(&rejection, CloseReason::HandshakeFailed, rejection.to_string())
            }
        }
    }

    fn route_request(
        mut self,
        request: RequestHead,
        directory: &Directory,
    ) -> io::Result<Progress> {
        let (RequestHead { authority, path, .. }, context) = (&request, &mut self.context);
        let mut destination = *context.destination.clone();
        context.has_routed_request = true;
        let rejection = match directory.route_request(&mut destination, authority, path) {
            Ok(found) => {
                let exchange = Exchange::new(request, self.head);
                let stream = ClientStream::with_exchange(self.stream, exchange, self.context);
                return Ok(Progress::Routed(stream, destination, found));
            }
            Err(Miss::NoUrl) => Rejection::NoService,
            Err(Miss::OwnerPending) => Rejection::OwnerPending,
        };
        let detail = format!("{destination}: {rejection}");
        self.reject_request(&rejection, CloseReason::NoService, detail)
    }

    fn reject_request(
        mut self,
        rejection: &Rejection,
        reason: CloseReason,
        detail: String,
    ) -> io::Result<Progress> {
        // A client that has left no space for this short response gets a truncated one.
        self.stream.write(rejection.encode_response().as_bytes())?;
        self.stream.finish()?;
        Ok(Progress::Rejected(self.stream, reason, detail))
    }
}
