//! Messages to workers from other threads.

use std::{mem, sync::Arc};

use mio::Waker;
use parking_lot::Mutex;

/// One queue of `M` for each worker. The descriptor limit bounds the clients in them.
pub(crate) struct Mailboxes<M> {
    queues: Box<[Mutex<Vec<M>>]>,
    wakers: Arc<[Waker]>,
}

impl<M> Mailboxes<M> {
    pub(crate) fn new(wakers: Arc<[Waker]>) -> Arc<Self> {
        Arc::new(Self { queues: wakers.iter().map(|_| Mutex::default()).collect(), wakers })
    }

    pub(crate) fn get_worker_count(&self) -> usize {
        self.queues.len()
    }

    pub(crate) fn send(&self, worker_index: usize, message: M) {
        let mut messages = self.queues[worker_index].lock();
        messages.push(message);
        let is_first = messages.len() == 1;
        drop(messages);
        if is_first {
            self.wakers[worker_index].wake().expect("a write to an open eventfd succeeds");
        }
    }

    pub(crate) fn broadcast(&self, mut create_message: impl FnMut() -> M) {
        (0..self.get_worker_count()).for_each(|index| self.send(index, create_message()));
    }

    pub(crate) fn take_messages(&self, worker_index: usize) -> Vec<M> {
        mem::take(&mut self.queues[worker_index].lock())
    }
}
