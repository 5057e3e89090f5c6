//! Connections between the child and a socket of the host. They cannot follow a move.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fmt, io,
    net::SocketAddr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slab::Slab;
use socket2::{SockRef, TcpKeepalive};
use splice_proto::outbound::is_listed;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::Notify,
};

use super::access::get_access;

const BUFFER_BYTES: usize = 32 << 10;
/// The child's own probes end at the sidecar, so the sidecar detects a peer that has vanished.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Peer {
    Destination(SocketAddr),
    /// The child has chosen the source address of this connection, so no gateway can carry it.
    BoundDestination(SocketAddr),
    /// A client of this exposed address.
    Exposed(SocketAddr),
    /// It has sent datagrams to a socket that is still open, and knows that by the host's address.
    Datagrams(SocketAddr),
}

/// The open direct connections, which the event loop and the relay's thread share.
#[derive(Clone, Default)]
pub(crate) struct DirectConnections(Arc<Shared>);

#[derive(Default)]
struct Shared {
    table: Mutex<Table>,
    reset_requested: Notify,
    admission_resumed: Notify,
}

#[derive(Default)]
struct Table {
    entries: Slab<(Peer, Instant)>,
    /// The keys of the relays whose host socket may still lack output of the child.
    uploading_keys: BTreeSet<usize>,
    is_admission_paused: bool,
}

/// Lists a connection until it is dropped.
pub(super) struct Registration {
    connections: DirectConnections,
    key: usize,
}

impl DirectConnections {
    /// Returns the peers of the connections that are at least `min_age` old.
    pub fn list_peers(&self, min_age: Duration) -> Vec<Peer> {
        let table = self.0.table.lock();
        let entries = table.entries.iter().map(|(_, entry)| entry);
        let peers = entries.filter(|(_, time)| time.elapsed() >= min_age).map(|&(peer, _)| peer);
        Vec::from_iter(peers.collect::<BTreeSet<_>>())
    }

    /// Like [`Self::list_peers`], without those that the operator has declared resettable, and
    /// without the clients of exposed ports, whose address ends with a move anyway.
    pub fn list_blocking_peers(&self, min_age: Duration) -> Vec<Peer> {
        let (mut peers, access) = (self.list_peers(min_age), get_access());
        let resettable = access.as_ref().map_or(&[][..], |it| &it.outbound.resettable);
        peers.retain(|peer| match *peer {
            Peer::Destination(it) | Peer::BoundDestination(it) | Peer::Datagrams(it) => {
                !is_listed(resettable, it)
            }
            Peer::Exposed(_) => false,
        });
        peers
    }

    /// Returns whether every open connection is at least `min_age` old.
    pub fn are_all_older(&self, min_age: Duration) -> bool {
        self.0.table.lock().entries.iter().all(|(_, (_, time))| time.elapsed() >= min_age)
    }

    /// Makes new connections wait, for a move. Returns whether none is open.
    pub fn pause_admission(&self) -> bool {
        let mut table = self.0.table.lock();
        table.is_admission_paused = true;
        table.entries.is_empty()
    }

    pub fn resume_admission(&self) {
        self.0.table.lock().is_admission_paused = false;
        self.0.admission_resumed.notify_waiters();
    }

    /// Resets both ends of every open connection.
    pub fn reset_connections(&self) {
        self.0.reset_requested.notify_waiters();
    }

    /// Waits until the host's kernel has the last output of the child, which has exited.
    pub(super) fn wait_for_uploads(&self, deadline: Instant) {
        while !self.0.table.lock().uploading_keys.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns `None` while admission is paused.
    pub(super) fn try_admit_connection(&self, peer: Peer) -> Option<Registration> {
        let mut table = self.0.table.lock();
        let key =
            (!table.is_admission_paused).then(|| table.entries.insert((peer, Instant::now())));
        key.map(|key| Registration { connections: self.clone(), key })
    }

    pub(super) async fn admit_connection(&self, peer: Peer) -> Registration {
        loop {
            let resumption = self.0.admission_resumed.notified();
            match self.try_admit_connection(peer) {
                Some(registration) => return registration,
                None => resumption.await,
            }
        }
    }
}

impl Registration {
    /// Runs `future`, unless [`DirectConnections::reset_connections`] is called first.
    pub async fn run_until_reset<T>(
        &self,
        future: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        tokio::select! {
            result = future => result,
            () = self.connections.0.reset_requested.notified() => {
                Err(io::ErrorKind::ConnectionReset.into())
            }
        }
    }

