//! The SDK's HTTP and WebSocket parsers. The service moves after each chunk, and the tester
//! compares its output with that of an instance that never moves.
#![no_main]

use splice_fuzz::{Echo, split_chunk_len};
use splice_sdk::{Protocol, testing::ServiceTester};

const MAX_MOVE_COUNT: usize = 8;
/// Fits a stream's first window.
const MAX_INPUT_LEN: usize = 512;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = split_chunk_len(&input[..input.len().min(MAX_INPUT_LEN)]);
    let mut tester = ServiceTester::new(|| Echo);
    let client = tester.connect_client(Protocol::Ws);
    for chunk in input.chunks(chunk_len.max(input.len() / MAX_MOVE_COUNT)) {
        if !tester.is_closed(client) {
            tester.send_data(client, chunk);
        }
    }
});
