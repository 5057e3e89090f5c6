//! A client's connections to the control nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper_rustls::{FixedServerNameResolver, HttpsConnector};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use parking_lot::Mutex;
use rustls::ClientConfig;
use splice_identity::CONTROL_SERVER_NAME;

/// Allows one retransmission of the SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A call on a new connection takes three round trips.
pub(crate) const LONG_TIMEOUT: Duration = Duration::from_secs(90);
/// Short, so that a client at rest costs a control node only its watch stream.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// One call's stream may buffer this much, and the connection has room for all of them. So an
/// instance that does not read delays no other.
const STREAM_WINDOW_BYTES: u32 = 64 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

pub(crate) type ConnectionPool = Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

#[derive(Default, Clone, Copy)]
pub(crate) struct PoolOptions {
    /// Offered by ALPN beside the protocol.
    pub marker: Option<&'static [u8]>,
    /// All calls to a node share one HTTP/2 connection.
    pub is_multiplexed: bool,
    pub has_long_timeouts: bool,
}

pub(crate) struct KeyedPool {
    pub options: PoolOptions,
    /// The connections, and the id of the key that authenticated them.
    current: Mutex<Option<(Option<String>, ConnectionPool)>>,
}

impl KeyedPool {
    pub fn new(options: PoolOptions) -> Arc<Self> {
        Arc::new(Self { options, current: Mutex::default() })
    }

    /// Drops the connections of a key that a reload has replaced, which may be revoked next.
    pub fn get_connections(&self, key_id: Option<String>, config: &ClientConfig) -> ConnectionPool {
        let mut current = self.current.lock();
        current.take_if(|(pool_key_id, _)| *pool_key_id != key_id);
        current.get_or_insert_with(|| (key_id, create_pool(config.clone(), self.options))).1.clone()
    }
}

fn create_pool(mut tls_config: ClientConfig, options: PoolOptions) -> ConnectionPool {
    let timeout = if options.has_long_timeouts { LONG_TIMEOUT } else { CONNECT_TIMEOUT };
    let mut tcp_connector = HttpConnector::new();
    tcp_connector.enforce_http(false);
    tcp_connector.set_nodelay(true);
    tcp_connector.set_connect_timeout(Some(timeout));
    let mut builder = Client::builder(TokioExecutor::new());
    let protocol: &[u8] = if options.is_multiplexed {
        // This ends a connection in a partition, before TCP's backoff grows. A timeout of pings
        // would also end those of an overloaded node, and add their handshakes to its load.
        tcp_connector.set_tcp_user_timeout(Some(timeout));
        builder
            .http2_only(true)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // The pool counts a connection with only watches as idle.
            .pool_idle_timeout(None);
        b"h2"
    } else {
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIMEOUT);
        b"http/1.1"
    };
    tls_config.alpn_protocols =
        [protocol].into_iter().chain(options.marker).map(Vec::from).collect();
    let server_name = CONTROL_SERVER_NAME.try_into().expect("the constant is a DNS name");
    let resolver = Arc::new(FixedServerNameResolver::new(server_name));
    builder.build(HttpsConnector::new(tcp_connector, tls_config, true, resolver))
}
