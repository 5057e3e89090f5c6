//! Connects the child's network namespace with the host's network.
//!
//! A gateway carries the child's own connections to the listed destinations. The others, and its
//! datagrams, are repeated from the host, so they have the host's source address and reach, its
//! loopback included. A thread does that, because a server already connects while it starts.
//! See `journal/child-namespaces.md`.

pub(crate) mod socket_table;

mod access;
mod direct;
mod dns_queries;
mod exposed;
mod gateways;
mod injector;
mod loopback;
mod outbound_tcp;
mod outbound_udp;
mod own_address;
mod udp_peers;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsFd,
    rc::Rc,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use splice_namespace::{
    SocketFactory,
    network::{PacketId, PacketQueue, Verdict},
};
pub(crate) use splice_proto::outbound::Flow;
use tokio::{sync::mpsc, task::LocalSet};

pub(crate) use self::{
    access::{publish_view, wait_for_access},
    direct::{DirectConnections, Peer},
    dns_queries::Query,
    exposed::check_exposed_address,
    gateways::{GatewayConnections, OutboundSource, OutboundTarget},
    injector::Injector,
    loopback::avoid_loopback,
    own_address::list_interface_ips,
};
use self::{outbound_tcp::TcpOutbound, outbound_udp::UdpOutbound};
use crate::forward::is_reserved_address;

/// How long the child's last output may take to leave the host, unless it has a save timeout.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// The wait after an error that may persist, such as a full descriptor table.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a move's pause waits for the thread.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// The thread ends when this and each [`DnsQueries`] are dropped.
pub(crate) struct HostRelay {
    direct: DirectConnections,
    gateways: GatewayConnections,
    requests: mpsc::UnboundedSender<Request>,
    flush_deadline: Option<Instant>,
}

/// Carries the child's unanswered DNS queries, and the datagrams that a move defers, through it.
pub(crate) struct DnsQueries(mpsc::UnboundedSender<Request>);

enum Request {
    ExposePort(SocketAddr),
    ListQueries { freeze_time: Instant, reply: std::sync::mpsc::Sender<Vec<Query>> },
    RepeatQueries(Vec<Query>),
    DeferRequests { move_start_time: Instant, reply: std::sync::mpsc::Sender<bool> },
    ResumeRequests,
    SetClientPort(u16),
}

/// What the thread's tasks share.
struct Network {
    sockets: SocketFactory,
    queue: PacketQueue,
    gateways: GatewayConnections,
    direct: DirectConnections,
}

impl HostRelay {
    pub fn start(sockets: &SocketFactory) -> Result<Self> {
        let queue = PacketQueue::open(sockets).context(
            "cannot open the packet queue, which needs the kernel module nfnetlink_queue",
        )?;
        let listeners = outbound_tcp::open_listeners(sockets)
            .context("cannot listen for the child's connections")?;
        let direct = DirectConnections::default();
        let gateways = GatewayConnections::start()?;
        let network = Network {
            sockets: sockets.clone(),
            queue,
            direct: direct.clone(),
            gateways: gateways.clone(),
        };
        let network = Arc::new(network);
        let weak_network = Arc::downgrade(&network);
        thread::Builder::new()
            .name("keepalive".into())
            .spawn(move || gateways::mirror_keepalives(&weak_network))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (requests, receiver) = mpsc::unbounded_channel();
        thread::Builder::new().name("host-relay".into()).spawn(move || {
            let relay = relay_packets(network, listeners, receiver);
            if let Err(error) = LocalSet::new().block_on(&runtime, relay) {
                tracing::error!(%error, "cannot relay the child's own connections any more");
                // They would hang, while the instance looks healthy.
                splice_node::exit_process(1);
            }
        })?;
        Ok(Self { direct, gateways, requests, flush_deadline: None })
    }

    pub fn direct(&self) -> &DirectConnections {
        &self.direct
    }

    pub fn gateways(&self) -> &GatewayConnections {
        &self.gateways
    }

    /// Relays the connections to the host's `address` to the same port of the child.
    pub fn expose_port(&self, address: SocketAddr) {
        let _ = self.requests.send(Request::ExposePort(address));
    }

    /// Names the port to which the UDP clients of the service send. Call it before the child starts.
    pub fn set_client_port(&self, port: u16) {
        let _ = self.requests.send(Request::SetClientPort(port));
    }

    /// Lets the drop wait until `deadline` for destinations that are behind the child's last output.
    pub fn extend_flush(&mut self, deadline: Instant) {
        self.flush_deadline = Some(deadline);
    }

    pub fn dns_queries(&self) -> DnsQueries {
        DnsQueries(self.requests.clone())
    }
}

impl DnsQueries {
    /// Returns those that the child, which has stopped after `freeze_time`, may still wait for.
    pub fn list_queries(&self, freeze_time: Instant) -> Result<Vec<Query>> {
        let (reply, receiver) = std::sync::mpsc::channel();
        let _ = self.0.send(Request::ListQueries { freeze_time, reply });
        receiver.recv_timeout(REQUEST_TIMEOUT).context("cannot list the program's DNS queries")
    }

