//! Takes the page faults of a restore out of the pause.

use std::hint::black_box;

/// Below the size at which allocators map a block on its own and unmap it when it is freed.
const BLOCK_BYTES: usize = 64 * 1024;
/// An estimate of what the tunnels, the SDK and a typical service allocate in a restore.
const BASE_BYTES: usize = 256 * 1024;
const BYTES_PER_STREAM: usize = 1024;
const MAX_BYTES: usize = 256 << 20;

/// Fills the allocator's free lists with resident memory for a checkpoint of `stream_count` streams.
///
/// Returns the highest block. While that is allocated, glibc cannot return the rest to the kernel.
pub(super) fn prefault_heap(stream_count: usize) -> Vec<u8> {
    let total_bytes = BASE_BYTES + stream_count.saturating_mul(BYTES_PER_STREAM).min(MAX_BYTES);
    let blocks = (0..total_bytes / BLOCK_BYTES).map(|_| vec![1; BLOCK_BYTES]).collect::<Vec<_>>();
    black_box(blocks).into_iter().max_by_key(|block| block.as_ptr()).unwrap_or_default()
}
