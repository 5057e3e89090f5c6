//! Reassembles a client's frames into messages.

use std::{
    mem,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use super::frame::{FrameError, Header, MAX_HEADER_BYTES, Opcode, append_unmasked};
use crate::context::CopiedBytes;

/// A message up to this size needs no reservation, so large messages never delay small ones.
const UNRESERVED_MESSAGE_BYTES: usize = 4096;
/// A message limit above the size of the pool enlarges the pool, up to this size.
const MAX_UNBUDGETED_BYTES: usize = 2 << 30;
/// A message is stalled if its next `MIN_PROGRESS_BYTES` take longer than this.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PROGRESS_BYTES: usize = 8 << 10;

/// The space that the incomplete messages of all streams share.
pub(crate) struct ReassemblyPool {
    message_limit_bytes: usize,
    /// At least `message_limit_bytes`.
    capacity_bytes: usize,
    pub(crate) reserved_bytes: usize,
    /// Set when a reservation ends, so that the owner retries the streams that wait.
    pub(crate) has_freed_space: bool,
}

impl ReassemblyPool {
    pub(crate) fn new(message_limit_bytes: usize, capacity_bytes: usize) -> Self {
        let message_limit_bytes = message_limit_bytes.min(capacity_bytes.max(MAX_UNBUDGETED_BYTES));
        let capacity_bytes = capacity_bytes.max(message_limit_bytes);
        Self { message_limit_bytes, capacity_bytes, reserved_bytes: 0, has_freed_space: true }
    }

    /// Returns whether less than a quarter of the pool is available.
    pub(crate) fn is_scarce(&self) -> bool {
        self.reserved_bytes > self.capacity_bytes / 4 * 3
    }

    /// Grows a reservation of `current_bytes`, and returns its new size.
    ///
    /// In the first half of the pool a message reserves only `step_bytes`, so that a declared length
    /// costs nothing. Beyond it, a message reserves its `whole_bytes` or waits, because streams that
    /// all hold a part while they wait for the rest would deadlock.
    fn grow_reservation(
        &mut self,
        current_bytes: usize,
        step_bytes: usize,
        whole_bytes: usize,
    ) -> Option<usize> {
        let other_bytes = self.reserved_bytes - current_bytes;
        let step_limit_bytes =
            (self.capacity_bytes / 2).min(self.capacity_bytes - self.message_limit_bytes);
        let (new_bytes, _) = [(step_bytes, step_limit_bytes), (whole_bytes, self.capacity_bytes)]
            .into_iter()
            .find(|&(size, limit)| size <= limit.saturating_sub(other_bytes))?;
        self.reserved_bytes = other_bytes + new_bytes;
        Some(new_bytes)
    }
}

/// The outcome of one [`Decoder::decode`] call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decoded {
    /// A message or control frame is in the payload buffer.
    Complete(Opcode),
    /// A frame that is not the last of its message was consumed. Call again.
    Fragment,
    /// All input was consumed.
    NeedsInput,
    /// The message does not fit the pool now. Retry with the remaining input.
    NeedsSpace,
}

/// The decoding state of one stream. It owns no memory between two messages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decoder(Option<Box<Partial>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Partial {
    header_prefix: Vec<u8>,
    /// The current frame. Its length and mask are relative to the next payload byte.
    frame: Option<Header>,
    /// `Some` from the first frame of a message until its last.
    message_opcode: Option<Opcode>,
    #[serde(with = "serde_bytes")]
    message: Vec<u8>,
    /// A control frame may arrive between two fragments of `message`.
    control_payload: Vec<u8>,
    reserved_bytes: usize,
    /// When a check last found progress, and the length of `message` then.
    #[serde(skip)]
    progress: Option<(Instant, usize)>,
    #[serde(skip)]
    copied_bytes: CopiedBytes,
}

