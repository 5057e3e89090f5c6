//! Rooms: sets of members that share broadcasts and each other's posts.

use serde::{Deserialize, Serialize};

use super::{
    Host,
    members::{Member, MemberTable},
};
use crate::{
    random::{Domain, Random},
    session::{Channel, Environment, Header, Kind, Schedule, Script, Sender},
    time::{Micros, NEVER},
};

#[derive(Debug, Serialize, Deserialize)]
pub struct Room {
    pub schedule: Schedule,
    pub timer_deadline: Micros,
    number: u32,
    key: u64,
    broadcast_count: u32,
    relay_count: u32,
}

/// A message to the members of a room.
pub struct SharedMessage {
    pub header: Header,
    /// `None` stands for the long-lived streams.
    pub channel: Option<Channel>,
    /// The member that posted the message, and does not get it back.
    pub author: Option<usize>,
}

impl Room {
    pub fn new(service: u16, number: u32, script: &Script, now: Micros) -> Self {
        let random = Random::new(script.seed, Domain::Room, &[service.into(), number.into()]);
        let mut schedule = Schedule::new(Sender::Room, random, 1.0);
        schedule.start(script, now);
        Self {
            number,
            schedule,
            timer_deadline: NEVER,
            key: script.get_room_key(service, number),
            broadcast_count: 0,
            relay_count: 0,
        }
    }

    /// Sends `message` as one broadcast where it can, and returns the members that needed a copy
    /// of their own. Their deadlines may have changed.
    pub fn send_message(
        &mut self,
        message: SharedMessage,
        members: &mut MemberTable,
        script: &Script,
        environment: &mut Environment,
        host: &mut dyn Host,
    ) -> Vec<usize> {
        let count = match message.header.kind {
            Kind::Broadcast => &mut self.broadcast_count,
            _ => &mut self.relay_count,
        };
        *count += 1;
        let header = Header { sequence: *count, ..message.header };
        let channel = message.channel.unwrap_or(Channel::Stream(header.sequence as usize));
        let tag = header.compute_tag(self.key);
        let mut streams = Vec::with_capacity(32);
        let mut copied_keys = Vec::new();
        members.visit_room(self.number, |key, Member { session, handles, .. }| {
            if !session.is_sending() || Some(key) == message.author {
                return;
            }
            if let Some(index) = session.join_broadcast(tag, channel, script) {
                streams.push(handles.streams[index]);
            } else {
                let mut output = handles.create_output(host);
                session.send_message(header, channel, script, environment, &mut output);
                copied_keys.push(key);
            }
        });
        if !streams.is_empty() {
            header.encode_message(tag, &mut environment.scratch);
            host.broadcast_data(&streams, &environment.scratch);
        }
        copied_keys
    }
}
