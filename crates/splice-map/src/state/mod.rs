//! The replicated state that belongs to no single service.

mod adoption;
mod allocator;
mod failovers;
mod group;
mod history;
mod host_health;
mod keys;
mod losses;
mod operations;
mod program_failures;
mod safeguards;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use rand::{Rng, SeedableRng, rngs::ChaCha12Rng};
use serde::{Deserialize, Serialize};
use serde_with::{As, Same};
use splice_api::{
    AddressPolicy, AddressPool, ApiError, AuditEntry, ErrorCode, HostRegistration, Move,
    MoveOutcome, MovePhase, Operation, OperationId, PolicyStatus, ServiceTemplate,
};
use splice_proto::{
    id::{LinkSecret, MapVersion, ServiceId},
    route::GatewayRoster,
};

pub(crate) use self::{
    adoption::{Adoption, RevocationWait, iter_placements},
    allocator::Allocator,
    group::{GatewayRecord, Group},
    history::{CommandDigest, History},
    host_health::HostHealth,
    operations::{OperationWatch, count_failure},
};
pub use self::{
    host_health::ObservedSilences,
    keys::{KeyRegistry, KeyUse},
    losses::{GatewayLoss, LossKind, LossRecord},
};
use crate::{FormatVersion, Since2, Since3, Stored, Topic};

/// Nodes, address pools, operations and history.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cluster {
    /// While a proposal is applied, these are its version and time.
    pub version: MapVersion,
    pub time_ms: u64,
    pub last_move_id: u64,
    /// Drawn by the first proposal, and again by the first one after the creation of the cluster.
    pub quic_secret: Option<LinkSecret>,
    pub hosts: BTreeMap<String, HostRecord>,
    /// Has an entry for the pool of each host. No two overlap.
    pub pools: BTreeMap<AddressPool, Allocator>,
    pub groups: BTreeMap<String, Group>,
    #[serde(with = "As::<BTreeMap<Same, Stored>>")]
    pub operations: BTreeMap<OperationId, Operation>,
    #[serde(with = "As::<Stored>")]
    pub policy: PolicyStatus,
    pub history: History,
    #[serde(with = "As::<Since2>")]
    pub keys: Arc<KeyRegistry>,
    #[serde(with = "As::<Since2>")]
    pub adoption: Option<Box<Adoption>>,
    /// Has an entry for each unfinished operation that started in version 2.
    #[serde(with = "As::<Since2>")]
    pub watches: BTreeMap<OperationId, OperationWatch>,
    /// The gateways that expired, and have neither registered again nor been removed.
    #[serde(with = "As::<Since2>")]
    pub expired_gateways: BTreeSet<String>,
    #[serde(with = "As::<Since2<BTreeMap<Same, Stored>>>")]
    pub templates: BTreeMap<String, ServiceTemplate>,
    /// Moves have lost services, and no reshuffle or rollout has succeeded since.
    #[serde(with = "As::<Since2>")]
    pub is_rebalancing_halted: bool,
    #[serde(with = "As::<Since3>")]
    pub failovers: failovers::Failovers,
    /// Those of `expired_gateways` that were drained, whose absence an operator has planned.
    #[serde(with = "As::<Since3>")]
    pub drained_expired_gateways: BTreeSet<String>,
    /// Has an entry for each finished operation whose new builds may still turn out to be faulty.
    #[serde(with = "As::<Since3>")]
    pub late_watches: BTreeMap<OperationId, OperationWatch>,
    /// The digests of replaced programs that have failed a trial, and passed none since.
    #[serde(with = "As::<Since3>")]
    pub failed_programs: BTreeSet<u64>,
    #[serde(with = "As::<crate::Since4>")]
    pub observed_silences: ObservedSilences,
    /// The hosts whose registration is that of a backup. Their agents must register again.
    #[serde(with = "As::<crate::Since4>")]
    pub restored_hosts: BTreeSet<String>,
    /// The hosts whose inventory an adoption lacked. Their agents get no view until they send it.
    #[serde(with = "As::<crate::Since4>")]
    pub unanswered_hosts: BTreeSet<String>,
    /// The version that last changed a host's cordon.
    #[serde(with = "As::<crate::Since4>")]
    pub cordon_version: MapVersion,
    /// The version that last changed the result of `copy_safeguards`.
    #[serde(with = "As::<crate::Since4>")]
    pub safeguard_version: MapVersion,
    /// The cluster has never had a service.
    #[serde(with = "As::<crate::Since4>")]
    pub is_unused: bool,
    #[serde(with = "As::<crate::Since4>")]
    pub move_budgets: crate::MoveBudgets,
    #[serde(with = "As::<crate::Since4>")]
    pub revocation_wait: Option<RevocationWait>,
    #[serde(with = "As::<crate::Since5>")]
    pub losses: losses::Losses,
    #[serde(with = "As::<crate::Since5<Stored>>")]
    pub outbound: splice_api::ClusterOutbound,
    /// When `zone_fence_command` was last started for each zone.
    #[serde(with = "As::<crate::Since5>")]
    pub zone_power_offs_ms: BTreeMap<String, u64>,
    #[serde(with = "As::<crate::Since5>")]
    pub bans: crate::bans::Bans,
    #[serde(with = "As::<crate::Since5>")]
    pub node_tokens: crate::node_tokens::NodeTokens,
    #[serde(with = "As::<crate::Since5>")]
    pub flows: crate::flows::Flows,
    #[serde(with = "As::<crate::Since6>")]
    pub program_failures: program_failures::ProgramFailures,
    #[serde(with = "As::<crate::Since6>")]
    pub movable_ips: crate::movable_ips::MovableIps,
    /// The encoding of snapshots, and the rules by which commands apply.
    #[serde(skip)]
    pub format_version: FormatVersion,
    /// Seeded by the proposal that is being applied.
    #[serde(skip)]
    pub random: Random,
    /// Collected for the proposal that is being applied.
    #[serde(skip)]
    pub topics: Vec<Topic>,
    /// The operations whose moves must be cancelled before the proposal is applied completely.
    #[serde(skip)]
    pub halted_operations: Vec<OperationId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HostRecord {
    #[serde(with = "As::<Stored>")]
    pub registration: HostRegistration,
    pub is_cordoned: bool,
    /// The agent's heartbeats stopped, so the host's instances must send their own.
    pub is_silent: bool,
    #[serde(with = "As::<Since2>")]
    pub health: HostHealth,
}

