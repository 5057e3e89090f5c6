//! Parses and validates a request's head.

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use splice_http::{Body, list_tokens, parse_request_body};

use crate::HttpResponse;

pub(crate) const MAX_REQUEST_BYTES: usize = 16 * 1024;
const KEY_BYTES: usize = 16;

/// An HTTP/1 request on a `ws` or `wss` address.
#[derive(Debug)]
pub struct HttpRequest<'a> {
    method: &'a str,
    path: &'a str,
    raw_headers: Vec<httparse::Header<'a>>,
    /// The text of each value in `raw_headers`.
    values: Vec<&'a str>,
    minor_version: Option<u8>,
    pub(crate) body: &'a [u8],
}

impl<'a> HttpRequest<'a> {
    pub fn method(&self) -> &'a str {
        self.method
    }

    /// Returns the request target, query string included.
    pub fn path(&self) -> &'a str {
        self.path
    }

    /// Returns the first value of the header `name`, which is not case-sensitive.
    pub fn header(&self, name: &str) -> Option<&'a str> {
        self.find_values(name).next()
    }

    /// Returns the name and value of each header, in order and with repeats. A value that is not
    /// valid UTF-8 is decoded as Latin-1.
    pub fn headers(&self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.raw_headers.iter().map(|header| header.name).zip(self.values.iter().copied())
    }

    /// Like [`headers`](Self::headers), with the exact bytes of each value.
    pub fn raw_headers(&self) -> impl Iterator<Item = (&'a str, &'a [u8])> {
        self.raw_headers.iter().map(|header| (header.name, header.value))
    }

    /// Returns the whole body, without its chunked coding and trailers.
    pub fn body(&self) -> &'a [u8] {
        self.body
    }

    /// Returns the subprotocols that the client offers, in its order of preference.
    pub fn subprotocols(&self) -> impl Iterator<Item = &'a str> {
        self.find_tokens("sec-websocket-protocol")
    }

    /// Returns whether the client asks for a WebSocket.
    pub fn is_upgrade(&self) -> bool {
        self.has_token("upgrade", "websocket")
    }

    /// Returns the head at the start of `input` and its length, or `None` if it is incomplete.
    /// The error is the response to an invalid request.
    /// The empty `decoded_text` gets the text of values that are not UTF-8.
    pub(crate) fn parse(
        input: &'a [u8],
        decoded_text: &'a mut String,
    ) -> Result<Option<(Self, usize)>, HttpResponse> {
        let head = &input[..input.len().min(MAX_REQUEST_BYTES)];
        let line_count = head.iter().filter(|&&byte| byte == b'\n').count();
        let mut headers = vec![httparse::EMPTY_HEADER; line_count];
        let mut parser = httparse::Request::new(&mut headers);
        let request_bytes = match parser.parse(head) {
            Ok(httparse::Status::Complete(request_bytes)) => request_bytes,
            Ok(httparse::Status::Partial) if input.len() < MAX_REQUEST_BYTES => return Ok(None),
            Ok(httparse::Status::Partial) => {
                let text = format!("request head exceeds {MAX_REQUEST_BYTES} bytes");
                return Err(HttpResponse::error(if line_count == 0 { 414 } else { 431 }, text));
            }
            Err(error) => return Err(HttpResponse::error(400, error.to_string())),
        };
        let request = Self {
            method: parser.method.unwrap_or_default(),
            path: parser.path.unwrap_or_default(),
            raw_headers: parser.headers.to_vec(),
            values: decode_values(parser.headers, decoded_text),
            minor_version: parser.version,
            body: &[],
        };
        if request.is_upgrade() {
            request.validate_upgrade()?;
        }
        Ok(Some((request, request_bytes)))
    }

    /// Returns the body that follows this head. The error is the response that refuses it.
    pub(crate) fn check_body(&self, limit_bytes: usize) -> Result<Body, HttpResponse> {
        let body = parse_request_body(self.minor_version, &self.raw_headers)
            .map_err(|reason| HttpResponse::error(400, reason))?;
        if list_tokens(&self.raw_headers, "transfer-encoding").count() > 1 {
            Err(HttpResponse::error(501, "the only supported Transfer-Encoding is chunked"))
        } else if self.find_tokens("expect").any(|it| !it.eq_ignore_ascii_case("100-continue")) {
            Err(HttpResponse::error(417, "the only supported Expect is 100-continue"))
        } else if matches!(body, Body::Length(length) if length > limit_bytes as u64) {
            Err(HttpResponse::for_large_body(limit_bytes))
        } else {
            Ok(body)
        }
    }

    pub(crate) fn expects_continue(&self) -> bool {
        self.is_version_1_1() && self.has_token("expect", "100-continue")
    }

    pub(super) fn is_version_1_1(&self) -> bool {
        self.minor_version == Some(1)
    }

    fn validate_upgrade(&self) -> Result<(), HttpResponse> {
        let key = self.header("sec-websocket-key").and_then(|key| BASE64.decode(key).ok());
        if self.method != "GET" || !self.is_version_1_1() {
            Err(HttpResponse::error(400, "a WebSocket request must be an HTTP/1.1 GET"))
        } else if !self.has_token("connection", "upgrade") {
            Err(HttpResponse::error(400, "the Connection header must contain Upgrade"))
        } else if self.header("sec-websocket-version") != Some("13") {
            Err(HttpResponse::error(426, "Sec-WebSocket-Version must be 13"))
        } else if key.is_none_or(|key| key.len() != KEY_BYTES) {
            Err(HttpResponse::error(400, "Sec-WebSocket-Key must be 16 bytes in base64"))
        } else {
            Ok(())
        }
    }

    fn find_values(&self, name: &str) -> impl Iterator<Item = &'a str> {
        self.headers()
            .filter(move |(key, _)| key.eq_ignore_ascii_case(name))
            .map(|(_, value)| value)
    }

    fn find_tokens(&self, name: &str) -> impl Iterator<Item = &'a str> {
        self.find_values(name).flat_map(|value| value.split(',')).map(str::trim)
    }

    pub(super) fn has_token(&self, name: &str, expected: &str) -> bool {
        splice_http::has_token(&self.raw_headers, name, expected)
    }
}

/// Returns the text of each value: its bytes if they are UTF-8, and otherwise their decoding as
/// Latin-1, which is stored in `decoded_text`.
fn decode_values<'a>(
    headers: &[httparse::Header<'a>],
    decoded_text: &'a mut String,
) -> Vec<&'a str> {
    let decode_value = |header: &httparse::Header<'a>| {
        str::from_utf8(header.value).map_err(|_| {
            let start_index = decoded_text.len();
            decoded_text.extend(header.value.iter().copied().map(char::from));
            start_index..decoded_text.len()
        })
    };
    let values: Vec<_> = headers.iter().map(decode_value).collect();
    let decoded_text: &'a str = decoded_text;
    values.into_iter().map(|value| value.unwrap_or_else(|range| &decoded_text[range])).collect()
}
