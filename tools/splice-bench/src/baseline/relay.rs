//! The baseline gateway with one backend connection per client, dialled again at the cutover.
//!
//! Each backend connection starts with the client's id and the count of bytes forwarded so far.
//! The backend reads the old connection up to that count, ends it, and continues on the new one.

use std::{
    collections::HashMap,
    io::{BufRead, BufReader},
    net::SocketAddr,
    os::unix::net::UnixListener,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use rustls::pki_types::ServerName;
use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

use super::testbed::Layout;
use crate::{
    coordinator::bind_listener,
    transport::tls::{SERVER_NAME, build_client_config},
};

const BUFFER_BYTES: usize = 2_048;

struct Relay {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    /// By server name.
    routes: HashMap<String, Route>,
}

struct Route {
    backend_address: SocketAddr,
    cutovers: watch::Sender<()>,
}

/// Runs proxy `index`. Each command on its control socket is the index of a service to cut over.
pub fn run_relay(directory: &Path, index: usize) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let layout = Layout::load(directory)?;
    let routes = layout.plan.services.iter().enumerate().map(|(index, service)| {
        let backend_address = layout.get_backend_address(index);
        (service.server_name.clone(), Route { backend_address, cutovers: watch::Sender::new(()) })
    });
    let relay = Arc::new(Relay {
        acceptor: Arc::new(layout.certificates.build_server_config(false)?).into(),
        connector: Arc::new(build_client_config(&layout.spec.ca_pem)?).into(),
        routes: routes.collect(),
    });
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(layout.get_proxy_thread_count()).enable_io().build()?;
    let _guard = runtime.enter();
    let ip = *layout.spec.gateway_ips.get(index).context("unknown proxy index")?;
    for address in layout.list_public_addresses(ip) {
        let first_id = xxhash_rust::xxh3::xxh3_64(address.to_string().as_bytes()) >> 1;
        runtime.spawn(accept_clients(bind_listener(address)?, first_id, relay.clone()));
    }
    for socket in UnixListener::bind(layout.get_control_socket(index))?.incoming() {
        let mut line = String::new();
        BufReader::new(socket?).read_line(&mut line)?;
        for command in line.trim().split(';') {
            let service =
                layout.plan.services.get(command.parse::<usize>()?).context("unknown service")?;
            relay.routes[&service.server_name].cutovers.send_replace(());
        }
    }
    Ok(())
}

async fn accept_clients(listener: TcpListener, first_id: u64, relay: Arc<Relay>) -> Result<()> {
    for id in first_id.. {
        // The generator reports a connection that fails.
        tokio::spawn(relay.clone().relay_client(listener.accept().await?.0, id));
    }
    Ok(())
}

impl Relay {
    async fn relay_client(self: Arc<Self>, socket: TcpStream, id: u64) -> Result<()> {
        let mut client = self.acceptor.accept(socket).await?;
        let server_name = client.get_ref().1.server_name().unwrap_or_default();
        let route = self.routes.get(server_name).context("unknown server name")?;
        let mut cutovers = route.cutovers.subscribe();
        let mut backend = self.dial_backend(route, id, 0).await?;
        let (mut up_buffer, mut down_buffer) = ([0; BUFFER_BYTES], [0; BUFFER_BYTES]);
        let (mut forwarded_len, mut is_up_open, mut is_down_open) = (0, true, true);
        while is_up_open || is_down_open {
            tokio::select! {
                len = client.read(&mut up_buffer), if is_up_open => {
                    let data = &up_buffer[..len?];
                    forwarded_len += data.len() as u64;
                    is_up_open = forward_data(data, &mut backend).await?;
                }
                len = backend.read(&mut down_buffer), if is_down_open => {
                    is_down_open = forward_data(&down_buffer[..len?], &mut client).await?;
                }
                _ = cutovers.changed(), if is_up_open => {
                    let next_backend = self.dial_backend(route, id, forwarded_len).await?;
                    tokio::io::copy(&mut backend, &mut client).await?;
                    backend = next_backend;
                }
            }
        }
        Ok(())
    }

    async fn dial_backend(
        &self,
        route: &Route,
        id: u64,
        offset: u64,
    ) -> Result<client::TlsStream<TcpStream>> {
        let socket = TcpStream::connect(route.backend_address).await?;
        socket.set_nodelay(true)?;
        let mut backend =
            self.connector.connect(ServerName::try_from(SERVER_NAME)?, socket).await?;
        forward_data([id, offset].map(u64::to_le_bytes).as_flattened(), &mut backend).await?;
        Ok(backend)
    }
}

/// Writes `data`, or ends the output if it is empty. Returns whether the output is still open.
async fn forward_data(data: &[u8], writer: &mut (impl AsyncWrite + Unpin)) -> Result<bool> {
    if data.is_empty() {
        writer.shutdown().await?;
        return Ok(false);
    }
    writer.write_all(data).await?;
    writer.flush().await?;
    Ok(true)
}
