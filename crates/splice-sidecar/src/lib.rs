//! The sidecar: a service on the Rust SDK that stands in for a child process.
//!
//! The child either speaks the protocol of `docs/contributing/sidecar-protocol.md` on a Unix socket, or is an
//! unmodified TCP server.

pub mod command;

mod bridge;
mod child;
mod forward;
