//! The client and its connection pool.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::Method;
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use parking_lot::Mutex;
use splice_api::{Announcement, RelayAccess};
use splice_identity::{CONTROL_SERVER_NAME, Credentials, Identity};
use tokio::sync::watch;

use crate::{Error, Request, addresses::AddressBook, failover::Nodes, relay::RelayLink};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Allows one retransmission of the SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A call on a new connection takes three round trips.
const LONG_TIMEOUT: Duration = Duration::from_secs(90);
/// Short, so that an instance at rest costs a control node only its watch stream.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// In an outage, 4,000 instances together make 2,000 attempts a second.
const INSTANCE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Lets a heartbeat try several nodes within the 3 s after which its sender counts as silent.
const HEARTBEAT_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// One call's stream may buffer this much, and the connection has room for all of them. So an
/// instance that does not read delays no other.
const STREAM_WINDOW_BYTES: u32 = 64 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

type ConnectionPool = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

/// The connections that were authenticated with one key.
struct KeyedPool {
    key_id: Option<String>,
    connect_timeout: Duration,
    /// All calls to a node share one HTTP/2 connection.
    is_multiplexed: bool,
    connections: Option<ConnectionPool>,
}

impl KeyedPool {
    fn new(connect_timeout: Duration, is_multiplexed: bool) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            key_id: None,
            connect_timeout,
            is_multiplexed,
            connections: None,
        }))
    }
}

/// A handle to a cluster's control nodes. Clones share connections and the choice of node.
#[derive(Clone)]
pub struct ControlClient {
    pool: Arc<Mutex<KeyedPool>>,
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
        Self {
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

    /// Returns a clone with one HTTP/2 connection of its own to each node.
    pub(crate) fn with_multiplexing(&self) -> Self {
        Self { pool: KeyedPool::new(self.pool.lock().connect_timeout, true), ..self.clone() }
    }

    /// Returns `None` if `request` must take a connection of this client.
    pub(crate) async fn send_through_relay(
        &self,
        request: &hyper::Request<Full<Bytes>>,
    ) -> Option<hyper::Response<hyper::body::Incoming>> {
        let (relay, issuer_id) = (self.relay.as_ref()?, self.credentials.as_ref()?.get_issuer_id());
        let has_long_timeouts = self.pool.lock().connect_timeout == LONG_TIMEOUT;
        // Boxed, because most clients have no relay.
        Box::pin(relay.send_request(request.clone(), &issuer_id, has_long_timeouts)).await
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
        Self { pool: KeyedPool::new(LONG_TIMEOUT, false), timeout: LONG_TIMEOUT, ..self.clone() }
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

    /// Drops the connections of a key that a reload has replaced, which may be revoked next.
    pub(crate) fn get_connection_pool(&self) -> ConnectionPool {
        let mut pool = self.pool.lock();
        let key_id = self.credentials.as_ref().map(|it| it.certificate_info().key_id);
        if pool.key_id != key_id {
            (pool.key_id, pool.connections) = (key_id, None);
        }
        let KeyedPool { connect_timeout, is_multiplexed, .. } = *pool;
        let create = || create_pool(&self.tls_config, connect_timeout, is_multiplexed);
        pool.connections.get_or_insert_with(create).clone()
    }

    fn with_tls_config(
        addresses: Vec<SocketAddr>,
        tls_config: rustls::ClientConfig,
        max_retry_interval: Duration,
    ) -> Self {
        Self {
            pool: KeyedPool::new(CONNECT_TIMEOUT, false),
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

fn create_pool(
    tls_config: &rustls::ClientConfig,
    connect_timeout: Duration,
    is_multiplexed: bool,
) -> ConnectionPool {
    let mut tcp_connector = HttpConnector::new();
    tcp_connector.enforce_http(false);
    tcp_connector.set_nodelay(true);
    tcp_connector.set_connect_timeout(Some(connect_timeout));
    let server_name = CONTROL_SERVER_NAME.try_into().expect("the constant is a DNS name");
    let builder = HttpsConnectorBuilder::new()
        .with_tls_config(tls_config.clone())
        .https_only()
        .with_server_name_resolver(FixedServerNameResolver::new(server_name));
    if is_multiplexed {
        // This ends a connection in a partition, before TCP's backoff grows. A timeout of pings
        // would also end those of an overloaded node, and add their handshakes to its load.
        tcp_connector.set_tcp_user_timeout(Some(connect_timeout));
        return Client::builder(TokioExecutor::new())
            .http2_only(true)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // The pool counts a connection with only watches as idle.
            .pool_idle_timeout(None)
            .build(builder.enable_http2().wrap_connector(tcp_connector));
    }
    let connector = builder.enable_http1().wrap_connector(tcp_connector);
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .build(connector)
}
