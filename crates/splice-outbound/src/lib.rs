//! Runs the state machines of [`splice_proto::outbound`] on real sockets, for sidecars and gateways.
//!
//! Each runs on a thread of its own, behind a lock. So a sidecar relays while its event loop waits
//! for the program's start or final save, and other threads can freeze, export or fence sessions
//! synchronously.

mod acceptor;
mod event_loop;
mod sockets;

pub use acceptor::Acceptor;
pub use event_loop::{Driver, DriverGuard, EventLoop};
pub use sockets::{Sockets, read_keepalive};
