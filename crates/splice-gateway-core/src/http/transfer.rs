//! Converts an HTTP connection to and from its layouts in an upgrade.

use super::{
    budget::HttpBudget,
    exchange::{Exchange, HalfClose, RESPONSE_PREFIX, Response},
    head::{Framing, HeadBuffer, Request},
    reader::RequestReader,
};
use crate::{
    Destination, Service,
    upgrade::format::{ExchangeState, RequestReaderState, ResponseState},
};

/// Marks [`HalfClose::Probed`] in [`ExchangeState::target`]. No valid authority has a space.
const PROBED_MARKER: &str = "half-close probed";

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
        let marker = if self.half_close == HalfClose::Probed { PROBED_MARKER } else { "" };
        let Request { is_head_method, is_connect_method, has_upgrade_header, framing } =
            self.request.clone();
        ExchangeState {
            input: self.input.clone().into(),
            target: (marker.into(), String::new()),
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
