//! Non-blocking TCP and TLS streams for edge-triggered mio event loops.
//!
//! A [`Stream`] makes one system call for each message read or written, and owns no heap buffer
//! while it is idle. [`socket`] holds the socket options of links and client legs.
//! The `quic` feature adds the UDP sockets of quinn-proto's drivers.

pub mod descriptors;
mod failure;
pub mod huge_pages;
mod key_cache;
mod pacer;
mod poller;
pub mod prefetch;
#[cfg_attr(not(feature = "io-uring"), path = "ring/disabled.rs")]
mod ring;
pub mod socket;
#[cfg(feature = "quic")]
mod source_filter;
mod stream;
mod syscalls;
mod tcp;
mod tls;
#[cfg(feature = "quic")]
pub mod udp;
mod xsave;

pub use key_cache::KeyCache;
pub use pacer::Pacer;
pub use poller::Poller;
pub use ring::Ring;
pub use stream::{Read, ReadBuffer, Stream, StreamState};
pub use tls::MAX_TLS_WRITE_LEN;
pub use xsave::get_xsave_offset;