    /// Returns whether no UDP socket of the child awaits a first answer, which a move would lose.
    /// Datagrams to new peers may then wait for the target, or for [`Self::resume_requests`].
    pub fn defer_requests(&self, move_start_time: Instant) -> bool {
        let (reply, receiver) = std::sync::mpsc::channel();
        let _ = self.0.send(Request::DeferRequests { move_start_time, reply });
        receiver.recv_timeout(REQUEST_TIMEOUT).unwrap_or(false)
    }

    pub fn resume_requests(&self) {
        let _ = self.0.send(Request::ResumeRequests);
    }

    pub fn repeat_queries(&self, queries: Vec<Query>) {
        let _ = self.0.send(Request::RepeatQueries(queries));
    }
}

impl Drop for HostRelay {
    fn drop(&mut self) {
        let get_deadline = || {
            let deadline = Instant::now() + FLUSH_TIMEOUT;
            self.flush_deadline.map_or(deadline, |it| it.max(deadline))
        };
        self.direct.wait_for_uploads(get_deadline());
        self.gateways.close_sessions(get_deadline());
    }
}

impl Network {
    fn send_verdict(&self, id: PacketId, verdict: Verdict) {
        if let Err(error) = self.queue.send_verdict(id, verdict) {
            tracing::warn!(%error, ?verdict, "cannot answer a packet of the child");
        }
    }
}

async fn relay_packets(
    network: Arc<Network>,
    listeners: Vec<std::net::TcpListener>,
    mut requests: mpsc::UnboundedReceiver<Request>,
) -> io::Result<()> {
    let tcp = TcpOutbound::start(network.clone(), listeners)?;
    let udp = Rc::new(UdpOutbound::new(network.clone()));
    let (queue, mut buffer) =
        (splice_node::register_descriptor(network.queue.as_fd())?, Vec::new());
    let mut relay_packet = || {
        let (id, packet) = network.queue.receive_packet(&mut buffer)?;
        match parse_packet(packet) {
            Some((flow, None)) => tcp.handle_syn(id, flow),
            Some((flow, Some(payload))) => network.send_verdict(id, udp.send(flow, payload)),
            None => network.send_verdict(id, Verdict::Discard),
        }
        io::Result::Ok(())
    };
    loop {
        tokio::select! {
            // The client port must be known before the child's first packet.
            biased;
            request = requests.recv() => match request {
                None => return Ok(()),
                Some(Request::ExposePort(address)) => {
                    tokio::task::spawn_local(exposed::serve_port(network.clone(), address));
                }
                Some(Request::ListQueries { freeze_time, reply }) => {
                    while relay_packet().is_ok() {}
                    let _ = reply.send(udp.list_queries(freeze_time));
                }
                Some(Request::RepeatQueries(queries)) => {
                    queries.iter().for_each(|query| udp.repeat_query(query));
                }
                Some(Request::DeferRequests { move_start_time, reply }) => {
                    let _ = reply.send(udp.defer_requests(move_start_time));
                }
                Some(Request::ResumeRequests) => udp.resume_requests(),
                Some(Request::SetClientPort(port)) => udp.set_client_port(port),
            },
            readiness = queue.readable() => match relay_packet() {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => readiness?.clear_ready(),
                Err(error) => {
                    tracing::warn!(%error, "cannot receive a packet of the child");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            },
        }
        tokio::task::consume_budget().await;
    }
}

/// Also returns the payload of a datagram. Any other packet is a SYN.
pub(crate) fn parse_packet(packet: &[u8]) -> Option<(Flow, Option<&[u8]>)> {
    let packet = SlicedPacket::from_ip(packet).ok()?;
    let (source, destination): (IpAddr, IpAddr) = match packet.net? {
        NetSlice::Ipv4(ip) => (ip.header().source().into(), ip.header().destination().into()),
        NetSlice::Ipv6(ip) => (ip.header().source().into(), ip.header().destination().into()),
        _ => return None,
    };
    let (source_port, destination_port, payload) = match packet.transport? {
        TransportSlice::Tcp(tcp) => (tcp.source_port(), tcp.destination_port(), None),
        TransportSlice::Udp(udp) => {
            (udp.source_port(), udp.destination_port(), Some(udp.payload()))
        }
        _ => return None,
    };
    let (source, destination) = ((source, source_port), (destination, destination_port));
    Some((Flow { source: source.into(), destination: destination.into() }, payload))
}

/// Returns the source address that the child has chosen with `bind`, if any.
fn get_chosen_ip(source: SocketAddr) -> Option<IpAddr> {
    let default_ips = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    Some(source.ip()).filter(|&ip| !is_reserved_address(ip) && !default_ips.contains(&ip))
}

/// Returns the verdict that gives the child the `error` of the host's attempt.
fn convert_error(error: &io::Error) -> Verdict {
    match error.kind() {
        io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset => Verdict::Refuse,
        io::ErrorKind::HostUnreachable => Verdict::HostUnreachable,
        // The child's own timer decides.
        io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock => Verdict::Discard,
        _ => Verdict::NetworkUnreachable,
    }
}
