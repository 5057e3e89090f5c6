//! A service answers each queued `Ping` before a `Snapshot`, although the events before it remain.
//! After a checkpoint, the sidecar charges those events again, and repeats the `Ping`.

use std::mem;

use rustc_hash::FxHashSet;
use splice_sdk::Context;

use super::{
    Bridge,
    frame::{Event, Frame},
};

impl Bridge {
    /// Call it once the SDK has taken its checkpoint, in which no stream may be held.
    pub(super) fn repeat_early_pings(&mut self, context: &mut Context) {
        let events = mem::take(&mut self.unhandled_events);
        let mut streams = self.quotas.record_moved_input(context, &events);
        let (mut rest, mut busy_ids) = (&events[..], FxHashSet::default());
        while let Ok(Some(frame)) = Frame::decode(&mut rest) {
            busy_ids.insert(frame.id);
        }
        for stream in mem::take(&mut self.early_pongs) {
            if busy_ids.contains(&stream.0) {
                streams.push(stream);
            } else {
                self.closed_streams.handle_stream_pong(context, stream);
            }
        }
        for stream in streams {
            self.channel.push_event(Event::Ping, stream.0, &[]);
        }
    }
}
