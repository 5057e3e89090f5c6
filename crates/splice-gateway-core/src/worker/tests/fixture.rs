//! A worker's core on a fake clock, linked in memory to one holder for each instance.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::Arc,
    time::{Duration, Instant},
};

use splice_api::Scheme;
use splice_proto::{
    budget::Budget,
    holder::Holder,
    id::{Incarnation, InstanceId, LinkId, MoveId, ServiceId},
    route::{Grant, Route},
    settings::Settings,
    tunnel::Event,
};

use crate::{
    test_support::{create_placement, create_route, get_start_time},
    *,
};

pub(super) const HANDSHAKE_TIMEOUT_S: u64 = 3;
pub(super) const CONNECT_TIMEOUT_S: u64 = 5;
pub(super) const LINGER_TIMEOUT_S: u64 = 20;
pub(super) const IDLE_TIMEOUT_S: u64 = 30;

pub(super) struct Fixture {
    pub(super) core: WorkerCore<ClientKey>,
    pub(super) is_reachable: bool,
    pub(super) links: BTreeMap<LinkKey, (InstanceId, LinkId)>,
    /// The payload that each instance has received.
    pub(super) received: BTreeMap<InstanceId, Vec<u8>>,
    pub(super) close_records: Vec<CloseRecord>,
    pub(super) stalls: Vec<Stall>,
    pub(super) now: Instant,
    pub(super) holders: BTreeMap<InstanceId, Holder<()>>,
    events: BTreeMap<ClientKey, Vec<ClientEvent>>,
}

fn create_update(changed_services: Vec<ServiceId>) -> Arc<MapUpdate> {
    Arc::new(MapUpdate { incarnation: Incarnation(1), changed_services, ..MapUpdate::default() })
}

impl Fixture {
    pub(super) fn new() -> Self {
        let settings = WorkerSettings {
            tunnel: Arc::new(Settings::new(Budget::for_gateway(1 << 20))),
            boot_id: 1,
            handshake_timeout: Duration::from_secs(HANDSHAKE_TIMEOUT_S),
            connect_timeout: Duration::from_secs(CONNECT_TIMEOUT_S),
            linger_timeout: Duration::from_secs(LINGER_TIMEOUT_S),
            idle_timeout: Duration::from_secs(IDLE_TIMEOUT_S),
            latency_budget: Duration::from_millis(8),
            link_write_delay: None,
        };
        let now = get_start_time();
        let (links, received, close_records, stalls, holders, events) = Default::default();
        let mut core = WorkerCore::new(0, settings, now);
        core.handle_map_update(create_update(Vec::new()));
        Self {
            core,
            is_reachable: true,
            links,
            received,
            close_records,
            stalls,
            now,
            holders,
            events,
        }
    }

    /// Returns a service whose holder is the instance `epoch`.
    pub(super) fn create_service(&mut self, id: u128, epoch: u64) -> Arc<Service> {
        let route = self.start_holder(create_route(id, 1, epoch));
        Arc::new(Service::new(String::new(), route, Balancer::new(1)))
    }

    pub(super) fn start_holder(&mut self, route: Route) -> Route {
        let placement = route.holder.unwrap();
        let settings = Arc::new(Settings::new(Budget::for_instance(1 << 20)));
        let mut holder = Holder::new(settings, route.generation, placement, false, self.now);
        holder.handle_route(&route);
        self.holders.insert(placement.instance_id, holder);
        route
    }

    /// Moves `service` to the instance `epoch`, whose answer reaches the core before any release.
    pub(super) fn move_service(&mut self, service: &Service, epoch: u64) {
        let (route, target) = (service.get_route().unwrap(), create_placement(epoch));
        let grant = Grant { move_id: MoveId(1), target, force: false, cancel_requested: false };
        let (route, source_id) =
            (Route { pending: Some(grant), ..route }, route.holder.unwrap().instance_id);
        let settings = Arc::new(Settings::new(Budget::for_instance(1 << 20)));
        let holder = Holder::new(settings, route.generation, target, true, self.now);
        self.holders.insert(target.instance_id, holder);
        self.publish_route(service, Some(route.clone()));
        self.holders.get_mut(&source_id).unwrap().handle_route(&route);
        (0..4).for_each(|_| self.run_turn());
        let (source, mut checkpoint) = (self.holders.get_mut(&source_id).unwrap(), Vec::new());
        source.start_pause(target.epoch, self.now);
        assert!(source.freeze(target.epoch, &mut checkpoint));
        let holder = self.holders.get_mut(&target.instance_id).unwrap();
        holder.restore_checkpoint(&checkpoint).unwrap();
        holder.handle_release(target.epoch);
        self.run_turn();
    }

    pub(super) fn publish_route(&mut self, service: &Service, route: Option<Route>) {
        service.set_route(route);
        self.core.handle_map_update(create_update(vec![service.id]));
    }

    pub(super) fn start_handshake(&mut self, service: &Arc<Service>) -> ClientKey {
        self.core.add_client(Scheme::Tcp, ([192, 0, 2, 1], 1).into(), Some(service), |key| key)
    }

    pub(super) fn connect_client(&mut self, service: &Arc<Service>) -> ClientKey {
        let key = self.start_handshake(service);
        self.open_client(key, service);
        key
    }

