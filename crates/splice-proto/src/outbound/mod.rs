//! The TCP connections that a process image opens, and whose fixed *legs* a gateway holds.
//!
//! A *session* is one [`Tunnel`](crate::tunnel::Tunnel) between a process and a gateway. It belongs
//! to the process, not to the holder of the service: it starts with the process's first connection,
//! travels in its image, and ends with it. The sidecar drives a [`SessionClient`], and the gateway a
//! [`SessionServer`]. Both reach their sockets through [`Network`]. See
//! `docs/contributing/outbound-protocol.md`.

mod client;
mod destination;
mod endpoint;
mod link;
mod message;
mod network;
mod relay;
mod server;

pub use client::{ClientEvent, ClientImage, Flow, GatewayContact, SessionClient, SessionContact};
pub use destination::{Destination, ParseDestinationError, is_listed};
pub use message::{ConnectFailure, Keepalive, Owner, SessionId};
pub use network::{Network, SocketKey};
pub use server::{
    LegEnd, LegRecord, ServiceAccess, SessionServer, SessionState, StagingError, TransitSession,
};
