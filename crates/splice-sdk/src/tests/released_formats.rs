//! A move from an instance of release 0.2.0, behind a gateway of that release. Release 0.4.0 has the same layouts.
//!
//! | SDK id | tunnel id | state at the freeze |
//! |---|---|---|
//! | 1 | 0 | TCP, with unacknowledged output |
//! | 2 | 2 | TLS, paused with unread input |
//! | 3 | 4 | WebSocket, inside the second fragment of a message |
//! | 4 | 6 | WebSocket, inside its HTTP request |
//! | 5 | 8 | QUIC connection |
//! | 6 | 10 | TCP, reset, with the close not delivered yet |
//! | 7 | 1 | Substream of 5, with a backlog that was partly copied ahead |

use std::{collections::BTreeMap, time::Duration};

use splice_proto::{
    frame::{self, Frame, StreamFrame},
    id,
};

use super::harness::Harness;
use crate::{
    CloseReason, ConnectionId, Context, Message, Options, Result, Service, StreamId,
    transfer::{record::RecordReader, target::Target},
};

#[derive(Default)]
struct Recorder(Vec<String>);

impl Service for Recorder {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        unreachable!("the recorder is only a target")
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        self.0.push(format!("snapshot {}", snapshot.escape_ascii()));
        Ok(())
    }

    fn restore_part(&mut self, key: u64, part: Option<&[u8]>) -> Result {
        self.0.push(format!("part {key} {}", part.unwrap_or(b"removed").escape_ascii()));
        Ok(())
    }

    fn handle_open(&mut self, _: &mut Context, stream: StreamId) {
        self.0.push(format!("open {stream}"));
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        context.send(stream, data);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        context.send(stream, message);
    }

    fn handle_datagram(&mut self, _: &mut Context, connection: ConnectionId, data: &[u8]) {
        self.0.push(format!("{} {connection}", data.escape_ascii()));
    }

    fn handle_close(&mut self, _: &mut Context, stream: StreamId, reason: CloseReason) {
        self.0.push(format!("close {stream} {reason:?}"));
    }

    fn handle_timer(&mut self, _: &mut Context, key: u64) {
        self.0.push(format!("timer {key}"));
    }
}

/// Returns the data of each stream in the link output `output`.
fn collect_stream_data(mut output: &[u8]) -> BTreeMap<u64, Vec<u8>> {
    let mut data = BTreeMap::<_, Vec<_>>::new();
    while let Some(decoded) = frame::Message::decode(output).unwrap() {
        output = &output[decoded.size..];
        if let frame::Message::Logged(Frame::Stream(stream, StreamFrame::Data { .. })) =
            decoded.message
        {
            data.entry(stream.0).or_default().extend(decoded.payload);
        }
    }
    data
}

#[test]
fn move_from_a_released_instance_keeps_every_stream() {
    let mut source = Harness::new(Options::default());
    source.move_service();
    let (_, mut context) = source.freeze_source();
    let (mut service, mut target) = (Recorder::default(), Target::default());
    let (mut reader, mut records) = (RecordReader::default(), splice_golden::TRANSFER);
    while let Some(record) = reader.read_record(&mut records).unwrap() {
        target.apply_record(record, &mut service, &mut context).unwrap();
        target.poll_service(&mut service, &mut context).unwrap();
    }
    context.dispatch_resumption(&mut service);

    let mut input = splice_golden::LINK_INPUT.to_vec();
    let credit = Frame::Stream(id::StreamId(1), StreamFrame::Credit(100));
    frame::Message::Logged(credit).encode(&[], &mut input);
    let link = context.holder.accept_link("gateway".into());
    context.dispatch_link_input(&mut service, link, &mut &input[..]);
    context.resume_reading(StreamId(2));
    context.set_time(context.now + Duration::from_secs(3));
    context.dispatch_local_events(&mut service);

    let expected_events = [
        "part 1 one",
        "part 2 two",
        "part 1 removed",
        "snapshot base and literal",
        "close 6 ServiceReset",
        "open 4",
        "datagram 5",
        "timer 9",
    ];
    assert_eq!(service.0, expected_events);
    let mut output = Vec::new();
    context.holder.write_output(link, &mut output, usize::MAX);
    let data = collect_stream_data(&output);
    assert_eq!(data[&0], b"logged, after");
    assert_eq!(data[&1], b"copied ahead, copied in the pause");
    assert_eq!(data[&2], b"unread");
    assert_eq!(data[&4], b"\x81\x05hello");
    assert!(data[&6].starts_with(b"HTTP/1.1 101"));
}
