use proptest::{collection::vec, prelude::*};

use super::{encoder::ResponseEncoder, request::MAX_REQUEST_BYTES};
use crate::{HttpRequest, HttpResponse};

const REQUEST: &str = "GET /chat?room=1 HTTP/1.1\r\nHost: example.com\r\n\
    Upgrade: WebSocket\r\nConnection: keep-alive, Upgrade\r\n\
    Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: chat, v2\r\n\
    Sec-WebSocket-Extensions: permessage-deflate\r\nSec-WebSocket-Version: 13\r\n\r\n";

fn get_response(input: &[u8], subprotocol: Option<&str>) -> Option<String> {
    let upgrade = HttpResponse::Upgrade { subprotocol: subprotocol.map(str::to_owned) };
    let encoded = match HttpRequest::parse(input, &mut String::new()).transpose()? {
        Ok((request, _)) => ResponseEncoder::new(&request).encode_response(upgrade),
        Err(refusal) => ResponseEncoder::default().encode_response(refusal),
    };
    Some(String::from_utf8(encoded?.0).unwrap())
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
    assert_eq!(["a", "b", "c"].map(|name| request.header(name).unwrap()), ["café", "café", "ÿ"]);
    assert_eq!(request.raw_headers().next(), Some(("A", &b"caf\xe9"[..])));
    assert_eq!(request.headers().count(), 503);
}

#[test]
fn invalid_response_becomes_status_500() {
    for (status, content_type) in [(200, "text/plain\r\nSet-Cookie: a=1"), (100, "text/plain")] {
        let response = HttpResponse::Content { status, content_type, body: Vec::new() };
        let (bytes, _) = ResponseEncoder::default().encode_response(response).unwrap();
        assert!(bytes.starts_with(b"HTTP/1.1 500 "));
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
