//! Collects the HTTP request of a `ws` or `wss` stream, and passes it to the service.

use std::mem;

use serde::{Deserialize, Serialize};
use splice_http::Body;

use super::{Context, table::Framing};
use crate::{HttpRequest, HttpResponse, Service, StreamId, http::encoder::ResponseEncoder};

/// An incomplete request up to this size is never refused, so large ones cannot exclude it.
const UNLIMITED_REQUEST_BYTES: usize = 4096;

/// A request whose head is complete.
#[derive(Serialize, Deserialize)]
pub(super) struct Upload {
    /// The head, and then the decoded body so far.
    #[serde(with = "serde_bytes")]
    pub(super) bytes: Vec<u8>,
    head_bytes: usize,
    remaining_body: Body,
    #[serde(skip)]
    pub(super) copied_bytes: super::CopiedBytes,
}

impl Context {
    /// Continues the incomplete request of `stream` with the start of `input`.
    pub(super) fn read_request(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        input: &mut &[u8],
    ) {
        let result = match self.replace_framing(stream, Framing::Handshake(Vec::new())) {
            Some(Framing::Handshake(prefix)) => self.read_head(service, stream, prefix, input),
            Some(Framing::Upload(upload)) => self.read_body(service, stream, upload, input),
            _ => Ok(()),
        };
        if let Err(refusal) = result {
            self.refuse_request(stream, refusal);
        }
        if self.request_bytes > self.request_limit_bytes
            && (self.table.streams.get(&stream))
                .is_some_and(|state| state.framing.request_bytes() > UNLIMITED_REQUEST_BYTES)
        {
            self.refuse_largest_requests();
        }
    }

    /// Answers a request that the service has not seen.
    pub(super) fn refuse_request(&mut self, stream: StreamId, refusal: HttpResponse) {
        if let Some((bytes, _)) = ResponseEncoder::default().encode_response(refusal) {
            self.send_raw(stream, &bytes);
        }
        self.close(stream);
    }

    /// Returns the previous framing, or `None` if `stream` is closed.
    pub(super) fn replace_framing(
        &mut self,
        stream: StreamId,
        framing: Framing,
    ) -> Option<Framing> {
        let state = self.table.streams.get_mut(&stream)?;
        state.is_overdue &= framing.is_incomplete_request();
        self.request_bytes += framing.request_bytes();
        self.request_bytes -= state.framing.request_bytes();
        Some(mem::replace(&mut state.framing, framing))
    }

    fn read_head(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        mut bytes: Vec<u8>,
        input: &mut &[u8],
    ) -> Result<(), HttpResponse> {
        let (prefix_bytes, mut decoded_text) = (bytes.len(), String::new());
        bytes.extend_from_slice(input);
        let Some((request, head_bytes)) = HttpRequest::parse(&bytes, &mut decoded_text)? else {
            self.skip_input(stream, input, input.len());
            self.replace_framing(stream, Framing::Handshake(bytes));
            return Ok(());
        };
        self.skip_input(stream, input, head_bytes.saturating_sub(prefix_bytes));
        let remaining_body = request.check_body(self.options.request_body_limit_bytes)?;
        if remaining_body.is_complete() {
            self.deliver_request(service, stream, &request);
            return Ok(());
        }
        if request.expects_continue() {
            self.send_raw(stream, b"HTTP/1.1 100 Continue\r\n\r\n");
        }
        let upload = Upload {
            bytes: bytes[..head_bytes].to_vec(),
            head_bytes,
            remaining_body,
            copied_bytes: Default::default(),
        };
        self.replace_framing(stream, Framing::Upload(Box::new(upload)));
        Ok(())
    }

    fn read_body(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        mut upload: Box<Upload>,
        input: &mut &[u8],
    ) -> Result<(), HttpResponse> {
        let Upload { bytes, head_bytes, remaining_body, .. } = &mut *upload;
        let consumed_bytes = remaining_body
            .decode_bytes(input, |content| bytes.extend_from_slice(content))
            .map_err(|_| HttpResponse::error(400, "invalid chunked coding"))?;
        self.skip_input(stream, input, consumed_bytes);
        let limit_bytes = self.options.request_body_limit_bytes;
        if bytes.len().saturating_sub(*head_bytes) > limit_bytes {
            return Err(HttpResponse::for_large_body(limit_bytes));
        }
        if !remaining_body.is_complete() {
            self.replace_framing(stream, Framing::Upload(upload));
        } else if let Some((mut request, head_bytes)) =
            HttpRequest::parse(bytes, &mut String::new())?
        {
            request.body = &bytes[head_bytes..];
            self.deliver_request(service, stream, &request);
        }
        Ok(())
    }

    fn deliver_request(
        &mut self,
        service: &mut impl Service,
        stream: StreamId,
        request: &HttpRequest<'_>,
    ) {
        if self.find_stream(stream).is_none() {
            return;
        }
        let encoder = ResponseEncoder::new(request);
        self.replace_framing(stream, Framing::Unanswered(Box::new(encoder)));
        match self.call_service(|context| service.handle_request(context, stream, request)) {
            Some(response) => self.respond(stream, response),
            None => {
                self.respond(stream, HttpResponse::error(500, "the request handler failed"));
                // The handler may have started another response before its panic.
                self.reset(stream, 0);
            }
        }
        // `handle_open` precedes the frames that may follow the request in the same input.
        if let Some(index) = self.table.find_upgrade_notification(stream) {
            self.table.notifications.remove(index);
            self.call_handler(stream.0, |context| service.handle_open(context, stream));
        }
    }

    /// Frees a quarter of the limit, so that the scan is rare.
    fn refuse_largest_requests(&mut self) {
        let mut requests: Vec<_> = (self.table.streams.iter())
            .map(|(&stream, state)| (state.framing.request_bytes(), stream))
            .filter(|&(byte_count, _)| byte_count > UNLIMITED_REQUEST_BYTES)
            .collect();
        requests.sort_unstable();
        while self.request_bytes > self.request_limit_bytes / 4 * 3
            && let Some((_, stream)) = requests.pop()
        {
            let refusal = HttpResponse::error(503, "too many incomplete requests");
            self.refuse_request(stream, refusal.with_header("Retry-After", "1"));
        }
    }

    fn skip_input(&mut self, stream: StreamId, input: &mut &[u8], byte_count: usize) {
        *input = &input[byte_count..];
        if let Some((state, tunnel)) = self.find_stream(stream) {
            state.consume_input(tunnel, byte_count);
        }
    }
}
