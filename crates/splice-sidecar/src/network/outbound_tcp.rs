//! The TCP connections that the child opens.
//!
//! Its SYN waits in the queue until the attempt of the host or of a gateway has ended, so its
//! `connect` has the same result.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use socket2::{Domain, Type};
use splice_namespace::{
    SocketFactory,
    network::{DIVERT_PORT, PacketId, Verdict, is_internal_address},
};
use splice_proto::outbound::ConnectFailure;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
    task::spawn_local,
    time::sleep,
};

use super::{
    Flow, Network, RETRY_INTERVAL,
    access::{get_access, watch_access, watch_until_maintained},
    convert_error,
    direct::Peer,
    get_chosen_ip,
    own_address::is_own_address,
    socket_table::SocketTable,
};
use crate::forward::is_reserved_address;

const LISTEN_BACKLOG: i32 = 4096;
/// Nothing reports that the child has closed a socket that is still connecting.
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A move waits for a handshake, so its abandonment is noticed sooner.
const HANDSHAKE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct TcpOutbound {
    network: Arc<Network>,
    table: SocketTable,
    /// The connections that are being made. Each gets the sidecar's end once that is accepted.
    attempts: RefCell<HashMap<Flow, Option<oneshot::Sender<TcpStream>>>>,
    /// The first connection has started to follow the view, or has found no way to.
    is_view_expected: Cell<Option<bool>>,
}

/// Where a connection of the child goes.
enum Route {
    /// The child itself listens there.
    Internal,
    /// Through a gateway if the operator has listed the destination, and otherwise from the host.
    /// With `is_listening`, the child has the port too, and may name itself by its host's address.
    External {
        is_listening: bool,
    },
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
        let outbound = Rc::new(Self {
            network,
            table,
            attempts: RefCell::default(),
            is_view_expected: Cell::new(None),
        });
        spawn_local(outbound.clone().apply_views());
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
            Route::External { is_listening } => {
                self.attempts.borrow_mut().insert(flow, None);
                spawn_local(self.clone().relay_connection(id, flow, is_listening));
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
        if is_listening && is_internal_address(ip) {
            Route::Internal
        } else if is_reserved_address(ip) {
            Route::Rejected(Verdict::Refuse)
        } else {
            Route::External { is_listening }
        }
    }

    async fn apply_views(self: Rc<Self>) {
        let mut changes = watch_access();
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            get_access().inspect(|access| self.network.gateways.apply_access(access));
        }
    }

    /// Returns once the lists of destinations are known, or will not be before the child has started.
    async fn wait_for_view(&self) {
        let start_watch = || {
            let text = std::fs::read(std::env::var_os(splice_api::LAUNCH_FILE_VARIABLE)?).ok()?;
            Some(spawn_local(watch_until_maintained(serde_json::from_slice(&text).ok()?)))
        };
        if get_access().is_none() {
            let is_expected =
                self.is_view_expected.get().unwrap_or_else(|| start_watch().is_some());
            self.is_view_expected.set(Some(is_expected));
            let _ = watch_access().wait_for(|access| access.is_some() || !is_expected).await;
        }
    }

    async fn relay_connection(self: Rc<Self>, id: PacketId, flow: Flow, is_listening: bool) {
        let view = async {
            self.wait_for_view().await;
            Ok(())
        };
        if self.run_until_abandoned(flow, ABANDONMENT_CHECK_INTERVAL, view).await.is_err() {
            self.network.send_verdict(id, Verdict::Discard);
        } else if is_listening && is_own_address(flow.destination).await {
            self.network.send_verdict(id, Verdict::Deliver);
        } else if get_access().is_some_and(|access| access.is_carried(flow.destination))
            && get_chosen_ip(flow.source).is_none()
        {
            self.relay_through_gateway(id, flow).await;
        } else {
            return self.relay_directly(id, flow).await;
        }
        self.attempts.borrow_mut().remove(&flow);
    }

    async fn relay_through_gateway(&self, id: PacketId, flow: Flow) {
        let connection = async { Ok(self.network.gateways.connect(flow).await) };
        let Ok(result) =
            self.run_until_abandoned(flow, ABANDONMENT_CHECK_INTERVAL, connection).await
        else {
            return self.network.send_verdict(id, Verdict::Discard);
        };
        // A move's pause must find the child's socket either connecting or relayed.
        let _registration =
            self.network.direct.admit_connection(Peer::Destination(flow.destination)).await;
        match result {
            Ok(attempt) => {
                if let Ok(socket) =
                    self.complete_handshake(id, flow).await.and_then(TcpStream::into_std)
                {
                    attempt.attach_socket(socket);
                }
            }
            Err(failure) => self.network.send_verdict(id, convert_failure(failure)),
        }
    }

    async fn relay_directly(self: Rc<Self>, id: PacketId, flow: Flow) {
        let peer = match get_chosen_ip(flow.source) {
            Some(_) => Peer::BoundDestination(flow.destination),
            None => Peer::Destination(flow.destination),
        };
        let registration = self.network.direct.admit_connection(peer).await;
        let connection =
            self.run_until_abandoned(flow, ABANDONMENT_CHECK_INTERVAL, connect_from_host(flow));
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
        self.run_until_abandoned(flow, HANDSHAKE_CHECK_INTERVAL, async {
            receiver.await.map_err(io::Error::other)
        })
        .await
    }

    async fn run_until_abandoned<T>(
        &self,
        flow: Flow,
        interval: Duration,
        future: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let wait_for_abandonment = async {
            sleep(interval).await;
            while self.table.is_connecting(flow.source).unwrap_or(true) {
                sleep(interval).await;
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

fn convert_failure(failure: ConnectFailure) -> Verdict {
    match failure {
        ConnectFailure::Refused | ConnectFailure::ConnectionLimit => Verdict::Refuse,
        ConnectFailure::HostUnreachable => Verdict::HostUnreachable,
        ConnectFailure::NetworkUnreachable => Verdict::NetworkUnreachable,
        // The child repeats its SYN until its own timeout. By then the lists agree again.
        ConnectFailure::ConnectTimeout
        | ConnectFailure::NotListed
        | ConnectFailure::Unavailable => Verdict::Discard,
    }
}

async fn connect_from_host(Flow { source, destination }: Flow) -> io::Result<TcpStream> {
    let socket = if destination.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(ip) = get_chosen_ip(source) {
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    socket.connect(destination).await
}
