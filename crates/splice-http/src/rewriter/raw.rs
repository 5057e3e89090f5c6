//! Finds HTTP/1 in a stream that the gateway has not parsed, without withholding any byte.

use std::io;

use serde::{Deserialize, Serialize};

use super::origin::is_proxy_header;
use crate::{
    hpack::MAX_BLOCK_LEN,
    http2::{PREFACE, create_error},
};

/// Longer than any name or prefix that [`is_proxy_header`] compares.
const MAX_NAME_LEN: usize = 32;
/// The part of HTTP/2's preface that starts with a byte which does not occur in it again.
const PREFACE_SUFFIX: &[u8] = b"* HTTP/2.0\r\n\r\nSM";

/// The first line of a stream, or the line after a request.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StartLine {
    bytes: Vec<u8>,
    /// The first word has ended, and is a valid method.
    has_method: bool,
}

pub(super) enum StartLineKind {
    /// A valid HTTP/1 request line.
    Request(Vec<u8>),
    /// This much of HTTP/2's preface.
    Preface(usize),
    /// An invalid request line of HTTP, which a lenient server may accept.
    Ambiguous,
    /// Such as `GET /`, which is both a request of HTTP/0.9 and a command of Redis.
    Versionless,
    OtherProtocol,
}

impl StartLine {
    /// Returns `None` until the kind of the line is known.
    pub fn push_byte(&mut self, byte: u8) -> Option<StartLineKind> {
        if self.bytes.is_empty() && is_separator(byte) {
            return None;
        }
        let is_end = byte == b'\n' || self.bytes.ends_with(b"\r");
        self.bytes.push(byte);
        self.has_method |= is_separator(byte);
        if is_end {
            Some(classify_line(std::mem::take(&mut self.bytes)))
        } else if !self.has_method && !is_token_byte(byte) {
            Some(StartLineKind::OtherProtocol)
        } else if self.bytes.len() > MAX_BLOCK_LEN {
            Some(match list_words(&self.bytes)[..] {
                [method, target] if is_method(method) && is_url(target) => StartLineKind::Ambiguous,
                _ => StartLineKind::OtherProtocol,
            })
        } else {
            None
        }
    }
}

fn classify_line(line: Vec<u8>) -> StartLineKind {
    if PREFACE.starts_with(&line) {
        return StartLineKind::Preface(line.len());
    }
    if httparse::Request::new(&mut [])
        .parse(&[&line[..], b"\r\n"].concat())
        .is_ok_and(|status| status.is_complete())
    {
        return StartLineKind::Request(line);
    }
    match list_words(&line)[..] {
        [_, _, version] if is_version(version) => StartLineKind::Ambiguous,
        [method, _, ref rest @ ..] if is_method(method) && rest.iter().any(|it| is_version(it)) => {
            StartLineKind::Ambiguous
        }
        // Node accepts these two methods with the version of RTSP too.
        [b"GET" | b"POST", _, ..] => StartLineKind::Versionless,
        [method, target] if is_method(method) && is_url(target) => StartLineKind::Versionless,
        _ => StartLineKind::OtherProtocol,
    }
}

fn list_words(line: &[u8]) -> Vec<&[u8]> {
    line.split(|&byte| is_separator(byte)).filter(|word| !word.is_empty()).collect()
}

/// Returns whether `word` has the form of a registered method, unlike the first word of a sentence.
fn is_method(word: &[u8]) -> bool {
    word.len() >= 3 && !word.iter().any(u8::is_ascii_lowercase)
}

fn is_url(word: &[u8]) -> bool {
    matches!(word, [b'/', ..] | b"*") || word.windows(3).any(|it| it == b"://")
}

fn is_version(word: &[u8]) -> bool {
    word.get(..5).is_some_and(|it| it.eq_ignore_ascii_case(b"HTTP/")) && word.contains(&b'.')
}

/// Python's `http.server` splits a request line at each of these.
fn is_separator(byte: u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | 0x1c..=b' ' | 0x85 | 0xa0)
}

/// See RFC 9110, section 5.6.2.
fn is_token_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte)
}

/// Checks bytes that pass unchanged, but that the server may parse as HTTP.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClaimScanner {
    /// The start of the current line, without leading whitespace.
    name: Vec<u8>,
    is_in_value: bool,
    preface_match_len: usize,
}

impl ClaimScanner {
    pub fn is_line_empty(&self) -> bool {
        self.name.is_empty()
    }

    /// Returns whether the current line starts with a token, which a colon would make a header's name.
    pub fn has_field_name(&self) -> bool {
        let name = self.name.trim_ascii_end();
        !name.is_empty() && name.iter().all(|&byte| is_token_byte(byte))
    }

    /// Fails at the colon of a proxy's header, and at HTTP/2, whose headers it cannot read.
    pub fn check_byte(&mut self, byte: u8) -> io::Result<()> {
        self.preface_match_len = match PREFACE_SUFFIX.get(self.preface_match_len) {
            Some(&expected) if byte == expected => self.preface_match_len + 1,
            _ => usize::from(byte == PREFACE_SUFFIX[0]),
        };
        if self.preface_match_len == PREFACE_SUFFIX.len() {
            return Err(create_error("HTTP/2 follows bytes that are no valid HTTP request"));
        }
        match byte {
            b'\r' | b'\n' => {
                self.name.clear();
                self.is_in_value = false;
            }
            _ if self.is_in_value => {}
            b':' if self.has_field_name() && is_proxy_header(self.name.trim_ascii_end()) => {
                return Err(create_error("a proxy's header is outside a valid HTTP request"));
            }
            b':' => self.is_in_value = true,
            _ if self.name.is_empty() && is_separator(byte) => {}
            _ if self.name.len() < MAX_NAME_LEN => self.name.push(byte),
            _ => {}
        }
        Ok(())
    }
}
