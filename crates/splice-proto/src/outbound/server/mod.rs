//! A gateway's end of all sessions: who may have one, and where its legs may go.

mod access;
mod drain;
mod evacuation;
mod session;
mod standby;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

pub use access::ServiceAccess;
use drain::Drain;
pub use evacuation::{StagingError, TransitSession};
use serde::{Deserialize, Serialize};
use session::Session;
use standby::StandbyLink;
pub use transfer::SessionState;

use super::{
    ConnectFailure, Destination, GatewayContact, Network, SessionId, SocketKey, link::READ_QUANTUM,
};
use crate::{
    id::{Epoch, InstanceId, ServiceId},
    settings::Settings,
    tunnel::Offsets,
};

/// The driver reports each event with [`Self::handle_socket_event`], and then calls
/// [`Self::run_turn`] and [`Self::take_records`]. It sleeps until [`Self::get_deadline`].
pub struct SessionServer {
    settings: Arc<Settings>,
    cluster_destinations: Vec<Destination>,
    /// A deleted service stays while it has sessions, for its program's final save.
    services: BTreeMap<ServiceId, ServiceEntry>,
    sessions: BTreeMap<SessionId, Session>,
    standby_links: BTreeMap<u64, StandbyLink>,
    ready_sessions: BTreeSet<SessionId>,
    ready_standby_links: BTreeSet<u64>,
    /// Each session's next turn.
    timers: BTreeSet<(Instant, SessionId)>,
    drain: Drain,
    /// The target of this gateway's evacuation.
    next_gateway: Option<GatewayContact>,
    is_deferring_legs: bool,
    /// The sessions that are exported or staged, and whose batch is undecided.
    transit_ids: BTreeSet<SessionId>,
    records: Vec<LegRecord>,
    opened_count: u64,
    buffer: Box<[u8]>,
}

struct ServiceEntry {
    access: ServiceAccess,
    is_deleted: bool,
    sessions: BTreeSet<SessionId>,
    /// The highest epoch of an instance that has attached a session in this process.
    attached_epoch: Epoch,
}

/// Why a leg ended. Its encoding is part of an image and of a gateway's upgrade.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum LegEnd {
    Finished,
    DestinationReset,
    DestinationTimeout,
    /// The program has reset the connection, or has given up its attempt.
    ProgramReset,
    ProgramExit,
    /// A takeover or a failover has replaced the program.
    Fenced,
    /// The session had no link for the tunnel timeout.
    InstanceLost,
    GatewayShutdown,
    ProtocolError,
    #[strum(disabled)]
    Failed(ConnectFailure),
}

/// What is known about a leg when it ends.
#[derive(Debug)]
pub struct LegRecord {
    pub service_name: String,
    pub epoch: Epoch,
    pub destination: SocketAddr,
    pub end: LegEnd,
    /// `sent` counts the destination's bytes, and `received` the program's.
    pub offsets: Option<Offsets>,
    pub duration: Option<Duration>,
}

impl LegEnd {
    /// Returns one value for each result of [`Self::as_str`].
    pub fn iter_all() -> impl Iterator<Item = Self> {
        use strum::IntoEnumIterator;
        Self::iter().chain(ConnectFailure::iter().map(Self::Failed))
    }

    /// Returns the name used in logs and metric labels.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Failed(failure) => failure.into(),
            _ => self.into(),
        }
    }
}

impl SessionServer {
    pub fn new(settings: Arc<Settings>) -> Self {
        let (cluster_destinations, services, sessions, standby_links) = Default::default();
        let (ready_sessions, ready_standby_links, timers, drain, records) = Default::default();
        Self {
            settings,
            cluster_destinations,
            services,
            sessions,
            standby_links,
            ready_sessions,
            ready_standby_links,
            timers,
            drain,
            next_gateway: None,
            is_deferring_legs: false,
            transit_ids: BTreeSet::new(),
            records,
            opened_count: 0,
            buffer: vec![0; READ_QUANTUM].into(),
        }
    }

    /// Takes the socket `SocketKey::Standby(number)`, whose peer has proved to be this instance.
    pub fn accept_link(&mut self, number: u64, peer: (ServiceId, InstanceId), now: Instant) {
        self.standby_links.insert(number, StandbyLink::new(peer, now));
        self.ready_standby_links.insert(number);
    }

    pub fn handle_socket_event(&mut self, key: SocketKey) {
        match key {
            SocketKey::Standby(number) => _ = self.ready_standby_links.insert(number),
            SocketKey::Link(id) => _ = self.ready_sessions.insert(id),
            SocketKey::Stream(id, stream) => {
                self.sessions.get_mut(&id).and_then(|it| it.endpoint.wake_relay(stream));
                self.ready_sessions.insert(id);
            }
        }
    }

    pub fn run_turn(&mut self, network: &mut impl Network, now: Instant) {
        self.run_standby_links(network, now);
        self.run_drain(now);
        while let Some(&(_, id)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.pop_first();
            self.ready_sessions.insert(id);
        }
        for id in std::mem::take(&mut self.ready_sessions) {
            self.run_session(network, id, now);
        }
    }

    /// Returns when [`Self::run_turn`] is due without an event.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if !self.ready_sessions.is_empty() || !self.ready_standby_links.is_empty() {
            return Some(now);
        }
        let standby_times = self.standby_links.values().map(|it| it.get_expiry(&self.settings));
        let session_time = self.timers.first().map(|(time, _)| *time);
        standby_times.chain(session_time).chain(self.drain.get_deadline()).min()
    }

    /// Returns the number of legs that were started since the last call, and those that have ended.
    pub fn take_records(&mut self) -> (u64, Vec<LegRecord>) {
        (std::mem::take(&mut self.opened_count), std::mem::take(&mut self.records))
    }

    /// Raises each of `epochs` to the highest epoch that has attached a session of its service.
    pub fn raise_accepted_epochs(&self, epochs: &mut BTreeMap<ServiceId, Epoch>) {
        for (service_id, epoch) in epochs {
            if let Some(entry) = self.services.get(service_id) {
                *epoch = entry.attached_epoch.max(*epoch);
            }
        }
    }

    /// Returns the number of legs of each service that has any.
    pub fn count_legs(&self) -> BTreeMap<ServiceId, u64> {
        let mut counts = BTreeMap::new();
        for session in self.sessions.values().filter(|it| !it.endpoint.relays.is_empty()) {
            *counts.entry(session.service_id).or_default() += session.endpoint.relays.len() as u64;
        }
        counts
    }

    /// Resets every leg at once, because the process exits.
    pub fn shut_down(&mut self, network: &mut impl Network, now: Instant) {
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            self.reset_session(network, id, LegEnd::GatewayShutdown, now);
        }
    }
}
