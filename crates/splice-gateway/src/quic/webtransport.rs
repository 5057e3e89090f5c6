//! The server side of one WebTransport session over HTTP/3.
//!
//! It consumes HTTP/3's own streams and the headers of WebTransport streams and datagrams. What
//! remains is what a raw QUIC connection offers, so services do not tell the two apart.

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, StreamId, WriteError};
use web_transport_proto::{
    Capsule, CapsuleError, ConnectError, ConnectRequest, ConnectResponse, Frame, Settings,
    StreamUni, VarInt,
    http::{StatusCode, header::ORIGIN},
};

use super::session::{Event, InputEnd, read_stream};

// HTTP/3 error codes (RFC 9114 section 8.1).
pub(super) const H3_NO_ERROR: u32 = 0x100;
pub(super) const H3_INTERNAL_ERROR: u32 = 0x102;
const H3_REQUEST_REJECTED: u32 = 0x10b;

/// Limit on the request's headers, and on an incomplete capsule.
const MAX_UNPARSED_LEN: usize = 16 * 1024;

/// The CONNECT request that opened a session.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request {
    /// The path and the query.
    pub(super) path: String,
    pub(super) origin: Option<String>,
}

#[derive(Default)]
pub(super) struct WebTransport {
    /// Client streams whose header is incomplete, with its bytes so far.
    unclassified: Vec<(StreamId, Vec<u8>)>,
    /// The client's control and QPACK streams. They must stay open, and nothing in them matters
    /// to a server without push or a dynamic table.
    discarded: Vec<StreamId>,
    /// The stream of the first request. Its id is the session id.
    session_stream: Option<StreamId>,
    parser: SessionParser,
    /// Protocol bytes that flow control has held back. They precede a stream's payload.
    unsent: Vec<(StreamId, Vec<u8>)>,
    is_finishing: bool,
}

impl WebTransport {
    /// Sends the server's SETTINGS. Returns `None` if the client allows no control stream.
    pub(super) fn start(quic: &mut Connection) -> Option<Self> {
        let mut settings = Settings::default();
        settings.enable_webtransport(1);
        let mut control_bytes = Vec::new();
        settings.encode(&mut control_bytes);
        let control_stream = quic.streams().open(Dir::Uni)?;
        let mut session = Self::default();
        session.queue_output(quic, control_stream, control_bytes);
        Some(session)
    }

    pub(super) fn take_request(&mut self) -> Option<Request> {
        self.parser.request.take()
    }

    /// Accepts the request.
    pub(super) fn confirm(&mut self, quic: &mut Connection) {
        let Some(id) = self.session_stream else { return };
        let mut response = Vec::new();
        ConnectResponse::new(StatusCode::OK).encode(&mut response).expect("the response is valid");
        self.queue_output(quic, id, response);
    }

    /// Ends the session cleanly: a FIN on its stream means a close with code 0.
    pub(super) fn finish(&mut self, quic: &mut Connection) {
        self.is_finishing = true;
        if let Some(id) = self.session_stream {
            self.flush_output(quic, id);
        }
    }

    pub(super) fn handle_opened(&mut self, quic: &mut Connection, id: StreamId) -> Option<Event> {
        self.unclassified.push((id, Vec::new()));
        self.handle_readable(quic, id)
    }

    /// Consumes the protocol bytes of stream `id`, and returns the event that remains, if any.
    pub(super) fn handle_readable(&mut self, quic: &mut Connection, id: StreamId) -> Option<Event> {
        if self.session_stream == Some(id) {
            self.read_session_stream(quic, id)
        } else if self.discarded.contains(&id) {
            if read_stream(quic, id, usize::MAX, |_| {}).is_some() {
                self.discarded.retain(|&other| other != id);
            }
            None
        } else if let Some(index) = self.unclassified.iter().position(|entry| entry.0 == id) {
            self.read_stream_header(quic, index)
        } else {
            Some(Event::Readable(id))
        }
    }

    /// Writes the header of a stream that the service opened.
    pub(super) fn start_stream(&mut self, quic: &mut Connection, id: StreamId) {
        let mut header = Vec::new();
        get_stream_signal(id.dir()).encode(&mut header);
        encode_varint(self.session_stream.map_or(0, u64::from), &mut header);
        self.queue_output(quic, id, header);
    }

