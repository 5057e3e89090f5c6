//! Finds the end of a message's body (RFC 9112, sections 6 and 7.1).

use std::mem;

use serde::{Deserialize, Serialize};

/// Limit on a chunk's size line and on a trailer line.
const MAX_LINE_BYTES: usize = 16 << 10;

/// What remains of a body. Variant order is part of the checkpoint format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Length(u64),
    ChunkData(u64),
    /// A line of the chunked coding, with its bytes so far.
    Line(LineKind, Vec<u8>),
    UntilClose,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LineKind {
    ChunkSize,
    ChunkEnd,
    Trailer,
}

/// The chunked coding is malformed, so the end of the body is unknown.
#[derive(Debug)]
pub struct InvalidChunk;

impl Body {
    pub const CHUNKED: Self = Self::Line(LineKind::ChunkSize, Vec::new());

    pub fn is_complete(&self) -> bool {
        *self == Self::Length(0)
    }

    /// Returns how many bytes at the start of `data` belong to the body.
    pub fn consume_bytes(&mut self, data: &[u8]) -> Result<usize, InvalidChunk> {
        self.decode_bytes(data, |_| {})
    }

    /// Like [`Self::consume_bytes`], and passes the bytes without their coding to `handle_content`.
    pub fn decode_bytes(
        &mut self,
        data: &[u8],
        mut handle_content: impl FnMut(&[u8]),
    ) -> Result<usize, InvalidChunk> {
        let mut rest = data;
        while !rest.is_empty() && !self.is_complete() {
            match self {
                Self::UntilClose => handle_content(mem::take(&mut rest)),
                Self::ChunkData(0) => *self = Self::Line(LineKind::ChunkEnd, Vec::new()),
                Self::Length(remaining_len) | Self::ChunkData(remaining_len) => {
                    let consumed_len = (*remaining_len).min(rest.len() as u64);
                    *remaining_len -= consumed_len;
                    handle_content(&rest[..consumed_len as usize]);
                    rest = &rest[consumed_len as usize..];
                }
                Self::Line(kind, line) => {
                    let part = rest.split_inclusive(|&byte| byte == b'\n').next().unwrap_or(rest);
                    if line.len() + part.len() > MAX_LINE_BYTES {
                        return Err(InvalidChunk);
                    }
                    line.extend_from_slice(part);
                    rest = &rest[part.len()..];
                    if part.ends_with(b"\n") {
                        *self = parse_line(*kind, &mem::take(line)).ok_or(InvalidChunk)?;
                    }
                }
            }
        }
        Ok(data.len() - rest.len())
    }
}

/// Returns what follows `line`. Servers disagree on a bare CR or LF, so both are invalid.
fn parse_line(kind: LineKind, line: &[u8]) -> Option<Body> {
    let content = line.strip_suffix(b"\r\n").filter(|content| !content.contains(&b'\r'))?;
    match kind {
        LineKind::ChunkSize if !content.first()?.is_ascii_hexdigit() => None,
        LineKind::ChunkSize => match httparse::parse_chunk_size(line).ok()? {
            httparse::Status::Complete((_, 0)) => Some(Body::Line(LineKind::Trailer, Vec::new())),
            httparse::Status::Complete((_, chunk_len)) => Some(Body::ChunkData(chunk_len)),
            httparse::Status::Partial => None,
        },
        LineKind::ChunkEnd => content.is_empty().then_some(Body::CHUNKED),
        LineKind::Trailer if content.is_empty() => Some(Body::Length(0)),
        LineKind::Trailer => Some(Body::Line(LineKind::Trailer, Vec::new())),
    }
}
