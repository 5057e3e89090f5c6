//! Times the state machine and the scheduler alone, without Raft or a network.
//!
//! Usage: `map_benchmark [SERVICE_COUNT]`. The fleet has 3 hosts for 20 services, and one group of
//! 40 gateways for 4,000 services.

use std::time::{Duration, Instant};

use splice_api::*;
use splice_map::{Command, Decision, Proposal, RouteMap, Scheduler, SchedulerConfig};

const SERVICES_PER_GROUP: usize = 4_000;
const GATEWAYS_PER_GROUP: usize = 40;
const PLAN_INTERVAL_MS: u64 = 10;

struct Benchmark {
    map: RouteMap,
    scheduler: Scheduler,
    now_ms: u64,
    apply_time: Duration,
    plan_times: Vec<Duration>,
}

fn main() {
    let argument = std::env::args().nth(1);
    let service_count = argument.map_or(40_000, |text| text.parse().expect("SERVICE_COUNT"));
    let mut benchmark = Benchmark::new(service_count);
    benchmark.run_phase("launch", 100);
    benchmark.run_phase("idle", 100);
    for (name, max_concurrent_moves) in [("reshuffle", None), ("paced reshuffle", Some(1))] {
        let request = ReshuffleRequest { max_concurrent_moves, ..ReshuffleRequest::default() };
        print_duration("reshuffle request", || benchmark.apply(Command::Reshuffle(request)));
        benchmark.run_phase(name, 500);
    }
    let Benchmark { map, scheduler, now_ms, .. } = &benchmark;
    assert_eq!(map.list_operations()[0].completed_count as usize, service_count);
    print_duration("status", || scheduler.get_status(map, *now_ms, String::new(), Vec::new()));
    print_duration("list services", || map.list_services());
    print_duration("list 100 moves", || {
        map.list_moves(&MoveQuery { limit: Some(100), ..MoveQuery::default() })
    });
    print_duration("gateway snapshot", || map.watch_gateway("gateway-0", None).is_ok());
    let snapshot = print_duration("encode snapshot", || map.encode_snapshot());
    print_duration("decode snapshot", || RouteMap::decode_snapshot(&snapshot).ok());
    println!("snapshot size: {} bytes", snapshot.len());
}

impl Benchmark {
    fn new(service_count: usize) -> Self {
        let (map, now_ms, apply_time, plan_times) = Default::default();
        let scheduler = Scheduler::new(SchedulerConfig::default(), 0, 0);
        let mut benchmark = Self { map, scheduler, now_ms, apply_time, plan_times };
        for index in 0..(service_count * 3 / 20).max(2) {
            let pool = format!("10.{}.{}.0/24:7000", index / 256, index % 256).parse().unwrap();
            let registration =
                HostRegistration { pool, max_instances: None, failure_domain: None, origin: None };
            benchmark.apply(Command::RegisterHost { name: format!("host-{index}"), registration });
        }
        for index in 0..service_count.div_ceil(SERVICES_PER_GROUP) * GATEWAYS_PER_GROUP {
            let group = Some(format!("group-{}", index / GATEWAYS_PER_GROUP));
            let registration = GatewayRegistration { group, ..GatewayRegistration::default() };
            benchmark
                .apply(Command::RegisterGateway { name: format!("gateway-{index}"), registration });
        }
        benchmark.run_phase("register nodes", 1);
        for index in 0..service_count {
            benchmark.apply(Command::CreateService(ServiceSpec {
                name: format!("service-{index}"),
                listen: vec![
                    format!("wss://0.0.0.0:443?server_name={index}.test").parse().unwrap(),
                ],
                command: vec!["/usr/bin/server".to_owned()],
                group: Some(format!("group-{}", index / SERVICES_PER_GROUP)),
                ..ServiceSpec::default()
            }));
        }
        benchmark
    }

    /// Plans `plan_count` times. Each launch and move completes before the next plan.
    fn run_phase(&mut self, name: &str, plan_count: usize) {
        for _ in 0..plan_count {
            self.advance_clock();
            let started_at = Instant::now();
            let commands = self.scheduler.plan(&self.map, self.now_ms);
            self.plan_times.push(started_at.elapsed());
            commands.into_iter().for_each(|command| self.execute_decision(command));
        }
        let mut times = std::mem::take(&mut self.plan_times);
        times.sort();
        println!(
            "{name}: apply {:.1?}; {plan_count} plans {:.1?}, median {:.1?}, max {:.1?}",
            std::mem::take(&mut self.apply_time),
            times.iter().sum::<Duration>(),
            times[plan_count / 2],
            times[plan_count - 1],
        );
    }

    fn advance_clock(&mut self) {
        self.now_ms += PLAN_INTERVAL_MS;
        let Self { map, scheduler, now_ms, .. } = self;
        if !now_ms.is_multiple_of(HEARTBEAT_INTERVAL.as_millis() as u64) {
            return;
        }
        for host in scheduler.list_hosts(map, *now_ms) {
            scheduler.record_agent_heartbeat(&host.name, AgentHeartbeat::default(), *now_ms);
        }
        for Gateway { name, incarnation, .. } in scheduler.list_gateways(map, *now_ms) {
            let heartbeat = GatewayHeartbeat { incarnation, ..GatewayHeartbeat::default() };
            scheduler.record_gateway_heartbeat(&name, heartbeat, *now_ms);
        }
    }

    fn execute_decision(&mut self, command: Command) {
        let since = Some(self.map.version());
        self.apply(command.clone());
        let Command::Schedule(decision) = command else { return };
        let (Decision::Launch { host, .. } | Decision::Admit { host, .. }) = &decision else {
            return;
        };
        let Ok(WatchEvent::Delta { view, .. }) = self.map.watch_agent(host, since) else { return };
        let AgentInstance { instance_id, ref addresses, .. } = view.instances[0];
        for report in
            [InstanceReport::Ready { pid: 1 }, InstanceReport::Active { epoch: addresses[0].epoch }]
        {
            self.apply(Command::InstanceReports { instance_id, reports: vec![report] });
        }
        if let Decision::Admit { move_id, .. } = decision {
            let Instance { host, instance_id, .. } =
                self.map.get_move(move_id).unwrap().source.unwrap();
            let reports =
                vec![AgentReport::Exited { instance_id, reason: String::new(), cause: None }];
            self.apply(Command::AgentReports { host, reports });
        }
    }

    fn apply(&mut self, command: Command) {
        let (time_ms, seed, actor) = (self.now_ms, rand::random(), "benchmark".to_owned());
        let proposal = Proposal { time_ms, seed, actor, idempotency_key: None, command };
        let started_at = Instant::now();
        self.map.apply(proposal).reply.unwrap();
        self.apply_time += started_at.elapsed();
    }
}

fn print_duration<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = std::hint::black_box(work());
    println!("{name}: {:.1?}", started_at.elapsed());
    result
}