    /// Returns whether stream `id` has no protocol bytes left to send.
    pub(super) fn flush_output(&mut self, quic: &mut Connection, id: StreamId) -> bool {
        while let Some(index) = self.unsent.iter().position(|entry| entry.0 == id) {
            let bytes = &mut self.unsent[index].1;
            match quic.send_stream(id).write(bytes) {
                Ok(written_len) if written_len < bytes.len() => drop(bytes.drain(..written_len)),
                Err(WriteError::Blocked) => return false,
                _ => self.discard_output(id),
            }
        }
        if self.is_finishing && self.session_stream == Some(id) {
            let _ = quic.send_stream(id).finish();
        }
        true
    }

    pub(super) fn discard_output(&mut self, id: StreamId) {
        self.unsent.retain(|entry| entry.0 != id);
    }

    pub(super) fn encode_datagram(&self, payload: &[u8]) -> Bytes {
        let mut datagram = Vec::with_capacity(payload.len() + 1);
        encode_varint(self.session_stream.map_or(0, StreamId::index), &mut datagram);
        datagram.extend_from_slice(payload);
        datagram.into()
    }

    /// Returns the payload of `datagram` if it belongs to this session.
    pub(super) fn decode_datagram(&self, mut datagram: Bytes) -> Option<Bytes> {
        let stream_index = VarInt::decode(&mut datagram).ok()?.into_inner();
        (stream_index == self.session_stream?.index()).then_some(datagram)
    }

    fn queue_output(&mut self, quic: &mut Connection, id: StreamId, bytes: Vec<u8>) {
        self.unsent.push((id, bytes));
        self.flush_output(quic, id);
    }

    /// Reads one byte at a time, so that the payload stays in the QUIC stream.
    fn read_stream_header(&mut self, quic: &mut Connection, index: usize) -> Option<Event> {
        let (id, mut header) = self.unclassified.swap_remove(index);
        let kind = loop {
            let header_len = header.len();
            let end = read_stream(quic, id, 1, |byte| header.extend_from_slice(byte));
            match classify_stream(id.dir(), &header) {
                Some(kind) => break kind,
                None if end.is_some() => break StreamKind::Truncated,
                None if header.len() > header_len => {}
                None => {
                    self.unclassified.push((id, header));
                    return None;
                }
            }
        };
        match kind {
            StreamKind::Payload { session_id }
                if self.session_stream.is_none_or(|own_id| u64::from(own_id) == session_id) =>
            {
                Some(Event::Opened(id))
            }
            StreamKind::Control => {
                self.discarded.push(id);
                self.handle_readable(quic, id)
            }
            StreamKind::Request if self.session_stream.is_none() => {
                self.session_stream = Some(id);
                self.parser.frames = header;
                self.read_session_stream(quic, id)
            }
            _ => {
                let _ = quic.recv_stream(id).stop(H3_REQUEST_REJECTED.into());
                if id.dir() == Dir::Bi {
                    let _ = quic.send_stream(id).reset(H3_REQUEST_REJECTED.into());
                }
                None
            }
        }
    }

    fn read_session_stream(&mut self, quic: &mut Connection, id: StreamId) -> Option<Event> {
        let frames = &mut self.parser.frames;
        let end = read_stream(quic, id, usize::MAX, |data| frames.extend_from_slice(data));
        match (self.parser.parse_input(), end) {
            (Some(Event::Connected) | None, Some(InputEnd::Finished)) => Some(Event::Closed(0)),
            (Some(Event::Connected) | None, Some(InputEnd::Reset(_))) => {
                Some(Event::Failed("client reset the WebTransport session stream".into()))
            }
            (event, _) => event,
        }
    }
}

enum StreamKind {
    Payload {
        session_id: u64,
    },
    Control,
    Request,
    /// The stream ended inside its header.
    Truncated,
}

/// Returns `None` while `header` is incomplete.
fn classify_stream(direction: Dir, mut header: &[u8]) -> Option<StreamKind> {
    if VarInt::decode(&mut header).ok()? == get_stream_signal(direction) {
        Some(StreamKind::Payload { session_id: VarInt::decode(&mut header).ok()?.into_inner() })
    } else if direction == Dir::Uni {
        Some(StreamKind::Control)
    } else {
        Some(StreamKind::Request)
    }
}

fn get_stream_signal(direction: Dir) -> VarInt {
    match direction {
        Dir::Bi => Frame::WEBTRANSPORT.0,
        Dir::Uni => StreamUni::WEBTRANSPORT.0,
    }
}

