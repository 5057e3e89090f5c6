//! One program that connects through two gateways, and the route map that they follow.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use splice_proto::{
    id::{Epoch, Generation, InstanceId, ServiceId},
    outbound::{
        ClientEvent, ConnectFailure, Flow, GatewayContact, Owner, ServiceAccess, SessionClient,
        SessionServer, SocketKey,
    },
};

use crate::{
    evacuations::Evacuation,
    moves::Move,
    network::{CLOSED_PORT, Dial, Internet, Machine},
    peer::{Peer, Script},
    processes::{Gateway, Process, Sidecar},
};

pub const SERVICE_ID: ServiceId = ServiceId(1);
const DESTINATION_IP: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// The lists lack it.
const UNLISTED_PORT: u16 = 2;
const FIRST_PORT: u16 = 100;
const STEP_DURATION: Duration = Duration::from_millis(10);

pub struct World {
    pub now: Instant,
    pub internet: Internet,
    /// A crashed one is `None`.
    pub gateways: [Option<Gateway>; 2],
    /// These run no turn, and apply no map.
    pub paused_gateways: BTreeSet<usize>,
    pub stale_gateways: BTreeSet<usize>,
    pub access: ServiceAccess,
    pub holder: Sidecar,
    pub current_move: Option<Move>,
    /// A takeover has replaced them, and they do not know that.
    pub deposed_sidecars: Vec<Sidecar>,
    /// The connects that the program waits for.
    pub attempts: BTreeSet<Flow>,
    /// By port.
    pub programs: BTreeMap<u16, Peer>,
    pub destinations: Vec<Peer>,
    pub scripts: BTreeMap<u16, Script>,
    /// The ports up to this one belong to a replaced program, or may have been reset by a fault.
    pub last_excused_port: u16,
    /// No gateway that has the current map has a leg for a port up to this one.
    pub last_fenced_port: u16,
    pub completed_move_count: u32,
    pub evacuation: Option<Evacuation>,
    pub evacuated_leg_count: usize,
    link_count: u64,
}

pub fn describe_gateway(index: usize) -> GatewayContact {
    let address = (Ipv4Addr::LOCALHOST, index as u16).into();
    GatewayContact { name: format!("g{index}"), address, is_available: true }
}

