//! Compares one link per service with one link per host. See journal/host-links.md.
//!
//! Prints a step at a fixed rate, then the fastest step with a p99 within 10 ms. Each has latencies
//! in ms, frames per link write of the gateway, link packets per echo, and µs of CPU per echo.

mod event_loop;
mod frame;
mod gateway;
mod generator;
mod host;
mod measurement;
mod sockets;
mod system;
mod tls;
mod topology;

use std::{num::NonZeroUsize, time::Duration};

use clap::{Parser, ValueEnum};
use measurement::{find_capacity, measure_step};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Design {
    /// One TLS link per service.
    Direct,
    /// One TLS link per host, which the host's relay terminates.
    Terminating,
    /// One TCP link per host, which carries each service's own TLS records.
    Passthrough,
}

#[derive(Parser)]
struct Options {
    design: Design,
    /// Each service and each relay takes three descriptors.
    #[arg(long, default_value = "1000")]
    services: NonZeroUsize,
    #[arg(long, default_value = "7")]
    services_per_host: NonZeroUsize,
    /// Each client connection takes two descriptors.
    #[arg(long, default_value = "3600")]
    connections: NonZeroUsize,
    /// The service of rank r has a weight of r^-ZIPF.
    #[arg(long, default_value_t = 0.5)]
    zipf: f64,
    /// Messages a second in the fixed step.
    #[arg(long, default_value_t = 20_000.0)]
    fixed_rate: f64,
    #[arg(long, default_value_t = 400)]
    step_ms: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let options = Options::parse();
    let Options { design, services, services_per_host, connections, fixed_rate, .. } = options;
    assert!(connections >= services, "--connections {connections} is below --services {services}");
    let duration = Duration::from_millis(options.step_ms);
    let mut topology = topology::start_topology(&options);
    let _warm_up = measure_step(&mut topology, fixed_rate, duration);
    let fixed_step = measure_step(&mut topology, fixed_rate, 2 * duration);
    let capacity = find_capacity(&mut topology, duration)
        .map_or("no rate met the p99 limit".to_owned(), |step| step.to_string());
    println!("{services}:{services_per_host} {design:?} {fixed_step} | {capacity}");
    // Dropping the clients would reset their connections, which the gateway treats as a failure.
    std::process::exit(0);
}
