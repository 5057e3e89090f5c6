//! The backend behind Splice: one SDK process for each service.

use splice_sdk::{CloseReason, ConnectionId, Context, Result, Service, StreamId};

use super::{Responder, datagrams::FlowHost};
use crate::service::{Host, StreamHandler};

/// Runs one instance until its agent stops it.
pub fn run_service() -> anyhow::Result<()> {
    Ok(splice_sdk::run(Responder::default())?)
}

fn create_flow_host(context: &mut Context) -> impl Host {
    FlowHost(|stream: StreamId, data: &[u8]| {
        _ = context.send_datagram(ConnectionId(stream.0), data)
    })
}

impl Responder {
    fn handle_input(
        &mut self,
        context: &mut Context,
        handle: impl FnOnce(&mut Self, &mut Context),
    ) {
        let previous_timer = self.timers.peek_timer();
        handle(self, context);
        if let Some(error) = self.failure.take() {
            context.fail(error);
        } else if self.timers.peek_timer() != previous_timer {
            self.handle_timer(context, 0);
        }
    }
}

impl Service for Responder {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Err("the benchmark backend does not move".into())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        self.snapshot().map(drop)
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.handle_input(context, |it, context| {
            StreamHandler::handle_data(it, context, stream, data)
        });
    }

    fn handle_datagram(&mut self, context: &mut Context, flow: ConnectionId, data: &[u8]) {
        self.handle_input(context, |it, context| {
            it.handle_flow_input(&mut create_flow_host(context), StreamId(flow.0), data)
        });
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        if self.has_flows {
            self.send_due_messages(&mut create_flow_host(context));
        } else {
            self.send_due_messages(context);
        }
        if let Some(timeout) = self.get_timeout() {
            // A delay counts from the start of the turn.
            context.set_timer(key, context.now().elapsed() + timeout);
        }
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        StreamHandler::handle_close(self, context, stream, reason);
    }
}
