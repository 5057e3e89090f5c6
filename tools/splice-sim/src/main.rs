//! Runs the production state machines of gateways, instances and control on a simulated network,
//! under random faults. A seed determines the whole run, and a broken promise is a panic.

mod agent;
mod checker;
mod clients;
mod control;
mod environment;
mod failover;
mod fault;
mod flows;
mod gateway;
mod history;
mod instance;
mod isolated_hosts;
mod loss_oracle;
mod move_faults;
mod network;
mod operations;
mod recalls;
mod replica_readdresses;
mod routes;
#[cfg(test)]
mod slow_network;
mod world;
mod zone_faults;

use std::{
    collections::BTreeMap, num::NonZero, ops::Range, process::ExitCode, sync::Mutex, thread,
};

use clap::Parser;
use environment::{Coverage, Options};

const MAX_FAILURE_COUNT: usize = 20;

/// Deterministic simulation of a Splice cluster under faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[command(flatten)]
    options: Options,
}

fn main() -> ExitCode {
    let Arguments { seed, count, options } = Arguments::parse();
    match run_seeds(seed..seed.saturating_add(count), options) {
        Ok(coverage) => {
            println!("{count} seeds passed: {coverage:#?}");
            ExitCode::SUCCESS
        }
        Err(failures) => {
            failures.iter().for_each(|(seed, message)| println!("seed {seed} failed: {message}"));
            println!("replay one with the same options and --seed SEED --trace");
            ExitCode::FAILURE
        }
    }
}

/// Runs `seeds` on all cores, and returns their summed coverage, or the panic message of each seed
/// that failed. It starts no further seed after `MAX_FAILURE_COUNT` failures.
fn run_seeds(seeds: Range<u64>, options: Options) -> Result<Coverage, BTreeMap<u64, String>> {
    let state = Mutex::new((seeds, Coverage::new(), BTreeMap::new()));
    let lock_state = || state.lock().expect("no thread panics with the lock");
    let take_seed = || {
        let (seeds, _, failures) = &mut *lock_state();
        seeds.next().filter(|_| failures.len() < MAX_FAILURE_COUNT)
    };
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            // A release build aborts at a panic, whose message then names only the thread.
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            let handle = builder.spawn(move || world::run_simulation(seed, options));
            let result = handle.expect("cannot start a thread").join();
            let (_, total, failures) = &mut *lock_state();
            match result {
                Ok(coverage) => {
                    coverage.iter().for_each(|(name, it)| *total.entry(*name).or_default() += it);
                }
                Err(payload) => {
                    let message = (payload.downcast_ref::<String>().map(String::as_str))
                        .or_else(|| payload.downcast_ref::<&str>().copied());
                    failures.insert(seed, message.unwrap_or_default().to_owned());
                }
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, NonZero::get) {
            scope.spawn(run_remaining_seeds);
        }
    });
    let (_, coverage, failures) = state.into_inner().expect("no thread panics with the lock");
    if failures.is_empty() { Ok(coverage) } else { Err(failures) }
}

#[cfg(test)]
mod tests {
    use super::{Options, run_seeds, world::run_simulation};

