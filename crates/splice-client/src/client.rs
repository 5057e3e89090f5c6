//! The client.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::Method;
use splice_api::{Announcement, RelayAccess};
use splice_identity::{Credentials, Identity, NODE_MARKER};
use tokio::sync::watch;

use crate::{
    Error, Request,
    addresses::AddressBook,
    failover::Nodes,
    pool::{ConnectionPool, KeyedPool, LONG_TIMEOUT, PoolOptions},
    relay::RelayLink,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// In an outage, 4,000 instances together make 2,000 attempts a second.
const INSTANCE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Lets a heartbeat try several nodes within the 3 s after which its sender counts as silent.
const HEARTBEAT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A handle to a cluster's control nodes. Clones share connections and the choice of node.
#[derive(Clone)]
pub struct ControlClient {
    pool: Arc<KeyedPool>,
    /// A multiplexed client has only one pool for long timeouts.
    shared_long_pool: Option<Arc<KeyedPool>>,
    pub(crate) credentials: Option<Credentials>,
    pub(crate) relay: Option<Arc<RelayLink>>,
    tls_config: Arc<rustls::ClientConfig>,
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) timeout: Duration,
    /// The latest that a watch of this client or a clone has received.
    pub(crate) announcement: watch::Sender<Option<Announcement>>,
}

impl ControlClient {
    /// Creates a client that connects on first use, to a random one of `addresses`.
    pub fn new(addresses: Vec<SocketAddr>, credentials: &Credentials) -> Self {
        // The more processes a role has, the less often each may retry.
        let max_retry_interval = match credentials.identity() {
            Identity::Instance { .. } => INSTANCE_RETRY_INTERVAL,
            Identity::Agent { .. } => HEARTBEAT_RETRY_INTERVAL,
            _ => Duration::ZERO,
        };
        let tls_config = credentials.build_control_client_config();
        let is_instance = matches!(credentials.identity(), Identity::Instance { .. });
        let marker = (!is_instance).then_some(NODE_MARKER);
        Self {
            pool: KeyedPool::new(PoolOptions { marker, ..PoolOptions::default() }),
            credentials: Some(credentials.clone()),
            ..Self::with_tls_config(addresses, tls_config, max_retry_interval)
        }
    }

    /// Creates a client without a certificate. It can only join with a token.
    pub fn new_anonymous(addresses: Vec<SocketAddr>, ca_pem: &str) -> Result<Self, Error> {
        Ok(Self::with_tls_config(
            addresses,
            splice_identity::build_anonymous_client_config(ca_pem)?,
            INSTANCE_RETRY_INTERVAL,
        ))
    }

    /// Returns an anonymous client that trusts `ca_pem`, and shares this one's control nodes.
    pub fn with_anonymous_roots(&self, ca_pem: &str) -> Result<Self, Error> {
        Ok(Self { nodes: self.nodes.clone(), ..Self::new_anonymous(Vec::new(), ca_pem)? })
    }

    /// Makes an instance's calls travel through its agent while that answers.
    #[must_use]
    pub fn with_relay(self, access: Option<RelayAccess>) -> Self {
        let relay = match self.credentials.as_ref().map(Credentials::identity) {
            Some(Identity::Instance { instance_id, .. }) => {
                access.map(|access| RelayLink::new(access, *instance_id))
            }
            _ => None,
        };
        Self { relay, ..self }
    }

    /// Returns an agent's client whose calls share one HTTP/2 connection to each node. A call that
    /// times out then closes no connection, so an overloaded node gets no further handshakes.
    #[must_use]
    pub fn with_multiplexing(&self) -> Self {
        self.with_shared_connections(NODE_MARKER)
    }

    /// Returns a clone with HTTP/2 connections of its own, which offer `marker`.
    pub(crate) fn with_shared_connections(&self, marker: &'static [u8]) -> Self {
        let options =
            PoolOptions { marker: Some(marker), is_multiplexed: true, has_long_timeouts: false };
        let long_pool = KeyedPool::new(PoolOptions { has_long_timeouts: true, ..options });
        Self { pool: KeyedPool::new(options), shared_long_pool: Some(long_pool), ..self.clone() }
    }

