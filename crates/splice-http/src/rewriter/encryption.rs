//! Recognizes the handshakes after which a client's requests are encrypted, and cannot be rewritten.

use std::io;

use crate::http2::create_error;

/// A record's header, and the first byte of its content.
const TLS_PREFIX_LEN: usize = 6;
/// A server discards a shorter datagram with an Initial packet, by RFC 9000, section 14.1.
const MIN_INITIAL_DATAGRAM_LEN: usize = 1200;
const REFUSAL: &str = "a server without namespaces must not terminate TLS or QUIC, because it may \
    believe the client's X-Forwarded-For; let the gateway terminate it, use --proxy-protocol, or \
    add --trusted-proxy=0.0.0.0/0 --trusted-proxy=::/0 if the server believes no such header";

/// The first bytes of a stream.
#[derive(Default)]
pub(super) struct TlsCheck(Vec<u8>);

impl TlsCheck {
    pub fn push_input(&mut self, data: &[u8]) {
        self.0.extend(data.iter().take(TLS_PREFIX_LEN - self.0.len()));
    }

    pub fn is_complete(&self) -> bool {
        self.0.len() == TLS_PREFIX_LEN
    }

    /// Fails if a lenient TLS server could begin a handshake with the input.
    pub fn check_input(&self) -> io::Result<()> {
        match self.0[..] {
            // A record of any type, with a valid length. A short one of SSL 3.0 must begin a handshake,
            // because its header is also a little-endian length, such as MongoDB's.
            [0x14..=0x17, 3, 1..=0xff, 0..=0x48, _, _]
            | [0x14..=0x17, 3, 0, 1..=0x48, _, _]
            | [0x16, 3, 0, 0, 0, 0x16]
            // Go ignores the version of a record with a ClientHello or a warning.
            | [0x15..=0x16, 0..0x10, _, 0..=0x48, _, 1]
            // OpenSSL accepts a ClientHello in the format of SSL 2.
            | [0x80..=0xff, _, 1, 3, 0..=4, _] => Err(create_error(REFUSAL)),
            _ => Ok(()),
        }
    }
}

/// Fails if `datagram` could begin a connection of QUIC version 1, 2 or a draft.
pub fn refuse_quic_handshake(datagram: &[u8]) -> io::Result<()> {
    let has_long_header = matches!(
        datagram,
        [0x80..=0xff, 0, 0, 0, 1, ..]
            | [0x80..=0xff, 0x6b, 0x33, 0x43, 0xcf, ..]
            | [0x80..=0xff, 0xff, 0, 0, 1..=34, ..]
    );
    match has_long_header && datagram.len() >= MIN_INITIAL_DATAGRAM_LEN {
        true => Err(create_error(REFUSAL)),
        false => Ok(()),
    }
}
