//! The stored layouts of what nodes send after a restore.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::*;
use splice_proto::{id::*, route::Route};

use super::{Stored, register_layout};
use crate::Since3;

#[derive(Serialize, Deserialize)]
#[serde(remote = "GatewayInventory")]
struct StoredGatewayInventory {
    version: MapVersion,
    quic_secret: Option<LinkSecret>,
    peers: Vec<String>,
    #[serde(with = "As::<Vec<Stored>>")]
    services: Vec<InventoryService>,
}
register_layout!(GatewayInventory, StoredGatewayInventory);

#[derive(Serialize, Deserialize)]
#[serde(remote = "InventoryService")]
struct StoredInventoryService {
    name: String,
    listen: Vec<ListenUrl>,
    #[serde(with = "As::<Stored>")]
    route: Route,
}
register_layout!(InventoryService, StoredInventoryService);

#[derive(Serialize, Deserialize)]
#[serde(remote = "AgentInventory")]
struct StoredAgentInventory {
    #[serde(with = "As::<Option<Stored>>")]
    origin: Option<AgentOrigin>,
    #[serde(with = "As::<Vec<Stored>>")]
    instances: Vec<InventoryInstance>,
    #[serde(with = "As::<Since3<Stored>>")]
    revocations: Revocations,
}
register_layout!(AgentInventory, StoredAgentInventory);

#[derive(Serialize, Deserialize)]
#[serde(remote = "InventoryInstance")]
struct StoredInventoryInstance {
    instance_id: InstanceId,
    pid: Option<u32>,
    command: Vec<String>,
    environment: BTreeMap<String, String>,
    working_directory: Option<String>,
    #[serde(with = "As::<Since3>")]
    is_live: Option<bool>,
    #[serde(with = "As::<Since3>")]
    service_id: Option<ServiceId>,
    #[serde(with = "As::<Since3>")]
    epoch: Option<Epoch>,
    #[serde(with = "As::<Since3>")]
    program_digest: Option<u64>,
}
register_layout!(InventoryInstance, StoredInventoryInstance);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Revocations")]
struct StoredRevocations {
    keys: BTreeMap<String, String>,
    min_issue_times_s: BTreeMap<String, u64>,
}
register_layout!(Revocations, StoredRevocations);

#[derive(Serialize, Deserialize)]
#[serde(remote = "InstanceInventory")]
struct StoredInstanceInventory {
    service_name: String,
    host: String,
    #[serde(with = "As::<Option<Stored>>")]
    route: Option<Route>,
    is_ending: bool,
    is_replicated: bool,
}
register_layout!(InstanceInventory, StoredInstanceInventory);