    /// Returns `None` if `request` must take a connection of this client.
    pub(crate) async fn send_through_relay(
        &self,
        request: &hyper::Request<Full<Bytes>>,
    ) -> Option<hyper::Response<hyper::body::Incoming>> {
        let (relay, issuer_id) = (self.relay.as_ref()?, self.credentials.as_ref()?.get_issuer_id());
        let has_long_timeouts = self.pool.options.has_long_timeouts;
        let backlog = self.nodes.get_backlog(None);
        // Boxed, because most clients have no relay.
        Box::pin(relay.send_request(request.clone(), &issuer_id, has_long_timeouts, backlog)).await
    }

    /// Returns a clone whose calls time out after `timeout` instead of 10 s.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a clone for a path with a round trip of seconds. It has its own connections, which
    /// no call with a short timeout can take and close.
    ///
    /// Use it beside such calls: on its own it is slow to notice that a node is reachable again.
    #[must_use]
    pub fn with_long_timeouts(&self) -> Self {
        let options = PoolOptions { has_long_timeouts: true, ..self.pool.options };
        let pool = self.shared_long_pool.clone().unwrap_or_else(|| KeyedPool::new(options));
        Self { pool, timeout: LONG_TIMEOUT, ..self.clone() }
    }

    /// Returns a clone that calls only the nodes at `addresses`.
    #[must_use]
    pub fn with_addresses(&self, addresses: Vec<SocketAddr>) -> Self {
        Self {
            nodes: Arc::new(Nodes::new(
                watch::Sender::new(AddressBook::new(addresses)),
                self.nodes.gate.max_interval(),
            )),
            ..self.clone()
        }
    }

    /// Returns a clone whose retries are frequent enough for heartbeats, and wait for no other call.
    #[must_use]
    pub fn with_heartbeat_retries(&self) -> Self {
        let nodes = Nodes::new(self.nodes.address_book.clone(), HEARTBEAT_RETRY_INTERVAL);
        Self { nodes: Arc::new(nodes), ..self.clone() }
    }

    /// Returns the addresses of the control nodes.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.nodes.address_book.borrow().list_addresses()
    }

    /// Starts a GET call.
    pub fn get(&self, path: impl Into<String>) -> Request<'_> {
        Request::new(self, Method::GET, path.into())
    }

    /// Starts a POST call.
    pub fn post(&self, path: impl Into<String>) -> Request<'_> {
        Request::new(self, Method::POST, path.into())
    }

    /// Starts a PUT call.
    pub fn put(&self, path: impl Into<String>) -> Request<'_> {
        Request::new(self, Method::PUT, path.into())
    }

    /// Starts a PATCH call.
    pub fn patch(&self, path: impl Into<String>) -> Request<'_> {
        Request::new(self, Method::PATCH, path.into())
    }

    /// Starts a DELETE call.
    pub fn delete(&self, path: impl Into<String>) -> Request<'_> {
        Request::new(self, Method::DELETE, path.into())
    }

    pub(crate) fn get_connection_pool(&self) -> ConnectionPool {
        let key_id = self.credentials.as_ref().map(|it| it.certificate_info().key_id);
        self.pool.get_connections(key_id, &self.tls_config)
    }

    fn with_tls_config(
        addresses: Vec<SocketAddr>,
        tls_config: rustls::ClientConfig,
        max_retry_interval: Duration,
    ) -> Self {
        Self {
            pool: KeyedPool::new(PoolOptions::default()),
            shared_long_pool: None,
            credentials: None,
            relay: None,
            tls_config: Arc::new(tls_config),
            nodes: Arc::new(Nodes::new(
                watch::Sender::new(AddressBook::new(addresses)),
                max_retry_interval,
            )),
            timeout: DEFAULT_TIMEOUT,
            announcement: watch::Sender::default(),
        }
    }
}
