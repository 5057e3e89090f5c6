//! The SDK's own CPU cost, without TLS or system calls:
//! `cargo test --release -p splice-sdk benchmarks -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use splice_proto::id;

use super::harness::{Echo, Harness};
use crate::{
    Options, StreamId,
    transfer::{
        record::{FORMAT_VERSION, Kind, Record},
        target::Target,
    },
    websocket::{decoder::tests::encode_client_frame, frame::Opcode},
};

const CONNECTION_COUNTS: [usize; 2] = [2_000, 100_000];
const MESSAGE_COUNT: usize = 1 << 20;
const CONNECTIONS_PER_SECOND: usize = 1_000;
const BATCH_SIZE: usize = 32;

fn connect_clients(harness: &mut Harness, connection_count: usize) -> Vec<id::StreamId> {
    let mut clients = Vec::new();
    while clients.len() < connection_count {
        clients.extend((0..CONNECTIONS_PER_SECOND).map(|_| harness.connect_websocket()));
        harness.advance_time(1);
    }
    clients
}

#[test]
#[ignore = "benchmark"]
fn measure_message_cost() {
    for connection_count in CONNECTION_COUNTS {
        let mut harness = Harness::new(Options::default());
        let clients = connect_clients(&mut harness, connection_count);
        let frame = encode_client_frame(true, Opcode::Binary, &[0; 128]);
        harness.instance_duration = Duration::ZERO;
        for index in 1..=MESSAGE_COUNT {
            let client = clients[crc32fast::hash(&index.to_le_bytes()) as usize % clients.len()];
            harness.tunnel().send_data(client, &frame).unwrap();
            if index % BATCH_SIZE == 0 {
                harness.exchange_frames();
            }
        }
        let echo = harness.instance_duration / MESSAGE_COUNT as u32;
        let received = clients.iter().map(|&client| harness.take_received(client).len());
        assert_eq!(received.sum::<usize>(), MESSAGE_COUNT * 132);

        let start_time = Instant::now();
        harness.context.broadcast((1..=connection_count as u64).map(StreamId), &[0; 128]);
        let broadcast = start_time.elapsed() / connection_count as u32;
        println!("{connection_count} connections: {echo:?} per echo, {broadcast:?} per recipient");
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_checkpoint_cost() {
    for connection_count in CONNECTION_COUNTS {
        let mut harness = Harness::new(Options::default());
        connect_clients(&mut harness, connection_count);
        harness.copy_table_ahead();
        let start_time = Instant::now();
        let (checkpoint, mut context) = harness.freeze_source();
        let encode = start_time.elapsed();
        let (mut target, mut service) = (Target::default(), Echo::default());
        let mut apply_record = |kind, key, payload: &[u8]| {
            let start_time = Instant::now();
            target.apply_record(Record { kind, key, payload }, &mut service, &mut context).unwrap();
            target.poll_service(&mut service, &mut context).unwrap();
            start_time.elapsed()
        };
        let (ahead, paused) = checkpoint.split_at(2);
        for (kind, payload) in ahead {
            apply_record(*kind, FORMAT_VERSION, payload);
        }
        apply_record(Kind::SizeHint, connection_count as u64, &[]);
        apply_record(Kind::Sync, 0, &[]);
        let restore: Duration =
            paused.iter().map(|(kind, payload)| apply_record(*kind, 0, payload)).sum();
        let sizes: Vec<_> = checkpoint.iter().map(|(kind, bytes)| (kind, bytes.len())).collect();
        println!(
            "{connection_count} connections: encode {encode:?}, restore {restore:?}, {sizes:?}"
        );
    }
}
