//! The TCP connections that the child opens.
//!
//! Its SYN waits in the queue until the host's own attempt has ended, so its `connect` has the same
//! result as on the host.

use std::{
    cell::RefCell,
    collections::HashMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use socket2::{Domain, Type};
use splice_namespace::{
    SocketFactory,
    network::{DIVERT_PORT, PacketId, Verdict, is_internal_address},
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
    task::spawn_local,
    time::sleep,
};

use super::{
    Flow, Network, RETRY_INTERVAL, convert_error, direct::Peer, get_chosen_ip,
    socket_table::SocketTable,
};
use crate::forward::is_reserved_address;

const LISTEN_BACKLOG: i32 = 4096;
/// Nothing reports that the child has closed a socket that is still connecting.
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct TcpOutbound {
    network: Arc<Network>,
    table: SocketTable,
    /// The connections that are being made. Each gets the sidecar's end once that is accepted.
    attempts: RefCell<HashMap<Flow, Option<oneshot::Sender<TcpStream>>>>,
}

/// Where a connection of the child goes.
enum Route {
    /// The child itself listens there.
    Internal,
    /// From the host.
    Direct,
    Rejected(Verdict),
}

pub(super) fn open_listeners(sockets: &SocketFactory) -> io::Result<Vec<std::net::TcpListener>> {
    let ips = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    let open_listener = |ip| {
        let address = SocketAddr::new(ip, DIVERT_PORT);
        let domain = Domain::for_address(address);
        let socket =
            sockets.create_transparent_socket(domain, Type::STREAM, None, Verdict::Deliver)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    ips.into_iter().filter(|ip| ip.is_ipv4() || sockets.has_ipv6()).map(open_listener).collect()
}

impl TcpOutbound {
    pub fn start(
        network: Arc<Network>,
        listeners: Vec<std::net::TcpListener>,
    ) -> io::Result<Rc<Self>> {
        let table = SocketTable::open(Some(&network.sockets)).map_err(io::Error::other)?;
        let outbound = Rc::new(Self { network, table, attempts: RefCell::default() });
        for listener in listeners {
            spawn_local(outbound.clone().accept_connections(TcpListener::from_std(listener)?));
        }
        Ok(outbound)
    }

    pub fn handle_syn(self: &Rc<Self>, id: PacketId, flow: Flow) {
        if let Some(sender) = self.attempts.borrow().get(&flow) {
            // A retransmission.
            let verdict = if sender.is_some() { Verdict::Divert } else { Verdict::Discard };
            return self.network.send_verdict(id, verdict);
        }
        match self.select_route(flow.destination) {
            Route::Internal => self.network.send_verdict(id, Verdict::Deliver),
            Route::Rejected(verdict) => self.network.send_verdict(id, verdict),
            Route::Direct => {
                self.attempts.borrow_mut().insert(flow, None);
                spawn_local(self.clone().relay_directly(id, flow));
            }
        }
    }

    fn select_route(&self, destination: SocketAddr) -> Route {
        let Ok(listeners) = self.table.list_listeners(destination.port()) else {
            return Route::Rejected(Verdict::Discard);
        };
        let ip = destination.ip();
        let is_listening =
            destination.port() != DIVERT_PORT && listeners.iter().any(|it| it.accepts_ip(ip));
        // A wildcard listener also has the host's addresses, by which a program may name itself.
        if is_listening && (is_internal_address(ip) || UdpSocket::bind((ip, 0)).is_ok()) {
            Route::Internal
        } else if is_reserved_address(ip) {
            Route::Rejected(Verdict::Refuse)
        } else {
            Route::Direct
        }
    }

    async fn relay_directly(self: Rc<Self>, id: PacketId, flow: Flow) {
        let peer = Peer::Destination(flow.destination);
        let registration = self.network.direct.admit_connection(peer).await;
        let connection = self.run_until_abandoned(flow, connect_from_host(flow));
        let sockets = match registration.run_until_reset(connection).await {
            Ok(host) => self.complete_handshake(id, flow).await.map(|child| (child, host)),
            Err(error) => {
                self.network.send_verdict(id, convert_error(&error));
                Err(error)
            }
        };
        self.attempts.borrow_mut().remove(&flow);
        if let Ok((child, host)) = sockets {
            registration.relay_bytes(child, host).await;
        }
    }

    /// Lets the child's `connect` succeed, and returns the sidecar's end.
    async fn complete_handshake(&self, id: PacketId, flow: Flow) -> io::Result<TcpStream> {
        let (sender, receiver) = oneshot::channel();
        self.attempts.borrow_mut().insert(flow, Some(sender));
        self.network.send_verdict(id, Verdict::Divert);
        self.run_until_abandoned(flow, async { receiver.await.map_err(io::Error::other) }).await
    }

    async fn run_until_abandoned<T>(
        &self,
        flow: Flow,
        future: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let wait_for_abandonment = async {
            sleep(ABANDONMENT_CHECK_INTERVAL).await;
            while self.table.is_connecting(flow.source).unwrap_or(true) {
                sleep(ABANDONMENT_CHECK_INTERVAL).await;
            }
            // The handshake may have completed just now.
            sleep(RETRY_INTERVAL).await;
        };
        tokio::select! {
            biased;
            result = future => result,
            () = wait_for_abandonment => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// The local address of a diverted connection is the destination that the child has named.
    async fn accept_connections(self: Rc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await.and_then(|it| Ok((it.0.local_addr()?, it))) {
                Ok((destination, (socket, source))) => {
                    let mut attempts = self.attempts.borrow_mut();
                    let attempt = attempts.get_mut(&Flow { source, destination });
                    if let Some(sender) = attempt.and_then(Option::take) {
                        let _ = sender.send(socket);
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection of the child");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

async fn connect_from_host(Flow { source, destination }: Flow) -> io::Result<TcpStream> {
    let socket = if destination.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(ip) = get_chosen_ip(source) {
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    socket.connect(destination).await
}
