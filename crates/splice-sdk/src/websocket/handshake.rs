//! The HTTP request that starts a WebSocket connection, and its response (RFC 6455, section 4.2).

use aws_lc_rs::digest;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use http::{HeaderValue, StatusCode};

pub(crate) const MAX_REQUEST_BYTES: usize = 16 * 1024;
const ACCEPT_GUID: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const KEY_BYTES: usize = 16;

/// The head of an HTTP/1 request on a `ws` or `wss` address.
#[derive(Debug)]
pub struct HttpRequest<'a> {
    method: &'a str,
    path: &'a str,
    raw_headers: Vec<httparse::Header<'a>>,
    /// The text of each value in `raw_headers`.
    values: Vec<&'a str>,
}

/// A service's answer to an [`HttpRequest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HttpResponse {
    /// Switches to WebSocket. A request that asks for no upgrade gets status 426 instead.
    Upgrade {
        /// One of the subprotocols that the client offered.
        subprotocol: Option<String>,
    },
    /// Sends a body and closes the connection.
    Content { status: u16, content_type: &'static str, body: Vec<u8> },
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

    /// Returns the subprotocols that the client offers, in its order of preference.
    pub fn subprotocols(&self) -> impl Iterator<Item = &'a str> {
        self.find_tokens("sec-websocket-protocol")
    }

    /// Returns whether the client asks for a WebSocket.
    pub fn is_upgrade(&self) -> bool {
        self.has_token("upgrade", "websocket")
    }

    /// Returns the request at the start of `input` and its length, or `None` if it is incomplete.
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
        };
        if request.is_upgrade() {
            request.validate_upgrade(parser.version)?;
        }
        Ok(Some((request, request_bytes)))
    }

    /// Returns the 101 response. It names no extension, which declines compression.
    pub(crate) fn accept_upgrade(&self, subprotocol: Option<&str>) -> Result<String, HttpResponse> {
        let Some(key) = self.header("sec-websocket-key").filter(|_| self.is_upgrade()) else {
            return Err(HttpResponse::error(426, "this address accepts only WebSocket requests"));
        };
        let protocol_header = match subprotocol {
            None => String::new(),
            Some(name)
                if let Some(name) =
                    self.subprotocols().find(|it| it.eq_ignore_ascii_case(name)) =>
            {
                format!("Sec-WebSocket-Protocol: {name}\r\n")
            }
            Some(name) => {
                return Err(HttpResponse::error(400, format!("subprotocol {name:?} is required")));
            }
        };
        let challenge = format!("{key}{ACCEPT_GUID}");
        let hash = digest::digest(&digest::SHA1_FOR_LEGACY_USE_ONLY, challenge.as_bytes());
        Ok(format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {}\r\n{protocol_header}\r\n",
            BASE64.encode(hash)
        ))
    }

    fn validate_upgrade(&self, minor_version: Option<u8>) -> Result<(), HttpResponse> {
        let key = self.header("sec-websocket-key").and_then(|key| BASE64.decode(key).ok());
        if self.method != "GET" || minor_version != Some(1) {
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

    fn has_token(&self, name: &str, expected: &str) -> bool {
        self.find_tokens(name).any(|token| token.eq_ignore_ascii_case(expected))
    }
}

impl HttpResponse {
    /// Accepts the WebSocket without a subprotocol.
    pub fn upgrade() -> Self {
        Self::Upgrade { subprotocol: None }
    }

    /// Sends a web page.
    pub fn html(body: impl Into<Vec<u8>>) -> Self {
        Self::Content { status: 200, content_type: "text/html; charset=utf-8", body: body.into() }
    }

    /// Refuses the request with `status` and a plain-text explanation.
    pub fn error(status: u16, text: impl Into<Vec<u8>>) -> Self {
        Self::Content { status, content_type: "text/plain; charset=utf-8", body: text.into() }
    }

    /// Encodes the response to `request`, which is `None` if it could not be parsed.
    pub(crate) fn encode(&self, request: Option<&HttpRequest<'_>>) -> EncodedResponse {
        match (self, request) {
            (Self::Upgrade { subprotocol }, Some(request)) => {
                match request.accept_upgrade(subprotocol.as_deref()) {
                    Ok(head) => EncodedResponse { bytes: head.into_bytes(), is_upgrade: true },
                    Err(refusal) => refusal.encode(Some(request)),
                }
            }
            (Self::Upgrade { .. }, None) => Self::error(400, "invalid request").encode(None),
            (Self::Content { status, content_type, .. }, _)
                if !(200..1000).contains(status)
                    || HeaderValue::from_str(content_type).is_err() =>
            {
                tracing::error!(
                    status,
                    ?content_type,
                    "invalid status or content type in a response"
                );
                Self::error(500, "the request handler returned an invalid response").encode(request)
            }
            (Self::Content { status, content_type, body }, _) => {
                let mut bytes = encode_content_head(*status, content_type, body.len()).into_bytes();
                if request.is_none_or(|request| request.method != "HEAD") {
                    bytes.extend_from_slice(body);
                }
                EncodedResponse { bytes, is_upgrade: false }
            }
        }
    }
}

pub(crate) struct EncodedResponse {
    pub(crate) bytes: Vec<u8>,
    pub(crate) is_upgrade: bool,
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

fn encode_content_head(status: u16, content_type: &str, body_bytes: usize) -> String {
    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    let upgrade_headers = match status {
        StatusCode::UPGRADE_REQUIRED => "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n",
        _ => "",
    };
    format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {body_bytes}\r\n\
         {upgrade_headers}Connection: close\r\n\r\n"
    )
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const REQUEST: &str = "GET /chat?room=1 HTTP/1.1\r\nHost: example.com\r\n\
        Upgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\n\
        Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: chat, v2\r\n\
        Sec-WebSocket-Extensions: permessage-deflate\r\nSec-WebSocket-Version: 13\r\n\r\n";

    fn get_response(input: &[u8], subprotocol: Option<&str>) -> Option<String> {
        let upgrade = HttpResponse::Upgrade { subprotocol: subprotocol.map(str::to_owned) };
        let encoded = match HttpRequest::parse(input, &mut String::new()).transpose()? {
            Ok((request, _)) => upgrade.encode(Some(&request)),
            Err(refusal) => refusal.encode(None),
        };
        Some(String::from_utf8(encoded.bytes).unwrap())
    }

    #[test]
    fn accepts_the_example_of_the_rfc_and_declines_compression() {
        let response = get_response(REQUEST.as_bytes(), Some("v2")).unwrap();
        assert!(response.contains("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
        assert!(response.contains("Sec-WebSocket-Protocol: v2\r\n"));
        assert!(!response.contains("deflate"));
    }

    #[test]
    fn every_prefix_of_a_request_is_incomplete() {
        for length in 0..REQUEST.len() {
            assert_eq!(get_response(&REQUEST.as_bytes()[..length], None), None);
        }
    }

    #[test]
    fn invalid_requests_get_an_error_status() {
        let long_host = "h".repeat(MAX_REQUEST_BYTES);
        for (original, replacement, expected_status) in [
            ("GET", "POST", 400),
            ("HTTP/1.1", "HTTP/1.0", 400),
            ("keep-alive, Upgrade", "close", 400),
            ("ZQ==", "", 400),
            (", v2", "", 400),
            ("Version: 13", "Version: 8", 426),
            ("Upgrade: WebSocket", "Accept: */*", 426),
            ("example.com", &long_host, 431),
            ("chat?room", &long_host, 414),
        ] {
            let request = REQUEST.replace(original, replacement);
            let response = get_response(request.as_bytes(), Some("v2")).unwrap();
            assert!(response.starts_with(&format!("HTTP/1.1 {expected_status} ")), "{response}");
        }
    }

    #[test]
    fn headers_arrive_whatever_their_bytes_and_count() {
        let repeats = "Cookie: a=1\r\n".repeat(500);
        let input = [
            b"GET / HTTP/1.1\r\nA: caf\xe9\r\nB: caf\xc3\xa9\r\nC: \xff\r\n",
            repeats.as_bytes(),
            b"\r\n",
        ]
        .concat();
        let mut decoded_text = String::new();
        let (request, _) = HttpRequest::parse(&input, &mut decoded_text).unwrap().unwrap();
        assert_eq!(
            ["a", "b", "c"].map(|name| request.header(name).unwrap()),
            ["café", "café", "ÿ"]
        );
        assert_eq!(request.raw_headers().next(), Some(("A", &b"caf\xe9"[..])));
        assert_eq!(request.headers().count(), 503);
    }

    #[test]
    fn invalid_response_becomes_status_500() {
        for (status, content_type) in [(200, "text/plain\r\nSet-Cookie: a=1"), (101, "text/plain")]
        {
            let response = HttpResponse::Content { status, content_type, body: Vec::new() };
            assert!(response.encode(None).bytes.starts_with(b"HTTP/1.1 500 "));
        }
    }

    proptest! {
        #[test]
        fn corrupted_requests_never_panic(edits in vec((0..REQUEST.len(), any::<u8>()), 1..8)) {
            let mut input = REQUEST.as_bytes().to_vec();
            for (index, byte) in edits {
                input[index] = byte;
            }
            get_response(&input, None);
        }
    }
}
