//! Keeps one socket bound for each public address that a listen URL needs.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::Arc,
};

use splice_api::{ListenError, ListenUrl};
use splice_proto::{id::ServiceId, listen::to_wildcard};

use crate::{mailbox::Message, quic, shared::Shared, tcp::Listener};

/// Keeps a heartbeat small when a port that thousands of services share cannot be bound.
const MAX_REPORTED_ERROR_COUNT: usize = 256;

/// The sockets that services need. Changes take effect in [`Self::reconcile_sockets`].
#[derive(Default)]
pub(super) struct Listeners {
    sockets: HashMap<SocketKey, Socket>,
    /// The sockets that changed, or that could not be bound.
    unsettled_keys: HashSet<SocketKey>,
    /// Spreads listeners round-robin over the workers.
    bind_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct SocketKey {
    address: SocketAddr,
    is_udp: bool,
}

#[derive(Default)]
struct Socket {
    /// How many URLs of each service need the socket.
    url_counts: HashMap<ServiceId, usize>,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Unbound,
    Failed(String),
    Udp {
        _listener: Arc<quic::Listener>,
    },
    Tcp {
        listener: Arc<Listener>,
        worker_index: usize,
    },
}

impl Listeners {
    pub(super) fn add_url(&mut self, url: &ListenUrl, service: ServiceId, shared: &Shared) {
        for key in list_keys(url, shared) {
            *self.sockets.entry(key).or_default().url_counts.entry(service).or_default() += 1;
            self.unsettled_keys.insert(key);
        }
    }

    pub(super) fn remove_url(&mut self, url: &ListenUrl, service: ServiceId, shared: &Shared) {
        for key in list_keys(url, shared) {
            let Some(socket) = self.sockets.get_mut(&key) else { continue };
            if let Some(count @ 2..) = socket.url_counts.remove(&service) {
                socket.url_counts.insert(service, count - 1);
            }
            self.unsettled_keys.insert(key);
        }
    }

    /// Starts or ends a drain. A drain closes the TCP listeners, so that the kernel refuses new
    /// clients or gives them to another process on the same port.
    pub(super) fn set_accepting(&mut self, is_accepting: bool, shared: &Shared) {
        if is_accepting != shared.is_accepting() {
            tracing::info!(is_accepting, "changed whether new clients are accepted");
            shared.set_accepting(is_accepting);
            shared.metrics.draining.set((!is_accepting).into());
            self.unsettled_keys.extend(self.sockets.keys());
        }
    }

    /// Binds and unbinds the sockets that changed, and retries those that failed.
    pub(super) fn reconcile_sockets(&mut self, shared: &Shared) {
        for key in std::mem::take(&mut self.unsettled_keys) {
            let Some(mut socket) = self.sockets.remove(&key) else { continue };
            if socket.url_counts.is_empty() {
                if let State::Tcp { listener, .. } = &socket.state {
                    listener.stop_listening();
                }
                self.unbind_socket(socket.state, shared);
                continue;
            }
            if !key.is_udp && !shared.is_accepting() {
                self.unbind_socket(std::mem::take(&mut socket.state), shared);
            } else if matches!(socket.state, State::Unbound | State::Failed(_)) {
                socket.state = self.bind_socket(key, shared).unwrap_or_else(|error| {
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
        shared.metrics.listen_errors.set(self.unsettled_keys.len() as i64);
    }

    pub(super) fn list_errors(&self) -> Vec<ListenError> {
        let failures =
            self.unsettled_keys.iter().filter_map(|key| match self.sockets.get(key)? {
                Socket { url_counts, state: State::Failed(message) } => Some((url_counts, message)),
                _ => None,
            });
        let errors = failures.flat_map(|(url_counts, message)| {
            url_counts
                .keys()
                .map(|&service_id| ListenError { service_id, message: message.clone() })
        });
        errors.take(MAX_REPORTED_ERROR_COUNT).collect()
    }

    fn bind_socket(&mut self, key: SocketKey, shared: &Shared) -> std::io::Result<State> {
        if key.is_udp {
            return Ok(State::Udp { _listener: quic::bind_listener(key.address, shared)? });
        }
        let listener = Arc::new(Listener::bind(key.address, shared)?);
        self.bind_count += 1;
        let worker_index = self.bind_count % shared.mailboxes.len();
        shared.mailboxes[worker_index].send(Message::AddListener(listener.clone()));
        Ok(State::Tcp { listener, worker_index })
    }

    fn unbind_socket(&mut self, state: State, shared: &Shared) {
        if let State::Tcp { listener, worker_index } = state {
            shared.mailboxes[worker_index].send(Message::RemoveListener(listener));
        }
    }
}

fn list_keys(url: &ListenUrl, shared: &Shared) -> impl Iterator<Item = SocketKey> {
    let addresses = if shared.config.bind_wildcard {
        vec![to_wildcard(url.get_address())]
    } else {
        shared.directory.resolve_address(url.get_address())
    };
    addresses.into_iter().map(|address| SocketKey { address, is_udp: url.scheme.is_multiplexed() })
}
