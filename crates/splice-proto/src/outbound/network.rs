//! The sockets of sessions, as a driver or the simulator provides them.

use std::{io, net::SocketAddr};

use serde::{Deserialize, Serialize};

use super::{GatewayContact, Keepalive, SessionId};
use crate::id::StreamId;

/// Names a socket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SocketKey {
    /// A link that a gateway has accepted, and that has not attached a session.
    Standby(u64),
    Link(SessionId),
    /// On a gateway the leg, and in a sidecar its end of the program's connection.
    Stream(SessionId, StreamId),
}

/// Non-blocking sockets. The driver reports each one's readiness events by its key.
///
/// Every error is final, and reads first return the input that preceded it.
pub trait Network {
    /// Starts a leg. [`io::ErrorKind::QuotaExceeded`] means that the gateway is full.
    fn connect(&mut self, key: SocketKey, destination: SocketAddr) -> io::Result<()>;

    /// Starts a link that carries bytes only once its peer has proved to be `gateway`.
    fn dial_gateway(&mut self, key: SocketKey, gateway: &GatewayContact) -> io::Result<()>;

    /// Returns whether a started socket has finished its handshakes.
    fn poll_connected(&mut self, key: SocketKey) -> io::Result<bool>;

    /// Returns the number of bytes, 0 at the end, or `None` if it would block. With an empty
    /// `buffer`, it may still report an error.
    fn read(&mut self, key: SocketKey, buffer: &mut [u8]) -> io::Result<Option<usize>>;

    /// Returns the number of accepted bytes. After a short count, an event follows. Without `data`,
    /// it sends what earlier writes have retained, and reports an error of the socket.
    fn write(&mut self, key: SocketKey, data: &[u8]) -> io::Result<usize>;

    /// Sends a FIN after the output.
    fn finish(&mut self, key: SocketKey) -> io::Result<()>;

    /// Returns how much output has not reached the peer's kernel.
    fn count_unacknowledged_bytes(&mut self, key: SocketKey) -> usize;

    fn set_keepalive(&mut self, key: SocketKey, keepalive: Keepalive);

    /// Gives the socket `key` the unused `new_key`.
    fn rename(&mut self, key: SocketKey, new_key: SocketKey);

    /// Closes the socket, if it exists, with a reset unless `is_clean`.
    fn close(&mut self, key: SocketKey, is_clean: bool);

    /// Returns a value that nobody can predict.
    fn draw_session_id(&mut self) -> SessionId;
}
