//! The output half of a session: flows, replies, split writes and the ending.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Channel, ClientLabel, Environment, Header, Hello, Kind, Output, Schedule, Script, Sender,
    Session, Side,
    message::{Chain, HEADER_BYTES},
};
use crate::{
    random::{Domain, Random},
    telemetry::Counter,
    time::{Micros, NEVER, from_milliseconds, from_seconds},
    workload::{Ending, Protocol},
};

/// Fits a QUIC packet on any path. A longer datagram message is sent as several.
const MAX_DATAGRAM_BYTES: u32 = 1_100;
const MAX_TAIL_MESSAGE_COUNT: u32 = 8;
/// No message is split while this many gaps lie ahead of it, or the delay would grow without bound.
const MAX_QUEUED_GAP_COUNT: u64 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Transmitter {
    phase: Phase,
    schedule: Schedule,
    /// For draws whose order depends on timing; the schedule has its own generator.
    random: Random,
    streams: SmallVec<[Chain; 1]>,
    next_stream_index: usize,
    own_stream_count: u32,
    datagram_count: u32,
    /// Second parts of split messages and the stream output behind them, in release order.
    held_writes: VecDeque<HeldWrite>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Joining,
    Sending,
    Tail {
        message_count: u32,
        message_len: u32,
        next_due: Micros,
        interval: Micros,
    },
    /// The end messages are written or held.
    Finishing,
    Finished,
}

#[derive(Debug, Serialize, Deserialize)]
struct HeldWrite {
    release_at: Micros,
    stream_index: usize,
    data: Vec<u8>,
}

