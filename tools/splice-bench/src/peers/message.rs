//! The benchmark's messages. A payload is a function of its header, so any altered byte shows.

use anyhow::{Context, Result, ensure};

use super::room_schedule::RoomSchedule;
use crate::{random::Random, time::Micros};

const HEADER_BYTES: usize = 24;
const MIN_BYTES: usize = HEADER_BYTES + 8;
/// A schedule follows the header, and the payload is a function of both.
pub const SCHEDULE_MESSAGE_BYTES: u32 = (MIN_BYTES + 8 * RoomSchedule::WORD_COUNT) as u32;
const MAX_BYTES: usize = 1 << 20;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// What the backend does with a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::FromRepr)]
pub enum Kind {
    /// Returns it to the sender.
    Echo,
    /// Only verifies it.
    Input,
    /// Sends each member of the room a different message.
    Tick,
    /// Sends each member of the room the same message.
    Broadcast,
    /// Starts the [`RoomSchedule`] that it carries.
    Schedule,
}

/// The fields that determine a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    /// The length of the whole message.
    pub len: u32,
    pub room: u16,
    /// The connection that sends or receives it, or 0 in a broadcast to clients.
    pub connection: u32,
    /// Counts a connection's messages in one direction, or a room's broadcasts.
    pub sequence: u32,
    /// When the request was due, on the clock of [`crate::time::read_clock`].
    pub due: Micros,
}

/// Splits a byte stream into verified messages.
#[derive(Default)]
pub struct Decoder {
    partial: Vec<u8>,
}

impl Header {
    /// Appends the whole message to `output`.
    pub fn encode_message(&self, output: &mut Vec<u8>) {
        self.encode_with_arguments(&[], output);
    }

    /// Appends a message in which `arguments` follow the header.
    pub fn encode_with_arguments(&self, arguments: &[u64], output: &mut Vec<u8>) {
        let start = output.len();
        self.to_words().iter().chain(arguments).for_each(|word| output.extend(word.to_le_bytes()));
        let (seed, payload_start) = (derive_seed(&output[start..]), output.len());
        output.resize(start + self.len as usize, 0);
        let (words, tail) = output[payload_start..].as_chunks_mut();
        words.iter_mut().enumerate().for_each(|(index, word)| *word = derive_word(seed, index));
        tail.copy_from_slice(&derive_word(seed, words.len())[..tail.len()]);
    }

    fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Self> {
        let words: [u64; 3] = decode_words(bytes);
        let (len, kind_index) = (words[0] as u32, (words[0] >> 48) as usize);
        ensure!((MIN_BYTES..=MAX_BYTES).contains(&(len as usize)), "invalid message length {len}");

        Ok(Self {
            kind: Kind::from_repr(kind_index)
                .with_context(|| format!("invalid message kind {kind_index}"))?,
            len,
            room: (words[0] >> 32) as u16,
            connection: words[1] as u32,
            sequence: (words[1] >> 32) as u32,
            due: words[2],
        })
    }

    fn verify_payload(&self, message: &[u8]) -> Result<()> {
        let word_count = if self.kind == Kind::Schedule { RoomSchedule::WORD_COUNT } else { 0 };
        let (prefix, payload) = message.split_at(message.len().min(HEADER_BYTES + 8 * word_count));
        ensure!(payload.len() >= 8, "{self:?} is too short");
        let (seed, (words, tail)) = (derive_seed(prefix), payload.as_chunks());
        // Without an early exit the loop vectorizes.
        let difference = words.iter().enumerate().fold(0, |difference, (index, word)| {
            difference | u64::from_le_bytes(*word) ^ u64::from_le_bytes(derive_word(seed, index))
        });
        let is_exact = difference == 0 && derive_word(seed, words.len()).starts_with(tail);
        ensure!(is_exact, "wrong payload bytes in {self:?}");
        Ok(())
    }

    fn to_words(self) -> [u64; 3] {
        [
            u64::from(self.len) | u64::from(self.room) << 32 | (self.kind as u64) << 48,
            u64::from(self.connection) | u64::from(self.sequence) << 32,
            self.due,
        ]
    }
}

