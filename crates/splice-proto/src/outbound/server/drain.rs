//! The end of a gateway's legs in a paced drain.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::{LegEnd, SessionServer};
use crate::outbound::SessionId;

#[derive(Default)]
pub(super) struct Drain {
    period: Option<Duration>,
    is_shutting_down: bool,
    /// All legs of a session end together, so that its program reconnects once.
    schedule: VecDeque<(Instant, SessionId)>,
}

impl Drain {
    /// Returns whether new legs are refused, which sends them to another gateway.
    pub fn is_closing(&self) -> bool {
        self.is_shutting_down || self.period.is_some()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.schedule.front().map(|(time, _)| *time)
    }
}

impl SessionServer {
    /// Resets the legs evenly over `period`, or cancels that, if `period` has changed.
    pub fn set_drain_period(&mut self, period: Option<Duration>, now: Instant) {
        if std::mem::replace(&mut self.drain.period, period) != period {
            let session_count = self.sessions.len() as f64;
            let schedule_session = |(index, &id)| {
                Some((now + period?.mul_f64((index as f64 + 0.5) / session_count), id))
            };
            self.drain.schedule =
                self.sessions.keys().enumerate().filter_map(schedule_session).collect();
        }
    }

    /// Refuses new legs from now on, because the process is about to exit.
    pub fn refuse_new_legs(&mut self) {
        self.drain.is_shutting_down = true;
    }

    pub(super) fn run_drain(&mut self, now: Instant) {
        while let Some((_, id)) = self.drain.schedule.pop_front_if(|(time, _)| *time <= now) {
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            for stream in Vec::from_iter(session.endpoint.relays.keys().copied()) {
                session.endpoint.abort_stream(stream, LegEnd::GatewayShutdown);
            }
            self.ready_sessions.insert(id);
        }
    }
}
