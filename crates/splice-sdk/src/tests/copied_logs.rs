//! The source of a move, while a gateway acknowledges nothing.

use std::io;

use splice_proto::{
    frame::Protocol,
    holder::HandoverStep,
    id::{Epoch, InstanceId, MoveId},
    route::{Grant, Placement},
};

use super::harness::{Echo, Harness, UPGRADE_REQUEST};
use crate::{
    ConnectionId, Options,
    instance::Socket,
    testing::harness::apply_checkpoint,
    transfer::{
        Channel,
        record::{Kind, REQUIRED_FEATURES, Record, RecordReader},
        source::Source,
    },
    websocket::{
        decoder::tests::encode_client_frame,
        frame::{Opcode, encode_frame},
    },
};

const LOG_BYTES: usize = 1 << 20;

#[derive(Default)]
struct RecordingSocket(Vec<u8>);

impl Socket for RecordingSocket {
    type Buffer = ();

    fn is_readable(&self) -> bool {
        false
    }

    fn is_output_acknowledged(&self) -> bool {
        true
    }

    fn is_writable(&self) -> bool {
        true
    }

    fn read<'a>(&mut self, (): &'a mut (), _: usize) -> io::Result<&'a [u8]> {
        Ok(&[])
    }

    fn flush(&mut self) -> io::Result<bool> {
        Ok(true)
    }

    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.0.extend_from_slice(data);
        Ok(data.len())
    }
}

/// Returns the bytes of the `Logs` records and of `Tunnels`, if each `Synced` has `synced_key`.
fn measure_transfer(synced_key: u64) -> crate::transfer::Result<(usize, usize)> {
    let mut harness = Harness::new(Options::default());
    harness.connect_client(Protocol::Quic);
    let Harness { service, context, route, link, .. } = &mut harness;
    context.holder.handle_link_closed(link.1);
    for _ in 0..LOG_BYTES / 1024 {
        assert!(context.send_datagram(ConnectionId(1), &[0; 1024]));
    }
    let (epoch, instance_id) = (Epoch(2), InstanceId(2));
    let target = Placement { epoch, instance_id, ..*context.holder.placement() };
    route.pending =
        Some(Grant { move_id: MoveId(1), target, force: false, cancel_requested: false });
    context.holder.handle_route(route);
    let mut source = Source::start(epoch, false, None, service, context).unwrap();
    let (mut channel, mut log_bytes) = (Channel::new(RecordingSocket::default()), 0);
    while context.holder.handover_step(epoch) == Some(HandoverStep::Prepared) {
        source.copy_ahead(&mut channel, service, context).unwrap();
        let output = std::mem::take(&mut channel.socket.0);
        let (mut reader, mut input) = (RecordReader::default(), &output[..]);
        while let Some(record) = reader.read_record(&mut input).unwrap() {
            let answer = Record { kind: Kind::Synced, key: synced_key, payload: &[] };
            match record.kind {
                Kind::Sync => source.handle_record(answer, context)?,
                Kind::Logs => log_bytes += record.payload.len(),
                _ => {}
            }
        }
    }
    Ok((log_bytes, context.freeze_holder(epoch)?.len()))
}

#[test]
fn long_log_is_copied_ahead() {
    let (log_bytes, checkpoint_bytes) = measure_transfer(REQUIRED_FEATURES).unwrap();
    assert!(log_bytes + checkpoint_bytes > LOG_BYTES && checkpoint_bytes < LOG_BYTES / 32);
}

#[test]
fn target_older_than_release_0_4_0_is_refused_before_the_pause() {
    for synced_key in [0, 1] {
        assert!(measure_transfer(synced_key).unwrap_err().to_string().contains("needs 0.4.0"));
    }
}

#[test]
fn incomplete_message_is_copied_ahead_and_a_later_one_replaces_it() {
    let frames = [1, 2].map(|byte| encode_client_frame(true, Opcode::Binary, &[byte; 10_000]));
    for is_replaced in [false, true] {
        let mut harness = Harness::new(Options::default());
        let stream = harness.connect_websocket();
        harness.take_received(stream);
        harness.send_data(stream, &frames[0][..9_000]);
        harness.copy_table_ahead();
        let id = harness.context.select_incomplete_input().0[0];
        let first_copy = harness.context.encode_incomplete_input(id, 9_000).unwrap().unwrap();
        let (input, split_index) = (frames.concat(), if is_replaced { 19_000 } else { 9_100 });
        harness.send_data(stream, &input[9_000..split_index]);

        let (mut checkpoint, mut target) = harness.freeze_source();
        checkpoint.insert(1, (Kind::IncompleteInput, first_copy));
        assert!(checkpoint.iter().all(|(kind, it)| *kind != Kind::Streams || it.len() < 1_000));
        let mut service = Echo::default();
        apply_checkpoint(&checkpoint, &mut service, &mut target).unwrap();
        harness.activate_target(service, target);
        harness.send_data(stream, &input[split_index..]);
        let mut expected = Vec::new();
        (1..=2).for_each(|byte| encode_frame(Opcode::Binary, &[byte; 10_000], &mut expected));
        assert!(harness.take_received(stream) == expected);
    }
}

#[test]
fn old_process_does_not_reset_a_young_request_at_its_activation() {
    let mut harness = Harness::new(Options::default());
    harness.advance_time(28);
    let stream = harness.connect_client(Protocol::Ws);
    harness.send_data(stream, &UPGRADE_REQUEST[..10]);
    harness.advance_time(3);
    let (checkpoint, mut target) = harness.freeze_source();
    target.set_time(target.now + std::time::Duration::from_secs(31));
    let mut service = Echo::default();
    apply_checkpoint(&checkpoint, &mut service, &mut target).unwrap();
    harness.activate_target(service, target);
    harness.advance_time(1);
    harness.send_data(stream, &UPGRADE_REQUEST[10..]);
    assert!(harness.take_received(stream).starts_with(b"HTTP/1.1 101"));
}

#[test]
fn frequent_moves_do_not_extend_the_timeout_of_a_request() {
    let mut harness = Harness::new(Options::default());
    let stream = harness.connect_client(Protocol::Ws);
    harness.send_data(stream, &UPGRADE_REQUEST[..10]);
    for should_be_open in [true, true, true, true, false] {
        harness.move_service();
        harness.advance_time(13);
        assert_eq!(!harness.clients.entry(stream).or_default().is_aborted, should_be_open);
    }
}
