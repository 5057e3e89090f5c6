//! Reads the next request of a `ws` or `wss` connection, and routes it.

use std::mem;

use super::{
    exchange::Exchange,
    head::{HeadBuffer, Rejection, RequestHead},
};
use crate::{Destination, Directory, Match, Miss};

/// A connection that waits for the head of a request.
pub struct RequestReader {
    pub(super) head: HeadBuffer,
    /// What the client dialled before its first request.
    pub(super) destination: Box<Destination>,
    pub(super) has_routed_request: bool,
}

/// A request that has its service.
pub struct RoutedRequest {
    pub exchange: Box<Exchange>,
    pub destination: Destination,
    pub found: Match,
}

impl RequestReader {
    pub fn new(destination: Box<Destination>) -> Self {
        Self { head: HeadBuffer::default(), destination, has_routed_request: false }
    }

    /// Returns whether it has served a request, and nothing of the next has arrived.
    pub fn is_idle(&self) -> bool {
        self.has_routed_request && self.head.bytes.is_empty()
    }

    /// Returns whether [`Self::route_request`] has not seen all input.
    pub fn has_unparsed_bytes(&self) -> bool {
        self.head.has_unparsed_bytes()
    }

    pub fn push_bytes(&mut self, data: &[u8]) {
        self.head.push_bytes(data);
    }

    /// Returns `None` while the head is incomplete. Any other result ends the reader's use.
    pub fn route_request(
        &mut self,
        directory: &Directory,
    ) -> Result<Option<RoutedRequest>, Rejection> {
        let Some(RequestHead { authority, path, request }) = self.head.parse_request()? else {
            return Ok(None);
        };
        let mut destination = *self.destination.clone();
        match directory.route_request(&mut destination, &authority, &path) {
            Ok(found) => {
                let input = mem::take(&mut self.head).bytes;
                let exchange = Exchange::new(request, input, self.destination.clone());
                Ok(Some(RoutedRequest { exchange, destination, found }))
            }
            Err(Miss::NoUrl) => Err(Rejection::NoService(destination.to_string())),
            Err(Miss::OwnerPending) => Err(Rejection::OwnerPending(destination.to_string())),
        }
    }
}
