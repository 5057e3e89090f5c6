//! The meaning of a worker's mio tokens.

use std::io;

use mio::{Interest, Registry, Token, event};
use slotmap::{Key, KeyData};
use splice_gateway_core::{ClientKey, HandshakeKey, LinkKey};

/// A token is a key's version and 32-bit index. The kind takes the index's highest bits.
const KIND_SHIFT: u32 = 29;
const KIND_MASK: u64 = 0b111 << KIND_SHIFT;

slotmap::new_key_type! {
    /// Names a listener in one driver.
    pub(crate) struct ListenerKey;
}

/// The owner of a registered descriptor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Client(ClientKey),
    Link(LinkKey),
    Listener(ListenerKey),
    Handshake(HandshakeKey),
    QuicListener(ListenerKey),
    UdpListener(ListenerKey),
    QuicForwarding,
    QuicXdp,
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
        let (kind, key) = match source {
            Source::Client(key) => (0, key.data().as_ffi()),
            Source::Link(key) => (1, key.data().as_ffi()),
            Source::Listener(key) => (2, key.data().as_ffi()),
            Source::Handshake(key) => (3, key.data().as_ffi()),
            Source::QuicListener(key) => (4, key.data().as_ffi()),
            Source::QuicForwarding => (5, 0),
            Source::QuicXdp => (5, 1),
            Source::Mailbox => (6, 0),
            Source::UdpListener(key) => (7, key.data().as_ffi()),
        };
        Self((key | kind << KIND_SHIFT) as usize)
    }
}

impl From<Token> for Source {
    #[inline]
    fn from(Token(token): Token) -> Self {
        let key = KeyData::from_ffi(token as u64 & !KIND_MASK);
        match (token as u64 & KIND_MASK) >> KIND_SHIFT {
            0 => Self::Client(key.into()),
            1 => Self::Link(key.into()),
            2 => Self::Listener(key.into()),
            3 => Self::Handshake(key.into()),
            4 => Self::QuicListener(key.into()),
            5 if token & 1 == 0 => Self::QuicForwarding,
            5 => Self::QuicXdp,
            7 => Self::UdpListener(key.into()),
            _ => Self::Mailbox,
        }
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn token_keeps_the_generation_of_a_reused_slot() {
        let mut links = SlotMap::with_key();
        for _ in 0..1000 {
            let [key, _] = [links.insert(()), links.insert(())];
            links.remove(key);
            assert_eq!(Source::from(Token::from(Source::Link(key))), Source::Link(key));
        }
    }
}
