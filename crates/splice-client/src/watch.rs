//! Watch streams that resume on another node.

use std::{future::ready, io, net::SocketAddr, pin::pin, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream::BoxStream};
use http_body_util::BodyExt;
use hyper::{Response, Version, body::Incoming};
use serde::de::DeserializeOwned;
use splice_api::{AnnouncementEvent, WATCH_KEEPALIVE_INTERVAL, WatchEvent, WatchQuery};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, timeout},
};
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
    task::AbortOnDropHandle,
};

use crate::{
    ControlClient, Error,
    failover::{Nodes, draw_backoff},
    request::MAX_RESPONSE_BYTES,
};

const SILENCE_TIMEOUT: Duration = WATCH_KEEPALIVE_INTERVAL.saturating_mul(2);
/// A gateway that misses a promotion stalls its clients, and gateways are few.
const GATEWAY_SILENCE_TIMEOUT: Duration =
    WATCH_KEEPALIVE_INTERVAL.saturating_add(URGENT_SILENCE_TIMEOUT);
/// The time in which a healthy node delivers the effect of an urgent report.
const URGENT_SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// After this silence of a relayed stream, the instance checks whether its agent is the cause.
const RELAY_PROBE_DELAY: Duration =
    WATCH_KEEPALIVE_INTERVAL.saturating_add(Duration::from_millis(250));
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an instance with a direct stream tries to return to its agent's relay.
const RELAY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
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
            urgent_reports: self.nodes.urgent_reports.subscribe(),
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
    urgent_reports: watch::Receiver<()>,
}

/// An open watch stream.
struct Stream {
    address: SocketAddr,
    lines: FramedRead<StreamReader<BoxStream<'static, io::Result<Bytes>>, Bytes>, LinesCodec>,
    /// A node that sends nothing for this long is paused, unreachable or behind a delayed path.
    silence_timeout: Duration,
    is_relayed: bool,
}

impl<View: DeserializeOwned> Watcher<View> {
    async fn run(mut self) {
        let mut outcome = open_stream(&self.client, self.path, &self.query).await;
        loop {
            match outcome {
                Ok(mut stream) => {
                    if let Some(replacement) = self.forward_events(&mut stream).await {
                        outcome = Ok(replacement);
                        continue;
                    }
                }
                Err(error) => drop(self.sender.send(Err(error)).await),
            }
            self.failure_count += 1;
            sleep(draw_backoff(self.failure_count)).await;
            outcome = open_stream(&self.client, self.path, &self.query).await;
        }
    }

    /// Forwards the events of `stream` until it ends, or until it is silent and a replacement has
    /// opened. A delayed stream resumes before any replacement can open, so it is kept.
    async fn forward_events(&mut self, stream: &mut Stream) -> Option<Stream> {
        let is_direct = self.client.relay.is_some() && !stream.is_relayed;
        let draw_delay = || sleep(RELAY_RETRY_INTERVAL.mul_f64(rand::random_range(0.5..1.5)));
        let mut relay_timer = pin!(draw_delay());
        let (reason, replacement) = loop {
            let address = stream.address;
            let return_to_relay = async {
                relay_timer.as_mut().await;
                relay_timer.set(draw_delay());
                let request = self.client.get(self.path).query(&self.query);
                let response = Box::pin(request.send_through_relay(address)).await?;
                Some(Stream::new(&self.client, self.path, address, response))
            };
            let relay = self.client.relay.as_ref().filter(|_| stream.is_relayed);
            let probe_agent = async {
                relay?.close_if_hung(RELAY_PROBE_DELAY).await;
                Some(())
            };
            let line = tokio::select! {
                biased;
                line = stream.read_line_before_silence() => line,
                () = wait_after_report(&mut self.urgent_reports, &self.client.nodes, address) => None,
                Some(()) = probe_agent => break ("the agent is hung".to_owned(), None),
                Some(relayed) = return_to_relay, if is_direct => {
                    break ("the agent relays it again".to_owned(), Some(relayed));
                }
            };
            let line = match line {
                Some(line) => line,
                None => {
                    self.client.nodes.avoid_node(stream.address);
                    tokio::select! {
                        line = stream.read_line() => line,
                        outcome = open_stream(&self.client, self.path, &self.query) => {
                            let reason = "the node is silent".to_owned();
                            break (reason, outcome.ok());
                        }
                    }
                }
            };
            // The node was not silent after any report so far.
            self.urgent_reports.mark_unchanged();
            if let Err(reason) = self.forward_event(stream.address, line).await {
                self.client.nodes.avoid_node(stream.address);
                break (reason, None);
            }
        };
        tracing::info!(address = %stream.address, reason, "leaving a control node's watch stream");
        replacement
    }

