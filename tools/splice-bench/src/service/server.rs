//! Routes the host's events to sessions and rooms.

mod checkpoint;
mod flows;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splice_sdk::{CloseReason, ConnectionId, Direction, StreamId};

use super::{
    Host, StreamHandler,
    members::{Member, MemberTable},
    rooms::{Room, SharedMessage},
    state::PagedState,
};
use crate::{
    random::{Domain, Random},
    session::{
        Channel, ClientLabel, Environment, HELLO_BYTES, Header, Hello, Kind, OwnStreamInput,
        Script, Session, Side, Violation,
    },
    telemetry::{Counter, ResetCause},
    time::{Interval, MILLISECOND, Micros, NEVER, TimerQueue, add_timeout},
    workload::Ending,
};

const BASE_STATE_OWNER: u32 = 0;
/// A scripted abort may seem to arrive this early, because of clock error.
const ABORT_TOLERANCE: Micros = 50 * MILLISECOND;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Member(usize),
    Room(u32),
}

/// An open stream that is not, or not yet, a member's long-lived stream.
#[derive(Debug, Serialize, Deserialize)]
enum TransientStream {
    /// The start of a hello.
    Unidentified(Vec<u8>),
    OneWay {
        connection: ConnectionId,
        input: OwnStreamInput,
    },
}

/// The clients and the state of one service.
pub struct Server {
    pub index: u16,
    pub environment: Environment,
    pub state: PagedState,
    pub script: Script,
    members: MemberTable,
    transient_streams: FxHashMap<StreamId, TransientStream>,
    rooms: FxHashMap<u32, Room>,
    is_read_stopped: bool,
    /// Derived from the members' and rooms' deadlines.
    timers: TimerQueue<Timer>,
}

