//! The test service's connections, and the mapping from SDK identifiers to them.

use std::ops::{Index, IndexMut, Range};

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use splice_sdk::{ConnectionId, StreamId};

use super::Host;
use crate::{
    session::{Output, Session},
    time::{Micros, NEVER},
    transport::Tag,
};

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

    /// Returns whether the client uses UDP, and if so sends it `data` with `tag`.
    fn send_to_flow(&self, host: &mut dyn Host, tag: Tag, data: &[u8]) -> bool {
        let flow = self.connection.filter(|connection| connection.0 == self.streams[0].0);
        flow.inspect(|&flow| host.send_datagram(flow, &tag.encode_datagram(data))).is_some()
    }

    /// Aborts the client's connection.
    pub fn reset_connection(&self, host: &mut dyn Host) {
        self.send_to_flow(host, Tag::Close, &[]);
        match self.connection {
            Some(connection) => host.close_connection(connection, 1),
            None => host.reset_stream(self.streams[0]),
        }
    }
}

/// The members by key, with indexes that are derived from them. It records the key of each member
/// that may have changed, so that a move can copy the others ahead.
#[derive(Debug, Default)]
pub struct MemberTable {
    pub vacant_keys: Vec<usize>,
    /// With repetitions. The owner drains it in each turn.
    pub changed_keys: Vec<usize>,
    members: Vec<Option<Member>>,
    /// The member's key and the stream's index.
    by_stream: FxHashMap<StreamId, (usize, usize)>,
    by_connection: FxHashMap<ConnectionId, usize>,
    by_room: FxHashMap<u32, IndexSet<usize, FxBuildHasher>>,
}

impl MemberTable {
    pub fn get_member_count(&self) -> usize {
        self.members.len() - self.vacant_keys.len()
    }

    /// Returns all keys, vacant ones included.
    pub fn list_keys(&self) -> Range<usize> {
        0..self.members.len()
    }

    pub fn list_streams(&self) -> impl Iterator<Item = &StreamId> {
        self.by_stream.keys()
    }

    pub fn get_member(&self, key: usize) -> Option<&Member> {
        self.members.get(key)?.as_ref()
    }

    /// Returns the member's key and the index of a long-lived stream.
    pub fn find_stream(&self, stream: StreamId) -> Option<(usize, usize)> {
        self.by_stream.get(&stream).copied()
    }

    pub fn find_connection(&self, connection: ConnectionId) -> Option<usize> {
        self.by_connection.get(&connection).copied()
    }

    /// Calls `visit` with each member of `room` and its key.
    pub fn visit_room(&mut self, room: u32, mut visit: impl FnMut(usize, &mut Member)) {
        for &key in self.by_room.get(&room).into_iter().flatten() {
            self.changed_keys.push(key);
            visit(key, self.members[key].as_mut().expect("indexes name only occupied keys"));
        }
    }

    /// Adds a member without streams, and returns its key.
    pub fn insert_member(
        &mut self,
        session: Session,
        connection: Option<ConnectionId>,
        now: Micros,
    ) -> usize {
        let streams = smallvec![MISSING_STREAM; session.get_stream_count()];
        let handles = Handles { streams, connection };
        let key = self.vacant_keys.pop().unwrap_or(self.members.len());
        self.replace_member(
            key,
            Some(Member { session, handles, last_input: now, timer_deadline: NEVER }),
        );
        key
    }

    /// Makes `stream` long-lived stream `index` of member `key`. Returns whether that index was vacant.
    pub fn attach_stream(&mut self, key: usize, index: usize, stream: StreamId) -> bool {
        let Some(entry @ &mut MISSING_STREAM) = self[key].handles.streams.get_mut(index) else {
            return false;
        };
        *entry = stream;
        self.by_stream.insert(stream, (key, index));
        true
    }

    pub fn remove_member(&mut self, key: usize) -> Member {
        self.vacant_keys.push(key);
        self.replace_member(key, None).expect("the key is occupied")
    }

    /// Stores `member` under `key`, updates the indexes, and returns the previous member.
    pub fn replace_member(&mut self, key: usize, member: Option<Member>) -> Option<Member> {
        self.members.resize_with(self.members.len().max(key + 1), || None);
        self.changed_keys.push(key);
        let previous = std::mem::replace(&mut self.members[key], member);
        if let Some(Member { session, handles, .. }) = &previous {
            handles.streams.iter().for_each(|stream| _ = self.by_stream.remove(stream));
            handles.connection.and_then(|connection| self.by_connection.remove(&connection));
            self.by_room.entry(session.client.room).or_default().swap_remove(&key);
        }
        if let Some(Member { session, handles, .. }) = &self.members[key] {
            let streams = handles.streams.iter().enumerate();
            self.by_stream.extend(streams.map(|(index, &stream)| (stream, (key, index))));
            self.by_stream.remove(&MISSING_STREAM);
            self.by_connection.extend(handles.connection.map(|connection| (connection, key)));
            self.by_room.entry(session.client.room).or_default().insert(key);
        }
        previous
    }
}

impl Index<usize> for MemberTable {
    type Output = Member;

    fn index(&self, key: usize) -> &Member {
        self.get_member(key).expect("the key is occupied")
    }
}

impl IndexMut<usize> for MemberTable {
    fn index_mut(&mut self, key: usize) -> &mut Member {
        self.changed_keys.push(key);
        self.members[key].as_mut().expect("the key is occupied")
    }
}

struct HostOutput<'a> {
    handles: &'a Handles,
    host: &'a mut dyn Host,
}

impl Output for HostOutput<'_> {
    fn write_stream(&mut self, stream_index: usize, data: &[u8]) {
        if !self.handles.send_to_flow(self.host, Tag::StreamData, data) {
            self.host.send_data(self.handles.streams[stream_index], data);
        }
    }

    fn finish_stream(&mut self, stream_index: usize) {
        if !self.handles.send_to_flow(self.host, Tag::StreamEnd, &[]) {
            self.host.finish_stream(self.handles.streams[stream_index]);
        }
    }

    fn send_own_stream(&mut self, data: &[u8]) {
        if let Some(connection) = self.handles.connection {
            self.host.send_own_stream(connection, data);
        }
    }

    fn send_datagram(&mut self, data: &[u8]) {
        if let Some(connection) = self.handles.connection
            && !self.handles.send_to_flow(self.host, Tag::Datagram, data)
        {
            self.host.send_datagram(connection, data);
        }
    }
}
