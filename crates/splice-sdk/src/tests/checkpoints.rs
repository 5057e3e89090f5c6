//! How the target applies checkpoints, malformed ones included.

use std::task::Poll;

use proptest::{collection::vec, prelude::*, sample::Index};
use splice_proto::frame::Protocol;

use super::harness::{Checkpoint, Echo, Harness, restore_checkpoint};
use crate::{
    Context, Options, Result, Service,
    transfer::{
        parts::SLICE_BYTES,
        record::{FORMAT_VERSION, Kind, Record},
        target::Target,
    },
};

fn create_checkpoint() -> (Checkpoint, Context) {
    let mut harness = Harness::new(Options::default());
    harness.connect_client(Protocol::Quic);
    let client = harness.connect_websocket();
    harness.send_data(client, &[0x82, 0xfe, 0x40, 0, 1, 2, 3, 4, 5]);
    harness.context.set_timer(1, std::time::Duration::from_secs(60));
    harness.freeze_source()
}

#[test]
fn target_waits_for_its_service_only_after_a_slice_of_parts() {
    #[derive(Default)]
    struct PollCounter(usize);

    impl Service for PollCounter {
        fn snapshot(&mut self) -> Result<Vec<u8>> {
            Ok(Vec::new())
        }

        fn restore(&mut self, _: &[u8]) -> Result {
            Ok(())
        }

        fn restore_part(&mut self, _: u64, _: Option<&[u8]>) -> Result {
            Ok(())
        }

        fn poll_restore(&mut self, _: &mut Context) -> Poll<Result> {
            self.0 += 1;
            Poll::Ready(Ok(()))
        }
    }

    let (checkpoint, mut context) = Harness::new(Options::default()).freeze_source();
    let (mut service, mut target) = (PollCounter::default(), Target::default());
    let part = vec![0; SLICE_BYTES / 2];
    for (kind, payload, expected_poll_count) in [
        (Kind::Hello, &checkpoint[0].1[..], 0),
        (Kind::Part, &part, 0),
        (Kind::Part, &part, 1),
        (Kind::Part, &part, 1),
        (Kind::Sync, &[], 2),
    ] {
        let record = Record { kind, key: FORMAT_VERSION, payload };
        target.apply_record(record, &mut service, &mut context).unwrap();
        target.poll_service(&mut service, &mut context).unwrap();
        assert_eq!(service.0, expected_poll_count, "after {kind:?}");
    }
}

#[test]
fn unknown_format_version_is_named() {
    let hello = Record { kind: Kind::Hello, key: 99, payload: &[] };
    let result =
        Target::default().apply_record(hello, &mut Echo::default(), &mut create_checkpoint().1);
    assert!(result.unwrap_err().to_string().contains("format 99 is not supported"));
}

#[test]
fn truncated_or_reordered_record_is_rejected() {
    for index in 0..5 {
        let (mut checkpoint, mut target) = create_checkpoint();
        checkpoint[index].1.pop();
        assert!(restore_checkpoint(&checkpoint, &mut target).is_err(), "truncated record {index}");

        let (mut checkpoint, mut target) = create_checkpoint();
        checkpoint.swap(index, (index + 1) % 5);
        assert!(restore_checkpoint(&checkpoint, &mut target).is_err(), "reordered record {index}");
    }
}

proptest! {
    #[test]
    fn corrupted_checkpoint_never_panics(edits in vec(any::<(Index, Index, u8)>(), 1..6)) {
        let (mut checkpoint, mut target) = create_checkpoint();
        for (record_index, byte_index, byte) in edits {
            *byte_index.get_mut(&mut record_index.get_mut(&mut checkpoint).1) = byte;
        }
        let _ = restore_checkpoint(&checkpoint, &mut target);
    }
}