    pub(super) fn send_request(&mut self, service: &Arc<Service>) -> ClientKey {
        let mut destination = Destination::from_address(Scheme::Ws, ([192, 0, 2, 1], 1).into());
        destination.path = Some(Default::default());
        let info = destination.describe_connection(destination.address).into();
        let key = self.start_handshake(service);
        self.core.open_client(key, service, info, destination.create_stamp(service.id));
        key
    }

    pub(super) fn open_client(&mut self, key: ClientKey, service: &Arc<Service>) {
        let destination = Destination::from_address(Scheme::Tcp, ([192, 0, 2, 1], 1).into());
        let info = destination.describe_connection(destination.address).into();
        self.core.open_client(key, service, info, destination.create_stamp(service.id));
    }

    /// Moves `service`'s backends to a new core with `tunnel_timeout`. Returns their clients, and
    /// the old core.
    pub(super) fn upgrade_core(
        &mut self,
        service: &Arc<Service>,
        tunnel_timeout: Duration,
    ) -> (Vec<(ClientKey, Option<StreamKey>)>, WorkerCore<ClientKey>) {
        let tunnel = Arc::new(Settings { tunnel_timeout, ..(*self.core.settings.tunnel).clone() });
        let settings = WorkerSettings { tunnel, ..self.core.settings.clone() };
        let mut successor = WorkerCore::new(0, settings, self.now);
        successor.handle_map_update(create_update(Vec::new()));
        let (mut links, mut clients) = (BTreeMap::new(), Vec::new());
        self.core.prepare_export();
        self.run_actions();
        for (state, keys) in self.core.export_backends() {
            let imported = successor.import_backend(service, state, |key| key).unwrap();
            let pairs = imported.links.iter().zip(&keys.links);
            links.extend(pairs.map(|((new_key, _), old_key)| (*new_key, self.links[old_key])));
            clients.extend(imported.clients);
        }
        self.core.release_backends();
        (self.links, self.events) = (links, BTreeMap::new());
        (clients, std::mem::replace(&mut self.core, successor))
    }

    /// Returns the events of a client since the last call.
    pub(super) fn take_events(&mut self, key: ClientKey) -> Vec<ClientEvent> {
        (0..4).for_each(|_| self.run_turn());
        self.events.remove(&key).unwrap_or_default()
    }

    pub(super) fn expect_stream(&mut self, key: ClientKey) -> StreamKey {
        match self.take_events(key)[..] {
            [ClientEvent::Opened(stream)] => stream,
            ref events => panic!("expected one Opened event, got {events:?}"),
        }
    }

    pub(super) fn send_data(&mut self, stream: StreamKey, data: &[u8]) {
        self.core.get_tunnel(stream.tunnel).unwrap().send_data(stream.id, data).unwrap();
        self.run_turn();
    }

    pub(super) fn advance_time(&mut self, duration_s: u64) {
        for _ in 0..10 * duration_s {
            self.now += Duration::from_millis(100);
            self.run_turn();
        }
    }

    pub(super) fn run_turn(&mut self) {
        self.core.start_turn(self.now);
        self.holders.values_mut().for_each(|holder| holder.handle_time(self.now));
        for (&key, (instance_id, link)) in &self.links {
            let (holder, mut input) = (self.holders.get_mut(instance_id).unwrap(), Vec::new());
            if !self.is_reachable {
                let error = io::Error::from(ErrorKind::ConnectionReset);
                self.core.handle_link_failure(key, LinkFailure::Closed, &error);
            } else if holder.has_output(*link) {
                holder.write_output(*link, &mut input, usize::MAX);
                self.core.handle_link_input(key, &mut &input[..], |_, _, _| {});
            }
        }
        let write_link = |key, mut output: LinkOutput<_>| {
            let mut batch = Vec::new();
            if output.poll_batch(&mut batch, usize::MAX) {
                let ((instance_id, link), input) = (self.links[&key], &mut &batch[..]);
                let holder = self.holders.get_mut(&instance_id).unwrap();
                while let Some((_, event)) = holder.poll_input(link, input) {
                    if let Event::Data { data, .. } = event {
                        self.received.entry(instance_id).or_default().extend(data);
                    }
                }
            }
            Ok(false)
        };
        self.core.end_turn(|_, _, _| {}, write_link);
        self.run_actions();
    }

    fn run_actions(&mut self) {
        while let Some(action) = self.core.poll_action() {
            match action {
                Action::DialLink(key, placement) => {
                    let holder = self.holders.get_mut(&placement.instance_id).unwrap();
                    self.links.insert(key, (placement.instance_id, holder.accept_link("a".into())));
                    if self.is_reachable {
                        self.core.handle_link_established(key, placement.instance_id);
                    }
                }
                Action::CloseLink(key) => _ = self.links.remove(&key),
                Action::Client(key, event) => self.events.entry(key).or_default().push(event),
                Action::Record(Observation::ClientClosed(record)) => {
                    self.close_records.push(*record)
                }
                Action::Record(Observation::Stalled(stall)) => self.stalls.push(*stall),
                Action::Record(_) => {}
            }
        }
    }
}