impl Cluster {
    /// Returns whether the map is replaying a log of release 0.1.0.
    pub fn is_version_1(&self) -> bool {
        self.format_version == FormatVersion::V1
    }

    /// Returns whether no node of release 0.2.0 applies, or has applied, the same proposals.
    pub fn is_version_3(&self) -> bool {
        self.format_version >= FormatVersion::V3
    }

    /// Returns whether no node of release 0.3.0 applies, or has applied, the same proposals.
    pub fn is_version_4(&self) -> bool {
        self.format_version >= FormatVersion::V4
    }

    /// Returns whether no node of release 0.4.0 applies, or has applied, the same proposals.
    pub fn is_version_5(&self) -> bool {
        self.format_version >= FormatVersion::V5
    }

    /// Returns whether no node of release 0.5.0 applies, or has applied, the same proposals.
    #[allow(dead_code)]
    pub fn is_version_6(&self) -> bool {
        self.format_version >= FormatVersion::V6
    }

    /// Returns whether the cluster has been created, and has recorded nothing but keys since.
    pub fn has_only_first_proposal(&self) -> bool {
        !self.is_unused
            && self.history.audit.len() == 1
            && self.version < splice_api::MIN_RESTORED_VERSION
            && self.hosts.is_empty()
            && self.groups.is_empty()
    }

    pub fn get_host(&self, name: &str) -> Result<&HostRecord, ApiError> {
        self.hosts.get(name).ok_or_else(|| not_found_error("host", name))
    }

    /// Checks that an operator may ask for a new instance on the host.
    pub fn check_schedulable(&self, name: &str) -> Result<(), ApiError> {
        if self.get_host(name)?.is_cordoned {
            return Err(ApiError::new(ErrorCode::Refused, format!("host {name} is cordoned")));
        }
        Ok(())
    }