    /// Returns the reason if the stream cannot continue.
    async fn forward_event(
        &mut self,
        address: SocketAddr,
        line: Result<String, String>,
    ) -> Result<(), String> {
        let line = line?;
        let event: WatchEvent<View> =
            serde_json::from_str(&line).map_err(|error| format!("invalid event: {error}"))?;
        if let Some(since) = self.query.since.filter(|since| event.version() < *since) {
            return Err(format!("event version {} is below {since}", event.version()));
        }
        if let WatchEvent::Keepalive { .. } = event
            && let Ok(AnnouncementEvent::Keepalive { announcement, .. }) =
                serde_json::from_str(&line)
        {
            self.client.learn_members(address, announcement.member_addresses.clone());
            self.client.announcement.send_replace(Some(announcement));
            return Ok(());
        }
        self.query.since = Some(event.version());
        self.failure_count = 0;
        let _ = self.sender.send(Ok(event)).await;
        Ok(())
    }
}

impl Stream {
    fn new(
        client: &ControlClient,
        path: &str,
        address: SocketAddr,
        response: Response<Incoming>,
    ) -> Self {
        let is_relayed = response.version() == Version::HTTP_2;
        let body = response.into_body().map_err(io::Error::other);
        let reader = StreamReader::new(body.into_data_stream().boxed());
        // The jitter keeps a brief stall of one node from sending all its watchers away at once.
        let jitter = client.nodes.gate.max_interval().mul_f64(rand::random());
        Self {
            address,
            lines: FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_RESPONSE_BYTES)),
            silence_timeout: match path {
                splice_api::path::GATEWAY_WATCH => GATEWAY_SILENCE_TIMEOUT,
                _ => SILENCE_TIMEOUT + jitter,
            },
            is_relayed,
        }
    }

    /// Returns the next line, or why the stream ended. It is cancel safe.
    async fn read_line(&mut self) -> Result<String, String> {
        let line = self.lines.next().await.ok_or("the node ended the stream")?;
        line.map_err(|error| error.to_string())
    }

    /// Returns `None` if no byte arrives within `silence_timeout`.
    async fn read_line_before_silence(&mut self) -> Option<Result<String, String>> {
        loop {
            let buffered_length = self.lines.read_buffer().len();
            match timeout(self.silence_timeout, self.read_line()).await {
                Err(_) if self.lines.read_buffer().len() > buffered_length => {}
                result => return result.ok(),
            }
        }
    }
}

async fn wait_after_report(
    urgent_reports: &mut watch::Receiver<()>,
    nodes: &Nodes,
    address: SocketAddr,
) {
    urgent_reports.changed().await.expect("the watcher's client has the sender");
    sleep(URGENT_SILENCE_TIMEOUT).await;
    sleep(nodes.get_backlog(Some(address))).await;
}

async fn open_stream(
    client: &ControlClient,
    path: &'static str,
    query: &WatchQuery,
) -> Result<Stream, Error> {
    let request = client.get(path).query(query).timeout(OPEN_TIMEOUT);
    // Boxed, because a watch spends nearly all its time without this large future.
    let (address, response) = Box::pin(request.read_until_served(|it| ready(Ok(it)))).await?;
    Ok(Stream::new(client, path, address, response))
}
