//! The datagrams that the child sends, name resolution included.
//!
//! Each socket of the child gets one socket on the host, which only its peers may answer.

use std::{
    cell::{Cell, RefCell},
    collections::{HashMap, HashSet},
    io,
    mem::MaybeUninit,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsFd,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use socket2::SockRef;
use splice_io::socket::set_integer_option;
use splice_namespace::network::Verdict;
use splice_proto::outbound::is_listed;
use tokio::{
    io::Interest,
    net::UdpSocket,
    task::{AbortHandle, spawn_local},
    time::{sleep, timeout},
};

use super::{
    Flow, Injector, Network,
    access::{get_access, watch_access},
    convert_error,
    direct::{Peer, Registration},
    dns_queries::{Query, QueryTable},
    get_chosen_ip,
    socket_table::SocketTable,
    udp_peers::UdpPeers,
};
use crate::forward::is_reserved_address;

const DNS_PORT: u16 = 53;
/// As the mapping of a NAT, by RFC 4787.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Nothing reports that the child has closed a socket.
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const FIRST_SESSION_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// How long a move waits for the answer to a socket's first request. A StatsD daemon sends none.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a request that is younger than the move. Further ones wait meanwhile.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long an unanswered request shows that its destination sends no prompt answer.
const SILENCE_DURATION: Duration = Duration::from_secs(10);
/// Further datagrams are sent, although a move would lose their answers.
const MAX_DEFERRED_COUNT: usize = 1024;
/// A further socket replaces the least recently used one.
const MAX_MAPPING_COUNT: usize = 1024;
const MAX_DATAGRAM_BYTES: usize = 0xffff;

pub(super) struct UdpOutbound {
    network: Arc<Network>,
    /// Keyed by the address of the child's socket.
    mappings: RefCell<HashMap<SocketAddr, (Rc<Mapping>, AbortHandle)>>,
    queries: RefCell<QueryTable>,
    injector: RefCell<Injector>,
    buffer: RefCell<Vec<u8>>,
    /// From shortly before a move's pause: the first requests, which the target will send.
    deferred_requests: RefCell<Option<Vec<Query>>>,
    /// The port to which the service's UDP clients send.
    client_port: Cell<Option<u16>>,
    /// The datagrams from `client_port` that wait for the first view.
    early_datagrams: RefCell<Vec<Query>>,
    has_warned_of_drop: Cell<bool>,
}

struct Mapping {
    child_address: SocketAddr,
    socket: UdpSocket,
    use_time: Cell<Instant>,
    is_only_dns: Cell<bool>,
    peers: RefCell<UdpPeers>,
}

/// The sender of a datagram that the child has received.
enum Sender {
    Resolver,
    /// The socket has not sent to it, so its datagram is dropped.
    Unknown,
    Other(SocketAddr),
}

impl UdpOutbound {
    pub fn new(network: Arc<Network>) -> Self {
        let buffer = vec![0; MAX_DATAGRAM_BYTES].into();
        let injector = Injector::new(&network.sockets).into();
        Self {
            network,
            mappings: RefCell::default(),
            queries: RefCell::default(),
            injector,
            buffer,
            deferred_requests: RefCell::default(),
            client_port: Cell::default(),
            early_datagrams: RefCell::default(),
            has_warned_of_drop: Cell::default(),
        }
    }

    /// Sends `payload` from the host, and returns the verdict on the child's packet.
    pub fn send(self: &Rc<Self>, flow: Flow, payload: &[u8]) -> Verdict {
        let query = Query::parse(flow, payload);
        if query.is_none()
            && (self.may_reach_client(flow, payload) || self.defer_request(flow, payload))
        {
            return Verdict::Discard;
        }
        self.send_datagram(flow, payload, query)
    }

    pub fn set_client_port(self: &Rc<Self>, port: u16) {
        self.client_port.set(Some(port));
        let outbound = self.clone();
        spawn_local(async move {
            let _ = watch_access().wait_for(Option::is_some).await;
            outbound.early_datagrams.take().iter().for_each(|it| outbound.repeat_query(it));
        });
    }

    /// A server may remember a client for longer than any flow or sidecar exists. A datagram from
    /// the host would reveal the host to that client, and bypass the gateway's limits.
    ///
    /// Before the first view, it keeps a copy of the datagram.
    fn may_reach_client(&self, flow: Flow, payload: &[u8]) -> bool {
        if self.client_port.get() != Some(flow.source.port()) {
            return false;
        }
        let Some(access) = get_access() else {
            let mut datagrams = self.early_datagrams.borrow_mut();
            if datagrams.len() < MAX_DEFERRED_COUNT {
                datagrams.push(Query::new(flow, payload));
            }
            return true;
        };
        let is_dropped = access.outbound.has_udp_url && !is_resettable(flow.destination);
        if is_dropped && !self.has_warned_of_drop.replace(true) {
            tracing::warn!(
                "dropping a datagram from the server's port to {0}, which has no flow; if that is \
                 no client, `splice service update NAME --outbound-resettable {0}` lets it pass",
                flow.destination
            );
        }
        is_dropped
    }

    /// See [`super::DnsQueries::defer_requests`].
    pub fn defer_requests(&self, move_start_time: Instant) -> bool {
        let (mut has_old_request, mut has_request) = (false, false);
        let (mappings, now) = (self.mappings.borrow(), Instant::now());
        let mut requests = Vec::new();
        mappings.values().for_each(|(it, _)| requests.extend(it.peers.borrow().iter_requests()));
        let is_awaited = create_request_filter(&requests, move_start_time, now);
        for (mapping, _) in mappings.values() {
            let peers = mapping.peers.borrow();
            let awaited_requests = (peers.iter_requests())
                .filter(|&(peer, time)| is_awaited(peer, time) && !is_resettable(peer));
            if let Some(time) = awaited_requests.map(|(_, time)| time).min()
                && self.has_child_socket(mapping)
            {
                has_request = true;
                has_old_request |= time < move_start_time;
            }
        }
        if !has_old_request {
            self.deferred_requests.borrow_mut().get_or_insert_default();
        }
        !has_request
    }

    pub fn resume_requests(self: &Rc<Self>) {
        self.deferred_requests.take().iter().flatten().for_each(|it| self.repeat_query(it));
    }

    /// Returns whether the datagram waits for the end of a move.
    fn defer_request(&self, flow: Flow, payload: &[u8]) -> bool {
        let mut requests = self.deferred_requests.borrow_mut();
        let Some(requests) = requests.as_mut().filter(|it| it.len() < MAX_DEFERRED_COUNT) else {
            return false;
        };
        let is_deferred = !is_resettable(flow.destination)
            && (self.mappings.borrow().get(&flow.source))
                .is_none_or(|(it, _)| it.peers.borrow().is_first_request(flow.destination));
        requests.extend(is_deferred.then(|| Query::new(flow, payload)));
        is_deferred
    }

    pub fn repeat_query(self: &Rc<Self>, query: &Query) {
        match Query::parse(query.flow, &query.payload) {
            Some(_) => self.send_datagram(query.flow, &query.payload, Some(query.clone())),
            None => self.send(query.flow, &query.payload),
        };
    }

    /// Returns those of [`QueryTable::list_queries`], and the deferred requests.
    pub fn list_queries(&self, freeze_time: Instant) -> Vec<Query> {
        let mut queries = self.queries.borrow().list_queries(freeze_time);
        queries.extend(self.deferred_requests.borrow().iter().flatten().cloned());
        queries
    }

    fn send_datagram(self: &Rc<Self>, flow: Flow, payload: &[u8], query: Option<Query>) -> Verdict {
        if is_reserved_address(flow.destination.ip()) {
            return Verdict::Refuse;
        }
        let result = self.find_or_open_mapping(flow.source).and_then(|mapping| {
            mapping.use_time.set(Instant::now());
            let socket = SockRef::from(&mapping.socket);
            // The first attempt may only report the error of an earlier datagram.
            socket.send_to(payload, &flow.destination.into()).or_else(|error| {
                self.report_errors(&mapping, &error);
                // Only the kernel knows which addresses are broadcast addresses.
                if error.raw_os_error() == Some(libc::EACCES) {
                    socket.set_broadcast(true)?;
                    mapping.peers.borrow_mut().accepts_all = true;
                }
                socket.send_to(payload, &flow.destination.into())
            })?;
            let is_request = query.is_none();
            mapping.peers.borrow_mut().record_output(flow.destination, is_request, Instant::now());
            match query {
                Some(query) => self.queries.borrow_mut().add_query(query, Instant::now()),
                None => mapping.is_only_dns.set(false),
            }
            Ok(())
        });
        result.map_or_else(|error| convert_error(&error), |()| Verdict::Discard)
    }

    fn find_or_open_mapping(self: &Rc<Self>, child_address: SocketAddr) -> io::Result<Rc<Mapping>> {
        let mut mappings = self.mappings.borrow_mut();
        if let Some((mapping, _)) = mappings.get(&child_address) {
            return Ok(mapping.clone());
        }
        if mappings.len() >= MAX_MAPPING_COUNT
            && let Some((oldest, _)) = mappings.values().min_by_key(|it| it.0.use_time.get())
            && let address = oldest.child_address
            && let Some((_, task)) = mappings.remove(&address)
        {
            task.abort();
        }
        let mapping = Rc::new(Mapping {
            child_address,
            socket: open_host_socket(child_address)?,
            use_time: Instant::now().into(),
            is_only_dns: true.into(),
            peers: RefCell::default(),
        });
        let task = spawn_local(self.clone().relay_answers(mapping.clone()));
        mappings.insert(child_address, (mapping.clone(), task.abort_handle()));
        Ok(mapping)
    }

    async fn relay_answers(self: Rc<Self>, mapping: Rc<Mapping>) {
        if let Some(session) = self.relay_until_session(&mapping).await {
            let relay = async {
                loop {
                    self.receive_answer(&mapping).await;
                }
            };
            let _ = tokio::select! {
                result = session.run_until_reset::<()>(relay) => result,
                () = self.wait_for_session_end(&mapping) => Ok(()),
            };
        }
        self.mappings.borrow_mut().remove(&mapping.child_address);
    }

    /// An answer that is not from a resolver begins a session, which a move would break.
    async fn relay_until_session(&self, mapping: &Mapping) -> Option<Registration> {
        while mapping.use_time.get().elapsed() < IDLE_TIMEOUT {
            match self.receive_answer(mapping).await {
                Some(Sender::Other(peer)) => {
                    let session = self.network.direct.try_admit_connection(Peer::Datagrams(peer));
                    if session.is_some() {
                        return session;
                    }
                }
                Some(Sender::Resolver)
                    if mapping.is_only_dns.get()
                        && !self.queries.borrow().has_unanswered_query(mapping.child_address) =>
                {
                    break;
                }
                _ => {}
            }
        }
        None
    }

    async fn wait_for_session_end(&self, mapping: &Mapping) {
        let mut interval = FIRST_SESSION_CHECK_INTERVAL;
        while mapping.use_time.get().elapsed() < IDLE_TIMEOUT && self.has_child_socket(mapping) {
            sleep(interval).await;
            interval = SESSION_CHECK_INTERVAL.min(interval * 2);
        }
    }

    fn has_child_socket(&self, mapping: &Mapping) -> bool {
        let table = SocketTable::open(Some(&self.network.sockets));
        table.and_then(|it| it.has_udp_socket(mapping.child_address.port())).unwrap_or(true)
    }

    /// Returns `None` after an error or [`SESSION_CHECK_INTERVAL`].
    async fn receive_answer(&self, mapping: &Mapping) -> Option<Sender> {
        let interest = Interest::READABLE | Interest::ERROR;
        let receive = mapping.socket.async_io(interest, || self.relay_answer(mapping));
        let result = timeout(SESSION_CHECK_INTERVAL, receive).await.ok()?;
        result.map_err(|error| self.report_errors(mapping, &error)).ok()
    }

    fn relay_answer(&self, mapping: &Mapping) -> io::Result<Sender> {
        let mut buffer = self.buffer.borrow_mut();
        let flags = rustix::net::RecvFlags::empty();
        let (byte_count, _, source) =
            rustix::net::recvfrom(&mapping.socket, &mut buffer[..], flags)?;
        let source = SocketAddr::try_from(source.ok_or(io::ErrorKind::InvalidData)?)?;
        if !mapping.peers.borrow_mut().admit_input(source, Instant::now()) {
            return Ok(Sender::Unknown);
        }
        mapping.use_time.set(Instant::now());
        let flow = Flow { source, destination: mapping.child_address };
        self.injector.borrow_mut().inject_datagram(flow, &buffer[..byte_count], Verdict::Deliver);
        let is_answer =
            self.queries.borrow_mut().handle_answer(flow, &buffer[..byte_count], Instant::now());
        Ok(if is_answer || source.port() == DNS_PORT {
            Sender::Resolver
        } else {
            Sender::Other(source)
        })
    }

    /// Repeats each datagram that got an ICMP error inside the namespace, where it gets one too.
    fn report_errors(&self, mapping: &Mapping, error: &io::Error) {
        let socket = SockRef::from(&mapping.socket);
        while let Ok((_, destination)) =
            socket.recv_from_with_flags(&mut [MaybeUninit::uninit()], libc::MSG_ERRQUEUE)
        {
            if let Some(destination) = destination.as_socket() {
                mapping.peers.borrow_mut().admit_input(destination, Instant::now());
                let flow = Flow { source: mapping.child_address, destination };
                self.injector.borrow_mut().inject_datagram(flow, &[], convert_error(error));
            }
        }
    }
}

/// Returns a function that says whether a move waits for one of the unanswered `requests`.
///
/// New requests are deferred while it waits for a late one, so it skips those to a silent destination.
fn create_request_filter(
    requests: &[(SocketAddr, Instant)],
    move_start_time: Instant,
    now: Instant,
) -> impl Fn(SocketAddr, Instant) -> bool {
    let silent_peers: HashSet<_> = (requests.iter())
        .filter(|&&(_, time)| (LATE_ANSWER_TIMEOUT..SILENCE_DURATION).contains(&(now - time)))
        .map(|&(peer, _)| peer)
        .collect();
    move |peer, time| match time < move_start_time {
        true => now - time < ANSWER_TIMEOUT,
        false => now - time < LATE_ANSWER_TIMEOUT && !silent_peers.contains(&peer),
    }
}

fn is_resettable(address: SocketAddr) -> bool {
    get_access().is_some_and(|access| is_listed(&access.outbound.resettable, address))
}

/// Its port is random. The child's own would pass to the next service that has that private port.
fn open_host_socket(child_address: SocketAddr) -> io::Result<UdpSocket> {
    let (wildcard_ip, level, option) = match child_address.is_ipv6() {
        true => (IpAddr::from(Ipv6Addr::UNSPECIFIED), libc::SOL_IPV6, libc::IPV6_RECVERR),
        false => (Ipv4Addr::UNSPECIFIED.into(), libc::SOL_IP, libc::IP_RECVERR),
    };
    let ip = get_chosen_ip(child_address).unwrap_or(wildcard_ip);
    let socket = std::net::UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    set_integer_option(socket.as_fd(), level, option, 1)?;
    UdpSocket::from_std(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_awaits_no_late_request_to_a_silent_destination() {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let [silent_peer, other_peer] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let requests = [
            (other_peer, get_time(0)),
            (silent_peer, get_time(16)),
            (silent_peer, get_time(19)),
            (other_peer, get_time(19)),
        ];
        let is_awaited = create_request_filter(&requests, get_time(17), get_time(20));
        assert_eq!(requests.map(|(peer, time)| is_awaited(peer, time)), [false, true, false, true]);
    }
}
