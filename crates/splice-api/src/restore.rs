//! Restoring a backup.

use serde::{Deserialize, Serialize};
use splice_proto::id::MapVersion;

/// The options of a restore.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default, deny_unknown_fields)]
pub struct RestoreQuery {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// Also makes the changes of [`RestoreResult::withheld`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
}

/// What a restore has done, or would do. No entry shows the value of an environment variable.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct RestoreResult {
    pub version: MapVersion,
    pub applied: Vec<String>,
    /// The changes that need `force`, because they affect what is alive or has ended by itself.
    pub withheld: Vec<String>,
    /// The changes that conflict with the map, each with its reason.
    pub skipped: Vec<String>,
}
