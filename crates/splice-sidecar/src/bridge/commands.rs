//! Applies the service's commands to the SDK.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::from_utf8,
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use splice_sdk::{ConnectionId, Context, Direction, HttpResponse, Message, StreamId};

use super::{
    frame::{Command, Event, Frame},
    input_quota::InputQuotas,
    unanswered_requests::UnansweredRequests,
};

/// The answers that the sidecar owes to the service. They travel with its snapshot, because the
/// service may ask between the sidecar's `Freeze` and its own `Snapshot`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingAnswers {
    /// Encoded events that are not yet in the channel.
    pub events: Vec<u8>,
    /// The streams that get `Writable` once their backlog has drained.
    pub writable_requests: BTreeSet<StreamId>,
    /// The payload of `Open` for each WebSocket request that is not yet upgraded.
    #[serde(default)]
    pub opens: BTreeMap<StreamId, Value>,
    /// Streams that the service was not told of, and whose close it must not get.
    #[serde(default)]
    pub refused_streams: BTreeSet<StreamId>,
    #[serde(default)]
    pub unanswered_requests: UnansweredRequests,
    /// In a trailer, the length of the further events that precede its JSON as plain bytes.
    #[serde(default)]
    raw_event_bytes: usize,
}

const TRAILER_VERSION: u8 = 1;

impl PendingAnswers {
    /// Appends the answers to the service's `snapshot`, then their length and the format version.
    /// The events that the service has returned with `snapshot` come first among them.
    /// Returns those events.
    pub fn append_trailer(&self, snapshot: &mut Vec<u8>) -> Result<Vec<u8>> {
        let unhandled_events = take_unhandled_events(snapshot)?;
        let mut events = [&unhandled_events[..], &self.events].concat();
        let header = Self { events: Vec::new(), raw_event_bytes: events.len(), ..self.clone() };
        let trailer = serde_json::to_vec(&header)?;
        snapshot.append(&mut events);
        snapshot.extend(
            [&trailer[..], &(trailer.len() as u64).to_le_bytes(), &[TRAILER_VERSION]].concat(),
        );
        Ok(unhandled_events)
    }

    /// Splits what [`Self::append_trailer`] made into the service's snapshot and the answers.
    pub fn split_trailer(checkpoint: &[u8]) -> Result<(&[u8], Self)> {
        let split = || {
            let (rest, length) = checkpoint.strip_suffix(&[TRAILER_VERSION])?.split_last_chunk()?;
            Some(rest.split_at(rest.len().checked_sub(u64::from_le_bytes(*length) as usize)?))
        };
        let (snapshot, trailer) = split()
            .with_context(|| format!("the snapshot is not in sidecar format {TRAILER_VERSION}"))?;
        let mut answers: Self = serde_json::from_slice(trailer)?;
        let event_bytes = std::mem::take(&mut answers.raw_event_bytes);
        let start = (snapshot.len().checked_sub(event_bytes))
            .with_context(|| format!("raw_event_bytes {event_bytes} exceeds the snapshot"))?;
        answers.events.extend_from_slice(&snapshot[start..]);
        Ok((&snapshot[..start], answers))
    }
}

/// Removes the events and their length from the end of a `Snapshot` payload.
fn take_unhandled_events(payload: &mut Vec<u8>) -> Result<Vec<u8>> {
    let (rest, length) = payload.split_last_chunk().context("Snapshot has no event length")?;
    let length = u64::from_le_bytes(*length) as usize;
    let start = rest
        .len()
        .checked_sub(length)
        .with_context(|| format!("event length {length} exceeds the Snapshot payload"))?;
    let events = rest[start..].to_vec();
    let mut unchecked = &events[..];
    while Frame::decode(&mut unchecked)?.is_some() {}
    ensure!(unchecked.is_empty(), "Snapshot ends with an incomplete event");
    payload.truncate(start);
    Ok(events)
}

