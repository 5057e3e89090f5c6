//! Bounds the log in bytes. Raft's own policy counts only entries.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use super::{LogStore, Raft};

const MAX_LOG_BYTES: usize = 64 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Replaces the applied entries by a snapshot whenever the log is too large. It never returns.
pub(crate) async fn limit_log_size(raft: &Raft, log: &LogStore) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if log.count_bytes() <= MAX_LOG_BYTES {
            continue;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        // A trigger fails only if Raft has stopped, which ends the node.
        let _ = match metrics.snapshot {
            Some(id) if Some(id) > metrics.purged => raft.trigger().purge_log(id.index).await,
            id if id < metrics.last_applied => raft.trigger().snapshot().await,
            _ => Ok(()),
        };
    }
}
