//! The map's snapshot and backup format. What decodes must encode to a stable form.
#![no_main]

use splice_map::RouteMap;

const CHECKSUM_OFFSET: usize = 10;
const BODY_OFFSET: usize = 14;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut input = input.to_vec();
    // Without a valid checksum, no mutation would reach the decoder.
    if let Some((header, body)) = input.split_at_mut_checked(BODY_OFFSET) {
        header[CHECKSUM_OFFSET..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    }
    if let Ok(map) = RouteMap::decode_snapshot(&input) {
        let encoded = map.encode_snapshot();
        let decoded = RouteMap::decode_snapshot(&encoded).unwrap();
        assert_eq!(decoded.encode_snapshot(), encoded);
        assert_eq!(decoded.list_services().len(), map.list_services().len());
    }
});
