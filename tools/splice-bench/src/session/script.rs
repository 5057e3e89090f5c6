//! The open-loop schedules of one group's messages.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Channel, Header, Kind};
use crate::{
    plan::RunSpec,
    random::{Domain, Random},
    time::{Interval, Micros, NEVER, Phases, from_seconds},
    workload::{Arrival, Distribution, Flow, FlowKind, Group, Profile, SurgeKind},
};

/// Who sends a scheduled message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    Client,
    Probe,
    Service,
    Room,
}

/// The constant behaviour of one group.
#[derive(Debug)]
pub struct Script {
    pub seed: u64,
    pub profile: Profile,
    pub phases: Phases,
    /// False for a profile named `upload`.
    pub is_timed: bool,
    /// Indexed by [`Sender`].
    sources: [Vec<Source>; 4],
    rate_surges: Vec<(Interval, f64)>,
}

/// A flow, a probe's echoes or a push surge.
#[derive(Debug, Clone, Copy)]
struct Source {
    kind: Kind,
    /// `None` stands for the long-lived streams.
    channel: Option<Channel>,
    bytes: Distribution,
    timing: Timing,
    on_duration: Micros,
    off_duration: Micros,
}

#[derive(Debug, Clone, Copy)]
enum Timing {
    Poisson { per_s: f64 },
    Periodic { period: Micros },
    Once(Interval),
}

impl Source {
    fn new(kind: Kind, bytes: Distribution, timing: Timing) -> Self {
        Self { kind, channel: None, bytes, timing, on_duration: 0, off_duration: 0 }
    }

    fn from_flow(flow: &Flow) -> (Sender, Self) {
        let channel = (flow.datagram.then_some(Channel::Datagram))
            .or(flow.own_stream.then_some(Channel::OwnStream));
        let (sender, kind) = match flow.kind {
            FlowKind::Up => (Sender::Client, Kind::Data),
            FlowKind::Echo => (Sender::Client, Kind::EchoRequest),
            FlowKind::Room => (Sender::Client, Kind::RoomPost),
            FlowKind::Down => (Sender::Service, Kind::Data),
            FlowKind::Broadcast if channel.is_none() => (Sender::Room, Kind::Broadcast),
            // QUIC members do not get these on a long-lived stream, so they would see gaps.
            FlowKind::Broadcast => (Sender::Room, Kind::Relay),
        };
        let timing = match flow.arrival {
            Arrival::Poisson => Timing::Poisson { per_s: flow.per_s },
            Arrival::Periodic => Timing::Periodic { period: from_seconds(1.0 / flow.per_s).max(1) },
        };
        let (on_duration, off_duration) = (from_seconds(flow.on_s), from_seconds(flow.off_s));
        (sender, Self { kind, channel, bytes: flow.bytes, timing, on_duration, off_duration })
    }

    /// Returns the time from `time` to the next on period: zero inside one.
    fn get_off_remainder(&self, time: Micros, phase: Micros) -> Micros {
        let cycle = self.on_duration + self.off_duration;
        let position = (time + phase).checked_rem(cycle).unwrap_or(0);
        if position < self.on_duration { 0 } else { cycle - position }
    }
}

impl Script {
    pub fn new(spec: &RunSpec, group: &Group) -> Self {
        let (profile, phases) = (spec.get_profile(group).clone(), Phases::new(&spec.size));
        let mut sources: [Vec<Source>; 4] = Default::default();
        for flow in profile.flows.iter().filter(|flow| flow.per_s > 0.0) {
            let (sender, source) = Source::from_flow(flow);
            sources[sender as usize].push(source);
        }
        let period = from_seconds(spec.size.probe_interval_ms / 1e3).max(1);
        let timing = Timing::Periodic { period };
        let probe = Source::new(Kind::EchoRequest, Distribution::default(), timing);
        sources[Sender::Probe as usize] =
            [&sources[Sender::Client as usize][..], &[probe]].concat();
        let mut rate_surges = Vec::new();
        for surge in &spec.size.surges {
            let interval = phases.get_event_interval(surge.at_s, surge.for_s);
            if surge.applies_to(SurgeKind::Rate, group) {
                rate_surges.push((interval, surge.factor.unwrap_or(1.0)));
            } else if surge.applies_to(SurgeKind::Push, group) {
                let bytes = surge.bytes.unwrap_or_default();
                let push = Source::new(Kind::Data, bytes, Timing::Once(interval));
                sources[Sender::Service as usize].push(push);
            }
        }
        let is_timed = group.profile != "upload";
        Self { seed: spec.seed, profile, phases, is_timed, sources, rate_surges }
    }

    /// Returns the key of the messages that `room` of `service` shares.
    pub fn get_room_key(&self, service: u16, room: u32) -> u64 {
        Random::new(self.seed, Domain::SharedPayload, &[service.into(), room.into()]).draw_word()
    }

    /// Returns the surge factor at `time`, and when it next changes.
    fn get_rate_factor(&self, time: Micros) -> (f64, Micros) {
        let (mut product, mut next_change) = (1.0, NEVER);
        for &(interval, factor) in &self.rate_surges {
            if time < interval.start {
                next_change = next_change.min(interval.start);
            } else if time < interval.end {
                product *= factor;
                next_change = next_change.min(interval.end);
            }
        }
        (product, next_change)
    }
}

