//! Templates, from which matchmakers create services.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The label whose value is the template that a service was created from.
pub const TEMPLATE_LABEL: &str = "splice.template";
/// The default of [`ServiceTemplate::max_services`].
pub const DEFAULT_MAX_TEMPLATE_SERVICES: u32 = 10_000;

/// A service's definition without its name. In `listen`, `command` and the values of `environment`,
/// `{name}` stands for the service's name and `{port}` for a free port of `ports`.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ServiceTemplate {
    pub listen: Vec<String>,
    /// The first and last value of `{port}`.
    pub ports: Option<[u16; 2]>,
    pub command: Vec<String>,
    /// No response shows it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub environment: BTreeMap<String, String>,
    pub labels: BTreeMap<String, String>,
    pub group: Option<String>,
    pub working_directory: Option<String>,
    /// The names of the matchmakers that may create, locate and delete its services.
    pub matchmakers: Vec<String>,
    /// How many of its services may exist at once. Default 10,000.
    pub max_services: Option<u32>,
    #[serde(skip_serializing_if = "crate::replica::is_zero")]
    pub replicas: u32,
    #[serde(default, skip_serializing_if = "crate::OutboundSettings::is_empty")]
    pub outbound: crate::OutboundSettings,
}

/// Creates a service from a template.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TemplateServiceRequest {
    /// It must start with the template's name and `-`.
    pub name: String,
}
