//! The encoding of everything on disk and between control nodes: a format version byte, a postcard
//! value, and a CRC-32 of both.

use std::io;

use serde::{Serialize, de::DeserializeOwned};
use splice_map::FormatVersion;

/// Encodes a value whose layout has not changed since version 1.
pub(crate) fn encode_record(value: &impl Serialize) -> Vec<u8> {
    encode_versioned_record(FormatVersion::V1, value)
}

pub(crate) fn encode_versioned_record(version: FormatVersion, value: &impl Serialize) -> Vec<u8> {
    let mut record = vec![version as u8];
    version.append_value(value, &mut record);
    record.extend(crc32fast::hash(&record).to_le_bytes());
    record
}

pub(crate) fn decode_record<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    decode_versioned_record(record).map(|(_, value)| value)
}

pub(crate) fn decode_versioned_record<T: DeserializeOwned>(
    record: &[u8],
) -> io::Result<(FormatVersion, T)> {
    let build_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let (&number, value) = record
        .split_last_chunk()
        .filter(|(contents, checksum)| crc32fast::hash(contents).to_le_bytes() == **checksum)
        .and_then(|(contents, _)| contents.split_first())
        .ok_or_else(|| {
            build_error(format!("record of {} bytes fails its checksum", record.len()))
        })?;
    let version = FormatVersion::from_number(number).ok_or_else(|| {
        let current = FormatVersion::CURRENT as u8;
        build_error(format!("record has format version {number}, expected at most {current}"))
    })?;
    version
        .decode_value(value)
        .map(|value| (version, value))
        .map_err(|error| build_error(format!("invalid record: {error}")))
}