impl Transmitter {
    pub fn new(
        side: Side,
        label: ClientLabel,
        script: &Script,
        chains: impl Iterator<Item = Chain>,
    ) -> Self {
        let create_random = |labels: &[u64]| Random::new(script.seed, Domain::Session, labels);
        let sigma = script.profile.rate_sigma;
        let exponent = sigma * create_random(&[label.id]).draw_normal() - sigma * sigma / 2.0;
        let sender = match side {
            Side::Client if label.is_probe => Sender::Probe,
            Side::Client => Sender::Client,
            Side::Service => Sender::Service,
        };
        let schedule_random = create_random(&[label.id, side as u64, 0]);
        Self {
            phase: Phase::Joining,
            schedule: Schedule::new(sender, schedule_random, exponent.exp()),
            random: create_random(&[label.id, side as u64, 1]),
            streams: chains.collect(),
            next_stream_index: 0,
            own_stream_count: 0,
            datagram_count: 0,
            held_writes: VecDeque::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// Returns the next long-lived stream in round-robin order.
    fn select_stream(&mut self) -> Channel {
        self.next_stream_index = (self.next_stream_index + 1) % self.streams.len();
        Channel::Stream(self.next_stream_index)
    }
}

impl Session {
    pub fn get_stream_count(&self) -> usize {
        self.transmitter.streams.len()
    }

    /// Returns whether [`Self::start_flows`] has not been called yet.
    pub fn is_joining(&self) -> bool {
        self.transmitter.phase == Phase::Joining
    }

    /// Returns whether the session accepts replies and shared messages.
    pub fn is_sending(&self) -> bool {
        self.transmitter.phase == Phase::Sending
    }

    /// Opens a client's streams.
    pub fn send_hellos(&self, script: &Script, output: &mut dyn Output) {
        for index in 0..self.get_stream_count() {
            let hello = Hello { client: self.client, stream_index: index as u16 };
            let mut bytes = hello.encode(script.seed).to_vec();
            output.frame_message(&mut bytes);
            output.write_stream(index, &bytes);
        }
    }

    /// Answers a client's hellos and starts the service's flows.
    pub fn send_welcome(
        &mut self,
        script: &Script,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        self.start_flows(script, environment.now);
        let mut len = self.transmitter.random.draw_value(script.profile.join_bytes);
        if self.client.label.protocol == Protocol::Udp {
            len = len.min(MAX_DATAGRAM_BYTES.into());
        }
        let header = self.create_header(Kind::Welcome, environment.now).with_len(len);
        self.write_message(header, 0, 0, environment, output);
    }

    pub fn start_flows(&mut self, script: &Script, now: Micros) {
        self.transmitter.phase = Phase::Sending;
        self.transmitter.schedule.start(script, now);
    }

    /// Returns when [`Self::send_due_messages`] next has work.
    pub fn get_deadline(&self) -> Micros {
        let Transmitter { phase, schedule, held_writes, .. } = &self.transmitter;
        let next_due = match *phase {
            Phase::Sending => schedule.get_next_due().min(self.get_flow_end()),
            Phase::Tail { next_due, .. } => next_due,
            Phase::Joining | Phase::Finishing | Phase::Finished => NEVER,
        };
        held_writes.front().map_or(next_due, |write| next_due.min(write.release_at))
    }

    /// Sends everything that is due, and advances the ending.
    pub fn send_due_messages(
        &mut self,
        script: &Script,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        if self.is_sending() {
            self.send_flows(script, environment, output);
            if environment.now >= self.get_flow_end() || self.receiver.is_complete() {
                self.start_tail(script, environment.now);
            }
        }
        self.send_tail(script, environment, output);
        let Transmitter { phase, held_writes, streams, .. } = &mut self.transmitter;
        while let Some(write) =
            held_writes.pop_front_if(|write| write.release_at <= environment.now)
        {
            output.write_stream(write.stream_index, &write.data);
        }
        if *phase == Phase::Finishing && held_writes.is_empty() {
            *phase = Phase::Finished;
            (0..streams.len()).for_each(|index| output.finish_stream(index));
        }
    }

    /// Sends one message. UDP uses datagrams for every channel, and TCP its one stream.
    pub fn send_message(
        &mut self,
        header: Header,
        channel: Channel,
        script: &Script,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        match self.resolve_channel(channel) {
            Channel::Stream(index) => {
                let gap = self.draw_split_gap(script, header.due);
                self.write_message(header, index, gap, environment, output);
            }
            Channel::OwnStream => {
                self.encode_standalone(header, channel, script, &mut environment.scratch);
                output.send_own_stream(&environment.scratch);
            }
            Channel::Datagram => {
                let count = header.len.div_ceil(MAX_DATAGRAM_BYTES);
                for _ in 0..count {
                    let part = Header { len: header.len / count, ..header };
                    self.encode_standalone(
                        part,
                        Channel::Datagram,
                        script,
                        &mut environment.scratch,
                    );
                    output.send_datagram(&environment.scratch);
                }
            }
        }
    }

    /// Accounts for a shared message with `tag`, and returns the stream to which the caller must
    /// write it. Returns `None` if this member needs its own copy, from [`Self::send_message`].
    pub fn join_broadcast(&mut self, tag: u64, channel: Channel, script: &Script) -> Option<usize> {
        let Channel::Stream(index) = self.resolve_channel(channel) else { return None };
        let transmitter = &mut self.transmitter;
        // A split leaves the generator unchanged, so that `draw_split_gap` repeats this draw.
        let mut random = transmitter.random.clone();
        if !transmitter.held_writes.is_empty() || random.draw_bool(script.profile.split.share) {
            return None;
        }
        transmitter.random = random;
        transmitter.streams[index].append_tag(tag);
        Some(index)
    }

    fn resolve_channel(&self, channel: Channel) -> Channel {
        match channel {
            _ if self.client.label.protocol == Protocol::Udp => Channel::Datagram,
            _ if self.client.label.protocol != Protocol::Quic => Channel::Stream(0),
            Channel::Stream(index) => Channel::Stream(index % self.get_stream_count()),
            channel => channel,
        }
    }

    /// Returns when this side stops its flows without waiting for the peer.
    fn get_flow_end(&self) -> Micros {
        if self.is_initiator() { self.client.ends_at } else { NEVER }
    }

    fn create_header(&self, kind: Kind, due: Micros) -> Header {
        Header::new(kind, self.client.label.service, due)
    }

    fn send_flows(
        &mut self,
        script: &Script,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        let (service, limit) =
            (self.client.label.service, environment.now.min(self.get_flow_end()));
        while let Some((mut header, channel)) =
            self.transmitter.schedule.pop_message(script, service, limit)
        {
            if self.side == Side::Client && header.due >= script.phases.ramp_end {
                environment.recorder.record_scheduling_lag(header.due, environment.now);
            }
            header.is_timed = self.is_timed_at(header.due);
            if header.kind == Kind::EchoRequest && channel != Some(Channel::Datagram) {
                self.unanswered_since.get_or_insert(header.due);
            }
            environment.recorder.counters[Counter::MessagesOffered] += 1;
            let channel = channel.unwrap_or_else(|| self.transmitter.select_stream());
            self.send_message(header, channel, script, environment, output);
        }
    }

    /// Stops the flows. Only the side that did not half-close has tail messages.
    fn start_tail(&mut self, script: &Script, now: Micros) {
        let is_half_close = matches!(self.client.ending, Ending::ClientHalf | Ending::ServerHalf);
        let has_tail = is_half_close && !self.is_initiator();
        let Transmitter { phase, schedule, random, .. } = &mut self.transmitter;
        let half_close = script.profile.half_close;
        let len = if has_tail { random.draw_value(half_close.tail_bytes) as u32 } else { 0 };
        let duration = from_seconds(random.draw_value(half_close.tail_s))
            .min(script.phases.get_closing_interval().end.saturating_sub(now));
        let message_count =
            (len / HEADER_BYTES as u32).clamp(has_tail.into(), MAX_TAIL_MESSAGE_COUNT);
        let interval = duration.checked_div(message_count.into()).unwrap_or(0);
        let message_len = len.checked_div(message_count).unwrap_or(0);
        schedule.stop();
        *phase = Phase::Tail { message_count, message_len, next_due: now + interval, interval };
    }

    fn send_tail(
        &mut self,
        script: &Script,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        while let Phase::Tail { message_count, message_len, next_due, interval } =
            &mut self.transmitter.phase
        {
            if *message_count == 0 {
                return self.send_end_messages(environment, output);
            } else if *next_due > environment.now {
                return;
            }
            let (due, len) = (*next_due, *message_len);
            *message_count -= 1;
            *next_due += *interval;
            let mut header = self.create_header(Kind::Data, due).with_len(len.into());
            header.is_timed = self.is_timed_at(due);
            let channel = self.transmitter.select_stream();
            self.send_message(header, channel, script, environment, output);
        }
    }

    fn send_end_messages(&mut self, environment: &mut Environment, output: &mut dyn Output) {
        self.transmitter.phase = Phase::Finishing;
        let totals = [
            (Kind::OwnStreamTotal, self.transmitter.own_stream_count),
            (Kind::DatagramTotal, self.transmitter.datagram_count),
        ];
        for (kind, sequence) in totals.into_iter().filter(|&(_, total)| total > 0) {
            let header = Header { sequence, ..self.create_header(kind, environment.now) };
            self.write_message(header, 0, 0, environment, output);
        }
        for index in 0..self.get_stream_count() {
            let header = self.create_header(Kind::End, environment.now);
            self.write_message(header, index, 0, environment, output);
        }
    }

    /// Returns the gap inside a message that is due at `due`, or 0 if it is not split.
    fn draw_split_gap(&mut self, script: &Script, due: Micros) -> Micros {
        let Transmitter { random, held_writes, .. } = &mut self.transmitter;
        if !random.draw_bool(script.profile.split.share) || self.client.label.is_probe {
            return 0;
        }
        let gap = from_milliseconds(random.draw_value(script.profile.split.gap_ms)).max(1);
        let start = held_writes.back().map_or(0, |write| write.release_at);
        if start < due + MAX_QUEUED_GAP_COUNT * gap { gap } else { 0 }
    }

    /// Writes a message to a long-lived stream: behind held output, and in two parts if `gap` is
    /// not 0. These deliberate delays are added to its due time.
    fn write_message(
        &mut self,
        mut header: Header,
        stream_index: usize,
        gap: Micros,
        environment: &mut Environment,
        output: &mut dyn Output,
    ) {
        let Transmitter { random, held_writes, streams, .. } = &mut self.transmitter;
        let (now, message) = (environment.now, &mut environment.scratch);
        let start = held_writes.back().map_or(now, |write| write.release_at.max(now));
        header.due += start - now + gap;
        header
            .encode_message(streams[stream_index].append_message(&header, self.room_key), message);
        output.frame_message(message);
        let first_len = match gap {
            0 => message.len(),
            _ => 1 + random.draw_below(message.len() as u64 - 1) as usize,
        };
        let (first, second) = message.split_at(first_len);
        if held_writes.is_empty() {
            output.write_stream(stream_index, first);
        } else {
            held_writes.push_back(HeldWrite {
                release_at: start,
                stream_index,
                data: first.into(),
            });
        }
        if !second.is_empty() {
            let release_at = start + gap;
            held_writes.push_back(HeldWrite { release_at, stream_index, data: second.into() });
        }
    }

    /// Encodes the next datagram or one-way stream.
    fn encode_standalone(
        &mut self,
        mut header: Header,
        channel: Channel,
        script: &Script,
        message: &mut Vec<u8>,
    ) {
        let count = match channel {
            Channel::Datagram => &mut self.transmitter.datagram_count,
            _ => &mut self.transmitter.own_stream_count,
        };
        *count += 1;
        header.sequence = *count;
        if header.kind.is_shared() {
            header.kind = Kind::Data;
        }
        let mut chain = super::create_chain(script, self.client.label, self.side, channel);
        header.encode_message(chain.append_message(&header, self.room_key), message);
    }
}
