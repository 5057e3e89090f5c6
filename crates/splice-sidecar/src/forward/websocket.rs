//! Follows a server's WebSocket frames, so that a drain can send its Close frame between two.

use serde::{Deserialize, Serialize};

/// Status 1012, "Service Restart".
pub(super) const RESTART_CLOSE_FRAME: &[u8] = &[0x88, 2, 0x03, 0xf4];
const MAX_HEAD_BYTES: usize = 64 << 10;
const CLOSE_OPCODE: u8 = 8;

/// How far the server's output has come.
#[derive(Serialize, Deserialize)]
pub(super) enum OutputPosition {
    /// The response's head so far, in lower case.
    Head(Vec<u8>),
    /// The frame header so far.
    Header(Vec<u8>),
    /// The remaining length of a frame.
    Payload(u64),
    /// The stream is no WebSocket, or the server has closed it.
    Other,
}

impl OutputPosition {
    pub fn is_websocket(&self) -> bool {
        matches!(self, Self::Header(_) | Self::Payload(_))
    }

    pub fn is_between_frames(&self) -> bool {
        matches!(self, Self::Header(header) if header.is_empty())
    }

    /// Advances through `data`, or with `is_draining` at most to the end of the current frame.
    /// Returns the consumed length.
    pub fn consume_bytes(&mut self, data: &[u8], is_draining: bool) -> usize {
        let mut offset = 0;
        while offset < data.len() && !(is_draining && self.is_between_frames()) {
            let (step_bytes, next) = match self {
                Self::Other => return data.len(),
                Self::Head(head) => {
                    head.push(data[offset].to_ascii_lowercase());
                    (1, parse_head(head))
                }
                Self::Header(header) => {
                    header.push(data[offset]);
                    (1, parse_frame_header(header))
                }
                Self::Payload(remaining_bytes) => {
                    let step_bytes = (*remaining_bytes).min((data.len() - offset) as u64);
                    (step_bytes as usize, Some(expect_payload(*remaining_bytes - step_bytes)))
                }
            };
            offset += step_bytes;
            if let Some(next) = next {
                *self = next;
            }
        }
        offset
    }
}

fn parse_head(head: &[u8]) -> Option<OutputPosition> {
    if !head.iter().zip(b"http/1.1 101").all(|(byte, expected)| byte == expected)
        || head.len() > MAX_HEAD_BYTES
    {
        return Some(OutputPosition::Other);
    }
    let is_upgrade = |line: &[u8]| {
        line.strip_prefix(b"upgrade:").is_some_and(|it| it.trim_ascii() == b"websocket")
    };
    head.ends_with(b"\r\n\r\n").then(|| match head.split(|&byte| byte == b'\n').any(is_upgrade) {
        true => expect_payload(0),
        false => OutputPosition::Other,
    })
}

fn parse_frame_header(header: &[u8]) -> Option<OutputPosition> {
    match *header {
        [first] if first & 0x0f == CLOSE_OPCODE => Some(OutputPosition::Other),
        // A server must not mask a frame.
        [_, 128..=255] => Some(OutputPosition::Other),
        [_, length @ 0..=125] => Some(expect_payload(length.into())),
        [_, 126, high, low] => Some(expect_payload(u16::from_be_bytes([high, low]).into())),
        [_, 127, ref length @ ..] => {
            Some(expect_payload(u64::from_be_bytes(length.try_into().ok()?)))
        }
        _ => None,
    }
}

fn expect_payload(length: u64) -> OutputPosition {
    if length == 0 { OutputPosition::Header(Vec::new()) } else { OutputPosition::Payload(length) }
}
