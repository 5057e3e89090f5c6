//! The backend's logic, and its two drivers.

mod datagrams;
mod service;
mod sockets;

use std::{mem, time::Duration};

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
pub use service::run_service;
pub use sockets::{SocketBackends, run_forwarded_server};
use splice_sdk::{CloseReason, StreamId};

use crate::{
    peers::{
        message::{
            Decoder, Header, Kind, check_sequence, decode_schedule, draw_message_len,
            skip_to_sequence, take_sequence,
        },
        room_schedule::RoomSchedule,
    },
    random::{Domain, Random},
    service::{Host, StreamHandler},
    time::{Micros, NEVER, SECOND, TimerQueue, read_clock},
};

/// Verifies and answers the messages of one service. A client's first message joins its room.
#[derive(Default)]
struct Responder {
    members: FxHashMap<StreamId, Member>,
    rooms: FxHashMap<u16, Room>,
    schedule: RoomSchedule,
    /// By room.
    timers: TimerQueue<u16>,
    buffer: Vec<u8>,
    /// The clients use UDP, so an overload loses messages.
    has_flows: bool,
    /// Why a message was wrong. The driver then stops, and so fails every client.
    failure: Option<anyhow::Error>,
}

#[derive(Default)]
struct Member {
    decoder: Decoder,
    /// The connection number and room of the first message.
    identity: Option<(u32, u16)>,
    next_sequence: u32,
    /// Of the previous message.
    due: Micros,
}

#[derive(Default)]
struct Room {
    streams: Vec<StreamId>,
    /// The connection number of each of `streams`.
    connections: Vec<u32>,
    /// The rest of the room's schedule.
    due_times: Option<Box<dyn Iterator<Item = Micros> + Send>>,
    deadline: Micros,
    /// The worst lateness of an input since the last scheduled message. The next one is backdated
    /// by it, so that its latency covers both directions as an echo's does.
    input_lateness: Micros,
    next_sequence: u32,
}

impl Responder {
    fn answer_messages(
        &mut self,
        stream: StreamId,
        data: &[u8],
        host: &mut dyn Host,
    ) -> Result<()> {
        let Member { decoder, identity, next_sequence, due } =
            self.members.entry(stream).or_default();
        let mut schedule = None;
        decoder.decode_messages(data, |header, message| {
            let room = self.rooms.entry(header.room).or_default();
            let expected = *identity.get_or_insert_with(|| {
                room.streams.push(stream);
                room.connections.push(header.connection);
                (header.connection, header.room)
            });
            ensure!(
                (header.connection, header.room) == expected,
                "{header:?} arrived on connection {expected:?}"
            );
            if !self.has_flows {
                check_sequence(&header, next_sequence)?;
            } else if skip_to_sequence(&header, next_sequence)? && *due >= self.schedule.start {
                // The clients cannot see a lost input, so the next message fails the step.
                room.input_lateness = SECOND;
            }
            *due = header.due;
            match header.kind {
                Kind::Input if header.due < self.schedule.start => {}
                Kind::Input => {
                    let lateness = read_clock().saturating_sub(header.due);
                    room.input_lateness = room.input_lateness.max(lateness);
                }
                Kind::Schedule => schedule = Some(decode_schedule(message)),
                Kind::Echo => host.send_data(stream, message),
                Kind::Tick | Kind::Broadcast => {
                    room.send_to_members(header, &mut self.buffer, host)
                }
            }
            Ok(())
        })?;
        if let Some(schedule) = schedule {
            self.start_schedule(schedule);
        }
        Ok(())
    }

    fn start_schedule(&mut self, schedule: RoomSchedule) {
        (self.schedule, self.timers) = (schedule, TimerQueue::default());
        for (&number, room) in &mut self.rooms {
            room.due_times = Some(Box::new(schedule.list_due_times(number)));
            room.input_lateness = 0;
            room.set_next_timer(number, &mut self.timers);
        }
    }

    /// Sends the scheduled messages that are due.
    fn send_due_messages(&mut self, host: &mut dyn Host) {
        let now = read_clock();
        while let Some((due, number)) = self.timers.pop_expired(now) {
            let room = self.rooms.get_mut(&number).expect("no room is removed");
            let request = Header {
                kind: if self.schedule.is_periodic { Kind::Tick } else { Kind::Broadcast },
                len: draw_message_len(&mut Random::new(due, Domain::Peers, &[])),
                room: number,
                connection: 0,
                sequence: 0,
                due: due - mem::take(&mut room.input_lateness),
            };
            room.send_to_members(request, &mut self.buffer, host);
            room.set_next_timer(number, &mut self.timers);
        }
    }

    /// Returns the time until the next scheduled message.
    fn get_timeout(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.timers.peek_timer()?.0.saturating_sub(read_clock())))
    }
}

impl StreamHandler for Responder {
    fn handle_data(&mut self, host: &mut dyn Host, stream: StreamId, data: &[u8]) {
        if let Err(error) = self.answer_messages(stream, data, host) {
            self.failure.get_or_insert(error);
        }
    }

    fn handle_finish(&mut self, host: &mut dyn Host, stream: StreamId) {
        host.finish_stream(stream);
    }

    fn handle_close(&mut self, _: &mut dyn Host, stream: StreamId, _: CloseReason) {
        if let Some((_, room)) = self.members.remove(&stream).and_then(|member| member.identity)
            && let Some(room) = self.rooms.get_mut(&room)
            && let Some(index) = room.streams.iter().position(|&member| member == stream)
        {
            room.streams.swap_remove(index);
            room.connections.swap_remove(index);
        }
    }
}

impl Room {
    fn set_next_timer(&mut self, number: u16, timers: &mut TimerQueue<u16>) {
        let due = self.due_times.as_mut().and_then(Iterator::next).unwrap_or(NEVER);
        self.deadline = NEVER;
        timers.set_deadline(number, &mut self.deadline, due);
    }

    fn send_to_members(&mut self, request: Header, buffer: &mut Vec<u8>, host: &mut dyn Host) {
        let header =
            Header { connection: 0, sequence: take_sequence(&mut self.next_sequence), ..request };
        if header.kind == Kind::Broadcast {
            buffer.clear();
            header.encode_message(buffer);
            return host.broadcast_data(&self.streams, buffer);
        }
        for (&stream, &connection) in self.streams.iter().zip(&self.connections) {
            buffer.clear();
            Header { connection, ..header }.encode_message(buffer);
            host.send_data(stream, buffer);
        }
    }
}
