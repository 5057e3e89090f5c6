//! The HTTP/1 that routing needs: what a request names, and where each message ends. No I/O.
//!
//! A proxy reuses one connection for requests to different services. So each request is routed by
//! itself, and a tunnel stream carries one [`Exchange`].

mod exchange;
mod head;
#[cfg(test)]
mod tests;

pub use exchange::Exchange;
pub use head::{HeadBuffer, Rejection, RequestHead};