impl Decoder {
    /// Advances `input` to the end of the next frame. A message or control frame replaces `payload`.
    pub(crate) fn decode(
        &mut self,
        input: &mut &[u8],
        payload: &mut Vec<u8>,
        pool: &mut ReassemblyPool,
    ) -> Result<Decoded, FrameError> {
        if self.0.is_none() {
            if input.is_empty() {
                return Ok(Decoded::NeedsInput);
            }
            if let Some(opcode) = decode_contiguous(input, payload, pool.message_limit_bytes) {
                return Ok(Decoded::Complete(opcode));
            }
        }
        let partial = self.0.get_or_insert_default();
        let decoded = partial.decode(input, payload, pool)?;
        if matches!(decoded, Decoded::Complete(_)) && partial.message_opcode.is_none() {
            self.clear(pool);
        }
        Ok(decoded)
    }

    /// Discards the incomplete message and returns its reservation to `pool`.
    pub(crate) fn clear(&mut self, pool: &mut ReassemblyPool) {
        pool.reserved_bytes -= self.reserved_bytes();
        pool.has_freed_space |= self.reserved_bytes() > 0;
        self.0 = None;
    }

    /// Records the progress of the incomplete message, and returns whether it is stalled. Only time
    /// in which the stream `is_waiting_for_client` counts.
    pub(crate) fn check_stalled(&mut self, now: Instant, is_waiting_for_client: bool) -> bool {
        let Some(partial) = &mut self.0 else { return false };
        let length = partial.message.len();
        partial.progress.take_if(|(_, previous_length)| {
            !is_waiting_for_client || length >= *previous_length + MIN_PROGRESS_BYTES
        });
        now - partial.progress.get_or_insert((now, length)).0 >= STALL_TIMEOUT
    }

    /// Returns whether the input so far ends between two messages.
    pub(crate) fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    /// Returns the incomplete message, and how much of it is copied.
    pub(crate) fn get_message_mut(&mut self) -> Option<(&mut Vec<u8>, &mut CopiedBytes)> {
        self.0.as_mut().map(|partial| (&mut partial.message, &mut partial.copied_bytes))
    }

    pub(crate) fn reserved_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |partial| partial.reserved_bytes)
    }
}

/// Decodes the common case without allocating: a valid unfragmented frame that is all in `input`.
fn decode_contiguous(input: &mut &[u8], payload: &mut Vec<u8>, limit: usize) -> Option<Opcode> {
    let (header, header_bytes) = Header::parse(input).ok()??;
    if !header.is_final || header.opcode == Opcode::Continuation || header.payload_bytes > limit {
        return None;
    }
    let (masked, rest) = input[header_bytes..].split_at_checked(header.payload_bytes)?;
    payload.clear();
    append_unmasked(masked, header.mask, payload);
    *input = rest;
    Some(header.opcode)
}

impl Partial {
    fn decode(
        &mut self,
        input: &mut &[u8],
        payload: &mut Vec<u8>,
        pool: &mut ReassemblyPool,
    ) -> Result<Decoded, FrameError> {
        if self.frame.is_none() {
            self.frame = self.read_header(input, pool.message_limit_bytes)?;
        }
        let Some(frame) = self.frame else { return Ok(Decoded::NeedsInput) };
        if !frame.opcode.is_control() && !self.reserve_space(&frame, input.len(), pool) {
            return Ok(Decoded::NeedsSpace);
        }
        self.frame = self.read_payload(frame, input);
        if self.frame.is_some() {
            return Ok(Decoded::NeedsInput);
        }
        if frame.opcode.is_control() {
            *payload = mem::take(&mut self.control_payload);
            return Ok(Decoded::Complete(frame.opcode));
        }
        if let Some(opcode) = self.message_opcode.take_if(|_| frame.is_final) {
            *payload = mem::take(&mut self.message);
            return Ok(Decoded::Complete(opcode));
        }
        Ok(Decoded::Fragment)
    }

    fn read_header(
        &mut self,
        input: &mut &[u8],
        limit_bytes: usize,
    ) -> Result<Option<Header>, FrameError> {
        let prefix_bytes = self.header_prefix.len();
        self.header_prefix.extend(input.iter().take(MAX_HEADER_BYTES));
        let Some((header, header_bytes)) = Header::parse(&self.header_prefix)? else {
            *input = &[];
            return Ok(None);
        };
        *input = &input[header_bytes.saturating_sub(prefix_bytes)..];
        self.header_prefix.clear();
        match (header.opcode, self.message_opcode) {
            (opcode, _) if opcode.is_control() => return Ok(Some(header)),
            (Opcode::Continuation, Some(_)) => {}
            (Opcode::Continuation, None) => {
                return Err(FrameError::Protocol("continuation frame outside a message"));
            }
            (_, Some(_)) => return Err(FrameError::Protocol("expected a continuation frame")),
            (opcode, None) => self.message_opcode = Some(opcode),
        }
        if self.message.len().saturating_add(header.payload_bytes) > limit_bytes {
            return Err(FrameError::MessageTooLarge { limit_bytes });
        }
        Ok(Some(header))
    }

