//! Calls between control nodes: records over HTTP/2 and mutual TLS, on the API's port.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use serde::{Serialize, de::DeserializeOwned};
use splice_api::Release;
use splice_identity::{CONTROL_SERVER_NAME, CertificateInfo, Credentials};
use splice_map::FormatVersion;
use tokio::{net::TcpSocket, runtime::Handle, sync::Mutex, time::timeout};
use tokio_rustls::TlsConnector;

use crate::record::{decode_record, encode_versioned_record};

pub(crate) const APPEND_PATH: &str = "/raft/append";
pub(crate) const VOTE_PATH: &str = "/raft/vote";
pub(crate) const PRE_VOTE_PATH: &str = "/raft/pre-vote";
pub(crate) const SNAPSHOT_PATH: &str = "/raft/snapshot";
pub(crate) const TRANSFER_PATH: &str = "/raft/transfer";
pub(crate) const LEADER_PATH: &str = "/raft/leader";
pub(crate) const PROBE_PATH: &str = "/raft/probe";

/// Offered by ALPN and never selected. It marks the ClientHello of a control node.
pub(crate) const PEER_MARKER: &[u8] = b"splice-control-peer";

/// HTTP/2 between two control nodes, by the highest format version that both read.
const PEER_PROTOCOLS: [(&[u8], FormatVersion); 3] = [
    (b"splice-control/6", FormatVersion::V6),
    (b"splice-control/5", FormatVersion::V5),
    (b"splice-control/4", FormatVersion::V4),
];

/// The header of a response to a peer that names the release of its sender.
pub(crate) const RELEASE_HEADER: &str = "splice-release";
/// The same for its failure domain. It is empty without one.
pub(crate) const FAILURE_DOMAIN_HEADER: &str = "splice-failure-domain";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces a silent connection before TCP's retransmission backoff can outlast a partition.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Connector {
    tls: TlsConnector,
    /// Drives every connection, whichever task makes the first call.
    raft_runtime: Handle,
    /// Calls leave from the listener's IP, so that firewall rules need one address per node.
    source_ip: IpAddr,
    /// That of this node.
    pub failure_domain: Option<String>,
    descriptions: Descriptions,
    /// The nodes whose release this one has logged as too old.
    outdated_peers: Arc<parking_lot::Mutex<HashSet<SocketAddr>>>,
}

/// What the last response from each address named.
type Descriptions = Arc<parking_lot::Mutex<HashMap<SocketAddr, NodeDescription>>>;

#[derive(Default, Clone)]
pub(crate) struct NodeDescription {
    pub release: Option<Release>,
    pub failure_domain: Option<String>,
}

/// One connection to a control node, made on first use and again after a failure.
pub(crate) struct PeerClient {
    connector: Connector,
    pub address: SocketAddr,
    connection: Mutex<Option<PeerConnection>>,
}

#[derive(Clone)]
pub(crate) struct PeerConnection {
    sender: http2::SendRequest<Full<Bytes>>,
    /// The highest version that both nodes read.
    pub format_version: FormatVersion,
    pub certificate: Arc<CertificateInfo>,
    address: SocketAddr,
    descriptions: Descriptions,
}

/// Creates a socket of the family of `address`, with `TCP_NODELAY`.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Returns the ALPN list of a control node: its peers' protocols, then `other_protocols`.
pub(crate) fn list_protocols(other_protocols: &[&[u8]]) -> Vec<Vec<u8>> {
    let peer_protocols = PEER_PROTOCOLS.iter().map(|(name, _)| name);
    peer_protocols.chain(other_protocols).map(|name| name.to_vec()).collect()
}

/// Returns the format version of the `protocol` that a peer has selected by ALPN.
fn get_format_version(protocol: Option<&[u8]>) -> io::Result<FormatVersion> {
    let entry = PEER_PROTOCOLS.iter().find(|(name, _)| protocol == Some(name));
    entry.map(|(_, version)| *version).ok_or_else(|| {
        io::Error::other(
            "the node runs release 0.3.0 or older: upgrade the whole cluster one release at a time \
             to 0.4.0 before installing this release",
        )
    })
}

