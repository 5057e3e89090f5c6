//! Version Negotiation (RFC 8999, section 6). quinn sends none for connection IDs above 20 bytes,
//! which other versions may have.

use super::{QUIC_VERSION, connection_id::LONG_HEADER_BIT, deferred::MIN_INITIAL_LEN};

const NEGOTIATION_VERSION: u32 = 0;
/// Makes the packet look like QUIC to a demultiplexer (RFC 9000, section 17.2.1).
const FIXED_BIT: u8 = 0x40;
/// Keeps clients from depending on the list's length (RFC 9000, section 6.3).
const RESERVED_VERSIONS: [u32; 2] = [0x0a1a_2a3a, 0x0a1a_2a4a];

/// Returns the answer to a `packet` that could start a connection in an unknown version.
pub(super) fn encode_negotiation(packet: &[u8]) -> Option<Vec<u8>> {
    let (&[flags, ref version @ ..], mut fields) = packet.split_first_chunk::<5>()?;
    let version = u32::from_be_bytes(*version);
    let is_known = [NEGOTIATION_VERSION, QUIC_VERSION].contains(&version);
    if flags & LONG_HEADER_BIT == 0 || is_known || packet.len() < MIN_INITIAL_LEN {
        return None;
    }
    let mut take_id_with_len = || fields.split_off(..=usize::from(*fields.first()?));
    let (destination_id, source_id) = (take_id_with_len()?, take_id_with_len()?);
    // A client ignores a list that has its own version.
    let reserved_version = RESERVED_VERSIONS[usize::from(version == RESERVED_VERSIONS[0])];
    let flags = [LONG_HEADER_BIT | FIXED_BIT | rand::random::<u8>()];
    let [version, reserved, supported] =
        [NEGOTIATION_VERSION, reserved_version, QUIC_VERSION].map(u32::to_be_bytes);
    Some([&flags[..], &version, source_id, destination_id, &reserved, &supported].concat())
}
