//! The backend behind Splice: one SDK process for each service.

use splice_sdk::{CloseReason, Context, Result, Service, StreamId};

use super::{Output, Responder};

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
        if let Err(error) = Responder::handle_data(self, stream, data, context) {
            context.fail(error);
        }
    }

    fn handle_close(&mut self, _: &mut Context, stream: StreamId, _: CloseReason) {
        Responder::handle_close(self, stream);
    }
}

impl Output for Context {
    fn send_message(&mut self, stream: StreamId, message: &[u8]) {
        self.send(stream, message);
    }

    fn broadcast_message(&mut self, streams: &[StreamId], message: &[u8]) {
        self.broadcast(streams, message);
    }
}
