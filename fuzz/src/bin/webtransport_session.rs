//! The streams and datagrams of a WebTransport connection, in any order and split. Only those that
//! name the session reach the service, with exactly the bytes behind their prefix.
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
#[path = "../../../crates/splice-gateway/src/quic/webtransport.rs"]
mod webtransport;

use bytes::Bytes;
use connection::Connection;
use quinn_proto::{Dir, Side, StreamId, VarInt, coding::Codec};
use session_event::Event;
use webtransport::WebTransport;

/// Replaces quinn with the input of each stream. It discards all output.
mod connection {
    use std::collections::BTreeMap;

    use quinn_proto::{ClosedStream, Dir, Side, StreamId, VarInt, WriteError};

    use super::frame_scan::InputEnd;

    #[derive(Default)]
    pub struct Connection {
        pub inputs: BTreeMap<StreamId, StreamInput>,
    }

    #[derive(Default)]
    pub struct StreamInput {
        pub bytes: Vec<u8>,
        pub read_len: usize,
        pub is_finished: bool,
        pub is_stopped: bool,
    }

    pub struct Output;

    impl Connection {
        pub fn read_stream(
            &mut self,
            id: StreamId,
            limit: usize,
            mut handle_data: impl FnMut(&[u8]),
        ) -> Option<InputEnd> {
            let input = self.inputs.get_mut(&id).unwrap();
            let unread = &input.bytes[input.read_len..];
            handle_data(&unread[..limit.min(unread.len())]);
            input.read_len += limit.min(unread.len());
            (input.is_finished && input.read_len == input.bytes.len()).then_some(InputEnd::Finished)
        }

        pub fn stop_stream(&mut self, id: StreamId, _: VarInt) {
            self.inputs.get_mut(&id).unwrap().is_stopped = true;
        }

        pub fn streams(&mut self) -> Output {
            Output
        }

        pub fn send_stream(&mut self, _: StreamId) -> Output {
            Output
        }
    }

    impl Output {
        pub fn open(self, direction: Dir) -> Option<StreamId> {
            Some(StreamId::new(Side::Server, direction, 0))
        }

        pub fn write(self, bytes: &[u8]) -> Result<usize, WriteError> {
            Ok(bytes.len())
        }

        pub fn finish(self) -> Result<(), ClosedStream> {
            Ok(())
        }

        pub fn reset(self, _: VarInt) -> Result<(), ClosedStream> {
            Ok(())
        }
    }
}

// Each step is a selector, a length and that many bytes. Bit 0 of the selector makes it a datagram,
// bit 1 ends the stream, bit 2 makes it unidirectional, and the others are its index.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut input, quic) = (input, &mut Connection::default());
    let mut session = WebTransport::start(quic).unwrap();
    while let Some(&[selector, len]) = input.split_off(..2)
        && let Some(bytes) = input.split_off(..len.into())
    {
        if selector & 1 == 1 {
            check_datagram(&session, bytes);
            continue;
        }
        let direction = if selector & 4 == 0 { Dir::Bi } else { Dir::Uni };
        // The larger indexes need a prefix of two bytes.
        let id = StreamId::new(Side::Client, direction, 4 * u64::from(selector >> 3));
        let is_new = !quic.inputs.contains_key(&id);
        let stream = quic.inputs.entry(id).or_default();
        if stream.is_finished || stream.is_stopped {
            continue;
        }
        stream.bytes.extend(bytes);
        stream.is_finished = selector & 2 != 0;
        let event = match is_new {
            true => session.handle_opened(quic, id),
            false => session.handle_readable(quic, id),
        };
        for event in event.into_iter().chain(std::mem::take(&mut session.events)) {
            if let Event::Opened(id) = event {
                check_stream_header(&session, id, &quic.inputs[&id]);
            }
        }
    }
});

/// Decodes with quinn, which shares no code with the gateway's decoder.
fn take_integer(bytes: &mut &[u8]) -> Option<u64> {
    VarInt::decode(bytes).ok().map(u64::from)
}

fn get_session_index(session: &WebTransport) -> u64 {
    take_integer(&mut &session.encode_datagram(&[])[..]).unwrap()
}

fn check_datagram(session: &WebTransport, datagram: &[u8]) {
    let own_payload = session.decode_datagram(session.encode_datagram(datagram));
    assert!(own_payload.as_ref().is_none_or(|payload| payload == datagram));
    let mut payload = datagram;
    let is_own = take_integer(&mut payload) == Some(get_session_index(session));
    // Before the request, the session refuses its own datagrams too.
    let expected = (is_own && own_payload.is_some()).then_some(payload);
    assert_eq!(session.decode_datagram(Bytes::copy_from_slice(datagram)).as_deref(), expected);
}

fn check_stream_header(session: &WebTransport, id: StreamId, stream: &connection::StreamInput) {
    let mut header = &stream.bytes[..stream.read_len];
    assert_eq!(take_integer(&mut header), Some(if id.dir() == Dir::Bi { 0x41 } else { 0x54 }));
    assert_eq!(take_integer(&mut header), Some(4 * get_session_index(session)));
    assert!(header.is_empty() && !stream.is_stopped);
}
