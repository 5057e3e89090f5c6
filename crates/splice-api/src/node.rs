//! Hosts and gateways: registrations, heartbeats and their status.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Incarnation, MapVersion, ServiceId};

use crate::AddressPool;

/// The period of heartbeats. They go to the leader and stay out of the log.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Registers the host that the agent's certificate names. Repeating it disturbs no instance.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct HostRegistration {
    pub pool: AddressPool,
    /// `None` leaves the pool's size as the only limit.
    pub max_instances: Option<u32>,
    /// Hosts with equal values fail together. A move prefers a target with another value.
    pub failure_domain: Option<String>,
    #[serde(default)]
    pub origin: Option<AgentOrigin>,
}

/// Tells an agent's restart from a second agent with its identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentOrigin {
    /// Equal for agents that see the same processes.
    pub machine_id: u64,
    /// Identifies a lock on that machine that at most one running agent holds.
    pub lock_id: u64,
}

/// An agent's liveness and load.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct AgentHeartbeat {
    /// Use of all cores together, from 0 to 100.
    pub cpu_percent: u32,
    pub available_memory_bytes: Option<u64>,
    /// Private addresses that the agent cannot restore to its interface.
    pub missing_address_count: u32,
    /// The agent cannot write the files of a launch.
    pub has_data_directory_failed: bool,
    /// The agent's release.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub release: Option<crate::Release>,
    /// `agent --stop-instances` is running, so the host gets no new instances.
    pub is_stopping_instances: bool,
    /// That command has run recently, so the host gets an instance only if no other has room.
    pub expects_power_off: bool,
    /// `None` if unknown.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub cpu_features: Option<crate::CpuFeatures>,
    /// Whether the agent runs its instances as root. `None` if unknown.
    pub is_root_user: Option<bool>,
    /// The host's kernel or architecture cannot continue a process image.
    pub lacks_image_support: bool,
    /// Where the CPU saves the AVX-512 registers and the protection keys. 0 if it has none, or if unknown.
    pub register_offsets: [u16; 2],
}

/// A registered host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Host {
    pub name: String,
    #[serde(default)]
    pub failure_domain: Option<String>,
    pub pool: AddressPool,
    pub is_live: bool,
    /// A cordoned host gets no new instances.
    pub is_cordoned: bool,
    /// Why the scheduler avoids the host for now.
    pub quarantine_reason: Option<String>,
    pub service_count: u32,
    /// Includes instances that are starting or retired.
    pub instance_count: u32,
    /// Moves in flight from or to this host.
    pub move_count: u32,
    pub free_address_count: u64,
    pub load: Option<AgentHeartbeat>,
}

/// Registers a new incarnation of the gateway that the certificate names, and removes the last.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct GatewayRegistration {
    /// `None` means `default`.
    pub group: Option<String>,
    /// Identifies a lock that at most one running process holds, such as a random number stored
    /// in a locked file. An equal value proves that no other process runs the last incarnation.
    /// Without that proof, a takeover from a dead host waits for an operator to remove it.
    pub lock_id: Option<u64>,
    /// The private UDP socket for QUIC packets that reached another gateway.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub forwarding_address: Option<SocketAddr>,
    /// Identifies the running kernel, which tells a restart from the clone of a disk.
    pub machine_id: Option<u64>,
}

/// States that a gateway process has closed every link and exits, so no fence needs to wait for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayStop {
    pub incarnation: Incarnation,
}