    #[test]
    fn promises_hold_for_two_thousand_seeds() {
        let coverage = run_seeds(0..2000, Options::default()).expect("seed failed");
        for name in [
            "releases",
            "readdresses",
            "aborts",
            "takeovers",
            "dials to a reused address",
            "faults during a freeze",
            "expired gateway registrations",
            "fences of a live holder",
            "permanent host losses",
            "reclaimed addresses",
            "clean ends",
            "datagrams",
            "upgrades",
            "failed upgrades",
            "upgrades of a worker with shared links",
            "exports during a separation of links",
            "HTTP exchanges",
            "HTTP error statuses",
            "finished QUIC streams",
            "imported QUIC clients",
            "resets",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn each_request_has_one_owner_while_routes_change() {
        let options = Options { has_route_changes: true, ..Options::default() };
        let coverage = run_seeds(0..500, options).expect("seed failed");
        for name in ["deletions", "relayed refusals", "refused stale clients", "releases"] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn loss_of_one_host_costs_a_replicated_service_nothing() {
        let options = Options { has_replicas: true, ..Options::default() };
        let coverage = run_seeds(0..300, options).expect("seed failed");
        for name in [
            "host failures in sync",
            "failovers that undo steps",
            "slow handlers",
            "series of lost segments",
            "hung replicas",
            "blocked holders",
            "repeated crashes",
            "releases",
            "readdresses",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn one_failure_around_a_move_costs_a_replicated_service_nothing() {
        let options = Options { has_replicas: true, has_move_faults: true, ..Options::default() };
        let coverage = run_seeds(0..200, options).expect("seed failed");
        for name in [
            "failed restores",
            "relayed drops",
            "host failures before a grant",
            "host failures during a grant",
            "host failures in a pause",
            "host failures after a release",
            "releases stored by a replica",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn host_that_keeps_only_control_during_a_move_never_keeps_the_service() {
        let options = Options { has_replicas: true, has_move_faults: true, ..Options::default() };
        let options = Options { has_isolated_hosts: true, ..options };
        let coverage = run_seeds(0..150, options).expect("seed failed");
        for name in [
            "host failures before a grant",
            "host failures during a grant",
            "host failures in a pause",
            "host failures after a release",
            "hosts that lose only the gateways",
            "moves without a fault",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn host_failure_during_a_replicas_readdress_costs_no_state() {
        let options = Options { has_replicas: true, has_move_faults: true, ..Options::default() };
        let options = Options { has_replica_readdresses: true, ..options };
        let coverage = run_seeds(0..50, options).expect("seed failed");
        for name in [
            "host failures while a replica has two addresses",
            "host failures after a replica's readdress",
        ] {
            assert!(coverage.get(name) > Some(&10), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn target_that_is_lost_before_it_has_an_effect_costs_no_state() {
        let options = Options { has_recalls: true, ..Options::default() };
        let coverage = run_seeds(0..400, options).expect("seed failed");
        for name in [
            "recalls",
            "recalls that undo steps",
            "recalls from a live target",
            "losses of a target before its activation",
            "takeovers of a lost target",
        ] {
            assert!(coverage.get(name) > Some(&10), "too few {name}: {coverage:?}");
        }
        let coverage = run_seeds(0..30, Options { has_udp: true, ..options }).expect("seed failed");
        assert!(coverage.get("recalls") > Some(&10), "too few recalls: {coverage:?}");
    }

    #[test]
    fn recall_from_a_target_that_had_an_effect_is_caught() {
        let options =
            Options { has_recalls: true, has_forgetful_gateways: true, ..Options::default() };
        let failures = run_seeds(0..150, options).expect_err("no seed failed");
        let is_caught = |message: &String| message.contains("a client has output that");
        assert!(failures.values().any(is_caught), "{failures:?}");
    }

    #[test]
    fn idle_holder_adapts_to_expiries_at_its_replica() {
        run_simulation(7_005_819, Options { has_replicas: true, ..Options::default() });
    }

    #[test]
    fn replica_whose_connection_fails_during_a_query_is_dropped_at_once() {
        run_simulation(3_409_001_930, Options { has_replicas: true, ..Options::default() });
    }

    #[test]
    fn promotion_needs_no_host_for_a_replacement() {
        run_simulation(7_000_584, Options { has_replicas: true, ..Options::default() });
    }

    #[test]
    fn old_gateway_process_leaves_no_frames_at_an_instance() {
        let options = Options { has_operations: true, ..Options::default() };
        for seed in [206_587, 85_001_261, 85_016_618, 85_031_525, 95_015_120] {
            run_simulation(seed, options);
        }
        run_simulation(59, Options { has_route_changes: true, ..options });
    }

    #[test]
    fn rollout_finishes_after_its_services_are_deleted() {
        let options = Options { has_operations: true, ..Options::default() };
        run_simulation(811, Options { has_route_changes: true, ..options });
    }

    #[test]
    fn promises_hold_and_operations_finish_under_faults() {
        let options = Options { has_operations: true, ..Options::default() };
        let coverage = run_seeds(0..300, options).expect("seed failed");
        for name in ["reshuffles", "rollouts", "rollbacks", "releases", "takeovers"] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn udp_flows_lose_no_datagram_and_never_change_their_owner() {
        let options = Options { has_udp: true, ..Options::default() };
        let coverage = run_seeds(0..150, options).expect("seed failed");
        for name in ["UDP replies", "imported flows", "datagrams of former players", "releases"] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
        let coverage =
            run_seeds(0..30, Options { has_replicas: true, ..options }).expect("seed failed");
        assert!(coverage.get("failovers") > Some(&20), "too few failovers: {coverage:?}");
    }

    #[test]
    fn flood_from_one_source_excludes_no_other_client() {
        let options = Options { has_floods: true, ..Options::default() };
        let coverage = run_seeds(0..300, options).expect("seed failed");
        for name in [
            "refused connections",
            "displaced handshakes",
            "handshake timeouts",
            "handshakes beside a flood",
            "releases",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn evacuation_resets_only_the_clients_of_a_crashed_gateway() {
        let options = Options { has_evacuations: true, ..Options::default() };
        let coverage = run_seeds(0..400, options).expect("seed failed");
        for name in [
            "evacuations",
            "evacuated batches",
            "aborted batches",
            "steps of a batch with a paused or cut off gateway",
            "restarts of an idle source",
            "restarts of a source in a batch",
            "restarts of an idle target",
            "restarts of a target after a commit",
            "releases",
            "takeovers",
        ] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
        let coverage =
            run_seeds(0..60, Options { has_replicas: true, ..options }).expect("seed failed");
        for name in ["evacuated batches", "host failures in sync"] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn evacuation_keeps_each_udp_flow_with_its_service() {
        let options = Options { has_evacuations: true, has_udp: true, ..Options::default() };
        let coverage = run_seeds(0..60, options).expect("seed failed");
        for name in ["evacuated players", "aborted batches", "datagrams of former players"] {
            assert!(coverage.get(name) > Some(&20), "too few {name}: {coverage:?}");
        }
    }

    #[test]
    fn target_refuses_a_tunnel_that_is_ahead_of_its_map() {
        run_simulation(2167, Options { has_evacuations: true, ..Options::default() });
    }

    #[test]
    fn seed_determines_the_run() {
        for seed in 0..20 {
            assert_eq!(
                run_simulation(seed, Options::default()),
                run_simulation(seed, Options::default())
            );
        }
    }
}
