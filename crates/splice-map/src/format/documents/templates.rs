//! The stored layout of a template.

use std::collections::BTreeMap;

use serde_with::As;
use splice_api::ServiceTemplate;

use super::{Stored, define_layouts};
use crate::Since3;

define_layouts! {
    struct ServiceTemplate {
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
        #[serde(with = "As::<crate::Since5<Stored>>")]
        outbound: splice_api::OutboundSettings,
    }
}
