//! The client protocols, which every benchmark shares.

pub mod quic;
pub mod tls;
pub mod websocket;
