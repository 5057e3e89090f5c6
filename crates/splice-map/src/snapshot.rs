//! The format of snapshots and backups: magic, format version, CRC-32, then the state in postcard.

use crate::{FormatVersion, RouteMap, map::Services, state::Cluster};

const MAGIC: &[u8] = b"SPLICEMAP";

/// The bytes are not a usable snapshot.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the data is not a Splice map snapshot")]
    UnknownFormat,
    #[error("the snapshot has format version {found}, but this build reads up to version {max}")]
    UnsupportedVersion { found: u8, max: u8 },
    #[error("the snapshot is truncated or corrupt")]
    Corrupt,
}

impl RouteMap {
    /// Returns the whole replicated state. Replicas at the same log index return the same bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let version = self.format_version();
        let body = version.encode_value(&(&self.cluster, &self.services));
        [MAGIC, &[version as u8], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
    }

    /// Rebuilds a map from the output of [`Self::encode_snapshot`].
    pub fn decode_snapshot(bytes: &[u8]) -> Result<Self, SnapshotError> {
        decode_parts(bytes, FormatVersion::CURRENT)
            .map(|(cluster, services)| Self::from_parts(cluster, services))
    }

    /// Enters `version`. Newer fields return to their defaults, as on a node that has just loaded
    /// a snapshot in the previous version, so all nodes are equal from here on.
    pub(crate) fn upgrade_format(&mut self, version: FormatVersion) {
        let (mut cluster, mut services) =
            decode_parts(&self.encode_snapshot(), version).expect("the map encoded this snapshot");
        if version >= FormatVersion::V6 && !cluster.is_version_6() {
            services.values_mut().for_each(|service| service.assume_files());
        }
        cluster.format_version = version;
        *self = Self::from_parts(cluster, services);
    }
}

pub(crate) fn read_version_number(bytes: &[u8]) -> Result<u8, SnapshotError> {
    let rest = bytes.strip_prefix(MAGIC).ok_or(SnapshotError::UnknownFormat)?;
    rest.first().copied().ok_or(SnapshotError::Corrupt)
}

/// Refuses a snapshot above `max_version`, as the release of that version does.
pub(crate) fn decode_parts(
    bytes: &[u8],
    max_version: FormatVersion,
) -> Result<(Cluster, Services), SnapshotError> {
    let found = read_version_number(bytes)?;
    let version = FormatVersion::from_number(found)
        .filter(|version| *version <= max_version)
        .ok_or(SnapshotError::UnsupportedVersion { found, max: max_version as u8 })?;
    let (checksum, body) =
        bytes[MAGIC.len() + 1..].split_first_chunk().ok_or(SnapshotError::Corrupt)?;
    if crc32fast::hash(body).to_le_bytes() != *checksum {
        return Err(SnapshotError::Corrupt);
    }
    let (mut cluster, services): (Cluster, Services) =
        version.decode_value(body).map_err(|_| SnapshotError::Corrupt)?;
    cluster.format_version = version;
    if services.iter().any(|(&service_id, service)| service.id() != service_id) {
        return Err(SnapshotError::Corrupt);
    }
    Ok((cluster, services))
}
