//! Self-verifying messages.
//!
//! A message is a 32-byte header and a pseudorandom payload. The header's tag is a keyed hash of
//! its other fields, and seeds the payload. The key of a unicast message is its stream's chain: a
//! hash of the seed, service, connection, direction, stream and every earlier message. A message
//! that a whole room shares is keyed by the room, but still enters each member's chain. So a
//! receiver detects any altered, missing, repeated, reordered or foreign byte.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{
    random::{derive_key, fill_bytes},
    time::Micros,
};

pub const HEADER_BYTES: usize = 32;

/// The meaning of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::FromRepr)]
pub enum Kind {
    /// The service's first message, of `join_bytes`.
    Welcome,
    /// Needs no answer.
    Data,
    EchoRequest,
    RoomPost,
    /// Shared by a room. Its `sequence` rises, with gaps.
    Relay,
    /// Shared by a room. Its `sequence` rises without gaps.
    Broadcast,
    /// `sequence` is the number of one-way streams that the sender opened.
    OwnStreamTotal,
    /// `sequence` is the number of datagrams that the sender sent.
    DatagramTotal,
    /// The last message of a stream. Its tag confirms all earlier ones.
    End,
}

impl Kind {
    pub fn is_shared(self) -> bool {
        matches!(self, Self::Relay | Self::Broadcast)
    }
}

/// The fields of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The length of the message, header included.
    pub len: u32,
    pub kind: Kind,
    /// Whether the receiver records the message's lateness.
    pub is_timed: bool,
    pub service: u16,
    /// The gateway of the client that caused the message.
    pub origin_gateway: Option<u16>,
    /// Counts datagrams, one-way streams and shared messages, from 1.
    pub sequence: u32,
    /// The scheduled send time, plus deliberate gaps. A reply keeps that of its request.
    pub due: Micros,
}

impl Header {
    /// Returns the header of an untimed message without payload.
    pub fn new(kind: Kind, service: u16, due: Micros) -> Self {
        let len = HEADER_BYTES as u32;
        Self { len, kind, is_timed: false, service, origin_gateway: None, sequence: 0, due }
    }

    pub fn with_len(self, len: f64) -> Self {
        Self { len: (len.round() as u32).max(HEADER_BYTES as u32), ..self }
    }

    pub fn compute_tag(&self, key: u64) -> u64 {
        derive_key(key, &self.to_words())
    }

    /// Replaces the contents of `output` with the whole message.
    pub fn encode_message(&self, tag: u64, output: &mut Vec<u8>) {
        output.clear();
        self.to_words().into_iter().chain([tag]).for_each(|word| output.put_u64_le(word));
        output.resize(self.len as usize, 0);
        fill_bytes(tag, 0, &mut output[HEADER_BYTES..]);
    }

    fn to_words(self) -> [u64; 3] {
        let origin = self.origin_gateway.map_or(0, |gateway| u64::from(gateway) + 1);
        // The service appears twice, to tell a foreign message from a corrupt one.
        let service = u64::from(self.service) | u64::from(!self.service) << 16;
        [
            u64::from(self.len) | u64::from(self.sequence) << 32,
            self.kind as u64 | u64::from(self.is_timed) << 8 | origin << 16 | service << 32,
            self.due,
        ]
    }

    fn from_words(words: [u64; 3]) -> Option<Self> {
        let header = Self {
            len: words[0] as u32,
            sequence: (words[0] >> 32) as u32,
            kind: Kind::from_repr(usize::from(words[1] as u8))?,
            is_timed: words[1] >> 8 & 1 == 1,
            origin_gateway: ((words[1] >> 16) as u16).checked_sub(1),
            service: (words[1] >> 32) as u16,
            due: words[2],
        };
        (header.to_words() == words && header.len as usize >= HEADER_BYTES).then_some(header)
    }
}

/// A hash of a stream's identity and of its messages so far.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Chain(pub u64);

impl Chain {
    /// Appends a message and returns its tag.
    pub fn append_message(&mut self, header: &Header, room_key: u64) -> u64 {
        let tag = header.compute_tag(if header.kind.is_shared() { room_key } else { self.0 });
        self.append_tag(tag);
        tag
    }

    pub fn append_tag(&mut self, tag: u64) {
        self.0 = derive_key(self.0, &[tag]);
    }
}

/// A broken promise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("{byte_count} wrong bytes: {reason}")]
    WrongBytes { byte_count: usize, reason: &'static str },
    #[error("{byte_count} misdelivered bytes of service {service}")]
    Misdelivered { byte_count: usize, service: u16 },
    #[error("a stream ended cleanly before its last byte")]
    Truncated,
    #[error("a datagram was delivered twice")]
    DuplicateDatagram,
    #[error("the restored state does not match its checksum")]
    StateMismatch,
}

/// What a [`Verifier`] needs to know about its connection.
#[derive(Debug, Clone, Copy)]
pub struct Expectation {
    pub service: u16,
    pub room_key: u64,
    /// The difference between the sequence numbers of consecutive broadcasts on one stream.
    pub broadcast_stride: u32,
}

