//! A proposal as control nodes store and exchange it. What decodes must encode to a stable form.
#![no_main]

#[path = "../../../crates/splice-control/src/record.rs"]
mod record;

use record::{decode_versioned_record, encode_versioned_record};
use splice_map::Proposal;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // Without a valid checksum, no mutation would reach the decoder.
    let input = [input, &crc32fast::hash(input).to_le_bytes()].concat();
    if let Ok((version, proposal)) = decode_versioned_record::<Proposal>(&input) {
        let encoded = encode_versioned_record(version, &proposal);
        let (_, decoded) = decode_versioned_record::<Proposal>(&encoded).unwrap();
        assert_eq!(encode_versioned_record(version, &decoded), encoded);
    }
});
