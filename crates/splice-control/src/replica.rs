//! This node's copy of the route map, with change notifications.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use splice_map::{KeyRegistry, RouteMap, Topic};
use tokio::sync::{RwLock, watch};

#[derive(Default)]
pub(crate) struct Replica {
    pub map: Arc<RwLock<RouteMap>>,
    /// Signalled after each batch of applied entries.
    pub applied: watch::Sender<()>,
    /// A copy that Raft's calls read without waiting for the map's lock.
    pub keys: Mutex<Arc<KeyRegistry>>,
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
