//! A target must not run on a checkpoint that differs from what its source wrote.

use super::harness::Harness;
use crate::{
    Options, Protocol, Result,
    transfer::{
        record::{FORMAT_VERSION, Kind, Record, RecordReader, RecordWriter},
        target::Target,
    },
};

/// Gives `records` to a new target, releases it whatever the result, and returns whether it runs.
fn is_activated_by(mut records: &[u8]) -> bool {
    let mut source = Harness::new(Options::default());
    let ((_, mut context), service) = (source.freeze_source(), &mut source.service);
    let (mut reader, mut target) = (RecordReader::default(), Target::default());
    let mut apply_records = || -> Result {
        while let Some(record) = reader.read_record(&mut records)? {
            target.apply_record(record, service, &mut context)?;
            target.poll_service(service, &mut context)?;
        }
        Ok(())
    };
    let _ = apply_records();
    let release = Record { kind: Kind::Release, key: 0, payload: &[] };
    let _ = target.apply_record(release, service, &mut context);
    // A gateway or control has evidence of release only after the target has answered `Staged`.
    assert_eq!(target.is_staged(), context.holder.is_running());
    context.holder.is_running()
}

#[test]
fn damaged_checkpoint_never_panics_or_activates() {
    let mut source = Harness::new(Options::default());
    let stream = source.connect_client(Protocol::Tcp);
    source.send_data(stream, b"input");
    let mut writer = RecordWriter::default();
    for (kind, payload) in source.freeze_source().0 {
        writer.push(kind, FORMAT_VERSION, &payload);
    }
    let records = writer.peek_output();
    assert!(is_activated_by(records));

    for index in 0..records.len() {
        assert!(!is_activated_by(&records[..index]), "truncated at {index}");
        for bit_index in 0..8 {
            let mut damaged = records.to_vec();
            damaged[index] ^= 1 << bit_index;
            assert!(!is_activated_by(&damaged), "bit {bit_index} of byte {index}");
        }
    }
}
