//! One request and its response, as they pass between a client and a tunnel stream.

use std::{io, mem};

use splice_http::Body;

use super::{
    head::{HeadBuffer, Request},
    reader::RequestReader,
};
use crate::Destination;

/// Lets one request through, and withholds what follows it unless the service switches protocols.
pub struct Exchange {
    /// Client bytes that the service has not been given.
    pub(super) input: Vec<u8>,
    /// Its `framing` counts down as the service is given the request.
    pub(super) request: Request,
    pub(super) response: Response,
    /// What the client dialled before its first request.
    pub(super) destination: Box<Destination>,
}

pub(super) enum Response {
    Head(HeadBuffer),
    Body(Body),
    /// The connection no longer carries HTTP.
    Upgraded,
}

impl Exchange {
    /// `input` starts with the head of `request`.
    pub(super) fn new(
        request: Request,
        input: Vec<u8>,
        destination: Box<Destination>,
    ) -> Box<Self> {
        Box::new(Self {
            input,
            request,
            response: Response::Head(HeadBuffer::default()),
            destination,
        })
    }

    /// Returns whether the client should be read. That bounds `input` to one read.
    pub fn needs_input(&self) -> bool {
        self.input.is_empty()
    }

    pub fn push_input(&mut self, data: &[u8]) {
        self.input.extend_from_slice(data);
    }

    /// Returns whether [`Self::take_input`] has bytes for the service.
    pub fn has_deliverable_input(&self) -> bool {
        !self.input.is_empty() && (self.is_upgraded() || !self.is_request_complete())
    }

    /// Passes at most `limit` of the bytes that the service may see to `handle_data`.
    pub fn take_input(&mut self, limit: usize, handle_data: impl FnOnce(&[u8])) -> io::Result<()> {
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
        Ok(())
    }

    /// Follows the response through `data`, the next bytes from the service. Returns how many of
    /// them lie past its end. A client would take those for the response to its next request.
    pub fn record_output(&mut self, data: &[u8]) -> usize {
        let surplus_len = match &mut self.response {
            Response::Head(buffer) => {
                buffer.push_bytes(data);
                self.parse_response_heads().ok()
            }
            Response::Body(body) => body.consume_bytes(data).ok().map(|len| data.len() - len),
            Response::Upgraded => Some(0),
        };
        surplus_len.unwrap_or_else(|| {
            self.response = Response::Body(Body::UntilClose);
            0
        })
    }

    /// Records that the service sends no more.
    pub fn finish_output(&mut self) {
        if !self.is_complete() && !self.is_upgraded() {
            self.request.framing.is_persistent = false;
            self.response = Response::Body(Body::Length(0));
        }
    }

    pub fn is_upgraded(&self) -> bool {
        matches!(self.response, Response::Upgraded)
    }

    /// Returns whether both the request and the response have ended.
    pub fn is_complete(&self) -> bool {
        self.is_request_complete()
            && matches!(&self.response, Response::Body(body) if body.is_complete())
    }

    /// Returns whether the connection is ready for another request.
    pub fn is_reusable(&self) -> bool {
        self.is_complete() && self.request.framing.is_persistent
    }

    /// Returns the reader of the next request, if the connection can carry one.
    pub fn into_reader(self) -> Option<RequestReader> {
        let head = self.is_reusable().then(|| HeadBuffer::from_bytes(&self.input))?;
        Some(RequestReader { head, destination: self.destination, has_routed_request: true })
    }

    fn is_request_complete(&self) -> bool {
        self.request.framing.head_len == 0 && self.request.framing.body.is_complete()
    }

    /// Skips the interim responses, and starts the body of the final one (RFC 9112, section 6.3).
    /// Returns what [`Self::record_output`] does.
    fn parse_response_heads(&mut self) -> Result<usize, &'static str> {
        while let Response::Head(buffer) = &mut self.response
            && let Some((status, framing)) = buffer.parse_response()?
        {
            let rest = mem::take(buffer).bytes.split_off(framing.head_len);
            self.response = match status {
                101 if self.request.has_upgrade_header => Response::Upgraded,
                100..200 => {
                    buffer.push_bytes(&rest);
                    continue;
                }
                200..300 if self.request.is_connect_method => Response::Upgraded,
                204 | 304 => Response::Body(Body::Length(0)),
                _ if self.request.is_head_method => Response::Body(Body::Length(0)),
                _ => Response::Body(framing.body),
            };
            self.request.framing.is_persistent &= framing.is_persistent;
            return Ok(self.record_output(&rest));
        }
        Ok(0)
    }
}
