//! Frame headers and payload rules (RFC 6455, sections 5 and 7.4).

use serde::{Deserialize, Serialize};

use crate::{CloseReason, CloseStatus, Message};

pub(crate) const MAX_HEADER_BYTES: usize = 14;
pub(crate) const CLOSE_NORMAL: u16 = 1000;
/// Stands for a Close frame without a code. It is never sent.
pub(crate) const CLOSE_NO_STATUS: u16 = 1005;
/// Stands for the end of a connection without a Close frame. It is never sent.
const CLOSE_ABNORMAL: u16 = 1006;
pub(crate) const CLOSE_INTERNAL_ERROR: u16 = 1011;
pub(crate) const ABNORMAL_CLOSE: CloseStatus =
    CloseStatus { code: CLOSE_ABNORMAL as u64, reason: String::new() };
pub(crate) const MAX_CONTROL_PAYLOAD_BYTES: usize = 125;
const FINAL_BIT: u8 = 0x80;
const RESERVED_BITS: u8 = 0x70;
pub(crate) const MASK_BIT: u8 = 0x80;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::FromRepr)]
pub(crate) enum Opcode {
    Continuation = 0,
    Text = 1,
    Binary = 2,
    Close = 8,
    Ping = 9,
    Pong = 10,
}

/// Why a client's input is rejected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("{0}")]
    Protocol(&'static str),
    #[error("text is not valid UTF-8")]
    InvalidText,
    #[error("message exceeds the limit of {limit_bytes} bytes")]
    MessageTooLarge { limit_bytes: usize },
}

/// The header of a client's frame.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) is_final: bool,
    pub(crate) opcode: Opcode,
    pub(crate) mask: [u8; 4],
    pub(crate) payload_bytes: usize,
}

impl Opcode {
    pub(crate) fn is_control(self) -> bool {
        matches!(self, Self::Close | Self::Ping | Self::Pong)
    }
}

impl FrameError {
    pub(crate) fn close_code(self) -> u16 {
        match self {
            Self::Protocol(_) => 1002,
            Self::InvalidText => 1007,
            Self::MessageTooLarge { .. } => 1009,
        }
    }

    pub(crate) fn close_reason(self) -> CloseReason {
        match self {
            Self::Protocol(_) | Self::InvalidText => CloseReason::ProtocolError,
            Self::MessageTooLarge { .. } => CloseReason::MessageTooLarge,
        }
    }
}

impl Header {
    /// Returns the header at the start of `input` and its length, or `None` if it is incomplete.
    pub(crate) fn parse(input: &[u8]) -> Result<Option<(Self, usize)>, FrameError> {
        let Some((&[flags, length_byte], rest)) = input.split_first_chunk() else {
            return Ok(None);
        };
        let opcode = Opcode::from_repr((flags & 0x0f).into())
            .ok_or(FrameError::Protocol("reserved opcode"))?;
        let is_final = flags & FINAL_BIT != 0;
        let short_length = usize::from(length_byte & !MASK_BIT);
        if flags & RESERVED_BITS != 0 {
            return Err(FrameError::Protocol("reserved bit set without an extension"));
        }
        if length_byte & MASK_BIT == 0 {
            return Err(FrameError::Protocol("client frame is not masked"));
        }
        if opcode.is_control() && (!is_final || short_length > MAX_CONTROL_PAYLOAD_BYTES) {
            return Err(FrameError::Protocol("control frame is fragmented or exceeds 125 bytes"));
        }
        Ok(parse_length(short_length, rest).and_then(|(payload_bytes, rest)| {
            let (&mask, rest) = rest.split_first_chunk()?;
            Some((Self { is_final, opcode, mask, payload_bytes }, input.len() - rest.len()))
        }))
    }
}

/// Appends one unfragmented server frame to `output`.
pub(crate) fn encode_frame(opcode: Opcode, payload: &[u8], output: &mut Vec<u8>) {
    output.push(FINAL_BIT | opcode as u8);
    match u16::try_from(payload.len()) {
        Ok(length @ ..126) => output.push(length as u8),
        Ok(length) => {
            output.push(126);
            output.extend_from_slice(&length.to_be_bytes());
        }
        Err(_) => {
            output.push(127);
            output.extend_from_slice(&(payload.len() as u64).to_be_bytes());
        }
    }
    output.extend_from_slice(payload);
}

