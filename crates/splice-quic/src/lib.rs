//! What the gateway and the traffic generators share around quinn-proto: UDP sockets, prefetching of
//! connection state, and a client driver.

mod allocator;
mod client;
mod prefetch;
mod socket;

pub use allocator::RecordingAllocator;
pub use client::{ClientConnection, ClientEndpoint};
pub use prefetch::{PrefetchBox, prefetch_value};
pub use socket::{QuicSocket, ReceiveBatch, create_udp_socket};
