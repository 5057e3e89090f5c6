//! Changes a cluster at random around a backup, and restores it while random nodes are late.

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use splice_api::*;
use splice_map::Command;

use crate::{fleet::*, lost_cluster::*, rollouts::build_rollout};

fn update_service(fleet: &mut Fleet, name: &str, update: ServiceUpdate) {
    fleet.apply(Command::UpdateService { name: name.to_owned(), update }).unwrap();
}

/// `index` makes the names, ports and pools of the change unique.
fn apply_random_change(fleet: &mut Fleet, random: &mut ChaCha8Rng, index: u32) {
    let (services, Status { hosts, gateways, .. }) =
        (fleet.map.list_services(), fleet.get_status());
    let [service, other] = [(); 2].map(|()| services.choose(random).unwrap());
    let (host, gateway) = (hosts.choose(random).unwrap(), gateways.choose(random).unwrap());
    let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{index}"));
    let pool = format!("10.{index}.0.0/16:7000");
    let command = match random.random_range(0..12) {
        0 => Command::RequestMove(build_move(&service.name)),
        1 if services.len() > 1 => build_deletion(&service.name),
        2 | 3 => {
            let command = Some(vec![format!("server-{index}")]);
            update_service(fleet, &service.name, ServiceUpdate { command, ..Default::default() });
            fleet.run_operation(build_rollout(), |_| false);
            return;
        }
        4 => {
            fleet.register_host(&format!("h{index}"), &pool).unwrap();
            Command::CreateService(ServiceSpec { host: Some(format!("h{index}")), ..spec })
        }
        5 => {
            let name = format!("g{index}");
            fleet.apply(build_gateway_registration(&name, &name)).unwrap();
            Command::CreateService(ServiceSpec { group: Some(name), ..spec })
        }
        6 => {
            let request = EvacuateRequest::default();
            fleet.apply(Command::Evacuate { host: host.name.clone(), request }).unwrap();
            fleet.run_until_idle();
            fleet.register_host(&host.name, &pool).unwrap();
            fleet
                .apply(Command::CordonHost { name: host.name.clone(), is_cordoned: false })
                .unwrap();
            Command::CreateService(ServiceSpec { host: Some(host.name.clone()), ..spec })
        }
        7 => {
            let (name, is_draining) = (gateway.name.clone(), !gateway.is_draining);
            Command::DrainGateway { name, is_draining, close_over_ms: is_draining.then_some(1) }
        }
        8 => Command::CordonHost { name: "h0".into(), is_cordoned: !hosts[0].is_cordoned },
        9 if service.name != other.name => {
            for (name, listen) in [
                (&service.name, &spec.listen),
                (&other.name, &service.listen),
                (&service.name, &other.listen),
            ] {
                let listen = Some(listen.clone());
                update_service(fleet, name, ServiceUpdate { listen, ..Default::default() });
            }
            return;
        }
        10 => build_gateway_registration("g0", DEFAULT_GROUP),
        _ => Command::RequestMove(build_readdress(&service.name)),
    };
    fleet.apply(command).unwrap();
    fleet.run_until_idle();
}

fn describe_nodes(fleet: &Fleet) -> Vec<String> {
    let Status { hosts, gateways, .. } = fleet.get_status();
    let hosts = hosts.iter().map(|it| format!("{} {} {}", it.name, it.pool, it.is_cordoned));
    let gateways = gateways.iter().map(|it| format!("{} {} {}", it.name, it.group, it.is_draining));
    hosts.chain(gateways).collect()
}

#[test]
fn restore_keeps_what_has_changed_since_the_backup_whichever_nodes_are_late() {
    for seed in 0..150 {
        println!("seed {seed}");
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut fleet = Fleet::with_programs(3, None);
        (10..16).for_each(|index| apply_random_change(&mut fleet, random, index));
        let backup = fleet.map.encode_snapshot();
        (16..24).for_each(|index| apply_random_change(&mut fleet, random, index));
        let (nodes, Status { hosts, gateways, .. }) = (describe_nodes(&fleet), fleet.get_status());
        // Every holder keeps serving its clients.
        let services = fleet.map.list_services();
        let names: Vec<_> = services.iter().map(|it| it.name.as_str()).collect();
        gateways.iter().for_each(|it| fleet.report_reachability(&it.name, &names, &[]));

        let mut lost = LostCluster::start_restore(&mut fleet, &backup);
        let node_names =
            hosts.iter().map(|it| &*it.name).chain(gateways.iter().map(|it| &*it.name));
        let mut late_nodes: Vec<_> = node_names.filter(|_| random.random_bool(0.3)).collect();
        fleet.silence_nodes(&late_nodes);
        // With nodes of release 0.3.0, only its instances show that a newer gateway group exists.
        let has_old_nodes = random.random_bool(0.3);
        late_nodes.retain(|_| !has_old_nodes && random.random_bool(0.5));
        if has_old_nodes {
            lost.downgrade_nodes();
        }
        let delay_ms = if has_old_nodes || random.random() { 5_000 } else { 20_000 };
        lost.run_for(&mut fleet, delay_ms, &late_nodes);
        fleet.silence_nodes(&[]);
        lost.run_for(&mut fleet, 500, &[]);

        lost.assert_adopted(&fleet);
        // They report neither drains nor cordons.
        if !has_old_nodes {
            assert_eq!(describe_nodes(&fleet), nodes);
        }
        for Service { name, command, .. } in services {
            assert_eq!(fleet.run_move(build_move(&name)).outcome, Some(MoveOutcome::Completed));
            assert_eq!(fleet.list_holders(|it| it.service_name == name)[0].command, command);
        }
    }
}
