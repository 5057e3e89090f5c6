//! Watch streams: newline-delimited JSON, one [`WatchEvent`] a line.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use splice_proto::{
    id::{Epoch, Incarnation, InstanceId, LinkSecret, MapVersion, ServiceId},
    listen::Refusals,
    route::{GatewayRoster, Placement, Route},
};

use crate::{AgentOrigin, ListenUrl};

/// Names the directory that holds a service's whole program, and none of its data.
pub const PROGRAM_DIRECTORY_VARIABLE: &str = "SPLICE_PROGRAM_DIRECTORY";

/// The longest time between two events of a healthy stream.
pub const WATCH_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Where a watch stream starts.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct WatchQuery {
    /// The version of the last event received. No event has a lower one. With `None`, the stream
    /// starts with a linearizable snapshot.
    pub since: Option<MapVersion>,
}

/// One line of a watch stream. After it, the watcher's view is that of map version `version`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum WatchEvent<View> {
    /// Replaces the whole view: entries that it does not list are removed.
    Snapshot {
        version: MapVersion,
        view: View,
    },
    /// Lists only the entries that changed since the previous event, each in full.
    Delta {
        version: MapVersion,
        view: View,
    },
    Keepalive {
        version: MapVersion,
    },
}

impl<View> WatchEvent<View> {
    /// Returns the map version that the event brings the watcher to.
    pub fn version(&self) -> MapVersion {
        match self {
            Self::Snapshot { version, .. }
            | Self::Delta { version, .. }
            | Self::Keepalive { version } => *version,
        }
    }
}

/// The part of the map that the gateways of one group act on.
///
/// The watch of a gateway that is not registered ends, and then fails with `ErrorCode::NotFound`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayView {
    /// Present in each snapshot, and in a delta if it changed.
    pub group: Option<GatewayGroup>,
    pub services: Vec<GatewayService>,
    /// Applies before `services`, which may reuse the listen URLs. May list unknown services.
    pub removed_services: Vec<ServiceId>,
    /// A service in `services` or `removed_services` has no fence unless it has one here.
    #[serde(default)]
    pub fences: Vec<RouteFence>,
    #[serde(default, skip_serializing_if = "crate::BanChanges::is_empty")]
    pub bans: crate::BanChanges,
    #[serde(default, skip_serializing_if = "crate::FormerFlowChanges::is_empty")]
    pub former_flows: crate::FormerFlowChanges,
}

/// What the gateways of a group share.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayGroup {
    /// The registered gateways, the watcher included.
    pub peers: Vec<GatewayPeer>,
    /// Covers every host's pool. Links go to no other address, except one that a route names.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub private_networks: Vec<IpNet>,
    /// Constant for the life of the cluster. QUIC keys that gateways share derive from it.
    pub quic_secret: LinkSecret,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public_gateways: Vec<crate::PublicGateway>,
    /// For `GatewayInventory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<Box<crate::ClusterSummary>>,
    /// Every service may have outbound connections to these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outbound_destinations: Vec<crate::Destination>,
}

/// One registered gateway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayPeer {
    pub name: String,
    pub incarnation: Incarnation,
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub forwarding_address: Option<SocketAddr>,
    /// A draining gateway accepts no new clients and keeps following moves.
    pub is_draining: bool,
    /// A draining gateway also closes its connections, evenly over this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub close_over_ms: Option<u64>,
    /// Its registrations with lost control clusters, under which it may still have connections.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_incarnations: Vec<Incarnation>,
}

