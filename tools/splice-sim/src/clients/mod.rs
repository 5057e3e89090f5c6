//! The clients of one gateway, which dial, read, write, finish and abort at random.

mod peer;
mod socket;

use std::{cell::RefCell, collections::BTreeSet, fmt, net::SocketAddr, rc::Rc, sync::Arc};

pub use peer::Peer;
use splice_api::Scheme;
use splice_gateway_core::{
    Destination, Directory, Service,
    http::{Exchange, HttpBudget, RequestReader},
};
use splice_proto::{frame::ConnectionInfo, id::ServiceId, listen::RouteStamp};

use crate::{environment::Environment, gateway::AcceptedConnection, routes::REQUESTS};

const MAX_CLIENT_COUNT_PER_URL: usize = 3;
/// Each service has a `ws` URL here, whose path is its name.
pub const HTTP_ADDRESS: &str = "127.0.0.1:88";

pub type SharedPeer = Rc<RefCell<Peer>>;

#[derive(Default)]
pub struct Clients {
    peers: Vec<SharedPeer>,
    /// Every connection of this gateway, closed ones included.
    connection_indexes: Vec<usize>,
    /// The addresses that served a whole connection after the last fault, which checks P4.
    served_addresses: BTreeSet<SocketAddr>,
}

/// A connection or an HTTP request that has its service.
pub struct RoutedClient {
    pub peer: SharedPeer,
    pub service: Arc<Service>,
    pub info: Box<ConnectionInfo>,
    pub stamp: Box<RouteStamp>,
    pub exchange: Option<Box<Exchange>>,
}

/// Lists each open client, and then the served addresses.
impl fmt::Debug for Clients {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |peer: &Peer| {
            (
                peer.address,
                peer.connection_index,
                peer.is_multiplexed,
                peer.has_stream,
                peer.input.len(),
                peer.has_sent_end,
                peer.has_received_end,
            )
        };
        formatter
            .debug_list()
            .entries(self.peers.iter().map(|peer| describe(&peer.borrow())))
            .entry(&self.served_addresses)
            .finish()
    }
}

impl Clients {
    pub fn plan_resets(&self, environment: &mut Environment) {
        for &index in &self.connection_indexes {
            environment.checker.connections[index].is_reset_planned = true;
        }
    }

    /// Lets the gateway of `target` answer for a peer, after an evacuation has moved it there.
    pub fn pass_peer(&mut self, peer: &SharedPeer, target: &mut Self) {
        let indexes = peer.borrow().list_indexes();
        self.peers.retain(|other| !Rc::ptr_eq(other, peer));
        self.connection_indexes.retain(|index| !indexes.contains(index));
        target.peers.push(peer.clone());
        target.connection_indexes.extend(indexes);
    }

    /// A tunnel carries the last input of closed connections, so a crash of its `target` may reset those too.
    pub fn share_closed_connections(
        &self,
        service_id: ServiceId,
        target: &mut Self,
        environment: &Environment,
    ) {
        for &index in &self.connection_indexes {
            let is_open = (self.peers.iter().map(|peer| peer.borrow()))
                .any(|peer| !peer.is_closed && peer.list_indexes().contains(&index));
            if !is_open
                && environment.checker.connections[index].service_id == service_id
                && !target.connection_indexes.contains(&index)
            {
                target.connection_indexes.push(index);
            }
        }
    }

    /// Ends a peer that was committed to a gateway which has crashed, unless it was passed there.
    pub fn lose_peer(&mut self, peer: &SharedPeer, environment: &mut Environment) {
        for peer in self.peers.extract_if(.., |other| Rc::ptr_eq(other, peer)) {
            peer.borrow().plan_reset(environment);
        }
    }

    pub fn is_drained(&self, url_count: usize) -> bool {
        self.peers.is_empty() && self.served_addresses.len() == url_count
    }

    /// Lets each client act, and returns those that `directory` routes now.
    pub fn run_step(
        &mut self,
        is_accepting: bool,
        directory: &Directory,
        budget: &HttpBudget,
        environment: &mut Environment,
    ) -> Vec<RoutedClient> {
        let mut routed = Vec::new();
        for shared_peer in self.peers.clone() {
            let mut peer = shared_peer.borrow_mut();
            self.served_addresses.extend(peer.has_proved_service.then_some(peer.address));
            peer.run_step(environment);
            if let Some(reader) = peer.reader.take_if(|_| is_accepting) {
                drop(peer);
                routed.extend(self.send_request(
                    shared_peer,
                    reader,
                    directory,
                    budget,
                    environment,
                ));
            }
        }
        self.peers.retain(|peer| !peer.borrow().is_closed);
        routed
    }

