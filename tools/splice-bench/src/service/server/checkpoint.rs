//! Splits a server into parts that are copied ahead, and a small final snapshot.

use super::{Server, Timer};
use crate::{
    service::{Host, members::Member},
    session::Violation,
    time::{Micros, NEVER},
};

/// The part that holds member 0. Lower parts are pages of the state.
const FIRST_MEMBER_PART: u64 = 1 << 63;

impl Server {
    /// Marks the members that have changed since the last call as dirty.
    pub fn report_changes(&mut self, host: &mut dyn Host) {
        self.members.changed_keys.dedup();
        self.members
            .changed_keys
            .drain(..)
            .for_each(|key| host.mark_dirty(FIRST_MEMBER_PART + key as u64));
    }

    pub fn list_parts(&self) -> Vec<u64> {
        let members = self.members.list_keys().map(|key| FIRST_MEMBER_PART + key as u64);
        self.state.list_page_keys().into_iter().chain(members).collect()
    }

    /// Appends `part` to `output`, and returns whether it exists. A vacant member key does.
    pub fn encode_part(&self, part: u64, output: &mut Vec<u8>) -> splice_sdk::Result<bool> {
        let Some(key) = part.checked_sub(FIRST_MEMBER_PART) else {
            return Ok(self
                .state
                .get_page(part)
                .map(|page| output.extend_from_slice(page))
                .is_some());
        };
        postcard::to_extend(&self.members.get_member(key as usize), output)?;
        Ok(true)
    }

    pub fn restore_part(&mut self, part: u64, bytes: Option<&[u8]>) -> splice_sdk::Result {
        let Some(key) = part.checked_sub(FIRST_MEMBER_PART).map(|key| key as usize) else {
            self.state.set_page(part, bytes.map(Into::into));
            return Ok(());
        };
        let member: Option<Member> = postcard::from_bytes_exact(bytes.unwrap_or_default())
            .inspect_err(|_| self.record_violation(Violation::StateMismatch, None))?;
        let deadline = member.as_ref().map_or(NEVER, |member| member.timer_deadline);
        let previous = self.members.replace_member(key, member);
        let mut previous_deadline = previous.map_or(NEVER, |member| member.timer_deadline);
        self.timers.set_deadline(Timer::Member(key), &mut previous_deadline, deadline);
        self.members.changed_keys.clear();
        Ok(())
    }

    /// Encodes everything that is not a part.
    pub fn encode_snapshot(&self, export_start: Micros) -> splice_sdk::Result<Vec<u8>> {
        let Self { state, members, transient_streams, rooms, is_read_stopped, .. } = self;
        let clients = (&members.vacant_keys, transient_streams, rooms, is_read_stopped);
        Ok(postcard::to_vec(&(export_start, state.get_summary(), clients))?)
    }

    /// Restores the result of [`Self::encode_snapshot`], and returns its `export_start`.
    pub fn restore_snapshot(&mut self, snapshot: &[u8]) -> splice_sdk::Result<Micros> {
        let (export_start, summary, clients) = postcard::from_bytes_exact(snapshot)
            .inspect_err(|_| self.record_violation(Violation::StateMismatch, None))?;
        (self.members.vacant_keys, self.transient_streams, self.rooms, self.is_read_stopped) =
            clients;
        if !self.state.restore_summary(summary) {
            self.record_violation(Violation::StateMismatch, None);
        }
        for (&number, room) in &mut self.rooms {
            let deadline = std::mem::replace(&mut room.timer_deadline, NEVER);
            self.timers.set_deadline(Timer::Room(number), &mut room.timer_deadline, deadline);
        }
        Ok(export_start)
    }
}
