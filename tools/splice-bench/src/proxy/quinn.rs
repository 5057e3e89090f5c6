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
use serde::{Deserialize, Serialize};
use tokio::{
    io::{copy_bidirectional_with_sizes, join},
    net::TcpStream,
    runtime::Builder,
};
use tokio_rustls::TlsConnector;

use super::{Certificates, PeerSettings};
use crate::transport::tls::SERVER_NAME;

/// As large as the gateway's, as quinn's documentation advises.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct RelayConfig {
    /// Pairs of a public and a backend address.
    routes: Vec<(SocketAddr, SocketAddr)>,
    worker_count: usize,
    buffer_len: usize,
    certificate_directory: PathBuf,
}

#[derive(Clone)]
struct Backend {
    address: SocketAddr,
    connector: TlsConnector,
    buffer_len: usize,
}

pub(super) fn generate_config(settings: &PeerSettings) -> String {
    let config = RelayConfig {
        routes: settings.routes.clone(),
        worker_count: settings.worker_count,
        buffer_len: if settings.has_large_buffers { 256 << 10 } else { 4 << 10 },
        certificate_directory: settings.directory.into(),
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
    let certificates = Certificates::from_directory(&config.certificate_directory);
    let (_guard, server_config) = (runtime.enter(), build_server_config(&certificates)?);
    let connector = TlsConnector::from(Arc::new(certificates.build_relay_config()?));
    for &(public_address, address) in &config.routes {
        let socket = std::net::UdpSocket::bind(public_address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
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

fn build_server_config(certificates: &Certificates) -> Result<ServerConfig> {
    let mut tls = certificates.build_server_config(false)?;
    tls.send_tls13_tickets = 1;
    let mut transport = TransportConfig::default();
    transport.max_idle_timeout(None);
    let mut server_config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    server_config.transport_config(transport.into());
    Ok(server_config)
}
