//! This node's copy of the route map, with change notifications.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use splice_map::{FormatVersion, KeyRegistry, RouteMap, Topic};
use tokio::sync::{Notify, RwLock, oneshot, watch};

/// Bounds the time for which `apply` waits for deferred reads.
const MAX_DEFERRED_READS_PER_LOCK: usize = 1024;

type DeferredRead = Box<dyn FnOnce(&RouteMap) + Send>;

#[derive(Default)]
pub(crate) struct Replica {
    pub map: Arc<RwLock<RouteMap>>,
    /// Signalled after each batch of applied entries.
    pub applied: watch::Sender<()>,
    /// A copy that Raft's calls read without waiting for the map's lock.
    keys: Mutex<Arc<KeyRegistry>>,
    has_current_format: AtomicBool,
    /// Each has a waiting call or watch, which bounds their number.
    deferred_reads: Mutex<VecDeque<DeferredRead>>,
    new_deferred_read: Notify,
    /// Holds only the topics that have a subscriber.
    topics: Mutex<HashMap<Topic, watch::Sender<()>>>,
}

/// Signals changes of one topic. It queues nothing: the subscriber reads the map.
pub(crate) struct Subscription {
    replica: Arc<Replica>,
    topic: Topic,
    /// `None` only during `drop`.
    receiver: Option<watch::Receiver<()>>,
}

impl Replica {
    /// Runs a read whose cost grows with the map on a thread for blocking work.
    pub async fn read_in_background<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RouteMap) -> T + Send + 'static,
    ) -> T {
        let map = self.map.clone().read_owned().await;
        run_in_background(move || read(&map)).await
    }

    /// Runs a read of a few records, for a caller that has thousands of peers on its runtime.
    ///
    /// The lock is fair, so a writer waits until each queued reader has been scheduled, which on
    /// such a runtime takes as long as its backlog. This read never queues for the lock.
    pub async fn read_records<T: Send + 'static>(
        &self,
        read: impl FnOnce(&RouteMap) -> T + Send + 'static,
    ) -> T {
        if let Ok(map) = self.map.try_read() {
            return read(&map);
        }
        let (sender, receiver) = oneshot::channel();
        self.deferred_reads.lock().push_back(Box::new(move |map| {
            if !sender.is_closed() {
                let _ = sender.send(read(map));
            }
        }));
        self.new_deferred_read.notify_one();
        match receiver.await {
            Ok(output) => output,
            // The runtime is shutting down, and drops the calling task next.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs the reads of [`Self::read_records`] that found the map locked. It never returns.
    pub async fn serve_deferred_reads(self: Arc<Self>) {
        loop {
            while self.deferred_reads.lock().is_empty() {
                self.new_deferred_read.notified().await;
            }
            let map = self.map.read().await;
            let reads: Vec<_> = {
                let mut queue = self.deferred_reads.lock();
                let read_count = queue.len().min(MAX_DEFERRED_READS_PER_LOCK);
                queue.drain(..read_count).collect()
            };
            reads.into_iter().for_each(|read| read(&map));
            drop(map);
            tokio::task::yield_now().await;
        }
    }

    /// Copies the parts of `map` that are read without its lock.
    pub fn update_copies(&self, map: &RouteMap) {
        *self.keys.lock() = map.keys().clone();
        let is_current = map.format_version() == FormatVersion::CURRENT;
        self.has_current_format.store(is_current, Ordering::Release);
    }

    pub fn has_current_format(&self) -> bool {
        self.has_current_format.load(Ordering::Acquire)
    }

    pub fn get_keys(&self) -> Arc<KeyRegistry> {
        self.keys.lock().clone()
    }

    pub fn subscribe(self: &Arc<Self>, topic: Topic) -> Subscription {
        let receiver = self.topics.lock().entry(topic.clone()).or_default().subscribe();
        Subscription { replica: self.clone(), topic, receiver: Some(receiver) }
    }

    pub fn notify_topics(&self, changed: &[Topic]) {
        let topics = self.topics.lock();
        if changed.contains(&Topic::All) {
            topics.values().for_each(|sender| sender.send_replace(()));
        }
        changed
            .iter()
            .filter_map(|topic| topics.get(topic))
            .for_each(|sender| sender.send_replace(()));
        self.applied.send_replace(());
    }
}

/// Runs CPU-bound `work` where it cannot delay Raft's heartbeats.
pub(crate) async fn run_in_background<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the calling task next.
        Err(Err(_)) => std::future::pending().await,
    }
}

impl Subscription {
    /// Returns once the topic has changed since the subscription or the previous return.
    pub async fn wait_for_change(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            receiver.changed().await.expect("a sender outlives its subscriptions");
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut topics = self.replica.topics.lock();
        self.receiver = None;
        if topics.get(&self.topic).is_some_and(watch::Sender::is_closed) {
            topics.remove(&self.topic);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn reader_that_is_not_scheduled_delays_no_writer() {
        let replica = Arc::new(Replica::default());
        tokio::spawn(replica.clone().serve_deferred_reads());
        let guard = replica.map.write().await;
        let mut unscheduled_read = pin!(replica.read_records(RouteMap::version));
        let mut later_read = pin!(replica.read_records(RouteMap::version));
        assert!(unscheduled_read.as_mut().now_or_never().is_none());
        assert!(later_read.as_mut().now_or_never().is_none());
        drop(guard);
        let version = later_read.await;
        assert!(replica.map.try_write().is_ok());
        assert_eq!(unscheduled_read.await, version);
    }
}
