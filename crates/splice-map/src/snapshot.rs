//! The format of snapshots and backups: magic, format version, CRC-32, then the state in postcard.

use serde::Serialize;

use crate::{RouteMap, map::Services, state::Cluster};

const MAGIC: &[u8] = b"SPLICEMAP";
const FORMAT_VERSION: u8 = 1;

/// The bytes are not a usable snapshot.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the data is not a Splice map snapshot")]
    UnknownFormat,
    #[error("the snapshot has format version {0}, but this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the snapshot is truncated or corrupt")]
    Corrupt,
}

impl RouteMap {
    /// Returns the whole replicated state. Replicas at the same log index return the same bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let body = encode_value(&(&self.cluster, &self.services));
        [MAGIC, &[FORMAT_VERSION], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
    }

    /// Rebuilds a map from the output of [`Self::encode_snapshot`].
    pub fn decode_snapshot(bytes: &[u8]) -> Result<Self, SnapshotError> {
        decode_parts(bytes).map(|(cluster, services)| Self::from_parts(cluster, services))
    }
}

pub(crate) fn decode_parts(bytes: &[u8]) -> Result<(Cluster, Services), SnapshotError> {
    let rest = bytes.strip_prefix(MAGIC).ok_or(SnapshotError::UnknownFormat)?;
    let (&[version, ref checksum @ ..], body) =
        rest.split_first_chunk::<5>().ok_or(SnapshotError::Corrupt)?;
    if version != FORMAT_VERSION {
        return Err(SnapshotError::UnsupportedVersion(version));
    }
    if crc32fast::hash(body).to_le_bytes() != *checksum {
        return Err(SnapshotError::Corrupt);
    }
    let (cluster, services): (Cluster, Services) =
        postcard::from_bytes_exact(body).map_err(|_| SnapshotError::Corrupt)?;
    if services.iter().any(|(&service_id, service)| service.id() != service_id) {
        return Err(SnapshotError::Corrupt);
    }
    Ok((cluster, services))
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("every sequence in the map has a known length")
}