pub(crate) fn encode_message(message: Message<'_>, output: &mut Vec<u8>) {
    let opcode = match message {
        Message::Text(_) => Opcode::Text,
        Message::Binary(_) => Opcode::Binary,
    };
    encode_frame(opcode, message.as_bytes(), output);
}

/// Appends a Close frame to `output`. `reason` is truncated to fit a control frame.
pub(crate) fn encode_close(code: u16, reason: &str, output: &mut Vec<u8>) {
    let code = match code {
        CLOSE_NO_STATUS | CLOSE_ABNORMAL => return encode_frame(Opcode::Close, &[], output),
        _ if is_valid_close_code(code) => code,
        _ => {
            tracing::error!(code, "invalid WebSocket close code; sending {CLOSE_INTERNAL_ERROR}");
            CLOSE_INTERNAL_ERROR
        }
    };
    let reason_bytes = reason.floor_char_boundary(MAX_CONTROL_PAYLOAD_BYTES - size_of::<u16>());
    let payload = [&code.to_be_bytes(), &reason.as_bytes()[..reason_bytes]].concat();
    encode_frame(Opcode::Close, &payload, output);
}

/// Validates the payload of a Close frame, and returns its status code and reason.
pub(crate) fn parse_close(payload: &[u8]) -> Result<(u16, &str), FrameError> {
    if payload.is_empty() {
        return Ok((CLOSE_NO_STATUS, ""));
    }
    let (&code, reason) =
        payload.split_first_chunk().ok_or(FrameError::Protocol("truncated close code"))?;
    let (code, reason) = (u16::from_be_bytes(code), parse_text(reason)?);
    is_valid_close_code(code)
        .then_some((code, reason))
        .ok_or(FrameError::Protocol("reserved close code"))
}

fn is_valid_close_code(code: u16) -> bool {
    matches!(code, 1000..=1003 | 1007..=1014 | 3000..=4999)
}

pub(crate) fn parse_text(payload: &[u8]) -> Result<&str, FrameError> {
    str::from_utf8(payload).map_err(|_| FrameError::InvalidText)
}

/// Appends `masked` to `output` with `mask` removed.
pub(crate) fn append_unmasked(masked: &[u8], mask: [u8; 4], output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(masked);
    let (words, remainder) = output[start..].as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    for (byte, mask_byte) in remainder.iter_mut().zip(mask) {
        *byte ^= mask_byte;
    }
}

pub(crate) fn parse_length(short_length: usize, input: &[u8]) -> Option<(usize, &[u8])> {
    match short_length {
        126 => {
            let (&length, rest) = input.split_first_chunk()?;
            Some((u16::from_be_bytes(length).into(), rest))
        }
        127 => {
            let (&length, rest) = input.split_first_chunk()?;
            Some((u64::from_be_bytes(length).try_into().unwrap_or(usize::MAX), rest))
        }
        _ => Some((short_length, input)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encode_frame_uses_the_shortest_length_field() {
        for (payload_bytes, header_bytes) in [(125, 2), (126, 4), (65_535, 4), (65_536, 10)] {
            let mut output = Vec::new();
            encode_frame(Opcode::Binary, &vec![0; payload_bytes], &mut output);
            assert_eq!(output.len(), header_bytes + payload_bytes);
        }
    }

    #[test]
    fn encode_close_truncates_the_reason_at_a_character_boundary() {
        let mut output = Vec::new();
        encode_close(4000, &"é".repeat(100), &mut output);
        assert_eq!(output[1], 124);
        assert_eq!(parse_close(&output[2..]), Ok((4000, &*"é".repeat(61))));
    }

    #[test]
    fn encode_close_writes_a_valid_frame_for_every_code() {
        for (code, expected) in [(0, 1011), (1004, 1011), (1005, 1005), (1006, 1005), (5000, 1011)]
        {
            let mut output = Vec::new();
            encode_close(code, "", &mut output);
            assert_eq!(parse_close(&output[2..]), Ok((expected, "")));
        }
    }

    #[test]
    fn parse_close_rejects_invalid_payloads() {
        for payload in [&[3][..], &1005u16.to_be_bytes(), &999u16.to_be_bytes(), &[3, 232, 0xff]] {
            assert!(parse_close(payload).is_err(), "accepted {payload:?}");
        }
    }
}
