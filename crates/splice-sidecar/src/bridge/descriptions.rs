//! The JSON payloads that describe a client's request and its close.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use splice_sdk::{CloseReason, CloseStatus, HttpRequest, StreamInfo};

/// `request` is null unless the stream is a WebSocket.
pub(super) fn describe_stream(info: StreamInfo, request: Value) -> Value {
    let mut description = json!(info.client);
    description["connection"] = json!(info.connection);
    description["direction"] = json!(info.direction);
    description["request"] = request;
    description
}

pub(super) fn describe_request(request: &HttpRequest, subprotocol: Option<&str>) -> Value {
    let decode_latin1 = |bytes: &[u8]| bytes.iter().copied().map(char::from).collect::<String>();
    let raw_headers: Vec<_> =
        request.raw_headers().map(|(name, value)| (name, decode_latin1(value))).collect();
    json!({
        "path": request.path(),
        "headers": collect_headers(request),
        "raw_headers": raw_headers,
        "subprotocol": subprotocol,
    })
}

pub(super) fn describe_close(reason: CloseReason, status: Option<&CloseStatus>) -> Value {
    let (code, text) = match (status, reason) {
        (Some(status), _) => (status.code, status.reason.as_str()),
        (None, CloseReason::ClientReset(code)) => (code, ""),
        (None, _) => (0, ""),
    };
    json!({"name": reason.name(), "code": code, "reason": text})
}

/// Lower-cases the names, and joins the values of a repeated name: cookies with semicolons
/// (RFC 6265, section 4.2.1), and others with commas.
fn collect_headers(request: &HttpRequest) -> BTreeMap<String, String> {
    let mut headers = BTreeMap::<String, String>::new();
    for (name, value) in request.headers() {
        let separator = if name.eq_ignore_ascii_case("cookie") { "; " } else { ", " };
        headers
            .entry(name.to_ascii_lowercase())
            .and_modify(|joined| joined.extend([separator, value]))
            .or_insert_with(|| value.to_owned());
    }
    headers
}
