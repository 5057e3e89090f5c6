//! Frames that reach the target ahead of the pause. The checkpoint then has only the later ones.
//!
//! The log of a dead or paused gateway grows to `max_log`. See `journal/gateway-loss.md`.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::{CheckpointError, Tunnel, copied::check_copy_size, log::Log, take_decoded};
use crate::{budget::Pool, frame::append_encoded, id::TunnelId};

/// A gateway that reads its link leaves about half as much unacknowledged.
const MIN_SELECTED_BYTES: u64 = 64 << 10;

/// Whole frames of one log.
#[derive(Serialize, Deserialize)]
struct LogSlice<'a> {
    tunnel_id: TunnelId,
    log_start: u64,
    position: u64,
    #[serde(borrow)]
    frames: &'a Bytes,
}

/// The source's record of the copies.
#[derive(Debug, Default)]
pub(crate) struct SentLogs {
    /// Each with the position up to which it is to be copied.
    selected: Vec<(TunnelId, u64)>,
    copied_ends: FxHashMap<TunnelId, u64>,
}

/// The target's copies.
#[derive(Debug, Default)]
pub(crate) struct ReceivedLogs(FxHashMap<TunnelId, Log>);

impl SentLogs {
    pub fn is_empty(&self) -> bool {
        self.copied_ends.is_empty()
    }

    /// Selects the frames of `tunnel` that have no copy, if they are many. Returns their size in bytes.
    pub fn select_log<T>(&mut self, tunnel: &Tunnel<T>) -> usize {
        let end = tunnel.writer.log.get_immutable_end();
        let size = end.saturating_sub(self.get_uncopied_position(tunnel));
        if size < MIN_SELECTED_BYTES {
            return 0;
        }
        self.selected.push((tunnel.id, end));
        size as usize
    }

    /// Appends selected frames to `output`, stopping once it has `limit_bytes` bytes.
    pub fn write_logs<'a, T: 'a>(
        &mut self,
        find_tunnel: impl Fn(TunnelId) -> Option<&'a Tunnel<T>>,
        output: &mut Vec<u8>,
        limit_bytes: usize,
    ) {
        while output.len() < limit_bytes
            && let Some(&(tunnel_id, end)) = self.selected.last()
        {
            let slice = find_tunnel(tunnel_id).and_then(|tunnel| {
                let (log, position) = (&tunnel.writer.log, self.get_uncopied_position(tunnel));
                let frames = Bytes::new(log.read_from(position).next().filter(|_| position < end)?);
                Some(LogSlice { tunnel_id, log_start: log.start(), position, frames })
            });
            if let Some(slice) = slice {
                append_encoded(&slice, output);
                self.copied_ends.insert(tunnel_id, slice.position + slice.frames.len() as u64);
            } else {
                self.selected.pop();
            }
        }
    }

    /// Returns the position of the first unacknowledged frame of `tunnel` that has no copy.
    pub(super) fn get_uncopied_position<T>(&self, tunnel: &Tunnel<T>) -> u64 {
        self.copied_ends.get(&tunnel.id).map_or(0, |end| *end).max(tunnel.writer.log.start())
    }
}

impl ReceivedLogs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn read_logs(&mut self, mut input: &[u8], pool: &Pool) -> Result<(), CheckpointError> {
        check_copy_size(input.len(), pool)?;
        while !input.is_empty() {
            let LogSlice { tunnel_id, log_start, position, frames } = take_decoded(&mut input)?;
            let log = self.take_log(tunnel_id, log_start)?;
            let mut log = log.unwrap_or_else(|| Log::new(log_start, pool));
            if position != log.end() || position > u64::MAX / 2 {
                return Err(CheckpointError::Malformed);
            }
            log.append_frames(frames.len(), |chunk| chunk.extend_from_slice(frames));
            self.0.insert(tunnel_id, log);
        }
        Ok(())
    }

    /// Removes the copy of the tunnel `id`, and returns its frames from `log_start` on, if it has any.
    pub(super) fn take_log(
        &mut self,
        id: TunnelId,
        log_start: u64,
    ) -> Result<Option<Log>, CheckpointError> {
        let Some(mut log) = self.0.remove(&id).filter(|log| log_start < log.end()) else {
            return Ok(None);
        };
        log.truncate_before(log_start).expect("`log_start` is before the end");
        if log.start() == log_start { Ok(Some(log)) } else { Err(CheckpointError::Malformed) }
    }
}
