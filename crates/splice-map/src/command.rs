//! Inputs and outputs of the state machine.
//!
//! The log stores these types by position: see [`crate::format`] before changing one.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{
    AgentReport, ApiError, ApplyResult, Committed, EvacuateRequest, GatewayRegistration,
    HostRegistration, InstanceReport, Launch, Move, MoveBatchRequest, MoveRequest, Operation,
    OperationId, OperationPlan, PolicyStatus, PolicyUpdate, ReshuffleRequest, RestoreResult,
    RollbackRequest, RolloutRequest, Service, ServiceSpec, ServiceUpdate,
};
use splice_proto::id::{Epoch, Incarnation, InstanceId, MapVersion, MoveId, ServiceId};

use crate::{
    AffinityStep, KeyUse, OwnershipStep, RecoveryStep, ReplicaStep, Stored, TemplateCommand,
    WatchStep,
};

/// The SHA-256 hash of a join token.
pub type TokenHash = [u8; 32];

/// A command with every non-deterministic input that applying it needs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Unix time on the leader.
    pub time_ms: u64,
    /// From a cryptographic generator: identifiers, link secrets and addresses derive from it.
    pub seed: [u8; 32],
    /// The caller, for the audit trail. It also scopes `idempotency_key`.
    pub actor: String,
    pub idempotency_key: Option<String>,
    pub command: Command,
}

