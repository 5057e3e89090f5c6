//! Services.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use splice_proto::id::{Epoch, Generation, InstanceId, MapVersion, MoveId, ServiceId};

use crate::{ApiError, ErrorCode, ListenUrl};

/// The gateway group of the services and gateways that name none.
pub const DEFAULT_GROUP: &str = "default";
/// The longest name of a service, host, gateway or group, in bytes.
pub const MAX_NAME_LENGTH: usize = 63;

/// The definition of a service.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ServiceSpec {
    pub name: String,
    pub listen: Vec<ListenUrl>,
    /// The program and its arguments. Empty if an orchestrator starts instances with a join token.
    pub command: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub labels: BTreeMap<String, String>,
    /// The gateway group that serves `listen`. `None` means `default`.
    pub group: Option<String>,
    /// The host of the first instance. `None` lets the scheduler choose.
    pub host: Option<String>,
    /// An absolute path. `None` gives the service a directory of its own on each host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub working_directory: Option<String>,
    /// With 1, a replica in another failure domain replaces a lost holder with no loss of state or
    /// connections. It is 0 by default, because that doubles the service's memory and adds a round
    /// trip to its output. Set it for state that nothing can recompute. See
    /// `journal/replica-control.md`.
    #[serde(default, skip_serializing_if = "crate::replica::is_zero")]
    pub replicas: u32,
    #[serde(default, skip_serializing_if = "crate::OutboundSettings::is_empty")]
    pub outbound: crate::OutboundSettings,
}

impl ServiceSpec {
    /// Returns the name of the service's gateway group.
    pub fn group_name(&self) -> &str {
        self.group.as_deref().unwrap_or(DEFAULT_GROUP)
    }
}

/// Replaces the fields that are present. A new command, environment or working directory becomes
/// the pending revision.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ServiceUpdate {
    pub listen: Option<Vec<ListenUrl>>,
    pub command: Option<Vec<String>>,
    pub environment: Option<BTreeMap<String, String>>,
    pub labels: Option<BTreeMap<String, String>>,
    pub expected_version: Option<MapVersion>,
    /// An empty path returns to the service's own directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub working_directory: Option<String>,
    /// Adds or replaces these variables, and keeps the others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_environment: BTreeMap<String, String>,
    /// Removes these variables, if they exist.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unset_environment: Vec<String>,
    /// It takes effect at once, without a new revision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<u32>,
    /// It takes effect at once, without a new revision.
    #[serde(default, skip_serializing_if = "crate::OutboundUpdate::is_empty")]
    pub outbound: crate::OutboundUpdate,
}

/// A service and its route. It omits the environment, which may hold secrets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Service {
    pub name: String,
    pub service_id: ServiceId,
    /// The map version of the last change to the definition or the route.
    pub version: MapVersion,
    pub generation: Generation,
    /// The epoch of the current or, if there is none, the last holder.
    pub epoch: Epoch,
    pub holder: Option<Instance>,
    /// The instance or address that is being started, for a move or a new generation.
    pub target: Option<Instance>,
    /// The move that is starting or granted.
    pub move_id: Option<MoveId>,
    /// What a service without a holder, or with `pending_listen`, waits for.
    pub waiting_for: Option<String>,
    /// Consecutive instances that failed to start, or were lost soon after they started.
    pub failure_count: u32,
    pub last_failure: Option<String>,
    pub listen: Vec<ListenUrl>,
    pub command: Vec<String>,
    pub labels: BTreeMap<String, String>,
    pub group: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub working_directory: Option<String>,
    /// The URLs of `listen` that have not taken effect. `waiting_for` says why.
    #[serde(default)]
    pub pending_listen: Vec<ListenUrl>,
    /// A gateway serves the URLs that are not pending once it has applied this version and `version`.
    #[serde(default)]
    pub listen_version: MapVersion,
    /// The number of the running revision, from 1.
    #[serde(default)]
    pub revision: u32,
    /// The revision of `command` and `working_directory`, if it is not the running one.
    #[serde(default)]
    pub pending_revision: Option<u32>,
    /// The running revision or program has not yet been healthy for its minimum time.
    #[serde(default)]
    pub is_on_trial: bool,
    /// The holder does not answer its health check.
    #[serde(default)]
    pub is_hung: bool,
    /// The value of `ServiceSpec::replicas`.
    #[serde(default)]
    pub replica_count: u32,
    #[serde(default)]
    pub replicas: Vec<crate::Replica>,
    /// Why no replica is in sync, although `replica_count` asks for one.
    #[serde(default)]
    pub unprotected_reason: Option<String>,
    /// Why the holder cannot replicate.
    #[serde(default)]
    pub replica_refusal: Option<String>,
    #[serde(default)]
    pub failover_count: u32,
    /// The pending revision has failed a deployment, so only a rollout deploys it again.
    #[serde(default)]
    pub is_pending_revision_failed: bool,
    /// Why a move without `force` would be refused now.
    #[serde(default)]
    pub move_refusal: Option<String>,
    /// The value of `ServiceSpec::outbound`.
    #[serde(default)]
    pub outbound: crate::OutboundSettings,
}

/// One instance at one private address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Instance {
    pub instance_id: InstanceId,
    pub host: String,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub private_address: SocketAddr,
    /// Known once the instance is ready.
    pub pid: Option<u32>,
}

/// Checks that `name` is safe in a URL path and a file name. `kind` labels the error message.
pub fn validate_name(kind: &str, name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|symbol: char| symbol.is_ascii_alphanumeric())
        && name.chars().all(|symbol| symbol.is_ascii_alphanumeric() || "-_.".contains(symbol));
    if is_valid {
        return Ok(());
    }
    let message = format!(
        "{kind} name {name:?} must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' or \
         '.', and start with a letter or digit"
    );
    Err(ApiError::new(ErrorCode::InvalidRequest, message))
}
