//! Watch streams that resume on another node.

use std::{future::ready, io, time::Duration};

use futures_util::StreamExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use splice_api::{WATCH_KEEPALIVE_INTERVAL, WatchEvent, WatchQuery};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
    task::AbortOnDropHandle,
};

use crate::{ControlClient, Error, failover::draw_backoff, request::MAX_RESPONSE_BYTES};

/// A node that is silent for this long is paused or unreachable.
const SILENCE_TIMEOUT: Duration = WATCH_KEEPALIVE_INTERVAL.saturating_mul(2);
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
const QUEUE_CAPACITY: usize = 16;

type Item<View> = Result<WatchEvent<View>, Error>;

/// An endless sequence of events whose versions never decrease. Dropping it closes the stream.
pub struct Watch<View> {
    events: mpsc::Receiver<Item<View>>,
    _task: AbortOnDropHandle<()>,
}

impl<View> Watch<View> {
    /// Waits for the next event, keepalives included. The first is a linearizable snapshot.
    ///
    /// An outage only delays it. An error is a refusal, such as `NotFound` for a node that is not
    /// registered; the watch keeps trying afterwards. It is cancel safe.
    pub async fn next_event(&mut self) -> Result<WatchEvent<View>, Error> {
        match self.events.recv().await {
            Some(item) => item,
            None => std::future::pending().await, // The runtime is shutting down.
        }
    }
}

impl ControlClient {
    /// Follows the watch stream at `path` in a task on the current runtime.
    pub fn watch<View: DeserializeOwned + Send + 'static>(
        &self,
        path: &'static str,
    ) -> Watch<View> {
        let (sender, events) = mpsc::channel(QUEUE_CAPACITY);
        let watcher = Watcher {
            client: self.clone(),
            path,
            query: WatchQuery::default(),
            sender,
            failure_count: 0,
        };
        Watch { events, _task: AbortOnDropHandle::new(tokio::spawn(watcher.run())) }
    }
}

struct Watcher<View> {
    client: ControlClient,
    path: &'static str,
    query: WatchQuery,
    sender: mpsc::Sender<Item<View>>,
    /// Streams opened or refused since the last event.
    failure_count: u32,
}

impl<View: DeserializeOwned> Watcher<View> {
    async fn run(mut self) {
        loop {
            let request = self.client.get(self.path).query(&self.query).timeout(OPEN_TIMEOUT);
            match request.send_and_read(|body| ready(Ok(body))).await {
                Ok((node_index, body)) => {
                    let reason = self.forward_events(body).await;
                    let address = self.client.addresses()[node_index];
                    tracing::info!(%address, reason, "leaving a control node's watch stream");
                    self.client.nodes.avoid_node(node_index);
                }
                Err(error @ Error::Timeout { .. }) => {
                    if (self.failure_count + 1).is_power_of_two() {
                        tracing::warn!(%error, "cannot open the watch stream");
                    }
                }
                Err(error) => drop(self.sender.send(Err(error)).await),
            }
            self.failure_count += 1;
            sleep(draw_backoff(self.failure_count)).await;
        }
    }

    /// Forwards the events of one stream, and returns why it ended.
    async fn forward_events(&mut self, body: Incoming) -> String {
        let reader = StreamReader::new(body.map_err(io::Error::other).into_data_stream());
        let mut lines =
            FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_RESPONSE_BYTES));
        // The jitter keeps a brief stall of one node from sending all its watchers away at once.
        let silence_timeout =
            SILENCE_TIMEOUT + self.client.nodes.gate.max_interval().mul_f64(rand::random());
        loop {
            let buffered_length = lines.read_buffer().len();
            let line = match timeout(silence_timeout, lines.next()).await {
                Ok(Some(Ok(line))) => line,
                Ok(Some(Err(error))) => return error.to_string(),
                Ok(None) => return "the node ended the stream".into(),
                Err(_) if lines.read_buffer().len() > buffered_length => continue,
                Err(_) => return format!("no data for {silence_timeout:.1?}"),
            };
            let event: WatchEvent<View> = match serde_json::from_str(&line) {
                Ok(event) => event,
                Err(error) => return format!("invalid event: {error}"),
            };
            if let Some(since) = self.query.since.filter(|since| event.version() < *since) {
                return format!("event version {} is below {since}", event.version());
            }
            self.query.since = Some(event.version());
            self.failure_count = 0;
            let _ = self.sender.send(Ok(event)).await;
        }
    }
}
