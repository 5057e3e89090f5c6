//! The nodes of a lost control cluster, which answer a restore as real ones do.

use std::collections::BTreeMap;

use splice_api::*;
use splice_map::{Command, RecoveryStep, RouteMap};
use splice_proto::id::MapVersion;

use crate::fleet::*;

pub struct LostCluster {
    pub services: Vec<Service>,
    pub version: MapVersion,
    /// By name, each node's registration and inventory.
    nodes: BTreeMap<String, (Command, RecoveryStep)>,
    /// The inventory of each instance, with its host.
    answers: Vec<(String, RecoveryStep)>,
}

impl LostCluster {
    /// Replaces the map by an empty one, which starts to restore `backup`.
    pub fn start_restore(fleet: &mut Fleet, backup: &[u8]) -> Self {
        let (services, version) = (fleet.map.list_services(), fleet.map.version());
        let mut lost = Self { services, version, nodes: BTreeMap::new(), answers: Vec::new() };
        let Status { hosts, gateways, .. } = fleet.get_status();
        for Gateway { name, group, .. } in gateways {
            let view = unwrap_snapshot(fleet.map.watch_gateway(&name, None));
            let inventory = GatewayInventory::from_view(version, view);
            let answer = RecoveryStep::RecordGatewayInventory { name: name.clone(), inventory };
            lost.nodes.insert(name.clone(), (build_gateway_registration(&name, &group), answer));
        }
        hosts.into_iter().for_each(|host| lost.add_host(fleet, host));
        fleet.map = RouteMap::default();
        fleet.now_ms += 1_000;
        fleet.replace_leader();
        fleet.apply(Command::Restore { backup: backup.to_vec() }).unwrap();
        lost
    }

    fn add_host(&mut self, fleet: &Fleet, Host { name, pool, .. }: Host) {
        let view = unwrap_snapshot(fleet.map.watch_agent(&name, None));
        let mut inventory =
            AgentInventory { revocations: view.revocations.unwrap(), ..Default::default() };
        for instance in view.instances {
            let AgentInstance { instance_id, service_id, pid, program_digest, .. } = instance;
            let is_ending = instance.directive != Directive::Run;
            inventory.instances.push(InventoryInstance {
                instance_id,
                pid,
                command: instance.command,
                environment: instance.environment,
                working_directory: instance.working_directory,
                is_live: Some(!is_ending),
                service_id: Some(service_id),
                epoch: instance.addresses.iter().map(|it| it.epoch).min(),
                program_digest,
            });
            let InstanceView { route, is_replicated, .. } = fleet.get_instance_view(instance_id);
            let (service_name, host) = (instance.service_name, name.clone());
            let inventory =
                InstanceInventory { service_name, host, route, is_ending, is_replicated };
            let answer =
                RecoveryStep::RecordInstanceInventory { service_id, instance_id, inventory };
            self.answers.push((name.clone(), answer));
        }
        let registration = build_registration(&pool.to_string());
        let answer = RecoveryStep::RecordAgentInventory { host: name.clone(), inventory };
        self.nodes.insert(name.clone(), (Command::RegisterHost { name, registration }, answer));
    }

    /// Removes from the inventories what nodes of release 0.3.0 do not send.
    pub fn downgrade_nodes(&mut self) {
        let version = splice_map::FormatVersion::V3;
        for (_, answer) in self.nodes.values_mut() {
            *answer = version.decode_value(&version.encode_value(answer)).unwrap();
        }
    }

    /// Runs for `duration_ms`. `Fleet::silent_nodes` send nothing, nor do the instances on
    /// `partitioned_hosts`.
    pub fn run_for(&self, fleet: &mut Fleet, duration_ms: u64, partitioned_hosts: &[&str]) {
        for _ in 0..duration_ms / TICK_MS {
            self.answer_as_nodes(fleet);
            for (host, answer) in &self.answers {
                if let &RecoveryStep::RecordInstanceInventory { instance_id, .. } = answer
                    && !partitioned_hosts.contains(&host.as_str())
                    && fleet.map.needs_instance_inventory(instance_id)
                {
                    fleet.apply(answer.clone().into()).unwrap();
                }
            }
            fleet.tick();
            for Service { holder, epoch, .. } in &self.services {
                if let Some(Instance { instance_id, host, .. }) = holder
                    && !partitioned_hosts.contains(&host.as_str())
                    && let Ok(WatchEvent::Snapshot { view, .. }) =
                        fleet.map.watch_instance(*instance_id, None)
                    && view.activity_query.is_some()
                {
                    fleet.report(*instance_id, InstanceReport::Active { epoch: *epoch });
                }
            }
        }
    }

    fn answer_as_nodes(&self, fleet: &mut Fleet) {
        let since = Some(self.version);
        for (name, (registration, answer)) in &self.nodes {
            let error = match registration {
                _ if fleet.silent_nodes.contains(name) => continue,
                Command::RegisterHost { .. } => fleet.map.watch_agent(name, since).err(),
                _ => fleet.map.watch_gateway(name, since).err(),
            };
            let command = match error.map(|error| error.code) {
                Some(ErrorCode::NotFound) => registration.clone(),
                Some(ErrorCode::Conflict) => answer.clone().into(),
                _ => continue,
            };
            fleet.apply(command).unwrap();
        }
    }

    /// Asserts that each service has the holder and the settings that it had at the loss.
    #[track_caller]
    pub fn assert_adopted(&self, fleet: &Fleet) {
        let describe_service = |it: Service| {
            let settings = (it.listen, it.replica_count, it.pending_revision.is_some());
            (it.name, it.holder.map(|it| it.instance_id), it.generation, it.command, settings)
        };
        for expected in &self.services {
            let adopted = fleet.get_service(&expected.name);
            assert_eq!(describe_service(adopted), describe_service(expected.clone()));
        }
        assert!(fleet.map.version() > self.version);
    }
}

pub fn build_gateway_registration(name: &str, group: &str) -> Command {
    let group = Some(group.to_owned());
    let registration = GatewayRegistration { group, lock_id: Some(0), ..Default::default() };
    Command::RegisterGateway { name: name.to_owned(), registration }
}