/// One service, as gateways see it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GatewayService {
    pub name: String,
    pub listen: Vec<ListenUrl>,
    pub route: Route,
    /// Control doubts that the holder serves. `GatewayHeartbeat::reachable_suspects` averts a takeover.
    pub is_holder_suspected: bool,
    /// The gateway relays this `InstanceView::dropped_replica_epoch` to the route's holder, which
    /// may be cut off from control.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_replica_epoch: Option<Epoch>,
    /// Control chooses between the holder and this replica. The gateway dials it repeatedly, which
    /// shows the replica that clients could reach it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queried_replica: Option<Placement>,
    /// The gateway refuses the clients of these URLs, also if `listen` has them.
    #[serde(default)]
    pub pending_listen: Vec<ListenUrl>,
    /// Present once the service has lost clients. They apply to clients that wait for a stream.
    #[serde(default)]
    pub refusals: Option<Box<Refusals>>,
    /// For DNS answers only. It may name gateways that are unavailable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub preferred_gateways: Vec<String>,
    /// For `GatewayInventory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<crate::ServiceSummary>,
    #[serde(default)]
    pub outbound: crate::OutboundAccess,
}

/// A service that has lost clients, which a stale gateway could still deliver to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RouteFence {
    pub service_id: ServiceId,
    /// The gateway refuses the clients of these URLs, so that no less specific URL gets them yet.
    pub released_urls: Vec<ListenUrl>,
    /// The gateway relays these to `placements`, and reports `GatewayHeartbeat::relayed_refusals`.
    pub refusals: Refusals,
    pub placements: Vec<Placement>,
}

/// The instances of one host. The agent kills any instance of its own that is not in the view.
///
/// The watch of a host that is not registered ends, and then fails with `ErrorCode::NotFound`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentView {
    pub instances: Vec<AgentInstance>,
    /// May list unknown instances.
    pub removed_instances: Vec<InstanceId>,
    /// The registered agent. Any other must exit without acting on the view.
    pub origin: Option<AgentOrigin>,
    /// Present in each snapshot, and in a delta if it changed. It is for `AgentInventory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocations: Option<crate::Revocations>,
    /// Identifies the control cluster. Present in each snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<u32>,
}

/// One instance, as its agent sees it. It stays in the view until `AgentReport::Exited`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AgentInstance {
    pub instance_id: InstanceId,
    pub service_id: ServiceId,
    pub service_name: String,
    pub command: Vec<String>,
    pub environment: BTreeMap<String, String>,
    /// `None` means the service's own directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub working_directory: Option<String>,
    pub addresses: Vec<AssignedAddress>,
    pub directive: Directive,
    /// Set once the instance has reported that it is ready. An instance never starts twice.
    pub pid: Option<u32>,
    /// The agent starts only program files with this digest. For others it reports
    /// `AgentReport::ProgramDiffers`, and waits until this or `directive` changes.
    #[serde(default)]
    pub program_digest: Option<u64>,
    /// The service's program, until the instance is ready. The agent reports this digest for the same
    /// files, even if an earlier release has computed it by other rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub running_program_digest: Option<u64>,
    /// It has retired, but a gateway with clients still needs its redirect, so the agent lets it run.
    #[serde(default)]
    pub is_redirect_extended: bool,
    /// These have failed a trial or a start. If the host's files have one of them, the agent
    /// may start its copy of the program of `program_digest`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_program_digests: Vec<u64>,
    /// Its holder or replica has reported it as silent. The agent sends a heartbeat at once, which
    /// shows that the host runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspected: bool,
    /// Present once control accepts `AgentReport::Files`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<crate::InstanceFiles>,
}

/// What must happen to an instance's process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Directive {
    Run,
    /// It released the service, and exits by itself after its redirect period. The agent kills it
    /// after a grace period.
    Retire,
    /// It is fenced, deleted or the target of an aborted move. It stops, or is killed, at once.
    Stop,
}

/// A private address that an instance occupies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AssignedAddress {
    pub epoch: Epoch,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    pub state: AddressState,
}

/// What the agent must do with an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum AddressState {
    /// Add it for a readdress, and report `AddressAdded` or `AddressFailed`.
    Adding,
    /// Keep it on the host. An instance's first address starts here, and needs no report.
    Assigned,
    /// Remove it and report `AddressRemoved`.
    Removing,
}

