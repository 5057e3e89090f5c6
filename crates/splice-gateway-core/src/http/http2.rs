//! Keeps the requests for other services out of an HTTP/2 connection.
//!
//! A browser reuses a connection for every name that its certificate covers (RFC 9113, section
//! 9.1.1). The gateway answers such a request with status 421, after which the browser dials the
//! name itself. Until the first of them, every byte passes unchanged.

use std::{
    io::{self, IoSlice},
    mem,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splice_http::{
    hpack::{DEFAULT_TABLE_SIZE, Decoder, Field, encode_size_update},
    http2::{
        CONTINUATION, DATA, END_HEADERS, END_STREAM, FRAME_HEADER_LEN, FrameHeader, HEADERS,
        HeaderBlock, MAX_PAYLOAD_LEN, PREFACE, PUSH_PROMISE, RST_STREAM, SETTINGS, WINDOW_UPDATE,
        append_frame, create_error, parse_header,
    },
};
use splice_proto::id::ServiceId;

use crate::{Destination, Directory, relay::ClientSocket};

/// Parsing pauses while this much input waits for the service, because literals expand a block.
const MAX_ACCEPTED_LEN: usize = 32 << 10;
/// A connection fails at a further misdirected request.
const MAX_REFUSED_COUNT: usize = 1024;
/// `:status: 421`, which leaves the client's dynamic table unchanged.
pub(super) const MISDIRECTED_BLOCK: &[u8] = b"\x08\x03421";

const HEADER_TABLE_SIZE_SETTING: [u8; 2] = [0, 1];

pub(crate) struct Http2Filter {
    pub(super) directory: Arc<Directory>,
    pub(super) service_id: ServiceId,
    pub(super) state: Http2State,
}

/// Its serialized form is positional, and other versions read it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Http2State {
    /// How much of [`PREFACE`] has arrived.
    preface_len: usize,
    /// The client has sent something else, which only release 0.4.0 has allowed.
    is_other_protocol: bool,
    /// Client bytes that are neither accepted nor dropped yet.
    pub(super) unparsed: Vec<u8>,
    /// The complete frames of the header block at the start of `unparsed`.
    scanned_len: usize,
    /// What remains of the client's current frame, which is no part of a header block.
    remaining_len: usize,
    is_dropping: bool,
    decoder: Decoder,
    last_stream_id: u32,
    /// In ascending order. With any, the service's dynamic table differs from the client's.
    refused_streams: Vec<u32>,
    /// The gateway's own frames, which wait for the end of the service's current one.
    replies: Vec<u8>,
    /// The length of the dropped DATA frames whose credit is not in `replies` yet.
    dropped_len: u32,
    output: OutputPosition,
    /// The client's `SETTINGS_HEADER_TABLE_SIZE`, if it is below the default.
    reduced_table_size: Option<usize>,
}

/// Where the service's output is, as far as the socket has accepted it.
#[derive(Default, Serialize, Deserialize)]
struct OutputPosition {
    partial_header: Vec<u8>,
    remaining_len: usize,
    /// False before the service's first frame, and inside a header block.
    allows_other_frame: bool,
    is_finished: bool,
}

impl Http2Filter {
    /// Returns whether the service could continue the connection without the filter.
    pub(crate) fn is_transparent(&self) -> bool {
        self.state.refused_streams.is_empty()
    }

    pub(super) fn get_held_len(&self) -> usize {
        let Http2State { unparsed, replies, refused_streams, decoder, .. } = &self.state;
        let buffered_len = unparsed.capacity() + replies.capacity();
        buffered_len + size_of_val(&refused_streams[..]) + decoder.get_excess_size()
    }

    /// Appends the unparsed input that the service may see to `accepted`. `destination` is what the
    /// client dialled.
    pub(super) fn filter_input(
        &mut self,
        destination: &Destination,
        accepted: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (unparsed, mut offset) = (mem::take(&mut self.state.unparsed), 0);
        while offset < unparsed.len()
            && accepted.len() < MAX_ACCEPTED_LEN
            && let Some(len) = self.parse_step(&unparsed[offset..], destination, accepted)?
        {
            offset += len;
        }
        self.state.unparsed = if offset == 0 { unparsed } else { unparsed[offset..].to_vec() };
        Ok(())
    }

    /// Writes a prefix of the service's `slices`, and returns its length.
    pub(super) fn write_output(
        &mut self,
        socket: &mut impl ClientSocket,
        slices: &[IoSlice],
    ) -> io::Result<usize> {
        if !self.write_replies(socket)? {
            return Ok(0);
        }
        let Http2State { output, replies, dropped_len, .. } = &mut self.state;
        let written_len = match slices.first() {
            Some(slice) if !replies.is_empty() || *dropped_len > 0 => {
                socket.write(&[IoSlice::new(&slice[..slice.len().min(output.get_step_len())])])?
            }
            _ => socket.write(slices)?,
        };
        slices.iter().fold(written_len, |len, slice| {
            output.consume_bytes(&slice[..len.min(slice.len())]);
            len.saturating_sub(slice.len())
        });
        Ok(written_len)
    }

