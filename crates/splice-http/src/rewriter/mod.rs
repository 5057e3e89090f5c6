//! Replaces a client's own claims about its address with the real one, as a reverse proxy does.

mod encryption;
mod origin;
mod raw;
#[cfg(test)]
mod tests;

use std::io;

use encryption::TlsCheck;
pub use encryption::refuse_quic_handshake;
use httparse::{EMPTY_HEADER, Status};
pub use origin::ClientOrigin;
use origin::is_proxy_header;
use raw::{ClaimScanner, StartLine, StartLineKind};
use serde::{Deserialize, Serialize};

use crate::{
    Body, LineKind,
    hpack::{Decoder, MAX_BLOCK_LEN},
    http2::{FRAME_HEADER_LEN, HEADERS, HeaderBlock, PREFACE, create_error, parse_header},
    list_values, parse_request_body,
};

/// One call stops after this much output, because literals expand an HTTP/2 header block.
const OUTPUT_STEP_LEN: usize = 32 << 10;
const HEAD_ENDS: &[&[u8]] = &[b"\n\r\n", b"\n\n"];

/// Rewrites the input of one stream, if that is an HTTP/1 request or an HTTP/2 connection. Any
/// other protocol passes unchanged.
///
/// After each [`Self::push_input`], call [`Self::poll_output`] until it returns no bytes.
#[derive(Serialize, Deserialize)]
pub struct RequestRewriter {
    origin: ClientOrigin,
    position: Position,
    unparsed: Vec<u8>,
    /// The prefix of `unparsed` in which the current head, line or header block does not end.
    scanned_len: usize,
    /// The gateway has not split the stream, so any number of HTTP/1 requests may follow each other.
    is_raw: bool,
    /// Only a server that cannot move needs it.
    #[serde(skip)]
    tls_check: Option<TlsCheck>,
}

#[derive(Serialize, Deserialize)]
enum Position {
    /// The first bytes are withheld until they show the protocol.
    Start,
    Head,
    /// A body that trailers or another protocol may follow.
    Body(Body),
    /// No header can follow. The gateway gives each HTTP/1 request a stream of its own.
    End,
    /// This much of the HTTP/2 preface has passed.
    Preface(usize),
    /// `remaining_len` is the rest of a frame that is no part of a header block.
    Frames {
        decoder: Decoder,
        remaining_len: usize,
    },
    /// In a raw stream, a line that passes unchanged while it is classified.
    StartLine {
        line: StartLine,
        scanner: ClaimScanner,
        follows_request: bool,
    },
    /// In a raw stream, the headers after this request line, which has passed.
    Headers(Vec<u8>),
    /// The rest of a raw stream in which the server may find requests, although the rewriter cannot.
    Ambiguous(ClaimScanner),
    /// In a raw stream, the line after a [`StartLineKind::Versionless`] one. It is a header only in HTTP.
    SecondLine(ClaimScanner),
}

impl Position {
    fn create_start_line(follows_request: bool) -> Self {
        let (line, scanner) = Default::default();
        Self::StartLine { line, scanner, follows_request }
    }
}

impl RequestRewriter {
    pub fn new(origin: ClientOrigin) -> Self {
        Self {
            origin,
            position: Position::Start,
            unparsed: Vec::new(),
            scanned_len: 0,
            is_raw: false,
            tls_check: None,
        }
    }

    /// Rewrites HTTP/2 and every HTTP/1 request of a stream that the gateway has not parsed. It
    /// withholds bytes only after a valid request line.
    pub fn for_raw_stream(origin: ClientOrigin) -> Self {
        Self { position: Position::create_start_line(false), is_raw: true, ..Self::new(origin) }
    }

    /// Makes a stream fail if it starts with a TLS handshake.
    pub fn refuse_tls(self) -> Self {
        Self { tls_check: Some(TlsCheck::default()), ..self }
    }

    pub fn push_input(&mut self, data: &[u8]) {
        self.tls_check.iter_mut().for_each(|check| check.push_input(data));
        self.unparsed.extend_from_slice(data);
    }

    /// Returns the next bytes for the server. An incomplete head is withheld.
    pub fn poll_output(&mut self) -> io::Result<Vec<u8>> {
        self.tls_check.iter().try_for_each(TlsCheck::check_input)?;
        self.tls_check.take_if(|check| check.is_complete());
        let (unparsed, mut output) = (std::mem::take(&mut self.unparsed), Vec::new());
        let mut input = &unparsed[..];
        while !input.is_empty()
            && output.len() < OUTPUT_STEP_LEN
            && let Some(len) = self.rewrite_step(input, &mut output)?
        {
            input = &input[len..];
        }
        self.unparsed = if input.len() == unparsed.len() { unparsed } else { input.to_vec() };
        Ok(output)
    }

    /// Returns whether all further input may bypass the rewriter.
    pub fn is_complete(&self) -> bool {
        matches!(self.position, Position::End)
            && self.unparsed.is_empty()
            && self.tls_check.is_none()
    }

