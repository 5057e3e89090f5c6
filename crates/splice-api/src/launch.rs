//! Starting an instance, by an agent or with a join token, and renewing certificates.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use splice_proto::{
    id::{Generation, InstanceId, ServiceId},
    route::{GatewayRoster, Placement},
};

/// The environment variable that holds the path of an instance's [`LaunchFile`].
pub const LAUNCH_FILE_VARIABLE: &str = "SPLICE_LAUNCH_FILE";
/// Beside an instance's [`LaunchFile`]: the only directory there in which it can create files.
pub const REPORT_DIRECTORY_NAME: &str = "reports";
/// An instance creates this file when its service finishes. It is in [`REPORT_DIRECTORY_NAME`].
pub const FINISH_FILE_PATH: &str = "reports/finished";
/// The instance's process creates this file, locks it for its lifetime, and then writes its pid. It
/// is in [`REPORT_DIRECTORY_NAME`].
pub const PROCESS_FILE_PATH: &str = "reports/process";
/// A target or replica has this file until its activation. It is in [`REPORT_DIRECTORY_NAME`].
pub const STANDBY_FILE_PATH: &str = "reports/standby";
/// `agent --stop-instances` creates this empty file in [`REPORT_DIRECTORY_NAME`] before its SIGTERM.
pub const TERMINATION_FILE_PATH: &str = "reports/termination";
/// This file in [`REPORT_DIRECTORY_NAME`] has a length while the instance's exit may lose its
/// service's state.
pub const ONLY_COPY_FILE_PATH: &str = "reports/only-copy";
/// An instance that saves its state when it stops creates this file in [`REPORT_DIRECTORY_NAME`].
/// Its length is the time that this may take, in milliseconds.
pub const SAVE_TIMEOUT_FILE_PATH: &str = "reports/save-timeout";
/// How long a holder without an agent waits for its move after SIGTERM, unless its options say
/// otherwise. It fits into the 30 s after which Kubernetes sends SIGKILL.
pub const DEFAULT_TERMINATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(25);
/// The same for a holder that an agent has started. It fits into the 90 s after which systemd sends
/// SIGKILL, and has room for a retry after the default `start_timeout_ms`.
pub const AGENT_TERMINATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(80);
/// The name of a thread that only the process with the SDK has, and no wrapper or child of it.
pub const CONTROL_THREAD_NAME: &str = "splice-control";
/// The agent writes [`ControlEndpoints`] to this file when they differ from the [`LaunchFile`]'s.
pub const ENDPOINTS_FILE_PATH: &str = "reports/control.json";
/// The current value of [`LaunchFile::format_version`].
pub const LAUNCH_FILE_VERSION: u32 = 1;

/// All that an instance needs to start. JSON, with mode 0600.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchFile {
    pub format_version: u32,
    pub launch: Launch,
    pub control_addresses: Vec<SocketAddr>,
    pub ca_certificate_pem: String,
    pub certificate_chain_pem: String,
    pub private_key_pem: String,
    /// Absent without an agent, or with one of release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<RelayAccess>,
}

/// How an instance reaches control through its agent.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAccess {
    pub socket_path: String,
    pub token: RelayToken,
}

/// A random secret that identifies an instance to its agent. All instances can open the socket.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayToken(pub [u8; 16]);

/// The part of a [`LaunchFile`] that can change while its instance runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlEndpoints {
    pub control_addresses: Vec<SocketAddr>,
    pub ca_certificate_pem: String,
}

/// A committed launch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Launch {
    pub service_name: String,
    pub service_id: ServiceId,
    pub host: String,
    pub generation: Generation,
    pub placement: Placement,
    /// The target of a move waits for a checkpoint. Otherwise the instance is the first of its
    /// generation, and starts with empty state.
    pub is_move_target: bool,
    /// The instance stores the holder's checkpoints until a route names it as the holder.
    /// `is_move_target` is set too.
    #[serde(default)]
    pub is_replica: bool,
    /// Set if the holder runs an adapter and this target continues its process image, so that it
    /// starts no program.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adapter: Option<AdapterProgram>,
    /// The instance enforces this roster from its first link on. Fencing relies on that.
    pub roster: GatewayRoster,
}

/// A program that moves as a process image, but can hand its clients to another program.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AdapterProgram {
    /// It accepts the loss of the state that it does not declare.
    pub allows_rollouts: bool,
    /// Its flags and limits, which only sidecars decode.
    pub hello: String,
}

/// Asks for the launch and certificate of an instance in the agent's view.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct LaunchRequest {
    pub instance_id: InstanceId,
    pub csr_pem: String,
}

/// A launch and the instance's certificate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LaunchResponse {
    pub launch: Launch,
    pub certificate_chain_pem: String,
}

/// Asks for a token with which an orchestrator starts instances of one service.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct JoinTokenRequest {
    /// `None` keeps the token valid until it is revoked.
    pub lifetime_ms: Option<u64>,
}

/// A new join token. The cluster stores only its hash.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct JoinToken {
    pub token: String,
}

/// Offers a process without an agent as the next instance of the token's service.
///
/// It succeeds if the service has no holder, or has a queued move. A standby process repeats it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    pub token: String,
    pub csr_pem: String,
    /// The address on which the instance will listen for links.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub private_address: SocketAddr,
    /// A label for operators, such as the pod's name.
    pub host: String,
    /// Also requests the move from the current holder, as a rolling update needs.
    #[serde(default)]
    pub replace_holder: bool,
}

/// Asks for a new certificate with the caller's identity.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct RenewalRequest {
    pub csr_pem: String,
}

/// A renewed certificate, followed by the intermediate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RenewalResponse {
    pub certificate_chain_pem: String,
}
