//! The HTTP/1 that routing needs: what a request names, and where each message ends. No I/O.
//!
//! A proxy reuses one connection for requests to different services. So each request is routed by
//! itself, and a tunnel stream carries one [`Exchange`].

mod budget;
mod exchange;
mod head;
mod http2;
#[cfg(test)]
mod http2_tests;
mod qpack;
mod reader;
mod rejection;
mod response;
mod socket;
#[cfg(test)]
mod tests;
mod transfer;

pub use budget::HttpBudget;
pub use exchange::Exchange;
pub(crate) use exchange::HalfClose;
pub use qpack::AuthorityDecoder;
pub use reader::{RequestReader, RoutedRequest};
pub use rejection::Rejection;
pub(crate) use socket::ExchangeSocket;
