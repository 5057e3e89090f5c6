//! The meaning of a worker's mio tokens.

use std::io;

use mio::{Interest, Registry, Token, event};

const KIND_BITS: usize = 3;

/// The owner of a registered descriptor, with its index in that owner's table.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Client(usize),
    Link(usize),
    Listener(usize),
    Handshake(usize),
    QuicListener(usize),
    QuicForwarding,
    Mailbox,
}

impl Source {
    /// Registers `socket` for edge-triggered events in both directions, and for TCP urgent data.
    pub(crate) fn register_socket(
        self,
        registry: &Registry,
        socket: &mut (impl event::Source + ?Sized),
    ) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY;
        registry.register(socket, self.into(), interest)
    }
}

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        let (kind, index) = match source {
            Source::Client(index) => (0, index),
            Source::Link(index) => (1, index),
            Source::Listener(index) => (2, index),
            Source::Handshake(index) => (3, index),
            Source::QuicListener(index) => (4, index),
            Source::QuicForwarding => (5, 0),
            Source::Mailbox => (7, 0),
        };
        Self(index << KIND_BITS | kind)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        let index = token >> KIND_BITS;
        match token % (1 << KIND_BITS) {
            0 => Self::Client(index),
            1 => Self::Link(index),
            2 => Self::Listener(index),
            3 => Self::Handshake(index),
            4 => Self::QuicListener(index),
            5 => Self::QuicForwarding,
            _ => Self::Mailbox,
        }
    }
}
