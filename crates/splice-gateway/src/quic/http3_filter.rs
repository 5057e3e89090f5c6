//! Keeps the requests for other services out of a `quic` connection that speaks HTTP/3.
//!
//! A browser reuses a connection for every name that its certificate covers (RFC 9114, section 3.3).
//! So a request stream reaches the service only once its head has named that service.
//!
//! Another protocol may use the identifier `h3` too. Until either side sends SETTINGS, a stream is
//! therefore passed on as it arrives, except for the bytes that would complete a misdirected head.

mod transfer;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use quinn_proto::{Dir, StreamId, VarInt};
use serde::{Deserialize, Serialize};
use splice_gateway_core::{Destination, Directory, http::AuthorityDecoder};
use splice_proto::{budget::Reservation, id::ServiceId};
pub(super) use transfer::Http3FilterState;

use super::{QuicResources, connection::Connection, frame_scan::InputEnd, hello::read_varint};

const CONTROL_STREAM: u8 = 0;
const ENCODER_STREAM: u8 = 2;
const HEADERS_FRAME: usize = 1;
const SETTINGS_FRAME: u8 = 4;
const MAX_TABLE_CAPACITY_SETTING: usize = 1;
const H3_NO_ERROR: VarInt = VarInt::from_u32(0x100);
pub(super) const H3_REQUEST_REJECTED: VarInt = VarInt::from_u32(0x10b);
/// A HEADERS frame with `:status: 421`.
const MISDIRECTED_RESPONSE: &[u8] = &[1, 4, 0, 0, 0xff, 6];
/// Limit on the decoder. The heads may always take as much, and more within the budget.
const BASE_LEN: usize = 32 << 10;
/// Limit on one head. A connection's heads together may take this, or a quarter of the pool.
const MAX_HEAD_LEN: usize = 512 << 10;
/// Each side's control and encoder streams are among its first unidirectional streams.
const OBSERVED_STREAM_COUNT: u64 = 8;
const MAX_RESERVED_FRAME_COUNT: usize = 8;
const MAX_SETTINGS_LEN: usize = 512;

pub(super) struct Http3Filter {
    directory: Arc<Directory>,
    destination: Destination,
    service_id: ServiceId,
    streams: StreamState,
    reservation: Reservation,
    max_heads_len: usize,
}

/// What a filter has read from its connection's streams. A transfer copies it in this layout.
#[derive(Clone, Default, Serialize, Deserialize)]
struct StreamState {
    /// Either side has sent SETTINGS.
    is_http3: bool,
    /// `None` once it has exceeded its limit, after which every request is rejected.
    decoder: Option<AuthorityDecoder>,
    has_new_entries: bool,
    /// The first bytes of the observed streams.
    prefixes: BTreeMap<StreamId, Vec<u8>>,
    unchecked_heads: BTreeMap<StreamId, Vec<u8>>,
    /// Checked bytes that the service has not read.
    accepted_heads: BTreeMap<StreamId, Vec<u8>>,
    accepted_ids: VecDeque<StreamId>,
    /// The ends that were read with an accepted head.
    accepted_ends: BTreeMap<StreamId, InputEnd>,
    early_heads: BTreeMap<StreamId, EarlyHead>,
}

/// The incomplete head of a stream that was accepted before SETTINGS.
#[derive(Clone, Default, Serialize, Deserialize)]
struct EarlyHead {
    /// A copy of the current frame.
    frame: Vec<u8>,
    /// The remaining payload of a reserved frame, which is not copied.
    skipped_len: usize,
}

impl EarlyHead {
    /// Appends `data`, and drops the reserved frames at the start.
    fn push_bytes(&mut self, data: &[u8]) {
        self.frame.extend(data);
        let mut input = &self.frame[..];
        loop {
            let len = self.skipped_len.min(input.len());
            (input, self.skipped_len) = (&input[len..], self.skipped_len - len);
            let mut payload = input;
            match (read_varint(&mut payload), read_varint(&mut payload)) {
                (Some(kind), Some(len)) if kind != HEADERS_FRAME && can_start_request(kind) => {
                    (input, self.skipped_len) = (payload, len);
                }
                _ => break,
            }
        }
        self.frame.drain(..self.frame.len() - input.len());
    }

    /// Returns whether the field section would need a dynamic table, which only SETTINGS can allow.
    fn has_insert_count(&self) -> bool {
        let mut input = &self.frame[..];
        read_varint(&mut input).and_then(|_| read_varint(&mut input)).is_some()
            && input.first().is_some_and(|&byte| byte != 0)
    }
}

