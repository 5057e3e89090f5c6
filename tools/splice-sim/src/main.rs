//! Runs the production state machines of gateways, instances and control on a simulated network,
//! under random faults. A seed determines the whole run, and a broken promise is a panic.

mod agent;
mod checker;
mod clients;
mod control;
mod environment;
mod failover;
mod fault;
mod gateway;
mod history;
mod instance;
mod loss_oracle;
mod network;
mod operations;
mod routes;
mod world;

use std::{num::NonZero, ops::Range, panic::catch_unwind, process::ExitCode, sync::Mutex, thread};

use clap::Parser;
use environment::{Coverage, Options};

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
        Err(seed) => {
            println!(
                "seed {seed} failed; replay it with the same options and --seed {seed} --trace"
            );
            ExitCode::FAILURE
        }
    }
}

/// Runs `seeds` on all cores, and returns their summed coverage or a seed that failed.
fn run_seeds(seeds: Range<u64>, options: Options) -> Result<Coverage, u64> {
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
    let total = Mutex::new(Ok(Coverage::new()));
    let run_share = |thread_index| {
        for seed in seeds.clone().skip(thread_index).step_by(thread_count) {
            let result = catch_unwind(|| world::run_simulation(seed, options));
            match (&mut *total.lock().expect("no thread panics with the lock"), result) {
                (Ok(total), Ok(coverage)) => {
                    coverage
                        .iter()
                        .for_each(|(name, count)| *total.entry(name).or_default() += count);
                }
                (total @ Ok(_), Err(_)) => return *total = Err(seed),
                (Err(_), _) => return,
            }
        }
    };
    thread::scope(|scope| {
        for thread_index in 0..thread_count {
            scope.spawn(move || run_share(thread_index));
        }
    });
    total.into_inner().expect("no thread panics with the lock")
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
            "HTTP exchanges",
            "HTTP error statuses",
            "finished QUIC streams",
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
    fn idle_holder_adapts_to_expiries_at_its_replica() {
        run_simulation(7_005_819, Options { has_replicas: true, ..Options::default() });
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
    fn seed_determines_the_run() {
        for seed in 0..20 {
            assert_eq!(
                run_simulation(seed, Options::default()),
                run_simulation(seed, Options::default())
            );
        }
    }
}
