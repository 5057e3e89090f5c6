//! Converts an HTTP connection to and from its layouts in an upgrade.

use super::{
    exchange::{Exchange, Response},
    head::{Framing, HeadBuffer, Request},
    reader::RequestReader,
};
use crate::{
    Destination,
    upgrade::format::{ExchangeState, RequestReaderState, ResponseState},
};

impl RequestReader {
    pub fn export_state(&self) -> RequestReaderState {
        RequestReaderState {
            bytes: self.head.bytes.clone().into(),
            scanned_len: 0,
            destination: self.destination.export_state(),
            has_routed_request: self.has_routed_request,
        }
    }

    pub fn import_state(state: RequestReaderState) -> Self {
        let mut reader = Self::new(Destination::import_state(state.destination));
        reader.head.push_bytes(&state.bytes);
        reader.has_routed_request = state.has_routed_request;
        reader
    }
}

impl Exchange {
    pub fn export_state(&self) -> ExchangeState {
        let Request { is_head_method, is_connect_method, has_upgrade_header, framing } =
            self.request.clone();
        ExchangeState {
            input: self.input.clone().into(),
            target: Default::default(),
            is_head_method,
            is_connect_method,
            has_upgrade_header,
            head_len: framing.head_len,
            body: framing.body,
            is_persistent: framing.is_persistent,
            response: match &self.response {
                Response::Head(head) => {
                    ResponseState::Head { bytes: head.bytes.clone().into(), scanned_len: 0 }
                }
                Response::Body(body) => ResponseState::Body(body.clone()),
                Response::Upgraded => ResponseState::Upgraded,
            },
            destination: self.destination.export_state(),
            has_routed_request: true,
        }
    }

    pub fn import_state(state: ExchangeState) -> Box<Self> {
        let ExchangeState { is_head_method, is_connect_method, has_upgrade_header, .. } = state;
        let ExchangeState { head_len, body, is_persistent, .. } = state;
        let framing = Framing { head_len, body, is_persistent };
        let request = Request { is_head_method, is_connect_method, has_upgrade_header, framing };
        let destination = Destination::import_state(state.destination);
        let mut exchange = Self::new(request, state.input.into_vec(), destination);
        exchange.response = match state.response {
            ResponseState::Head { bytes, .. } => Response::Head(HeadBuffer::from_bytes(&bytes)),
            ResponseState::Body(body) => Response::Body(body),
            ResponseState::Upgraded => Response::Upgraded,
        };
        exchange
    }
}
