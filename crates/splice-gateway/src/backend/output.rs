//! Ends a turn: runs the followers' timers and actions, and writes their links.

use std::{cmp::Reverse, io, time::Duration};

use splice_io::MAX_TLS_WRITE_LEN;

use super::{Backend, Frontend, ServiceKey};

/// A batch ends with the first log chunk that passes this size, and then fits one TLS write.
const BATCH_SIZE: usize = MAX_TLS_WRITE_LEN - (16 << 10);
/// The most batches that one link is written in one turn.
const MAX_BATCH_COUNT: usize = 4;
const MAX_DELAYED_SIZE: u64 = 4 << 10;

impl Backend {
    /// Writes the links of every service that was used in this turn.
    pub(crate) fn write_links(&mut self, frontend: &mut impl Frontend) {
        self.run_timers();
        if self.delay_end.is_some_and(|end| self.is_idle || end <= self.now) {
            self.delay_end = None;
            while let Some(key) = self.delayed_keys.pop() {
                self.mark_dirty(key).is_delayed = false;
            }
        } else if let (Some(delay_us), false) =
            (self.shared.config.link_write_delay_us, self.is_idle)
        {
            self.delay_end.get_or_insert(self.now + Duration::from_micros(delay_us.into()));
        }
        for _ in 0..self.dirty_keys.len() {
            let Some(key) = self.dirty_keys.pop_front() else { break };
            self.entries[key].is_dirty = false;
            self.deliver_events(key, frontend);
            self.run_actions(key);
            if !self.delay_write(key) {
                self.write_service_links(key);
            }
            self.arm_timer(key);
        }
        if self.now >= self.next_sweep {
            self.sweep_entries();
        }
    }

    /// Delivers the events that no link input carries.
    pub(super) fn deliver_events(&mut self, key: ServiceKey, frontend: &mut impl Frontend) {
        let Some(follower) = &mut self.entries[key].follower else { return };
        while let Some(event) = follower.poll_event() {
            let tunnel = follower.tunnel_mut().expect("only a tunnel yields events");
            frontend.handle_tunnel_event(key, event, tunnel);
        }
        self.is_window_limited |= follower.tunnel_mut().is_some_and(|it| it.take_window_limited());
    }

    /// Returns true if the service's output waits for the end of the current delay.
    fn delay_write(&mut self, key: ServiceKey) -> bool {
        let entry = &mut self.entries[key];
        let (Some(_), Some(follower), &[(link, _)]) =
            (self.delay_end, &entry.follower, &entry.links[..])
        else {
            return false;
        };
        let should_delay =
            follower.delayable_size(link).is_some_and(|size| size < MAX_DELAYED_SIZE);
        if should_delay && !std::mem::replace(&mut entry.is_delayed, true) {
            self.delayed_keys.push(key);
        }
        should_delay
    }

    fn write_service_links(&mut self, key: ServiceKey) {
        for position in (0..self.entries[key].links.len()).rev() {
            let (id, index) = self.entries[key].links[position];
            match self.write_link(index) {
                Ok(false) => {}
                Ok(true) => _ = self.mark_dirty(key),
                Err(error) => self.fail_link(key, id, "closed", &error),
            }
        }
    }

    /// Returns whether output remains that the socket would accept.
    fn write_link(&mut self, index: usize) -> io::Result<bool> {
        let link = &mut self.links.table[index];
        let follower = &mut self.entries[link.key].follower;
        let (true, Some(stream), Some(follower)) =
            (link.is_established, &mut link.stream, follower)
        else {
            return Ok(false);
        };
        if !link.unsent_output.is_empty() && stream.is_writable() {
            let written_len = stream.write(&link.unsent_output)?;
            link.unsent_output = link.unsent_output[written_len..].to_vec();
        }
        for _ in 0..MAX_BATCH_COUNT {
            let is_writable =
                stream.flush()? && stream.is_writable() && link.unsent_output.is_empty();
            if !is_writable || !follower.has_output(link.id) {
                return Ok(false);
            }
            self.output_buffer.clear();
            follower.write_output(link.id, &mut self.output_buffer, BATCH_SIZE);
            let written_len = stream.write(&self.output_buffer)?;
            link.unsent_output.extend_from_slice(&self.output_buffer[written_len..]);
            self.statistics.sent_bytes += self.output_buffer.len() as u64;
            self.statistics.write_count += 1;
        }
        Ok(true)
    }

    /// A deadline that moves later keeps its earlier timer, because an early timeout is harmless.
    fn arm_timer(&mut self, key: ServiceKey) {
        let entry = &mut self.entries[key];
        if let Some(deadline) = entry.follower.as_ref().and_then(|follower| follower.next_timeout())
            && entry.timer_deadline.is_none_or(|armed| deadline < armed)
        {
            entry.timer_deadline = Some(deadline);
            self.timers.push(Reverse((deadline, key)));
        }
    }
}
