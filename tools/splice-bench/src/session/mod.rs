//! The application protocol of one connection, without I/O. Clients and the test service run the
//! same code.
//!
//! A client sends a [`Hello`] on each long-lived stream and the service answers with a welcome.
//! Both then send their flows. At the session's end one side sends an end message and an
//! end-of-stream on each stream; the other verifies them, sends its tail and does the same.

mod hello;
mod message;
mod receiver;
mod script;
#[cfg(test)]
mod tests;
mod transmitter;

pub use hello::{ClientLabel, ClientTraits, HELLO_BYTES, Hello};
use message::Chain;
pub use message::{Header, Kind, Violation};
pub use receiver::OwnStreamInput;
use receiver::Receiver;
pub use script::{Schedule, Script, Sender};
use serde::{Deserialize, Serialize};
use transmitter::Transmitter;

use crate::{
    random::{Domain, Random},
    telemetry::{Recorder, Reset, ResetCause},
    time::{Interval, Micros, NEVER, add_timeout},
    workload::{Ending, Protocol},
};

/// The end of the connection at which a session runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Client,
    Service,
}

/// How a message travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Channel {
    /// The long-lived stream with this index.
    Stream(usize),
    OwnStream,
    Datagram,
}

/// The transport that a session writes to. It queues what it cannot send at once.
pub trait Output {
    /// Adds the transport's framing to `message`, so that a split can fall inside it.
    fn frame_message(&mut self, _message: &mut Vec<u8>) {}
    fn write_stream(&mut self, stream_index: usize, data: &[u8]);
    fn finish_stream(&mut self, stream_index: usize);
    /// Sends `data` on a new one-way stream. Called only for QUIC.
    fn send_own_stream(&mut self, data: &[u8]);
    /// Called only for QUIC and UDP.
    fn send_datagram(&mut self, data: &[u8]);
}

/// What all sessions of an event loop share.
#[derive(Debug, Default)]
pub struct Environment {
    pub now: Micros,
    pub recorder: Recorder,
    /// Received echo requests and room posts, which the service answers.
    pub requests: Vec<(Header, Channel)>,
    pub scratch: Vec<u8>,
}

/// One end of a connection.
///
/// After passing it input, and at [`Self::get_deadline`], call [`Self::send_due_messages`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Session {
    pub client: ClientTraits,
    side: Side,
    room_key: u64,
    transmitter: Transmitter,
    receiver: Receiver,
    /// The due time of the first echo request that was sent after the latest message arrived.
    unanswered_since: Option<Micros>,
}

impl Session {
    pub fn new(side: Side, client: ClientTraits, script: &Script) -> Self {
        let is_quic = client.label.protocol == Protocol::Quic;
        let streams =
            (0..if is_quic { script.profile.quic_streams.into() } else { 1 }).map(Channel::Stream);
        let list_chains = |sender| {
            streams.clone().map(move |channel| create_chain(script, client.label, sender, channel))
        };
        Self {
            client,
            side,
            room_key: script.get_room_key(client.label.service, client.room),
            transmitter: Transmitter::new(side, client.label, script, list_chains(side)),
            receiver: Receiver::new(side, list_chains(side.get_peer())),
            unanswered_since: None,
        }
    }

    /// Returns whether this side ends its output first.
    pub fn is_initiator(&self) -> bool {
        (self.client.ending == Ending::ServerHalf) == (self.side == Side::Service)
    }

    /// Returns when a client takes its connection for dead, unless a message arrives first.
    pub fn get_reply_deadline(&self, script: &Script) -> Micros {
        let timeout_s = script.profile.reply_timeout_s.filter(|_| self.client.is_timed);
        self.unanswered_since.zip(timeout_s).map_or(NEVER, |(due, it)| add_timeout(due, it))
    }

    /// Describes an early close after `silence`.
    pub fn describe_reset(&self, silence: Interval, cause: ResetCause) -> Reset {
        let lost_since = self.client.is_timed.then(|| self.unanswered_since.unwrap_or(silence.end));
        Reset { label: self.client.label, lost_since, silence, reader_dial_time: None, cause }
    }

    /// Returns whether all output is written and all of the peer's output is verified.
    pub fn is_complete(&self) -> bool {
        self.transmitter.is_finished() && self.receiver.is_complete()
    }
}

impl Side {
    fn get_peer(self) -> Self {
        match self {
            Self::Client => Self::Service,
            Self::Service => Self::Client,
        }
    }
}

fn create_chain(script: &Script, label: ClientLabel, sender: Side, channel: Channel) -> Chain {
    let channel_number = match channel {
        Channel::OwnStream => 0,
        Channel::Datagram => 1,
        Channel::Stream(index) => 2 + index as u64,
    };
    let labels = [label.service.into(), label.id, sender as u64, channel_number];
    Chain(Random::new(script.seed, Domain::Payload, &labels).draw_word())
}