/// Applies one command. An error means that its payload is malformed.
pub(super) fn apply_command(
    command: Command,
    id: u64,
    mut payload: &[u8],
    context: &mut Context,
    answers: &mut PendingAnswers,
    quotas: &mut InputQuotas,
) -> Result<()> {
    let (stream, connection) = (StreamId(id), ConnectionId(id));
    match command {
        Command::SendBinary => context.send(stream, payload),
        Command::SendText => context.send(stream, from_utf8(payload)?),
        Command::BroadcastBinary | Command::BroadcastText => {
            let (streams, data) = split_streams(id, payload)?;
            let is_text = command == Command::BroadcastText;
            let message =
                if is_text { Message::Text(from_utf8(data)?) } else { Message::Binary(data) };
            context.broadcast(streams, message);
        }
        Command::Finish if payload.is_empty() => context.finish(stream),
        Command::Finish => {
            let code = payload.try_get_u16_le()?;
            context.finish_websocket(stream, code, from_utf8(payload)?);
        }
        Command::Close => context.close(stream),
        Command::CloseWebSocket => match payload.try_get_u16_le()? {
            0 => context.terminate_websocket(stream),
            code => context.close_websocket(stream, code, from_utf8(payload)?),
        },
        Command::Reset => context.reset(stream, payload.try_get_u64_le()?),
        Command::PauseReading => quotas.set_paused(context, stream, true),
        Command::ResumeReading => quotas.set_paused(context, stream, false),
        Command::RequestWritable if context.backlog_bytes(stream) > 0 => {
            answers.writable_requests.insert(stream);
        }
        Command::RequestWritable => {
            if context.stream_info(stream).is_some() {
                Event::Writable.encode(id, encode_writable(context, stream), &mut answers.events);
            }
        }
        Command::RequestStatus => {
            if let Some(offsets) = context.offsets(stream) {
                let status = json!({
                    "received": offsets.received,
                    "sent": offsets.sent,
                    "backlog": context.backlog_bytes(stream),
                });
                Event::StreamStatus.encode(id, status.to_string().as_bytes(), &mut answers.events);
            }
        }
        Command::SendDatagram => _ = context.send_datagram(connection, payload),
        Command::OpenStream => {
            let (token, is_bidirectional) = (payload.try_get_u64_le()?, payload.try_get_u8()? != 0);
            let direction =
                if is_bidirectional { Direction::Bidirectional } else { Direction::SendOnly };
            let opened = context.open_stream(connection, direction).map_or(0, |stream| stream.0);
            Event::StreamOpened.encode(opened, &token.to_le_bytes(), &mut answers.events);
        }
        Command::CloseConnection => context.close_connection(connection, payload.try_get_u64_le()?),
        Command::FinishConnection => context.finish_connection(connection),
        Command::SetTimer => {
            context.set_timer(id, Duration::from_micros(payload.try_get_u64_le()?))
        }
        Command::Interrupt => context.interrupt_stream(stream),
        Command::SendPing => context.send_ping(stream, payload),
        Command::SendPong => context.send_pong(stream, payload),
        Command::SetMoveBlocker => {
            context.set_move_blocker(
                Some(&*String::from_utf8_lossy(payload)).filter(|it| !it.is_empty()),
            );
        }
        Command::FinishService => context.finish_service(),
        Command::CancelTimer => context.cancel_timer(id),
        Command::Respond | Command::StartResponse => {
            answers.unanswered_requests.remove_request(stream);
            context.respond(stream, decode_response(command, stream, payload, answers)?);
        }
    }
    Ok(())
}

/// Returns the payload of `Writable`, which tells a sender that its output is discarded.
pub(super) fn encode_writable(context: &Context, stream: StreamId) -> &'static [u8] {
    if context.is_output_stopped(stream) { &[1] } else { &[] }
}

#[derive(Deserialize)]
struct ResponseHead {
    status: u16,
    /// Each character of a value is one byte (Latin-1).
    headers: Vec<(String, String)>,
}

