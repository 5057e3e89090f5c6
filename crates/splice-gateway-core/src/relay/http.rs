//! The part of a [`TcpRelay`] that runs during an HTTP exchange.

use std::io::{self, IoSlice};

use splice_proto::frame::AbortReason;

use super::{Input, Output, Progress, TcpRelay, TcpSocket};
use crate::{
    ClientKey, CloseReason, Linger, StreamKey, WorkerCore,
    http::{Exchange, ExchangeSocket, HalfClose, Rejection},
};

impl TcpRelay {
    /// Returns what a client that is closed for `reason` gets in place of a reset, if anything.
    pub fn take_failure_response(&mut self, reason: CloseReason) -> Option<Vec<u8>> {
        let exchange = self.exchange.as_mut().filter(|_| self.relay.backlog.is_none())?;
        exchange.take_rejection(&Rejection::from_close_reason(reason)?)
    }

    #[inline(never)]
    pub(super) fn relay_exchange<L: Copy>(
        &mut self,
        mut exchange: Box<Exchange>,
        key: ClientKey,
        socket: &mut impl TcpSocket,
        payloads: &[IoSlice],
        is_draining: bool,
        core: &mut WorkerCore<L>,
    ) -> Progress {
        let (mut heads, mut slices, mut error) = (Vec::new(), Vec::new(), None);
        for mut payload in payloads.iter().map(|slice| &**slice) {
            match exchange.filter_output(&mut payload, is_draining, &mut heads) {
                Ok(body) => slices.push(IoSlice::new(body)),
                Err(reason) => {
                    error = Some(io::Error::other(format!("invalid HTTP response: {reason}")));
                    self.relay.output = Output::Aborted(AbortReason::Service(0));
                    break;
                }
            }
            // Output past the end of a response ends the stream, which the service sees as a reset.
            if !payload.is_empty() && self.relay.output == Output::Open {
                self.relay.output = Output::Finishing;
            }
        }
        match self.relay.output {
            // A reset would destroy a whole response, and the next request, which may be another service's.
            Output::Aborted(_) if exchange.is_complete() => {
                (self.relay.input, self.relay.output) = (Input::Ended, Output::Finishing);
            }
            // After status 2xx, only a reset tells the client that its upload is lost.
            Output::Aborted(_) if exchange.is_refused && exchange.is_response_complete() => {
                (self.relay.input, self.relay.output) = (Input::Stopped, Output::Finishing);
            }
            // A client would take the probe's zero and a FIN for the last chunk.
            Output::Finishing
                if exchange.half_close == HalfClose::Probed && exchange.is_between_chunks() =>
            {
                self.relay.output = Output::Aborted(AbortReason::Service(0));
            }
            Output::Finishing if self.relay.input != Input::Ended => {
                heads
                    .extend(exchange.take_rejection(&Rejection::ServiceFailed).unwrap_or_default());
            }
            _ => {}
        }
        slices.insert(0, IoSlice::new(&heads));
        slices.retain(|slice| !slice.is_empty());
        let socket = &mut ExchangeSocket { socket, exchange: &mut exchange, has_read: false };
        let mut progress = self.run_turn(key, socket, &mut slices, core);
        progress.error = error.or(progress.error);
        let has_more_input = socket.socket.is_readable() || socket.exchange.get_read_len() == 0;
        progress.has_more_work |= socket.has_read && exchange.http2.is_some();
        core.set_awaiting_response(key, exchange.expects_finite_response());
        if !exchange.update_charge() {
            progress.close_reason.get_or_insert(AbortReason::BudgetExhausted.into());
        }
        if exchange.is_complete() {
            // A service that has answered has little time to close its stream if a request waits.
            let linger =
                if has_more_input { Linger::BeforeNextRequest } else { Linger::BeforeReset };
            if (self.relay.input, self.relay.output) == (Input::Ended, Output::Open)
                && core.check_linger_timeout(key, linger, false)
            {
                (self.relay.output, progress.has_more_work) = (Output::Finishing, true);
            }
        } else if exchange.half_close != HalfClose::None && self.relay.input == Input::Open {
            self.handle_half_close(&mut exchange, key, &mut progress, core);
        }
        self.exchange = Some(exchange)
            .filter(|it| !it.is_upgraded() || it.http2.is_some() || it.has_deliverable_input());
        progress
    }

    /// Tells a client that has left from one that only sends no more. Both have sent a FIN.
    fn handle_half_close<L: Copy>(
        &mut self,
        exchange: &mut Exchange,
        key: ClientKey,
        progress: &mut Progress,
        core: &mut WorkerCore<L>,
    ) {
        if let Output::Closed(reason) = self.relay.output {
            if let Some(StreamKey { tunnel, id }) = self.stream
                && let Some(tunnel) = core.get_tunnel(tunnel)
            {
                tunnel.finish_stream(id);
            }
            progress.close_reason = Some(reason.into());
        } else if (exchange.half_close, self.relay.output) == (HalfClose::Received, Output::Open) {
            // Once the response has begun, only more of it can cause a reset.
            let has_output = progress.relayed_len > 0 || self.relay.backlog.is_some();
            let probe = exchange.take_probe().or_else(|| {
                let is_due = core.check_linger_timeout(key, Linger::BeforeHalfClose, has_output);
                exchange.find_body_probe().filter(|_| is_due)
            });
            if let Some(probe) = probe {
                self.relay.push_backlog(probe);
                (exchange.half_close, progress.has_more_work) = (HalfClose::Probed, true);
            }
        }
    }
}