impl Connector {
    pub fn new(credentials: &Credentials, source_ip: IpAddr, raft_runtime: Handle) -> Self {
        let mut config = credentials.build_control_client_config();
        config.alpn_protocols = list_protocols(&[b"h2", PEER_MARKER]);
        Self {
            tls: Arc::new(config).into(),
            raft_runtime,
            source_ip,
            failure_domain: None,
            descriptions: Descriptions::default(),
            outdated_peers: Arc::default(),
        }
    }

    pub fn with_failure_domain(self, failure_domain: Option<String>) -> Self {
        Self { failure_domain, ..self }
    }

    pub fn get_description(&self, address: SocketAddr) -> NodeDescription {
        self.descriptions.lock().get(&address).cloned().unwrap_or_default()
    }

    pub fn create_client(&self, address: SocketAddr) -> PeerClient {
        PeerClient { connector: self.clone(), address, connection: Mutex::default() }
    }

    async fn connect(&self, address: SocketAddr) -> io::Result<PeerConnection> {
        let socket = create_socket(address)?;
        let source_ip = self.source_ip;
        if !source_ip.is_unspecified() && source_ip.is_ipv4() == address.is_ipv4() {
            socket.bind((source_ip, 0).into())?;
        }
        let socket = socket.connect(address).await?;

        let server_name = CONTROL_SERVER_NAME.try_into().map_err(io::Error::other)?;
        let stream = self.tls.connect(server_name, socket).await?;
        let format_version =
            get_format_version(stream.get_ref().1.alpn_protocol()).inspect_err(|error| {
                if self.outdated_peers.lock().insert(address) {
                    tracing::error!(%address, %error, "cannot join this control node");
                }
            })?;
        let chain = stream.get_ref().1.peer_certificates().expect("a server has a certificate");
        let certificate = Arc::new(CertificateInfo::parse(&chain[0]).map_err(io::Error::other)?);
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(PeerConnection {
            sender,
            format_version,
            certificate,
            address,
            descriptions: self.descriptions.clone(),
        })
    }
}

impl PeerClient {
    pub async fn call<Response: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
        call_timeout: Duration,
    ) -> io::Result<Response> {
        timeout(call_timeout, async { self.get_connection().await?.call(path, request).await })
            .await?
    }

    pub async fn get_connection(&self) -> io::Result<PeerConnection> {
        let mut cached = self.connection.lock().await;
        match &*cached {
            Some(connection) if !connection.sender.is_closed() => Ok(connection.clone()),
            _ => {
                let (connector, address) = (self.connector.clone(), self.address);
                let connecting =
                    async move { timeout(CONNECT_TIMEOUT, connector.connect(address)).await? };
                Ok(cached.insert(self.connector.raft_runtime.spawn(connecting).await??).clone())
            }
        }
    }
}

impl PeerConnection {
    pub async fn call<Response: DeserializeOwned>(
        mut self,
        path: &str,
        request: &impl Serialize,
    ) -> io::Result<Response> {
        let request = Request::post(format!("https://{CONTROL_SERVER_NAME}{path}"))
            .body(encode_versioned_record(self.format_version, request).into())
            .map_err(io::Error::other)?;
        let response = self.sender.send_request(request).await;
        let (head, body) = response.map_err(io::Error::other)?.into_parts();
        let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
        let get_header = |name| Some(head.headers.get(name)?.to_str().ok()?.to_owned());
        let description = NodeDescription {
            release: get_header(RELEASE_HEADER).and_then(|text| text.try_into().ok()),
            failure_domain: get_header(FAILURE_DOMAIN_HEADER).filter(|name| !name.is_empty()),
        };
        self.descriptions.lock().insert(self.address, description);
        if !head.status.is_success() {
            let text = String::from_utf8_lossy(&body);
            return Err(io::Error::other(format!("the node answered {}: {text}", head.status)));
        }
        decode_record(&body)
    }
}

#[test]
fn peer_without_a_common_protocol_is_refused_with_the_upgrade_path() {
    assert_eq!(get_format_version(Some(b"splice-control/4")).unwrap(), FormatVersion::V4);
    let error = get_format_version(Some(b"h2")).unwrap_err();
    assert!(error.to_string().contains("one release at a time to 0.4.0"), "{error}");
}
