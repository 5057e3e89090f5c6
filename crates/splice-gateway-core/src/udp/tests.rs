//! The limits on flows, on a fake clock. No holder answers, so every datagram is queued.

use std::{collections::BTreeMap, net::Ipv4Addr, ops::Range};

use splice_proto::{
    budget::Budget,
    id::{ServiceId, StreamId},
    settings::Settings,
    tunnel::Event,
};

use super::*;
use crate::{
    ClientKey, WorkerCore, WorkerSettings,
    test_support::{create_service, get_start_time},
};

/// Services 1 and 2 have the ports of these numbers.
struct Fixture {
    core: WorkerCore<ClientKey>,
    table: FlowTable<ClientKey>,
    /// The service that has port 1.
    owner_id: ServiceId,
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
        Self { core, table: FlowTable::new(resources, |key| key), owner_id: create_service(1).id }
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

    /// Gives port 1 to the service `service_number`.
    fn change_owner(&mut self, service_number: u128) {
        let (service, url) = (create_service(service_number), "udp://0.0.0.0:1".parse().unwrap());
        let mut entries = self.table.resources.directory.lock_entries();
        entries.urls.remove(&url, &Some(std::mem::replace(&mut self.owner_id, service.id)));
        entries.urls.insert(&url, Some(service.id));
        entries.services.insert(service.id, service);
        drop(entries);
        self.table.end_unlisted_flows(|_| true, &mut self.core);
    }

    /// Returns how many of the clients at `ips` reach the owner of port 1.
    fn count_admitted(&mut self, ips: Range<u32>) -> usize {
        ips.filter(|&ip| self.confirm_flow(create_path(ip, 1, 1))).count()
    }

    fn advance_clock(&mut self, duration_s: u64) {
        self.core.start_turn(self.core.now() + Duration::from_secs(duration_s));
        self.table.advance_flows(&mut self.core);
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

/// Returns the state after 30 matches on port 1. Their clients have the IPs `0..1500`.
fn run_matches() -> Fixture {
    let mut fixture = Fixture::new(UdpOptions { max_flows: 64, ..UdpOptions::default() });
    let mut admitted_count = 0;
    for index in 0..30 {
        admitted_count += fixture.count_admitted(50 * index..50 * (index + 1));
        fixture.change_owner((10 + index).into());
    }
    assert_eq!(admitted_count, 1499, "one client has the fingerprint of an earlier one");
    fixture
}

#[test]
fn former_flows_take_bounded_space_and_keep_only_their_own_clients_out() {
    let mut fixture = run_matches();
    let resources = fixture.table.resources.clone();
    assert_eq!(resources.count_flows(), 0);
    assert!(resources.count_former_flows() <= 65);
    for _ in 0..5 {
        fixture.advance_clock(59);
        fixture.take_drops();
        assert_eq!(fixture.count_admitted(0..1500), 0);
        assert_eq!(fixture.take_drops(), [("former_owner", 3000)].into());
    }
    let records = std::iter::repeat_with(|| {
        let (records, now) = (&resources.directory.flow_records, get_start_time());
        let (incarnation, version) = Default::default();
        let report = records.build_report(incarnation, version, Duration::ZERO, false, now);
        records.confirm_report(version, now);
        report.map_or(Vec::new(), |it| it.flows)
    });
    let records: Vec<_> = records.take_while(|it| !it.is_empty()).flatten().collect();
    assert!(records.iter().all(|(binding, _)| binding.client_address.port() == 1));
    assert_eq!(fixture.count_admitted(1500..1550), 50);
}

#[test]
fn summary_forgets_each_client_after_its_own_silence() {
    let mut fixture = run_matches();
    for _ in 0..4 {
        fixture.advance_clock(30);
        assert_eq!(fixture.count_admitted(1000..1450), 0);
    }
    assert_eq!(fixture.count_admitted(1450..1500), 50);
    fixture.advance_clock(60);
    let resources = &fixture.table.resources;
    assert_eq!((resources.count_flows(), resources.count_former_flows()), (0, 0));
    assert!(!resources.has_flows("0.0.0.0:1".parse().unwrap()));
}

#[test]
fn former_clients_stay_out_at_a_gateway_that_has_its_own_summary() {
    let (mut source, mut target) = (run_matches(), run_matches());
    assert_eq!(source.count_admitted(2000..2050), 50);
    assert_eq!(target.count_admitted(3000..3050), 50);
    for fixture in [&mut source, &mut target] {
        fixture.change_owner(100);
        fixture.advance_clock(59);
    }
    let now = source.core.now();
    let state = postcard::to_vec(&source.table.export_ended_flows(now)[&1]).unwrap();
    let flows: Vec<FlowState> = postcard::from_bytes_exact(&state).unwrap();
    target.table.remove_superseded_flows(&flows, &mut target.core);
    flows.into_iter().for_each(|flow| target.table.import_flow(flow, None, now));
    target.table.end_unlisted_flows(|_| true, &mut target.core);
    assert_eq!([0..1500, 2000..2050, 3000..3050].map(|ips| target.count_admitted(ips)), [0; 3]);
    assert_eq!(target.count_admitted(4000..4050), 50);
}

#[test]
fn former_flow_counts_again_when_its_service_regains_the_port() {
    let mut fixture = Fixture::new(UdpOptions::default());
    let resources = fixture.table.resources.clone();
    assert_eq!(fixture.count_admitted(0..10), 10);
    fixture.change_owner(2);
    assert_eq!((resources.count_flows(), resources.count_former_flows()), (0, 10));
    fixture.change_owner(1);
    assert_eq!(fixture.count_admitted(0..4), 4);
    assert_eq!((resources.count_flows(), resources.count_former_flows()), (4, 6));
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
