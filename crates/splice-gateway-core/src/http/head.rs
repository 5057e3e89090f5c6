//! Collects a head, and parses that of a request.

use httparse::{EMPTY_HEADER, Header, Status};
use splice_http::{Body, has_token, is_persistent, list_values, parse_request_body};

use super::rejection::Rejection;

/// Limit on a head, whatever its number of headers.
pub(super) const MAX_HEAD_LEN: usize = 64 << 10;

/// Collects a head, and possibly bytes that follow it.
#[derive(Default, Clone)]
pub(super) struct HeadBuffer {
    pub(super) bytes: Vec<u8>,
    /// No head ends within this prefix. It keeps the cost linear for one that arrives bytewise.
    scanned_len: usize,
}

pub(super) struct RequestHead {
    /// The authority of an absolute target, or else the `Host` header. Empty without either.
    pub(super) authority: String,
    pub(super) path: String,
    pub(super) request: Request,
}

/// What the gateway needs of a request after its routing.
#[derive(Clone)]
pub(super) struct Request {
    pub(super) is_head_method: bool,
    pub(super) is_connect_method: bool,
    pub(super) has_upgrade_header: bool,
    pub(super) framing: Framing,
}

/// Where a message ends, and whether another may follow.
#[derive(Debug, Clone)]
pub(super) struct Framing {
    pub(super) head_len: usize,
    pub(super) body: Body,
    pub(super) is_persistent: bool,
}

impl HeadBuffer {
    pub(super) fn from_bytes(data: &[u8]) -> Self {
        let mut buffer = Self::default();
        buffer.push_bytes(data);
        buffer
    }

    pub(super) fn push_bytes(&mut self, data: &[u8]) {
        // Empty lines may precede a head (RFC 9112, section 2.2).
        let is_skipped = |byte: &&u8| self.bytes.is_empty() && b"\r\n".contains(byte);
        let skipped_len = data.iter().take_while(is_skipped).count();
        self.bytes.extend_from_slice(&data[skipped_len..]);
    }

    pub(super) fn has_unparsed_bytes(&self) -> bool {
        self.scanned_len < self.bytes.len()
    }

    /// Returns the request at the start of the buffer, or `None` if its head is incomplete.
    pub(super) fn parse_request(&mut self) -> Result<Option<RequestHead>, Rejection> {
        if !self.should_parse() {
            return Ok(None);
        }
        let is_full = self.bytes.len() >= MAX_HEAD_LEN;
        let (input, mut headers) = self.prepare_parse();
        let mut request = httparse::Request::new(&mut headers);
        let head_len = match request.parse(input) {
            Ok(Status::Complete(head_len)) => head_len,
            Ok(Status::Partial) if !is_full => return Ok(None),
            Ok(Status::Partial) if request.path.is_none() => return Err(Rejection::TargetTooLong),
            Ok(Status::Partial) => return Err(Rejection::HeadTooLarge),
            Err(httparse::Error::Version) if has_version(input) => return Err(Rejection::Version),
            Err(error) => return Err(Rejection::Malformed(error.to_string())),
        };
        if has_token(request.headers, "upgrade", "h2c") {
            self.remove_upgrade_headers(head_len);
            return self.parse_request();
        }
        describe_request(&request, head_len)
            .map(Some)
            .map_err(|reason| Rejection::Malformed(reason.to_owned()))
    }

    /// Returns whether the bytes that no earlier call has seen may decide the head.
    pub(super) fn should_parse(&mut self) -> bool {
        // The first bytes are always parsed, to refuse another protocol at once.
        let (is_start, unseen) =
            (self.scanned_len == 0, &self.bytes[self.scanned_len.saturating_sub(2)..]);
        self.scanned_len = self.bytes.len();
        is_start
            || self.bytes.len() >= MAX_HEAD_LEN
            || list_lines(unseen).skip(1).any(|line| matches!(line, b"\n" | b"\r\n"))
    }

    /// Returns the bytes that may belong to the head, and space for each header in them.
    pub(super) fn prepare_parse(&self) -> (&[u8], Vec<Header<'_>>) {
        let input = &self.bytes[..self.bytes.len().min(MAX_HEAD_LEN)];
        (input, vec![EMPTY_HEADER; list_lines(input).count()])
    }

    /// Declines an upgrade to HTTP/2, whose later requests the gateway could not route.
    fn remove_upgrade_headers(&mut self, head_len: usize) {
        let (head, rest) = self.bytes.split_at(head_len);
        let lines =
            list_lines(head).filter(|line| !line.to_ascii_lowercase().starts_with(b"upgrade:"));
        *self = Self { bytes: lines.chain([rest]).flatten().copied().collect(), scanned_len: 0 };
    }
}

fn describe_request(
    request: &httparse::Request,
    head_len: usize,
) -> Result<RequestHead, &'static str> {
    let (headers, target) = (&*request.headers, request.path.unwrap_or_default());
    let mut hosts = list_values(headers, "host");
    let host = hosts.next().unwrap_or_default();
    if hosts.next().is_some() {
        return Err("the Host header is repeated");
    }
    // An absolute target overrides the `Host` header (RFC 9112, section 3.2.2).
    let (authority, path) = match target.split_once("://").filter(|_| !target.starts_with('/')) {
        Some((_scheme, rest)) => {
            let (authority, path) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
            (authority.as_bytes(), path)
        }
        None => (host, if target.starts_with('/') { target } else { "" }),
    };
    if !authority.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-._~:[]%".contains(byte)) {
        return Err("the host is not a name or address with an optional port");
    }
    let body = parse_request_body(request.version, headers)?;
    let request = Request {
        is_head_method: request.method == Some("HEAD"),
        is_connect_method: request.method == Some("CONNECT"),
        has_upgrade_header: list_values(headers, "upgrade").next().is_some(),
        framing: Framing { head_len, body, is_persistent: is_persistent(request.version, headers) },
    };
    Ok(RequestHead {
        authority: String::from_utf8_lossy(authority).into(),
        path: path.into(),
        request,
    })
}

/// Returns whether the third word of `input` is an HTTP version.
fn has_version(input: &[u8]) -> bool {
    input.split(|&byte| byte == b' ').nth(2).is_some_and(|word| word.starts_with(b"HTTP/"))
}

pub(super) fn list_lines(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    input.split_inclusive(|&byte| byte == b'\n')
}
