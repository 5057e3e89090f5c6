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
        StreamHandler::handle_data(self, context, stream, data);
        if let Some(error) = self.failure.take() {
            context.fail(error);
        }
    }

    fn handle_close(&mut self, context: &mut Context, stream: StreamId, reason: CloseReason) {
        StreamHandler::handle_close(self, context, stream, reason);
    }
}
