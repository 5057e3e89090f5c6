//! WebSocket (RFC 6455) as a stream of binary payload. Unlike a library's client, this one keeps no
//! buffer per connection, and lets a write be split inside a frame header.

use bytes::BufMut;

/// The sample key of RFC 6455 section 1.3, and the server's answer to it.
const KEY: &str = "dGhlIHNhbXBsZSBub25jZQ==";
const ACCEPT: &str = "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=";
const MAX_RESPONSE_BYTES: usize = 4_096;
/// Below the SDK's message limit. A longer payload is sent as several messages.
const MAX_MESSAGE_BYTES: usize = 512 * 1024;
const NORMAL_CLOSURE: [u8; 2] = 1_000u16.to_be_bytes();

const FINAL_FRAGMENT: u8 = 0x80;
const MASKED: u8 = 0x80;
const CONTINUATION: u8 = 0;
const BINARY: u8 = 2;
const CLOSE: u8 = 8;
const PING: u8 = 9;
const PONG: u8 = 10;

pub fn encode_upgrade_request(host: &str, path: &str) -> String {
    format!(
        "GET /{path} HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {KEY}\r\nSec-WebSocket-Version: 13\r\n\r\n"
    )
}

/// Answers [`encode_upgrade_request`], whose key is always the same.
pub fn encode_upgrade_response() -> String {
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {ACCEPT}\r\n\r\n"
    )
}

pub fn encode_binary(payload: &[u8], mask: [u8; 4]) -> Vec<u8> {
    encode_frames(payload, Some(mask))
}

/// A server's frames have no `mask`.
pub fn encode_frames(payload: &[u8], mask: Option<[u8; 4]>) -> Vec<u8> {
    let mut frames = Vec::with_capacity(payload.len() + 14);
    payload
        .chunks(MAX_MESSAGE_BYTES)
        .for_each(|part| append_frame(BINARY, part, mask, &mut frames));
    frames
}

pub fn encode_close(mask: impl Into<Option<[u8; 4]>>) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(CLOSE, &NORMAL_CLOSURE, mask.into(), &mut frame);
    frame
}

fn append_frame(opcode: u8, payload: &[u8], mask: Option<[u8; 4]>, output: &mut Vec<u8>) {
    output.put_u8(FINAL_FRAGMENT | opcode);
    let (len_code, extension_len) = match payload.len() {
        len @ ..126 => (len as u8, 0),
        ..0x1_0000 => (126, 2),
        _ => (127, 8),
    };
    output.put_u8(mask.map_or(0, |_| MASKED) | len_code);
    output.put_slice(&(payload.len() as u64).to_be_bytes()[8 - extension_len..]);
    let Some(mask) = mask else { return output.put_slice(payload) };
    output.put_slice(&mask);
    output.extend(apply_mask(payload, mask));
}

fn apply_mask(payload: &[u8], mask: [u8; 4]) -> impl Iterator<Item = u8> {
    payload.iter().enumerate().map(move |(index, byte)| byte ^ mask[index % 4])
}

/// Removes a complete frame of this client from `input`. Returns its payload, or `None` for a Close.
pub fn take_client_frame(input: &mut Vec<u8>) -> Option<Option<Vec<u8>>> {
    let (&[first, len_code], remainder) = input.split_first_chunk()?;
    let (len, remainder) = split_length(len_code & !MASKED, remainder)?;
    let (&mask, remainder) = remainder.split_first_chunk()?;
    let (payload, remainder) = remainder.split_at_checked(len)?;
    let payload = (first & !FINAL_FRAGMENT != CLOSE).then(|| apply_mask(payload, mask).collect());
    *input = remainder.to_vec();
    Some(payload)
}

/// Returns the payload's length, and the bytes after the length's extension in `input`.
fn split_length(len_code: u8, input: &[u8]) -> Option<(usize, &[u8])> {
    let (len_bytes, remainder) = match len_code {
        ..126 => return Some((len_code.into(), input)),
        126 => input.split_at_checked(2)?,
        127 => input.split_at_checked(8)?,
        _ => return None,
    };
    Some((len_bytes.iter().fold(0, |len, &byte| len << 8 | usize::from(byte)), remainder))
}

/// What the server sent.
#[derive(Debug, PartialEq, Eq)]
pub enum Item<'a> {
    Upgraded,
    Payload(&'a [u8]),
    /// A Close frame with status 1000.
    Close,
}

