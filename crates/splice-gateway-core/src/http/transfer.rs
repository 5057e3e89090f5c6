//! Converts an HTTP connection to and from its layouts in an upgrade.

use std::sync::Arc;

use super::{
    budget::HttpBudget,
    exchange::{Exchange, HalfClose, RESPONSE_PREFIX, Response},
    head::{Framing, HeadBuffer, Request},
    http2::Http2Filter,
    reader::RequestReader,
};
use crate::{
    Destination, Directory, Service,
    upgrade::format::{ExchangeState, RequestReaderState, ResponseState},
};

/// Marks [`HalfClose::Probed`] in [`ExchangeState::target`]. No valid authority has a space.
const PROBED_MARKER: &str = "half-close probed";
/// Marks an HTTP/2 connection. The path then has one character for each byte of the filter's state.
const HTTP2_MARKER: &str = "http/2 filter";

impl RequestReader {
    pub fn export_state(&self) -> RequestReaderState {
        RequestReaderState {
            bytes: self.head.bytes.clone().into(),
            scanned_len: 0,
            destination: self.destination.export_state(),
            has_routed_request: self.has_routed_request,
        }
    }

    pub fn import_state(state: RequestReaderState, budget: &HttpBudget) -> Self {
        let destination = Destination::import_state(state.destination);
        Self::resume(destination, &state.bytes, state.has_routed_request, budget)
    }
}

impl Exchange {
    /// Returns the part of the response's head that the layout counts as sent, and that is not.
    pub(crate) fn get_withheld_output(&self) -> &[u8] {
        let Response::Head { buffer, sent } = &self.response else { return &[] };
        buffer.bytes.get(sent.len()..).unwrap_or_default()
    }

    /// Returns whether the client has the response's first byte, and the service has not sent it.
    pub(crate) fn is_probe_ahead(&self) -> bool {
        matches!(&self.response, Response::Head { buffer, sent } if sent.len() > buffer.bytes.len())
    }

    pub fn export_state(&self) -> ExchangeState {
        let mut input = self.input.clone();
        let (marker, path) = match &self.http2 {
            Some(filter) => {
                // A release without the filter passes all of `input` on.
                input.extend(&filter.state.unparsed);
                let bytes = postcard::to_vec(&filter.state).expect("each sequence has a length");
                (HTTP2_MARKER, bytes.into_iter().map(char::from).collect())
            }
            None if self.half_close == HalfClose::Probed => (PROBED_MARKER, String::new()),
            None => Default::default(),
        };
        let Request { is_head_method, is_connect_method, has_upgrade_header, framing } =
            self.request.clone();
        ExchangeState {
            input: input.into(),
            target: (marker.into(), path),
            is_head_method,
            is_connect_method,
            has_upgrade_header,
            head_len: framing.head_len,
            body: framing.body,
            is_persistent: framing.is_persistent,
            response: match &self.response {
                Response::Head { buffer, .. } => ResponseState::Head {
                    bytes: buffer.bytes.clone().into(),
                    scanned_len: usize::from(self.is_probe_ahead()),
                },
                Response::Body(body) => ResponseState::Body(body.clone()),
                Response::Upgraded => ResponseState::Upgraded,
            },
            destination: self.destination.export_state(),
            has_routed_request: true,
        }
    }

    /// Like [`Self::import_state`], and also continues the filter of an HTTP/2 connection.
    pub fn import_with_filter(
        mut state: ExchangeState,
        service: &Service,
        directory: &Arc<Directory>,
        budget: &HttpBudget,
    ) -> Option<Box<Self>> {
        let mut http2 = None;
        if state.target.0 == HTTP2_MARKER {
            let bytes = Vec::from_iter(state.target.1.chars().map(|symbol| symbol as u8));
            let filter = http2.insert(Box::new(Http2Filter {
                directory: directory.clone(),
                service_id: service.id,
                state: postcard::from_bytes_exact(&bytes).ok()?,
            }));
            let accepted_len = state.input.len().checked_sub(filter.state.unparsed.len())?;
            state.input.truncate(accepted_len);
        }
        let mut exchange = Self::import_state(state, service, budget);
        exchange.http2 = http2;
        Some(exchange)
    }

    pub fn import_state(state: ExchangeState, service: &Service, budget: &HttpBudget) -> Box<Self> {
        let ExchangeState { is_head_method, is_connect_method, has_upgrade_header, .. } = state;
        let ExchangeState { head_len, body, is_persistent, .. } = state;
        let framing = Framing { head_len, body, is_persistent };
        let request = Request { is_head_method, is_connect_method, has_upgrade_header, framing };
        let destination = Destination::import_state(state.destination);
        let mut exchange = Self::new(
            request,
            state.input.into_vec(),
            destination,
            budget.create_charge(Some(service)),
        );
        exchange.response = match state.response {
            ResponseState::Head { bytes, scanned_len } => Response::Head {
                buffer: HeadBuffer::from_bytes(&bytes),
                sent: if bytes.is_empty() && scanned_len > 0 {
                    RESPONSE_PREFIX.into()
                } else {
                    bytes.into_vec()
                },
            },
            ResponseState::Body(body) => Response::Body(body),
            ResponseState::Upgraded => Response::Upgraded,
        };
        if state.target.0 == PROBED_MARKER {
            exchange.half_close = HalfClose::Probed;
        }
        exchange.update_charge();
        exchange
    }
}
