//! The datagrams that the child sends, name resolution included.
//!
//! Each socket of the child gets one socket on the host, which any peer may answer.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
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
use tokio::{
    io::Interest,
    net::UdpSocket,
    task::{AbortHandle, spawn_local},
    time::{sleep, timeout},
};

use super::{
    Flow, Injector, Network, convert_error,
    direct::{Peer, Registration},
    dns_queries::{Query, QueryTable},
    get_chosen_ip,
    socket_table::SocketTable,
};
use crate::forward::is_reserved_address;

const DNS_PORT: u16 = 53;
/// As the mapping of a NAT, by RFC 4787.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Nothing reports that the child has closed a socket.
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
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
}

struct Mapping {
    child_address: SocketAddr,
    socket: UdpSocket,
    use_time: Cell<Instant>,
    is_only_dns: Cell<bool>,
}

/// The sender of a datagram that the child has received.
enum Sender {
    Resolver,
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
        }
    }

    /// Sends `payload` from the host, and returns the verdict on the child's packet.
    pub fn send(self: &Rc<Self>, flow: Flow, payload: &[u8]) -> Verdict {
        self.send_datagram(flow, payload, Query::parse(flow, payload))
    }

    pub fn repeat_query(self: &Rc<Self>, query: &Query) {
        self.send_datagram(query.flow, &query.payload, Some(query.clone()));
    }

    /// See [`QueryTable::list_queries`].
    pub fn list_queries(&self, freeze_time: Instant) -> Vec<Query> {
        self.queries.borrow().list_queries(freeze_time)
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
                socket.send_to(payload, &flow.destination.into())
            })?;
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
        let has_socket = || {
            SocketTable::open(Some(&self.network.sockets))?
                .has_udp_socket(mapping.child_address.port())
        };
        while mapping.use_time.get().elapsed() < IDLE_TIMEOUT && has_socket().unwrap_or(true) {
            sleep(SESSION_CHECK_INTERVAL).await;
        }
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
        mapping.use_time.set(Instant::now());
        let source = SocketAddr::try_from(source.ok_or(io::ErrorKind::InvalidData)?)?;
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
                let flow = Flow { source: mapping.child_address, destination };
                self.injector.borrow_mut().inject_datagram(flow, &[], convert_error(error));
            }
        }
    }
}

/// It has the child's port too, unless that is in use on the host.
fn open_host_socket(child_address: SocketAddr) -> io::Result<UdpSocket> {
    let (wildcard_ip, level, option) = match child_address.is_ipv6() {
        true => (IpAddr::from(Ipv6Addr::UNSPECIFIED), libc::SOL_IPV6, libc::IPV6_RECVERR),
        false => (Ipv4Addr::UNSPECIFIED.into(), libc::SOL_IP, libc::IP_RECVERR),
    };
    let ip = get_chosen_ip(child_address).unwrap_or(wildcard_ip);
    let addresses = [child_address.port(), 0].map(|port| SocketAddr::new(ip, port));
    let socket = std::net::UdpSocket::bind(&addresses[..])?;
    socket.set_nonblocking(true)?;
    socket.set_broadcast(true)?;
    set_integer_option(socket.as_fd(), level, option, 1)?;
    UdpSocket::from_std(socket)
}
