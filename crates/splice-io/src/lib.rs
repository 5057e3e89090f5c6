//! Non-blocking TCP and TLS streams for edge-triggered mio event loops.
//!
//! A [`Stream`] makes one system call for each message read or written, and owns no heap buffer
//! while it is idle. [`socket`] holds the socket options of links and client legs.

mod pacer;
pub mod socket;
mod stream;
mod syscalls;
mod tcp;
mod tls;

pub use pacer::Pacer;
pub use stream::{Read, ReadBuffer, Stream};
pub use tls::MAX_TLS_WRITE_LEN;
