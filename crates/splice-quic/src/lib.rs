//! What the gateway and the traffic generators share around quinn-proto: UDP sockets and prefetching
//! of connection state.

mod allocator;
mod prefetch;
mod socket;

pub use allocator::RecordingAllocator;
pub use prefetch::{PrefetchBox, prefetch_value};
pub use socket::{QuicSocket, ReceiveBatch, create_udp_socket};
