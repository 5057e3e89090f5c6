//! Converts a [`TcpRelay`] or a [`QuicRelay`] to and from its layout in a transfer.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_proto::{frame::AbortReason, id::StreamId};

use super::{Input, Output, QuicRelay, Relay, TcpRelay};
use crate::{
    StreamKey,
    http::Exchange,
    upgrade::format::{InputState, OutputState, RelayState},
};

/// Release 0.4.0 writes it for [`Output::Open`] if the exchange has an extension.
const AWAITING_PROBED_HEAD: OutputState = OutputState::Aborted(AbortReason::Client(1));

#[derive(Serialize, Deserialize)]
pub struct QuicRelayState {
    relay: RelayState,
    id: StreamId,
    stop_code: u64,
    has_no_credit: bool,
}

impl Relay {
    fn export_state(&self) -> RelayState {
        let Self { input, output, ref backlog, unflushed_len, withheld_len } = *self;
        RelayState {
            backlog: backlog.iter().flat_map(|it| it.list_chunks()).map(ByteBuf::from).collect(),
            unflushed_len,
            withheld_len,
            undelivered_len: 0,
            input_state: match input {
                Input::Open => InputState::Open,
                Input::Stopped => InputState::Discarding,
                Input::Ended => InputState::Ended,
            },
            output_state: match output {
                Output::Open => OutputState::Open,
                Output::Finishing => OutputState::Finishing,
                Output::Finished => OutputState::Finished,
                Output::Closed(reason) => OutputState::Failed(reason),
                Output::Aborted(reason) => OutputState::Aborted(reason),
            },
        }
    }

    fn import_state(state: RelayState) -> Self {
        let input = match state.input_state {
            InputState::Open => Input::Open,
            InputState::Discarding => Input::Stopped,
            InputState::Ended => Input::Ended,
        };
        let output = match state.output_state {
            OutputState::Open => Output::Open,
            OutputState::Finishing => Output::Finishing,
            OutputState::Finished => Output::Finished,
            OutputState::Failed(reason) => Output::Closed(reason),
            OutputState::Aborted(reason) => Output::Aborted(reason),
        };
        let RelayState { unflushed_len, withheld_len, .. } = state;
        let mut relay = Self { input, output, backlog: None, unflushed_len, withheld_len };
        state.backlog.iter().for_each(|chunk| relay.push_backlog(chunk));
        relay
    }
}

impl TcpRelay {
    /// Copies everything but the exchange.
    pub fn export_state(&self) -> RelayState {
        let head =
            self.exchange.as_deref().map(Exchange::get_withheld_output).filter(|it| !it.is_empty());
        let mut state = self.relay.export_state();
        state.backlog.extend(head.map(ByteBuf::from));
        RelayState { undelivered_len: self.undelivered_len, ..state }
    }

    pub fn import_state(
        mut state: RelayState,
        stream: Option<StreamKey>,
        exchange: Option<Box<Exchange>>,
    ) -> Self {
        if state.output_state == AWAITING_PROBED_HEAD && needs_exchange_extension(&exchange) {
            state.output_state = OutputState::Open;
        }
        let undelivered_len = state.undelivered_len;
        Self { relay: Relay::import_state(state), stream, exchange, undelivered_len }
    }
}

impl QuicRelay {
    pub fn export_state(&self) -> QuicRelayState {
        let Self { ref relay, id, stop_code, has_no_credit } = *self;
        QuicRelayState { relay: relay.export_state(), id, stop_code, has_no_credit }
    }

    pub fn import_state(state: QuicRelayState) -> Self {
        let QuicRelayState { relay, id, stop_code, has_no_credit } = state;
        Self { relay: Relay::import_state(relay), id, stop_code, has_no_credit }
    }
}

fn needs_exchange_extension(exchange: &Option<Box<Exchange>>) -> bool {
    exchange.as_deref().is_some_and(|it| {
        it.is_probe_ahead() || it.http2.as_ref().is_some_and(|filter| !filter.is_transparent())
    })
}
