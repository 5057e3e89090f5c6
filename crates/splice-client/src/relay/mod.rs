//! Carries the calls of a host's instances over one connection from its agent to each control node.
//!
//! An instance still chooses the node, and retries by itself. It connects directly whenever the
//! agent is dead, hung or refused, so that control can tell the loss of an agent from that of a host.
//!
//! On the agent's Unix socket, the instance sends its id and its token, 16 big-endian bytes each.
//! The agent answers [`ACCEPTED_BYTE`], and HTTP/2 without TLS follows.

mod link;
mod server;

use hyper::StatusCode;
pub(crate) use link::RelayLink;
pub use server::{bind_relay_socket, serve_relay};
use splice_api::path;

/// Control of release 0.4.0 would serve any other path with the agent's rights.
const RELAYED_PATHS: [&str; 4] = [
    path::INSTANCE_WATCH,
    path::INSTANCE_HEARTBEAT,
    path::INSTANCE_INVENTORY,
    path::INSTANCE_REPORTS,
];
const ACCEPTED_BYTE: u8 = 1;
/// The agent answers this path itself.
const PROBE_PATH: &str = "/probe";
/// Asks for the connection of `ControlClient::with_long_timeouts`.
const LONG_TIMEOUTS_HEADER: &str = "splice-long-timeouts";
/// The agent or control does not take the call through the relay. Release 0.4.0 answers this too.
const REFUSAL_STATUS: StatusCode = StatusCode::FORBIDDEN;

/// Calls `action` with a name of the socket at `path` that fits into the 108 bytes of an address.
fn with_short_path<T>(
    path: &std::path::Path,
    action: impl FnOnce(&std::path::Path) -> std::io::Result<T>,
) -> std::io::Result<T> {
    use std::os::fd::AsRawFd;
    let (directory, name) =
        path.parent().zip(path.file_name()).ok_or(std::io::ErrorKind::InvalidInput)?;
    let directory = std::fs::File::open(directory)?;
    action(&std::path::PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
}
