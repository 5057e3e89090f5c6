//! Bounded records of the past: finished moves, the audit trail and idempotency keys.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_with::{As, Same};
use splice_api::{ApiError, AuditEntry, ErrorCode, Move};
use splice_proto::id::{MoveId, ServiceId};

use crate::{Command, FormatVersion, Reply, Since2, Since3, Stored, service::FileCopy};

const MAX_FINISHED_MOVES: usize = 10_000;
const MAX_AUDIT_ENTRIES: usize = 10_000;
const MAX_FINISHED_SERVICES: usize = 10_000;
const MAX_DELETED_SERVICES: usize = 10_000;
/// This many replies stay cached at any age.
const MIN_CACHED_REPLIES: usize = 10_000;
/// Further replies stay cached for this time, which is 30 times the default timeout of a call.
const REPLY_LIFETIME_MS: u64 = 300_000;
const MAX_CACHED_REPLIES: usize = 32_768;
const MAX_CACHED_REPLY_BYTES: usize = 16 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History {
    #[serde(with = "As::<BTreeMap<Same, Box<Stored>>>")]
    pub moves: BTreeMap<MoveId, Box<Move>>,
    /// The keys of `moves` in order of finishing, so that a long move is not evicted at once.
    move_order: VecDeque<MoveId>,
    #[serde(with = "As::<VecDeque<Stored>>")]
    pub audit: VecDeque<AuditEntry>,
    replies: BTreeMap<Arc<str>, CachedReply>,
    /// The keys of `replies` with their commit times, oldest first.
    reply_order: VecDeque<(Arc<str>, u64)>,
    /// The size of the keys and encoded values of `replies`.
    reply_bytes: usize,
    /// The services that have ended by themselves, oldest first. A restore does not start them.
    #[serde(with = "As::<Since3>")]
    pub finished_service_ids: VecDeque<ServiceId>,
    /// The deployments that replaced a program, or whose service was deleted.
    #[serde(with = "As::<crate::Since4>")]
    pub irreversible_deployments: std::collections::BTreeSet<splice_api::OperationId>,
    /// Where the deleted services had their files, oldest first. A backup may name an earlier host.
    #[serde(with = "As::<crate::Since6>")]
    deleted_files: VecDeque<(ServiceId, FileCopy)>,
}

#[derive(Serialize, Deserialize)]
struct CachedReply {
    digest: CommandDigest,
    /// In the version of `digest`.
    encoded_reply: Bytes,
}

/// Recognizes a repeated command, also after an upgrade of the format.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommandDigest {
    checksum: u32,
    #[serde(with = "As::<Since2>")]
    version: FormatVersion,
}

impl CommandDigest {
    pub fn new(command: &Command, version: FormatVersion) -> Self {
        // These leave out what a control node has added to the caller's request.
        let request = match command {
            Command::RevokeKeys { target, kept_key_id, .. } if version >= FormatVersion::V4 => {
                version.encode_value(&(target, kept_key_id))
            }
            Command::RecordReply { request, .. } => version.encode_value(request),
            _ => version.encode_value(command),
        };
        Self { checksum: crc32fast::hash(&request), version }
    }
}

impl History {
    pub fn push_deleted_files(&mut self, service_id: ServiceId, copy: FileCopy) {
        self.deleted_files.push_back((service_id, copy));
        self.deleted_files.drain(..self.deleted_files.len().saturating_sub(MAX_DELETED_SERVICES));
    }

    pub fn find_deleted_files(&self, service_id: ServiceId) -> Option<&FileCopy> {
        self.deleted_files.iter().rfind(|(id, _)| *id == service_id).map(|(_, copy)| copy)
    }

    pub fn push_move(&mut self, status: Move) {
        self.move_order.push_back(status.move_id);
        self.moves.insert(status.move_id, Box::new(status));
        if self.move_order.len() > MAX_FINISHED_MOVES
            && let Some(oldest) = self.move_order.pop_front()
        {
            self.moves.remove(&oldest);
        }
    }

    pub fn push_finished_service(&mut self, service_id: ServiceId) {
        if self.finished_service_ids.len() == MAX_FINISHED_SERVICES {
            self.finished_service_ids.pop_front();
        }
        self.finished_service_ids.push_back(service_id);
    }

    pub fn push_audit_entry(&mut self, entry: AuditEntry) {
        if self.audit.len() == MAX_AUDIT_ENTRIES {
            self.audit.pop_front();
        }
        self.audit.push_back(entry);
    }

    /// Returns the result of the write that first used `key`.
    pub fn get_reply(&self, key: &str, command: &Command) -> Option<Result<Reply, ApiError>> {
        let cached = self.replies.get(key)?;
        let version = cached.digest.version;
        if cached.digest != CommandDigest::new(command, version) {
            let message = format!("idempotency key {key:?} was used for a different request");
            return Some(Err(ApiError::new(ErrorCode::Conflict, message)));
        }
        Some(version.decode_value(&cached.encoded_reply).expect("insert_reply encoded this value"))
    }

    pub fn insert_reply(
        &mut self,
        key: &str,
        digest: CommandDigest,
        reply: &Result<Reply, ApiError>,
        time_ms: u64,
    ) {
        // A copy of the exact size: shrinking the encoder's buffer would leave a gap in the heap.
        let encoded_reply = Bytes::copy_from_slice(&digest.version.encode_value(reply));
        self.reply_bytes += key.len() + encoded_reply.len();
        while self.should_evict_reply(time_ms)
            && let Some((oldest, _)) = self.reply_order.pop_front()
            && let Some(evicted) = self.replies.remove(&oldest)
        {
            self.reply_bytes -= oldest.len() + evicted.encoded_reply.len();
        }
        let key = Arc::<str>::from(key);
        self.reply_order.push_back((key.clone(), time_ms));
        self.replies.insert(key, CachedReply { digest, encoded_reply });
    }

    fn should_evict_reply(&self, time_ms: u64) -> bool {
        let is_oldest_expired = (self.reply_order.front())
            .is_some_and(|(_, at_ms)| time_ms.saturating_sub(*at_ms) >= REPLY_LIFETIME_MS);
        let max_count = if is_oldest_expired { MIN_CACHED_REPLIES } else { MAX_CACHED_REPLIES };
        self.replies.len() >= max_count || self.reply_bytes > MAX_CACHED_REPLY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Inserts 40,000 replies, `interval_ms` apart, and returns how many of the newest are cached.
    fn count_cached_replies(interval_ms: u64) -> usize {
        let mut history = History::default();
        let reply = Err(ApiError::new(ErrorCode::Refused, ""));
        let command = Command::CancelMove(MoveId(1));
        let digest = CommandDigest::new(&command, FormatVersion::CURRENT);
        for index in 0..40_000 {
            history.insert_reply(&index.to_string(), digest, &reply, index * interval_ms);
        }
        let is_cached = |index: &u64| history.get_reply(&index.to_string(), &command).is_some();
        (0..40_000).rev().take_while(is_cached).count()
    }

    #[test]
    fn reply_cache_exceeds_its_minimum_only_for_unexpired_replies() {
        assert_eq!(count_cached_replies(1), MAX_CACHED_REPLIES);
        assert_eq!(count_cached_replies(REPLY_LIFETIME_MS / 20_000), 20_000);
        assert_eq!(count_cached_replies(REPLY_LIFETIME_MS), MIN_CACHED_REPLIES);
    }
}
