//! One client's sequence numbers and checks.

use anyhow::{Result, ensure};

use crate::{
    peers::{
        message::{Decoder, Header, Kind, check_sequence, skip_to_sequence, take_sequence},
        population::Membership,
    },
    time::Micros,
    transport::{Closure, Input},
};

pub(super) struct Client {
    pub membership: Membership,
    /// This client's share of Poisson traffic, relative to the others.
    pub weight: f64,
    /// The verified responses that are not counted yet.
    pub responses: Vec<Header>,
    number: u32,
    /// It uses UDP. The totals show a lost message.
    may_lose_messages: bool,
    next_request: u32,
    decoder: Decoder,
    /// The lowest sequence number that the next echo may have. The totals show a lost one.
    min_echo: u32,
    next_room_message: u32,
}

impl Client {
    pub fn new(number: u32, membership: Membership, weight: f64, may_lose_messages: bool) -> Self {
        let (responses, next_request, decoder, min_echo, next_room_message) = Default::default();
        Self {
            membership,
            weight,
            responses,
            number,
            may_lose_messages,
            next_request,
            decoder,
            min_echo,
            next_room_message,
        }
    }

    /// Starts the sequence numbers of a new connection.
    pub fn reset_sequences(&mut self) {
        (self.next_request, self.min_echo) = (0, 0);
    }

    /// Returns the header of this client's next request.
    pub fn create_header(&mut self, kind: Kind, len: u32, due: Micros) -> Header {
        let (connection, room) = (self.number, self.membership.room);
        Header { kind, len, room, connection, sequence: take_sequence(&mut self.next_request), due }
    }
}

impl Input for Client {
    fn handle_stream_data(&mut self, _index: usize, data: Option<&[u8]>) -> Result<(), Closure> {
        let data = data.ok_or_else(|| Closure::from_error("the end of the stream"))?;
        let verify_response = |header: Header, _: &[u8]| {
            let connection = if header.kind == Kind::Broadcast { 0 } else { self.number };
            let is_own = (header.connection, header.room) == (connection, self.membership.room);
            ensure!(is_own, "connection {} received {header:?}", self.number);
            if header.kind == Kind::Echo {
                skip_to_sequence(&header, &mut self.min_echo)?;
            } else if self.may_lose_messages {
                skip_to_sequence(&header, &mut self.next_room_message)?;
            } else {
                check_sequence(&header, &mut self.next_room_message)?;
            }
            self.responses.push(header);
            Ok(())
        };
        self.decoder.decode_messages(data, verify_response).map_err(Closure::from_error)
    }
}
