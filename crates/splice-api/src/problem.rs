//! What needs an operator's attention.

use serde::{Deserialize, Serialize};

/// One fault of the cluster. `status` and the dashboard show the same list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Problem {
    pub severity: Severity,
    pub kind: ProblemKind,
    /// The name of the node, service, group or operation. Empty for the cluster as a whole.
    pub subject: String,
    pub message: String,
}

/// How urgent a [`Problem`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients are affected, or one more failure stops the control plane.
    Critical,
    Warning,
}

/// The class of a [`Problem`]. Likely causes sort before their effects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    QuorumMargin,
    /// A restore would stop live instances, and waits for the operator.
    RestoreBlocked,
    /// Nothing hears any node of a failure domain.
    ZoneSilent,
    ControlNodeSilent,
    GatewaySilent,
    HostSilent,
    /// A new leader has not yet heard the node, so its state is unknown.
    NodeUnconfirmed,
    GroupWithoutGateway,
    GatewayRefusingClients,
    /// Two gateways have the same movable address, after a failed evacuation.
    DuplicateAddress,
    /// No live gateway has a movable address.
    AddressUnserved,
    /// A gateway does not announce its shared networks.
    RouteNotAnnounced,
    HostQuarantined,
    MissingAddresses,
    DataDirectoryFailed,
    OperationHalted,
    BindError,
    ServiceUnavailable,
    ServiceUnreachable,
    /// The service has a holder, but its last ones each ended soon after their start.
    CrashLoop,
    ListenPending,
    ServiceUnprotected,
    SlowCheckpoints,
    /// The holder refuses moves, or has work that cannot move.
    MovesBlocked,
    /// The reshuffle policy has moved a service without agents to an address that it had recently.
    AddressReused,
    /// The only control node has another one in `control_addresses`, and waits for it after a reboot.
    ControlNodeNotMember,
    /// The loss of one failure domain would end the quorum, or take both copies of a service.
    SingleZone,
    /// A kind that a later release has added.
    #[serde(other)]
    Other,
}