    /// Returns how much of `input` it has consumed, or `None` if it needs more.
    fn rewrite_step(&mut self, input: &[u8], output: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let unchanged_len = match &mut self.position {
            Position::Start => {
                let Some(position) = detect_protocol(input) else { return Ok(None) };
                self.position = position;
                0
            }
            Position::Head => {
                let Some(len) = find_end(input, HEAD_ENDS, &mut self.scanned_len)? else {
                    return Ok(None);
                };
                let (head, rest) = input.split_at(len);
                return self.rewrite_head(head, rest, output).map(|()| Some(len));
            }
            Position::StartLine { line, scanner, follows_request } => {
                scanner.check_byte(input[0])?;
                if let Some(kind) = line.push_byte(input[0]) {
                    self.position = match kind {
                        StartLineKind::Request(line) => Position::Headers(line),
                        StartLineKind::Preface(len) => Position::Preface(len),
                        StartLineKind::OtherProtocol if !*follows_request => Position::End,
                        StartLineKind::Versionless if !*follows_request => {
                            Position::SecondLine(std::mem::take(scanner))
                        }
                        _ => Position::Ambiguous(std::mem::take(scanner)),
                    };
                }
                1
            }
            Position::SecondLine(scanner) => {
                let (is_empty, has_name) = (scanner.is_line_empty(), scanner.has_field_name());
                scanner.check_byte(input[0])?;
                match input[0] {
                    b':' if has_name => {
                        self.position = Position::Ambiguous(std::mem::take(scanner));
                    }
                    b'\r' | b'\n' if is_empty => self.position = Position::create_start_line(false),
                    b':' | b'\r' | b'\n' => self.position = Position::End,
                    _ => {}
                }
                1
            }
            Position::Headers(request_line) => {
                let len = match input {
                    [b'\n', ..] => Ok(Some(1)),
                    [b'\r', b'\n', ..] => Ok(Some(2)),
                    _ => find_end(input, HEAD_ENDS, &mut self.scanned_len),
                };
                let Some(len) = len.transpose() else { return Ok(None) };
                self.scanned_len = 0;
                if let Ok(len) = len {
                    let head = [request_line, &input[..len]].concat();
                    if self.rewrite_head(&head, &input[len..], output).is_ok() {
                        return Ok(Some(len));
                    }
                }
                // The server may accept a head that is malformed or too long for the rewriter.
                self.position = Position::Ambiguous(ClaimScanner::default());
                0
            }
            Position::Ambiguous(scanner) => {
                input.iter().try_for_each(|&byte| scanner.check_byte(byte))?;
                input.len()
            }
            // Some servers merge trailers into the headers.
            Position::Body(Body::Line(LineKind::Trailer, _)) => {
                let Some(len) = find_end(input, &[b"\n"], &mut self.scanned_len)? else {
                    return Ok(None);
                };
                if &input[..len] == b"\r\n" {
                    self.position = Position::Body(Body::Length(0));
                } else if is_proxy_header(get_field_name(&input[..len])) {
                    return Ok(Some(len));
                } else if !is_valid_field(&input[..len]) {
                    // Servers disagree on whether such a line ends the request.
                    return Err(create_error("a trailer of an HTTP request is malformed"));
                }
                len
            }
            // The server may have refused an upgrade, so a request can follow that too.
            Position::Body(Body::Length(0)) if self.is_raw => {
                self.position = Position::create_start_line(true);
                0
            }
            // Whatever name the upgrade had, HTTP/2 starts with its preface.
            Position::Body(Body::Length(0)) => {
                self.position = Position::Preface(0);
                0
            }
            Position::Body(body) => {
                let step = match *body {
                    Body::Length(len) | Body::ChunkData(len @ 1..) => {
                        &input[..input.len().min(len as usize)]
                    }
                    _ => list_lines(input).next().unwrap_or(input),
                };
                body.consume_bytes(step).map_err(|_| create_error("an HTTP chunk is malformed"))?
            }
            Position::End => input.len(),
            &mut Position::Preface(len) if self.is_raw && input[0] != PREFACE[len] => {
                return Err(create_error("the preface of HTTP/2 is malformed"));
            }
            &mut Position::Preface(len) => {
                self.position = match len + 1 {
                    _ if input[0] != PREFACE[len] => Position::End,
                    next_len if next_len < PREFACE.len() => Position::Preface(next_len),
                    _ => Position::Frames { decoder: Decoder::default(), remaining_len: 0 },
                };
                1
            }
            Position::Frames { remaining_len: remaining_len @ 1.., .. } => {
                let len = input.len().min(*remaining_len);
                *remaining_len -= len;
                len
            }
            Position::Frames { decoder, remaining_len } => {
                let Some(header) = parse_header(input) else { return Ok(None) };
                if header.kind == HEADERS {
                    let block =
                        HeaderBlock::decode(input, &header, &mut self.scanned_len, decoder)?;
                    let Some(mut block) = block else { return Ok(None) };
                    block.fields.retain(|(name, _)| !is_proxy_header(name));
                    if block.fields.iter().any(|(name, _)| name == b":method") {
                        let headers = self.origin.list_headers().into_iter();
                        block.fields.extend(
                            headers.map(|(name, value)| (name.to_lowercase().into(), value.into())),
                        );
                    }
                    block.append_as_literals(&header, output);
                    return Ok(Some(block.frames.len()));
                }
                *remaining_len = header.payload_len;
                FRAME_HEADER_LEN
            }
        };
        output.extend_from_slice(&input[..unchanged_len]);
        Ok(Some(unchanged_len))
    }