/// What one instance acts on. A delta carries the whole view too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InstanceView {
    /// `None` if the map no longer lists the instance.
    pub route: Option<Route>,
    /// Report `RosterApplied` for each version above that of `Launch::roster`.
    pub roster: GatewayRoster,
    pub directive: Directive,
    /// Control asks whether the instance holds the service. Answer each new value with
    /// `InstanceReport::Active` or `InstanceReport::Inactive`.
    pub activity_query: Option<MapVersion>,
    /// Every live gateway has applied the route whose holder has this epoch.
    pub propagated_epoch: Epoch,
    /// Control checks the health of the instance. Without a live agent, silence leads to a takeover.
    pub should_send_heartbeats: bool,
    /// The reason for `Directive::Stop` is the deletion of the service.
    #[serde(default)]
    pub is_service_deleted: bool,
    /// Moves queue for addresses, so the source of the granted one must not pace its state copy.
    #[serde(default)]
    pub is_move_urgent: bool,
    /// The instance accepts no link with one of these keys.
    #[serde(default)]
    pub revoked_key_ids: Vec<String>,
    /// Control accepts `InstanceReport::Finished`.
    #[serde(default)]
    pub can_finish: bool,
    /// That report is committed.
    #[serde(default)]
    pub is_finished: bool,
    /// Report `RefusalsApplied` for each new version.
    #[serde(default)]
    pub refusals: Refusals,
    /// The service asks for a replica.
    #[serde(default)]
    pub is_replicated: bool,
    /// Answer with `InstanceReport::ReplicaSupport`. A restore may set it again.
    #[serde(default)]
    pub should_report_replica_support: bool,
    /// The replica, from its `Ready` report until it is dropped or promoted.
    #[serde(default)]
    pub replica: Option<Placement>,
    /// No replica up to this epoch, other than the route's holder, will be promoted.
    #[serde(default)]
    pub dropped_replica_epoch: Epoch,
    /// Control must choose between the holder and the replica, and keeps one that it can reach.
    /// Each sends `InstanceReport::ReplicaQueryAcknowledged` for a new value, and
    /// `InstanceReport::ReplicaQueryAnswered` if it stays open or the peer is certainly lost.
    #[serde(default)]
    pub replica_query: Option<MapVersion>,
    /// The answer to `replica_query` waits until the peer has been silent for this long without
    /// interruption, or its connection has failed. With `None` it needs no silence.
    #[serde(default)]
    pub peer_silence_timeout_ms: Option<u64>,
    /// The gateways dial the replica during `replica_query`. Until one has reached it, it sends
    /// `InstanceReport::ReplicaQueryDeferred` instead of its answer.
    #[serde(default)]
    pub is_replica_probed: bool,
    /// Control accepts `InstanceReport::MoveProtection`.
    #[serde(default)]
    pub accepts_move_protection: bool,
    /// The replica of the active move's target. It must have the checkpoint before the release.
    #[serde(default)]
    pub next_replica: Option<Placement>,
    /// Only the released placements from this epoch on may extend their redirects.
    #[serde(default)]
    pub min_redirect_epoch: Option<Epoch>,
    /// Control accepts `InstanceReport::TerminationStarted` and `MovesAsImage`.
    #[serde(default)]
    pub accepts_termination_deadline: bool,
    /// What control knows of the instance. A restore can lose it, and the instance then reports it again.
    #[serde(default)]
    pub recorded_program: Option<RecordedProgram>,
    /// The holder's host shuts down or reaches no gateway, so its replica must not prevent a move.
    #[serde(default)]
    pub is_holder_departing: bool,
    /// The source of the granted move may keep its frozen state after its release, for a recall.
    #[serde(default)]
    pub may_retain_state: bool,
    /// The holder's epoch in the latest confirmed recall. A source that the route names in this epoch
    /// resumes, because every gateway has fenced its target without having accepted anything from it.
    #[serde(default)]
    pub recalled_epoch: Epoch,
    /// The address to which this replica changes, until it reports `ReplicaAddressSettled`.
    #[serde(default)]
    pub next_address: Option<AssignedAddress>,
    #[serde(default)]
    pub outbound: crate::OutboundView,
}

/// Which of an instance's reports about its program control has recorded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RecordedProgram {
    pub moves_as_image: bool,
    pub has_adapter: bool,
    pub has_move_refusal: bool,
}
