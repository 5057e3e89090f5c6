//! The server side of WebSocket (RFC 6455), without extensions.
//!
//! WebSocket libraries keep their parser state private. Here it is serializable, so that a move
//! may fall on any byte.

pub(crate) mod decoder;
pub(crate) mod frame;