impl Server {
    pub fn new(index: u16, script: Script) -> Self {
        Self {
            index,
            environment: Environment::default(),
            state: PagedState::new(Random::new(script.seed, Domain::State, &[index.into()])),
            script,
            members: MemberTable::default(),
            transient_streams: FxHashMap::default(),
            rooms: FxHashMap::default(),
            is_read_stopped: false,
            timers: TimerQueue::default(),
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.members.get_member_count()
    }

    pub fn get_deadline(&self) -> Micros {
        self.timers.get_next_deadline()
    }

    pub fn allocate_base_state(&mut self) {
        let mut random = Random::new(self.script.seed, Domain::State, &[self.index.into(), NEVER]);
        let len = random.draw_value(self.script.profile.state.base_bytes) as usize;
        self.state.rewrite_pages(0.0, self.environment.now, drop);
        self.state.allocate_pages(BASE_STATE_OWNER, len, drop);
    }

    pub fn rewrite_state(&mut self, host: &mut dyn Host) {
        let share_per_s = self.script.profile.state.dirty_share_per_s;
        self.state.rewrite_pages(share_per_s, self.environment.now, |key| host.mark_dirty(key));
    }

    /// Stops or resumes reading all streams. The drain ends a stop.
    pub fn set_read_stop(&mut self, host: &mut dyn Host, is_requested: bool) {
        let now = self.environment.now;
        let is_stopped = is_requested && now < self.script.phases.drain_start;
        if is_stopped == std::mem::replace(&mut self.is_read_stopped, is_stopped) {
            return;
        }
        let streams = self.members.list_streams().chain(self.transient_streams.keys());
        streams.for_each(|&stream| host.set_reading(stream, !is_stopped));
        for key in self.members.list_keys() {
            if self.members.get_member(key).is_some() {
                self.members[key].last_input = now;
            }
        }
    }

    pub fn record_violation(&mut self, violation: Violation, client: Option<ClientLabel>) {
        let Self { index, environment, .. } = self;
        let location = format_args!("service {index} at {} us, from {client:?}", environment.now);
        environment.recorder.record_violation(violation, location);
    }

    pub fn handle_datagram(&mut self, host: &mut dyn Host, connection: ConnectionId, data: &[u8]) {
        if host.is_udp_flow(connection) {
            self.handle_flow_input(host, connection, data);
        } else {
            self.handle_message_datagram(host, connection, data);
        }
    }

    fn handle_message_datagram(
        &mut self,
        host: &mut dyn Host,
        connection: ConnectionId,
        data: &[u8],
    ) {
        let Some(key) = self.members.find_connection(connection) else { return };
        let session = &mut self.members[key].session;
        let result = session.handle_datagram(data, &self.script, &mut self.environment);
        self.handle_input_result(host, key, result);
    }

    pub fn handle_connection_close(
        &mut self,
        host: &mut dyn Host,
        connection: ConnectionId,
        reason: CloseReason,
    ) {
        if let Some(key) = self.members.find_connection(connection) {
            self.handle_member_close(host, key, reason);
        }
    }

    pub fn handle_timers(&mut self, host: &mut dyn Host) {
        while let Some((_, timer)) = self.timers.pop_expired(self.environment.now) {
            match timer {
                Timer::Member(key) => {
                    self.members[key].timer_deadline = NEVER;
                    self.advance_member(host, key);
                }
                Timer::Room(number) => self.send_broadcast(host, number),
            }
        }
    }

    fn handle_hello(
        &mut self,
        host: &mut dyn Host,
        stream: StreamId,
        connection: Option<ConnectionId>,
        bytes: &[u8; HELLO_BYTES],
    ) {
        let hello = match Hello::decode(bytes, self.script.seed, self.index) {
            Ok(hello) => hello,
            Err(violation) => return self.reject_stream(host, stream, violation),
        };
        let known_key = connection.and_then(|it| self.members.find_connection(it));
        let key = known_key.unwrap_or_else(|| {
            let session = Session::new(Side::Service, hello.client, &self.script);
            self.members.insert_member(session, connection, self.environment.now)
        });
        if self.members[key].session.client != hello.client
            || !self.members.attach_stream(key, hello.stream_index.into(), stream)
        {
            let violation =
                Violation::WrongBytes { byte_count: HELLO_BYTES, reason: "foreign hello" };
            self.reject_stream(host, stream, violation);
        } else if self.members[key].handles.has_all_streams() {
            self.admit_member(host, key);
        }
    }

    fn reject_stream(&mut self, host: &mut dyn Host, stream: StreamId, violation: Violation) {
        self.record_violation(violation, None);

        host.reset_stream(stream);
    }

    fn admit_member(&mut self, host: &mut dyn Host, key: usize) {
        let Self { script, environment, .. } = self;
        let Member { session, handles, .. } = &mut self.members[key];
        session.send_welcome(script, environment, &mut handles.create_output(host));

        let labels = [self.index.into(), session.client.label.id];
        let mut random = Random::new(script.seed, Domain::State, &labels);
        let state_len = random.draw_value(script.profile.state.per_conn_bytes) as usize;
        self.state.allocate_pages(get_state_owner(key), state_len, |it| host.mark_dirty(it));

        let number = session.client.room;
        let create_room = || Room::new(self.index, number, script, environment.now);
        let room = self.rooms.entry(number).or_insert_with(create_room);

        let deadline = room.schedule.get_next_due();
        self.timers.set_deadline(Timer::Room(number), &mut room.timer_deadline, deadline);
    }

    fn handle_input_result(
        &mut self,
        host: &mut dyn Host,
        key: usize,
        result: Result<(), Violation>,
    ) {
        let mut requests = std::mem::take(&mut self.environment.requests);
        if let Err(violation) = result {
            self.record_violation(violation, Some(self.members[key].session.client.label));
            let cause = ResetCause::Failure("the service detected a violation".to_owned());
            return self.remove_member(host, key, Some(cause));
        }
        self.members[key].last_input = self.environment.now;
        for (request, channel) in requests.drain(..) {
            self.answer_request(host, key, request, channel);
        }
        self.environment.requests = requests;
        self.advance_member(host, key);
    }

    fn answer_request(
        &mut self,
        host: &mut dyn Host,
        key: usize,
        request: Header,
        channel: Channel,
    ) {
        let Member { session, handles, .. } = &mut self.members[key];
        if request.kind == Kind::RoomPost {
            let header = Header {
                kind: Kind::Relay,
                is_timed: true,
                origin_gateway: Some(session.client.label.gateway),
                // The other members are not charged for an untimed author's delay.
                due: if request.is_timed { request.due } else { self.environment.now },
                ..request
            };
            let channel = Some(channel).filter(|channel| !matches!(channel, Channel::Stream(_)));
            let number = session.client.room;
            self.send_to_room(host, number, SharedMessage { header, channel, author: Some(key) });
        } else if session.is_sending() {
            let reply = Header { kind: Kind::Data, ..request };
            let mut output = handles.create_output(host);
            session.send_message(reply, channel, &self.script, &mut self.environment, &mut output);
        }
    }

    /// Sends the next scheduled message of room `number`, whose timer has expired.
    fn send_broadcast(&mut self, host: &mut dyn Host, number: u32) {
        let room = self.rooms.get_mut(&number).expect("rooms are never removed");
        let message = room.schedule.pop_message(&self.script, self.index, self.environment.now);
        let deadline = room.schedule.get_next_due();
        room.timer_deadline = NEVER;
        self.timers.set_deadline(Timer::Room(number), &mut room.timer_deadline, deadline);
        if let Some((header, channel)) = message {
            self.environment.recorder.counters[Counter::MessagesOffered] += 1;
            self.send_to_room(host, number, SharedMessage { header, channel, author: None });
        }
    }

    fn send_to_room(&mut self, host: &mut dyn Host, number: u32, message: SharedMessage) {
        let Self { script, environment, members, .. } = self;
        let room = self.rooms.get_mut(&number).expect("rooms are never removed");
        for key in room.send_message(message, members, script, environment, host) {
            self.update_member_timer(key);
        }
    }

    fn advance_member(&mut self, host: &mut dyn Host, key: usize) {
        if self.is_read_stopped {
            self.members[key].last_input = self.environment.now;
        }
        if self.environment.now >= self.get_idle_deadline(key) {
            return self.remove_member(host, key, Some(ResetCause::Planned));
        }
        let Member { session, handles, .. } = &mut self.members[key];
        let mut output = handles.create_output(host);
        session.send_due_messages(&self.script, &mut self.environment, &mut output);
        drop(output);
        // Closing a QUIC connection discards data in flight, so the last receiver does it.
        match handles.connection.filter(|_| session.is_complete() && session.is_initiator()) {
            Some(connection) => {
                host.close_connection(connection, 0);
                self.remove_member(host, key, None);
            }
            None => self.update_member_timer(key),
        }
    }

    fn get_idle_deadline(&self, key: usize) -> Micros {
        add_timeout(self.members[key].last_input, self.script.profile.idle_timeout_s)
    }

    /// Makes the member's timer expire no later than its next event. Most input only postpones
    /// the idle deadline, which then costs no timer update.
    fn update_member_timer(&mut self, key: usize) {
        let idle_deadline = self.get_idle_deadline(key);
        let Member { session, timer_deadline, .. } = &mut self.members[key];
        let deadline = session.get_deadline().min(idle_deadline).min(*timer_deadline);
        self.timers.set_deadline(Timer::Member(key), timer_deadline, deadline);
    }

    fn handle_member_close(&mut self, host: &mut dyn Host, key: usize, reason: CloseReason) {
        let session = &self.members[key].session;
        let has_left = matches!(session.client.ending, Ending::Abort | Ending::Vanish)
            && self.environment.now + ABORT_TOLERANCE >= session.client.ends_at;
        let cause = match reason {
            CloseReason::BacklogOverflow if session.client.may_overflow => {
                Some(ResetCause::Planned)
            }
            _ if has_left || session.is_complete() => None,
            _ => Some(ResetCause::Failure(format!("the service saw: {reason}"))),
        };
        if !reason.is_clean() {
            self.members[key].handles.reset_connection(host);
        }
        self.remove_member(host, key, cause);
    }

    /// Forgets a member. With a `cause`, also resets its connection and reports that.
    fn remove_member(&mut self, host: &mut dyn Host, key: usize, cause: Option<ResetCause>) {
        let Member { session, handles, last_input, mut timer_deadline } =
            self.members.remove_member(key);
        self.timers.set_deadline(Timer::Member(key), &mut timer_deadline, NEVER);
        self.state.free_pages(get_state_owner(key), |page| host.mark_dirty(page));

        session.record_datagram_totals(&mut self.environment);
        if let Some(cause) = cause {
            handles.reset_connection(host);
            let silence = Interval { start: last_input, end: self.environment.now };

            self.environment.recorder.events.resets.push(session.describe_reset(silence, cause));
        }
    }
}

impl StreamHandler for Server {
    fn handle_open(&mut self, host: &mut dyn Host, stream: StreamId) {
        let role = match host.get_quic_stream(stream) {
            Some((connection, Direction::ReceiveOnly)) => {
                let Some(key) = self.members.find_connection(connection) else { return };
                let input = self.members[key].session.accept_own_stream(&self.script);
                TransientStream::OneWay { connection, input }
            }
            _ => TransientStream::Unidentified(Vec::new()),
        };
        self.transient_streams.insert(stream, role);
        if self.is_read_stopped {
            host.set_reading(stream, false);
        }
    }