    /// Dials the listen URL of a random service. The checker expects the owner in control's map,
    /// unless routes change. Then half of the clients dial one of [`REQUESTS`].
    pub fn connect_client(
        &mut self,
        connection: Option<Rc<AcceptedConnection>>,
        directory: &Directory,
        environment: &mut Environment,
    ) -> Option<RoutedClient> {
        let services = environment.control.map.list_services();
        let owner = &services[environment.draw_index(services.len())];
        let has_route_changes = environment.options.has_route_changes;
        let is_quic = connection.as_ref().map(|connection| connection.is_quic);
        let may_use_http = !environment.is_draining && is_quic != Some(true);
        let request_index = (has_route_changes && may_use_http && environment.draw_bool(0.5))
            .then(|| environment.draw_index(REQUESTS.len()));
        let request = request_index.map(|index| &REQUESTS[index]);
        let is_http = request.is_none() && may_use_http && environment.draw_bool(0.1);
        let address = match request {
            _ if is_http => HTTP_ADDRESS.parse().expect("valid address"),
            Some(request) => request.get_address(),
            None => owner.listen[0].get_address(),
        };
        let peer_count = self.peers.iter().filter(|peer| peer.borrow().address == address).count();
        if peer_count >= MAX_CLIENT_COUNT_PER_URL || self.served_addresses.contains(&address) {
            return None;
        }
        let scheme = if is_http || request.is_some() { Scheme::Ws } else { Scheme::Tcp };
        let (mut destination, mut peer) = (
            Destination::from_address(scheme, address),
            Peer::new(address, connection, environment),
        );
        let found = match request {
            _ if is_http => {
                peer.reader = Some(RequestReader::new(destination.into()));
                self.peers.push(Rc::new(peer.into()));
                return None;
            }
            Some(request) => directory.route_request(&mut destination, request.host, request.path),
            None => directory.route_destination(&mut destination),
        };
        let service = found.ok()?.service;
        if request.is_none() && is_quic.unwrap_or_else(|| environment.draw_bool(0.3)) {
            (destination.scheme, peer.is_multiplexed, peer.has_stream) =
                (Scheme::Quic, true, environment.draw_bool(0.5));
        }
        self.peers.push(Rc::new(peer.into()));
        let client = self.record_client(
            self.peers.last()?.clone(),
            &destination,
            service,
            owner.service_id,
            environment,
        );
        if let Some(request_index) = request_index {
            environment.routes.record_dial(client.peer.borrow().connection_index, request_index);
        }
        Some(client)
    }

    /// Sends the next request of an HTTP connection to a random service, or closes the connection.
    fn send_request(
        &mut self,
        peer: SharedPeer,
        mut reader: RequestReader,
        directory: &Directory,
        budget: &HttpBudget,
        environment: &mut Environment,
    ) -> Option<RoutedClient> {
        let services = environment.control.map.list_services();
        let owner = &services[environment.draw_index(services.len())];
        let [request_len, response_len] =
            [(); 2].map(|()| environment.draw_payload(usize::MAX).len());
        let head =
            format!("POST /{} HTTP/1.1\r\nContent-Length: {request_len}\r\n\r\n", owner.name);
        reader.push_bytes(head.as_bytes());
        let routed = reader.route_request(directory, budget).ok().flatten();
        let Some(routed) = routed.filter(|_| !environment.is_draining) else {
            peer.borrow_mut().is_closed = true;
            return None;
        };
        let client = self.record_client(
            peer,
            &routed.destination,
            routed.found.service,
            owner.service_id,
            environment,
        );
        client.peer.borrow_mut().start_exchange(head, request_len, response_len, environment);
        Some(RoutedClient { exchange: Some(routed.exchange), ..client })
    }

    fn record_client(
        &mut self,
        peer: SharedPeer,
        destination: &Destination,
        service: Arc<Service>,
        owner_id: ServiceId,
        environment: &mut Environment,
    ) -> RoutedClient {
        let (stamp, first_index) =
            (destination.create_stamp(service.id), environment.checker.connections.len());
        let expected_id = if environment.options.has_route_changes { service.id } else { owner_id };
        peer.borrow_mut().connection_index = first_index;
        for index in peer.borrow().list_indexes() {
            self.connection_indexes.push(environment.checker.add_connection(expected_id));
            environment.routes.map_versions.insert(index, stamp.map_version);
        }
        environment.checker.connections[first_index].has_stream = peer.borrow().has_stream;
        let info =
            destination.describe_connection(([127, 0, 0, 1], first_index as u16).into()).into();
        RoutedClient { peer, service, info, stamp, exchange: None }
    }
}
