//! Bounded records of the past: finished moves, the audit trail and idempotency keys.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splice_api::{ApiError, AuditEntry, ErrorCode, Move};
use splice_proto::id::MoveId;

use crate::{Reply, snapshot::encode_value};

const MAX_FINISHED_MOVES: usize = 10_000;
const MAX_AUDIT_ENTRIES: usize = 10_000;
const MAX_CACHED_REPLIES: usize = 32_768;
const MAX_CACHED_REPLY_BYTES: usize = 16 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History {
    pub moves: BTreeMap<MoveId, Box<Move>>,
    /// The keys of `moves` in order of finishing, so that a long move is not evicted at once.
    move_order: VecDeque<MoveId>,
    pub audit: VecDeque<AuditEntry>,
    replies: BTreeMap<String, CachedReply>,
    /// The keys of `replies`, oldest first.
    reply_order: VecDeque<String>,
    /// The size of the keys and encoded values of `replies`.
    reply_bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct CachedReply {
    command_checksum: u32,
    encoded_reply: Bytes,
}

impl History {
    pub fn push_move(&mut self, status: Move) {
        self.move_order.push_back(status.move_id);
        self.moves.insert(status.move_id, Box::new(status));
        if self.move_order.len() > MAX_FINISHED_MOVES
            && let Some(oldest) = self.move_order.pop_front()
        {
            self.moves.remove(&oldest);
        }
    }

    pub fn push_audit_entry(&mut self, entry: AuditEntry) {
        if self.audit.len() == MAX_AUDIT_ENTRIES {
            self.audit.pop_front();
        }
        self.audit.push_back(entry);
    }

    /// Returns the result of the write that first used `key`.
    pub fn get_reply(&self, key: &str, command_checksum: u32) -> Option<Result<Reply, ApiError>> {
        let cached = self.replies.get(key)?;
        if cached.command_checksum != command_checksum {
            let message = format!("idempotency key {key:?} was used for a different request");
            return Some(Err(ApiError::new(ErrorCode::Conflict, message)));
        }
        Some(postcard::from_bytes(&cached.encoded_reply).expect("insert_reply encoded this value"))
    }

    pub fn insert_reply(
        &mut self,
        key: String,
        command_checksum: u32,
        reply: &Result<Reply, ApiError>,
    ) {
        let encoded_reply = Bytes::from(encode_value(reply).into_boxed_slice());
        self.reply_bytes += key.len() + encoded_reply.len();
        while (self.replies.len() >= MAX_CACHED_REPLIES
            || self.reply_bytes > MAX_CACHED_REPLY_BYTES)
            && let Some(oldest) = self.reply_order.pop_front()
            && let Some(evicted) = self.replies.remove(&oldest)
        {
            self.reply_bytes -= oldest.len() + evicted.encoded_reply.len();
        }
        self.reply_order.push_back(key.clone());
        self.replies.insert(key, CachedReply { command_checksum, encoded_reply });
    }
}