    fn handle_data(&mut self, host: &mut dyn Host, stream: StreamId, data: &[u8]) {
        let Self { members, environment, .. } = self;
        if let Some((key, index)) = members.find_stream(stream) {
            let result = members[key].session.handle_stream_data(index, data, environment);
            return self.handle_input_result(host, key, result);
        }
        match self.transient_streams.get_mut(&stream) {
            None => {}
            Some(TransientStream::OneWay { connection, input }) => {
                let Some(key) = members.find_connection(*connection) else { return };
                let result = members[key].session.handle_own_stream_data(input, data, environment);
                self.handle_input_result(host, key, result);
            }
            Some(TransientStream::Unidentified(prefix)) => {
                prefix.extend_from_slice(data);
                if let Some((&hello, remainder)) = prefix.split_first_chunk() {
                    let remainder = remainder.to_vec();
                    self.transient_streams.remove(&stream);
                    let connection = host.get_quic_stream(stream).map(|(connection, _)| connection);
                    self.handle_hello(host, stream, connection, &hello);
                    self.handle_data(host, stream, &remainder);
                }
            }
        }
    }

    fn handle_finish(&mut self, host: &mut dyn Host, stream: StreamId) {
        if let Some((key, index)) = self.members.find_stream(stream) {
            let result = self.members[key].session.handle_stream_end(index);
            return self.handle_input_result(host, key, result);
        }
        match self.transient_streams.remove(&stream) {
            None => {}
            Some(TransientStream::OneWay { connection, input }) => {
                let Some(key) = self.members.find_connection(connection) else { return };
                let result = self.members[key].session.handle_own_stream_end(&input);
                self.handle_input_result(host, key, result);
            }
            Some(TransientStream::Unidentified(_)) => {
                self.reject_stream(host, stream, Violation::Truncated)
            }
        }
    }

    fn handle_close(&mut self, host: &mut dyn Host, stream: StreamId, reason: CloseReason) {
        // A lost one-way stream shows in the session's totals.
        self.transient_streams.remove(&stream);
        if let Some((key, _)) = self.members.find_stream(stream)
            && (!reason.is_clean() || self.members[key].handles.connection.is_none())
        {
            self.handle_member_close(host, key, reason);
        }
    }
}

fn get_state_owner(member_key: usize) -> u32 {
    BASE_STATE_OWNER + 1 + member_key as u32
}
