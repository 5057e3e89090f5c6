//! Carries the child as a process image through the SDK's handover.
//!
//! The engine's records are the parts, after one [`Header`], and the relays are the snapshot. See
//! `journal/image-handover.md`.

mod monitor;
mod source;
mod target;

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
};

use rustix::event::{EventfdFlags, eventfd};
use serde::{Deserialize, Serialize};
use splice_image::{
    ConnectionKey, ConnectionQueues, DetachedConnection, ImageError, RelayedSocket, Waker,
};
use splice_sdk::{Context, MoveRefusal};

pub(crate) use self::{
    monitor::RefusalMonitor,
    source::MoveSource,
    target::{MoveTarget, RestoredServer},
};

/// The key of `handle_io` and `handle_timer` that only makes the event loop take a turn.
pub(crate) const WAKE_KEY: u32 = u32::MAX - 1;

/// Covers the parts and the snapshot, except the engine's records, which have their own version.
const FORMAT_VERSION: u32 = 1;
const HEADER_PART_KEY: u64 = u64::from_be_bytes(*b"image:hd");
const OUTBOUND_PART_KEY: u64 = u64::from_be_bytes(*b"image:ob");
const QUERIES_PART_KEY: u64 = u64::from_be_bytes(*b"image:dq");
const RECORD_PART_KEY: u64 = u64::from_be_bytes(*b"image:rc");

/// It follows [`FORMAT_VERSION`] in the first part.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Where the server listens, in its namespace.
    pub address: SocketAddr,
    /// The command that started the server, before `{port}` was replaced.
    pub command: Vec<String>,
}

/// The sidecar's ends of its TCP connections with the child.
pub(crate) trait Relays {
    /// Stops all use of the sockets, and returns them.
    fn suspend_relays(&mut self) -> Vec<RelayedSocket>;
    fn detach_connections(&mut self, connections: Vec<DetachedConnection>);
    /// Takes a socket of the skeleton.
    fn add_placeholder(
        &mut self,
        context: &mut Context,
        key: ConnectionKey,
        socket: OwnedFd,
    ) -> io::Result<()>;
    fn remove_placeholder(&mut self, key: ConnectionKey);
    /// Gives the relays of `snapshot` their new sockets, and refills those.
    fn restore_relays(
        &mut self,
        snapshot: &[u8],
        queues: Vec<ConnectionQueues>,
    ) -> anyhow::Result<()>;
}

/// Lets other threads make the event loop take a turn.
pub(crate) struct Wakeup(Arc<OwnedFd>);

impl Wakeup {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    /// Each write is an edge, so the counter is never read.
    pub fn register(&self, context: &mut Context) -> io::Result<()> {
        context.register_io(self.0.as_fd(), WAKE_KEY)
    }

    pub fn create_waker(&self) -> Waker {
        let descriptor = self.0.clone();
        Arc::new(move || _ = rustix::io::write(&descriptor, &1_u64.to_ne_bytes()))
    }
}

fn convert_error(error: ImageError) -> splice_sdk::Error {
    match error {
        ImageError::Refused(_) => MoveRefusal(error.to_string()).into(),
        ImageError::Failed(_) => error.into(),
    }
}
