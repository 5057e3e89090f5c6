//! Placement and rebalancing by measured load. `--no-capture` shows the figures.

use std::collections::BTreeMap;

use splice_api::*;
use splice_map::{Command, SchedulerConfig};

use crate::fleet::*;

const HOST_COUNT: usize = 20;
const SERVICE_COUNT: usize = 140;
/// The tolerance of rebalancing, and the noise of the measurements.
const MAX_IMBALANCE: f64 = 1.25 * 1.1;

/// Returns the packets a second and the milliseconds of CPU a second of a service. One in 12 is a
/// game with 5 times the packets, and one in 11 needs 5 times the CPU.
fn get_load(name: &str) -> [u64; 2] {
    let index: u64 = name[1..].parse().unwrap();
    let get_factor = |period| (if index.is_multiple_of(period) { 5 } else { 1 }) * (6 + index % 7);
    [get_factor(12) * 300, get_factor(11) * 10]
}

/// Places the services before they have any load, and then lets the leader measure it.
fn create_loaded_fleet(rebalance_delay_ms: u64) -> Fleet {
    let config = SchedulerConfig { rebalance_delay_ms, ..SchedulerConfig::default() };
    let mut fleet = Fleet::with_hosts(HOST_COUNT, config);
    fleet.program_digest = Some(1);
    fleet.create_services(SERVICE_COUNT, None);
    run_loaded(&mut fleet, 12, 1);
    assert!(measure_imbalance(&fleet) > 1.5);
    fleet
}

/// Runs for `duration_s` with each load divided by `divisor`, and up to 10% of noise.
fn run_loaded(fleet: &mut Fleet, duration_s: u64, divisor: u64) {
    run_with_loads(fleet, duration_s, |service, now_ms| {
        let percent = 90 + (service.service_id.0 as u64 % 21 + now_ms / 7_000) % 21;
        get_load(&service.name).map(|load| load * percent / 100 / divisor)
    });
}

/// Reports the packets and the milliseconds of CPU that `measure_load` returns for each second.
fn run_with_loads(
    fleet: &mut Fleet,
    duration_s: u64,
    measure_load: impl Fn(&Service, u64) -> [u64; 2],
) {
    for _ in 0..duration_s {
        let mut services = Vec::new();
        for service in fleet.map.list_services() {
            let [packet_count, cpu_ms] = measure_load(&service, fleet.now_ms);
            let Service { service_id, holder, .. } = service;
            let Some(Instance { instance_id, host, .. }) = holder else { continue };
            services.push(ServiceTraffic {
                service_id,
                connection_count: 1,
                arrival_count: 0,
                message_count: 0,
                packet_count,
            });
            let instances = vec![InstanceUsage { instance_id, cpu_ms }];
            let report = AgentLoadReport { interval_ms: 1_000, instances };
            fleet.scheduler.record_agent_load(&fleet.map, &host, &report);
        }
        let report = GatewayLoadReport { interval_ms: 1_000, services };
        fleet.scheduler.record_gateway_load("g0", &report, fleet.now_ms);
        fleet.run_for(1_000);
    }
}

/// Returns the busiest host over the mean, by the worse of packets and CPU.
fn measure_imbalance(fleet: &Fleet) -> f64 {
    let [packets, cpu] = [0, 1].map(|resource| {
        let mut loads = BTreeMap::<_, u64>::new();
        for service in fleet.map.list_services() {
            *loads.entry(service.holder.unwrap().host).or_default() +=
                get_load(&service.name)[resource];
        }
        (loads.values().max().unwrap() * HOST_COUNT as u64) as f64
            / loads.values().sum::<u64>() as f64
    });
    println!(
        "busiest host: {packets:.2} in packets, {cpu:.2} in CPU, after {} moves",
        count_moves(fleet)
    );
    packets.max(cpu)
}

fn count_moves(fleet: &Fleet) -> u64 {
    fleet.map.list_services().iter().map(|service| service.epoch.0 - 1).sum()
}

#[test]
fn reshuffle_places_services_by_their_load() {
    let [by_count, by_load] = [u64::MAX, 1].map(|divisor| {
        let mut fleet = create_loaded_fleet(0);
        fleet.replace_leader();
        run_loaded(&mut fleet, 11, divisor);
        let run_reshuffle = |_| {
            fleet.start_operation(Command::Reshuffle(ReshuffleRequest::default()));
            run_loaded(&mut fleet, 7, divisor);
            measure_imbalance(&fleet)
        };
        (0..5).map(run_reshuffle).sum::<f64>() / 5.0
    });
    assert!(by_load < 0.85 * by_count, "{by_load} and {by_count}");
}

#[test]
fn burst_of_new_services_does_not_go_to_one_host() {
    let mut fleet = create_loaded_fleet(0);
    fleet.register_host("empty", "10.200.0.0/16:7000").unwrap();
    for index in 1_000..1_040 {
        let spec = build_spec(&format!("s{index}"), &format!("tcp://0.0.0.0:{index}"));
        fleet.apply(Command::CreateService(spec)).unwrap();
    }
    fleet.run_until_idle();
    let count = fleet.list_instances().iter().filter(|(host, _)| host == "empty").count();
    assert!((6..=11).contains(&count), "{count}");
}

#[test]
fn rebalancing_keeps_the_running_revision_and_then_stops() {
    let mut fleet = create_loaded_fleet(20_000);
    fleet.set_command(0..SERVICE_COUNT, "untried");
    assert_eq!(count_moves(&fleet), 0);
    run_loaded(&mut fleet, 50, 1);
    assert!(measure_imbalance(&fleet) <= MAX_IMBALANCE);
    assert_eq!((fleet.count_holders("untried"), fleet.count_takeovers()), (0, 0));

    // The noise has a period of 147 s, so some hosts reach their peak only now.
    run_loaded(&mut fleet, 150, 1);
    assert!(measure_imbalance(&fleet) <= 1.25 && count_moves(&fleet) <= SERVICE_COUNT as u64 / 10);
    assert_no_further_move(&mut fleet, |fleet| run_loaded(fleet, 150, 1));
}

