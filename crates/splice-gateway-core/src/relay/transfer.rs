//! Converts a [`TcpRelay`] to and from its layout in an upgrade.

use serde_bytes::ByteBuf;
use splice_proto::frame::AbortReason;

use super::{Input, Output, Relay, TcpRelay};
use crate::{
    StreamKey,
    http::Exchange,
    upgrade::format::{InputState, OutputState, RelayState},
};

/// Release 0.4.0 writes it for [`Output::Open`] if the exchange has an extension.
const AWAITING_PROBED_HEAD: OutputState = OutputState::Aborted(AbortReason::Client(1));

impl TcpRelay {
    /// Copies everything but the exchange.
    pub fn export_state(&self) -> RelayState {
        let Relay { input, output, ref backlog, unflushed_len, withheld_len } = self.relay;
        let head =
            self.exchange.as_deref().map(Exchange::get_withheld_output).filter(|it| !it.is_empty());
        RelayState {
            backlog: backlog
                .iter()
                .flat_map(|it| it.list_chunks())
                .chain(head)
                .map(ByteBuf::from)
                .collect(),
            unflushed_len,
            withheld_len,
            undelivered_len: self.undelivered_len,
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

    pub fn import_state(
        state: RelayState,
        stream: Option<StreamKey>,
        exchange: Option<Box<Exchange>>,
    ) -> Self {
        let input = match state.input_state {
            InputState::Open => Input::Open,
            InputState::Discarding => Input::Stopped,
            InputState::Ended => Input::Ended,
        };
        let output = match state.output_state {
            AWAITING_PROBED_HEAD if needs_exchange_extension(&exchange) => Output::Open,
            OutputState::Open => Output::Open,
            OutputState::Finishing => Output::Finishing,
            OutputState::Finished => Output::Finished,
            OutputState::Failed(reason) => Output::Closed(reason),
            OutputState::Aborted(reason) => Output::Aborted(reason),
        };
        let RelayState { unflushed_len, withheld_len, undelivered_len, .. } = state;
        let mut relay = Relay { input, output, backlog: None, unflushed_len, withheld_len };
        state.backlog.iter().for_each(|chunk| relay.push_backlog(chunk));
        Self { relay, stream, exchange, undelivered_len }
    }
}

fn needs_exchange_extension(exchange: &Option<Box<Exchange>>) -> bool {
    exchange.as_deref().is_some_and(|it| {
        it.is_probe_ahead() || it.http2.as_ref().is_some_and(|filter| !filter.is_transparent())
    })
}
