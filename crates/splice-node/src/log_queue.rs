//! Writes log lines on a separate thread, so that a blocked stderr cannot block an event loop.

use std::{
    io::{self, Write},
    sync::mpsc::{SyncSender, sync_channel},
    thread,
    time::Duration,
};

use prometheus_client::metrics::counter::Counter;

const QUEUE_CAPACITY: usize = 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// A handle of a bounded queue of lines for stderr. Each write is one line.
#[derive(Clone)]
pub struct LogQueue {
    sender: SyncSender<Request>,
    /// Lines that did not fit in the queue, or that could not be written.
    pub dropped_lines: Counter,
}

enum Request {
    Write(Vec<u8>),
    /// The writer drops the sender when it reaches this request.
    Flush(SyncSender<()>),
}

impl LogQueue {
    pub(crate) fn spawn() -> io::Result<Self> {
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        let queue = Self { sender, dropped_lines: Counter::default() };
        let dropped_lines = queue.dropped_lines.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for request in receiver {
                match request {
                    Request::Write(line) => {
                        dropped_lines.inc_by(io::stderr().write_all(&line).is_err().into());
                    }
                    Request::Flush(reply) => drop(reply),
                }
            }
        })?;
        Ok(queue)
    }

    /// Waits up to a second for the queued lines to be written. Call it before the process exits.
    pub fn wait_until_written(&self) {
        let (reply, receiver) = sync_channel(0);
        let is_queued = self.sender.try_send(Request::Flush(reply)).is_ok();
        if is_queued {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        } else {
            thread::sleep(FLUSH_TIMEOUT);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.sender.try_send(Request::Write(line.to_vec())).is_err() {
            self.dropped_lines.inc();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