#[test]
fn constant_loads_need_one_rebalancing_operation() {
    let mut fleet = create_loaded_fleet(20_000);
    let run_round =
        |fleet: &mut Fleet| run_with_loads(fleet, 35, |service, _| get_load(&service.name));
    fleet.replace_leader();
    run_round(&mut fleet);
    assert!(measure_imbalance(&fleet) <= 1.25);
    assert_no_further_move(&mut fleet, run_round);
}

/// Calls `run_period` several times, each after every cooldown has ended.
fn assert_no_further_move(fleet: &mut Fleet, run_period: impl Fn(&mut Fleet)) {
    let move_count = count_moves(fleet);
    for _ in 0..3 {
        fleet.now_ms += 3_600_000;
        fleet.replace_leader();
        run_period(fleet);
        assert_eq!(count_moves(fleet), move_count);
    }
}

#[test]
fn short_peaks_on_different_hosts_cause_no_rebalancing() {
    let config = SchedulerConfig { rebalance_delay_ms: 30_000, ..SchedulerConfig::default() };
    let mut fleet = Fleet::with_hosts(6, config);
    fleet.create_services(36, None);
    run_with_loads(&mut fleet, 120, |service, now_ms| {
        let busy_host = format!("h{}", now_ms / 10_000 % 6);
        let is_busy = service.holder.as_ref().is_some_and(|holder| holder.host == busy_host);
        [if is_busy { 10_000 } else { 4_000 }, 0]
    });
    assert_eq!(count_moves(&fleet), 0);
}

#[test]
fn rebalancing_that_loses_a_service_halts_until_a_reshuffle_succeeds() {
    // The later exit follows the end of the operation.
    for exit_delay_s in [0, 15] {
        let mut fleet = create_loaded_fleet(20_000);
        while count_moves(&fleet) == 0 {
            assert!(fleet.now_ms < 120_000, "rebalancing did not start");
            run_loaded(&mut fleet, 1, 1);
        }
        run_loaded(&mut fleet, exit_delay_s, 1);
        let moved = fleet.map.list_services().into_iter().find(|service| service.epoch.0 > 1);
        fleet.report_exit(moved.unwrap().holder.unwrap().instance_id);
        fleet.run_until_idle();

        assert_eq!(count_moves_during_overload(&mut fleet), 0, "exit after {exit_delay_s} s");
        fleet.run_operation(Command::Reshuffle(ReshuffleRequest::default()), |_| false);
        assert!(count_moves_during_overload(&mut fleet) > 0);
    }
}

/// Lets a new leader see that only the services on one host have traffic.
fn count_moves_during_overload(fleet: &mut Fleet) -> u64 {
    let previous_count = count_moves(fleet);
    fleet.replace_leader();
    run_with_loads(fleet, 30, |service, _| {
        let is_busy = service.holder.as_ref().is_some_and(|holder| holder.host == "h0");
        [if is_busy { 10_000 } else { 0 }, 0]
    });
    count_moves(fleet) - previous_count
}

#[test]
fn rebalancing_moves_nothing_if_that_is_needless_or_unsafe() {
    type Preparation = fn(&mut Fleet);
    let preparations: [(u64, Preparation); 5] = [
        (10, |_| {}),
        (1, |fleet| fleet.silence_nodes(&["g1"])),
        (1, |fleet| fleet.program_digest = Some(2)),
        (1, |fleet| {
            for (_, instance) in fleet.list_instances() {
                fleet.report(
                    instance.instance_id,
                    InstanceReport::RefusesMoves { reason: "stateless proxy".into() },
                );
            }
        }),
        (1, |fleet| {
            for (host, instance) in fleet.list_instances() {
                fleet.request_move(MoveRequest {
                    to: Some(host),
                    ..build_move(&instance.service_name)
                });
            }
            fleet.run_until_idle();
        }),
    ];
    for (index, (divisor, prepare_fleet)) in preparations.into_iter().enumerate() {
        let mut fleet = create_loaded_fleet(30_000);
        prepare_fleet(&mut fleet);
        let move_count = count_moves(&fleet);
        run_loaded(&mut fleet, 30, divisor);
        assert_eq!(count_moves(&fleet), move_count, "case {index}");
    }
}

#[test]
fn departures_of_a_machine_are_evenly_spaced() {
    let mut fleet = Fleet::with_hosts(HOST_COUNT, SchedulerConfig::default());
    for index in 0..HOST_COUNT as u64 {
        let origin = Some(AgentOrigin { machine_id: 1 + index / 2, lock_id: index });
        let registration =
            HostRegistration { origin, ..build_registration(&format!("10.{index}.0.0/16:7000")) };
        fleet.apply(Command::RegisterHost { name: format!("h{index}"), registration }).unwrap();
    }
    fleet.create_services(60, None);
    let plan = fleet.start_operation(Command::Reshuffle(ReshuffleRequest::default()));
    fleet.run_until_idle();
    let mut departures = Vec::from_iter(plan.moves.iter().map(|planned| {
        let status = fleet.get_move(planned.move_id.unwrap());
        (
            status.source.unwrap().host[1..].parse::<u64>().unwrap() / 2,
            status.admitted_at_ms.unwrap(),
        )
    }));
    departures.sort_unstable();
    // Each machine has 6 departures in 3 s.
    for pair in departures.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        assert!(pair[1].1 - pair[0].1 >= 400, "{pair:?}");
    }
}
