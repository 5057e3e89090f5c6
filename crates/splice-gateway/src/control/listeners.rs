//! Keeps one socket bound for each public address that a listen URL needs.

mod closing;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::Instant,
};

use socket2::Socket;
use splice_api::{ListenError, ListenUrl, PublicSocket, Scheme};
use splice_gateway_core::{Admission, Directory, UrlChange};
use splice_proto::{id::ServiceId, listen::to_wildcard};

use crate::{
    config::Config,
    descriptors::ExportedDescriptors,
    mailbox::Mailboxes,
    quic::{self, QuicResources},
    tcp::{Listener, Message},
    udp::{self, UdpResources},
    upgrade::messages::ListenerState,
};

/// Keeps a heartbeat small when a port that thousands of services share cannot be bound.
const MAX_REPORTED_ERROR_COUNT: usize = 256;

/// The sockets that services need. Changes take effect in [`Self::reconcile_sockets`].
pub(super) struct Listeners {
    config: Arc<Config>,
    admission: Arc<Admission>,
    directory: Arc<Directory>,
    tcp_mailboxes: Arc<Mailboxes<Message>>,
    quic: Arc<QuicResources>,
    udp: UdpResources,
    sockets: BTreeMap<SocketKey, BoundAddress>,
    /// The sockets that changed, or that could not be bound.
    unsettled_keys: BTreeSet<SocketKey>,
    /// The sockets that no URL needs but that still receive for UDP flows, and the TCP sockets of a
    /// port that has a closing listener.
    lingering_keys: BTreeSet<SocketKey>,
    /// The TCP listeners that wait for their last handshakes, each with its deadline.
    closing_deadlines: BTreeMap<SocketKey, Instant>,
    /// Those handshakes, at the last reconciliation.
    closing_handshake_count: usize,
    /// Spreads listeners round-robin over the workers.
    bind_count: usize,
}

/// A wildcard address is ordered just before the addresses that it covers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SocketKey {
    kind: SocketKind,
    port: u16,
    address: SocketAddr,
}

/// In the order of reconciliation, so a plain UDP socket closes before QUIC binds its address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SocketKind {
    Tcp,
    Udp,
    Quic,
}

impl SocketKey {
    fn new(kind: SocketKind, address: SocketAddr) -> Self {
        Self { kind, port: address.port(), address }
    }

    fn to_wildcard(self) -> Self {
        Self { address: to_wildcard(self.address), ..self }
    }
}

#[derive(Default)]
struct BoundAddress {
    /// How many URLs of each service need the socket.
    url_counts: HashMap<ServiceId, usize>,
    /// How many listen addresses with former flows need it, to notice that their clients still send.
    former_address_count: usize,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Unbound,
    Failed(String),
    Udp(Arc<udp::Listener>),
    Quic {
        _listener: Arc<quic::Listener>,
    },
    Tcp {
        listener: Arc<Listener>,
        worker_index: usize,
    },
}

impl Listeners {
    pub(super) fn new(
        config: Arc<Config>,
        admission: Arc<Admission>,
        directory: Arc<Directory>,
        tcp_mailboxes: Arc<Mailboxes<Message>>,
        quic: Arc<QuicResources>,
        udp: UdpResources,
    ) -> Self {
        let (sockets, unsettled_keys, lingering_keys, bind_count) = Default::default();
        Self {
            config,
            admission,
            directory,
            tcp_mailboxes,
            quic,
            udp,
            sockets,
            unsettled_keys,
            lingering_keys,
            closing_deadlines: BTreeMap::new(),
            closing_handshake_count: 0,
            bind_count,
        }
    }

    pub(super) fn apply_change(&mut self, change: UrlChange) {
        match change {
            UrlChange::Added(url, service) => self.add_url(&url, service),
            UrlChange::Removed(url, service) => self.remove_url(&url, service),
            UrlChange::FormerFlows { address, is_present } => {
                for key in self.list_address_keys(SocketKind::Udp, address) {
                    let count = &mut self.sockets.entry(key).or_default().former_address_count;
                    *count = count.saturating_add_signed(if is_present { 1 } else { -1 });
                    self.unsettled_keys.insert(key);
                }
            }
        }
    }

    fn add_url(&mut self, url: &ListenUrl, service: ServiceId) {
        for key in self.list_keys(url) {
            *self.sockets.entry(key).or_default().url_counts.entry(service).or_default() += 1;
            self.unsettled_keys.insert(key);
        }
    }

    fn remove_url(&mut self, url: &ListenUrl, service: ServiceId) {
        for key in self.list_keys(url) {
            let Some(socket) = self.sockets.get_mut(&key) else { continue };
            if let Some(count @ 2..) = socket.url_counts.remove(&service) {
                socket.url_counts.insert(service, count - 1);
            }
            self.unsettled_keys.insert(key);
        }
    }

    /// Starts or ends a drain. A drain closes the TCP listeners, so that the kernel refuses new
    /// clients or gives them to another process on the same port.
    pub(super) fn set_accepting(&mut self, is_accepting: bool) {
        if is_accepting != self.admission.is_accepting() {
            tracing::info!(is_accepting, "changed whether new clients are accepted");
            self.admission.set_accepting(is_accepting);
            self.unsettled_keys.extend(self.sockets.keys());
        }
    }

