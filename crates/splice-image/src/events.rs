//! The queue from an engine thread to the caller's event loop.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, mpsc};

/// Called from an engine thread when the caller should poll again.
pub type Waker = Arc<dyn Fn() + Send + Sync>;

/// With full records, this is 8 MiB.
const QUEUE_CAPACITY: usize = 32;

pub(crate) struct EventSender<Event> {
    sender: mpsc::SyncSender<Event>,
    pub(crate) waker: Waker,
    /// The caller has aborted the move, and may be waiting for the program to run again.
    pub(crate) is_cancelled: Arc<AtomicBool>,
}

pub(crate) fn create_queue<Event>(waker: Waker) -> (EventSender<Event>, mpsc::Receiver<Event>) {
    let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
    (EventSender { sender, waker, is_cancelled: Arc::default() }, receiver)
}

impl<Event> EventSender<Event> {
    /// Blocks while the queue is full. Returns false if the caller has dropped its handle.
    pub(crate) fn send(&self, event: Event) -> bool {
        let is_sent = self.sender.send(event).is_ok();
        (self.waker)();
        is_sent
    }
}
