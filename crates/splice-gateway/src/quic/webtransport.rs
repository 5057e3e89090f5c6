//! The server side of one WebTransport session over HTTP/3.
//!
//! It consumes HTTP/3's own streams and the headers of WebTransport streams and datagrams. What
//! remains is what a raw QUIC connection offers, so services do not tell the two apart.

use std::collections::VecDeque;

use bytes::Bytes;
use quinn_proto::{Dir, StreamId, WriteError};
use serde::{Deserialize, Serialize};
use web_transport_proto::{ConnectResponse, Settings, VarInt, http::StatusCode};

use super::{
    connect_request::Request,
    connection::Connection,
    session_event::Event,
    session_parser::SessionParser,
    stream_header::{StreamKind, classify_stream, get_stream_signal},
};

// HTTP/3 error codes (RFC 9114 section 8.1).
pub(super) const H3_NO_ERROR: u32 = 0x100;
pub(super) const H3_INTERNAL_ERROR: u32 = 0x102;
const H3_REQUEST_REJECTED: u32 = 0x10b;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct WebTransport {
    /// Events that follow the one that was returned last. None is left at the end of a turn.
    #[serde(skip)]
    pub(super) events: VecDeque<Event>,
    /// Streams that overtook the request, with the session id that each names.
    early_streams: Vec<(StreamId, u64)>,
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

    pub(super) fn send_response(&mut self, quic: &mut Connection, status: StatusCode) {
        let Some(id) = self.session_stream else { return };
        let mut response = Vec::new();
        ConnectResponse::new(status).encode(&mut response).expect("the response is valid");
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
            if quic.read_stream(id, usize::MAX, |_| {}).is_some() {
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
            let end = quic.read_stream(id, 1, |byte| header.extend_from_slice(byte));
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
            StreamKind::Payload { session_id } => self.admit_stream(quic, id, session_id),
            StreamKind::Control => {
                self.discarded.push(id);
                self.handle_readable(quic, id)
            }
            StreamKind::Request if self.session_stream.is_none() => {
                self.session_stream = Some(id);
                self.parser.frames = header;
                for (early_id, session_id) in std::mem::take(&mut self.early_streams) {
                    let event = self.admit_stream(quic, early_id, session_id);
                    self.events.extend(event);
                }
                self.read_session_stream(quic, id)
            }
            _ => {
                reject_stream(quic, id);
                None
            }
        }
    }

    /// Opens stream `id` once `session_id` is known to be this session's. Another session's request
    /// may name another service.
    fn admit_stream(
        &mut self,
        quic: &mut Connection,
        id: StreamId,
        session_id: u64,
    ) -> Option<Event> {
        match self.session_stream {
            Some(own_id) if u64::from(own_id) == session_id => return Some(Event::Opened(id)),
            Some(_) => reject_stream(quic, id),
            None => self.early_streams.push((id, session_id)),
        }
        None
    }

    fn read_session_stream(&mut self, quic: &mut Connection, id: StreamId) -> Option<Event> {
        let end =
            quic.read_stream(id, usize::MAX, |data| self.parser.frames.extend_from_slice(data));
        self.parser.parse_input(end, &mut self.events);
        self.events.pop_front()
    }
}

fn reject_stream(quic: &mut Connection, id: StreamId) {
    quic.stop_stream(id, H3_REQUEST_REJECTED.into());
    if id.dir() == Dir::Bi {
        let _ = quic.send_stream(id).reset(H3_REQUEST_REJECTED.into());
    }
}

fn encode_varint(stream_id: u64, output: &mut Vec<u8>) {
    VarInt::from_u64(stream_id).expect("a stream id fits a varint").encode(output);
}