    /// Binds and unbinds the sockets that changed, and retries those that failed. Returns the number
    /// of failures.
    pub(super) fn reconcile_sockets(&mut self) -> usize {
        let mut keys = std::mem::take(&mut self.unsettled_keys);
        keys.append(&mut self.lingering_keys);
        self.defer_closing_ports(&mut keys);
        while let Some(key) = keys.pop_first() {
            let Some(mut socket) = self.sockets.remove(&key) else { continue };
            // The kernel refuses a wildcard socket beside a specific one. So the specific ones
            // close before its first bind, and are bound again if that fails or once it closes.
            for covered_key in self.list_covered_keys(key) {
                if matches!(socket.state, State::Unbound)
                    && !socket.url_counts.is_empty()
                    && let Some(covered) = self.sockets.get_mut(&covered_key)
                {
                    let state = std::mem::take(&mut covered.state);
                    self.free_address(state);
                }
                keys.insert(covered_key);
            }
            if socket.url_counts.is_empty() {
                self.retire_socket(key, socket);
                continue;
            }
            if self.is_bound(key.to_wildcard())
                || (key.kind == SocketKind::Tcp && !self.admission.is_accepting())
            {
                self.unbind_socket(std::mem::take(&mut socket.state));
            } else if matches!(socket.state, State::Unbound | State::Failed(_)) {
                socket.state = self.bind_socket(key).unwrap_or_else(|error| {
                    let message = format!("cannot bind {}: {error}", key.address);
                    if matches!(socket.state, State::Unbound) {
                        tracing::error!("{message}");
                    }
                    self.unsettled_keys.insert(key);
                    State::Failed(message)
                });
            }
            self.sockets.insert(key, socket);
        }
        self.unsettled_keys.len()
    }