/// The next message of each of one sender's sources. It depends only on the seed and the start
/// time, never on when earlier messages were sent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Schedule {
    sender: Sender,
    random: Random,
    rate_multiplier: f32,
    cursors: SmallVec<[Cursor; 2]>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Cursor {
    due: Micros,
    /// The offset into the on/off cycle.
    phase: Micros,
}

impl Schedule {
    /// Creates a schedule that is empty until [`Self::start`].
    pub fn new(sender: Sender, random: Random, rate_multiplier: f64) -> Self {
        Self { sender, random, rate_multiplier: rate_multiplier as f32, cursors: SmallVec::new() }
    }

    pub fn start(&mut self, script: &Script, start: Micros) {
        for source in &script.sources[self.sender as usize] {
            let phase = self.random.draw_below(source.on_duration + source.off_duration);
            let due = match source.timing {
                Timing::Poisson { .. } => self.draw_next_due(script, source, start, phase),
                Timing::Periodic { period } => {
                    skip_off_ticks(script, source, start + self.random.draw_below(period), phase)
                }
                Timing::Once(interval) => {
                    Some(self.random.draw_time(interval)).filter(|&due| due >= start)
                }
            };
            let due = due.filter(|&due| due < script.phases.drain_start).unwrap_or(NEVER);
            self.cursors.push(Cursor { due, phase });
        }
    }

    pub fn stop(&mut self) {
        self.cursors.clear();
    }

    pub fn get_next_due(&self) -> Micros {
        self.cursors.iter().map(|cursor| cursor.due).min().unwrap_or(NEVER)
    }

    /// Removes the earliest message that is due by `limit`, and returns it with its channel.
    pub fn pop_message(
        &mut self,
        script: &Script,
        service: u16,
        limit: Micros,
    ) -> Option<(Header, Option<Channel>)> {
        let cursors = self.cursors.iter().copied().enumerate();
        let (index, Cursor { due, phase }) = cursors
            .filter(|(_, cursor)| cursor.due <= limit)
            .min_by_key(|(_, cursor)| cursor.due)?;
        let source = &script.sources[self.sender as usize][index];
        self.cursors[index].due = self.draw_next_due(script, source, due, phase).unwrap_or(NEVER);
        let len = self.random.draw_value(source.bytes);
        let header = Header { is_timed: true, ..Header::new(source.kind, service, due) };
        Some((header.with_len(len), source.channel))
    }

    fn draw_next_due(
        &mut self,
        script: &Script,
        source: &Source,
        mut time: Micros,
        phase: Micros,
    ) -> Option<Micros> {
        let per_s = match source.timing {
            Timing::Once(_) => return None,
            Timing::Periodic { period } => {
                return skip_off_ticks(script, source, time + period, phase);
            }
            Timing::Poisson { per_s } => per_s * f64::from(self.rate_multiplier),
        };
        // The process is memoryless, so it can restart wherever its rate changes.
        while time < script.phases.drain_start {
            let (factor, next_change) = script.get_rate_factor(time);
            let due = time + self.random.draw_exponential(1.0 / (per_s * factor));
            time = match source.get_off_remainder(due, phase) {
                _ if due >= next_change.min(script.phases.drain_start) => next_change,
                0 => return Some(due),
                off_remainder => due + off_remainder,
            };
        }
        None
    }
}

/// Returns the first tick of a periodic source, from `due` on, that lies in an on period.
fn skip_off_ticks(
    script: &Script,
    source: &Source,
    mut due: Micros,
    phase: Micros,
) -> Option<Micros> {
    let Timing::Periodic { period } = source.timing else { return None };
    while due < script.phases.drain_start {
        match source.get_off_remainder(due, phase) {
            0 => return Some(due),
            off_remainder => due += off_remainder.next_multiple_of(period),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{test_support::create_spec, time::SECOND};

    /// Counts a client's messages in the 100 s after the ramp.
    fn count_messages(flow_fields: &str, size_fields: &str) -> usize {
        let profile = format!(
            "protocols = {{ tcp = 1 }}\nflows = [{{ kind = 'up', bytes = 32, {flow_fields} }}]"
        );
        let spec = create_spec(&profile, size_fields);
        let script = Script::new(&spec, &spec.size.groups[0]);
        let mut schedule = Schedule::new(Sender::Client, Random::new(1, Domain::Session, &[]), 1.0);
        schedule.start(&script, SECOND);
        std::iter::from_fn(|| schedule.pop_message(&script, 0, NEVER - 1)).count()
    }

    #[test]
    fn rates_follow_arrivals_duty_cycles_and_surges() {
        let surge = "surges = [{ kind = 'rate', at_s = 10, for_s = 10, factor = 11 }]";
        assert_eq!(count_messages("arrival = 'periodic', per_s = 100", surge), 10_000);
        let duty_cycle = "per_s = 100, on_s = 1, off_s = 4";
        assert_eq!(count_messages(&format!("arrival = 'periodic', {duty_cycle}"), ""), 2_000);
        assert!(count_messages("per_s = 100", "").abs_diff(10_000) < 400);
        assert!(count_messages("per_s = 100", surge).abs_diff(20_000) < 600);
        assert!(count_messages(duty_cycle, "").abs_diff(2_000) < 200);
    }
}
