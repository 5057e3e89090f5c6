//! The encoding of everything on disk and between control nodes: a format version byte, a postcard
//! value, and a CRC-32 of both.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

const FORMAT_VERSION: u8 = 1;

pub(crate) fn encode_record(value: &impl Serialize) -> Vec<u8> {
    let mut record = vec![FORMAT_VERSION];
    postcard::to_extend(value, &mut record).expect("record types support postcard");
    record.extend(crc32fast::hash(&record).to_le_bytes());
    record
}

pub(crate) fn decode_record<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    let build_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let (version, value) = record
        .split_last_chunk()
        .filter(|(contents, checksum)| crc32fast::hash(contents).to_le_bytes() == **checksum)
        .and_then(|(contents, _)| contents.split_first())
        .ok_or_else(|| {
            build_error(format!("record of {} bytes fails its checksum", record.len()))
        })?;
    if *version != FORMAT_VERSION {
        let message = format!("record has format version {version}, expected {FORMAT_VERSION}");
        return Err(build_error(message));
    }
    postcard::from_bytes_exact(value)
        .map_err(|error| build_error(format!("invalid record: {error}")))
}