enum Head<'a> {
    /// At least this many bytes are missing.
    Incomplete(usize),
    Request(&'a [u8]),
    /// The stream belongs to an extension, such as WebTransport.
    Other,
}

impl Http3Filter {
    pub(super) fn new(
        destination: Destination,
        service_id: ServiceId,
        resources: &QuicResources,
    ) -> Self {
        Self {
            directory: resources.directory.clone(),
            destination,
            service_id,
            streams: StreamState {
                decoder: Some(AuthorityDecoder::default()),
                ..StreamState::default()
            },
            reservation: resources.buffer_pool.create_reservation(),
            max_heads_len: MAX_HEAD_LEN.max(resources.buffer_pool.limit() / 4),
        }
    }

    /// Returns whether the client's new stream is withheld until [`Self::poll_accepted`] yields it.
    pub(super) fn withhold_stream(&mut self, quic: &mut Connection, id: StreamId) -> bool {
        // A request may arrive before SETTINGS, because QUIC does not order streams.
        if id.dir() == Dir::Bi {
            self.streams.unchecked_heads.insert(id, Vec::new());
        }
        self.check_stream(quic, id)
    }

    pub(super) fn poll_accepted(&mut self, quic: &mut Connection) -> Option<StreamId> {
        if mem::take(&mut self.streams.has_new_entries) {
            for id in Vec::from_iter(self.streams.unchecked_heads.keys().copied()) {
                self.check_stream(quic, id);
            }
        }
        self.streams.accepted_ids.pop_front()
    }

    /// Reads the head of a withheld stream, and decides if it can. Returns false for other streams.
    pub(super) fn check_stream(&mut self, quic: &mut Connection, id: StreamId) -> bool {
        let Some(mut head) = self.streams.unchecked_heads.remove(&id) else { return false };
        let is_misdirected = loop {
            let is_waiting = match (parse_head(&head), &self.streams.decoder) {
                (Head::Other, _) => break Some(false),
                (_, None) if self.streams.is_http3 => break None,
                (Head::Request(section), _) => match self.is_misdirected(section) {
                    None => true,
                    is_misdirected => break is_misdirected,
                },
                (Head::Incomplete(missing_len), _)
                    if !self.streams.is_http3 && missing_len > BASE_LEN =>
                {
                    true
                }
                (Head::Incomplete(missing_len), _) => {
                    let (previous_len, mut has_space) = (head.len(), true);
                    let end = quic.read_stream(id, missing_len, |data| {
                        has_space = has_space
                            && head.len() + data.len() <= MAX_HEAD_LEN
                            && self.reserve_bytes(data.len());
                        head.extend(data.iter().filter(|_| has_space));
                    });
                    if let Some(end) = end.filter(|_| has_space && !self.streams.is_http3) {
                        self.streams.accepted_ends.insert(id, end);
                        break Some(false);
                    }
                    if end.is_some() || !has_space {
                        break None;
                    }
                    head.len() == previous_len
                }
            };
            if is_waiting {
                if !self.streams.is_http3 {
                    self.streams.early_heads.insert(id, EarlyHead::default());
                    break self.check_early_input(id, &head).then_some(false);
                }
                self.streams.unchecked_heads.insert(id, head);
                return true;
            }
        };
        if is_misdirected == Some(false) {
            self.streams.accepted_heads.insert(id, head);
            self.streams.accepted_ids.push_back(id);
        } else {
            self.reservation.shrink(head.len());
            refuse_stream(quic, id, is_misdirected.is_some());
        }
        true
    }

    /// Returns at most `limit` of the bytes that precede the stream's input in quinn.
    pub(super) fn take_head(&mut self, id: StreamId, limit: usize) -> Option<Vec<u8>> {
        let mut head = self.streams.accepted_heads.remove(&id)?;
        if head.len() > limit {
            self.streams.accepted_heads.insert(id, head.split_off(limit));
        }
        self.reservation.shrink(head.len());
        Some(head)
    }

    /// Follows the input of an accepted stream until its head is complete. Returns false if `data`
    /// must not reach the service.
    pub(super) fn check_early_input(&mut self, id: StreamId, data: &[u8]) -> bool {
        let Some(mut head) = self.streams.early_heads.remove(&id) else { return true };
        self.reservation.shrink(head.frame.len());
        head.push_bytes(data);
        match parse_head(&head.frame) {
            Head::Other => true,
            _ if !self.streams.is_http3 && head.has_insert_count() => true,
            Head::Request(section) => match self.is_misdirected(section) {
                Some(is_misdirected) => !is_misdirected,
                None => !self.streams.is_http3 && self.streams.decoder.is_some(),
            },
            Head::Incomplete(_) => {
                let len = head.frame.len();
                let has_space = len <= MAX_HEAD_LEN && self.reserve_bytes(len);
                if has_space {
                    self.streams.early_heads.insert(id, head);
                }
                has_space
            }
        }
    }

