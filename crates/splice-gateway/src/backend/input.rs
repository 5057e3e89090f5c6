//! Reads links and delivers their events.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    time::Duration,
};

use splice_io::Read;
use splice_proto::frame::MAX_MESSAGE_SIZE;

use super::{Backend, Frontend, link::Link};

/// The most that one link is read in one turn, so that a busy service cannot starve the others.
const READ_QUANTUM: usize = 256 << 10;
/// A turn starts no further link read once it holds this much input.
const TURN_INPUT_LIMIT: usize = 128 << 10;
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// The link input of one turn. Client legs write their payloads from it, without a copy.
pub(crate) struct LinkInput(Box<[u8]>);

impl LinkInput {
    pub(crate) fn new() -> Self {
        Self(vec![0; TURN_INPUT_LIMIT + MAX_MESSAGE_SIZE + READ_QUANTUM].into())
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Backend {
    /// Reads each ready link once. Payloads stay valid in `input` until the next call.
    pub(crate) fn read_links(&mut self, input: &mut LinkInput, frontend: &mut impl Frontend) {
        let mut used_len = 0;
        for _ in 0..self.links.read_queue.len() {
            let Some(index) = self.links.read_queue.pop_front_if(|_| used_len < TURN_INPUT_LIMIT)
            else {
                break;
            };
            let link = &mut self.links.table[index];
            link.is_queued = false;
            let (key, id) = (link.key, link.id);
            match read_link(link, &mut input.0, used_len) {
                Ok(None) => {}
                Ok(Some(range)) => {
                    used_len = range.end;
                    self.deliver_input(index, &input.0[range], frontend);
                }
                Err(error) => self.fail_link(key, id, "closed", &error),
            }
            self.mark_dirty(key);
            self.deliver_events(key, frontend);
            self.run_actions(key);
        }
    }

    fn deliver_input(&mut self, index: usize, mut input: &[u8], frontend: &mut impl Frontend) {
        let link = &mut self.links.table[index];
        let entry = &mut self.entries[link.key];
        let Some(follower) = &mut entry.follower else { return };
        self.statistics.received_bytes += (input.len() - link.partial_input.len()) as u64;
        while let Some(event) = follower.poll_input(link.id, &mut input, self.now) {
            let tunnel = follower.tunnel_mut().expect("only a tunnel yields events");
            frontend.handle_tunnel_event(link.key, event, tunnel);
        }
        link.partial_input = input.to_vec();
        if follower.holder().is_some_and(|holder| holder.epoch == link.placement.epoch) {
            entry.failure_count = 0;
            if let Some(start) = entry.stall_start.take() {
                self.shared.metrics.stall_seconds.observe((self.now - start).as_secs_f64());
            }
            if link.report_time.is_none_or(|time| self.now >= time + REPORT_INTERVAL) {
                link.report_time = Some(self.now);
                *entry.service.last_holder_input.lock() = Some(self.now);
            }
        }
        if link.stream.as_ref().is_some_and(splice_io::Stream::is_readable) {
            self.links.queue_link(index);
        }
    }
}

/// Places the link's incomplete message and its new input at `start`, and returns their range.
fn read_link(link: &mut Link, buffer: &mut [u8], start: usize) -> io::Result<Option<Range<usize>>> {
    let Some(stream) = &mut link.stream else { return Ok(None) };
    let read_start = start + link.partial_input.len();
    let end = match stream.read_into(&mut buffer[read_start..][..READ_QUANTUM])? {
        Read::Data(data) => read_start + data.len(),
        Read::Blocked => return Ok(None),
        Read::End => {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the instance closed the link"));
        }
    };
    buffer[start..read_start].copy_from_slice(&link.partial_input);
    Ok(Some(start..end))
}