/// Checks each byte of one stream as it arrives. It buffers no payload.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Verifier {
    chain: Chain,
    last_broadcast: u32,
    last_relay: u32,
    has_end_message: bool,
    /// The start of an incomplete header.
    header_prefix: Vec<u8>,
    payload: Option<PartialPayload>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct PartialPayload {
    header: Header,
    tag: u64,
    verified_len: usize,
}

impl Verifier {
    pub fn new(chain: Chain) -> Self {
        Self {
            chain,
            last_broadcast: 0,
            last_relay: 0,
            has_end_message: false,
            header_prefix: Vec::new(),
            payload: None,
        }
    }

    pub fn has_end_message(&self) -> bool {
        self.has_end_message
    }

    /// Consumes `input` up to the end of the next message, and returns that message's header if
    /// `input` contains its end.
    pub fn verify_message(
        &mut self,
        input: &mut &[u8],
        expectation: Expectation,
    ) -> Result<Option<Header>, Violation> {
        let mut payload = match self.payload.take() {
            Some(payload) => payload,
            None => match self.take_header_bytes(input) {
                Some(bytes) => self.verify_header(&bytes, expectation)?,
                None => return Ok(None),
            },
        };
        let missing_len = payload.header.len as usize - HEADER_BYTES - payload.verified_len;
        let (part, remainder) = input.split_at(missing_len.min(input.len()));
        *input = remainder;
        let byte_count = count_wrong_bytes(payload.tag, payload.verified_len, part);
        if byte_count > 0 {
            return Err(Violation::WrongBytes { byte_count, reason: "altered payload" });
        }
        if part.len() == missing_len {
            return Ok(Some(payload.header));
        }
        payload.verified_len += part.len();
        self.payload = Some(payload);
        Ok(None)
    }

    fn take_header_bytes(&mut self, input: &mut &[u8]) -> Option<[u8; HEADER_BYTES]> {
        let prefix_len = self.header_prefix.len();
        let Some(suffix) = input.split_off(..HEADER_BYTES - prefix_len) else {
            self.header_prefix.extend_from_slice(std::mem::take(input));
            return None;
        };
        let mut bytes = [0; HEADER_BYTES];
        bytes[..prefix_len].copy_from_slice(&std::mem::take(&mut self.header_prefix));
        bytes[prefix_len..].copy_from_slice(suffix);
        Some(bytes)
    }

    fn verify_header(
        &mut self,
        mut bytes: &[u8],
        expectation: Expectation,
    ) -> Result<PartialPayload, Violation> {
        let create_violation = |reason| Violation::WrongBytes { byte_count: HEADER_BYTES, reason };
        let header = Header::from_words(std::array::from_fn(|_| bytes.get_u64_le()))
            .ok_or(create_violation("malformed header"))?;
        if header.service != expectation.service {
            let (byte_count, service) = (header.len as usize, header.service);
            return Err(Violation::Misdelivered { byte_count, service });
        }
        let tag = self.chain.append_message(&header, expectation.room_key);
        if tag != bytes.get_u64_le() {
            return Err(create_violation("the tag does not match the stream's history"));
        }
        if !self.advance_sequence(&header, expectation.broadcast_stride) {
            return Err(create_violation("message out of sequence"));
        }
        self.has_end_message = header.kind == Kind::End;
        Ok(PartialPayload { header, tag, verified_len: 0 })
    }

    /// Returns whether `header` may follow the earlier messages.
    fn advance_sequence(&mut self, header: &Header, broadcast_stride: u32) -> bool {
        let sequence = header.sequence;
        match header.kind {
            _ if self.has_end_message => false,
            Kind::Relay => std::mem::replace(&mut self.last_relay, sequence) < sequence,
            Kind::Broadcast => {
                let previous = std::mem::replace(&mut self.last_broadcast, sequence);
                previous == 0 || previous + broadcast_stride == sequence
            }
            _ => true,
        }
    }
}

/// Compares `data` with the payload of `tag` from `offset`.
fn count_wrong_bytes(tag: u64, mut offset: usize, data: &[u8]) -> usize {
    const BLOCK_BYTES: usize = 256;
    let mut block = [0; BLOCK_BYTES + 8];
    let mut wrong_count = 0;
    for actual in data.chunks(BLOCK_BYTES) {
        let block = &mut block[..offset % 8 + actual.len()];
        fill_bytes(tag, offset as u64 / 8, block);
        let expected = &block[offset % 8..];
        if expected != actual {
            wrong_count +=
                expected.iter().zip(actual).filter(|(left, right)| left != right).count();
        }
        offset += actual.len();
    }
    wrong_count
}

/// Detects a repeated sequence number among the 64 highest.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct ReplayWindow {
    pub highest: u32,
    pub received_count: u32,
    /// Bit `n` is set if `highest - n` has arrived.
    bitmap: u64,
}

impl ReplayWindow {
    /// Records `sequence`, and returns whether it is new.
    pub fn insert(&mut self, sequence: u32) -> bool {
        if sequence > self.highest {
            self.bitmap = self.bitmap.unbounded_shl(sequence - self.highest);
            self.highest = sequence;
        }
        let bit = 1u64.unbounded_shl(self.highest - sequence);
        let is_new = self.bitmap & bit == 0;
        self.bitmap |= bit;
        self.received_count += u32::from(is_new);
        is_new
    }
}
