//! Maps the event loop's descriptors to mio tokens.

use mio::Token;
use splice_proto::id::LinkId;

const KIND_BITS: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum EventSource {
    Link(LinkId),
    /// A connection to another instance, with a key that no other one gets.
    Channel(u64),
    Service(u32),
    Handshake(u64),
    Listener,
    Waker,
    Probes,
}

impl From<EventSource> for Token {
    fn from(source: EventSource) -> Self {
        let (kind, number) = match source {
            EventSource::Link(link) => (0, link.0),
            EventSource::Channel(key) => (1, key),
            EventSource::Service(key) => (2, key.into()),
            EventSource::Handshake(key) => (3, key),
            EventSource::Listener => (4, 0),
            EventSource::Waker => (5, 0),
            EventSource::Probes => (6, 0),
        };
        Self((number as usize) << KIND_BITS | kind)
    }
}

impl From<Token> for EventSource {
    fn from(Token(token): Token) -> Self {
        let number = (token >> KIND_BITS) as u64;
        match token % (1 << KIND_BITS) {
            0 => Self::Link(LinkId(number)),
            1 => Self::Channel(number),
            2 => Self::Service(number as u32),
            3 => Self::Handshake(number),
            4 => Self::Listener,
            6 => Self::Probes,
            _ => Self::Waker,
        }
    }
}
