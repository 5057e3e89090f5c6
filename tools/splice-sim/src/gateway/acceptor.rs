//! New connections on the production admission and handshake queue, beside one source's flood.
//!
//! The checks count connections themselves, so they do not depend on the counters under test.

use std::{
    net::{IpAddr, Ipv4Addr},
    rc::{Rc, Weak},
    time::Duration,
};

use splice_gateway_core::{Admission, HandshakeKey, HandshakeQueue, Permit, SourcePermit};

use crate::environment::Environment;

const DESCRIPTOR_LIMIT: usize = 200;
const RESERVED_DESCRIPTOR_COUNT: usize = 32;
const MAX_QUIC_COUNT: usize = 64;
/// One source must leave this fraction of each limit to the others.
const UNFLOODED_DIVISOR: usize = 10;
const MAX_HANDSHAKE_COUNT: usize = 32;
const MAX_SIGNED_COUNT: usize = 8;
/// A source's handshakes beyond this number must yield to those of other sources.
const FAIR_HANDSHAKE_COUNT: usize = 4;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// An admitted connection. Dropping it closes it.
pub struct AcceptedConnection {
    pub is_quic: bool,
    is_flood: bool,
    _permit: SourcePermit,
}

/// It serves all workers and processes of a gateway.
pub(super) struct Acceptor {
    admission: Admission,
    /// The descriptors that clients may use, if no link does.
    client_descriptor_count: usize,
    link_permits: Vec<Permit>,
    queue: HandshakeQueue<Rc<AcceptedConnection>>,
    handshakes: Vec<Handshake>,
    open_connections: Vec<Weak<AcceptedConnection>>,
    /// The flood's connections that have finished their handshake. They send nothing.
    flood_connections: Vec<Rc<AcceptedConnection>>,
    /// The other connections that have finished their handshake in this step.
    ready_connections: Vec<Rc<AcceptedConnection>>,
    is_flooded: bool,
    /// The probability that one of the flood's clients never answers its signature.
    stall_probability: f64,
}

struct Handshake {
    key: HandshakeKey,
    is_flood: bool,
    /// Its source had [`FAIR_HANDSHAKE_COUNT`] others when it started.
    is_excess: bool,
    is_signed: bool,
    is_stalled: bool,
}

impl Acceptor {
    pub fn new(environment: &mut Environment) -> Self {
        let admission = Admission::new(DESCRIPTOR_LIMIT, Some(RESERVED_DESCRIPTOR_COUNT), 1);
        let queue = HandshakeQueue::new(MAX_HANDSHAKE_COUNT, HANDSHAKE_TIMEOUT);
        Self {
            client_descriptor_count: admission.count_available_descriptors()
                - RESERVED_DESCRIPTOR_COUNT,
            admission,
            link_permits: Vec::new(),
            queue: queue.limit_signed_count(MAX_SIGNED_COUNT),
            handshakes: Vec::new(),
            open_connections: Vec::new(),
            flood_connections: Vec::new(),
            ready_connections: Vec::new(),
            is_flooded: false,
            stall_probability: [0.0, 0.02, 1.0][environment.draw_index(3)],
        }
    }

    /// Returns whether every handshake has ended, and every permit is back.
    pub fn is_drained(&self) -> bool {
        self.queue.count_handshakes() == 0 && self.admission.count_clients() == 0
    }

    /// Closes the flood's connections. Its stalled handshakes are left to their timeout.
    pub fn end_flood(&mut self) {
        self.is_flooded = false;
        self.flood_connections.clear();
    }

    /// Accepts a client from a new source if `has_new_client`. Returns the clients that are ready
    /// to be routed.
    pub fn run_step(
        &mut self,
        has_new_client: bool,
        link_count: usize,
        environment: &mut Environment,
    ) -> Vec<Rc<AcceptedConnection>> {
        self.link_permits.resize_with(link_count, || self.admission.links.acquire_permit());
        self.open_connections.retain(|connection| connection.strong_count() > 0);
        match environment.draw_index(200) {
            _ if environment.is_draining => {}
            0 => self.end_flood(),
            1..4 => self.is_flooded = true,
            _ => {}
        }
        for _ in 0..if self.is_flooded { environment.draw_index(8) } else { 0 } {
            self.accept_connection(true, environment);
        }
        if has_new_client {
            self.accept_connection(false, environment);
        }
        for handshake in self.handshakes.iter().filter(|it| it.is_signed && !it.is_stalled) {
            if environment.draw_bool(0.7) {
                self.queue.mark_due(handshake.key);
            }
        }
        for _ in 0..environment.draw_index(8) {
            let Some(key) = self.queue.pop_due(environment.now()) else { break };
            self.advance_handshake(key, environment);
        }
        while let Some((deadline, key)) = self.queue.find_next_timer()
            && deadline <= environment.now()
        {
            self.remove_handshake(key);
            environment.count_event("handshake timeouts");
        }
        std::mem::take(&mut self.ready_connections)
    }

