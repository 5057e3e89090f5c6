//! Slows a program that changes its memory faster than it can be copied, with short stops.
//!
//! A stop delays clients by its length, but a program that cannot catch up in between delays them
//! ever more. So each stop checks how long input has waited, and the throttle ends if it is too long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::descriptors::table::Table;
use super::descriptors::tcp::TcpInfo;
use super::descriptors::{DescriptionId, Object};
use super::stop::{StoppedTree, Stopper};
use super::sys::descriptor::{get_unacknowledged_length, get_unread_length};

const STOP_DURATION: Duration = Duration::from_millis(100);
/// With two stops and the default freeze timeout, this stays below the promised stall of 2 s.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Throttle {
    /// The program runs for one part of the time in this many.
    pub factor: u32,
    pub has_fallen_behind: bool,
    inputs: BTreeMap<DescriptionId, UnreadInput>,
}

/// Input that was unread at `time`, and whose last byte precedes `end_offset`.
#[derive(Clone, Copy)]
struct UnreadInput {
    end_offset: u64,
    time: Instant,
}

impl Throttle {
    /// Stops and resumes the program until `wait`, which blocks for at most its argument, has a result.
    pub fn run_until<T>(
        &mut self,
        mut stopper: Stopper,
        table: &Table,
        mut wait: impl FnMut(Duration) -> Option<T>,
    ) -> Result<T> {
        loop {
            let is_active = self.factor > 1 && !self.has_fallen_behind;
            let run_duration =
                if is_active { STOP_DURATION / (self.factor - 1) } else { Duration::MAX };
            if let Some(result) = wait(run_duration) {
                return Ok(result);
            }
            let (program, start) = (stopper.program, Instant::now());
            let tree = program.supervisor.run(|| stopper.stop_tree())?;
            self.has_fallen_behind = self.measure_input_delay(&tree, table) > MAX_INPUT_DELAY;
            if !self.has_fallen_behind
                && let Some(result) = wait(STOP_DURATION.saturating_sub(start.elapsed()))
            {
                return Ok(result);
            }
        }
    }

    /// Returns the age of the oldest unread input.
    fn measure_input_delay(&mut self, tree: &StoppedTree, table: &Table) -> Duration {
        let now = Instant::now();
        let previous = std::mem::take(&mut self.inputs);
        for stopped in tree.list_live() {
            let pid = stopped.process.pid;
            for (&(_, fd), slot) in table.slots.range((pid, 0)..(pid + 1, 0)) {
                let object = table.descriptions.get(&slot.id).map(|it| &it.object);
                if !matches!(object, Some(Object::TcpConnection { .. })) {
                    continue;
                }
                let read_offsets = || -> Result<_> {
                    let socket = stopped.process.duplicate_descriptor(fd)?;
                    let end_offset = TcpInfo::read(&socket)?.received_bytes;
                    // A server may stop reading from a client that does not read its output.
                    let unread_length = match get_unacknowledged_length(&socket)? {
                        0 => get_unread_length(&socket)?,
                        _ => 0,
                    };
                    Ok((end_offset.saturating_sub(unread_length as u64), end_offset))
                };
                // The table is from the round's start, so the descriptor may be closed.
                let Ok((read_offset, end_offset)) = read_offsets() else { continue };
                if read_offset < end_offset {
                    let input = previous.get(&slot.id).filter(|it| read_offset < it.end_offset);
                    let input = input.copied().unwrap_or(UnreadInput { end_offset, time: now });
                    self.inputs.insert(slot.id, input);
                }
            }
        }
        self.inputs.values().map(|input| now - input.time).max().unwrap_or_default()
    }
}
