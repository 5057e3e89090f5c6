//! A WebTransport session: stream headers, HTTP/3 frames, capsules, and the request with its QPACK
//! encoding, which the `qpack` dependency decodes.
#![no_main]

#[path = "../../../crates/splice-gateway/src/quic/connect_request.rs"]
mod connect_request;
#[path = "../../../crates/splice-gateway/src/quic/frame_scan.rs"]
mod frame_scan;
#[path = "../../../crates/splice-gateway/src/quic/session_event.rs"]
mod session_event;
#[path = "../../../crates/splice-gateway/src/quic/session_parser.rs"]
mod session_parser;
#[path = "../../../crates/splice-gateway/src/quic/stream_header.rs"]
mod stream_header;

use std::collections::VecDeque;

use quinn_proto::Dir;
use session_event::Event;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chunk_len, input) = splice_fuzz::split_chunk_len(input);
    for direction in [Dir::Bi, Dir::Uni] {
        // Two variable-length integers have at most 16 bytes.
        assert!(stream_header::classify_stream(direction, input).is_some() || input.len() < 16);
    }
    if let Ok(request) = connect_request::parse_request(input) {
        assert!(request.path.bytes().all(|byte| byte.is_ascii_graphic()));
    }
    let (mut parser, mut events) = (session_parser::SessionParser::default(), VecDeque::new());
    for chunk in input.chunks(chunk_len) {
        parser.frames.extend_from_slice(chunk);
        parser.parse_input(None, &mut events);
    }
    parser.parse_input(Some(frame_scan::InputEnd::Finished), &mut events);
    let events = events.make_contiguous();
    assert!(
        matches!(
            events,
            [Event::Connected, Event::Ended(_)] | [Event::Ended(_) | Event::Rejected(_)]
        ),
        "{events:?}"
    );
});
