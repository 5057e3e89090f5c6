//! One request and its response, as they pass between a client and a tunnel stream.

use std::{io, sync::Arc};

use splice_http::Body;

use super::{
    budget::{BASE_LEN, Charge, HttpBudget},
    head::{Framing, HeadBuffer, Request},
    http2::Http2Filter,
    reader::RequestReader,
    rejection::Rejection,
    response::ResponseKind,
};
use crate::{Destination, Directory, Service};

/// A head is collected in steps of this length, which bounds the copies of what follows it.
const HEAD_STEP_LEN: usize = 2 << 10;
/// Every response starts with it.
pub(super) const RESPONSE_PREFIX: &[u8] = b"H";
/// A leading zero, which does not change the size of the next chunk.
const CHUNK_PROBE: &[u8] = b"0";
/// An empty comment line.
const EVENT_STREAM_PROBE: &[u8] = b":\n";

/// Lets one request through, and withholds what follows it unless the service switches protocols.
/// It also withholds a response's head until that is complete, so a failure can still get a status.
pub struct Exchange {
    /// Client bytes that the service has not been given.
    pub(super) input: Vec<u8>,
    /// Its `framing` counts down as the service is given the request.
    pub(super) request: Request,
    pub(super) response: Response,
    /// The final status is 300 or above, so the client does not take its upload for accepted.
    pub(crate) is_refused: bool,
    /// The body is `text/event-stream`, without a length or a coding.
    is_event_stream: bool,
    /// The body so far does not end with a line break.
    is_inside_line: bool,
    pub(crate) half_close: HalfClose,
    /// What the client dialled before its first request.
    pub(super) destination: Box<Destination>,
    /// Only on an HTTP/2 connection, which is one upgraded exchange.
    pub(crate) http2: Option<Box<Http2Filter>>,
    charge: Charge,
}

pub(super) enum Response {
    /// The client already has `sent`, with which the head must start.
    Head {
        buffer: HeadBuffer,
        sent: Vec<u8>,
    },
    Body(Body),
    /// The connection no longer carries HTTP.
    Upgraded,
}

/// A FIN after the request. A service takes it for a client that has left, so it is withheld.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HalfClose {
    None,
    Received,
    /// A client that has left answers the [`Exchange::take_probe`] with a reset.
    Probed,
}

impl Exchange {
    /// `input` starts with the head of `request`.
    pub(super) fn new(
        request: Request,
        input: Vec<u8>,
        destination: Box<Destination>,
        charge: Charge,
    ) -> Box<Self> {
        let (response, half_close) = (Response::await_head(), HalfClose::None);
        Box::new(Self {
            input,
            request,
            response,
            is_refused: false,
            is_event_stream: false,
            is_inside_line: false,
            half_close,
            destination,
            http2: None,
            charge,
        })
    }

    /// Starts an HTTP/2 connection that has dialled `destination`, and belongs to `service`.
    pub fn start_http2(
        destination: Box<Destination>,
        service: &Service,
        directory: &Arc<Directory>,
        budget: &HttpBudget,
    ) -> Box<Self> {
        let framing = Framing { head_len: 0, body: Body::Length(0), is_persistent: false };
        let (is_head_method, is_connect_method, has_upgrade_header) = Default::default();
        let request = Request { is_head_method, is_connect_method, has_upgrade_header, framing };
        let charge = budget.create_charge(Some(service));
        let mut exchange = Self::new(request, Vec::new(), destination, charge);
        let (directory, service_id, state) = (directory.clone(), service.id, Default::default());
        exchange.response = Response::Upgraded;
        exchange.http2 = Some(Box::new(Http2Filter { directory, service_id, state }));
        exchange
    }

    /// Returns how many bytes to read from the client. Few of them lie past the request.
    pub(crate) fn get_read_len(&self) -> usize {
        match self.request.framing.body {
            _ if !self.input.is_empty() => 0,
            _ if self.http2.is_some() => usize::MAX,
            Body::Length(len @ 1..) => len as usize,
            Body::ChunkData(len) => BASE_LEN.saturating_add(len as usize),
            _ => BASE_LEN,
        }
    }

    pub fn push_input(&mut self, data: &[u8]) {
        let unparsed = self.http2.as_mut().map(|filter| &mut filter.state.unparsed);
        unparsed.unwrap_or(&mut self.input).extend_from_slice(data);
    }

    /// Returns whether [`Self::take_input`] has bytes for the service.
    pub fn has_deliverable_input(&self) -> bool {
        !self.input.is_empty() && (self.is_upgraded() || !self.is_request_complete())
    }

