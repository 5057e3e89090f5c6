//! Sans-I/O state machines of Splice. They take bytes, events and the time, and return actions.
//!
//! A gateway drives one [`upstream::Upstream`] per service, and an instance drives one
//! [`holder::Holder`]. Both carry streams in [`tunnel::Tunnel`]s. The I/O drivers own sockets and
//! TLS, and exchange plaintext with these types.

pub mod budget;
pub mod change_map;
pub mod frame;
pub mod holder;
pub mod id;
mod interval_request;
pub mod link;
pub mod link_sharing;
pub mod listen;
pub mod outbound;
mod protocol;
pub mod replica_drop;
pub mod route;
pub mod settings;
pub mod tracked_map;
pub mod tunnel;
pub mod upstream;
pub mod version;
