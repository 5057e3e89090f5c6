//! One request and its response, as they pass between a client and a tunnel stream.

use std::{io, mem};

use serde::{Deserialize, Serialize};
use splice_http::Body;

use super::head::{HeadBuffer, RequestHead};

/// Lets one request through, and withholds what follows it unless the service switches protocols.
#[derive(Clone, Serialize, Deserialize)]
pub struct Exchange {
    /// Client bytes that the service has not been given.
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    /// Its `framing` counts down as the service is given the request.
    request: RequestHead,
    response: Response,
}

#[derive(Clone, Serialize, Deserialize)]
enum Response {
    Head(HeadBuffer),
    Body(Body),
    /// The connection no longer carries HTTP.
    Upgraded,
}

impl Exchange {
    /// `request` is the result of `buffer`'s [`HeadBuffer::parse_request`].
    pub fn new(request: RequestHead, buffer: HeadBuffer) -> Self {
        Self { input: buffer.bytes, request, response: Response::Head(HeadBuffer::default()) }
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

    /// Moves the bytes that the service may see to the start of `buffer`, and returns their count.
    pub fn take_input(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut taken_len = self.input.len().min(buffer.len());
        if !self.is_upgraded() {
            let framing = &mut self.request.framing;
            let head_len = taken_len.min(framing.head_len);
            framing.head_len -= head_len;
            let body_len = (framing.body.consume_bytes(&self.input[head_len..taken_len]))
                .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "invalid HTTP chunk"))?;
            taken_len = head_len + body_len;
        }
        buffer[..taken_len].copy_from_slice(&self.input[..taken_len]);
        self.input = self.input[taken_len..].to_vec();
        Ok(taken_len)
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

    /// Returns what has arrived of the next request.
    pub fn into_next_head(self) -> HeadBuffer {
        let mut buffer = HeadBuffer::default();
        buffer.push_bytes(&self.input);
        buffer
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