    /// Returns the end of a stream's input, if quinn has already reported it.
    pub(super) fn take_end(&mut self, id: StreamId) -> Option<InputEnd> {
        self.streams.accepted_ends.remove(&id)
    }

    /// Forgets a stream whose input has ended.
    pub(super) fn remove_stream(&mut self, id: StreamId) {
        self.take_head(id, usize::MAX);
        self.take_end(id);
        self.reservation
            .shrink(self.streams.early_heads.remove(&id).map_or(0, |head| head.frame.len()));
    }

    pub(super) fn has_head(&self, id: StreamId) -> bool {
        self.streams.accepted_heads.contains_key(&id)
    }

    /// Follows the next bytes of a stream, from either side.
    pub(super) fn observe_bytes(&mut self, id: StreamId, data: &[u8]) {
        if id.dir() == Dir::Bi || id.index() >= OBSERVED_STREAM_COUNT || data.is_empty() {
            return;
        }
        let prefix = self.streams.prefixes.entry(id).or_default();
        let instructions = &data[usize::from(prefix.is_empty())..];
        prefix.extend(data.iter().take(MAX_SETTINGS_LEN - prefix.len()));
        match (id.initiator().is_client(), &prefix[..], &mut self.streams.decoder) {
            (true, [CONTROL_STREAM, SETTINGS_FRAME, ..], _) => self.streams.is_http3 = true,
            (true, [ENCODER_STREAM, ..], decoder) => {
                decoder.take_if(|it| !it.push_instructions(instructions, BASE_LEN));
                self.streams.has_new_entries = true;
            }
            (false, [CONTROL_STREAM, SETTINGS_FRAME, frame @ ..], Some(decoder)) => {
                self.streams.is_http3 = true;
                decoder.max_table_capacity = find_table_capacity(frame).unwrap_or(0);
            }
            _ => {}
        }
    }

    /// Returns `None` if `section` is malformed, or needs entries that have not arrived.
    fn is_misdirected(&self, section: &[u8]) -> Option<bool> {
        let authority = self.streams.decoder.as_ref()?.decode_authority(section)?;
        let authority = String::from_utf8_lossy(&authority);
        Some(self.directory.is_misdirected(&self.destination, self.service_id, &authority, ""))
    }

    fn reserve_bytes(&mut self, len: usize) -> bool {
        let total_len = self.reservation.size() + len;
        if total_len <= BASE_LEN {
            self.reservation.grow(len);
        }
        total_len <= BASE_LEN || (total_len <= self.max_heads_len && self.reservation.try_grow(len))
    }
}

/// Answers with status 421, or else tells the client that it may repeat the request.
pub(super) fn refuse_stream(quic: &mut Connection, id: StreamId, is_misdirected: bool) {
    quic.stop_stream(id, H3_NO_ERROR);
    let mut stream = quic.send_stream(id);
    let is_answered = is_misdirected
        && stream.write(MISDIRECTED_RESPONSE) == Ok(MISDIRECTED_RESPONSE.len())
        && stream.finish().is_ok();
    if !is_answered {
        let _ = stream.reset(H3_REQUEST_REJECTED);
    }
}

/// Reserved frames may come first (RFC 9114, section 7.2.8).
fn can_start_request(kind: usize) -> bool {
    kind == HEADERS_FRAME || kind.checked_sub(0x21).is_some_and(|it| it % 0x1f == 0)
}

fn parse_head(mut input: &[u8]) -> Head<'_> {
    for _ in 0..=MAX_RESERVED_FRAME_COUNT {
        let Some(kind) = read_varint(&mut input) else { return Head::Incomplete(1) };
        if !can_start_request(kind) {
            return Head::Other;
        }
        let Some(len) = read_varint(&mut input) else { return Head::Incomplete(1) };
        match input.split_off(..len) {
            None => return Head::Incomplete(len - input.len()),
            Some(section) if kind == HEADERS_FRAME => return Head::Request(section),
            Some(_) => {}
        }
    }
    Head::Other
}

/// `frame` starts with the length of a SETTINGS frame.
fn find_table_capacity(mut frame: &[u8]) -> Option<usize> {
    let len = read_varint(&mut frame)?;
    let settings = &mut &frame[..len.min(frame.len())];
    let mut pairs = std::iter::from_fn(|| read_varint(settings).zip(read_varint(settings)));
    pairs.find(|pair| pair.0 == MAX_TABLE_CAPACITY_SETTING).map(|pair| pair.1)
}