fn encode_varint(stream_id: u64, output: &mut Vec<u8>) {
    VarInt::from_u64(stream_id).expect("a stream id fits a varint").encode(output);
}

/// Parses the session stream: one request, then DATA frames that carry capsules.
#[derive(Default)]
struct SessionParser {
    frames: Vec<u8>,
    capsules: Vec<u8>,
    has_parsed_request: bool,
    request: Option<Request>,
}

impl SessionParser {
    fn parse_input(&mut self) -> Option<Event> {
        let mut event = if self.has_parsed_request { None } else { self.parse_request() };
        if self.has_parsed_request {
            event = self.parse_capsules().or(event);
        }
        if self.frames.len() + self.capsules.len() > MAX_UNPARSED_LEN {
            return Some(Event::Failed(format!("HTTP/3 frame exceeds {MAX_UNPARSED_LEN} bytes")));
        }
        event
    }

    fn parse_request(&mut self) -> Option<Event> {
        let mut unparsed = &self.frames[..];
        let request = match ConnectRequest::decode(&mut unparsed) {
            Ok(request) => request,
            Err(ConnectError::UnexpectedEnd) => return None,
            Err(error) => return Some(Event::Failed(format!("invalid CONNECT request: {error}"))),
        };
        self.frames = unparsed.to_vec();
        self.has_parsed_request = true;
        self.request = Some(Request {
            path: request.url[url::Position::BeforePath..].to_owned(),
            origin: request.headers.get(ORIGIN).and_then(|value| Some(value.to_str().ok()?.into())),
        });
        Some(Event::Connected)
    }

    fn parse_capsules(&mut self) -> Option<Event> {
        let (mut cursor, mut unparsed) = (&self.frames[..], &self.frames[..]);
        while let Ok((frame_type, mut payload)) = Frame::read(&mut cursor) {
            if frame_type == Frame::DATA {
                self.capsules.extend_from_slice(payload.chunk());
            }
            payload.advance(payload.remaining());
            unparsed = cursor;
        }
        self.frames = unparsed.to_vec();
        let mut cursor = &self.capsules[..];
        loop {
            let unparsed = cursor;
            match Capsule::decode(&mut cursor) {
                Ok(Capsule::CloseWebTransportSession { code, .. }) => {
                    return Some(Event::Closed(code.into()));
                }
                Ok(_) => {}
                Err(CapsuleError::UnexpectedEnd | CapsuleError::VarInt(_)) => {
                    self.capsules = unparsed.to_vec();
                    return None;
                }
                Err(error) => return Some(Event::Failed(format!("invalid capsule: {error}"))),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode_request() -> Vec<u8> {
        let url = url::Url::parse("https://localhost/room?token=1").unwrap();
        let mut bytes = Vec::new();
        ConnectRequest::new(url).encode(&mut bytes).unwrap();
        bytes
    }

    fn parse_chunks(parser: &mut SessionParser, input: &[u8], chunk_len: usize) -> Vec<Event> {
        let parse_chunk = |chunk| {
            parser.frames.extend_from_slice(chunk);
            parser.parse_input()
        };
        input.chunks(chunk_len).filter_map(parse_chunk).collect()
    }

    #[test]
    fn request_and_split_close_capsule_parse_byte_by_byte() {
        let data_frames = [0, 3, 0x68, 0x43, 4, 0, 4, 0, 0, 0, 7];
        let mut parser = SessionParser::default();
        let events = parse_chunks(&mut parser, &[&encode_request(), &data_frames[..]].concat(), 1);
        assert_eq!(events, [Event::Connected, Event::Closed(7)]);
        assert_eq!(parser.request, Some(Request { path: "/room?token=1".into(), origin: None }));
    }

    #[test]
    fn oversized_request_fails() {
        let input = [&[1, 0x7f, 0xff][..], &[0; MAX_UNPARSED_LEN - 2]].concat();
        let events = parse_chunks(&mut SessionParser::default(), &input, input.len());
        assert!(matches!(events[..], [Event::Failed(_)]));
    }

    proptest! {
        #[test]
        fn corrupt_session_stream_does_not_panic(
            index: prop::sample::Index,
            mask in prop_oneof![Just(0), any::<u8>()],
            suffix in prop::collection::vec(prop_oneof![0..8_u8, any::<u8>()], 0..64),
        ) {
            let mut input = [encode_request(), suffix].concat();
            *index.get_mut(&mut input) ^= mask;
            parse_chunks(&mut SessionParser::default(), &input, 7);
        }
    }
}
