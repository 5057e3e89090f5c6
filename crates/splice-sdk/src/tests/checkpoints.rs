//! Malformed checkpoints.

use proptest::{collection::vec, prelude::*, sample::Index};
use splice_proto::frame::Protocol;

use super::harness::{Checkpoint, Echo, Harness, restore_checkpoint};
use crate::{
    Context, Options,
    transfer::{
        record::{Kind, Record},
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
