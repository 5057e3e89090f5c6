//! Connects clients, the gateway, relays and services. Each relay and service has its own thread,
//! so that it sleeps and wakes as a process would.

use std::{
    net::TcpListener,
    os::fd::{AsRawFd, RawFd},
    sync::Arc,
    thread::JoinHandle,
};

use rand::prelude::*;
use splice_io::Stream;

use crate::{
    Design, Options,
    gateway::{Counters, Gateway, Tunnel, run_gateway},
    generator::Generator,
    host::{run_relay, run_service},
    sockets::{create_client_pair, create_link_pair, create_unix_pair},
    system::{list_allowed_cpus, spawn_thread},
    tls::TlsConfig,
};

pub struct Topology {
    /// Each generator with its CPU.
    pub generators: Vec<(Generator, usize)>,
    pub gateway_thread: JoinHandle<()>,
    pub host_threads: Vec<JoinHandle<()>>,
    /// The gateway's ends of the links, which stay open until the process exits.
    pub link_sockets: Vec<RawFd>,
    pub counters: Arc<Counters>,
}

pub fn start_topology(options: &Options) -> Topology {
    let cpus = list_allowed_cpus();
    assert!(cpus.len() >= 4, "4 CPUs are required, but {} are allowed", cpus.len());
    // The CPU before the gateway's stays idle, because it may be its hyperthread sibling.
    let (generator_cpus, host_cpus) = cpus[..cpus.len() - 2].split_at(cpus.len().div_ceil(6));
    let gateway_cpus = &cpus[cpus.len() - 1..];
    let (tls, listener) = (TlsConfig::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut gateway, host_threads) = start_hosts(options, &tls, &listener, host_cpus);

    let mut rng = SmallRng::seed_from_u64(options.seed);
    let mut client_groups: Vec<_> = generator_cpus.iter().map(|_| Vec::new()).collect();
    for (index, share) in draw_client_shares(options, &mut rng).into_iter().enumerate() {
        let [client, server] = tls.connect_streams(create_client_pair(&listener));
        client_groups[index % generator_cpus.len()].push((client, share));
        gateway.clients.push(server);
    }
    let generators = client_groups.into_iter().map(|group| Generator::new(group, rng.random()));
    let counters = Arc::<Counters>::default();
    Topology {
        generators: generators.zip(generator_cpus.iter().copied()).collect(),
        host_threads,
        link_sockets: gateway.links.iter().map(|link| link.socket().as_raw_fd()).collect(),
        counters: counters.clone(),
        gateway_thread: spawn_thread(gateway_cpus, move || run_gateway(gateway, &counters)),
    }
}

/// Returns a gateway without clients, and the threads of the hosts that it is linked to.
fn start_hosts(
    options: &Options,
    tls: &TlsConfig,
    listener: &TcpListener,
    cpus: &[usize],
) -> (Gateway, Vec<JoinHandle<()>>) {
    let (service_count, services_per_host) =
        (options.services.get(), options.services_per_host.get());
    let services_per_link = (options.design != Design::Direct).then_some(services_per_host);
    let mut gateway = Gateway { services_per_link, ..Gateway::default() };
    let mut threads = Vec::new();
    for first_index in (0..service_count).step_by(services_per_host) {
        let mut service_streams = Vec::new();
        for service_index in (first_index..service_count).take(services_per_host) {
            let mut tunnel = Tunnel::default();
            let [client, server] = match options.design {
                Design::Direct => tls.connect_streams(create_link_pair(listener)),
                Design::Terminating => create_unix_pair().map(Stream::plain),
                Design::Passthrough => {
                    let (session, streams) = tls.connect_detached(create_unix_pair());
                    tunnel.session = Some(session.into());
                    streams
                }
            };
            gateway.tunnels.push(tunnel);
            service_streams.push(client);
            let is_own_client = move |index| index % service_count == service_index;
            threads.push(spawn_thread(cpus, move || run_service(server, is_own_client)));
        }
        let [client, server] = match options.design {
            Design::Direct => {
                gateway.links.append(&mut service_streams);
                continue;
            }
            Design::Terminating => tls.connect_streams(create_link_pair(listener)),
            Design::Passthrough => create_link_pair(listener).map(Stream::plain),
        };
        gateway.links.push(client);
        threads.push(spawn_thread(cpus, move || run_relay(server, service_streams)));
    }
    (gateway, threads)
}

/// Returns each client's share of the traffic. Services follow a Zipf law, on random hosts.
fn draw_client_shares(options: &Options, rng: &mut SmallRng) -> Vec<f64> {
    let mut ranks: Vec<_> = (1..=options.services.get()).collect();
    ranks.shuffle(rng);
    let client_ranks = ranks.iter().cycle().take(options.connections.get());
    let weights = client_ranks.map(|&rank| (rank as f64).powf(-options.zipf));
    let total_weight: f64 = weights.clone().sum();
    weights.map(|weight| weight / total_weight).collect()
}
