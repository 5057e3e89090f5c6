//! Lets many callers share one request to the leader.

use splice_api::ApiError;
use tokio::sync::{mpsc, oneshot};

use crate::error::build_unavailable_error;

/// Further callers wait for space.
const MAX_QUEUED_ITEMS: usize = 16_384;

type Waiter = oneshot::Sender<Result<(), ApiError>>;

pub(crate) struct BatchSender<T>(mpsc::Sender<(T, Waiter)>);

pub(crate) struct BatchReceiver<T> {
    queue: mpsc::Receiver<(T, Waiter)>,
    waiters: Vec<Waiter>,
}

pub(crate) fn create_batch_channel<T>() -> (BatchSender<T>, BatchReceiver<T>) {
    let (sender, queue) = mpsc::channel(MAX_QUEUED_ITEMS);
    (BatchSender(sender), BatchReceiver { queue, waiters: Vec::new() })
}

impl<T> BatchSender<T> {
    /// Returns the result of a batch that starts after this call and contains `item`.
    pub async fn submit_item(&self, item: T) -> Result<(), ApiError> {
        let (sender, receiver) = oneshot::channel();
        self.0.send((item, sender)).await.map_err(build_unavailable_error)?;
        receiver.await.map_err(build_unavailable_error)?
    }
}

impl<T> BatchReceiver<T> {
    /// Waits for an item, and returns all that are queued. It is cancel safe.
    pub async fn start_batch(&mut self) -> Vec<T> {
        let mut received = Vec::new();
        self.queue.recv_many(&mut received, MAX_QUEUED_ITEMS).await;
        let items;
        (items, self.waiters) = received.into_iter().unzip();
        items
    }

    /// Answers the batch. An error also answers queued callers, who would otherwise wait through a
    /// second timeout.
    pub fn finish_batch(&mut self, result: &Result<(), ApiError>) {
        while result.is_err()
            && let Ok((_, waiter)) = self.queue.try_recv()
        {
            self.waiters.push(waiter);
        }
        for waiter in self.waiters.drain(..) {
            let _ = waiter.send(result.clone());
        }
    }
}
