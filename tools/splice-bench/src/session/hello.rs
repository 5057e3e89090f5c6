//! The preamble with which a client describes itself on each long-lived stream.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Violation;
use crate::{
    time::Micros,
    workload::{Ending, Protocol},
};

pub const HELLO_BYTES: usize = 56;
const CHECKSUM_OFFSET: usize = HELLO_BYTES - 8;

/// Identifies a connection in measurements.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientLabel {
    /// Unique in the run.
    pub id: u64,
    pub service: u16,
    pub gateway: u16,
    pub protocol: Protocol,
    pub is_probe: bool,
}

/// The drawn behaviour of one connection, as far as both ends need it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientTraits {
    pub label: ClientLabel,
    pub room: u32,
    /// False for slow, stuck and path-impaired clients.
    pub is_timed: bool,
    /// True for slow and stuck clients, whose queue overflow is planned.
    pub may_overflow: bool,
    pub ending: Ending,
    pub ends_at: Micros,
}

/// The first bytes of a long-lived stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub client: ClientTraits,
    pub stream_index: u16,
}

impl Hello {
    pub fn encode(&self, seed: u64) -> [u8; HELLO_BYTES] {
        let mut bytes = [0; HELLO_BYTES];
        let (body, checksum) = bytes.split_at_mut(CHECKSUM_OFFSET);
        postcard::to_slice(self, body).expect("the largest hello fits HELLO_BYTES");
        checksum.copy_from_slice(&xxh3_64_with_seed(body, seed).to_le_bytes());
        bytes
    }

    /// Decodes a hello that arrived at `service`.
    pub fn decode(bytes: &[u8; HELLO_BYTES], seed: u64, service: u16) -> Result<Self, Violation> {
        let (body, checksum) = bytes.split_at(CHECKSUM_OFFSET);
        let hello = (postcard::from_bytes::<Self>(body).ok())
            .filter(|_| checksum == xxh3_64_with_seed(body, seed).to_le_bytes())
            .ok_or(Violation::WrongBytes { byte_count: HELLO_BYTES, reason: "malformed hello" })?;
        match hello.client.label.service {
            addressee if addressee == service => Ok(hello),
            service => Err(Violation::Misdelivered { byte_count: HELLO_BYTES, service }),
        }
    }
}
