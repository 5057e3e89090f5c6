//! The paced drain, which closes a worker's clients evenly over a period.
//!
//! The instance ends each client, because only it knows the backlog and the WebSocket frames. The
//! gateway ends a client whose instance does not react. See `journal/paced-drain.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use slotmap::SecondaryMap;
use splice_proto::frame::AbortReason;

use super::{WorkerCore, clients::Phase};
use crate::{
    action::{Action, ClientEvent},
    key::ClientKey,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The second request ends a WebSocket that has not answered, or that was still upgrading.
const REPEAT_CHECK_COUNT: u32 = 20;
/// After this many checks, the gateway ends a stream that the instance has left open.
const TIMEOUT_CHECK_COUNT: u32 = 2 * REPEAT_CHECK_COUNT;
/// The fractional part of the golden ratio, whose multiples spread evenly for any worker count.
const WORKER_PHASE: f64 = 0.618_034;

pub(super) struct PacedDrain {
    /// `None` after a cancellation. The closes that have begun still complete.
    period: Option<Duration>,
    end_time: Instant,
    /// The clients whose close has not begun, in order.
    schedule: VecDeque<(Instant, ClientKey)>,
    /// The next check of each closing client, in order.
    checks: VecDeque<(Instant, ClientKey)>,
    check_counts: SecondaryMap<ClientKey, u32>,
}

impl PacedDrain {
    pub(super) fn new(now: Instant) -> Self {
        let (period, schedule, checks, check_counts) = Default::default();
        Self { period, end_time: now, schedule, checks, check_counts }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let times =
            [&self.schedule, &self.checks].map(|queue| queue.front().map(|(time, _)| *time));
        times.into_iter().flatten().chain(self.period.map(|_| self.end_time)).min()
    }
}

impl<L: Copy> WorkerCore<L> {
    /// Starts, replaces or cancels the drain, if `period` has changed.
    pub(super) fn set_drain_period(&mut self, period: Option<Duration>) {
        if std::mem::replace(&mut self.drain.period, period) != period {
            self.drain.schedule.clear();
            period.inspect(|&period| self.schedule_closes(period));
        }
    }

    pub(super) fn run_drain_timers(&mut self) {
        let now = self.now;
        let is_due = |(time, _): &mut (Instant, ClientKey)| *time <= now;
        while let Some((_, key)) = (self.drain.checks.pop_front_if(is_due))
            .or_else(|| self.drain.schedule.pop_front_if(is_due))
        {
            if self.check_closing_client(key).is_some() {
                self.drain.checks.push_back((now + CHECK_INTERVAL, key));
            } else {
                self.drain.check_counts.remove(key);
            }
        }
        // Unfinished handshakes and pooled HTTP connections add clients during the period.
        if self.drain.period.is_some() && self.drain.end_time <= now {
            self.schedule_closes(CHECK_INTERVAL);
        }
    }

    fn schedule_closes(&mut self, period: Duration) {
        let clients = self.clients.iter().filter(|(key, client)| {
            matches!(client.phase, Phase::Open(_)) && !self.drain.check_counts.contains_key(*key)
        });
        let keys: Vec<_> = clients.map(|(key, _)| key).collect();
        let phase = (0.5 + WORKER_PHASE * self.worker_index as f64).fract();
        let get_time =
            |index| self.now + period.mul_f64((index as f64 + phase) / keys.len() as f64);
        self.drain.schedule =
            keys.iter().enumerate().map(|(it, &key)| (get_time(it), key)).collect();
        self.drain.end_time = self.now + period;
    }

    /// Advances the close of a client. Returns `None` once it is gone.
    fn check_closing_client(&mut self, key: ClientKey) -> Option<()> {
        let client = self.clients.get(key)?;
        let Phase::Open(stream) = client.phase else { return None };
        let (leg, reason) = (client.leg, AbortReason::GatewayShutdown);
        let is_awaiting_response = client.is_awaiting_response;
        let next_count = self.drain.check_counts.entry(key)?.or_default();
        let check_count = std::mem::replace(next_count, *next_count + 1);
        let is_overdue = check_count >= TIMEOUT_CHECK_COUNT;
        let event = if is_overdue && CHECK_INTERVAL * check_count >= self.settings.linger_timeout {
            ClientEvent::Failed(reason.into())
        } else if check_count.is_multiple_of(REPEAT_CHECK_COUNT)
            // An instance that relays bytes cannot tell that a response is due.
            && (is_overdue || !is_awaiting_response)
            && let Some(tunnel) = self.get_tunnel(stream.tunnel)
        {
            if is_overdue && tunnel.is_fully_open(stream.id) {
                tunnel.abort_stream(stream.id, reason);
                ClientEvent::TunnelLost(reason)
            } else {
                tunnel.request_drain(stream.id);
                ClientEvent::Draining
            }
        } else {
            ClientEvent::Draining
        };
        self.actions.push_back(Action::Client(leg, event));
        Some(())
    }
}
