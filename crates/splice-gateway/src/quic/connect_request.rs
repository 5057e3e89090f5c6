//! Parses the extended CONNECT request that opens a WebTransport session (RFC 9114 section 4,
//! RFC 9220).

use percent_encoding::{CONTROLS, percent_encode};
use qpack::{DecoderError, HeaderField};
use serde::{Deserialize, Serialize};
use splice_proto::frame::MAX_CONNECTION_TEXT_BYTES;
use web_transport_proto::http::{HeaderName, StatusCode, uri::Authority};

/// Limit on the request's headers, both encoded and decoded.
pub(super) const MAX_HEADERS_LEN: usize = 16 * 1024;
const PSEUDO_HEADERS: [&[u8]; 5] = [b":method", b":protocol", b":scheme", b":authority", b":path"];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    /// `:authority` without its port.
    pub(super) host: String,
    /// The path and the query as they were sent, with non-ASCII bytes percent-encoded.
    pub(super) path: String,
    pub(super) origin: Option<String>,
}

/// The status of a refused request, and its cause for the close log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Rejection(pub(super) StatusCode, pub(super) &'static str);

impl Rejection {
    pub(super) const HEADERS_TOO_LARGE: Self =
        Self(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "the request's headers are too large");

    pub(super) const fn for_malformed(cause: &'static str) -> Self {
        Self(StatusCode::BAD_REQUEST, cause)
    }
}

/// Parses the payload of a HEADERS frame.
pub(super) fn parse_request(mut payload: &[u8]) -> Result<Request, Rejection> {
    let fields = match qpack::decode_stateless(&mut payload, MAX_HEADERS_LEN as u64) {
        Ok(decoded) => decoded.fields,
        Err(DecoderError::HeaderTooLong(_)) => return Err(Rejection::HEADERS_TOO_LARGE),
        Err(_) => return Err(Rejection::for_malformed("the QPACK encoding is invalid")),
    };
    let [method, protocol, scheme, authority, path] = validate_fields(&fields)
        .ok_or(Rejection::for_malformed("a header's name, value or position is invalid"))?;
    if method.ok_or(Rejection::for_malformed(":method is missing"))? != b"CONNECT" {
        return Err(Rejection(StatusCode::NOT_IMPLEMENTED, ":method is not CONNECT"));
    }
    if !matches!(protocol, Some(b"webtransport" | b"webtransport-h3")) {
        return Err(Rejection(StatusCode::NOT_IMPLEMENTED, ":protocol is not webtransport"));
    }
    let authority = authority
        .filter(|authority| scheme == Some(b"https") && !authority.contains(&b'@'))
        .and_then(|authority| Authority::try_from(authority).ok())
        .ok_or(Rejection::for_malformed(":scheme or :authority is invalid"))?;
    let path = path
        .filter(|path| path.starts_with(b"/") && path.iter().all(|&byte| byte > b' '))
        .ok_or(Rejection::for_malformed(":path is invalid"))?;
    let path = percent_encode(path, CONTROLS).to_string();
    if path.len() > MAX_CONNECTION_TEXT_BYTES {
        return Err(Rejection(StatusCode::URI_TOO_LONG, ":path is too long"));
    }
    Ok(Request { host: authority.host().into(), path, origin: join_origins(&fields)? })
}

/// Returns the values of [`PSEUDO_HEADERS`], or `None` if `fields` are malformed.
fn validate_fields(fields: &[HeaderField]) -> Option<[Option<&[u8]>; 5]> {
    let (mut values, mut has_regular_field) = ([None; 5], false);
    for HeaderField { name, value } in fields {
        let is_valid = match PSEUDO_HEADERS.iter().position(|known| *known == &name[..]) {
            Some(index) => !has_regular_field && values[index].replace(&value[..]).is_none(),
            None => {
                has_regular_field = true;
                HeaderName::from_lowercase(name).is_ok()
            }
        };
        if !is_valid || value.iter().any(|byte| b"\0\r\n".contains(byte)) {
            return None;
        }
    }
    Some(values)
}

/// Joins repeated values, so that a service cannot accept a request by only one of them.
fn join_origins(fields: &[HeaderField]) -> Result<Option<String>, Rejection> {
    let origins = fields.iter().filter(|field| *field.name == *b"origin");
    let values: Vec<_> = origins.map(|field| &field.value[..]).collect();
    let origin = (!values.is_empty()).then(|| String::from_utf8(values.join(&b", "[..])));
    origin.transpose().map_err(|_| Rejection::for_malformed("origin is not UTF-8"))
}
