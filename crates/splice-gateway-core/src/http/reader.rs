//! Reads the next request of a `ws` or `wss` connection, and routes it.

use std::mem;

use super::{
    budget::{BASE_LEN, Charge, HttpBudget},
    exchange::Exchange,
    head::{HeadBuffer, RequestHead},
    rejection::Rejection,
};
use crate::{Destination, Directory, Match, Miss};

/// A connection that waits for the head of a request.
pub struct RequestReader {
    pub(super) head: HeadBuffer,
    /// What the client dialled before its first request.
    pub(super) destination: Box<Destination>,
    pub(super) has_routed_request: bool,
    /// `None` until it has had input.
    charge: Option<Charge>,
}

/// A request that has its service.
pub struct RoutedRequest {
    pub exchange: Box<Exchange>,
    pub destination: Destination,
    pub found: Match,
}

impl RequestReader {
    pub fn new(destination: Box<Destination>) -> Self {
        Self { head: HeadBuffer::default(), destination, has_routed_request: false, charge: None }
    }

    /// Continues a connection of which `input` has been read.
    pub(super) fn resume(
        destination: Box<Destination>,
        input: &[u8],
        has_routed_request: bool,
        budget: &HttpBudget,
    ) -> Self {
        let mut reader = Self {
            head: HeadBuffer::from_bytes(input),
            has_routed_request,
            ..Self::new(destination)
        };
        reader.update_charge(budget);
        reader
    }

    /// Returns how many bytes to read next. It grows with the head, so little of a body is read.
    pub fn get_read_len(&self) -> usize {
        self.head.bytes.len().max(BASE_LEN)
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
        budget: &HttpBudget,
    ) -> Result<Option<RoutedRequest>, Rejection> {
        let Some(RequestHead { authority, path, request }) = self.head.parse_request()? else {
            return self.update_charge(budget).then_some(None).ok_or(Rejection::BudgetExhausted);
        };
        let mut destination = *self.destination.clone();
        match directory.route_request(&mut destination, &authority, &path) {
            Ok(found) => {
                let input = mem::take(&mut self.head).bytes;
                self.charge = None;
                let charge = budget.create_charge(Some(&found.service));
                let mut exchange = Exchange::new(request, input, self.destination.clone(), charge);
                if !exchange.update_charge() {
                    return Err(Rejection::BudgetExhausted);
                }
                Ok(Some(RoutedRequest { exchange, destination, found }))
            }
            Err(Miss::NoUrl) => Err(Rejection::NoService(destination.to_string())),
            Err(Miss::OwnerPending) => Err(Rejection::OwnerPending(destination.to_string())),
        }
    }

    fn update_charge(&mut self, budget: &HttpBudget) -> bool {
        let held_len = self.head.bytes.capacity();
        held_len == 0
            || self.charge.get_or_insert_with(|| budget.create_charge(None)).resize(held_len)
    }
}