    pub(super) fn export_sockets<'a>(
        &'a self,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Vec<ListenerState> {
        let export_socket = |(key, socket): (&SocketKey, &'a BoundAddress)| {
            let State::Tcp { listener, .. } = &socket.state else { return None };
            let sockets = vec![descriptors.push(&listener.socket)];
            Some(ListenerState { is_udp: false, address: key.address, sockets })
        };
        self.sockets.iter().filter_map(export_socket).collect()
    }

    /// Continues a predecessor's sockets. Those that no URL needs close at the next reconciliation,
    /// except for the returned UDP listeners while the caller holds them.
    pub(super) fn inherit_sockets(
        &mut self,
        inherited: Vec<ListenerState<Socket>>,
    ) -> Vec<Arc<quic::Listener>> {
        let mut udp_listeners = Vec::new();
        for ListenerState { is_udp, address, mut sockets } in inherited {
            let state = if let Some(socket) = sockets.pop_if(|_| !is_udp) {
                let listener =
                    Listener::inherit(socket, address, &self.config, &self.admission.listeners);
                self.assign_worker(listener.into())
            } else if let Ok(listener) = self.quic.bind_listener(address, Some(sockets)) {
                udp_listeners.push(listener.clone());
                State::Quic { _listener: listener }
            } else {
                State::Unbound
            };
            let key =
                SocketKey::new(if is_udp { SocketKind::Quic } else { SocketKind::Tcp }, address);
            self.sockets.entry(key).or_default().state = state;
            self.unsettled_keys.insert(key);
        }
        udp_listeners
    }

    /// Returns the sockets of `udp://` listeners.
    pub(super) fn export_udp_sockets<'a>(
        &'a self,
        descriptors: &mut ExportedDescriptors<'a>,
    ) -> Vec<ListenerState> {
        let export_socket = |socket: &'a BoundAddress| {
            let State::Udp(listener) = &socket.state else { return None };
            let sockets = vec![descriptors.push(&listener.socket)];
            Some(ListenerState { is_udp: true, address: listener.address, sockets })
        };
        self.sockets.values().filter_map(export_socket).collect()
    }

    /// Continues the sockets of a predecessor's [`Self::export_udp_sockets`].
    pub(super) fn inherit_udp_sockets(
        &mut self,
        inherited: Vec<ListenerState<Socket>>,
    ) -> std::io::Result<()> {
        for ListenerState { address, mut sockets, .. } in inherited {
            let key = SocketKey::new(SocketKind::Udp, address);
            let listener = self.udp.bind_listener(address, sockets.pop())?;
            self.sockets.entry(key).or_default().state = State::Udp(listener);
            self.unsettled_keys.insert(key);
        }
        Ok(())
    }

    /// Forgets every socket, and leaves it listening for the successor.
    pub(super) fn release_sockets(&mut self) {
        self.sockets.clear();
        self.closing_deadlines.clear();
        self.closing_handshake_count = 0;
    }

    pub(super) fn list_errors(&self) -> Vec<ListenError> {
        let failures =
            self.unsettled_keys.iter().filter_map(|key| match self.sockets.get(key)? {
                BoundAddress { url_counts, state: State::Failed(message), .. } => {
                    Some((url_counts, message))
                }
                _ => None,
            });
        let errors = failures.flat_map(|(url_counts, message)| {
            url_counts
                .keys()
                .map(|&service_id| ListenError { service_id, message: message.clone() })
        });
        errors.take(MAX_REPORTED_ERROR_COUNT).collect()
    }

    pub(super) fn list_unbound_sockets(&self) -> Vec<PublicSocket> {
        let has_failed = |key: &&SocketKey| {
            self.sockets.get(key).is_some_and(|socket| matches!(socket.state, State::Failed(_)))
        };
        let keys = self.unsettled_keys.iter().filter(has_failed).take(MAX_REPORTED_ERROR_COUNT);
        keys.map(|key| PublicSocket { is_udp: key.kind != SocketKind::Tcp, address: key.address })
            .collect()
    }

    fn list_covered_keys(&self, wildcard: SocketKey) -> Vec<SocketKey> {
        let later_keys = self.sockets.range(wildcard..).map(|(key, _)| *key);
        later_keys.take_while(|key| key.to_wildcard() == wildcard).collect()
    }

    /// Closes a socket that no URL needs, unless the clients of a former owner may still send to it.
    fn retire_socket(&mut self, key: SocketKey, mut socket: BoundAddress) {
        let is_bound = matches!(socket.state, State::Udp(_));
        let has_former_flows = socket.former_address_count > 0;
        let should_linger = (has_former_flows || is_bound && self.udp.flows.has_flows(key.address))
            && !self.is_needed_for_quic(key);
        if !(should_linger && is_bound) {
            self.free_address(std::mem::take(&mut socket.state));
        }
        if should_linger && !is_bound && !self.is_bound(key.to_wildcard()) {
            socket.state = self.bind_socket(key).unwrap_or_default();
        }
        if should_linger || has_former_flows {
            self.lingering_keys.insert(key);
            self.sockets.insert(key, socket);
        }
    }

    /// Returns whether a QUIC URL needs the address of the socket `key`.
    fn is_needed_for_quic(&self, key: SocketKey) -> bool {
        let quic_key = SocketKey { kind: SocketKind::Quic, ..key };
        let is_needed = |other: &SocketKey| {
            let is_overlapping = [quic_key, quic_key.to_wildcard()].contains(other);
            (is_overlapping || other.to_wildcard() == quic_key)
                && !self.sockets[other].url_counts.is_empty()
        };
        self.list_covered_keys(quic_key.to_wildcard()).iter().any(is_needed)
    }

    fn is_bound(&self, key: SocketKey) -> bool {
        let state = self.sockets.get(&key).map(|socket| &socket.state);
        matches!(state, Some(State::Tcp { .. } | State::Udp(_) | State::Quic { .. }))
    }

    /// Unbinds a socket without waiting for its worker.
    fn free_address(&mut self, state: State) {
        if let State::Tcp { listener, .. } = &state {
            listener.stop_listening();
        }
        self.unbind_socket(state);
    }

    fn bind_socket(&mut self, key: SocketKey) -> std::io::Result<State> {
        if key.kind == SocketKind::Udp {
            // With `reuse_port` the bind would succeed, but their group would steer nothing to it.
            if self.quic.sockets.has_overlapping_listener(key.address) {
                let message = "the clients of a former QUIC URL still use that address";
                return Err(std::io::Error::new(std::io::ErrorKind::AddrInUse, message));
            }
            return self.udp.bind_listener(key.address, None).map(State::Udp);
        } else if key.kind == SocketKind::Quic {
            return Ok(State::Quic { _listener: self.quic.bind_listener(key.address, None)? });
        }
        let listener = Listener::bind(key.address, &self.config, &self.admission.listeners)?;
        Ok(self.assign_worker(listener.into()))
    }

    fn assign_worker(&mut self, listener: Arc<Listener>) -> State {
        self.bind_count += 1;
        let worker_index = self.bind_count % self.tcp_mailboxes.get_worker_count();
        self.tcp_mailboxes.send(worker_index, Message::AddListener(listener.clone()));
        State::Tcp { listener, worker_index }
    }

    fn unbind_socket(&mut self, state: State) {
        if let State::Tcp { listener, worker_index } = state {
            self.tcp_mailboxes.send(worker_index, Message::RemoveListener(listener));
        }
    }

    fn list_keys(&self, url: &ListenUrl) -> Vec<SocketKey> {
        let kind = match url.scheme {
            Scheme::Udp => SocketKind::Udp,
            scheme if scheme.is_quic() => SocketKind::Quic,
            _ => SocketKind::Tcp,
        };
        self.list_address_keys(kind, url.get_address())
    }

    fn list_address_keys(&self, kind: SocketKind, address: SocketAddr) -> Vec<SocketKey> {
        let addresses = if self.config.bind_wildcard {
            vec![to_wildcard(address)]
        } else {
            self.directory.resolve_address(address)
        };
        addresses.into_iter().map(|address| SocketKey::new(kind, address)).collect()
    }
}