    fn accept_connection(&mut self, is_flood: bool, environment: &mut Environment) {
        let host_number = environment.draw_index(1 << 32) as u32;
        // The flood varies its address within one IPv6 prefix.
        let ip: IpAddr = match is_flood {
            true => [0x2001, 0xdb8, 1, host_number as u16, 0, 0, 0, 1].into(),
            false => Ipv4Addr::from_bits(host_number).into(),
        };
        match self.admit_connection(ip, is_flood, environment) {
            Some(connection) if connection.is_quic => self.complete_connection(connection),
            Some(connection) => self.start_handshake(connection, ip, environment),
            None => environment.count_event("refused connections"),
        }
    }

    fn admit_connection(
        &mut self,
        ip: IpAddr,
        is_flood: bool,
        environment: &mut Environment,
    ) -> Option<Rc<AcceptedConnection>> {
        let is_quic = environment.draw_bool(0.3);
        let (result, limit, link_count) = match is_quic {
            true => (self.admission.admit_quic_client(ip, MAX_QUIC_COUNT), MAX_QUIC_COUNT, 0),
            false => (
                self.admission.admit_client(ip),
                self.client_descriptor_count,
                self.link_permits.len(),
            ),
        };
        let connections = self.open_connections.iter().filter_map(Weak::upgrade);
        let connections = connections.filter(|connection| connection.is_quic == is_quic);
        let is_full = connections.clone().count() + link_count >= limit;
        let Ok(_permit) = result else {
            assert!(is_flood || is_full, "P8: a gateway that is not full refuses a new source");
            return None;
        };
        assert!(!is_full, "P8: a client is admitted beyond the limit of {limit}");
        let flood_count = connections.filter(|it| it.is_flood).count() + usize::from(is_flood);
        assert!(
            flood_count <= limit - limit / UNFLOODED_DIVISOR,
            "P8: one source has {flood_count} of {limit} connections"
        );
        let connection = Rc::new(AcceptedConnection { is_quic, is_flood, _permit });
        self.open_connections.push(Rc::downgrade(&connection));
        Some(connection)
    }

    fn start_handshake(
        &mut self,
        connection: Rc<AcceptedConnection>,
        ip: IpAddr,
        environment: &mut Environment,
    ) {
        let (is_flood, now) = (connection.is_flood, environment.now());
        let is_excess = is_flood && self.count_handshakes(|it| it.is_flood) >= FAIR_HANDSHAKE_COUNT;
        let is_stalled = is_flood && environment.draw_bool(self.stall_probability);
        let key = self.queue.insert_idle(connection, Some(ip), now);
        self.handshakes.push(Handshake { key, is_flood, is_excess, is_signed: false, is_stalled });
        if let Some(displaced_key) = self.queue.start_handshake(key, now) {
            let (displaced, _) = self.remove_handshake(displaced_key);
            assert!(!displaced.is_signed, "P8: a handshake is displaced after its signature");
            assert!(
                displaced.is_flood
                    || self.count_handshakes(|it| it.is_excess && !it.is_signed) == 0,
                "P8: a flood displaces the handshake of another source"
            );
            environment.count_event("displaced handshakes");
        }
        assert!(self.handshakes.len() <= MAX_HANDSHAKE_COUNT, "P5: too many handshakes wait");
        self.queue.mark_due(key);
    }

    /// The first step is the signature, and the second takes the client's answer.
    fn advance_handshake(&mut self, key: HandshakeKey, environment: &mut Environment) {
        let index = self.find_handshake(key);
        if std::mem::replace(&mut self.handshakes[index].is_signed, true) {
            let (handshake, connection) = self.remove_handshake(key);
            if !handshake.is_flood && self.is_flooded {
                environment.count_event("handshakes beside a flood");
            }
            return self.complete_connection(connection);
        }
        self.queue.mark_signed(key, environment.now());
        let signed_count = self.count_handshakes(|it| it.is_signed);
        assert!(signed_count <= MAX_SIGNED_COUNT, "P5: too many handshakes are signed");
        if self.handshakes[index].is_excess {
            let waiting_count = self.count_handshakes(|it| !it.is_flood && !it.is_signed);
            assert!(waiting_count == 0, "P8: a flood delays the signature of another source");
            assert!(signed_count < MAX_SIGNED_COUNT, "P8: a flood takes the last signature");
        }
    }

    fn complete_connection(&mut self, connection: Rc<AcceptedConnection>) {
        match connection.is_flood {
            true => self.flood_connections.push(connection),
            false => self.ready_connections.push(connection),
        }
    }

    fn remove_handshake(&mut self, key: HandshakeKey) -> (Handshake, Rc<AcceptedConnection>) {
        let connection = self.queue.remove(key).expect("the queue names only its own entries");
        (self.handshakes.swap_remove(self.find_handshake(key)), connection)
    }

    fn find_handshake(&self, key: HandshakeKey) -> usize {
        self.handshakes.iter().position(|it| it.key == key).expect("the handshake is unfinished")
    }

    fn count_handshakes(&self, predicate: fn(&Handshake) -> bool) -> usize {
        self.handshakes.iter().filter(|handshake| predicate(handshake)).count()
    }
}
