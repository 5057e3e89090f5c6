//! The records of a move and the checkpoint in them, followed by a gateway's link input. The same
//! records also go to a replica, which is then promoted.
#![no_main]

const SIZE_HINT_KIND: u8 = 14;
const LENGTH_OFFSET: usize = 9;
const CHECKSUM_OFFSET: usize = 13;
const HEADER_LEN: usize = 17;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut records = input.to_vec();
    update_checksums(&mut records);
    let link_input = include_bytes!("../../../tools/splice-golden/0.2.0/link_input.bin");
    let _ = splice_sdk::testing::replay_transfer(splice_fuzz::Echo, &records, link_input);
    let _ = splice_sdk::testing::replay_checkpoints(|| splice_fuzz::Echo, &records);
});

/// Without valid checksums, no mutation would reach the checkpoint's decoders.
fn update_checksums(mut records: &mut [u8]) -> Option<()> {
    loop {
        let (fields, checksum) = records.split_off_mut(..HEADER_LEN)?.split_at_mut(CHECKSUM_OFFSET);
        if fields[0] == SIZE_HINT_KIND {
            // A large hint makes the target touch 256 MiB, which would dominate the run.
            fields[2..LENGTH_OFFSET].fill(0);
        }
        let payload_len = u32::from_le_bytes(*fields[LENGTH_OFFSET..].first_chunk()?);
        let payload = records.split_off_mut(..payload_len as usize)?;
        checksum.copy_from_slice(&crc32fast::hash(&[fields, payload].concat()).to_le_bytes());
    }
}
