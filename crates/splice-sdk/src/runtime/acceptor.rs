//! Listens on the instance's private addresses and authenticates those who connect.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, event::Event, net::TcpListener};
use rustls::ServerConfig;
use splice_identity::{Credentials, Identity};
use splice_io::{Stream, socket::configure_link};
use splice_proto::route::Placement;

use super::{RunError, token::EventSource};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this, a new connection replaces the oldest incomplete handshake.
const MAX_HANDSHAKE_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct Acceptor {
    listeners: BTreeMap<SocketAddr, (TcpListener, Arc<ServerConfig>)>,
    /// Streams with their deadlines. Keys rise with time.
    handshakes: BTreeMap<u64, (Stream, Instant)>,
    last_key: u64,
    ready_keys: VecDeque<u64>,
}

pub(super) fn bind_listener(address: SocketAddr) -> Result<TcpListener, RunError> {
    TcpListener::bind(address)
        .and_then(|listener| configure_link(&listener).map(|()| listener))
        .map_err(|error| RunError::Listen { address, error })
}

impl Acceptor {
    pub(super) fn add_listener(
        &mut self,
        mut listener: TcpListener,
        placement: &Placement,
        credentials: &Credentials,
        registry: &Registry,
    ) -> io::Result<()> {
        registry.register(&mut listener, EventSource::Listener.into(), Interest::READABLE)?;
        let config = credentials.build_link_server_config(placement);
        self.listeners.insert(placement.private_address, (listener, config));
        Ok(())
    }

    pub(super) fn remove_listener(&mut self, address: SocketAddr) {
        self.listeners.remove(&address);
    }

    pub(super) fn accept_connections(&mut self, registry: &Registry, now: Instant) {
        for (listener, config) in self.listeners.values() {
            loop {
                self.last_key += 1;
                match accept_stream(listener, config, registry, self.last_key) {
                    Ok(stream) => {
                        self.handshakes.insert(self.last_key, (stream, now + HANDSHAKE_TIMEOUT));
                    }
                    Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    // Gateways dial again, which gives the next readiness event.
                    Err(error) => break tracing::warn!(%error, "cannot accept a link"),
                }
                if self.handshakes.len() > MAX_HANDSHAKE_COUNT {
                    self.handshakes.pop_first();
                }
            }
        }
    }

    pub(super) fn handle_event(&mut self, key: u64, event: &Event) {
        if let Some((stream, _)) = self.handshakes.get_mut(&key) {
            stream.handle_event(event);
            if !self.ready_keys.contains(&key) {
                self.ready_keys.push_back(key);
            }
        }
    }

    pub(super) fn has_work(&self) -> bool {
        !self.ready_keys.is_empty()
    }

    /// Advances one handshake, and returns its peer if that completes it. One per turn keeps a
    /// burst of handshakes from delaying clients.
    pub(super) fn poll_peer(&mut self, now: Instant) -> Option<(Stream, Identity)> {
        while let Some(oldest) = self.handshakes.first_entry().filter(|it| it.get().1 <= now) {
            oldest.remove();
        }
        self.ready_keys.retain(|key| self.handshakes.contains_key(key));
        let key = self.ready_keys.pop_front()?;
        let outcome = authenticate_peer(&mut self.handshakes.get_mut(&key)?.0).transpose()?;
        let (stream, _) = self.handshakes.remove(&key)?;
        let identity =
            outcome.inspect_err(|error| tracing::debug!(%error, "link handshake failed"));
        Some((stream, identity.ok()?))
    }
}

fn accept_stream(
    listener: &TcpListener,
    config: &Arc<ServerConfig>,
    registry: &Registry,
    key: u64,
) -> io::Result<Stream> {
    let mut stream = Stream::accept_tls(listener.accept()?.0, Arc::clone(config))?;
    let token = EventSource::Handshake(key).into();
    registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
    Ok(stream)
}

fn authenticate_peer(stream: &mut Stream) -> crate::Result<Option<Identity>> {
    if !stream.handshake()? {
        return Ok(None);
    }
    Ok(Some(Identity::from_peer_certificates(stream.peer_certificates())?))
}
