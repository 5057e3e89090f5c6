//! One worker: its core, its links and its clients' legs.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{self, ErrorKind},
    mem,
    rc::Rc,
    sync::Arc,
};

use splice_gateway_core::{
    Action, ClientKey, Lease, LinkFailure, LinkKey, LinkOutput, MapUpdate, WorkerCore,
    WorkerSettings,
    udp::{FlowResources, FlowTable},
};
use splice_proto::{
    id::MapVersion,
    route::Placement,
    tunnel::{Event, Tunnel},
};

use super::leg::{Core, Leg, LegKey};
use crate::{clients::RoutedClient, environment::Environment, network::Socket};

pub(super) struct Worker {
    name: String,
    pub core: Core,
    /// The map updates that it has not applied yet.
    pub updates: Vec<Arc<MapUpdate>>,
    pub applied_version: MapVersion,
    pub is_frozen: bool,
    pub should_break_links: bool,
    dials: BTreeMap<LinkKey, Placement>,
    pub links: BTreeMap<LinkKey, Link>,
    pub legs: BTreeMap<ClientKey, Leg>,
    pub flows: FlowTable<LegKey>,
}

/// Two processes share its socket during an upgrade.
#[derive(Clone)]
pub(super) struct Link {
    socket: Rc<RefCell<Socket>>,
    is_dialled_instance: bool,
}

impl Worker {
    pub fn new(
        name: &str,
        index: usize,
        settings: WorkerSettings,
        flow_resources: Arc<FlowResources>,
        environment: &Environment,
    ) -> Self {
        let (updates, applied_version, is_frozen, should_break_links, dials, links, legs) =
            Default::default();
        let (name, core) = (name.to_owned(), WorkerCore::new(index, settings, environment.now()));
        Self {
            name,
            core,
            updates,
            applied_version,
            is_frozen,
            should_break_links,
            dials,
            links,
            legs,
            flows: FlowTable::new(flow_resources, LegKey::Flow),
        }
    }

    /// A worker handles a client after the map updates that were sent before it.
    pub fn start_turn(&mut self, environment: &mut Environment) {
        self.core.start_turn(environment.now());
        for update in mem::take(&mut self.updates) {
            self.applied_version = update.version;
            self.core.handle_map_update(update.clone());
            self.run_actions(environment);
            self.flows.handle_map_update(&update, &mut self.core);
        }
    }

    pub fn add_client(
        &mut self,
        client: RoutedClient,
        lease: Lease,
        environment: &mut Environment,
    ) {
        self.start_turn(environment);
        let (key, leg) = Leg::new(client, lease, &mut self.core);
        self.legs.insert(key, leg);
        self.run_actions(environment);
    }

    pub fn run_turn(&mut self, is_connected: bool, environment: &mut Environment) {
        self.start_turn(environment);
        if is_connected {
            self.complete_dials(environment);
            self.read_links(environment);
        }
        self.should_break_links = false;
        self.run_actions(environment);
        self.legs.retain(|&key, leg| leg.serve_client(key, &mut self.core, environment));
        self.flows.advance_flows(&mut self.core);
        let write_link = |key, mut output: LinkOutput<_>| {
            if let Some(link) = self.links.get(&key).filter(|_| is_connected) {
                link.socket.borrow().write_if_ready(|buffer, max_len| {
                    let has_sent = output.poll_batch(buffer, max_len);
                    assert!(
                        link.is_dialled_instance || !has_sent,
                        "P1: bytes were sent to another instance"
                    );
                });
            }
            Ok(false)
        };
        let (legs, flows) = (&mut self.legs, &mut self.flows);
        self.core.end_turn(
            |key, event, tunnel| dispatch_event((legs, flows), key, event, tunnel, environment),
            write_link,
        );
        self.run_actions(environment);
    }

    pub fn run_actions(&mut self, environment: &mut Environment) {
        while let Some(action) = self.core.poll_action() {
            match action {
                Action::DialLink(key, placement) => {
                    environment.print_trace(&self.name, ("dial", key, placement));
                    self.dials.insert(key, placement);
                }
                Action::CloseLink(key) => {
                    environment.print_trace(&self.name, ("close", key));
                    self.dials.remove(&key);
                    self.links.remove(&key);
                }
                Action::Client(LegKey::Client(key), event) => {
                    environment.print_trace(&self.name, (key, event));
                    let leg = get_leg(&mut self.legs, LegKey::Client(key));
                    if !leg.handle_client_event(key, event, &mut self.core, environment) {
                        self.legs.remove(&key);
                    }
                }
                Action::Client(LegKey::Flow(key), event) => {
                    self.flows.handle_client_event(key, event, &mut self.core)
                }
                Action::Client(LegKey::Substream(_), _) | Action::Record(_) => {}
            }
        }
    }

    fn complete_dials(&mut self, environment: &mut Environment) {
        let dials: Vec<_> = self.dials.extract_if(.., |_, _| environment.draw_bool(0.6)).collect();
        for (key, placement) in dials {
            let Some(listener) = environment.network.get_mut(&placement.private_address) else {
                let error = io::Error::from(ErrorKind::ConnectionRefused);
                self.core.handle_link_failure(key, LinkFailure::Dial, &error);
                continue;
            };
            let is_dialled_instance = listener.instance_id == placement.instance_id;
            let socket = Rc::new(listener.connect_socket(Some(self.name.clone())).into());
            self.links.insert(key, Link { socket, is_dialled_instance });
            self.core.handle_link_established(key, listener.instance_id);
            if !is_dialled_instance {
                environment.count_event("dials to a reused address");
            }
        }
    }

    fn read_links(&mut self, environment: &mut Environment) {
        for (&link, Link { socket, .. }) in &self.links {
            let mut socket = socket.borrow_mut();
            let previous_len = socket.input.len();
            let is_open = socket.receive_bytes(environment) && !self.should_break_links;
            if socket.input.len() > previous_len {
                socket.consume_input(|input| {
                    self.core.handle_link_input(link, input, |key, event, tunnel| {
                        dispatch_event(
                            (&mut self.legs, &mut self.flows),
                            key,
                            event,
                            tunnel,
                            environment,
                        )
                    });
                });
            }
            if !is_open {
                let error = io::Error::from(ErrorKind::ConnectionReset);
                self.core.handle_link_failure(link, LinkFailure::Closed, &error);
            }
        }
    }
}

fn dispatch_event(
    (legs, flows): (&mut BTreeMap<ClientKey, Leg>, &mut FlowTable<LegKey>),
    key: LegKey,
    event: Event,
    tunnel: &mut Tunnel<LegKey>,
    environment: &mut Environment,
) {
    let LegKey::Flow(client) = key else {
        return get_leg(legs, key).handle_tunnel_event(key, event, tunnel, environment);
    };
    if let Some((path, data)) = flows.handle_tunnel_event(client, &event) {
        crate::flows::check_reply(path, data, environment);
    }
}

fn get_leg(legs: &mut BTreeMap<ClientKey, Leg>, key: LegKey) -> &mut Leg {
    let (LegKey::Client(key) | LegKey::Substream(key) | LegKey::Flow(key)) = key;
    legs.get_mut(&key).expect("a closed client has no events")
}
