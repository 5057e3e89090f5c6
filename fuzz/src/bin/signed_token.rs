//! A replica's probes and the dashboard's tokens. Only a value that the key signed is accepted.
#![no_main]

#[path = "../../../crates/splice-control/src/api/dashboard/token.rs"]
mod dashboard_token;
#[path = "../../../crates/splice-sdk/src/runtime/probes.rs"]
mod probes;

use aws_lc_rs::hmac;

// These modules replace what the probes' socket needs of the SDK.
mod token {
    pub enum EventSource {
        Probes,
    }

    impl From<EventSource> for mio::Token {
        fn from(_: EventSource) -> Self {
            Self(0)
        }
    }
}

mod instance {
    pub enum ProbeResponder {
        Thread,
        EventLoop,
    }

    pub struct ProbePath {
        pub local_address: std::net::SocketAddr,
        pub peer_address: std::net::SocketAddr,
        pub key: [u8; 32],
    }
}

const NOW_MS: u64 = 1 << 40;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let key = &hmac::Key::new(hmac::HMAC_SHA256, b"key");
    let signed = [input, hmac::sign(key, input).as_ref()].concat();

    let expected = input
        .split_first()
        .and_then(|(&kind, sequence)| Some((kind, u64::from_le_bytes(sequence.try_into().ok()?))));
    assert_eq!(probes::decode_datagram(key, &signed), expected);
    let is_expected = input.try_into().is_ok_and(|expiry| u64::from_be_bytes(expiry) > NOW_MS);
    assert_eq!(dashboard_token::is_token_valid(key, &hex::encode(&signed), NOW_MS), is_expected);

    let other_key = &hmac::Key::new(hmac::HMAC_SHA256, b"other key");
    for bytes in [input, &signed] {
        assert_eq!(probes::decode_datagram(other_key, bytes), None);
        assert!(!dashboard_token::is_token_valid(
            other_key,
            &String::from_utf8_lossy(bytes),
            NOW_MS
        ));
    }
});
