//! TCP and TLS client legs. WebSocket is plain bytes here.
//!
//! A socket passes from the [`Acceptor`] through [`Handshakes`], if it speaks TLS, to the
//! [`Clients`] of the worker that owns its service's tunnel.

mod acceptor;
mod client;
mod clients;
mod handshakes;
mod hello;
mod host_header;
mod listener;
mod new_client;
mod output;
mod socket_buffers;

pub(crate) use acceptor::{AcceptedSocket, Acceptor};
pub(crate) use clients::Clients;
pub(crate) use handshakes::Handshakes;
pub(crate) use hello::{TlsConfigs, parse_hello};
pub(crate) use listener::Listener;
pub(crate) use new_client::NewClient;