/// A change to the map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    CreateService(#[serde(with = "As::<Stored>")] ServiceSpec),
    UpdateService {
        name: String,
        #[serde(with = "As::<Stored>")]
        update: ServiceUpdate,
    },
    DeleteService {
        name: String,
        expected_version: Option<MapVersion>,
    },
    RestartService {
        name: String,
    },
    RequestMove(#[serde(with = "As::<Stored>")] MoveRequest),
    RequestBatch(#[serde(with = "As::<Stored>")] MoveBatchRequest),
    Reshuffle(#[serde(with = "As::<Stored>")] ReshuffleRequest),
    Evacuate {
        host: String,
        #[serde(with = "As::<Stored>")]
        request: EvacuateRequest,
    },
    CancelMove(MoveId),
    CancelOperation(OperationId),
    SetPolicy(#[serde(with = "As::<Stored>")] PolicyUpdate),
    RegisterHost {
        name: String,
        #[serde(with = "As::<Stored>")]
        registration: HostRegistration,
    },
    CordonHost {
        name: String,
        is_cordoned: bool,
    },
    RemoveHost {
        name: String,
        force: bool,
    },
    RegisterGateway {
        name: String,
        #[serde(with = "As::<Stored>")]
        registration: GatewayRegistration,
    },
    DrainGateway {
        name: String,
        is_draining: bool,
        #[serde(with = "As::<crate::Since3>")]
        close_over_ms: Option<u64>,
    },
    RemoveGateway {
        name: String,
    },
    AgentReports {
        host: String,
        #[serde(with = "As::<Vec<Stored>>")]
        reports: Vec<AgentReport>,
    },
    InstanceReports {
        instance_id: InstanceId,
        #[serde(with = "As::<Vec<Stored>>")]
        reports: Vec<InstanceReport>,
    },
    AddJoinToken {
        service: String,
        token_hash: TokenHash,
        lifetime_ms: Option<u64>,
    },
    RevokeJoinTokens {
        service: String,
    },
    Join {
        token_hash: TokenHash,
        private_address: SocketAddr,
        host: String,
        replace_holder: bool,
    },
    Restore {
        #[serde(with = "serde_bytes")]
        backup: Vec<u8>,
    },
    RecordAudit {
        action: String,
    },
    Schedule(Decision),
    RecordKey(KeyUse),
    RevokeKeys {
        /// A key id, or `ROLE/NAME`.
        target: String,
        kept_key_id: Option<String>,
        /// Also revokes the subject's unused keys whose certificates predate this Unix time.
        min_issue_time_s: Option<u64>,
    },
    StartRollout(#[serde(with = "As::<Stored>")] RolloutRequest),
    StartRollback(#[serde(with = "As::<Stored>")] RollbackRequest),
    ApplyServices(#[serde(with = "As::<Vec<Stored>>")] Vec<ServiceSpec>),
    Template(TemplateCommand),
    /// Unlike `Restore`, it also changes what is alive. During an adoption, it only ends the wait
    /// for an operator.
    ForceRestore {
        #[serde(with = "serde_bytes")]
        backup: Vec<u8>,
    },
    /// Gives the idempotency key of a `request` that acts outside the map its reply.
    RecordReply {
        request: String,
        json: Vec<u8>,
    },
    /// `RestartService` with the fields of a `RestartQuery`.
    RestartWithOptions {
        name: String,
        keep_revision: bool,
        discard_state: bool,
    },
    /// Accepts a new key of a subject that has been revoked.
    AdmitKey {
        subject: String,
        key_id: String,
    },
    UpdateOutbound(#[serde(with = "As::<Stored>")] splice_api::OutboundUpdate),
    Ban(crate::BanCommand),
    NodeToken(crate::NodeTokenCommand),
    Flow(crate::FlowCommand),
    MovableIps(crate::MovableIpCommand),
}

/// A step that the [`Scheduler`](crate::Scheduler) chose. One that no longer applies is ignored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// Starts the first instance of a generation.
    Launch {
        service_id: ServiceId,
        host: String,
    },
    /// Starts an attempt of a queued move.
    Admit {
        move_id: MoveId,
        host: String,
    },
    /// Records what a queued move waits for.
    Defer {
        move_id: MoveId,
        waiting_for: String,
    },
    /// Ends a queued move.
    Refuse {
        move_id: MoveId,
        reason: String,
    },
    /// Gives up on the instance or address that is being started for `epoch`.
    AbandonTarget {
        service_id: ServiceId,
        epoch: Epoch,
        reason: String,
    },
    /// Every live gateway knows the holder of `epoch`, so its source may stop redirecting.
    ConfirmPropagation {
        service_id: ServiceId,
        epoch: Epoch,
    },
    /// Finishes a completed move whose source has not been confirmed gone.
    FinishRetirement {
        move_id: MoveId,
    },
    /// Begins a takeover from the holder of `epoch`.
    DeclareHolderLost {
        service_id: ServiceId,
        epoch: Epoch,
        reason: String,
    },
    /// Treats an unanswered activity query as answered with `Inactive`.
    ExpireQuery {
        service_id: ServiceId,
        query: MapVersion,
    },
    /// Every gateway that could reach the old generation has applied `fence_version`.
    ConfirmFence {
        service_id: ServiceId,
        fence_version: MapVersion,
    },
    /// Removes a silent instance that has no agent and can no longer be active.
    ForgetInstance {
        instance_id: InstanceId,
    },
    /// Records that a host's heartbeats stopped or resumed.
    SetHostSilent {
        host: String,
        is_silent: bool,
    },
    /// Takes a silent gateway off the roster.
    ExpireGateway {
        name: String,
        incarnation: Incarnation,
    },
    /// Queues the round of the reshuffle policy that was due at `due_at_ms`.
    StartPolicyRound {
        due_at_ms: u64,
    },
    Recover(RecoveryStep),
    ChangeOwnership {
        service_id: ServiceId,
        step: OwnershipStep,
    },
    Watch(WatchStep),
    Steer(AffinityStep),
    /// Starts an operation that evens out the hosts' loads.
    Rebalance(Vec<Relocation>),
    Replicate {
        service_id: ServiceId,
        step: ReplicaStep,
    },
    /// No gateway needs the extended redirects below `epoch`, or other instances need their capacity.
    EndRedirects {
        service_id: ServiceId,
        epoch: Epoch,
    },
    /// Makes a queued move keep its process.
    ConvertToReaddress {
        move_id: MoveId,
        reason: String,
    },
    /// Like `ConfirmPropagation`, if no gateway is silent. No redirect below `epoch` is extended then.
    ConfirmFullPropagation {
        service_id: ServiceId,
        epoch: Epoch,
    },
    Record(crate::Measurement),
}

/// One move of a [`Decision::Rebalance`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    pub service: String,
    /// The version of the service for which `host` was chosen.
    pub version: MapVersion,
    pub host: String,
}

/// The result of one proposal.
#[derive(Debug)]
pub struct Applied {
    pub reply: Result<Reply, ApiError>,
    /// The watchers and long polls to wake, without duplicates.
    pub topics: Vec<Topic>,
}

/// The response document of a command.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Committed(#[serde(with = "As::<Stored>")] Committed),
    Service(#[serde(with = "As::<Box<Stored>>")] Box<Service>),
    Move(#[serde(with = "As::<Box<Stored>>")] Box<Move>),
    Plan(#[serde(with = "As::<Stored>")] OperationPlan),
    Operation(#[serde(with = "As::<Stored>")] Operation),
    Policy(#[serde(with = "As::<Stored>")] PolicyStatus),
    Launch(#[serde(with = "As::<Box<Stored>>")] Box<Launch>),
    Changes(#[serde(with = "As::<Stored>")] ApplyResult),
    Restored(#[serde(with = "As::<Stored>")] RestoreResult),
    Json(Vec<u8>),
}

impl Reply {
    /// Returns the body of the HTTP response.
    pub fn to_json(&self) -> Vec<u8> {
        let body = match self {
            Self::Json(json) => return json.clone(),
            Self::Committed(document) => serde_json::to_vec(document),
            Self::Service(document) => serde_json::to_vec(document),
            Self::Move(document) => serde_json::to_vec(document),
            Self::Plan(document) => serde_json::to_vec(document),
            Self::Operation(document) => serde_json::to_vec(document),
            Self::Policy(document) => serde_json::to_vec(document),
            Self::Restored(document) => serde_json::to_vec(document),
            Self::Changes(document) => serde_json::to_vec(document),
            Self::Launch(document) => serde_json::to_vec(document),
        };
        body.expect("API documents have only string keys")
    }
}

/// A part of the map that changed.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    /// The view of a gateway group.
    Group(String),
    /// The view of an agent.
    Host(String),
    /// A service, or the view of one of its instances.
    Service(ServiceId),
    /// A gateway roster, which is part of each instance's view.
    Roster,
    /// The move finished.
    Move(MoveId),
    /// A move of the operation finished.
    Operation(OperationId),
    /// Anything.
    All,
}
