//! One client: its connection and its checks.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use mio::{Registry, event::Event};
use splice_io::ReadBuffer;

use super::{Endpoint, transport::Transport};
use crate::peers::{
    case::Membership,
    message::{Decoder, Header, Kind, check_sequence, take_sequence},
};

pub(super) struct Client {
    number: u32,
    pub membership: Membership,
    /// This client's share of Poisson traffic, relative to the others.
    pub weight: f64,
    connection: Option<Transport>,
    decoder: Decoder,
    next_request: u32,
    /// The lowest sequence number that the next echo may have. The totals show a lost one.
    min_echo: u32,
    next_room_message: u32,
}

impl Client {
    pub fn new(number: u32, membership: Membership, weight: f64) -> Self {
        let decoder = Decoder::default();
        Self {
            number,
            membership,
            weight,
            connection: None,
            decoder,
            next_request: 0,
            min_echo: 0,
            next_room_message: 0,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn take_deadline(&mut self) -> Option<Instant> {
        self.connection.as_mut()?.take_deadline()
    }

    /// Closes the previous connection cleanly, if there is one, and starts a new one.
    pub fn connect(
        &mut self,
        endpoint: &Endpoint,
        registry: &Registry,
        index: usize,
    ) -> Result<()> {
        self.connection.take().map(Transport::close).transpose()?;
        let address = endpoint.addresses[self.membership.service_index];
        self.connection = Some(Transport::connect(endpoint, address, registry, index)?);
        (self.next_request, self.min_echo) = (0, 0);
        Ok(())
    }

    pub fn send_requests(
        &mut self,
        kind: Kind,
        len: u32,
        count: usize,
        scheduled_ns: u64,
    ) -> Result<()> {
        let connection = self.connection.as_mut().context("the client is not connected")?;
        for _ in 0..count {
            let (room, sequence) = (self.membership.room, take_sequence(&mut self.next_request));
            Header { kind, len, room, connection: self.number, sequence, scheduled_ns }
                .encode_message(connection.get_output());
        }
        connection.flush_output()
    }

    /// Verifies the responses that have arrived, and passes each to `record_response`.
    pub fn handle_event(
        &mut self,
        event: Option<&Event>,
        buffer: &mut ReadBuffer,
        mut record_response: impl FnMut(&Header),
    ) -> Result<()> {
        let connection = self.connection.as_mut().context("the client is not connected")?;
        connection.read_input(event, buffer, |data| {
            self.decoder.decode_messages(data, |header, _| {
                let number = if header.kind == Kind::Broadcast { 0 } else { self.number };
                let is_own = (header.connection, header.room) == (number, self.membership.room);
                ensure!(is_own, "connection {} received {header:?}", self.number);
                if header.kind == Kind::Echo {
                    ensure!(
                        header.sequence >= self.min_echo,
                        "{header:?} is repeated or reordered"
                    );
                    self.min_echo = header.sequence + 1;
                } else {
                    check_sequence(&header, &mut self.next_room_message)?;
                }
                record_response(&header);
                Ok(())
            })
        })
    }
}
