//! A counter whose slow work runs on other threads, and which no move can interrupt.
//!
//! A request is a WebSocket message with a number of milliseconds. It is answered with `started`,
//! and after that time with the new count. Any other message makes the handler panic, which resets
//! only that client.

use std::{thread, time::Duration};

use splice_sdk::{Context, Mailbox, Message, Options, Result, Runtime, Service, StreamId};

struct Counter {
    count: u64,
    mailbox: Mailbox<Self>,
}

impl Service for Counter {
    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        let text = String::from_utf8_lossy(message.as_bytes());
        let duration = Duration::from_millis(text.parse().expect("a request is a number"));
        let (hold, mailbox) = (context.hold_move(), self.mailbox.clone());
        context.send(stream, "started");
        thread::spawn(move || {
            thread::sleep(duration);
            let result = mailbox.call_blocking(move |counter, context| {
                counter.count += 1;
                context.send(stream, &counter.count.to_string());
            });
            drop(hold);
            result
        });
    }

    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(self.count.to_le_bytes().to_vec())
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        self.count = u64::from_le_bytes(snapshot.try_into()?);
        Ok(())
    }
}

fn main() -> Result {
    let options = Options { freeze_timeout: Duration::from_secs(3), ..Options::default() };
    let runtime = Runtime::new(options)?;
    let mailbox = runtime.mailbox();
    Ok(runtime.run(Counter { count: 0, mailbox })?)
}
