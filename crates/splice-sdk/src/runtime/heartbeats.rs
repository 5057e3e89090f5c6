//! Sends heartbeats to a replica from a thread of its own, so that a slow handler is no failure.

use std::{
    io::{self, Write},
    net::TcpStream,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use rustls::{ClientConnection, StreamOwned};
use splice_identity::Credentials;
use splice_io::socket::configure_link;
use splice_proto::route::Placement;

use crate::instance::{HEARTBEAT_INTERVAL, encode_heartbeat};

/// Bounds how long the thread outlives its handle.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it ends the thread.
pub(super) struct Heartbeats {
    _stop_sender: mpsc::Sender<()>,
}

impl Heartbeats {
    pub(super) fn start(replica: &Placement, credentials: &Credentials) -> io::Result<Self> {
        let config = credentials.build_link_client_config(replica.instance_id);
        let server_name = replica.server_name().try_into().map_err(io::Error::other)?;
        let connection = ClientConnection::new(config, server_name).map_err(io::Error::other)?;
        let (address, (_stop_sender, stop_receiver)) = (replica.private_address, mpsc::channel());
        let send_heartbeats = move || -> io::Result<()> {
            let socket = TcpStream::connect_timeout(&address, SOCKET_TIMEOUT)?;
            configure_link(&socket)?;
            socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
            socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
            let (mut stream, heartbeat) =
                (StreamOwned::new(connection, socket), encode_heartbeat());
            loop {
                stream.write_all(&heartbeat)?;
                stream.flush()?;
                if stop_receiver.recv_timeout(HEARTBEAT_INTERVAL) != Err(RecvTimeoutError::Timeout)
                {
                    return Ok(());
                }
            }
        };
        thread::Builder::new().name("splice-heartbeat".into()).spawn(move || {
            send_heartbeats().unwrap_or_else(|error| tracing::debug!(%error, "heartbeats ended"));
        })?;
        Ok(Self { _stop_sender })
    }
}
