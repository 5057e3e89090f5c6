//! The HTTP/1 that routing needs: what a request names, and where each message ends. No I/O.
//!
//! A proxy reuses one connection for requests to different services. So each request is routed by
//! itself, and a tunnel stream carries one [`Exchange`].

mod exchange;
mod head;
mod reader;
mod socket;
#[cfg(test)]
mod tests;
mod transfer;

pub use exchange::Exchange;
pub use head::Rejection;
pub use reader::{RequestReader, RoutedRequest};
pub(crate) use socket::ExchangeSocket;
