//! Waits for the events of one thread, with epoll and optionally io_uring.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use mio::{Events, Poll, Token};

use crate::Ring;

const EVENT_CAPACITY: usize = 1024;

/// A [`Poll`] that also reports the input that its [`Ring`] has received.
pub struct Poller {
    poll: Poll,
    ring: Option<Ring>,
    events: Events,
    readable_tokens: Vec<Token>,
}

impl Poller {
    pub fn new(poll: Poll) -> Self {
        let events = Events::with_capacity(EVENT_CAPACITY);
        Self { poll, ring: None, events, readable_tokens: Vec::new() }
    }

    /// Returns the ring for [`Stream::attach_ring`](crate::Stream::attach_ring), and binds the poller
    /// to the calling thread. It fails before Linux 6.1, and where io_uring is not permitted.
    pub fn enable_ring(&mut self) -> io::Result<Ring> {
        let ring = self.ring.take().map_or_else(|| Ring::new(self.poll.registry()), Ok)?;
        Ok(self.ring.insert(ring).clone())
    }

    /// Replaces [`Self::events`] and [`Self::readable_tokens`]. It may return early with neither.
    pub fn wait_for_events(&mut self, mut timeout: Duration) -> io::Result<()> {
        self.events.clear();
        self.readable_tokens.clear();
        if let Some(ring) = &self.ring {
            if !ring.wait_for_input(timeout, &mut self.readable_tokens) {
                return Ok(());
            }
            timeout = Duration::ZERO;
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    pub fn events(&self) -> &Events {
        &self.events
    }

    /// Returns the streams that need [`Stream::mark_readable`](crate::Stream::mark_readable).
    pub fn readable_tokens(&self) -> &[Token] {
        &self.readable_tokens
    }

    pub fn count_events(&self) -> usize {
        self.events.iter().count() + self.readable_tokens.len()
    }
}
