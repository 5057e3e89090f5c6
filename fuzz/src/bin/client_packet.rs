//! What a gateway parses of a client's packets itself: QUIC IDs and frames, and the PROXY header.
#![no_main]

#[path = "../../../crates/splice-gateway/src/quic/connection_id.rs"]
mod connection_id;
#[path = "../../../crates/splice-gateway/src/quic/frame_scan.rs"]
mod frame_scan;
#[path = "../../../crates/splice-gateway/src/tcp/proxy_header.rs"]
mod proxy_header;
#[path = "../../../crates/splice-gateway/src/quic/hello.rs"]
mod quic_hello;

use frame_scan::{FrameScan, InputEnd};

const QUIC_VERSION: u32 = 1;

/// Replaces the call to rustls, which has fuzz targets of its own.
mod hello {
    use rustls::server::{Accepted, ClientHello};

    #[derive(Debug, PartialEq, Eq)]
    pub struct PreferredGroup;

    impl PreferredGroup {
        pub fn from_hello(_: &ClientHello) -> Self {
            Self
        }
    }

    pub fn parse_hello(_: &[u8]) -> std::io::Result<Option<Accepted>> {
        Ok(None)
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    connection_id::decode_worker_index(input, 3);
    check_frame_scan(input.to_vec());
    let _ = quic_hello::HelloAssembler::default().add_frames(input);
    if let Ok(Some(header)) = proxy_header::parse_proxy_header(input) {
        let extended = proxy_header::parse_proxy_header(&[input, b"\xff\r\n"].concat());
        assert_eq!(extended.unwrap(), Some(header));
    }
});

/// The rewritten packet must have the same data and end the same streams, without a reset.
fn check_frame_scan(mut payload: Vec<u8>) {
    let (mut original, mut rewritten) = (FrameScan::default(), FrameScan::default());
    assert!(original.scan_payload(&mut payload) <= payload.len());
    rewritten.scan_payload(&mut payload);
    assert_eq!(rewritten.data_len, original.data_len);
    let expected_ends = original.stream_ends.iter().map(|&(id, _)| (id, InputEnd::Finished));
    assert_eq!(rewritten.stream_ends, Vec::from_iter(expected_ends));
}
