//! Rollouts, which deploy pending revisions in stages, and their reversal.

use serde::{Deserialize, Serialize};

use crate::{Operation, Selection};

/// Asks to deploy the pending revisions of the selected services.
///
/// Revisions that have failed are deployed only if no other is pending. If none is pending, it
/// deploys the programs that were replaced at the same path.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct RolloutRequest {
    pub selection: Selection,
    /// The size of the first batch. Default 1.
    pub canary_count: Option<u32>,
    /// The time for which a target must stay healthy. The default is the scheduler's.
    pub min_healthy_ms: Option<u64>,
    /// Limits this operation's moves in flight, below the scheduler's budgets.
    pub max_concurrent_moves: Option<u32>,
    /// After a halt, the services that have moved keep the new revision.
    pub skip_rollback: bool,
    pub force: bool,
    pub dry_run: bool,
}

/// Asks to return services to the revision that they ran before their last deployment.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct RollbackRequest {
    /// The default selects the services of the cluster's latest deployment.
    pub selection: Selection,
    /// Limits this operation's moves in flight, below the scheduler's budgets.
    pub max_concurrent_moves: Option<u32>,
    pub force: bool,
    pub dry_run: bool,
    /// The number of a revision in each service's history. The default is the previous one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_revision: Option<u32>,
}

/// The state of deployment of a selection of services.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RolloutStatus {
    /// The latest rollout or rollback that an operator requested for one of the services.
    pub operation: Option<Operation>,
    /// The automatic rollback of `operation`.
    pub rollback: Option<Operation>,
    pub service_count: u32,
    /// The services that have a pending revision, ordered by name.
    pub pending_services: Vec<String>,
    /// Those of `pending_services` whose pending revision has failed.
    #[serde(default)]
    pub failed_services: Vec<String>,
}

/// One revision in the history of a service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServiceRevision {
    pub revision: u32,
    pub is_running: bool,
    /// It is the one in the service's definition.
    pub is_latest: bool,
    pub has_failed: bool,
    pub command: Vec<String>,
    /// The values may be secrets.
    pub environment_names: Vec<String>,
    pub working_directory: Option<String>,
}
