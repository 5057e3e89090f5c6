//! What a gateway parses of a client's packets itself: QUIC IDs, Initials and frames, the envelope
//! of a forwarded packet, and the PROXY header.
#![no_main]

#[path = "../../../crates/splice-gateway/src/quic/connection_id.rs"]
mod connection_id;
#[path = "../../../crates/splice-gateway/src/quic/deferred.rs"]
mod deferred;
#[path = "../../../crates/splice-gateway/src/quic/forwarding.rs"]
mod forwarding;
#[path = "../../../crates/splice-gateway/src/quic/frame_scan.rs"]
mod frame_scan;
#[path = "../../../crates/splice-gateway/src/quic/hmac_key.rs"]
mod hmac_key;
#[path = "../../../crates/splice-gateway/src/tcp/proxy_header.rs"]
mod proxy_header;
#[path = "../../../crates/splice-gateway/src/quic/hello.rs"]
mod quic_hello;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::hmac;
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

/// Replaces the gateway's cached keys with those of rustls.
mod tls {
    use quinn_proto::{
        ConnectionId,
        crypto::{KeyPair, Keys},
    };
    use rustls::{Side, crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256, quic::Version};

    pub fn derive_initial_keys(id: &ConnectionId) -> Keys {
        let suite = TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap();
        let rustls::quic::Keys { local, remote } = suite.keys(id, Side::Server, Version::V1);
        Keys {
            header: KeyPair { local: Box::new(local.header), remote: Box::new(remote.header) },
            packet: KeyPair { local: Box::new(local.packet), remote: Box::new(remote.packet) },
        }
    }
}

/// Replaces the socket.
mod listener {
    use std::net::SocketAddr;

    pub struct Listener;

    #[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    pub struct Path {
        pub client_address: SocketAddr,
        pub public_address: SocketAddr,
        pub ecn_bits: u8,
    }
}

mod ingress {
    pub struct Datagram<'a> {
        pub listener: &'a std::sync::Arc<super::listener::Listener>,
        pub path: super::listener::Path,
        pub packet: &'a [u8],
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let key = hmac::Key::new(hmac::HMAC_SHA256, b"key");
    let signed = [hmac::sign(&key, input).as_ref(), input].concat();
    if let Some(envelope) = forwarding::Envelope::open(&key, &signed) {
        assert_eq!(forwarding::Envelope::open(&key, &envelope.seal(&key)), Some(envelope));
    }
    decode_connection_id(input);
    decode_initial(input);
    check_frame_scan(input.to_vec());
    let _ = quic_hello::HelloAssembler::default().add_frames(input);
    if let Ok(Some(header)) = proxy_header::parse_proxy_header(input) {
        let extended = proxy_header::parse_proxy_header(&[input, b"\xff\r\n"].concat());
        assert_eq!(extended.unwrap(), Some(header));
    }
});

fn decode_connection_id(packet: &[u8]) {
    let ((gateway_id, is_retrying, process_index, worker_index), worker_count) =
        (Default::default(), 3);
    let codec = connection_id::IdCodec {
        key: hmac_key::HmacKey::new(b"key"),
        gateway_id,
        is_retrying,
        process_index,
        worker_index,
        worker_count,
    };
    codec.decode_gateway_id(packet);
    codec.decode_process_index(packet);
    connection_id::decode_worker_index(packet, worker_count);
}

fn decode_initial(packet: &[u8]) {
    quic_hello::decrypt_initial(packet);
    let (address, now) = (([192, 0, 2, 1], 1).into(), Instant::now());
    let path = listener::Path { client_address: address, public_address: address, ecn_bits: 0 };
    let datagram = ingress::Datagram { listener: &Arc::new(listener::Listener), path, packet };
    let mut attempts = deferred::DeferredAttempts::new(1, Duration::from_secs(1));
    if attempts.try_insert(&datagram, now) {
        assert_eq!(attempts.pop_attempt(now).unwrap().build_packet().len(), packet.len());
    }
}

/// The rewritten packet must have the same data and end the same streams, without a reset.
fn check_frame_scan(mut payload: Vec<u8>) {
    let (mut original, mut rewritten) = (FrameScan::default(), FrameScan::default());
    assert!(original.scan_payload(&mut payload) <= payload.len());
    rewritten.scan_payload(&mut payload);
    assert_eq!(rewritten.data_len, original.data_len);
    let expected_ends = original.stream_ends.iter().map(|&(id, _)| (id, InputEnd::Finished));
    assert_eq!(rewritten.stream_ends, Vec::from_iter(expected_ends));
}