    /// Relays bytes, half-closes and resets in both directions.
    pub async fn relay_bytes(self, mut child: TcpStream, mut host: TcpStream) {
        let table = &self.connections.0.table;
        table.lock().uploading_keys.insert(self.key);
        let finish_upload = || _ = table.lock().uploading_keys.remove(&self.key);
        let copy = copy_both_directions(&mut child, &mut host, finish_upload);
        let result = self.run_until_reset(copy).await;
        for socket in [child, host].iter().filter(|_| result.is_err()) {
            let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.connections.0.table.lock();
        table.entries.remove(self.key);
        table.uploading_keys.remove(&self.key);
    }
}

impl Peer {
    /// Returns the setting with which this peer would not refuse a move.
    pub fn describe_remedy(self) -> Option<String> {
        let is_listed_at =
            |address| get_access().filter(|it| is_listed(&it.outbound.destinations, address));
        Some(match self {
            Self::Destination(address) => match is_listed_at(address) {
                Some(access) if access.outbound.is_unsupported => {
                    "no gateway can carry it: upgrade the gateways, and let the program reconnect"
                        .into()
                }
                Some(_) => "a gateway will carry it once the program has reconnected".into(),
                None if address.ip().is_loopback() => format!(
                    "`splice service update NAME --outbound-resettable {address}` lets a move reset it"
                ),
                None => format!(
                    "`splice service update NAME --outbound {address}` lets a gateway carry later \
                     ones, and `--outbound-resettable` lets a move reset it"
                ),
            },
            Self::BoundDestination(address) => format!(
                "no gateway can carry it, because the program has bound its source address; \
                 `splice service update NAME --outbound-resettable {address}` lets a move reset it"
            ),
            Self::Datagrams(address) => format!(
                "`splice service update NAME --outbound-resettable {address}` lets a move end it"
            ),
            _ => return None,
        })
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Destination(address) | Self::BoundDestination(address) => {
                write!(formatter, "a connection to {address}")
            }
            Self::Exposed(address) => write!(formatter, "a client of the exposed port {address}"),
            Self::Datagrams(address) => write!(formatter, "a UDP session with {address}"),
        }
    }
}

async fn copy_both_directions(
    child: &mut TcpStream,
    host: &mut TcpStream,
    finish_upload: impl FnOnce(),
) -> io::Result<()> {
    // Until its FIN is queued, the sidecar's exit must reset a connection, and not end it cleanly.
    child.set_zero_linger()?;
    host.set_zero_linger()?;
    SockRef::from(&*host).set_tcp_keepalive(&KEEPALIVE)?;
    // A child that has closed its socket resets a probe, which ends the wait for the peer's FIN.
    SockRef::from(&*child).set_tcp_keepalive(&KEEPALIVE)?;
    child.set_nodelay(true)?;
    host.set_nodelay(true)?;
    let ((mut child_reader, child_writer), (mut host_reader, host_writer)) =
        (child.split(), host.split());
    let (child_error, host_error) = (Cell::new(None), Cell::new(None));
    let mut download =
        Box::pin(copy_bytes(&mut host_reader, child_writer, &host_error, &child_error));
    let mut has_download_ended = false;
    {
        let mut upload =
            Box::pin(copy_bytes(&mut child_reader, host_writer, &child_error, &host_error));
        loop {
            tokio::select! {
                result = &mut upload => break result?,
                result = &mut download, if !has_download_ended => has_download_ended = result.map(|()| true)?,
            }
        }
    }
    finish_upload();
    if !has_download_ended {
        tokio::select! {
            result = download => result?,
            _ = child_reader.ready(Interest::ERROR) => return Err(io::ErrorKind::ConnectionReset.into()),
        }
    }
    child_error.get().or(host_error.get()).map_or(Ok(()), |kind| Err(kind.into()))
}

/// A failed write only records its error in `writer_error`. The opposite direction first delivers
/// what that peer had sent, and then finds the error as its `reader_error`.
async fn copy_bytes(
    reader: &mut ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    reader_error: &Cell<Option<io::ErrorKind>>,
    writer_error: &Cell<Option<io::ErrorKind>>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while reader.read_buf(&mut buffer).await? > 0 {
        if let Err(error) = writer.write_all(&buffer).await {
            writer_error.set(Some(error.kind()));
            return Ok(());
        }
        buffer.clear();
    }
    // Only `EPIPE` says that the peer's FIN has preceded the failure.
    if let Some(kind) = reader_error.get().filter(|&kind| kind != io::ErrorKind::BrokenPipe) {
        return Err(kind.into());
    }
    // This fails only after a reset, which the opposite direction reports.
    let _ = writer.shutdown().await;
    SockRef::from(writer.as_ref()).set_linger(None)
}
