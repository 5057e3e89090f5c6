//! Checks P7 against the faults that are really in force, of which the scheduler knows nothing.

use std::collections::BTreeMap;

use splice_api::Service;
use splice_map::{Command, Decision, ReplicaStep};
use splice_proto::id::InstanceId;

use crate::{fault::Health, instance::Instance, world::World};

/// The time within which a path without a fault carries a dial, an answer and a heartbeat.
const DELIVERY_TIME_MS: u64 = 2_000;

/// A process's connectivity.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Path {
    AgentToControl(String),
    GatewayToControl(String),
    InstanceToControl(InstanceId),
    /// From the holder in the map or an active target, through the gateway with this index, to control.
    HolderToWitness(InstanceId, usize),
}

/// The latest period in which a path had no fault.
#[derive(Default, Clone, Copy)]
struct Uptime {
    start_ms: u64,
    end_ms: u64,
    /// The end of the period before.
    previous_end_ms: u64,
    /// A time after which the path has certainly carried a message.
    delivered_after_ms: u64,
}

#[derive(Default)]
pub struct LossOracle {
    uptimes: BTreeMap<Path, Uptime>,
    observed_at_ms: u64,
}

impl World {
    /// Records which paths work in this step.
    pub fn observe_paths(&mut self) {
        let now_ms = self.environment.now_ms;
        let previous_ms = std::mem::replace(&mut self.loss_oracle.observed_at_ms, now_ms);
        for path in self.list_working_paths() {
            let uptime = self.loss_oracle.uptimes.entry(path).or_default();
            if uptime.end_ms < previous_ms {
                (uptime.start_ms, uptime.previous_end_ms) = (now_ms, uptime.end_ms);
            }
            uptime.end_ms = now_ms;
            if now_ms - uptime.start_ms >= DELIVERY_TIME_MS {
                uptime.delivered_after_ms = now_ms - DELIVERY_TIME_MS;
            }
        }
    }

    /// Panics if `command` gives up a live holder without every condition of P7.
    pub fn check_decision(&mut self, command: &Command) {
        let Command::Schedule(decision) = command else { return };
        let (service_id, promotion) = match decision {
            Decision::DeclareHolderLost { service_id, .. }
            | Decision::ExpireQuery { service_id, .. }
            | Decision::Replicate { service_id, step: ReplicaStep::DeclareBothLost { .. } } => {
                (service_id, None)
            }
            Decision::Replicate {
                service_id,
                step: step @ (ReplicaStep::Promote { .. } | ReplicaStep::ExpireQuery { .. }),
            } => (service_id, Some(step)),
            _ => return,
        };
        let services = self.environment.control.map.list_services();
        let Some(service) = services.iter().find(|it| it.service_id == *service_id) else { return };
        if let Decision::Replicate { step: ReplicaStep::DeclareBothLost { .. }, .. } = decision {
            self.check_silence(|path| {
                matches!(path, Path::InstanceToControl(id) if service.replicas[0].instance_id == *id)
            });
            self.environment.count_event("losses of both copies");
        }
        let epoch = self.environment.checker.active_epochs.get(&(*service_id, service.generation));
        let is_holder = |instance: &&Instance| {
            instance.launch.service_id == *service_id
                && Some(&instance.launch.placement.epoch) == epoch
        };
        if let Some(holder) = self.instances.values().find(is_holder) {
            let holder_id = holder.launch.placement.instance_id;
            if let Some(ReplicaStep::ExpireQuery { .. }) = promotion {
                return self.check_expired_query(service, holder_id);
            }
            self.check_silence(|path| {
                matches!(path, Path::InstanceToControl(id) | Path::HolderToWitness(id, _) if *id == holder_id)
            });
            self.check_outage(holder);
            if promotion.is_some() {
                self.check_replica(service);
            } else {
                self.check_replacement(holder);
                self.environment.count_event("fences of a live holder");
            }
        }
    }

    /// A holder that reaches control loses a query to its replica only if no gateway hears it.
    fn check_expired_query(&mut self, service: &Service, holder_id: InstanceId) {
        self.check_replica(service);
        let control = self.get_uptime(&Path::InstanceToControl(holder_id));
        if control.delivered_after_ms + DELIVERY_TIME_MS == self.environment.now_ms {
            self.check_silence(
                |path| matches!(path, Path::HolderToWitness(id, _) if *id == holder_id),
            );
            self.environment.count_event("failovers of a holder that reaches control");
        }
    }

    fn list_working_paths(&self) -> Vec<Path> {
        let (control, now_ms) = (&self.environment.control, self.environment.now_ms);
        let has_control = |health: &Health| {
            health.paused_until_ms.max(health.control_cut_until_ms).max(control.no_quorum_until_ms)
                <= now_ms
        };
        let has_links = |health: &Health| {
            health.paused_until_ms.max(health.data_cut_until_ms).max(health.gateway_cut_until_ms)
                <= now_ms
        };
        let agents = self.agents.iter().filter(|agent| has_control(&agent.health));
        let mut paths: Vec<_> =
            agents.map(|agent| Path::AgentToControl(agent.host.clone())).collect();
        let instances = self.instances.iter().filter(|(_, instance)| has_control(&instance.health));
        paths.extend(instances.map(|(id, _)| Path::InstanceToControl(*id)));
        let holder_ids: Vec<_> = (self.instances.iter())
            .filter(|(id, instance)| {
                has_links(&instance.health) && (control.is_holder(**id) || self.is_active(instance))
            })
            .map(|(id, _)| *id)
            .collect();
        for (index, gateway) in self.gateways.iter().enumerate() {
            if has_control(&gateway.health) {
                paths.push(Path::GatewayToControl(format!("gateway{index}")));
                let (name, partition) = (format!("gateway{index}"), &self.environment.partition);
                let linked_ids = holder_ids.iter().filter(|id| {
                    let host = &self.instances[id].launch.host;
                    has_links(&gateway.health)
                        && !partition.is_path_cut(host, &name)
                        && !partition.is_path_cut(&name, host)
                });
                paths.extend(linked_ids.map(|id| Path::HolderToWitness(*id, index)));
            }
        }
        paths
    }

