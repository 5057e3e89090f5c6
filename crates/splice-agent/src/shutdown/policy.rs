//! Decides when an instance gets a signal, from control's answers and the deadline alone.

use std::time::Duration;

use splice_api::ShutdownState;

use crate::redirects::REDIRECT_TIMEOUT;

/// A holder gets SIGTERM once nothing could move it for this long. It exceeds an election, an
/// agent's restart, and the delay between two attempts.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for forced attempts after the first SIGTERM.
const MAX_FORCED_PERIOD: Duration = Duration::from_secs(30);
/// The time for exits and failovers after the second SIGTERM.
const MAX_EXIT_PERIOD: Duration = Duration::from_secs(15);

/// What control has last said about an instance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    /// No control node with a quorum has answered.
    Missing,
    /// A control node of release 0.4.0 remains, or control refuses the agent's key, so only SIGTERM
    /// starts a move.
    Unsupported,
    State(ShutdownState),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Wait,
    /// Ask control to move the holder, or to release the replica.
    Report,
    /// Send the first SIGTERM. A holder then asks for a forced move, and exits at its own timeout.
    Terminate,
    /// `Terminate`, if few enough holders are moving that their timeouts suffice.
    TerminateInTurn,
    /// Send the second SIGTERM too, at which the instance exits.
    Stop,
}

/// Times since the start of the command.
#[derive(Debug, Clone, Copy)]
pub(super) struct Deadlines {
    terminate: Duration,
    pub stop: Duration,
    pub end: Duration,
}

impl Deadlines {
    pub fn new(timeout: Duration) -> Self {
        let stop = timeout - MAX_EXIT_PERIOD.min(timeout / 4);
        // The last fraction lets the command name the losses before its supervisor kills it.
        let end = stop + (timeout - stop) * 4 / 5;
        Self { terminate: stop - MAX_FORCED_PERIOD.min(timeout / 4), stop, end }
    }

    /// Returns the deadlines of a server that needs `save_timeout` after its stop. Its move keeps
    /// at least half of the time.
    pub fn reserve_save_time(self, save_timeout: Duration) -> Self {
        let reserve = save_timeout.min(self.stop / 2);
        Self { terminate: self.terminate - reserve, stop: self.stop - reserve, end: self.end }
    }

    /// Returns the action at `elapsed`, for an instance whose `answer` is unchanged for `answer_age`.
    pub fn choose_action(&self, answer: Answer, answer_age: Duration, elapsed: Duration) -> Action {
        use ShutdownState::*;
        match answer {
            _ if elapsed >= self.stop => Action::Stop,
            Answer::State(Unmovable) => Action::Stop,
            Answer::State(Retired | Recovering | Lost) if answer_age >= REDIRECT_TIMEOUT => {
                Action::Stop
            }
            _ if elapsed >= self.terminate => Action::Terminate,
            Answer::State(Replaceable) => Action::Terminate,
            Answer::Unsupported => Action::TerminateInTurn,
            Answer::State(Holding | Blocked { .. } | StartsFail) if answer_age >= STALL_TIMEOUT => {
                Action::Terminate
            }
            Answer::State(Holding) => Action::Report,
            _ => Action::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first second at which an unchanged `answer` leads to `action`.
    fn find_action_time_s(timeout_s: u64, answer: Answer, action: Action) -> Option<u64> {
        let deadlines = Deadlines::new(Duration::from_secs(timeout_s));
        (0..timeout_s).find(|&time_s| {
            let time = Duration::from_secs(time_s);
            deadlines.choose_action(answer, time, time) == action
        })
    }

    #[test]
    fn holder_that_moves_or_waits_for_control_gets_signals_only_near_the_deadline() {
        for answer in [Answer::State(ShutdownState::Moving), Answer::Missing] {
            for (timeout_s, expected) in [(600, [555, 585]), (8, [4, 6])] {
                let times_s = [Action::Terminate, Action::Stop]
                    .map(|action| find_action_time_s(timeout_s, answer, action));
                assert_eq!(times_s, expected.map(Some));
            }
        }
    }

    #[test]
    fn save_takes_at_most_half_of_the_time() {
        for (save_timeout_s, expected) in [(0, [555, 585]), (90, [465, 495]), (3_600, [262, 292])] {
            let deadlines = Deadlines::new(Duration::from_secs(600))
                .reserve_save_time(Duration::from_secs(save_timeout_s));
            assert_eq!([deadlines.terminate, deadlines.stop].map(|it| it.as_secs()), expected);
        }
    }

    #[test]
    fn holder_that_nothing_can_move_gets_sigterm_after_the_stall_timeout() {
        let states = [ShutdownState::Blocked { attempt_count: 0 }, ShutdownState::StartsFail];
        for answer in states.map(Answer::State) {
            assert_eq!(find_action_time_s(600, answer, Action::Terminate), Some(10));
        }
    }
}
