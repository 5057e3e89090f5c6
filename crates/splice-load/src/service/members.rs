//! The test service's connections, and the mapping from SDK identifiers to them.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slab::Slab;
use smallvec::{SmallVec, smallvec};
use splice_sdk::{ConnectionId, StreamId};

use super::Host;
use crate::session::{Output, OwnStreamInput, Session};
use crate::time::{Micros, NEVER};

/// Stands for a long-lived stream whose hello has not arrived. The SDK's identifiers start at 1.
const MISSING_STREAM: StreamId = StreamId(0);

/// A client that has sent a hello.
#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    pub session: Session,
    pub handles: Handles,
    pub last_input: Micros,
    pub timer_deadline: Micros,
}

/// The SDK's identifiers of one client.
#[derive(Debug, Serialize, Deserialize)]
pub struct Handles {
    /// By stream index.
    pub streams: SmallVec<[StreamId; 1]>,
    pub connection: Option<ConnectionId>,
}

impl Handles {
    pub fn has_all_streams(&self) -> bool {
        !self.streams.contains(&MISSING_STREAM)
    }

    pub fn create_output<'a>(&'a self, host: &'a mut dyn Host) -> impl Output {
        HostOutput { handles: self, host }
    }

    /// Aborts the client's connection.
    pub fn reset_connection(&self, host: &mut dyn Host) {
        match self.connection {
            Some(connection) => host.close_connection(connection, 1),
            None => host.reset_stream(self.streams[0]),
        }
    }
}

/// What an open stream carries.
#[derive(Debug, Serialize, Deserialize)]
pub enum StreamRole {
    /// The start of a hello.
    Unidentified(Vec<u8>),
    LongLived {
        member: usize,
        index: usize,
    },
    OneWay {
        connection: ConnectionId,
        input: Box<OwnStreamInput>,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MemberTable {
    pub members: Slab<Member>,
    pub streams: FxHashMap<StreamId, StreamRole>,
    pub connections: FxHashMap<ConnectionId, usize>,
}

impl MemberTable {
    /// Adds a member without streams, and returns its key.
    pub fn insert_member(
        &mut self,
        session: Session,
        connection: Option<ConnectionId>,
        now: Micros,
    ) -> usize {
        let streams = smallvec![MISSING_STREAM; session.get_stream_count()];
        let handles = Handles { streams, connection };
        let member = Member { session, handles, last_input: now, timer_deadline: NEVER };
        let key = self.members.insert(member);
        self.connections.extend(connection.map(|connection| (connection, key)));
        key
    }

    /// Makes `stream` long-lived stream `index` of `member`. Returns whether that index was vacant.
    pub fn attach_stream(&mut self, member: usize, index: usize, stream: StreamId) -> bool {
        let Some(entry @ &mut MISSING_STREAM) = self.members[member].handles.streams.get_mut(index)
        else {
            return false;
        };
        *entry = stream;
        self.streams.insert(stream, StreamRole::LongLived { member, index });
        true
    }

    pub fn remove_member(&mut self, key: usize) -> Member {
        let member = self.members.remove(key);
        for stream in &member.handles.streams {
            self.streams.remove(stream);
        }
        if let Some(connection) = member.handles.connection {
            self.connections.remove(&connection);
        }
        member
    }
}

struct HostOutput<'a> {
    handles: &'a Handles,
    host: &'a mut dyn Host,
}

impl Output for HostOutput<'_> {
    fn write_stream(&mut self, stream_index: usize, data: &[u8]) {
        self.host.send_data(self.handles.streams[stream_index], data);
    }

    fn finish_stream(&mut self, stream_index: usize) {
        self.host.finish_stream(self.handles.streams[stream_index]);
    }

    fn send_own_stream(&mut self, data: &[u8]) {
        if let Some(connection) = self.handles.connection {
            self.host.send_own_stream(connection, data);
        }
    }

    fn send_datagram(&mut self, data: &[u8]) {
        if let Some(connection) = self.handles.connection {
            self.host.send_datagram(connection, data);
        }
    }
}