    fn is_active(&self, Instance { launch, .. }: &Instance) -> bool {
        let epoch =
            self.environment.checker.active_epochs.get(&(launch.service_id, launch.generation));
        epoch == Some(&launch.placement.epoch)
    }

    fn get_uptime(&self, path: &Path) -> Uptime {
        self.loss_oracle.uptimes.get(path).copied().unwrap_or_default()
    }

    fn check_silence(&self, is_holder_path: impl Fn(&Path) -> bool) {
        let (config, now_ms) = (&self.environment.control.config, self.environment.now_ms);
        for (path, uptime) in &self.loss_oracle.uptimes {
            if is_holder_path(path) {
                let is_silent = now_ms - uptime.delivered_after_ms >= config.holder_timeout_ms;
                assert!(is_silent, "P7: the holder was heard within its timeout, on {path:?}");
            }
        }
    }

    fn is_live(&self, path: Path) -> bool {
        let silence_ms = self.environment.now_ms - self.get_uptime(&path).end_ms;
        silence_ms <= self.environment.control.config.node_timeout_ms
    }

    /// A promotion fences nothing, and its replacement is the replica.
    fn check_replica(&self, service: &Service) {
        let is_live = service.replicas.iter().any(|replica| {
            self.is_live(Path::InstanceToControl(replica.instance_id))
                || self.is_live(Path::AgentToControl(replica.host.clone()))
        });
        assert!(is_live, "P7: a silent replica cannot replace the holder");
    }

    fn check_replacement(&self, holder: &Instance) {
        let (control, now_ms) = (&self.environment.control, self.environment.now_ms);
        // An active target may be cut off alone, on a host that can start its replacement.
        let is_target = !control.is_holder(holder.launch.placement.instance_id);
        let mut others =
            self.agents.iter().filter(|agent| is_target || agent.host != holder.launch.host);
        let has_host = others.any(|agent| self.is_live(Path::AgentToControl(agent.host.clone())));
        assert!(has_host, "P7: no host can start a replacement");
        for gateway in control.scheduler.list_gateways(&control.map, now_ms) {
            let can_confirm = self.is_live(Path::GatewayToControl(gateway.name));
            assert!(can_confirm, "P7: a silent gateway cannot confirm the fence");
        }
    }

    /// If another host was cut off with the holder's under the current leader, the outage timeout
    /// must have passed since then, and since that host's return.
    fn check_outage(&self, holder: &Instance) {
        let (control, now_ms) = (&self.environment.control, self.environment.now_ms);
        let get_uptime = |host: &str| self.get_uptime(&Path::AgentToControl(host.to_owned()));
        let has_delivered = |uptime: &Uptime| uptime.end_ms - uptime.start_ms >= DELIVERY_TIME_MS;
        let own = get_uptime(&holder.launch.host);
        if control.no_quorum_until_ms >= own.end_ms || !has_delivered(&own) {
            return;
        }
        let noticed_at_ms = own.end_ms + control.config.node_timeout_ms + DELIVERY_TIME_MS;
        let others = self.agents.iter().filter(|agent| agent.host != holder.launch.host);
        for other in others.map(|agent| get_uptime(&agent.host)).filter(has_delivered) {
            let has_returned =
                other.previous_end_ms == own.end_ms && other.start_ms >= noticed_at_ms;
            if has_returned || (other.end_ms == own.end_ms && now_ms >= noticed_at_ms) {
                let waited_ms = now_ms - other.start_ms.max(own.end_ms);
                let is_due = waited_ms >= control.config.outage_timeout_ms;
                assert!(is_due, "P7: an outage of several hosts was taken for a crash");
            }
        }
    }
}

#[test]
#[should_panic = "the holder was heard within its timeout, on HolderToWitness"]
fn fence_of_an_active_target_that_only_gateways_hear_is_caught() {
    use crate::environment::{Environment, Options};

    let mut world = World::new(Environment::new(0, Options::default()));
    let is_active_target = |world: &World, instance: &Instance| {
        world.is_active(instance)
            && !world.environment.control.is_holder(instance.launch.placement.instance_id)
    };
    let target_id = (0..100_000).find_map(|_| {
        world.request_move();
        world.run_step(3);
        world.instances.iter().find(|(_, it)| is_active_target(&world, it)).map(|(&id, _)| id)
    });
    let target_id = target_id.expect("no target became active before control knew");
    world.instances.values_mut().for_each(|it| it.health.control_cut_until_ms = u64::MAX);
    let end_ms = world.environment.now_ms + 2 * world.environment.control.config.holder_timeout_ms;
    while world.environment.now_ms < end_ms {
        world.run_step(20);
    }
    let target = &world.instances[&target_id];
    assert!(is_active_target(&world, target));
    let (service_id, epoch) = (target.launch.service_id, target.launch.placement.epoch);
    let reason = String::new();
    world.check_decision(&Command::Schedule(Decision::DeclareHolderLost {
        service_id,
        epoch,
        reason,
    }));
}
