//! The frames of HTTP/2 (RFC 9113), as far as a reader of header blocks needs them.

use std::io::{self, ErrorKind};

use crate::hpack::{Decoder, Field, MAX_BLOCK_LEN, encode_literals};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const FRAME_HEADER_LEN: usize = 9;
/// Every peer accepts a frame with this much payload.
pub const MAX_PAYLOAD_LEN: usize = 16 << 10;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 0x01;
pub const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
const PRIORITY_LEN: usize = 5;

pub struct FrameHeader {
    pub payload_len: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
}

/// A HEADERS frame and its CONTINUATION frames.
pub struct HeaderBlock<'a> {
    /// The frames as they were received.
    pub frames: &'a [u8],
    pub fields: Vec<Field>,
    priority: &'a [u8],
}

impl<'a> HeaderBlock<'a> {
    /// Decodes the block that starts with the frame `first`, once `input` has all of it.
    ///
    /// `scanned_len` keeps the length of its complete frames between calls.
    pub fn decode(
        input: &'a [u8],
        first: &FrameHeader,
        scanned_len: &mut usize,
        decoder: &mut Decoder,
    ) -> io::Result<Option<Self>> {
        let Some(frames) = find_block(input, first.stream_id, scanned_len)? else {
            return Ok(None);
        };
        let (priority, fields) = decode_frames(frames, decoder)
            .ok_or_else(|| create_error("an HTTP/2 header block is malformed or too large"))?;
        Ok(Some(Self { frames, fields, priority }))
    }

    /// Appends frames like `first` that carry the fields without any dynamic table.
    pub fn append_as_literals(&self, first: &FrameHeader, output: &mut Vec<u8>) {
        let payload = [self.priority, &encode_literals(&self.fields)].concat();
        let (mut kind, mut flags) = (HEADERS, first.flags & (END_STREAM | PRIORITY));
        let mut chunks = payload.chunks(MAX_PAYLOAD_LEN);
        while let Some(chunk) = chunks.next() {
            let end_flag = if chunks.len() == 0 { END_HEADERS } else { 0 };
            append_frame(output, kind, flags | end_flag, first.stream_id, chunk);
            (kind, flags) = (CONTINUATION, 0);
        }
    }
}

pub fn parse_header(input: &[u8]) -> Option<FrameHeader> {
    let (&[high, middle, low, kind, flags], rest) = input.split_first_chunk()?;
    let payload_len = u32::from_be_bytes([0, high, middle, low]) as usize;
    let stream_id = u32::from_be_bytes(*rest.first_chunk()?) & (u32::MAX >> 1);
    Some(FrameHeader { payload_len, kind, flags, stream_id })
}

pub fn append_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend(&(payload.len() as u32).to_be_bytes()[1..]);
    output.extend([kind, flags].into_iter().chain(stream_id.to_be_bytes()));
    output.extend(payload);
}

pub fn create_error(message: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

/// Returns the frames of the header block at the start of `input`, if it is complete.
fn find_block<'a>(
    input: &'a [u8],
    stream_id: u32,
    scanned_len: &mut usize,
) -> io::Result<Option<&'a [u8]>> {
    while let Some(header) = input.get(*scanned_len..).and_then(parse_header) {
        let end = *scanned_len + FRAME_HEADER_LEN + header.payload_len;
        if *scanned_len > 0 && (header.kind, header.stream_id) != (CONTINUATION, stream_id) {
            return Err(create_error("another frame interrupts an HTTP/2 header block"));
        } else if end > MAX_BLOCK_LEN {
            return Err(create_error("an HTTP/2 header block exceeds 256 KiB"));
        } else if end > input.len() {
            break;
        } else if header.flags & END_HEADERS != 0 {
            *scanned_len = 0;
            return Ok(Some(&input[..end]));
        }
        *scanned_len = end;
    }
    Ok(None)
}

/// Returns the priority fields and the header fields of a complete block.
fn decode_frames<'a>(
    mut frames: &'a [u8],
    decoder: &mut Decoder,
) -> Option<(&'a [u8], Vec<Field>)> {
    let (mut priority, mut block) = (&[][..], Vec::new());
    while let Some(header) = parse_header(frames) {
        let frame = frames.split_off(..FRAME_HEADER_LEN + header.payload_len)?;
        let mut payload = &frame[FRAME_HEADER_LEN..];
        if header.kind == HEADERS && header.flags & PADDED != 0 {
            let padding_len = usize::from(*payload.split_off_first()?);
            payload = &payload[..payload.len().checked_sub(padding_len)?];
        }
        if header.kind == HEADERS && header.flags & PRIORITY != 0 {
            priority = payload.split_off(..PRIORITY_LEN)?;
        }
        block.extend(payload);
    }
    Some((priority, decoder.decode_block(&block)?))
}