    /// Makes space for the payload of `frame` in the next `input_bytes`. Returns whether there is any.
    fn reserve_space(
        &mut self,
        frame: &Header,
        input_bytes: usize,
        pool: &mut ReassemblyPool,
    ) -> bool {
        let length = self.message.len();
        let required_bytes = length + frame.payload_bytes.min(input_bytes);
        let known_bytes = length.saturating_add(frame.payload_bytes);
        let whole_bytes =
            if frame.is_final { known_bytes } else { pool.message_limit_bytes.max(known_bytes) };
        let step_bytes = required_bytes.next_power_of_two().min(whole_bytes);
        if required_bytes > self.reserved_bytes.max(UNRESERVED_MESSAGE_BYTES) {
            match pool.grow_reservation(self.reserved_bytes, step_bytes, whole_bytes) {
                Some(reserved_bytes) => self.reserved_bytes = reserved_bytes,
                None => return false,
            }
        }
        self.message.reserve_exact(step_bytes - length);
        true
    }

    /// Consumes payload of `frame`, and returns the part of the frame that is still missing.
    fn read_payload(&mut self, mut frame: Header, input: &mut &[u8]) -> Option<Header> {
        let (masked, rest) = input.split_at(frame.payload_bytes.min(input.len()));
        let is_control = frame.opcode.is_control();
        let buffer = if is_control { &mut self.control_payload } else { &mut self.message };
        append_unmasked(masked, frame.mask, buffer);
        *input = rest;
        frame.payload_bytes -= masked.len();
        frame.mask.rotate_left(masked.len() % 4);
        (frame.payload_bytes > 0).then_some(frame)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const LIMIT_BYTES: usize = 100_000;

    type Messages = Vec<(Opcode, Vec<u8>)>;

    fn create_pool() -> ReassemblyPool {
        ReassemblyPool::new(LIMIT_BYTES, LIMIT_BYTES)
    }

    pub(crate) fn encode_client_frame(is_final: bool, opcode: Opcode, payload: &[u8]) -> Vec<u8> {
        let mask = [0x37, 0xfa, 0x21, 0x3d];
        let mut frame = Vec::new();
        crate::websocket::frame::encode_frame(opcode, payload, &mut frame);
        frame.truncate(frame.len() - payload.len());
        frame[0] = u8::from(is_final) << 7 | opcode as u8;
        frame[1] |= 0x80;
        frame.extend(mask);
        append_unmasked(payload, mask, &mut frame);
        frame
    }

    /// Decodes `input` in chunks, with a checkpoint and restore of the decoder after each.
    fn decode_chunks(input: &[u8], chunk_bytes: usize) -> Result<Messages, FrameError> {
        let (mut decoder, mut pool) = (Decoder::default(), create_pool());
        let (mut messages, mut payload) = (Vec::new(), Vec::new());
        for mut chunk in input.chunks(chunk_bytes) {
            while !chunk.is_empty() {
                match decoder.decode(&mut chunk, &mut payload, &mut pool)? {
                    Decoded::Complete(opcode) => messages.push((opcode, payload.clone())),
                    Decoded::Fragment => {}
                    Decoded::NeedsInput => assert!(chunk.is_empty()),
                    Decoded::NeedsSpace => panic!("a single message does not fit the pool"),
                }
            }
            decoder = postcard::from_bytes(&postcard::to_vec(&decoder).unwrap()).unwrap();
            assert_eq!(pool.reserved_bytes, decoder.reserved_bytes());
        }
        Ok(messages)
    }

    #[test]
    fn decodes_the_masked_example_of_the_rfc() {
        let frame = [0x81, 0x85, 0x37, 0xfa, 0x21, 0x3d, 0x7f, 0x9f, 0x4d, 0x51, 0x58];
        for chunk_bytes in 1..=frame.len() {
            let expected = vec![(Opcode::Text, b"Hello".to_vec())];
            assert_eq!(decode_chunks(&frame, chunk_bytes), Ok(expected));
        }
    }

    #[test]
    fn rejects_protocol_violations() {
        let fragment = encode_client_frame(false, Opcode::Text, b"a");
        for input in [
            vec![0x81, 0x00],
            vec![0xc1, 0x80],
            vec![0x83, 0x80],
            encode_client_frame(false, Opcode::Ping, b""),
            encode_client_frame(true, Opcode::Ping, &[0; 126]),
            encode_client_frame(true, Opcode::Continuation, b""),
            fragment.repeat(2),
        ] {
            let result = decode_chunks(&input, usize::MAX);
            assert!(matches!(result, Err(FrameError::Protocol(_))), "accepted {input:?}");
        }
    }

    #[test]
    fn rejects_an_oversized_message_at_its_header() {
        let mut fragments = encode_client_frame(false, Opcode::Binary, &[0; LIMIT_BYTES]);
        fragments.extend([0x80, 0x81, 0, 0, 0, 0]);
        for input in [fragments, [&[0x82][..], &[0xff; 13]].concat()] {
            let expected = FrameError::MessageTooLarge { limit_bytes: LIMIT_BYTES };
            assert_eq!(decode_chunks(&input, usize::MAX), Err(expected));
        }
    }

    #[test]
    fn full_pool_delays_only_large_messages() {
        let large = encode_client_frame(true, Opcode::Binary, &[1; LIMIT_BYTES]);
        let small = encode_client_frame(true, Opcode::Binary, &[2; 100]);
        let (mut decoders, mut pool) = (<[Decoder; 3]>::default(), create_pool());
        let mut decode = |index: usize, mut input: &[u8]| {
            decoders[index].decode(&mut input, &mut Vec::new(), &mut pool).unwrap()
        };
        let (start, rest) = large.split_at(2 * UNRESERVED_MESSAGE_BYTES);
        assert_eq!(decode(0, start), Decoded::NeedsInput);
        assert_eq!(decode(1, start), Decoded::NeedsSpace);
        assert_eq!(decode(2, &small[..50]), Decoded::NeedsInput);
        for (index, rest) in [(2, &small[50..]), (0, rest), (1, &large[MAX_HEADER_BYTES..])] {
            assert_eq!(decode(index, rest), Decoded::Complete(Opcode::Binary));
        }
    }

    proptest! {
        #[test]
        fn fragmented_messages_survive_a_checkpoint_at_any_byte(
            messages in vec(vec((0..300_usize, any::<bool>()), 1..4), 1..5),
            chunk_bytes in 1..400_usize,
        ) {
            let (mut input, mut expected) = (Vec::new(), Vec::new());
            for fragments in messages {
                let mut message = Vec::new();
                for (index, &(length, has_ping)) in fragments.iter().enumerate() {
                    if has_ping {
                        input.extend(encode_client_frame(true, Opcode::Ping, b"ping"));
                        expected.push((Opcode::Ping, b"ping".to_vec()));
                    }
                    let payload: Vec<u8> = (0..length).map(|offset| offset as u8).collect();
                    let opcode = if index == 0 { Opcode::Binary } else { Opcode::Continuation };
                    let is_final = index + 1 == fragments.len();
                    input.extend(encode_client_frame(is_final, opcode, &payload));
                    message.extend(payload);
                }
                expected.push((Opcode::Binary, message));
            }
            prop_assert_eq!(decode_chunks(&input, chunk_bytes), Ok(expected));
        }

        #[test]
        fn arbitrary_input_decodes_the_same_in_any_chunk_size(
            input in vec(prop_oneof![any::<u8>(), 0x80..0x8b_u8, 0..3_u8], 0..100),
            chunk_bytes in 1..20_usize,
        ) {
            prop_assert_eq!(decode_chunks(&input, chunk_bytes), decode_chunks(&input, usize::MAX));
        }
    }
}
