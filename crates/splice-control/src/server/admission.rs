//! Divides descriptors and handshakes among classes of clients, so that none can starve a higher one.
//!
//! A marker only orders the work. The certificate alone decides what a client may do.

use std::{io, sync::Arc, time::Duration};

use rustix::process::{Resource, getrlimit};
use splice_identity::{NODE_MARKER, RELAY_MARKER};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::raft::transport::PEER_MARKER;

/// Bounds the handshake work that is queued ahead of established connections.
const HANDSHAKES_PER_WORKER: usize = 8;
/// A connection that waits longer is closed before any cryptography. Its client has tried another
/// node by then, and handshakes that clients have abandoned would sustain an overload.
const HANDSHAKE_QUEUE_TIMEOUT: Duration = Duration::from_millis(400);
/// No accepted socket takes these. They are for storage, and for the connections to other members.
const STORAGE_DESCRIPTOR_COUNT: usize = 96;
/// Of the rest, each class leaves this many sixteenths to the higher ones and to sockets whose
/// ClientHello has yet to arrive.
const RESERVED_SIXTEENTHS: [usize; 4] = [0, 1, 2, 3];

/// In the order of priority.
#[derive(Clone, Copy)]
pub(super) enum ClientClass {
    Peer,
    /// An agent, a gateway or a user.
    Node,
    Relay,
    /// An instance without a live agent, a client of release 0.4.0, or another HTTP client.
    Other,
}

pub(super) struct Admission {
    /// Each [`SocketCount`] is a clone.
    sockets: Arc<()>,
    handshakes: [Arc<Semaphore>; 4],
}

/// Counts an accepted socket until it is dropped.
pub(super) struct SocketCount {
    _reference: Arc<()>,
}

impl ClientClass {
    pub fn from_hello(hello: &[u8]) -> Self {
        let markers =
            [(PEER_MARKER, Self::Peer), (NODE_MARKER, Self::Node), (RELAY_MARKER, Self::Relay)];
        let is_offered = |marker: &[u8]| hello.windows(marker.len()).any(|bytes| bytes == marker);
        markers.into_iter().find(|(marker, _)| is_offered(marker)).map_or(Self::Other, |it| it.1)
    }
}

impl Admission {
    pub fn new(worker_count: usize) -> Self {
        let create_permits = |count| Arc::new(Semaphore::new(HANDSHAKES_PER_WORKER * count));
        let handshakes = [1, worker_count, worker_count, worker_count].map(create_permits);
        Self { sockets: Arc::default(), handshakes }
    }

    /// Fails if the socket has taken one of storage's descriptors.
    pub fn count_socket(&self) -> io::Result<SocketCount> {
        let count = SocketCount { _reference: self.sockets.clone() };
        self.has_room(ClientClass::Peer).then_some(count).ok_or_else(|| {
            io::Error::other("only the descriptors for storage are left: raise RLIMIT_NOFILE")
        })
    }

    /// Returns `None` if the connection must be closed.
    pub async fn acquire_permit(&self, class: ClientClass) -> Option<OwnedSemaphorePermit> {
        let permits = self.has_room(class).then(|| self.handshakes[class as usize].clone())?;
        timeout(HANDSHAKE_QUEUE_TIMEOUT, permits.acquire_owned()).await.ok()?.ok()
    }

    /// Reads the limit each time, because an operator may raise it while the node runs.
    fn has_room(&self, class: ClientClass) -> bool {
        let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let capacity = limit - STORAGE_DESCRIPTOR_COUNT.min(limit / 2);
        Arc::strong_count(&self.sockets) - 1
            <= capacity - capacity / 16 * RESERVED_SIXTEENTHS[class as usize]
    }
}
