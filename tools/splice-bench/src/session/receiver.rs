//! The input half of a session: it verifies bytes and records lateness.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Channel, Environment, Header, Kind, Script, Session, Side, Violation, create_chain,
    message::{Chain, Expectation, ReplayWindow, Verifier},
};
use crate::{telemetry::Counter, time::Micros};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Receiver {
    streams: SmallVec<[Verifier; 1]>,
    ended_stream_count: usize,
    /// When the whole welcome had arrived. Messages due before that are not timed.
    pub joined_at: Option<Micros>,
    own_streams: ReplayWindow,
    own_stream_total: u32,
    datagrams: ReplayWindow,
    datagram_total: u32,
}

impl Receiver {
    pub fn new(side: Side, chains: impl Iterator<Item = Chain>) -> Self {
        Self {
            streams: chains.map(Verifier::new).collect(),
            ended_stream_count: 0,
            joined_at: (side == Side::Service).then_some(0),
            own_streams: ReplayWindow::default(),
            own_stream_total: 0,
            datagrams: ReplayWindow::default(),
            datagram_total: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.ended_stream_count == self.streams.len()
            && self.own_streams.received_count == self.own_stream_total
    }
}

/// The progress of a one-way stream that carries one message.
#[derive(Debug, Serialize, Deserialize)]
pub struct OwnStreamInput {
    verifier: Verifier,
    /// The sequence number of the message, once it is complete.
    sequence: Option<u32>,
}

impl Session {
    /// Verifies the next bytes of long-lived stream `index`.
    pub fn handle_stream_data(
        &mut self,
        index: usize,
        mut data: &[u8],
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let expectation = self.get_expectation();
        while let Some(header) =
            self.receiver.streams[index].verify_message(&mut data, expectation)?
        {
            self.handle_message(header, Channel::Stream(index), environment);
        }
        Ok(())
    }

    /// Verifies that long-lived stream `index` may end cleanly here.
    pub fn handle_stream_end(&mut self, index: usize) -> Result<(), Violation> {
        if !self.receiver.streams[index].has_end_message() {
            return Err(Violation::Truncated);
        }
        self.receiver.ended_stream_count += 1;
        Ok(())
    }

    pub fn accept_own_stream(&self, script: &Script) -> OwnStreamInput {
        OwnStreamInput {
            verifier: self.create_verifier(script, Channel::OwnStream),
            sequence: None,
        }
    }

    pub fn handle_own_stream_data(
        &mut self,
        stream: &mut OwnStreamInput,
        mut data: &[u8],
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if stream.sequence.is_none()
            && let Some(header) =
                stream.verifier.verify_message(&mut data, self.get_expectation())?
        {
            stream.sequence = Some(header.sequence);
            self.handle_message(header, Channel::OwnStream, environment);
        }
        check_no_remainder(data)
    }

    pub fn handle_own_stream_end(&mut self, stream: &OwnStreamInput) -> Result<(), Violation> {
        if self.receiver.own_streams.insert(stream.sequence.ok_or(Violation::Truncated)?) {
            return Ok(());
        }
        Err(Violation::WrongBytes { byte_count: 1, reason: "repeated one-way stream" })
    }

    pub fn handle_datagram(
        &mut self,
        mut data: &[u8],
        script: &Script,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let byte_count = data.len().max(1);
        let header = (self.create_verifier(script, Channel::Datagram))
            .verify_message(&mut data, self.get_expectation())?
            .ok_or(Violation::WrongBytes { byte_count, reason: "incomplete datagram" })?;
        check_no_remainder(data)?;
        if !self.receiver.datagrams.insert(header.sequence) {
            return Err(Violation::DuplicateDatagram);
        }
        self.handle_message(header, Channel::Datagram, environment);
        Ok(())
    }

    /// Adds this session's datagram totals to the run's. Call it once, when the connection closes.
    pub fn record_datagram_totals(&self, environment: &mut Environment) {
        let Receiver { datagrams, datagram_total, .. } = &self.receiver;
        if self.client.is_timed {
            let counters = &mut environment.recorder.counters;
            counters[Counter::DatagramsSent] += u64::from(datagrams.highest.max(*datagram_total));
            counters[Counter::DatagramsReceived] += u64::from(datagrams.received_count);
        }
    }

    fn handle_message(&mut self, header: Header, channel: Channel, environment: &mut Environment) {
        let Environment { now, recorder, requests, .. } = environment;
        self.unanswered_since = None;
        recorder.counters[Counter::MessagesReceived] += 1;
        recorder.counters[Counter::BytesVerified] += u64::from(header.len);
        if header.is_timed && self.is_timed_at(header.due) {
            recorder.record_lateness(self.client.label, &header, *now);
        }
        match header.kind {
            Kind::Welcome => self.receiver.joined_at = Some(*now),
            Kind::EchoRequest | Kind::RoomPost => requests.push((header, channel)),
            Kind::OwnStreamTotal => self.receiver.own_stream_total = header.sequence,
            Kind::DatagramTotal => self.receiver.datagram_total = header.sequence,
            Kind::Data | Kind::Relay | Kind::Broadcast | Kind::End => {}
        }
    }

    pub(super) fn is_timed_at(&self, due: Micros) -> bool {
        self.client.is_timed && self.receiver.joined_at.is_some_and(|joined_at| joined_at <= due)
    }

    fn create_verifier(&self, script: &Script, channel: Channel) -> Verifier {
        Verifier::new(create_chain(script, self.client.label, self.side.get_peer(), channel))
    }

    fn get_expectation(&self) -> Expectation {
        Expectation {
            service: self.client.label.service,
            room_key: self.room_key,
            broadcast_stride: self.receiver.streams.len() as u32,
        }
    }
}

fn check_no_remainder(remainder: &[u8]) -> Result<(), Violation> {
    match remainder.len() {
        0 => Ok(()),
        byte_count => Err(Violation::WrongBytes { byte_count, reason: "bytes after the message" }),
    }
}
