//! The backend behind Splice: one SDK process for each service.

use splice_sdk::{CloseReason, Context, Result, Service, StreamId};

use super::Responder;
use crate::service::StreamHandler;

/// Runs one instance until its agent stops it.
pub fn run_service() -> anyhow::Result<()> {
    Ok(splice_sdk::run(Responder::default())?)
}

impl Service for Responder {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Err("the benchmark backend does not move".into())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        self.snapshot().map(drop)
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        let previous_timer = self.timers.peek_timer();
        StreamHandler::handle_data(self, context, stream, data);
        if let Some(error) = self.failure.take() {
            context.fail(error);
        } else if self.timers.peek_timer() != previous_timer {
            self.handle_timer(context, 0);
        }
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        self.send_due_messages(context);
        if let Some(timeout) = self.get_timeout() {
            // A delay counts from the start of the turn.
            context.set_timer(key, context.now().elapsed() + timeout);
        }
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        StreamHandler::handle_close(self, context, stream, reason);
    }
}
