//! TLS: rustls runs the [`Handshake`], and a [`Session`] protects the records that follow with the
//! extracted keys. See `journal/tls-record-layer.md`.

mod cipher;
mod handshake;
mod records;
mod session;

pub(crate) use handshake::Handshake;
pub use session::MAX_TLS_WRITE_LEN;
pub(crate) use session::{Session, SessionState};
