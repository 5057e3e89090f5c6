//! Encodes each event of a gateway group once for all of the group's watchers.
//!
//! Cached events form a chain, each starting at the version where the previous one ends. A watcher
//! at a version outside the chain gets one event of its own, which ends at the chain's head.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use splice_api::{ApiError, ErrorCode, GatewayView, WatchEvent};
use splice_map::RouteMap;
use splice_proto::id::MapVersion;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

use crate::{
    json::encode_json,
    replica::{Replica, run_in_background},
};

const MAX_CACHED_EVENTS: usize = 1024;
const MAX_CACHED_BYTES: usize = 32 << 20;
/// Each watcher adds this much to the time between two deltas. That bounds the writes to a group's
/// sockets at 2,000 a second, however fast the map changes. A change after a pause goes out at once.
const INTERVAL_PER_WATCHER: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Feeds(Mutex<HashMap<String, Weak<Feed>>>);

/// The recent events of one group. Each watcher holds one reference.
pub(crate) struct Feed {
    group: String,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    /// Events by the version at which they start. The key `None` holds a snapshot.
    events: BTreeMap<Option<MapVersion>, Update>,
    byte_count: usize,
    head: Option<MapVersion>,
    next_delta_at: Option<Instant>,
    /// Open while one watcher reads the map. Its closing wakes all the others at once.
    encoder: Option<watch::Receiver<()>>,
}

/// Encoded events that bring a watcher to `version`. There are none if its view did not change.
#[derive(Clone)]
pub(crate) struct Update {
    pub lines: Vec<Bytes>,
    pub version: MapVersion,
    /// `version` was the map's version during the read.
    pub is_current: bool,
}

impl<View: Serialize> From<WatchEvent<View>> for Update {
    fn from(event: WatchEvent<View>) -> Self {
        let is_changed = !matches!(event, WatchEvent::Keepalive { .. });
        let lines = is_changed.then(|| encode_line(&event)).into_iter().collect();
        Self { lines, version: event.version(), is_current: true }
    }
}

impl Update {
    fn count_bytes(&self) -> usize {
        self.lines.iter().map(Bytes::len).sum()
    }
}

pub(crate) fn encode_line(event: &impl Serialize) -> Bytes {
    let mut line = encode_json(event);
    line.push(b'\n');
    line.into_boxed_slice().into()
}

impl Feeds {
    pub fn get_feed(&self, group: &str) -> Arc<Feed> {
        let mut feeds = self.0.lock();
        feeds.get(group).and_then(Weak::upgrade).unwrap_or_else(|| {
            let feed = Arc::new(Feed { group: group.to_owned(), cache: Mutex::default() });
            feeds.retain(|_, feed| feed.strong_count() > 0);
            feeds.insert(group.to_owned(), Arc::downgrade(&feed));
            feed
        })
    }
}

impl Feed {
    /// Returns the events after `since` for `gateway`. A first snapshot is at least `opening_version`.
    pub async fn read_update(
        self: &Arc<Self>,
        replica: &Replica,
        gateway: &str,
        since: Option<MapVersion>,
        opening_version: MapVersion,
    ) -> Result<Update, ApiError> {
        let (feed, name) = (self.clone(), gateway.to_owned());
        replica.read_records(move |map| feed.check_group(map, &name)).await?;
        let _encoder = loop {
            let mut encoder = {
                let mut cache = self.cache.lock();
                if let Some(update) = cache.follow_chain(since, opening_version) {
                    return Ok(update);
                }
                match &cache.encoder {
                    Some(encoder) if encoder.has_changed().is_ok() => encoder.clone(),
                    _ => {
                        let (sender, receiver) = watch::channel(());
                        cache.encoder = Some(receiver);
                        break sender;
                    }
                }
            };
            let _ = encoder.changed().await;
        };
        self.encode_update(replica, gateway, since).await
    }

    async fn encode_update(
        self: &Arc<Self>,
        replica: &Replica,
        gateway: &str,
        since: Option<MapVersion>,
    ) -> Result<Update, ApiError> {
        let next_delta_at = self.cache.lock().next_delta_at;
        if let Some(deadline) = next_delta_at.filter(|deadline| *deadline > Instant::now()) {
            sleep_until(deadline).await;
        }
        let head = self.cache.lock().head.filter(|head| Some(*head) != since);
        let (event, head_event) = {
            let map = replica.map.read().await;
            self.check_group(&map, gateway)?;
            let head_event = head.map(|head| map.watch_gateway(gateway, Some(head))).transpose()?;
            (map.watch_gateway(gateway, since)?, head_event)
        };
        if let Some(event) = head_event {
            let update = encode_event(event).await;
            self.cache.lock().insert_update(head, update);
        }
        let update = encode_event(event).await;
        let mut cache = self.cache.lock();
        cache.insert_update(since, update.clone());
        if !update.lines.is_empty() {
            cache.next_delta_at =
                Some(Instant::now() + INTERVAL_PER_WATCHER * Arc::strong_count(self) as u32);
        }
        Ok(update)
    }

    fn check_group(&self, map: &RouteMap, gateway: &str) -> Result<(), ApiError> {
        if map.get_gateway_group(gateway)? == self.group {
            return Ok(());
        }
        Err(ApiError::new(
            ErrorCode::NotFound,
            format!("gateway {gateway:?} left group {:?}", self.group),
        ))
    }
}

async fn encode_event(event: WatchEvent<GatewayView>) -> Update {
    match event {
        WatchEvent::Snapshot { .. } => run_in_background(|| event.into()).await,
        _ => event.into(),
    }
}

impl Cache {
    fn follow_chain(
        &self,
        since: Option<MapVersion>,
        opening_version: MapVersion,
    ) -> Option<Update> {
        let first = self
            .events
            .get(&since)
            .filter(|first| since.is_some() || first.version >= opening_version)?;
        let mut update = Update { is_current: false, ..first.clone() };
        while let Some(next) = self.events.get(&Some(update.version)) {
            update.lines.extend_from_slice(&next.lines);
            update.version = next.version;
        }
        Some(update)
    }

    fn insert_update(&mut self, since: Option<MapVersion>, update: Update) {
        self.head = Some(update.version);
        if since == self.head {
            return;
        }
        while (self.events.len() >= MAX_CACHED_EVENTS || self.byte_count > MAX_CACHED_BYTES)
            && let Some((_, oldest)) = self.events.pop_first()
        {
            self.byte_count -= oldest.count_bytes();
        }
        self.byte_count += update.count_bytes();
        self.byte_count -=
            self.events.insert(since, update).map_or(0, |replaced| replaced.count_bytes());
    }
}
