//! The service of `bench wave` and `bench matches`. It has no state.

use splice_sdk::{Context, Message, Result, Service, StreamId};

/// Echoes each client. A match also greets each player with its name, and finishes after one
/// WebSocket message.
pub struct EchoService {
    pub is_match: bool,
}

impl Service for EchoService {
    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        if self.is_match {
            context.send(stream, &context.instance().service_name.clone());
        }
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        context.send(stream, data);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message<'_>) {
        context.send(stream, message);
        context.finish_service();
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn restore(&mut self, _: &[u8]) -> Result {
        Ok(())
    }
}
