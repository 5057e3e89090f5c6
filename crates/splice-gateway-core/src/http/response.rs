//! Parses the head of a response, and leaves the client only one way to find the response's end.

use httparse::{Header, ParserConfig, Status};
use splice_http::{Body, is_persistent, list_values, parse_body_headers};

use super::head::{HeadBuffer, MAX_HEAD_LEN, Request, list_lines};

/// A complete head from the service.
pub(super) struct ResponseHead {
    pub(super) received_len: usize,
    /// What the client gets for it.
    pub(super) bytes: Vec<u8>,
    pub(super) kind: ResponseKind,
}

pub(super) enum ResponseKind {
    Interim,
    Upgrade,
    Final { body: Body, is_persistent: bool, is_refusal: bool, is_event_stream: bool },
}

impl HeadBuffer {
    /// Returns the head at the start of the buffer, or `None` if it is incomplete. With
    /// `should_close`, it announces the end of the connection. The rules are RFC 9112's section 6.3.
    pub(super) fn parse_response(
        &mut self,
        request: &Request,
        should_close: bool,
    ) -> Result<Option<ResponseHead>, &'static str> {
        if !self.should_parse() {
            return Ok(None);
        }
        let (input, mut headers) = self.prepare_parse();
        let mut response = httparse::Response::new(&mut headers);
        let result = ParserConfig::default()
            .allow_multiple_spaces_in_response_status_delimiters(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .ignore_invalid_headers_in_responses(true)
            .parse_response(&mut response, input);
        let received = match result {
            Ok(Status::Complete(len)) => &input[..len],
            Ok(Status::Partial) if input.len() < MAX_HEAD_LEN => return Ok(None),
            Ok(Status::Partial) => return Err("its head exceeds 64 KiB"),
            Err(_) => return Err("its head is malformed"),
        };
        let mut headers = response.headers.to_vec();
        let has_coding = list_values(&headers, "transfer-encoding").next().is_some();
        if has_coding {
            remove_headers(&mut headers, &["content-length"]);
        }
        let has_two_lengths = headers.len() < response.headers.len();
        let mut kind = ResponseKind::Upgrade;
        let body = match response.code.unwrap_or_default() {
            101 if request.has_upgrade_header => None,
            101 => return Err("status 101 answers a request without an Upgrade header"),
            100..200 => {
                kind = ResponseKind::Interim;
                None
            }
            200..300 if request.is_connect_method => None,
            204 | 304 => Some(Body::Length(0)),
            _ if request.is_head_method => Some(Body::Length(0)),
            _ => match parse_body_headers(&headers)? {
                Some(Body::UntilClose) if has_two_lengths => return Err("its length is ambiguous"),
                body => body.or(Some(Body::UntilClose)),
            },
        };
        // A client might read a length from a line that the parser has skipped or unfolded.
        let mut is_changed = list_lines(received).count() != headers.len() + 2;
        if let Some(body) = body {
            let mut is_persistent = is_persistent(response.version, &headers);
            let is_ambiguous =
                has_coding && (body == Body::UntilClose || response.version == Some(0));
            if is_persistent && (should_close || is_ambiguous) {
                remove_headers(&mut headers, &["connection", "keep-alive"]);
                headers.push(Header { name: "Connection", value: b"close" });
                (is_persistent, is_changed) = (false, true);
            }
            let is_refusal = response.code >= Some(300);
            let is_event_stream =
                body == Body::UntilClose && !has_coding && is_plain_event_stream(&headers);
            kind = ResponseKind::Final { body, is_persistent, is_refusal, is_event_stream };
        }
        let bytes = if is_changed { encode_head(received, &headers) } else { received.to_vec() };
        Ok(Some(ResponseHead { received_len: received.len(), bytes, kind }))
    }
}

fn is_plain_event_stream(headers: &[Header]) -> bool {
    let content_type = list_values(headers, "content-type").next().unwrap_or_default();
    let media_type = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
    media_type.trim_ascii().eq_ignore_ascii_case(b"text/event-stream")
        && list_values(headers, "content-encoding").next().is_none()
}

fn remove_headers(headers: &mut Vec<Header>, names: &[&str]) {
    headers.retain(|header| !names.iter().any(|name| header.name.eq_ignore_ascii_case(name)));
}

/// Returns the status line of `received` with `headers`, each on one line.
fn encode_head(received: &[u8], headers: &[Header]) -> Vec<u8> {
    let mut head = list_lines(received).next().unwrap_or_default().to_vec();
    for Header { name, value } in headers {
        let value = value.iter().map(|&byte| if b"\r\n".contains(&byte) { b' ' } else { byte });
        head.extend(name.bytes().chain(*b": ").chain(value).chain(*b"\r\n"));
    }
    head.extend(b"\r\n");
    head
}
