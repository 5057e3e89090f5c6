//! A match that greets each player with its name, and finishes after it has echoed one message.

use splice_sdk::{Context, Message, Result, Service, StreamId};

struct Match;

pub fn run_match_service() -> anyhow::Result<()> {
    Ok(splice_sdk::run(Match)?)
}

impl Service for Match {
    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        context.send(stream, &context.instance().service_name.clone());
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