impl Decoder {
    /// Verifies each message that `data` completes, and passes it on with its bytes.
    pub fn decode_messages(
        &mut self,
        mut data: &[u8],
        mut handle_message: impl FnMut(Header, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut deliver_message = |header: Header, message: &[u8]| {
            header.verify_payload(message)?;
            handle_message(header, message)
        };
        while !self.partial.is_empty() && !data.is_empty() {
            let header = self.partial.first_chunk().map(Header::decode).transpose()?;
            let target_len = header.map_or(HEADER_BYTES, |header| header.len as usize);
            let (part, rest) = data.split_at(data.len().min(target_len - self.partial.len()));
            self.partial.extend_from_slice(part);
            data = rest;
            if let Some(header) = header.filter(|_| self.partial.len() == target_len) {
                deliver_message(header, &self.partial)?;
                self.partial.clear();
            }
        }
        while let Some(header) = data.first_chunk().map(Header::decode).transpose()?
            && let Some(message) = data.split_off(..header.len as usize)
        {
            deliver_message(header, message)?;
        }
        self.partial.extend_from_slice(data);
        Ok(())
    }
}

/// Draws a length from 64 to 256 bytes.
pub fn draw_message_len(random: &mut Random) -> u32 {
    64 + random.draw_below(256 - 64 + 1) as u32
}

/// Checks that `header` has the sequence number `next`, and advances that.
pub fn check_sequence(header: &Header, next: &mut u32) -> Result<()> {
    let expected = take_sequence(next);
    ensure!(header.sequence == expected, "expected sequence {expected} in {header:?}");
    Ok(())
}

/// Like [`check_sequence`], for messages that may be lost. Returns whether any were.
pub fn skip_to_sequence(header: &Header, next: &mut u32) -> Result<bool> {
    ensure!(header.sequence >= *next, "{header:?} is repeated or reordered");
    Ok(std::mem::replace(next, header.sequence + 1) != header.sequence)
}

/// Returns the sequence number `next`, and advances it.
pub fn take_sequence(next: &mut u32) -> u32 {
    std::mem::replace(next, next.wrapping_add(1))
}

/// Returns the schedule in a verified `message` of [`Kind::Schedule`].
pub fn decode_schedule(message: &[u8]) -> RoomSchedule {
    RoomSchedule::from_words(decode_words(&message[HEADER_BYTES..]))
}

fn decode_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

fn derive_seed(prefix: &[u8]) -> u64 {
    let words = prefix.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    words.fold(0, |seed, word| (seed ^ word).wrapping_mul(GOLDEN_RATIO).rotate_left(29))
}

fn derive_word(seed: u64, index: usize) -> [u8; 8] {
    let value = seed.wrapping_add((index as u64).wrapping_mul(GOLDEN_RATIO));
    (value ^ value >> 31).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;

    fn encode_messages(len: u32) -> (Vec<Header>, Vec<u8>) {
        let header = Header { kind: Kind::Tick, len, room: 1, connection: 2, sequence: 0, due: 3 };
        let (headers, mut bytes) = (vec![header, Header { sequence: 1, ..header }], Vec::new());
        headers.iter().for_each(|header| header.encode_message(&mut bytes));
        (headers, bytes)
    }

    fn decode_all(bytes: &[u8], chunk_len: usize) -> Result<Vec<Header>> {
        let (mut decoder, mut headers, mut next) = (Decoder::default(), Vec::new(), 0);
        for chunk in bytes.chunks(chunk_len) {
            decoder.decode_messages(chunk, |header, _| {
                headers.push(header);
                check_sequence(&header, &mut next)
            })?;
        }
        Ok(headers)
    }

    #[test]
    fn lost_message_is_detected() {
        assert!(decode_all(&encode_messages(40).1[40..], 64).is_err());
    }

    proptest! {
        #[test]
        fn messages_survive_any_split(len in 32..300u32, chunk_len in 1..700usize) {
            let (headers, bytes) = encode_messages(len);
            prop_assert_eq!(decode_all(&bytes, chunk_len).unwrap(), headers);
        }

        #[test]
        fn altered_byte_is_detected(len in 32..300u32, index: Index, mask in 1..=255u8) {
            let (_, mut bytes) = encode_messages(len);
            *index.get_mut(&mut bytes) ^= mask;
            prop_assert!(!decode_all(&bytes, 64).is_ok_and(|headers| headers.len() == 2));
        }
    }
}