    /// `rest` is the input after `head` that has arrived so far.
    fn rewrite_head(&mut self, head: &[u8], rest: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let lines = Vec::from_iter(list_lines(head));
        let mut headers = vec![EMPTY_HEADER; lines.len()];
        let mut request = httparse::Request::new(&mut headers);
        let (Ok(Status::Complete(_)), [request_line, header_lines @ .., empty_line]) =
            (request.parse(head), &lines[..])
        else {
            return Err(create_error("the head of an HTTP request is malformed"));
        };
        let body = parse_request_body(request.version, request.headers).map_err(create_error)?;
        let should_close = may_hide_request(request.method.unwrap_or_default(), &body, rest);
        let has_upgrade = list_values(request.headers, "upgrade").next().is_some();
        self.position = match body {
            // A tunnel stays unchanged. A server that opens none closes the connection.
            _ if self.is_raw && request.method == Some("CONNECT") => Position::End,
            Body::Length(_) if !has_upgrade && !self.is_raw => Position::End,
            // WebSocket frames need no scan, like any stream that starts as another protocol.
            Body::Length(0) if has_upgrade && self.is_raw => Position::create_start_line(false),
            body => Position::Body(body),
        };
        if !self.is_raw {
            output.extend_from_slice(request_line);
        }
        // The new headers come first, so a server that ignores those past a limit still gets them.
        for (name, value) in self.origin.list_headers() {
            output.extend(format!("{name}: {value}\r\n").as_bytes());
        }
        if should_close {
            output.extend_from_slice(b"Connection: close\r\n");
        }
        for line in header_lines {
            let name = get_field_name(line);
            let is_replaced = should_close && name.eq_ignore_ascii_case(b"connection");
            if !is_replaced && !is_proxy_header(name) {
                output.extend_from_slice(line);
            }
        }
        output.extend_from_slice(empty_line);
        Ok(())
    }
}

/// Returns the length of `input` up to the end of the first of `delimiters`.
fn find_end(
    input: &[u8],
    delimiters: &[&[u8]],
    scanned_len: &mut usize,
) -> io::Result<Option<usize>> {
    let is_end = |&len: &usize| delimiters.iter().any(|it| input[..len].ends_with(it));
    let end = (*scanned_len..=input.len()).find(is_end);
    *scanned_len = if end.is_some() { 0 } else { input.len() };
    match *scanned_len {
        ..=MAX_BLOCK_LEN => Ok(end),
        _ => Err(create_error("the head or a trailer of an HTTP request exceeds 256 KiB")),
    }
}

/// Returns `None` if `input` is too short to tell.
fn detect_protocol(input: &[u8]) -> Option<Position> {
    if PREFACE.starts_with(&input[..input.len().min(PREFACE.len())]) {
        return (input.len() >= PREFACE.len()).then_some(Position::Preface(0));
    }
    let mut request = httparse::Request::new(&mut []);
    match (request.parse(input), request.version) {
        (Ok(Status::Partial), None) if input.len() <= MAX_BLOCK_LEN => None,
        (Err(_), None) => Some(Position::End),
        _ => Some(Position::Head),
    }
}

/// Returns whether a server could parse the bytes after the head as another request.
///
/// The gateway takes status 200 after `CONNECT` for a tunnel, but many servers answer any method
/// with it. Some do not read the body of a method that normally has none. Any handler may leave a
/// body unread, which matters if its start in `rest` is a request line.
fn may_hide_request(method: &str, body: &Body, rest: &[u8]) -> bool {
    let mut line = StartLine::default();
    let len = if let Body::Length(len) = *body { len as usize } else { 0 };
    let kind = rest.iter().take(len).find_map(|&byte| line.push_byte(byte));
    matches!(kind, Some(StartLineKind::Request(_)))
        || method == "CONNECT"
        || matches!(method, "GET" | "HEAD" | "OPTIONS") && !body.is_complete()
}

fn is_valid_field(line: &[u8]) -> bool {
    let (section, mut fields) = ([line, b"\r\n"].concat(), [EMPTY_HEADER]);
    matches!(httparse::parse_headers(&section, &mut fields), Ok(Status::Complete((_, [_]))))
}

fn get_field_name(line: &[u8]) -> &[u8] {
    line.split(|&byte| byte == b':').next().unwrap_or(line).trim_ascii()
}

fn list_lines(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    input.split_inclusive(|&byte| byte == b'\n')
}
