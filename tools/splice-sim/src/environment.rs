//! What all simulated nodes share.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use splice_api::ApiError;
use splice_map::{Command, Decision, RecoveryStep, Reply};
use splice_proto::{budget::Budget, frame::AbortReason, id::InstanceId, settings::Settings};

use crate::{
    checker::Checker,
    control::Control,
    fault::Health,
    network::{Network, Partition},
    routes::RouteChecker,
};

/// How often each noteworthy thing happened.
pub type Coverage = BTreeMap<&'static str, u64>;

/// What a run does besides its seed.
#[derive(Default, Clone, Copy, clap::Args)]
pub struct Options {
    /// Print every fault, action and control command.
    #[arg(long = "trace")]
    pub is_traced: bool,
    /// Also change listen URLs, delete services and restore backups.
    #[arg(long = "change-routes")]
    pub has_route_changes: bool,
    /// Give each service a replica, and also fail single hosts while the replicas are in sync.
    #[arg(long = "replicas")]
    pub has_replicas: bool,
    /// With `--replicas`: fail restores and single hosts around moves instead, with spare addresses.
    #[arg(long = "move-faults", requires = "has_replicas")]
    pub has_move_faults: bool,
    /// With `--move-faults`: leave the failed host its connections to control instead.
    #[arg(long = "isolated-hosts", requires = "has_move_faults")]
    pub has_isolated_hosts: bool,
    /// Time each host failure from a change of a replica's address, instead of from a move.
    #[arg(long = "replica-readdresses", requires = "has_move_faults")]
    pub has_replica_readdresses: bool,
    /// Use three zones, and fail one at a time. Without `--replicas`, the fence commands are set.
    #[arg(long = "zones", conflicts_with = "has_move_faults")]
    pub has_zones: bool,
    /// Also fail the targets of moves around their activation.
    #[arg(long = "recalls", conflicts_with_all = ["has_replicas", "has_zones"])]
    pub has_recalls: bool,
    /// A seeded bug: gateways report that they have accepted nothing.
    #[arg(skip)]
    pub has_forgetful_gateways: bool,
    /// Also run reshuffles, rollouts and rollbacks.
    #[arg(long = "operations")]
    pub has_operations: bool,
    /// Also pass new clients through admission and the handshake queue, while one source floods them.
    #[arg(long = "floods")]
    pub has_floods: bool,
    /// Also pass tunnels and their clients from one gateway to another.
    #[arg(long = "evacuations")]
    pub has_evacuations: bool,
    /// Also cut gateways off from control, and let them ask their peers for newer holders.
    #[arg(long = "peer-routes")]
    pub has_peer_routes: bool,
    /// With `--replicas`: also evacuate the host of a lost holder's replica by force.
    #[arg(long = "replica-releases", requires = "has_replicas")]
    pub has_replica_releases: bool,
    /// Also run players on plain UDP, beside forged sources, and pass one port between the services.
    #[arg(long = "udp", conflicts_with = "has_route_changes")]
    pub has_udp: bool,
}

pub struct Environment {
    pub options: Options,
    pub routes: RouteChecker,
    pub players: Vec<crate::flows::Player>,
    pub random: Xoshiro256PlusPlus,
    pub now_ms: u64,
    pub control: Control,
    pub network: Network,
    pub partition: Partition,
    /// Fenced instances whose addresses other hosts may have taken.
    pub reclaimed_instances: BTreeSet<InstanceId>,
    pub checker: Checker,
    pub coverage: Coverage,
    /// Faults, moves and new connections have stopped.
    pub is_draining: bool,
    /// Tunnels and gateway registrations expire within a fault, so such resets are allowed.
    pub has_short_timeouts: bool,
    /// Connections are rare and short, so gateways drop and rebuild their services' entries.
    pub has_sparse_clients: bool,
    budget_size: usize,
    origin: Instant,
}

impl Environment {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let has_short_timeouts = random.random_bool(0.25) && !options.has_zones;
        Self {
            now_ms: 0,
            control: Control::new(has_short_timeouts),
            network: Network::default(),
            partition: Partition::default(),
            reclaimed_instances: BTreeSet::new(),
            checker: Checker::default(),
            coverage: Coverage::new(),
            is_draining: false,
            has_short_timeouts,
            has_sparse_clients: has_short_timeouts && random.random_bool(0.5),
            budget_size: 1 << random.random_range(18..24),
            origin: Instant::now(),
            options,
            routes: RouteChecker::default(),
            players: Vec::new(),
            random,
        }
    }

    pub fn now(&self) -> Instant {
        self.origin + Duration::from_millis(self.now_ms)
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.random.random_range(0..length)
    }

    pub fn draw_payload(&mut self, max_bytes: usize) -> Vec<u8> {
        let scale = 1 << self.draw_index(12);
        let mut data = vec![0; max_bytes.min(1 + self.draw_index(scale))];
        self.random.fill_bytes(&mut data);
        data
    }

    /// Checks that the promises allow `reason` to reset a connection.
    pub fn check_reset(&mut self, connection_index: usize, reason: AbortReason) {
        let is_expiry = matches!(reason, AbortReason::UnknownTunnel | AbortReason::GatewayLost);
        let is_allowed = reason == AbortReason::Takeover || is_expiry && self.has_short_timeouts;
        let connection = &self.checker.connections[connection_index];
        let is_allowed = is_allowed
            || self.routes.is_reset_allowed(connection_index, connection.service_id, reason);
        assert!(is_allowed || connection.is_reset_planned, "P2: unplanned reset: {reason:?}");
        self.count_event(if reason == AbortReason::WrongService {
            "refused stale clients"
        } else {
            "resets"
        });
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.coverage.entry(name).or_default() += 1;
    }

    pub fn print_trace(&self, node: impl fmt::Display, event: impl fmt::Debug) {
        if self.options.is_traced {
            println!("{:>6} ms {node}: {event:?}", self.now_ms);
        }
    }

    pub fn create_settings(&self, create_budget: fn(usize) -> Budget) -> Arc<Settings> {
        let mut settings = Settings::new(create_budget(self.budget_size));
        settings.max_log = self.budget_size / 256;
        if self.has_short_timeouts {
            settings.tunnel_timeout = Duration::from_secs(1);
        }
        Arc::new(settings)
    }

    /// Returns whether a node exchanges messages with control in this step.
    pub fn can_reach_control(&mut self, health: &Health) -> bool {
        health.control_cut_until_ms.max(self.control.no_quorum_until_ms) <= self.now_ms
            && self.draw_bool(0.7)
    }

    pub fn commit_command(&mut self, command: Command) -> Result<Reply, ApiError> {
        self.print_trace("control", &command);
        if let Command::Schedule(Decision::Recover(RecoveryStep::ReclaimAddresses {
            instance_id,
        })) = command
        {
            // The address's next host announces it, which takes its traffic from the silent one.
            self.network.retain(|_, listener| listener.instance_id != instance_id);
            self.reclaimed_instances.insert(instance_id);
            self.count_event("reclaimed addresses");
        }
        let reply = self.control.apply_command(command, self.now_ms, self.random.random());
        if self.options.has_route_changes {
            self.routes.record_services(&self.control.map.list_services());
        }
        if self.options.has_replicas {
            self.checker.record_holders(&self.control.map.list_services());
        }
        reply
    }
}
