//! TCP and TLS client legs. WebSocket is plain bytes here.
//!
//! A socket passes from the [`Acceptor`] through [`Handshakes`], if it speaks TLS or HTTP, to the
//! [`Clients`] of the worker that owns its service's tunnel. After an HTTP exchange without an
//! upgrade it returns to [`Handshakes`], for its next request.

mod acceptor;
mod client;
mod client_stream;
mod clients;
mod handshake_steps;
mod handshakes;
mod hello;
mod listener;
mod new_client;
mod output;
mod requests;
mod socket_buffers;

pub(crate) use acceptor::{AcceptedSocket, Acceptor};
pub(crate) use clients::Clients;
pub(crate) use handshakes::Handshakes;
pub(crate) use hello::{TlsConfigs, parse_hello};
pub(crate) use listener::Listener;
pub(crate) use new_client::NewClient;