/// A gateway's liveness, progress and load.
///
/// Takeovers, retiring sources and `service create` wait for `applied_version`, so a gateway also
/// sends a heartbeat soon after it applies a change.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct GatewayHeartbeat {
    pub incarnation: Incarnation,
    /// Every worker has applied this version, and so has dropped the generations that it fences.
    pub applied_version: MapVersion,
    /// It includes the outbound connections.
    pub connection_count: u64,
    pub link_count: u64,
    /// How many more links the descriptor limit allows. `None` if unknown.
    pub available_link_count: Option<u64>,
    pub budget_used_bytes: u64,
    pub budget_limit_bytes: u64,
    /// The use of the fuller of the two pools whose exhaustion stops clients: base windows and logs.
    pub pressure_percent: u64,
    /// The listen URLs that the gateway cannot serve now.
    pub listen_errors: Vec<ListenError>,
    /// The services with `is_holder_suspected` whose holder still answers on a link.
    pub reachable_suspects: Vec<ServiceId>,
    /// It was sent with a long timeout, and may be seconds old. It confirms fences and keeps the
    /// gateway on the roster, but does not make it live, so no move waits for a delayed gateway.
    pub is_delayed: bool,
    /// The services that have clients or `is_holder_suspected`, and whose holder does not answer.
    pub silent_services: Vec<ServiceId>,
    /// How long the holders of those have been silent while another answered, and none returned.
    pub holder_silences_ms: std::collections::BTreeMap<splice_proto::id::InstanceId, u64>,
    /// Always set. Nothing reads it, but control nodes of release 0.4.0 encode it by position.
    pub supports_extended_urls: bool,
    /// The version of the refusals that each instance of a `RouteFence` has acknowledged to it.
    pub relayed_refusals: std::collections::BTreeMap<splice_proto::id::InstanceId, MapVersion>,
    pub profile: crate::GatewayProfile,
    /// The lowest release of its processes. `None` until each old one has reported.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub release: Option<crate::Release>,
    /// Always set. A leader of release 0.4.0 refuses replicas without it.
    pub supports_replicas: bool,
    /// The services whose holder has announced its finish on a link, each with that holder's generation.
    pub finished_generations: std::collections::BTreeMap<ServiceId, splice_proto::id::Generation>,
    /// For each service with `is_holder_suspected`, the highest epoch from which this process has
    /// accepted anything, as of `applied_version`. A missing service may have accepted from any epoch.
    pub accepted_epochs: std::collections::BTreeMap<ServiceId, splice_proto::id::Epoch>,
    /// `None` in the first process of a gateway. It changes with each upgrade and when the last earlier
    /// process exits, and `accepted_epochs` covers only the time since then.
    pub upgrade_id: Option<u64>,
    /// The outbound connections of each service that has any.
    pub outbound_connection_counts: std::collections::BTreeMap<ServiceId, u64>,
    /// Its peer port, if it can take part in an evacuation.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_address: Option<SocketAddr>,
    /// Set together with `peer_address`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub addressing: Option<crate::GatewayAddressing>,
}

/// Why a gateway cannot accept a service's clients.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ListenError {
    pub service_id: ServiceId,
    pub message: String,
}

/// Drains a gateway, and has it close its connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PacedDrain {
    /// The closes are spread evenly over this time.
    pub close_over_ms: u64,
}

/// A registered gateway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Gateway {
    pub name: String,
    pub group: String,
    #[serde(default)]
    pub failure_domain: Option<String>,
    pub incarnation: Incarnation,
    pub is_live: bool,
    pub is_draining: bool,
    /// Map versions between `applied_version` and the last change to the gateway's view.
    pub map_lag: u64,
    pub load: Option<GatewayHeartbeat>,
}

/// An instance's liveness, sent while `InstanceView::should_send_heartbeats` is set.
///
/// An instance sends one for each new roster too, and while its service is unresponsive.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct InstanceHeartbeat {
    /// An estimate of the bytes that a move transfers.
    pub state_bytes: Option<u64>,
    /// Answers a new roster. Control keeps these gateways on it, even if it cannot hear them.
    pub linked_gateways: Vec<Incarnation>,
    /// For how long the service has left a health check unanswered. `None` makes no statement.
    pub unresponsive_ms: Option<u64>,
    /// The holder's minimum interval between checkpoints. `None` makes no statement.
    pub checkpoint_interval_ms: Option<u64>,
    /// WebSockets that the service has closed with status 1011 since the last heartbeat.
    pub failed_connection_count: u64,
    /// HTTP requests that it has answered with a status from 500 since the last heartbeat.
    pub failed_request_count: u64,
    /// Why the service would refuse a move now. Empty if it would not. `None` makes no statement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub move_blocker: Option<String>,
    /// `None` makes no statement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requirements: Option<HostRequirements>,
    /// The source of a move has copied more state since its last heartbeat.
    pub is_copying: bool,
}

/// What a process image needs from its next host.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct HostRequirements {
    /// What the program could detect on its hosts so far. Runtimes cache that.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub cpu_features: crate::CpuFeatures,
    pub memory_bytes: u64,
    /// The features with registers for which the program has reserved no space.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub excluded_cpu_features: crate::CpuFeatures,
}
