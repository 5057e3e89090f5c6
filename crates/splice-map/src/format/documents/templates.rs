//! The stored layout of a template.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::ServiceTemplate;

use super::{Stored, register_layout};
use crate::Since3;

#[derive(Serialize, Deserialize)]
#[serde(remote = "ServiceTemplate")]
struct StoredServiceTemplate {
    listen: Vec<String>,
    ports: Option<[u16; 2]>,
    command: Vec<String>,
    environment: BTreeMap<String, String>,
    labels: BTreeMap<String, String>,
    group: Option<String>,
    working_directory: Option<String>,
    matchmakers: Vec<String>,
    max_services: Option<u32>,
    #[serde(with = "As::<Since3>")]
    replicas: u32,
}
register_layout!(ServiceTemplate, StoredServiceTemplate);