/// Decodes the payload of `Respond` or `StartResponse`, and records an upgrade's subprotocol.
fn decode_response(
    command: Command,
    stream: StreamId,
    mut payload: &[u8],
    answers: &mut PendingAnswers,
) -> Result<HttpResponse> {
    let head_bytes = payload.try_get_u32_le()? as usize;
    let (head, body) = (payload.split_at_checked(head_bytes))
        .with_context(|| format!("head length {head_bytes} exceeds the payload"))?;
    let ResponseHead { status, headers } = serde_json::from_slice(head)?;
    if let Some(description) = answers.opens.get_mut(&stream) {
        let header = headers.iter().find(|it| it.0.eq_ignore_ascii_case("sec-websocket-protocol"));
        description["request"]["subprotocol"] = json!(header.map(|(_, value)| value));
    }
    let headers = headers.into_iter().map(encode_header).collect::<Result<_>>()?;
    Ok(match command {
        Command::StartResponse => HttpResponse::Streamed { status, headers },
        _ => HttpResponse::Complete { status, headers, body: body.to_vec() },
    })
}

fn encode_header((name, value): (String, String)) -> Result<(String, Vec<u8>)> {
    let bytes: Result<_, _> = value.chars().map(u8::try_from).collect();
    let bytes = bytes.with_context(|| format!("the value of header {name:?} is not Latin-1"))?;
    Ok((name, bytes))
}

/// Splits a broadcast's payload into its `stream_count` streams and its data.
fn split_streams(
    stream_count: u64,
    payload: &[u8],
) -> Result<(impl Iterator<Item = StreamId>, &[u8])> {
    let length = payload.len();
    ensure!(
        stream_count <= length as u64 / 8,
        "{stream_count} streams do not fit in {length} bytes"
    );
    let (streams, data) = payload.split_at(stream_count as usize * 8);
    Ok((streams.as_chunks().0.iter().map(|id| StreamId(u64::from_le_bytes(*id))), data))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn version_1_trailer_is_decoded() {
        let checkpoint = b"state{\"events\":[9],\"writable_requests\":[5]}\x26\0\0\0\0\0\0\0\x01";
        let (snapshot, answers) = PendingAnswers::split_trailer(checkpoint).unwrap();
        assert_eq!(snapshot, b"state");
        assert_eq!(answers.events, [9]);
        assert_eq!(answers.writable_requests, [StreamId(5)].into());
    }

    #[test]
    fn unhandled_events_precede_the_answers() {
        let (mut unhandled, mut answers) = (Vec::new(), PendingAnswers::default());
        Event::Data.encode(5, b"a", &mut unhandled);
        Event::Writable.encode(5, &[], &mut answers.events);
        let build_payload =
            |length: u64| [b"state", &unhandled[..], &length.to_le_bytes()].concat();
        let mut checkpoint = build_payload(14);
        answers.append_trailer(&mut checkpoint).unwrap();
        let (snapshot, moved) = PendingAnswers::split_trailer(&checkpoint).unwrap();
        assert_eq!(snapshot, b"state");
        assert_eq!(moved.events, [&unhandled[..], &answers.events].concat());
        for invalid_length in [3, 20, u64::MAX] {
            assert!(answers.append_trailer(&mut build_payload(invalid_length)).is_err());
        }
    }

    proptest! {
        #[test]
        fn trailer_round_trips(snapshot: Vec<u8>, events: Vec<u8>, stream: u64) {
            let (writable_requests, opens) = ([StreamId(stream)].into(), [(StreamId(stream), json!({}))].into());
            let answers = PendingAnswers { events, writable_requests, opens, ..Default::default() };
            let mut checkpoint = [&snapshot[..], &[0; 8]].concat();
            answers.append_trailer(&mut checkpoint).unwrap();
            prop_assert_eq!(PendingAnswers::split_trailer(&checkpoint).unwrap(), (&snapshot[..], answers));
        }

        #[test]
        fn arbitrary_input_does_not_panic(bytes: Vec<u8>, number in prop_oneof![0..20u64, any::<u64>()]) {
            let _ = split_streams(number, &bytes);
            let _ = PendingAnswers::split_trailer(&[&bytes[..], &number.to_le_bytes(), &[TRAILER_VERSION]].concat());
        }
    }

    #[test]
    fn released_snapshot_trailer_decodes() {
        let (snapshot, answers) =
            PendingAnswers::split_trailer(splice_golden::SIDECAR_SNAPSHOT).unwrap();
        assert_eq!((snapshot, &answers.events[..]), (&b"state"[..], &[1, 2, 3][..]));
        assert_eq!(answers.writable_requests, [splice_sdk::StreamId(7)].into());
    }
}
