//! Delayed and lossy paths between a client and its gateway.

use std::collections::VecDeque;

use crate::{
    random::{Domain, Random},
    time::{MILLISECOND, Micros, NEVER, SECOND, from_milliseconds},
    workload::PathImpairment,
};

/// Linux's minimum retransmission timeout.
const RETRANSMISSION_TIMEOUT: Micros = 200 * MILLISECOND;
/// The longest wait for the gateway to repeat a dropped packet that is charged to the path. QUIC's
/// probe timeout is over 3 s once a lost handshake packet has given it a round trip of 1 s.
const MAX_GATEWAY_RETRANSMISSION_DELAY: Micros = 5 * SECOND;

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

    pub fn from_round_trip(round_trip: Micros) -> Self {
        Self { round_trip, jitter: 0, loss: 0.0, random: Random::new(0, Domain::Client, &[]) }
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
    pub fn new(path: NetworkPath, close_start: Micros) -> Box<Self> {
        let (incoming, outgoing) = Default::default();
        Box::new(Self { path, incoming, outgoing, close_delay: CloseDelay::new(close_start) })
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
