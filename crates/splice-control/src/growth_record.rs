//! What a sole control member knows about other members, stored outside its data directory.

use std::{fs, path::PathBuf};

use serde::{Deserialize, Serialize};
use splice_identity::write_private_file;

use crate::{Config, Peer, raft::MemberId};

/// It is beside the intermediate's key, which no node rewrites, and so is kept with the configuration.
const FILE_NAME: &str = "growth.json";

/// A record can be as old as the disk, so it never says that the cluster has not grown.
#[derive(Serialize, Deserialize)]
pub(crate) struct GrowthRecord {
    pub member_id: MemberId,
    /// The log index of the membership in which `member_id` was alone.
    pub membership_index: Option<u64>,
    /// The member that was then added.
    pub peer: Peer,
}

pub(crate) struct GrowthRecordFile(PathBuf);

impl GrowthRecordFile {
    pub fn new(config: &Config) -> Self {
        Self(config.intermediate_key_file.with_file_name(FILE_NAME))
    }

    /// Returns the record if it is about `member_id`.
    pub fn read(&self, member_id: MemberId) -> Option<GrowthRecord> {
        let record: GrowthRecord = serde_json::from_slice(&fs::read(&self.0).ok()?).ok()?;
        (record.member_id == member_id).then_some(record)
    }

    pub fn write(&self, record: &GrowthRecord) -> Result<(), splice_identity::Error> {
        write_private_file(&self.0, serde_json::to_vec(record).expect("a growth record has no map"))
    }
}
