//! Unhealthy clients: slow and stuck readers, and delayed or lossy paths.

use std::collections::VecDeque;

use super::population::Dial;
use crate::{
    random::{Domain, Random},
    session::Script,
    time::{MILLISECOND, Micros, NEVER, SECOND, from_milliseconds, from_seconds},
    workload::{PathImpairment, Profile},
};

/// A slow reader gets its allowance at about this interval.
const REFILL_INTERVAL_S: f64 = 0.1;
/// Linux's minimum retransmission timeout.
const RETRANSMISSION_TIMEOUT: Micros = 200 * MILLISECOND;
/// The longest wait for the gateway to repeat a dropped packet that is charged to the path. QUIC's
/// probe timeout is over 3 s once a lost handshake packet has given it a round trip of 1 s.
const MAX_GATEWAY_RETRANSMISSION_DELAY: Micros = 5 * SECOND;

/// Limits how much a client reads. The drain lifts every limit.
#[derive(Debug)]
pub enum ReadLimiter {
    Unlimited,
    Slow { bytes_per_s: f64, allowance: usize, next_refill: Micros },
    Stuck { is_stuck: bool, next_change: Micros, has_one_stuck_stream: bool },
}

impl ReadLimiter {
    pub fn draw(profile: &Profile, now: Micros, random: &mut Random) -> Self {
        let Profile { slow, stuck, .. } = profile;
        let position = random.draw_fraction();
        if position < slow.share {
            let bytes_per_s = random.draw_value(slow.bytes_per_s);
            Self::Slow { bytes_per_s, allowance: 0, next_refill: 0 }
        } else if position < slow.share + stuck.share {
            // A random phase, so that clients do not stop together.
            let next_change =
                now + from_seconds(random.draw_value(stuck.gap_s) * random.draw_fraction());
            Self::Stuck { is_stuck: false, next_change, has_one_stuck_stream: stuck.one_stream }
        } else {
            Self::Unlimited
        }
    }

    pub fn advance(&mut self, script: &Script, now: Micros, random: &mut Random) {
        match self {
            _ if now >= script.phases.drain_start => *self = Self::Unlimited,
            Self::Slow { bytes_per_s, allowance, next_refill } if now >= *next_refill => {
                *allowance = ((*bytes_per_s * REFILL_INTERVAL_S) as usize).max(1);
                *next_refill = now + from_seconds(*allowance as f64 / *bytes_per_s);
            }
            Self::Stuck { is_stuck, next_change, .. } if now >= *next_change => {
                *is_stuck = !*is_stuck;
                let stuck = script.profile.stuck;
                let duration_s =
                    random.draw_value(if *is_stuck { stuck.for_s } else { stuck.gap_s });
                *next_change = now + from_seconds(duration_s).max(MILLISECOND);
            }
            _ => {}
        }
    }

    /// Returns how many bytes may be read from the first long-lived stream, or from any other input.
    pub fn get_allowance(&self, is_first_stream: bool) -> usize {
        match *self {
            Self::Slow { allowance, .. } => allowance,
            Self::Stuck { is_stuck: true, has_one_stuck_stream, .. }
                if is_first_stream || !has_one_stuck_stream =>
            {
                0
            }
            _ => usize::MAX,
        }
    }

    pub fn consume_allowance(&mut self, len: usize) {
        if let Self::Slow { allowance, .. } = self {
            *allowance = allowance.saturating_sub(len);
        }
    }

    /// Returns when [`Self::advance`] must next be called.
    pub fn get_deadline(&self, script: &Script) -> Micros {
        match *self {
            Self::Slow { allowance: 0, next_refill: deadline, .. }
            | Self::Stuck { next_change: deadline, .. } => deadline.min(script.phases.drain_start),
            _ => NEVER,
        }
    }
}

/// The delay and loss between one client and its gateway.
#[derive(Debug)]
pub struct NetworkPath {
    round_trip: Micros,
    jitter: Micros,
    loss: f64,
    random: Random,
}

impl NetworkPath {
    pub fn draw(impairment: &PathImpairment, random: &mut Random) -> Option<Self> {
        random.draw_bool(impairment.share).then(|| Self {
            round_trip: from_milliseconds(random.draw_value(impairment.rtt_ms)),
            jitter: from_milliseconds(random.draw_value(impairment.jitter_ms)),
            loss: impairment.loss,
            random: Random::new(random.draw_word(), Domain::Client, &[]),
        })
    }

