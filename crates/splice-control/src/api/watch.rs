//! Watch streams. A stream holds only the last version that it sent, and reads the next event when
//! the connection can take it. So a slow watcher has no queue and delays no other.

use std::{convert::Infallible, marker::PhantomData, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, future::select_all, stream};
use splice_api::{
    AgentView, Announcement, AnnouncementEvent, ApiError, Committed, GatewayView, InstanceView,
    WATCH_KEEPALIVE_INTERVAL, WatchEvent, WatchQuery,
};
use splice_map::{RouteMap, Topic};
use splice_proto::id::{InstanceId, MapVersion};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{
    body::{EventLines, Json, NoBody},
    call::{Call, JsonResult},
};
use crate::{
    feed::{Feed, Update, encode_line},
    metrics::GaugeGuard,
    node_releases::check_gateway_applies_bans,
    replica::Subscription,
};

/// An instance's stream outlives the node's quorum by a random time in this range, so that
/// thousands of instances do not reconnect during an election, or all at once.
const INSTANCE_GRACE_PERIOD_MS: std::ops::Range<u64> = 3_000..10_000;

type WatchResult<View> = Result<EventLines<View>, ApiError>;

enum Source {
    Gateway { name: String, feed: Arc<Feed> },
    Agent { host: String },
    Instance(InstanceId),
}

struct Watcher {
    call: Call<WatchQuery>,
    source: Source,
    announcements: watch::Receiver<Announcement>,
    subscriptions: Vec<Subscription>,
    /// The map's version after the linearizable read that opened the stream.
    opening_version: MapVersion,
    /// Every change that the stream has not sent will signal a subscription.
    is_current: bool,
    keepalive_at: Instant,
    grace_period: Duration,
    had_quorum_at: Instant,
    _count: GaugeGuard,
}

pub(super) async fn watch_gateway(call: Call<WatchQuery>, _: NoBody) -> WatchResult<GatewayView> {
    let name = call.caller.get_name()?;
    let map = call.consensus.read_map().await?;
    // A gateway that is told to register again would accept a map that is older than its own.
    map.check_not_behind(call.query.since)?;
    let group = map.get_gateway_group(&name)?.to_owned();
    check_gateway_applies_bans(&name, call.release, &map)?;
    drop(map);
    let feed = call.node.feeds.get_feed(&group);
    open_stream(call, Source::Gateway { name, feed }, [Topic::Group(group)]).await
}

/// Returns `since` if the gateway's view has not changed after it, or else the map's version.
pub(super) async fn get_gateway_map_version(
    call: Call<WatchQuery>,
    _: NoBody,
) -> JsonResult<Committed> {
    let (name, since) = (call.caller.get_name()?, call.query.since);
    let event = call.consensus.read_map().await?.watch_gateway(&name, since)?;
    let unchanged_version = since.filter(|_| matches!(event, WatchEvent::Keepalive { .. }));
    Ok(Json::new(&Committed { version: unchanged_version.unwrap_or(event.version()) }))
}

pub(super) async fn watch_agent(call: Call<WatchQuery>, _: NoBody) -> WatchResult<AgentView> {
    let host = call.caller.get_name()?;
    call.consensus.wait_for_barrier().await?;
    open_stream(call, Source::Agent { host: host.clone() }, [Topic::Host(host)]).await
}

pub(super) async fn watch_instance(call: Call<WatchQuery>, _: NoBody) -> WatchResult<InstanceView> {
    let (service_id, instance_id) = call.caller.get_instance()?;
    call.consensus.wait_for_barrier().await?;
    open_stream(call, Source::Instance(instance_id), [Topic::Service(service_id), Topic::Roster])
        .await
}

/// Reads the first event before it answers, so that a failure gets an error status.
async fn open_stream<View>(
    call: Call<WatchQuery>,
    source: Source,
    topics: impl IntoIterator<Item = Topic>,
) -> WatchResult<View> {
    let replica = call.consensus.replica.clone();
    let mut announcements = call.node.announcement.subscribe();
    announcements.mark_changed();
    let mut watcher = Watcher {
        announcements,
        subscriptions: topics.into_iter().map(|topic| replica.subscribe(topic)).collect(),
        opening_version: replica.read_records(RouteMap::version).await,
        is_current: false,
        keepalive_at: Instant::now(),
        grace_period: match source {
            Source::Instance(_) => {
                Duration::from_millis(rand::random_range(INSTANCE_GRACE_PERIOD_MS))
            }
            _ => Duration::ZERO,
        },
        had_quorum_at: Instant::now(),
        _count: GaugeGuard::new(&call.node.metrics.watchers),
        call,
        source,
    };
    let first_lines = watcher.wait_for_lines().await?;
    let later_lines = stream::unfold(watcher, |mut watcher| async move {
        Some((stream::iter(watcher.wait_for_lines().await.ok()?), watcher))
    });
    let lines = stream::iter(first_lines).chain(later_lines.flatten());
    Ok(EventLines(Body::from_stream(lines.map(Ok::<_, Infallible>)), PhantomData))
}

impl Watcher {
    async fn wait_for_lines(&mut self) -> Result<Vec<Bytes>, ApiError> {
        loop {
            if self.is_current {
                let changes =
                    self.subscriptions.iter_mut().map(|topic| Box::pin(topic.wait_for_change()));
                tokio::select! {
                    _ = timeout_at(self.keepalive_at, select_all(changes)) => {}
                    _ = self.announcements.changed() => {
                        self.announcements.mark_changed();
                        self.keepalive_at = Instant::now();
                    }
                }
            }
            match self.call.consensus.check_quorum() {
                Ok(()) => self.had_quorum_at = Instant::now(),
                Err(_) if self.had_quorum_at.elapsed() < self.grace_period => {}
                Err(error) => return Err(error),
            }
            self.call.caller.get_identity()?;
            self.call.caller.check_key(&self.call.consensus).await?;
            let Update { mut lines, version, is_current } = self.read_update().await?;
            self.call.query.since = Some(version);
            self.is_current = is_current;
            if lines.is_empty() && is_current && Instant::now() >= self.keepalive_at {
                lines.push(encode_line(&WatchEvent::<()>::Keepalive { version }));
            }
            if !lines.is_empty() {
                if self.announcements.has_changed().unwrap_or_default() {
                    let announcement = self.announcements.borrow_and_update().clone();
                    lines
                        .push(encode_line(&AnnouncementEvent::Keepalive { version, announcement }));
                }
                self.keepalive_at = Instant::now() + WATCH_KEEPALIVE_INTERVAL;
                return Ok(lines);
            }
        }
    }

    async fn read_update(&self) -> Result<Update, ApiError> {
        let (replica, since) = (&self.call.consensus.replica, self.call.query.since);
        match &self.source {
            Source::Gateway { name, feed } => {
                feed.read_update(replica, name, since, self.opening_version).await
            }
            Source::Agent { host } => {
                let host = host.clone();
                replica
                    .read_records(move |map| map.watch_agent(&host, since))
                    .await
                    .map(Update::from)
            }
            &Source::Instance(id) => {
                let mut event =
                    replica.read_records(move |map| map.watch_instance(id, since)).await?;
                if let WatchEvent::Snapshot { view, .. } = &mut event
                    && self.call.release < Some(splice_api::Release::FIRST_WITH_UDP)
                {
                    view.refusals.remove_udp_urls();
                }
                Ok(event.into())
            }
        }
    }
}
