//! The stored layouts of what nodes send after a restore.

use std::collections::{BTreeMap, BTreeSet};

use serde_with::As;
use splice_api::*;
use splice_proto::{
    id::*,
    route::{Placement, Route},
};

use super::{Stored, define_layouts};
use crate::{Since3, Since4};

define_layouts! {
    struct GatewayInventory {
        version: MapVersion,
        quic_secret: Option<LinkSecret>,
        peers: Vec<String>,
        #[serde(with = "As::<Vec<Stored>>")]
        services: Vec<InventoryService>,
        #[serde(with = "As::<Since4<Vec<Stored>>>")]
        peer_records: Vec<GatewayPeer>,
        #[serde(with = "As::<Since4<Option<Box<Stored>>>>")]
        summary: Option<Box<ClusterSummary>>,
    }

    struct ClusterSummary {
        #[serde(with = "As::<Stored>")]
        revocations: Revocations,
        gateways: BTreeMap<String, Vec<String>>,
        cordoned_hosts: Vec<String>,
        #[serde(with = "As::<Option<Stored>>")]
        policy: Option<ReshufflePolicy>,
        #[serde(with = "As::<Stored>")]
        safeguards: ClusterSafeguards,
    }

    struct ClusterSafeguards {
        policy_halt_reason: Option<String>,
        is_rebalancing_halted: bool,
        failed_program_digests: BTreeSet<u64>,
        irreversible_deployments: BTreeSet<MapVersion>,
        expired_gateways: BTreeSet<String>,
        drained_expired_gateways: BTreeSet<String>,
    }

    struct ServiceSummary {
        has_agent: bool,
        replica_count: u32,
        #[serde(with = "As::<Option<Stored>>")]
        replica: Option<Placement>,
        running_revision_index: u32,
        latest_revision_index: u32,
        is_latest_failed: bool,
        fallback_revision_index: Option<u32>,
        #[serde(with = "As::<Option<Stored>>")]
        deployment: Option<DeploymentSummary>,
    }

    struct DeploymentSummary {
        version: MapVersion,
        previous_revision_index: u32,
        revision_index: u32,
    }

    struct InventoryService {
        name: String,
        listen: Vec<ListenUrl>,
        #[serde(with = "As::<Stored>")]
        route: Route,
        #[serde(with = "As::<Since4<Option<Stored>>>")]
        summary: Option<ServiceSummary>,
    }

    struct AgentInventory {
        #[serde(with = "As::<Option<Stored>>")]
        origin: Option<AgentOrigin>,
        #[serde(with = "As::<Vec<Stored>>")]
        instances: Vec<InventoryInstance>,
        #[serde(with = "As::<Since3<Stored>>")]
        revocations: Revocations,
        #[serde(with = "As::<crate::Since6<Vec<Stored>>>")]
        directories: Vec<InventoryDirectory>,
    }

    struct InventoryDirectory {
        service_id: ServiceId,
        instance_id: InstanceId,
        epoch: Epoch,
    }

    enum DirectoryStatus {
        Unused,
        Candidate,
        Empty,
        Current,
        Moved,
    }

    struct InventoryInstance {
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

    struct Revocations {
        keys: BTreeMap<String, String>,
        min_issue_times_s: BTreeMap<String, u64>,
        #[serde(with = "As::<Since4>")]
        exempt_keys: Option<BTreeMap<String, String>>,
        #[serde(with = "As::<Since4>")]
        token_hashes: BTreeSet<[u8; 32]>,
    }

    struct InstanceInventory {
        service_name: String,
        host: String,
        #[serde(with = "As::<Option<Stored>>")]
        route: Option<Route>,
        is_ending: bool,
        is_replicated: bool,
    }
}