pub fn create_sidecar(access: &mut ServiceAccess) -> Sidecar {
    access.last_epoch.0 += 1;
    let (epoch, generation) = (access.last_epoch, access.generation);
    let owner = Owner { instance_id: InstanceId(epoch.0.into()), generation, epoch };
    access.instances.push(owner.instance_id);
    let mut process = Process::new(Machine::Host(epoch.0 as usize), SessionClient::new);
    process.core.handle_view(owner, (0..2).map(describe_gateway).collect());
    Sidecar { process, owner }
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut access = ServiceAccess {
            generation: Generation(1),
            holder_epoch: Epoch(1),
            destinations: ["10.0.0.1:1", "10.0.0.1:100-65535"].map(|it| it.parse().unwrap()).into(),
            max_connections: 1000,
            ..ServiceAccess::default()
        };
        let (paused_gateways, stale_gateways, current_move, deposed_sidecars) = Default::default();
        let (attempts, programs, destinations, scripts) = Default::default();
        Self {
            #[allow(clippy::disallowed_methods, reason = "only differences from it matter")]
            now: Instant::now(),
            internet: Internet::new(SmallRng::seed_from_u64(seed)),
            gateways: [0, 1]
                .map(|index| Some(Process::new(Machine::Gateway(index), SessionServer::new))),
            paused_gateways,
            stale_gateways,
            holder: create_sidecar(&mut access),
            access,
            current_move,
            deposed_sidecars,
            attempts,
            programs,
            destinations,
            scripts,
            last_excused_port: 0,
            last_fenced_port: 0,
            completed_move_count: 0,
            evacuation: None,
            evacuated_leg_count: 0,
            link_count: 0,
        }
    }

    pub fn is_frozen(&self) -> bool {
        self.current_move.as_ref().is_some_and(Move::is_frozen)
    }

    pub fn get_last_port(&self) -> u16 {
        self.scripts.keys().last().copied().unwrap_or(FIRST_PORT)
    }

    /// Each connection has a port of its own, by which the destination knows its script.
    pub fn start_connect(&mut self) {
        let (port, random) = (self.get_last_port() + 1, &mut self.internet.random);
        let lengths =
            [(); 2].map(|()| random.random_range(0..400_usize).pow(2) / random.random_range(1..40));
        let resetting_end = random.random_bool(0.2).then(|| random.random_range(0..2));
        let answering_end =
            Some(random.random_range(0..3)).filter(|&it| it < 2 && resetting_end.is_none());
        self.scripts.insert(port, Script { port, lengths, resetting_end, answering_end });
        let dialled_port =
            [CLOSED_PORT, UNLISTED_PORT].get(random.random_range(0..20)).unwrap_or(&port);
        let destination = SocketAddr::from((DESTINATION_IP, *dialled_port));
        let flow = Flow { source: (Ipv4Addr::LOCALHOST, port).into(), destination };
        self.attempts.insert(flow);
        self.holder.process.split(&mut self.internet).0.start_connect(flow);
    }

    /// Lets the gateways that follow the map apply it.
    pub fn publish_access(&mut self) {
        for index in 0..self.gateways.len() {
            let is_following =
                !self.paused_gateways.contains(&index) && !self.stale_gateways.contains(&index);
            let Some(gateway) = self.gateways[index].as_mut().filter(|_| is_following) else {
                continue;
            };
            gateway.last_fenced_port = self.last_fenced_port;
            let (server, mut network) = gateway.split(&mut self.internet);
            server.update_service(&mut network, SERVICE_ID, self.access.clone(), self.now);
            self.check_fenced_legs(index);
        }
    }

    pub fn check_fenced_legs(&self, index: usize) {
        let Some(gateway) = &self.gateways[index] else { return };
        for peer in self.destinations.iter().filter(|it| it.script.port <= gateway.last_fenced_port)
        {
            let leg = &self.internet.sockets[peer.socket ^ 1];
            assert!(leg.is_closed || leg.machine != gateway.machine, "a fenced leg is open");
        }
    }

    pub fn run_step(&mut self) {
        self.now += STEP_DURATION;
        self.internet.take_arrived_dials().into_iter().for_each(|dial| self.answer_dial(dial));
        self.internet.deliver_packets();
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if let Some(gateway) =
                gateway.as_mut().filter(|_| !self.paused_gateways.contains(&index))
            {
                gateway.run_turn(&mut self.internet, self.now);
            }
        }
        let target = self.current_move.as_mut().map(|it| &mut it.target);
        for sidecar in self.deposed_sidecars.iter_mut().chain(target).chain([&mut self.holder]) {
            sidecar.run_turn(&mut self.internet, self.now);
        }
        let is_running = !self.is_frozen();
        // A handshake sometimes waits, so that a move finds it.
        while is_running
            && self.internet.random.random_bool(0.5)
            && let Some(event) = self.holder.process.core.poll_event()
        {
            self.handle_client_event(event);
        }
        let programs = self.programs.values_mut().filter(|_| is_running);
        for peer in programs.chain(&mut self.destinations).filter(|it| !it.is_done) {
            peer.is_excused |= peer.script.port <= self.last_excused_port;
            peer.run_step(&mut self.internet);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
            && self.programs.values().chain(&self.destinations).all(|it| it.is_done)
    }

    fn answer_dial(&mut self, Dial { socket, address }: Dial) {
        match [socket, socket ^ 1].map(|index| self.internet.sockets[index].machine) {
            [Machine::Host(epoch), Machine::Gateway(index)] => {
                if self.paused_gateways.contains(&index) {
                    return self.internet.dials.push(Dial { socket, address });
                }
                self.internet.answer_dial(socket, self.gateways[index].is_some());
                let Some(gateway) = &mut self.gateways[index] else { return };
                self.link_count += 1;
                gateway.table.insert(SocketKey::Standby(self.link_count), socket ^ 1);
                gateway.core.accept_link(
                    self.link_count,
                    (SERVICE_ID, InstanceId(epoch as u128)),
                    self.now,
                );
            }
            _ => {
                assert_ne!(address.port(), UNLISTED_PORT, "a leg goes to an unlisted destination");
                self.internet.answer_dial(socket, address.port() != CLOSED_PORT);
                let script = self.scripts.get(&address.port());
                self.destinations.extend(script.map(|&script| Peer::new(script, 1, socket ^ 1)));
            }
        }
    }

    fn handle_client_event(&mut self, event: ClientEvent) {
        let ClientEvent::ConnectEnded(flow, result) = event else { return };
        let expected = match flow.destination.port() {
            CLOSED_PORT => Err(ConnectFailure::Refused),
            UNLISTED_PORT => Err(ConnectFailure::NotListed),
            _ => Ok(()),
        };
        assert_eq!(result, expected, "{flow:?}");
        if self.attempts.remove(&flow) && result.is_ok() {
            let (port, process) = (flow.source.port(), &mut self.holder.process);
            let socket = self.internet.create_connection([process.machine; 2], true);
            let key = process.split(&mut self.internet).0.attach_socket(flow).unwrap();
            process.table.insert(key, socket ^ 1);
            self.programs.insert(port, Peer::new(self.scripts[&port], 0, socket));
        }
    }
}
