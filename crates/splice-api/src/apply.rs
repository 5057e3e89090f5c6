//! Declarative changes of many services at once.

use serde::{Deserialize, Serialize};

use crate::ServiceSpec;

/// Creates or replaces the definitions in one commit, or none of them. Other services stay.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ApplyRequest {
    /// `host` is ignored for a service that exists.
    pub services: Vec<ServiceSpec>,
    pub dry_run: bool,
}

/// What an [`ApplyRequest`] changed, or would change.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ApplyResult {
    /// In request order.
    pub changes: Vec<ServiceChange>,
    pub unchanged_count: u32,
}

/// The difference between two definitions of a service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServiceChange {
    pub name: String,
    pub is_created: bool,
    /// The command, environment or working directory of an existing service differs.
    pub changes_revision: bool,
    /// Lines that start with `+`, `-` or `~`. They name environment variables without their values.
    pub diff: Vec<String>,
}
