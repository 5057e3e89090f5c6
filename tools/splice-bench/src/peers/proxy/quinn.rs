//! The QUIC peer: the relay that quinn's and tokio's documentation lead to. Each stream gets its
//! own mutually authenticated TLS connection to the backend.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use quinn::{
    Endpoint, Incoming, ServerConfig, TokioRuntime, TransportConfig,
    crypto::rustls::QuicServerConfig,
};
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{copy_bidirectional_with_sizes, join},
    net::TcpStream,
    runtime::Builder,
};
use tokio_rustls::TlsConnector;

use super::PeerSetup;
use crate::peers::{
    case::Case,
    tls::{SERVER_NAME, create_provider, load_roots},
};

/// As large as the gateway's, as quinn's documentation advises.
const SOCKET_BUFFER_LEN: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct RelayConfig {
    /// Pairs of a public and a backend address.
    routes: Vec<(SocketAddr, SocketAddr)>,
    worker_count: usize,
    buffer_len: usize,
    ca_file: PathBuf,
    server_file: PathBuf,
    client_file: PathBuf,
}

#[derive(Clone)]
struct Backend {
    address: SocketAddr,
    connector: TlsConnector,
    buffer_len: usize,
}

pub(super) fn generate_config(setup: &PeerSetup, routes: &[(SocketAddr, SocketAddr)]) -> String {
    let config = RelayConfig {
        routes: routes.into(),
        worker_count: setup.cores.proxy.len(),
        buffer_len: if setup.case == Case::BulkThroughput { 256 << 10 } else { 4 << 10 },
        ca_file: setup.certificates.ca_file.clone(),
        server_file: setup.certificates.server_file.clone(),
        client_file: setup.certificates.client_file.clone(),
    };
    serde_json::json!(config).to_string()
}

/// Runs the relay until the process is terminated.
pub fn run_relay(config_file: &Path) -> Result<()> {
    let config: RelayConfig = serde_json::from_slice(&std::fs::read(config_file)?)?;
    let mut builder = if config.worker_count == 1 {
        Builder::new_current_thread()
    } else {
        Builder::new_multi_thread()
    };
    let runtime = builder.worker_threads(config.worker_count).enable_all().build()?;
    let (_guard, server_config, connector) =
        (runtime.enter(), build_server_config(&config)?, build_connector(&config)?);
    for &(public_address, address) in &config.routes {
        let socket = std::net::UdpSocket::bind(public_address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_LEN)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_LEN)?;
        let endpoint = Endpoint::new(
            Default::default(),
            Some(server_config.clone()),
            socket,
            Arc::new(TokioRuntime),
        )?;
        let backend =
            Backend { address, connector: connector.clone(), buffer_len: config.buffer_len };
        tokio::spawn(async move {
            while let Some(incoming) = endpoint.accept().await {
                tokio::spawn(relay_connection(incoming, backend.clone()));
            }
        });
    }
    // As with the other peers, a TCP connection to the last address shows that it has started.
    let _readiness =
        config.routes.last().map(|route| std::net::TcpListener::bind(route.0)).transpose()?;
    runtime.block_on(std::future::pending())
}

async fn relay_connection(incoming: Incoming, backend: Backend) -> Result<()> {
    let connection = incoming.await?;
    loop {
        let (sender, receiver) = connection.accept_bi().await?;
        let Backend { address, connector, buffer_len } = backend.clone();
        tokio::spawn(async move {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let mut backend = connector.connect(SERVER_NAME.try_into()?, socket).await?;
            copy_bidirectional_with_sizes(
                &mut join(receiver, sender),
                &mut backend,
                buffer_len,
                buffer_len,
            )
            .await?;
            anyhow::Ok(())
        });
    }
}

fn build_server_config(config: &RelayConfig) -> Result<ServerConfig> {
    let (chain, key) = load_identity(&config.server_file)?;
    let mut tls = rustls::ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    tls.send_tls13_tickets = 1;
    let mut transport = TransportConfig::default();
    transport.max_idle_timeout(None);
    let mut server_config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    server_config.transport_config(transport.into());
    Ok(server_config)
}

fn build_connector(config: &RelayConfig) -> Result<TlsConnector> {
    let (chain, key) = load_identity(&config.client_file)?;
    let tls = rustls::ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(load_roots(&config.ca_file)?)
        .with_client_auth_cert(chain, key)?;
    Ok(Arc::new(tls).into())
}

fn load_identity(file: &Path) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    Ok((vec![CertificateDer::from_pem_file(file)?], PrivateKeyDer::from_pem_file(file)?))
}