    /// Returns the one-way delay of a packet, or `None` if it is lost.
    pub fn draw_packet_delay(&mut self) -> Option<Micros> {
        let delay = (self.round_trip + self.random.draw_below(self.jitter)) / 2;
        (!self.random.draw_bool(self.loss)).then_some(delay)
    }

    /// Returns the one-way delay of TCP data. A loss costs one retransmission timeout.
    pub fn draw_stream_delay(&mut self) -> Micros {
        self.draw_packet_delay().unwrap_or(RETRANSMISSION_TIMEOUT + self.round_trip * 3 / 2)
    }
}

/// Items that become available at given times.
#[derive(Debug)]
pub struct DelayQueue<T>(VecDeque<(Micros, T)>);

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> DelayQueue<T> {
    /// Adds an item that may overtake earlier ones.
    pub fn insert_unordered(&mut self, time: Micros, item: T) {
        self.0.insert(self.0.partition_point(|(other, _)| *other <= time), (time, item));
    }

    /// Adds an item that waits for all earlier ones.
    pub fn push_ordered(&mut self, time: Micros, item: T) {
        self.0.push_back((time, item));
    }

    pub fn pop_available(&mut self, now: Micros) -> Option<T> {
        self.0.pop_front_if(|(time, _)| *time <= now).map(|(_, item)| item)
    }

    pub fn get_deadline(&self) -> Micros {
        self.0.front().map_or(NEVER, |(time, _)| *time)
    }
}

/// The time for which a path has delayed the close of its session. Overlapping delays count once.
#[derive(Debug)]
pub struct CloseDelay {
    total: Micros,
    /// Time before this is counted already, or precedes the close.
    counted_until: Micros,
    /// When the path dropped a packet of the gateway, if none has passed since.
    incoming_loss_time: Option<Micros>,
}

impl CloseDelay {
    fn new(close_start: Micros) -> Self {
        Self { total: 0, counted_until: close_start, incoming_loss_time: None }
    }

    /// Records that the path holds data, or that the client waits to repeat a dropped packet.
    pub fn record_delay(&mut self, start: Micros, end: Micros) {
        self.total += end.saturating_sub(start.max(self.counted_until));
        self.counted_until = self.counted_until.max(end);
    }

    /// Records a packet of the gateway, which the path drops if `delay` is `None`.
    pub fn record_incoming_packet(&mut self, now: Micros, delay: Option<Micros>) {
        if let Some(start) = self.incoming_loss_time.take() {
            self.record_delay(start, now.min(start + MAX_GATEWAY_RETRANSMISSION_DELAY));
        }
        match delay {
            Some(delay) => self.record_delay(now, now + delay),
            None => self.incoming_loss_time = Some(now),
        }
    }

    pub fn get_total(&self, now: Micros) -> Micros {
        let open_delay = self.incoming_loss_time.map_or(0, |start| {
            let end = now.min(start + MAX_GATEWAY_RETRANSMISSION_DELAY);
            end.saturating_sub(start.max(self.counted_until))
        });
        self.total + open_delay
    }
}

/// A path, with what is travelling on it in each direction.
#[derive(Debug)]
pub struct Transit<Incoming> {
    pub path: NetworkPath,
    pub incoming: DelayQueue<Incoming>,
    pub outgoing: DelayQueue<Vec<u8>>,
    pub close_delay: CloseDelay,
}

impl<Incoming> Transit<Incoming> {
    /// Takes the path of `dial`, if it has one.
    pub fn from_dial(dial: &mut Dial) -> Option<Box<Self>> {
        Some(Box::new(Self {
            path: dial.path.take()?,
            incoming: DelayQueue::default(),
            outgoing: DelayQueue::default(),
            close_delay: CloseDelay::new(dial.client.ends_at.max(dial.script.phases.drain_start)),
        }))
    }

    pub fn get_deadline(&self) -> Micros {
        self.incoming.get_deadline().min(self.outgoing.get_deadline())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn close_delay_excludes_time_before_the_close_and_time_spent_waiting_for_the_cluster() {
        let mut delay = CloseDelay::new(100);
        for (start, end) in [(0, 50), (90, 110), (105, 120), (500, 510)] {
            delay.record_delay(start, end);
        }
        assert_eq!(delay.get_total(60 * SECOND), 30);
        delay.record_incoming_packet(1_000, None);
        assert_eq!(delay.get_total(1_100), 130);
        assert_eq!(delay.get_total(60 * SECOND), 30 + MAX_GATEWAY_RETRANSMISSION_DELAY);
        delay.record_incoming_packet(1_200, Some(10));
        assert_eq!(delay.get_total(60 * SECOND), 240);
    }
}
