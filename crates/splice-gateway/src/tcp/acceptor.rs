//! Accepts connections from a worker's listeners.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    net::IpAddr,
    os::fd::AsRawFd,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, unix::SourceFd};
use slotmap::SlotMap;
use splice_gateway_core::{Admission, CloseReason, CloseRecord, Directory, Refusal, SourcePermit};
use splice_io::socket::set_buffer_size;

use super::{
    connection::{Connection, Origin, RoutedConnection, UnroutedConnection},
    handshake_steps::{Phase, Step, begin_routing},
    listener::Listener,
};
use crate::{
    config::Config,
    recorder::Recorder,
    token::{ListenerKey, Source},
};

/// The pause after `accept` has failed for lack of descriptors or memory.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The listeners of one worker.
pub(crate) struct Acceptor {
    registry: Rc<Registry>,
    socket_buffer_size: usize,
    proxy_protocol_sources: Vec<ipnet::IpNet>,
    admission: Arc<Admission>,
    directory: Arc<Directory>,
    recorder: Arc<Recorder>,
    listeners: SlotMap<ListenerKey, Entry>,
    /// Listeners that may have connections, served round-robin.
    ready_queue: VecDeque<ListenerKey>,
    retry_time: Option<Instant>,
    failure_count: u64,
}

struct Entry {
    listener: Arc<Listener>,
    is_queued: bool,
}

impl Acceptor {
    pub(super) fn new(
        registry: Rc<Registry>,
        config: &Config,
        admission: Arc<Admission>,
        directory: Arc<Directory>,
        recorder: Arc<Recorder>,
    ) -> Self {
        Self {
            registry,
            socket_buffer_size: config.limits.client_socket_buffer_bytes,
            proxy_protocol_sources: config.proxy_protocol_sources.clone(),
            admission,
            directory,
            recorder,
            listeners: SlotMap::with_key(),
            ready_queue: VecDeque::new(),
            retry_time: None,
            failure_count: 0,
        }
    }

    pub(crate) fn handle_event(&mut self, key: ListenerKey) {
        if let Some(entry) = self.listeners.get_mut(key).filter(|entry| !entry.is_queued) {
            entry.is_queued = true;
            self.ready_queue.push_back(key);
        }
    }

    pub(super) fn add_listener(&mut self, listener: Arc<Listener>) {
        let (descriptor, address) = (listener.socket.as_raw_fd(), listener.address);
        let token = Source::Listener(self.listeners.insert(Entry { listener, is_queued: false }));
        let socket = &mut SourceFd(&descriptor);
        if let Err(error) = self.registry.register(socket, token.into(), Interest::READABLE) {
            tracing::error!(%address, %error, "cannot register a listener");
        }
    }

    /// Returns the connections that the kernel has completed, which closing would reset.
    pub(super) fn remove_listener(&mut self, listener: &Arc<Listener>) -> Vec<Connection> {
        let attempts = 0..self.admission.count_available_descriptors();
        let connections = attempts.map_while(|_| self.accept_connection(listener).ok());
        let connections = connections.flatten().collect();
        listener.stop_listening();
        // It fails only if the registration did.
        let _ = self.registry.deregister(&mut SourceFd(&listener.socket.as_raw_fd()));
        self.listeners.retain(|_, entry| !Arc::ptr_eq(&entry.listener, listener));
        connections
    }

    /// Drops the listeners, which keep listening in the successor.
    pub(super) fn release_listeners(&mut self) {
        self.ready_queue.clear();
        for (_, entry) in self.listeners.drain() {
            // It fails only if the registration did.
            let _ = self.registry.deregister(&mut SourceFd(&entry.listener.socket.as_raw_fd()));
        }
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        (!self.ready_queue.is_empty()).then(|| self.retry_time.unwrap_or(now))
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.get_deadline(now).is_some_and(|deadline| deadline <= now)
    }

    /// Calls `accept` on the next ready listener, if one is due.
    pub(super) fn accept_next(&mut self, now: Instant) -> Option<Connection> {
        let is_due = self.is_due(now);
        let key = self.ready_queue.pop_front_if(|_| is_due)?;
        self.listeners.get_mut(key)?.is_queued = false;
        let result = self.accept_connection(&self.listeners[key].listener);
        if let Err(error) = &result {
            // `InvalidInput` means that the control thread has stopped the listener.
            if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::InvalidInput) {
                return None;
            }
            self.retry_time = Some(now + RETRY_INTERVAL);
            self.failure_count += 1;
            if self.failure_count.is_power_of_two() {
                tracing::error!(%error, self.failure_count, "cannot accept clients");
            }
        }
        self.handle_event(key);
        result.ok().flatten()
    }

    /// Returns `None` for a refused client. It is reset at once, so that it can try another gateway.
    fn accept_connection(&self, listener: &Listener) -> io::Result<Option<Connection>> {
        let (socket, client_address) = match listener.socket.accept() {
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => return Ok(None),
            result => result?,
        };
        let refuse_client = |reason, detail: String| {
            self.recorder
                .record_close(CloseRecord::new(reason, client_address).with_detail(detail));
            Ok(None)
        };
        let source_ip = client_address.ip().to_canonical();
        let is_balancer = self.proxy_protocol_sources.iter().any(|it| it.contains(&source_ip));
        let admission = match is_balancer {
            true => self.admission.admit_balancer(source_ip).map_err(describe_refusal),
            false => admit_client(&self.admission, &self.directory, source_ip),
        };
        let _permit = match admission {
            Ok(permit) => permit,
            Err((reason, detail)) => return refuse_client(reason, detail),
        };
        let is_wildcard = listener.address.ip().is_unspecified();
        let public_address = if is_wildcard { socket.local_addr()? } else { listener.address };
        set_buffer_size(&socket, self.socket_buffer_size)?;
        let origin = Box::new(Origin {
            client_address,
            public_address,
            _permit,
            is_reused: false,
            buffer_reservation: None,
        });
        let step = match is_balancer {
            true => Step::Pending(Phase::ProxyHeader { socket, is_closed: false }),
            false => begin_routing(socket, public_address, &self.directory),
        };
        Ok(Some(match step {
            Step::Pending(phase) => {
                Connection::Unrouted(UnroutedConnection { phase: phase.into(), origin })
            }
            Step::Complete(stream, destination, found) => {
                Connection::Routed(RoutedConnection::new(stream, origin, destination, found))
            }
            _ => return refuse_client(CloseReason::NoService, public_address.to_string()),
        }))
    }
}

/// Admits a TCP client at `ip`, or returns the reason and the detail of its refusal.
pub(super) fn admit_client(
    admission: &Admission,
    directory: &Directory,
    ip: IpAddr,
) -> Result<SourcePermit, (CloseReason, String)> {
    if directory.bans.is_banned(ip, None) {
        return Err((CloseReason::Banned, "banned from every service".to_owned()));
    }
    admission.admit_client(ip).map_err(describe_refusal)
}

fn describe_refusal(refusal: Refusal) -> (CloseReason, String) {
    (refusal.to_close_reason().unwrap_or(CloseReason::DescriptorLimit), refusal.to_string())
}