    /// Passes at most `limit` of the bytes that the service may see to `handle_data`.
    pub fn take_input(&mut self, limit: usize, handle_data: impl FnOnce(&[u8])) -> io::Result<()> {
        self.filter_http2_input()?;
        let mut taken_len = self.input.len().min(limit);
        if !self.is_upgraded() {
            let framing = &mut self.request.framing;
            let head_len = taken_len.min(framing.head_len);
            framing.head_len -= head_len;
            let body_len = (framing.body.consume_bytes(&self.input[head_len..taken_len]))
                .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "invalid HTTP chunk"))?;
            taken_len = head_len + body_len;
        }
        if taken_len > 0 {
            handle_data(&self.input[..taken_len]);
            self.input = self.input[taken_len..].to_vec();
        }
        self.filter_http2_input()
    }

    fn filter_http2_input(&mut self) -> io::Result<()> {
        let Some(filter) = &mut self.http2 else { return Ok(()) };
        filter.filter_input(&self.destination, &mut self.input)
    }

    /// Follows the response through `data`, the next bytes from the service. Appends the complete
    /// heads to `heads`, and returns the part of the body. What it leaves in `data` lies past the
    /// response's end: a client would take that for the response to its next request.
    ///
    /// With `is_draining`, the head announces the end of the connection. The error says why the
    /// response is invalid.
    pub fn filter_output<'a>(
        &mut self,
        data: &mut &'a [u8],
        is_draining: bool,
        heads: &mut Vec<u8>,
    ) -> Result<&'a [u8], &'static str> {
        while let Response::Head { buffer, sent } = &mut self.response
            && !data.is_empty()
        {
            let step_len = data.len().min(HEAD_STEP_LEN);
            buffer.push_bytes(&data[..step_len]);
            let should_close = is_draining && RESPONSE_PREFIX.starts_with(sent);
            let Some(head) = buffer.parse_response(&self.request, should_close)? else {
                *data = &data[step_len..];
                continue;
            };
            *data = &data[step_len - (buffer.bytes.len() - head.received_len)..];
            heads.extend(head.bytes.strip_prefix(&sent[..]).ok_or("its head is ambiguous")?);
            self.response = match head.kind {
                ResponseKind::Interim => Response::await_head(),
                ResponseKind::Upgrade => Response::Upgraded,
                ResponseKind::Final { body, is_persistent, is_refusal, is_event_stream } => {
                    (self.is_refused, self.is_event_stream) = (is_refusal, is_event_stream);
                    self.request.framing.is_persistent &= is_persistent;
                    Response::Body(body)
                }
            };
        }
        let body_len = match &mut self.response {
            Response::Body(body) => body.consume_bytes(data).map_err(|_| "a chunk is malformed")?,
            _ => data.len(),
        };
        let body = data.split_off(..body_len).unwrap_or_default();
        self.is_inside_line = body.last().map_or(self.is_inside_line, |&byte| byte != b'\n');
        Ok(body)
    }

    /// Returns the start of the response ahead of time, unless the client has any of it.
    pub(crate) fn take_probe(&mut self) -> Option<&'static [u8]> {
        let Response::Head { sent, .. } = &mut self.response else { return None };
        let probe = if sent.is_empty() { RESPONSE_PREFIX } else { &[] };
        sent.extend(probe);
        Some(probe)
    }

    /// Returns whether the next byte of the response starts the size of a chunk.
    pub(crate) fn is_between_chunks(&self) -> bool {
        matches!(&self.response, Response::Body(body) if *body == Body::CHUNKED)
    }

    /// Returns bytes that the client ignores at this point of the body, if there are any.
    pub(crate) fn find_body_probe(&self) -> Option<&'static [u8]> {
        let comment = (self.is_event_stream && !self.is_inside_line).then_some(EVENT_STREAM_PROBE);
        self.is_between_chunks().then_some(CHUNK_PROBE).or(comment)
    }

    /// Returns whether the response has not begun, or has a known length.
    pub(crate) fn expects_finite_response(&self) -> bool {
        matches!(self.response, Response::Head { .. } | Response::Body(Body::Length(_)))
    }

    /// Returns the rest of the gateway's own response, unless the service's has begun.
    pub fn take_rejection(&mut self, rejection: &Rejection) -> Option<Vec<u8>> {
        let Response::Head { sent, .. } = &self.response else { return None };
        let rest = rejection.encode_response().as_bytes().strip_prefix(&sent[..])?.to_vec();
        self.finish_output();
        self.is_refused = true;
        Some(rest)
    }

    /// Records that the service sends no more.
    pub(crate) fn finish_output(&mut self) {
        self.http2.iter_mut().for_each(|filter| filter.finish_output());
        if !self.is_complete() && !self.is_upgraded() {
            self.request.framing.is_persistent = false;
            self.response = Response::Body(Body::Length(0));
        }
    }

    /// Charges what it holds to the budget. Returns false if the exchange must fail.
    pub(crate) fn update_charge(&mut self) -> bool {
        let get_line_len =
            |body: &Body| if let Body::Line(_, line) = body { line.capacity() } else { 0 };
        let response_len = match &self.response {
            Response::Head { buffer, sent } => buffer.bytes.capacity() + sent.len(),
            Response::Body(body) => get_line_len(body),
            Response::Upgraded => self.http2.as_deref().map_or(0, Http2Filter::get_held_len),
        };
        self.charge
            .resize(self.input.capacity() + get_line_len(&self.request.framing.body) + response_len)
    }

    pub fn is_upgraded(&self) -> bool {
        matches!(self.response, Response::Upgraded)
    }

    pub(crate) fn is_request_complete(&self) -> bool {
        self.request.framing.head_len == 0 && self.request.framing.body.is_complete()
    }

    /// Returns whether both the request and the response have ended.
    pub(crate) fn is_complete(&self) -> bool {
        self.is_request_complete() && self.is_response_complete()
    }

    pub(crate) fn is_response_complete(&self) -> bool {
        matches!(&self.response, Response::Body(body) if body.is_complete())
    }

    /// Returns whether the connection is ready for another request.
    pub fn is_reusable(&self) -> bool {
        self.is_complete() && self.request.framing.is_persistent
    }

    /// Returns the reader of the next request, if the connection can carry one.
    pub fn into_reader(self) -> Option<RequestReader> {
        let is_reusable = self.is_reusable();
        is_reusable.then(|| {
            RequestReader::resume(self.destination, &self.input, true, &self.charge.budget)
        })
    }
}

impl Response {
    fn await_head() -> Self {
        Self::Head { buffer: HeadBuffer::default(), sent: Vec::new() }
    }
}