/// Parses a server's response and frames incrementally.
#[derive(Debug, Default)]
pub struct Decoder {
    is_upgraded: bool,
    /// An incomplete response, frame header or control frame.
    prefix: Vec<u8>,
    remaining_payload_len: usize,
}

impl Decoder {
    /// Consumes `input` up to the end of the next item. Returns `None` once all is consumed.
    pub fn decode_item<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<Item<'a>>, String> {
        while !input.is_empty() {
            if self.remaining_payload_len > 0 {
                let payload;
                (payload, *input) = input.split_at(self.remaining_payload_len.min(input.len()));
                self.remaining_payload_len -= payload.len();
                return Ok(Some(Item::Payload(payload)));
            }
            if self.is_upgraded
                && self.prefix.is_empty()
                && let Some(len) = take_data_header(input)
            {
                self.remaining_payload_len = len;
                continue;
            }
            self.prefix.extend(input.split_off_first());
            let item = if self.is_upgraded { self.parse_frame() } else { self.parse_response() }?;
            if item.is_some() {
                self.prefix = Vec::new();
                return Ok(item);
            }
        }
        Ok(None)
    }

    fn parse_response(&mut self) -> Result<Option<Item<'static>>, String> {
        if !self.prefix.ends_with(b"\r\n\r\n") && self.prefix.len() < MAX_RESPONSE_BYTES {
            return Ok(None);
        }
        let response = String::from_utf8_lossy(&self.prefix);
        if !response.starts_with("HTTP/1.1 101 ") || !response.contains(ACCEPT) {
            return Err(format!(
                "upgrade refused: {}",
                response.lines().next().unwrap_or_default()
            ));
        }
        self.is_upgraded = true;
        Ok(Some(Item::Upgraded))
    }

    fn parse_frame(&mut self) -> Result<Option<Item<'static>>, String> {
        if let Some(len) = take_data_header(&mut self.prefix.as_slice()) {
            self.remaining_payload_len = len;
            self.prefix.clear();
        }
        let [first, len_code, remainder @ ..] = self.prefix.as_slice() else { return Ok(None) };
        match (first & !FINAL_FRAGMENT, *len_code, remainder.len()) {
            (BINARY | CONTINUATION, 126 | 127, _) => return Ok(None),
            (CLOSE | PING | PONG, ..126, len) if len < (*len_code).into() => return Ok(None),
            (CLOSE, ..126, _) if remainder.starts_with(&NORMAL_CLOSURE) => {
                return Ok(Some(Item::Close));
            }
            (PING | PONG, ..126, _) => {}
            _ => return Err(format!("unexpected WebSocket frame {:02x?}", self.prefix)),
        }
        self.prefix.clear();
        Ok(None)
    }
}

/// If `input` starts with the whole header of a data frame, consumes it and returns the payload's
/// length.
fn take_data_header(input: &mut &[u8]) -> Option<usize> {
    let (&[first, len_code], remainder) = input.split_first_chunk()?;
    let is_data = matches!(first & !FINAL_FRAGMENT, BINARY | CONTINUATION);
    let len;
    (len, *input) = split_length(len_code, remainder).filter(|_| is_data)?;
    Some(len)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_decode_alike_in_any_chunks(chunk_len in 1..400usize) {
            let response = format!("HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: {ACCEPT}\r\n\r\n");
            let frames = [&[0x82, 1, 7, 0x89, 0, 0x82, 126, 1, 0][..], &[7; 256], &[0x88, 2, 3, 232]];
            let input = [response.as_bytes(), &frames.concat()].concat();
            let (mut decoder, mut payload, mut others) = (Decoder::default(), Vec::new(), Vec::new());
            for mut chunk in input.chunks(chunk_len) {
                while let Some(item) = decoder.decode_item(&mut chunk).unwrap() {
                    match item {
                        Item::Payload(part) => payload.extend_from_slice(part),
                        other => others.push(other),
                    }
                }
            }
            prop_assert_eq!((payload, others), (vec![7; 257], vec![Item::Upgraded, Item::Close]));
        }

        #[test]
        fn arbitrary_input_does_not_panic(input: Vec<u8>, is_upgraded: bool) {
            let (mut decoder, mut input) = (Decoder { is_upgraded, ..Decoder::default() }, &input[..]);
            while let Ok(Some(_)) = decoder.decode_item(&mut input) {}
        }
    }
}