    /// Returns the group name and the record of a registered gateway.
    pub fn get_gateway(&self, name: &str) -> Result<(&str, &GatewayRecord), ApiError> {
        self.iter_gateways()
            .find(|(_, gateway)| gateway.peer.name == name)
            .ok_or_else(|| not_found_error("gateway", name))
    }

    /// Iterates over the registered gateways, each with its group name.
    pub fn iter_gateways(&self) -> impl Iterator<Item = (&str, &GatewayRecord)> {
        self.groups.iter().flat_map(|(name, group)| {
            group.iter_registered().map(move |gateway| (name.as_str(), gateway))
        })
    }

    /// Returns the group, which is empty if no gateway ever registered in it.
    pub fn get_group(&self, name: &str) -> &Group {
        static EMPTY: Group = Group::new();
        self.groups.get(name).unwrap_or(&EMPTY)
    }

    pub fn get_roster(&self, group: &str) -> GatewayRoster {
        self.get_group(group).to_roster()
    }

    pub fn count_free_addresses(&self, pool: &AddressPool) -> u64 {
        pool.address_count() - self.pools.get(pool).map_or(0, Allocator::allocated_count)
    }

    /// Returns `None` if the host is unknown or its pool is exhausted.
    pub fn allocate_address(
        &mut self,
        host: &str,
        policy: AddressPolicy,
        service_id: ServiceId,
        previous_address: Option<SocketAddr>,
    ) -> Option<SocketAddr> {
        let allocator = self.pools.get_mut(&self.hosts.get(host)?.registration.pool)?;
        let address = allocator.select(policy, service_id, previous_address, &mut self.random)?;
        allocator.reserve(address);
        Some(address)
    }

    pub fn free_address(&mut self, host: &str, address: SocketAddr, service_id: ServiceId) {
        if let Some(allocator) = self.get_allocator_mut(host) {
            allocator.free(address, service_id);
        }
    }

    pub fn get_allocator_mut(&mut self, host: &str) -> Option<&mut Allocator> {
        self.pools.get_mut(&self.hosts.get(host)?.registration.pool)
    }

    pub fn record_audit(&mut self, actor: &str, action: String) {
        let (version, committed_at_ms, actor) = (self.version, self.time_ms, actor.to_owned());
        self.history.push_audit_entry(AuditEntry { version, committed_at_ms, actor, action });
    }

    /// Adds a move whose outcome is set to the history, and counts it in its operation.
    pub fn archive_move(&mut self, mut status: Move) {
        status.phase = MovePhase::Finished;
        status.waiting_for = None;
        status.finished_at_ms = Some(self.time_ms);
        self.record_move_loss(&mut status);
        if let Some(operation) = status.operation_id.and_then(|id| self.operations.get_mut(&id)) {
            match status.outcome {
                Some(MoveOutcome::Completed) => operation.completed_count += 1,
                Some(MoveOutcome::Cancelled) => operation.cancelled_count += 1,
                _ => count_failure(
                    operation,
                    &status.service,
                    status.reason.as_deref(),
                    status.is_service_fault,
                ),
            }
            let operation_id = operation.operation_id;
            self.finish_unwatched_operation(operation_id);
            self.topics.push(Topic::Operation(operation_id));
        }
        self.topics.push(Topic::Move(status.move_id));
        self.history.push_move(status);
    }
}

pub(crate) fn not_found_error(kind: &str, name: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("{kind} {name} does not exist"))
}

/// Random draws that depend only on the ChaCha12 key stream, so that replicas built with
/// different versions of `rand` agree.
pub(crate) struct Random(ChaCha12Rng);

impl Random {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ChaCha12Rng::from_seed(seed))
    }

    pub fn draw_id(&mut self) -> u128 {
        u128::from(self.0.next_u64()) << 64 | u128::from(self.0.next_u64())
    }

    /// Returns 0 if `bound` is 0.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        self.0.next_u64() % bound.max(1)
    }
}

impl Default for Random {
    fn default() -> Self {
        Self::from_seed([0; 32])
    }
}
