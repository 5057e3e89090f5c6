//! The limits on flows, on a fake clock. No holder answers, so every datagram is queued.

use std::{collections::BTreeMap, net::Ipv4Addr};

use splice_proto::{budget::Budget, id::StreamId, settings::Settings, tunnel::Event};

use super::*;
use crate::{
    ClientKey, WorkerCore, WorkerSettings,
    test_support::{create_service, get_start_time},
};

/// Services 1 and 2 have the ports of these numbers.
struct Fixture {
    core: WorkerCore<ClientKey>,
    table: FlowTable<ClientKey>,
}

fn create_path(ip: u32, client_port: u16, public_port: u16) -> FlowPath {
    let client_address = (Ipv4Addr::from_bits(0x0a00_0000 + ip), client_port).into();
    FlowPath { client_address, public_address: ([192, 0, 2, 1], public_port).into() }
}

impl Fixture {
    fn new(options: UdpOptions) -> Self {
        let (directory, admission) = (Directory::new(Vec::new()), Admission::default());
        admission.set_accepting(true);
        for port in [1, 2] {
            let (service, mut entries) = (create_service(port), directory.lock_entries());
            entries
                .urls
                .insert(&format!("udp://0.0.0.0:{port}").parse().unwrap(), Some(service.id));
            entries.services.insert(service.id, service);
        }
        let timeout = Duration::from_secs(3600);
        let settings = WorkerSettings {
            tunnel: Settings::new(Budget::for_gateway(1 << 20)).into(),
            boot_id: 1,
            handshake_timeout: timeout,
            connect_timeout: timeout,
            linger_timeout: timeout,
            idle_timeout: timeout,
            latency_budget: Duration::ZERO,
            link_write_delay: None,
        };
        let resources = FlowResources::new(options, directory.into(), admission.into(), 1 << 20);
        let core = WorkerCore::new(0, settings, get_start_time());
        Self { core, table: FlowTable::new(resources, |key| key) }
    }

    fn send_datagram(&mut self, path: FlowPath, data: &[u8]) {
        self.table.handle_datagram(path, data, &mut self.core);
        while self.core.poll_action().is_some() {}
    }

    fn find_session(&self, path: FlowPath) -> Option<&flow::Session> {
        self.table.flows.values().find(|flow| flow.path == path)?.session.as_ref()
    }

    /// Returns whether the reply may leave.
    fn send_reply(&mut self, path: FlowPath, len: usize) -> bool {
        let client = self.find_session(path).unwrap().client;
        let event = Event::Datagram { connection: StreamId(0), data: &vec![0; len] };
        self.table.handle_tunnel_event(client, &event).is_some()
    }

    /// Returns whether the flow was admitted.
    fn confirm_flow(&mut self, path: FlowPath) -> bool {
        self.send_datagram(path, b"");
        let is_admitted = self.find_session(path).is_some() && self.send_reply(path, 1);
        self.send_datagram(path, b"");
        is_admitted
    }

    fn take_drops(&mut self) -> BTreeMap<&'static str, u64> {
        let counts = self.table.take_drop_counts().filter(|(_, count)| *count > 0);
        counts.map(|(reason, count)| (reason.into(), count)).collect()
    }
}

#[test]
fn unconfirmed_flow_gets_a_bounded_multiple_of_its_input() {
    let options = UdpOptions { unconfirmed_reply_bytes: 1000, ..UdpOptions::default() };
    let (mut fixture, path) = (Fixture::new(options), create_path(1, 1, 1));
    fixture.send_datagram(path, &[0; 100]);
    assert_eq!((0..100).filter(|_| fixture.send_reply(path, 100)).count(), 13);
    assert!(!fixture.send_reply(path, 0));
    fixture.send_datagram(path, b"");
    assert!((0..100).all(|_| fixture.send_reply(path, 10_000)));
}

#[test]
fn source_is_limited_only_in_its_unconfirmed_flows() {
    let options = UdpOptions { new_flows_per_source_per_s: 2, ..UdpOptions::default() };
    let mut fixture = Fixture::new(options);
    assert!((1..=100).all(|port| fixture.confirm_flow(create_path(1, port, 1))));
    (101..=200).for_each(|port| fixture.send_datagram(create_path(1, port, 1), b""));
    assert_eq!(fixture.take_drops(), [("source_rate", 80)].into());
}

#[test]
fn forged_sources_replace_only_each_other_and_expire() {
    let options = UdpOptions { max_unconfirmed_flows: 100, ..UdpOptions::default() };
    let (mut fixture, player) = (Fixture::new(options), create_path(0, 1, 1));
    fixture.confirm_flow(player);
    (1..=50_000).for_each(|ip| fixture.send_datagram(create_path(ip, 1, 1), b"forged"));
    assert_eq!(fixture.take_drops()["service_rate"], 50_000 - 19_999);
    assert_eq!(fixture.table.resources.count_flows(), 101);
    assert!(fixture.find_session(player).is_some());
    assert!(fixture.confirm_flow(create_path(0, 1, 2)), "each service has its own limits");

    let resources = fixture.table.resources.clone();
    assert!(resources.has_flows("0.0.0.0:1".parse().unwrap()));
    fixture.core.start_turn(get_start_time() + resources.get_idle_timeout());
    fixture.table.advance_flows(&mut fixture.core);
    assert_eq!((resources.count_flows(), resources.queue_pool.used()), (0, 0));
    assert!(!resources.has_flows("0.0.0.0:1".parse().unwrap()));
}

#[test]
fn one_service_never_takes_the_last_flows() {
    let mut fixture = Fixture::new(UdpOptions { max_flows: 800, ..UdpOptions::default() });
    assert_eq!((0..1000).filter(|&ip| fixture.confirm_flow(create_path(ip, 1, 1))).count(), 701);
    assert!(fixture.take_drops().contains_key("flow_limit"));
    assert!(fixture.confirm_flow(create_path(0, 1, 2)));
}

#[test]
fn full_queue_drops_its_oldest_datagrams() {
    let (mut fixture, path) = (Fixture::new(UdpOptions::default()), create_path(1, 1, 1));
    (0..100).for_each(|number| fixture.send_datagram(path, &[number; 8128]));
    let queue = &fixture.find_session(path).unwrap().queue.as_ref().unwrap().datagrams;
    assert!(queue.iter().map(|data| data[0]).eq(68..100));
    assert_eq!(fixture.take_drops(), [("queue_overflow", 68)].into());
}

#[test]
fn ports_spread_over_the_workers() {
    for (step, worker_count) in [(1, 2), (1, 32), (2, 8), (10, 2), (100, 8)] {
        let mut counts = vec![0; worker_count];
        (0..320).for_each(|index| counts[select_worker(7000 + step * index, worker_count)] += 1);
        assert!(counts.iter().all(|count| count * worker_count < 400), "{step}: {counts:?}");
    }
}
