//! The control plane as one linearizable map, which may lose its quorum and change its leader.

use splice_api::{ApiError, WatchEvent};
use splice_map::{Command, Proposal, Reply, RouteMap, Scheduler, SchedulerConfig};
use splice_proto::id::{InstanceId, MapVersion};

pub struct Control {
    pub map: RouteMap,
    pub scheduler: Scheduler,
    pub no_quorum_until_ms: u64,
    pub config: SchedulerConfig,
}

impl Control {
    pub fn new(has_short_timeouts: bool) -> Self {
        let mut config = SchedulerConfig::default();
        if has_short_timeouts {
            config.gateway_removal_timeout_ms = config.node_timeout_ms;
        }
        let scheduler = Scheduler::new(config.clone(), 0, 0);
        Self { map: RouteMap::default(), scheduler, no_quorum_until_ms: 0, config }
    }

    pub fn apply_command(
        &mut self,
        command: Command,
        time_ms: u64,
        seed: [u8; 32],
    ) -> Result<Reply, ApiError> {
        let actor = String::new();
        self.map.apply(Proposal { time_ms, seed, actor, idempotency_key: None, command }).reply
    }

    pub fn is_holder(&self, instance_id: InstanceId) -> bool {
        let Ok(WatchEvent::Snapshot { view, .. }) = self.map.watch_instance(instance_id, None)
        else {
            return false;
        };
        view.route.and_then(|route| route.holder).is_some_and(|it| it.instance_id == instance_id)
    }

    /// Replaces the leader with one that knows only a snapshot of the map, and serves from `time_ms`.
    pub fn replace_leader(&mut self, time_ms: u64) {
        self.map = RouteMap::decode_snapshot(&self.map.encode_snapshot()).expect("valid snapshot");
        self.no_quorum_until_ms = time_ms;
        self.scheduler = Scheduler::new(self.config.clone(), time_ms, time_ms);
    }
}

/// A watch stream. Each event arrives one poll after control produced it, so views are stale.
pub struct Watch<View> {
    in_flight: Option<WatchEvent<View>>,
    pub version: Option<MapVersion>,
}

impl<View> Watch<View> {
    pub fn new() -> Self {
        Self { in_flight: None, version: None }
    }

    /// Returns the event that arrives now.
    pub fn poll_event(
        &mut self,
        read_event: impl FnOnce(Option<MapVersion>) -> Result<WatchEvent<View>, ApiError>,
    ) -> Result<Option<WatchEvent<View>>, ApiError> {
        let event = self.in_flight.take();
        let version = event.as_ref().map(WatchEvent::version);
        self.in_flight = Some(read_event(version)?);
        self.version = self.version.max(version);
        Ok(event)
    }

    /// Returns the view that arrives now, and whether it is a snapshot.
    pub fn poll_view(
        &mut self,
        read_event: impl FnOnce(Option<MapVersion>) -> Result<WatchEvent<View>, ApiError>,
    ) -> Result<Option<(View, bool)>, ApiError> {
        Ok(match self.poll_event(read_event)? {
            Some(WatchEvent::Snapshot { view, .. }) => Some((view, true)),
            Some(WatchEvent::Delta { view, .. }) => Some((view, false)),
            _ => None,
        })
    }
}
