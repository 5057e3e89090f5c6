//! Parses a WebTransport session's stream: one request, then DATA frames that carry capsules.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use web_transport_proto::{Capsule, CapsuleError, Frame, VarInt};

use super::{
    connect_request::{MAX_HEADERS_LEN, Rejection, Request, parse_request},
    frame_scan::InputEnd,
    session_event::{Event, SessionEnd},
};

/// Limit on an incomplete frame or capsule.
const MAX_UNPARSED_LEN: usize = MAX_HEADERS_LEN;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    #[default]
    Request,
    Capsules,
    Ended,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SessionParser {
    /// Input that is not parsed yet.
    pub(super) frames: Vec<u8>,
    pub(super) request: Option<Request>,
    capsules: Vec<u8>,
    state: State,
}

impl SessionParser {
    /// Parses [`Self::frames`], which `stream_end` follows, and appends to `events`.
    pub(super) fn parse_input(
        &mut self,
        stream_end: Option<InputEnd>,
        events: &mut VecDeque<Event>,
    ) {
        if self.state == State::Request {
            match self.parse_headers() {
                None => {}
                Some(Ok(request)) => {
                    (self.request, self.state) = (Some(request), State::Capsules);
                    events.push_back(Event::Connected);
                }
                Some(Err(rejection)) => {
                    self.state = State::Ended;
                    events.push_back(Event::Rejected(rejection));
                }
            }
        }
        let end = if self.state == State::Capsules { self.parse_capsules() } else { None };
        if self.state == State::Ended {
            (self.frames, self.capsules) = Default::default();
        } else if let Some(end) = end.or_else(|| self.check_unparsed_input(stream_end)) {
            self.state = State::Ended;
            events.push_back(Event::Ended(end));
        }
    }

    fn check_unparsed_input(&self, stream_end: Option<InputEnd>) -> Option<SessionEnd> {
        let unparsed_len = self.frames.len() + self.capsules.len();
        Some(SessionEnd::Failed(match stream_end {
            None if unparsed_len <= MAX_UNPARSED_LEN => return None,
            None => format!("HTTP/3 frame exceeds {MAX_UNPARSED_LEN} bytes"),
            Some(InputEnd::Finished) if unparsed_len == 0 => return Some(SessionEnd::CLEAN),
            Some(InputEnd::Finished) => "the session stream ends inside a frame or capsule".into(),
            Some(InputEnd::Reset(_)) => "client reset the WebTransport session stream".into(),
        }))
    }

    /// Returns `None` while the request is incomplete.
    fn parse_headers(&mut self) -> Option<Result<Request, Rejection>> {
        let mut cursor = &self.frames[..];
        while let Some((frame_type, payload)) = read_frame(&mut cursor) {
            let result = match frame_type {
                Frame::HEADERS => Some(parse_request(payload)),
                Frame::DATA => Some(Err(Rejection::for_malformed("DATA precedes HEADERS"))),
                _ => None,
            };
            if result.is_some() {
                self.frames = cursor.to_vec();
                return result;
            }
        }
        (self.frames.len() > MAX_UNPARSED_LEN).then_some(Err(Rejection::HEADERS_TOO_LARGE))
    }

    fn parse_capsules(&mut self) -> Option<SessionEnd> {
        let mut unparsed = &self.frames[..];
        while let Some((frame_type, payload)) = read_frame(&mut unparsed) {
            if frame_type == Frame::DATA {
                self.capsules.extend_from_slice(payload);
            }
        }
        self.frames = unparsed.to_vec();
        let mut cursor = &self.capsules[..];
        loop {
            let unparsed = cursor;
            match Capsule::decode(&mut cursor) {
                Ok(Capsule::CloseWebTransportSession { code, reason }) => {
                    return Some(SessionEnd::Closed { code: code.into(), reason: reason.into() });
                }
                Ok(_) => {}
                Err(CapsuleError::UnexpectedEnd | CapsuleError::VarInt(_)) => {
                    self.capsules = unparsed.to_vec();
                    return None;
                }
                Err(error) => return Some(SessionEnd::Failed(format!("invalid capsule: {error}"))),
            }
        }
    }
}

/// Consumes one frame if it is complete, and returns its type and payload.
fn read_frame<'a>(input: &mut &'a [u8]) -> Option<(Frame, &'a [u8])> {
    let mut cursor = *input;
    let frame_type = Frame::decode(&mut cursor).ok()?;
    let payload_len = usize::try_from(VarInt::decode(&mut cursor).ok()?.into_inner()).ok()?;
    let payload = cursor.split_off(..payload_len)?;
    *input = cursor;
    Some((frame_type, payload))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode_request() -> Vec<u8> {
        let url = url::Url::parse("https://localhost/room?token=1").unwrap();
        let mut bytes = Vec::new();
        web_transport_proto::ConnectRequest::new(url).encode(&mut bytes).unwrap();
        bytes
    }

    fn parse_chunks(parser: &mut SessionParser, input: &[u8], chunk_len: usize) -> Vec<Event> {
        let mut events = VecDeque::new();
        for chunk in input.chunks(chunk_len) {
            parser.frames.extend_from_slice(chunk);
            parser.parse_input(None, &mut events);
        }
        events.into()
    }

    #[test]
    fn request_and_split_close_capsule_parse_byte_by_byte() {
        let data_frames = [0, 3, 0x68, 0x43, 5, 0, 5, 0, 0, 0, 7, b'x'];
        let mut parser = SessionParser::default();
        let events = parse_chunks(&mut parser, &[&encode_request(), &data_frames[..]].concat(), 1);
        assert_eq!(
            events,
            [Event::Connected, Event::Ended(SessionEnd::Closed { code: 7, reason: "x".into() })]
        );
        assert_eq!(
            parser.request,
            Some(Request { host: "localhost".into(), path: "/room?token=1".into(), origin: None })
        );
    }

    #[test]
    fn oversized_request_fails() {
        let input = [&[1, 0x7f, 0xff][..], &[0; MAX_UNPARSED_LEN - 2]].concat();
        let events = parse_chunks(&mut SessionParser::default(), &input, input.len());
        assert_eq!(events, [Event::Rejected(Rejection::HEADERS_TOO_LARGE)]);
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
