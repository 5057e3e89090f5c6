//! The stored layouts of what nodes send: registrations, reports and heartbeats.

use std::net::SocketAddr;

use serde_with::As;
use splice_api::*;
use splice_proto::id::*;

use super::{Stored, define_layouts};
use crate::{Since2, Since3};

define_layouts! {
    struct HostRegistration {
        pool: AddressPool,
        max_instances: Option<u32>,
        failure_domain: Option<String>,
        #[serde(with = "As::<Since2<Option<Stored>>>")]
        origin: Option<AgentOrigin>,
    }

    struct AgentOrigin {
        machine_id: u64,
        lock_id: u64,
    }

    struct GatewayRegistration {
        group: Option<String>,
        lock_id: Option<u64>,
        forwarding_address: Option<SocketAddr>,
        #[serde(with = "As::<Since2>")]
        machine_id: Option<u64>,
    }

    struct GatewayPeer {
        name: String,
        incarnation: Incarnation,
        forwarding_address: Option<SocketAddr>,
        is_draining: bool,
        #[serde(with = "As::<crate::Since3>")]
        close_over_ms: Option<u64>,
        #[serde(with = "As::<crate::Since4>")]
        lost_incarnations: Vec<Incarnation>,
    }

    enum ExitCause {
        Exited,
        Killed,
        Terminated,
    }

    enum AgentReport {
        AddressAdded { instance_id: InstanceId, epoch: Epoch },
        AddressFailed { instance_id: InstanceId, epoch: Epoch, reason: String },
        AddressRemoved { instance_id: InstanceId, epoch: Epoch },
        Exited {
            instance_id: InstanceId,
            reason: String,
            #[serde(with = "As::<crate::Since5<Option<Stored>>>")]
            cause: Option<ExitCause>,
        },
        ProgramDiffers { instance_id: InstanceId, program_digest: u64 },
        Finished { instance_id: InstanceId },
        ShutdownStarted { instance_id: InstanceId, remaining_ms: u64 },
        Files { instance_id: InstanceId, has_files: bool, is_activated: bool },
    }

    struct AbortDetails {
        reset_connection_count: u64,
        is_target_refusal: bool,
        permits_takeover: bool,
    }

    enum InstanceReport {
        Ready {
            pid: u32,
        },
        Released {
            epoch: Epoch,
            #[serde(with = "As::<Stored>")]
            statistics: HandoverStatistics,
        },
        Aborted {
            epoch: Epoch,
            reason: String,
            is_retryable: bool,
            #[serde(with = "As::<Since3>")]
            is_service_fault: bool,
            #[serde(with = "As::<crate::Since4>")]
            stall_us: Option<u64>,
            #[serde(with = "As::<crate::Since5<Stored>>")]
            details: AbortDetails,
        },
        Active {
            epoch: Epoch,
        },
        Inactive {
            query: MapVersion,
        },
        Unbound {
            epoch: Epoch,
        },
        RosterApplied {
            version: MapVersion,
        },
        MoveRequested,
        Stopped {
            reason: String,
            #[serde(with = "As::<crate::Since5<Option<Stored>>>")]
            cause: Option<ExitCause>,
        },
        RefusesMoves {
            reason: String,
        },
        RefusalsApplied {
            version: MapVersion,
        },
        Finished,
        ReplicaSupport {
            refusal: Option<String>,
        },
        ReplicaInSync {
            epoch: Epoch,
        },
        ReplicaLost {
            epoch: Epoch,
            reason: String,
        },
        HolderLost {
            epoch: Epoch,
        },
        ReplicaQueryAnswered {
            query: MapVersion,
        },
        ReplicaQueryAcknowledged {
            query: MapVersion,
        },
        MoveProtection {
            can_checkpoint: bool,
        },
        RedirectExtended {
            epoch: Epoch,
        },
        ReplicaQueryDeferred {
            query: MapVersion,
            is_isolated: bool,
        },
        TerminationStarted {
            remaining_ms: u64,
        },
        MovesAsImage,
        SupportsReplicaReaddress,
        ReplicaAddressBound {
            epoch: Epoch,
        },
        ReplicaAddressSettled {
            epoch: Epoch,
        },
        RunsAdapter {
            #[serde(with = "As::<Stored>")]
            adapter: AdapterProgram,
        },
        StateRetained {
            epoch: Epoch,
        },
    }

    struct AgentHeartbeat {
        cpu_percent: u32,
        available_memory_bytes: Option<u64>,
        #[serde(with = "As::<Since2>")]
        missing_address_count: u32,
        #[serde(with = "As::<Since2>")]
        has_data_directory_failed: bool,
        #[serde(with = "As::<Since3>")]
        release: Option<Release>,
        #[serde(with = "As::<crate::Since4>")]
        is_stopping_instances: bool,
        #[serde(with = "As::<crate::Since4>")]
        expects_power_off: bool,
        #[serde(with = "As::<crate::Since5>")]
        cpu_features: Option<CpuFeatures>,
        #[serde(with = "As::<crate::Since5>")]
        is_root_user: Option<bool>,
        #[serde(with = "As::<crate::Since6>")]
        lacks_image_support: bool,
        #[serde(with = "As::<crate::Since6>")]
        register_offsets: [u16; 2],
    }

    struct GatewayHeartbeat {
        incarnation: Incarnation,
        applied_version: MapVersion,
        connection_count: u64,
        link_count: u64,
        available_link_count: Option<u64>,
        budget_used_bytes: u64,
        budget_limit_bytes: u64,
        pressure_percent: u64,
        #[serde(with = "As::<Vec<Stored>>")]
        listen_errors: Vec<ListenError>,
        reachable_suspects: Vec<ServiceId>,
        is_delayed: bool,
        #[serde(with = "As::<Since2>")]
        silent_services: Vec<ServiceId>,
        #[serde(with = "As::<Since3>")]
        holder_silences_ms: std::collections::BTreeMap<InstanceId, u64>,
        #[serde(with = "As::<Since2>")]
        supports_extended_urls: bool,
        #[serde(with = "As::<Since2>")]
        relayed_refusals: std::collections::BTreeMap<InstanceId, MapVersion>,
        #[serde(with = "As::<Since2<Stored>>")]
        profile: GatewayProfile,
        #[serde(with = "As::<Since3>")]
        release: Option<Release>,
        #[serde(with = "As::<Since3>")]
        supports_replicas: bool,
        #[serde(with = "As::<crate::Since4>")]
        finished_generations: std::collections::BTreeMap<ServiceId, splice_proto::id::Generation>,
        #[serde(with = "As::<crate::Since5>")]
        outbound_connection_counts: std::collections::BTreeMap<ServiceId, u64>,
        #[serde(with = "As::<crate::Since5>")]
        peer_address: Option<SocketAddr>,
        #[serde(with = "As::<crate::Since5<Option<Stored>>>")]
        addressing: Option<GatewayAddressing>,
        #[serde(with = "As::<crate::Since6>")]
        accepted_epochs: std::collections::BTreeMap<ServiceId, Epoch>,
        #[serde(with = "As::<crate::Since6>")]
        upgrade_id: Option<u64>,
    }

    struct GatewayAddressing {
        movable_ips: Vec<std::net::IpAddr>,
        is_evacuating: bool,
        shared_networks: Vec<ipnet::IpNet>,
        is_steering: bool,
        #[serde(with = "As::<Stored>")]
        route_state: SharedRouteState,
        route_error: Option<String>,
    }

    enum SharedRouteState {
        Pending,
        Announced,
        Withdrawn,
    }

    struct ListenError {
        service_id: ServiceId,
        message: String,
    }

    struct InstanceHeartbeat {
        state_bytes: Option<u64>,
        #[serde(with = "As::<Since2>")]
        linked_gateways: Vec<Incarnation>,
        #[serde(with = "As::<Since2>")]
        unresponsive_ms: Option<u64>,
        #[serde(with = "As::<Since3>")]
        checkpoint_interval_ms: Option<u64>,
        #[serde(with = "As::<Since3>")]
        failed_connection_count: u64,
        #[serde(with = "As::<Since3>")]
        failed_request_count: u64,
        #[serde(with = "As::<Since3>")]
        move_blocker: Option<String>,
        #[serde(with = "As::<crate::Since5<Option<Stored>>>")]
        requirements: Option<HostRequirements>,
        #[serde(with = "As::<crate::Since5>")]
        is_copying: bool,
    }

    struct HostRequirements {
        cpu_features: CpuFeatures,
        memory_bytes: u64,
        excluded_cpu_features: CpuFeatures,
    }
}
