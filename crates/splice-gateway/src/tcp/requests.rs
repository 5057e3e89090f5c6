//! Reads the next HTTP request of a `ws` or `wss` connection, and routes it.

use std::io;

use splice_gateway_core::{
    CloseReason, Destination, Directory, Match,
    http::{HttpBudget, RoutedRequest},
};
use splice_io::{Read, Stream};

use super::client_stream::{ClientStream, HttpConnection};

pub(super) const READ_LEN: usize = 16 << 10;

/// The result of one read of an [`HttpConnection`].
pub(super) enum Progress {
    Incomplete(HttpConnection),
    Routed(ClientStream, Destination, Match),
    /// The client has ended its input, and the gateway its output.
    Ended(Stream),
    /// The response is written. The text is for the log.
    Rejected(Stream, CloseReason, String),
}

impl HttpConnection {
    /// Reads at most once, so that a client cannot occupy its worker.
    pub(super) fn read_request(
        mut self,
        directory: &Directory,
        budget: &HttpBudget,
    ) -> io::Result<Progress> {
        self.stream.flush()?;
        if !self.reader.has_unparsed_bytes() {
            match self
                .stream
                .read_into(&mut [0; READ_LEN][..self.reader.get_read_len().min(READ_LEN)])?
            {
                Read::Data(data) => self.reader.push_bytes(data),
                Read::Blocked => {}
                Read::End => {
                    self.stream.finish()?;
                    return Ok(Progress::Ended(self.stream));
                }
            }
        }
        match self.reader.route_request(directory, budget) {
            Ok(None) => Ok(Progress::Incomplete(self)),
            Ok(Some(RoutedRequest { exchange, destination, found })) => {
                let stream = ClientStream { stream: self.stream, exchange: Some(exchange) };
                Ok(Progress::Routed(stream, destination, found))
            }
            Err(rejection) => {
                self.stream.write_or_retain(rejection.encode_response().as_bytes())?;
                self.stream.finish()?;
                Ok(Progress::Rejected(
                    self.stream,
                    rejection.get_close_reason(),
                    rejection.to_string(),
                ))
            }
        }
    }
}
