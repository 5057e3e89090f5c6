//! One HTTP/1 request and its response, which may be a WebSocket upgrade (RFC 6455, section 4.2).
//!
//! A stream carries one exchange. The gateway routes a connection's next request by itself.

pub(crate) mod encoder;
pub(crate) mod request;
pub(crate) mod response;
#[cfg(test)]
mod tests;
