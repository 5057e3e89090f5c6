//! The stored layouts of services, routes and instances.

use std::{collections::BTreeMap, net::SocketAddr};

use serde_with::As;
use splice_api::*;
use splice_proto::{id::*, route::*};

use super::{Stored, define_layouts};
use crate::{Since2, Since3, Since5};

define_layouts! {
    struct Route {
        service_id: ServiceId,
        version: MapVersion,
        generation: Generation,
        #[serde(with = "As::<Option<Stored>>")]
        holder: Option<Placement>,
        #[serde(with = "As::<Option<Stored>>")]
        pending: Option<Grant>,
    }

    struct Placement {
        epoch: Epoch,
        instance_id: InstanceId,
        private_address: SocketAddr,
        link_secret: LinkSecret,
    }

    struct Grant {
        move_id: MoveId,
        #[serde(with = "As::<Stored>")]
        target: Placement,
        force: bool,
        cancel_requested: bool,
    }

    struct GatewayRoster {
        version: MapVersion,
        incarnations: Vec<Incarnation>,
    }

    struct ServiceSpec {
        name: String,
        listen: Vec<ListenUrl>,
        command: Vec<String>,
        environment: BTreeMap<String, String>,
        labels: BTreeMap<String, String>,
        group: Option<String>,
        host: Option<String>,
        #[serde(with = "As::<Since2>")]
        working_directory: Option<String>,
        #[serde(with = "As::<Since3>")]
        replicas: u32,
        #[serde(with = "As::<crate::Since5<Stored>>")]
        outbound: OutboundSettings,
    }

    struct ServiceUpdate {
        listen: Option<Vec<ListenUrl>>,
        command: Option<Vec<String>>,
        environment: Option<BTreeMap<String, String>>,
        labels: Option<BTreeMap<String, String>>,
        expected_version: Option<MapVersion>,
        #[serde(with = "As::<Since2>")]
        working_directory: Option<String>,
        #[serde(with = "As::<Since2>")]
        set_environment: BTreeMap<String, String>,
        #[serde(with = "As::<Since2>")]
        unset_environment: Vec<String>,
        #[serde(with = "As::<Since3>")]
        replicas: Option<u32>,
        #[serde(with = "As::<crate::Since5<Stored>>")]
        outbound: OutboundUpdate,
    }

    struct Service {
        name: String,
        service_id: ServiceId,
        version: MapVersion,
        generation: Generation,
        epoch: Epoch,
        #[serde(with = "As::<Option<Stored>>")]
        holder: Option<Instance>,
        #[serde(with = "As::<Option<Stored>>")]
        target: Option<Instance>,
        move_id: Option<MoveId>,
        waiting_for: Option<String>,
        failure_count: u32,
        last_failure: Option<String>,
        listen: Vec<ListenUrl>,
        command: Vec<String>,
        labels: BTreeMap<String, String>,
        group: String,
        #[serde(with = "As::<Since2>")]
        working_directory: Option<String>,
        #[serde(with = "As::<Since2>")]
        pending_listen: Vec<ListenUrl>,
        #[serde(with = "As::<Since2>")]
        listen_version: MapVersion,
        #[serde(with = "As::<Since2>")]
        revision: u32,
        #[serde(with = "As::<Since2>")]
        pending_revision: Option<u32>,
        #[serde(with = "As::<Since2>")]
        is_on_trial: bool,
        #[serde(with = "As::<Since3>")]
        is_hung: bool,
        #[serde(with = "As::<Since3>")]
        replica_count: u32,
        #[serde(with = "As::<Since3<Vec<Stored>>>")]
        replicas: Vec<Replica>,
        #[serde(with = "As::<Since3>")]
        unprotected_reason: Option<String>,
        #[serde(with = "As::<Since3>")]
        replica_refusal: Option<String>,
        #[serde(with = "As::<Since3>")]
        failover_count: u32,
        #[serde(with = "As::<Since3>")]
        is_pending_revision_failed: bool,
        #[serde(with = "As::<crate::Since5>")]
        move_refusal: Option<String>,
        #[serde(with = "As::<crate::Since5<Stored>>")]
        outbound: OutboundSettings,
    }

    struct Instance {
        instance_id: InstanceId,
        host: String,
        private_address: SocketAddr,
        pid: Option<u32>,
    }

    enum Directive {
        Run,
        Retire,
        Stop,
    }

    struct AssignedAddress {
        epoch: Epoch,
        address: SocketAddr,
        #[serde(with = "As::<Stored>")]
        state: AddressState,
    }

    enum AddressState {
        Adding,
        Assigned,
        Removing,
    }

    struct Launch {
        service_name: String,
        service_id: ServiceId,
        host: String,
        generation: Generation,
        #[serde(with = "As::<Stored>")]
        placement: Placement,
        is_move_target: bool,
        #[serde(with = "As::<Stored>")]
        roster: GatewayRoster,
        #[serde(with = "As::<Since3>")]
        is_replica: bool,
        #[serde(with = "As::<Since5<Option<Stored>>>")]
        adapter: Option<AdapterProgram>,
    }

    struct AdapterProgram {
        allows_rollouts: bool,
        hello: String,
    }
}
