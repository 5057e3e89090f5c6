//! The driver of TCP and TLS client legs. WebSocket is plain bytes here.
//!
//! A connection passes from the [`acceptor`] through [`handshakes`], if it speaks TLS or HTTP, to
//! the [`clients`] of the worker that owns its service's tunnel. After an HTTP exchange without an
//! upgrade it returns to [`handshakes`], for its next request.

mod acceptor;
mod client;
mod client_stream;
mod clients;
mod connection;
mod delivery;
mod driver;
mod handshake_steps;
mod handshakes;
mod listener;
mod output;
mod proxy_header;
mod requests;
mod socket_buffers;
mod transfer;

pub(crate) use clients::Clients;
pub(crate) use connection::Connection;
pub(crate) use driver::{Message, TcpDriver, TcpResources};
pub(crate) use listener::Listener;
pub(crate) use output::Staging;
pub(crate) use transfer::{ClientState, ConnectionState};
