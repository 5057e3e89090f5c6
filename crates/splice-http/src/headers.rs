//! The headers that frame a message (RFC 9112, sections 6 and 9.3).

use httparse::Header;

use crate::Body;

/// Returns the body of a request. The error says why its length is ambiguous.
pub fn parse_request_body(
    minor_version: Option<u8>,
    headers: &[Header],
) -> Result<Body, &'static str> {
    match parse_body_headers(headers)? {
        Some(Body::UntilClose) => Err("the last Transfer-Encoding is not chunked"),
        Some(Body::Line(..)) if minor_version == Some(0) => {
            Err("HTTP/1.0 has no Transfer-Encoding")
        }
        body => Ok(body.unwrap_or(Body::Length(0))),
    }
}

/// Returns the body that `Transfer-Encoding` or `Content-Length` describes, if either is present.
pub fn parse_body_headers(headers: &[Header]) -> Result<Option<Body>, &'static str> {
    let mut lengths = list_tokens(headers, "content-length").map(|token| {
        let digits = str::from_utf8(token).ok().filter(|text| !text.starts_with('+'))?;
        digits.parse::<u64>().ok()
    });
    match (list_tokens(headers, "transfer-encoding").last(), lengths.next()) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) => Err("both Transfer-Encoding and Content-Length are present"),
        (Some(coding), None) if coding.eq_ignore_ascii_case(b"chunked") => Ok(Some(Body::CHUNKED)),
        (Some(_), None) => Ok(Some(Body::UntilClose)),
        (None, Some(Some(length))) if lengths.all(|other| other == Some(length)) => {
            Ok(Some(Body::Length(length)))
        }
        (None, Some(_)) => Err("Content-Length is not one number"),
    }
}

/// Returns whether another message may follow on the connection.
pub fn is_persistent(minor_version: Option<u8>, headers: &[Header]) -> bool {
    !has_token(headers, "connection", "close")
        && (minor_version == Some(1) || has_token(headers, "connection", "keep-alive"))
}

pub fn has_token(headers: &[Header], name: &str, expected: &str) -> bool {
    list_tokens(headers, name).any(|token| token.eq_ignore_ascii_case(expected.as_bytes()))
}

/// Returns the comma-separated elements of every header `name`.
pub fn list_tokens<'a>(headers: &'a [Header], name: &str) -> impl Iterator<Item = &'a [u8]> {
    let tokens = list_values(headers, name).flat_map(|value| value.split(|&byte| byte == b','));
    tokens.map(<[u8]>::trim_ascii)
}

pub fn list_values<'a>(headers: &'a [Header], name: &str) -> impl Iterator<Item = &'a [u8]> {
    let named = headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
    named.map(|header| header.value)
}
