//! Decides when enough parts are copied ahead.

/// Rounds of copying. Each copies the parts that were dirty at its start.
#[derive(Debug, Default)]
pub(crate) struct Rounds {
    /// The number of parts in the current round, if it is known.
    part_count: Option<u64>,
    copied_count: u64,
    has_converged: bool,
}

impl Rounds {
    pub(crate) fn record_part(&mut self) {
        self.copied_count += 1;
    }

    /// Follows a service that tracks its own parts, and reports `dirty_count` after each slice.
    /// Returns whether the slice ends a round.
    pub(super) fn record_slice(&mut self, dirty_count: u64) -> bool {
        self.part_count.get_or_insert(self.copied_count.saturating_add(dirty_count));
        let is_round_end = dirty_count == 0 || self.is_round_complete();
        if is_round_end {
            self.end_round(dirty_count, false);
            self.start_round(dirty_count);
        }
        is_round_end
    }

    /// Returns whether further rounds no longer shorten the pause.
    pub(crate) fn has_converged(&self) -> bool {
        self.has_converged
    }

    pub(super) fn start_round(&mut self, dirty_count: u64) {
        (self.part_count, self.copied_count) = (Some(dirty_count), 0);
    }

    pub(super) fn is_round_complete(&self) -> bool {
        self.part_count.is_some_and(|part_count| self.copied_count >= part_count)
    }

    /// At full speed each further round is at least a quarter smaller, so together they copy at
    /// most four times the state.
    pub(super) fn end_round(&mut self, dirty_count: u64, was_paced: bool) {
        let has_shrunk =
            dirty_count.saturating_mul(4) <= self.part_count.unwrap_or(0).saturating_mul(3);
        self.has_converged |= dirty_count == 0 || !(was_paced || has_shrunk);
    }
}

#[test]
fn copying_ends_when_a_round_stops_shrinking() {
    let mut rounds = Rounds::default();
    for (part_count, dirty_count) in [(50, 50), (50, 20), (20, 19)] {
        assert!(!rounds.has_converged());
        (0..part_count).for_each(|_| rounds.record_part());
        rounds.record_slice(dirty_count);
    }
    assert!(rounds.has_converged());
}