    /// Returns false if the socket has not accepted all of the gateway's frames that are due.
    pub(super) fn write_replies(&mut self, socket: &mut impl ClientSocket) -> io::Result<bool> {
        let Http2State { output, replies, dropped_len, .. } = &mut self.state;
        while output.is_between_frames() && (!replies.is_empty() || *dropped_len > 0) {
            if replies.is_empty() {
                append_frame(replies, WINDOW_UPDATE, 0, 0, &mem::take(dropped_len).to_be_bytes());
            }
            *replies = replies[socket.write(&[IoSlice::new(replies)])?..].to_vec();
            if !replies.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn finish_output(&mut self) {
        self.state.output.is_finished = true;
    }

    /// Returns how much of `input` it has consumed, or `None` if it needs more.
    fn parse_step(
        &mut self,
        input: &[u8],
        destination: &Destination,
        accepted: &mut Vec<u8>,
    ) -> io::Result<Option<usize>> {
        let state = &mut self.state;
        let len = if state.is_other_protocol {
            input.len()
        } else if state.preface_len < PREFACE.len() {
            // A server that also accepts HTTP/1 would get requests that nothing has checked.
            if input[0] != PREFACE[state.preface_len] {
                return Err(create_error("the client chose h2, and sent no HTTP/2 preface"));
            }
            state.preface_len += 1;
            1
        } else {
            if state.remaining_len == 0 {
                let Some(header) = parse_header(input) else { return Ok(None) };
                if header.kind == HEADERS {
                    return self.parse_block(input, header, destination, accepted);
                }
                let frame_len = FRAME_HEADER_LEN + header.payload_len;
                if header.kind == SETTINGS && header.payload_len <= MAX_PAYLOAD_LEN {
                    let Some(payload) = input.get(FRAME_HEADER_LEN..frame_len) else {
                        return Ok(None);
                    };
                    state.apply_settings(payload);
                }
                state.remaining_len = frame_len;
                state.is_dropping = state.refused_streams.binary_search(&header.stream_id).is_ok();
                if state.is_dropping && header.kind == DATA {
                    state.dropped_len = state.dropped_len.saturating_add(header.payload_len as u32);
                }
            }
            let len = input.len().min(state.remaining_len);
            state.remaining_len -= len;
            len
        };
        if !state.is_dropping {
            accepted.extend(&input[..len]);
        }
        Ok(Some(len))
    }

    /// Consumes the header block that starts with the frame `first`, once `input` has all of it.
    fn parse_block(
        &mut self,
        input: &[u8],
        first: FrameHeader,
        destination: &Destination,
        accepted: &mut Vec<u8>,
    ) -> io::Result<Option<usize>> {
        let Http2State { scanned_len, decoder, .. } = &mut self.state;
        let Some(block) = HeaderBlock::decode(input, &first, scanned_len, decoder)? else {
            return Ok(None);
        };
        let (id, is_ended) = (first.stream_id, first.flags & END_STREAM != 0);
        if id > self.state.last_stream_id {
            self.state.last_stream_id = id;
            if self.is_misdirected(&block.fields, destination) {
                self.state.refuse_stream(id, is_ended)?;
            }
        }
        if self.is_transparent() {
            accepted.extend(block.frames);
        } else if self.state.refused_streams.binary_search(&id).is_err() {
            block.append_as_literals(&first, accepted);
        }
        Ok(Some(block.frames.len()))
    }

    fn is_misdirected(&self, fields: &[Field], destination: &Destination) -> bool {
        let find_value = |name: &str| {
            let (_, value) = fields.iter().find(|field| field.0 == name.as_bytes())?;
            Some(String::from_utf8_lossy(value))
        };
        let authority = find_value(":authority").or_else(|| find_value("host")).unwrap_or_default();
        let path = find_value(":path").unwrap_or_default();
        self.directory.is_misdirected(destination, self.service_id, &authority, &path)
    }
}

impl Http2State {
    fn apply_settings(&mut self, payload: &[u8]) {
        for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
            if [high, low] == HEADER_TABLE_SIZE_SETTING {
                let size = u32::from_be_bytes(*value) as usize;
                self.reduced_table_size = (size < DEFAULT_TABLE_SIZE).then_some(size);
            }
        }
    }

    fn refuse_stream(&mut self, id: u32, is_ended: bool) -> io::Result<()> {
        if self.refused_streams.len() >= MAX_REFUSED_COUNT {
            return Err(create_error("too many HTTP/2 requests name another service"));
        }
        self.refused_streams.push(id);
        // The first block after a reduction must confirm it (RFC 7541, section 4.2). The service's
        // table is no larger, so the client keeps every entry that the service refers to.
        let mut block = self.reduced_table_size.map(encode_size_update).unwrap_or_default();
        block.extend(MISDIRECTED_BLOCK);
        append_frame(&mut self.replies, HEADERS, END_STREAM | END_HEADERS, id, &block);
        if !is_ended {
            // NO_ERROR stops the upload, and leaves the response valid (RFC 9113, section 8.1).
            append_frame(&mut self.replies, RST_STREAM, 0, id, &[0; 4]);
        }
        Ok(())
    }
}

impl OutputPosition {
    fn is_between_frames(&self) -> bool {
        self.allows_other_frame
            && !self.is_finished
            && self.remaining_len == 0
            && self.partial_header.is_empty()
    }

    /// Returns the distance to the end of the current frame header or payload.
    fn get_step_len(&self) -> usize {
        match self.remaining_len {
            0 => FRAME_HEADER_LEN.saturating_sub(self.partial_header.len()),
            len => len,
        }
    }

    fn consume_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (step, rest) = bytes.split_at(bytes.len().min(self.get_step_len()));
            bytes = rest;
            if self.remaining_len > 0 {
                self.remaining_len -= step.len();
                continue;
            }
            self.partial_header.extend(step);
            if let Some(FrameHeader { payload_len, kind, flags, .. }) =
                parse_header(&self.partial_header)
            {
                self.partial_header.clear();
                self.remaining_len = payload_len;
                self.allows_other_frame = !matches!(kind, HEADERS | PUSH_PROMISE | CONTINUATION)
                    || flags & END_HEADERS != 0;
            }
        }
    }
}
