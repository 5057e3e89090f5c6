//! One client: its connection and its checks.

use anyhow::{Context, Result, anyhow, ensure};

use super::Endpoint;
use crate::{
    peers::{
        message::{Decoder, Header, Kind, check_sequence, take_sequence},
        population::Membership,
    },
    random::Random,
    time::{Micros, NEVER},
    transport::{
        AnyTransport, Closure, ConnectOptions, Deadlines, Input, Network, Transport,
        tls::SERVER_NAME,
    },
    workload::Protocol,
};

pub(super) struct Client {
    pub membership: Membership,
    /// This client's share of Poisson traffic, relative to the others.
    pub weight: f64,
    pub deadlines: Deadlines,
    pub transport: Option<AnyTransport>,
    next_request: u32,
    receiver: Receiver,
}

/// Verifies the responses of one client.
#[derive(Default)]
struct Receiver {
    connection: u32,
    room: u16,
    decoder: Decoder,
    /// The lowest sequence number that the next echo may have. The totals show a lost one.
    min_echo: u32,
    next_room_message: u32,
    responses: Vec<Header>,
}

impl Client {
    pub fn new(number: u32, membership: Membership, weight: f64) -> Self {
        let receiver =
            Receiver { connection: number, room: membership.room, ..Receiver::default() };
        let deadlines = Deadlines::default();
        Self { membership, weight, deadlines, transport: None, next_request: 0, receiver }
    }

    /// Closes the previous connection cleanly, if there is one, and starts a new one.
    pub fn connect(
        &mut self,
        endpoint: &Endpoint,
        key: usize,
        network: &mut Network,
        random: &mut Random,
    ) -> Result<()> {
        if self.transport.is_some() && endpoint.protocol != Protocol::Quic {
            update_transport(&mut self.transport, |transport| {
                transport.finish_stream(0);
                transport.transmit(network, 0)
            })?;
        }
        self.transport.take().map(|transport| transport.close(&Closure::Complete, network));
        let options = ConnectOptions {
            address: endpoint.addresses[self.membership.service_index],
            server_name: SERVER_NAME,
            protocol: endpoint.protocol,
            receive_window: None,
            quic_stream_count: 1,
            has_own_streams: false,
            path: None,
            close_start: NEVER,
        };
        self.transport = Some(AnyTransport::connect(options, key, network, random)?);
        (self.next_request, self.receiver.min_echo) = (0, 0);
        Ok(())
    }

    /// Returns the header of this client's next request.
    pub fn create_header(&mut self, kind: Kind, len: u32, due: Micros) -> Header {
        let Receiver { connection, room, .. } = self.receiver;
        Header { kind, len, room, connection, sequence: take_sequence(&mut self.next_request), due }
    }

    /// Sends `data` and all queued output. Returns when to call [`Self::receive_responses`].
    pub fn send_data(&mut self, data: &[u8], network: &mut Network, now: Micros) -> Result<Micros> {
        update_transport(&mut self.transport, |transport| {
            transport.write_stream(0, data);
            transport.transmit(network, now)
        })
    }

    /// Verifies and returns the responses that have arrived.
    pub fn receive_responses(
        &mut self,
        now: Micros,
    ) -> Result<impl ExactSizeIterator<Item = Header>> {
        update_transport(&mut self.transport, |transport| {
            transport.receive(&mut self.receiver, now)
        })?;
        Ok(self.receiver.responses.drain(..))
    }
}

impl Input for Receiver {
    fn handle_stream_data(&mut self, _index: usize, data: Option<&[u8]>) -> Result<(), Closure> {
        let data = data.ok_or_else(|| Closure::from_error("the end of the stream"))?;
        let verify_response = |header: Header, _: &[u8]| {
            let connection = if header.kind == Kind::Broadcast { 0 } else { self.connection };
            let is_own = (header.connection, header.room) == (connection, self.room);
            ensure!(is_own, "connection {} received {header:?}", self.connection);
            if header.kind == Kind::Echo {
                ensure!(header.sequence >= self.min_echo, "{header:?} is repeated or reordered");
                self.min_echo = header.sequence + 1;
            } else {
                check_sequence(&header, &mut self.next_room_message)?;
            }
            self.responses.push(header);
            Ok(())
        };
        self.decoder.decode_messages(data, verify_response).map_err(Closure::from_error)
    }
}

fn update_transport<T>(
    transport: &mut Option<AnyTransport>,
    function: impl FnOnce(&mut dyn Transport) -> Result<T, Closure>,
) -> Result<T> {
    let result = transport.as_mut().context("the client is not connected")?.update(function);
    result.map_err(|closure| anyhow!("a connection closed: {closure:?}"))
}
