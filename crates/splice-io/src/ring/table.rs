//! The sockets of one ring, and their changes between epoll and the ring.

use std::{
    io::{self, IoSlice},
    mem,
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use slab::Slab;
use smallvec::SmallVec;

use super::{
    buffers::{BUFFER_COUNT, Chunk},
    queues::{Completion, Queues},
};

/// A socket with this many unread buffers returns to epoll, so that TCP flow control applies.
const MAX_CHUNK_COUNT: usize = 8;
/// Since Linux 6.13, one call runs at most 20 receives. After nearly that many, more may be due.
const FULL_RUN_COUNT: usize = 16;
const MAX_COMPLETIONS_PER_WAIT: usize = 1024;

pub(super) struct SocketTable {
    pub(super) queues: Queues,
    pub(super) slots: Slab<Slot>,
    registry: Registry,
    /// Of sockets whose `input` was empty before.
    readable_tokens: Vec<Token>,
    /// Includes every socket in [`Mode::Stopped`].
    stopped_indexes: Vec<usize>,
    /// Sockets in [`Mode::Ring`] or [`Mode::Stopping`].
    receive_count: usize,
    is_epoll_watched: bool,
    is_epoll_readable: bool,
}

pub(super) struct Slot {
    socket: RawFd,
    token: Token,
    pub(super) mode: Mode,
    /// It precedes the input that the socket still has.
    pub(super) input: SmallVec<[Chunk; 2]>,
    /// The length of the one send that may be pending. A second could overtake its remainder.
    pub(super) pending_send_len: u16,
    /// What the socket did not accept of a send.
    pub(super) unsent_output: Box<[u8]>,
    /// The `errno` of a request. The kernel does not report it again.
    pub(super) error: Option<i32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    Epoll,
    /// A receive is active, and epoll reports only errors, hangups and urgent data.
    Ring,
    /// The receive is being cancelled.
    Stopping,
    /// The receive has ended, and the next wait restores the epoll interest.
    Stopped,
}

impl SocketTable {
    pub(super) fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            queues: Queues::new()?,
            slots: Slab::new(),
            registry: registry.try_clone()?,
            readable_tokens: Vec::new(),
            stopped_indexes: Vec::new(),
            receive_count: 0,
            is_epoll_watched: false,
            is_epoll_readable: false,
        })
    }

    pub(super) fn receive_count(&self) -> usize {
        self.receive_count
    }

    pub(super) fn add_socket(&mut self, socket: RawFd, token: Token) -> usize {
        let (mode, (input, pending_send_len, unsent_output, error)) = (Mode::Epoll, <_>::default());
        self.slots.insert(Slot {
            socket,
            token,
            mode,
            input,
            pending_send_len,
            unsent_output,
            error,
        })
    }

    /// Afterwards no request refers to the socket, so closing it takes effect at once.
    pub(super) fn remove_socket(&mut self, index: usize) {
        self.stop_socket(index);
        for chunk in self.slots.remove(index).input {
            self.queues.buffers.release_chunk(chunk);
        }
    }

    /// Changes a socket from epoll to the ring, unless buffers are scarce.
    pub(super) fn start_socket(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        // The socket stays in epoll, because a receive can miss a reset that arrives with data.
        if self.queues.buffers.free_count() > BUFFER_COUNT / 2
            && self
                .registry
                .reregister(&mut SourceFd(&slot.socket), slot.token, Interest::PRIORITY)
                .is_ok()
        {
            self.queues.queue_receive(index, slot.socket);
            slot.mode = Mode::Ring;
            self.receive_count += 1;
        }
    }

    /// Completes or cancels the requests of one socket.
    pub(super) fn stop_socket(&mut self, index: usize) {
        self.complete_send(index);
        self.cancel_receive(index);
        while self.slots[index].mode == Mode::Stopping {
            if self.run_requests(Duration::ZERO) == 0 {
                // A cancellation misses a receive that the kernel has not started yet.
                self.queues.cancel_receive(index);
            }
        }
    }

    pub(super) fn stop_all_sockets(&mut self) {
        self.complete_all_sends();
        while self.receive_count > 0 {
            self.queues.cancel_all_requests();
            while self.run_requests(Duration::ZERO) > 0 {}
        }
    }

    /// Queues a send on a socket that has none pending.
    #[inline]
    pub(super) fn queue_send(&mut self, index: usize, slices: &[IoSlice], total_len: u16) {
        while !self.queues.try_queue_send(index, self.slots[index].socket, slices) {
            self.complete_all_sends();
        }
        self.slots[index].pending_send_len = total_len;
    }

    #[inline]
    pub(super) fn complete_send(&mut self, index: usize) {
        if self.slots[index].pending_send_len > 0 {
            self.complete_all_sends();
        }
    }

    pub(super) fn complete_all_sends(&mut self) {
        while self.queues.has_pending_sends() {
            self.queues.submit_requests();
            self.handle_completions();
        }
    }

    /// Moves received input to `buffer`, and returns its length.
    #[inline]
    pub(super) fn take_input(&mut self, index: usize, buffer: &mut [u8]) -> usize {
        let (input, pool, mut offset) = (&mut self.slots[index].input, &mut self.queues.buffers, 0);
        while let Some(chunk) = input.first_mut().filter(|_| offset < buffer.len()) {
            let bytes = pool.get_unread_bytes(chunk);
            let part_len = bytes.len().min(buffer.len() - offset);
            buffer[offset..][..part_len].copy_from_slice(&bytes[..part_len]);
            offset += part_len;
            chunk.unread_range.start += part_len as u16;
            if chunk.unread_range.is_empty() {
                pool.release_chunk(input.remove(0));
            }
        }
        offset
    }

    /// Waits up to `timeout` for input, and appends the tokens of its sockets to `tokens`. Returns
    /// whether epoll may have events.
    pub(super) fn wait_for_input(&mut self, timeout: Duration, tokens: &mut Vec<Token>) -> bool {
        self.restore_epoll_interests();
        if !mem::replace(&mut self.is_epoll_watched, true) {
            self.queues.queue_poll(self.registry.as_raw_fd());
        }
        let has_events = self.is_epoll_readable || !self.readable_tokens.is_empty();
        let mut run_count = self.run_requests(if has_events { Duration::ZERO } else { timeout });
        let mut total_count = run_count;
        while run_count >= FULL_RUN_COUNT && total_count < MAX_COMPLETIONS_PER_WAIT {
            run_count = self.run_requests(Duration::ZERO);
            total_count += run_count;
        }
        self.restore_epoll_interests();
        tokens.append(&mut self.readable_tokens);
        mem::take(&mut self.is_epoll_readable)
    }

    /// Each change makes epoll report the socket's present readiness.
    fn restore_epoll_interests(&mut self) {
        let interest = Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY;
        while let Some(index) = self.stopped_indexes.pop() {
            let Some(slot @ Slot { mode: Mode::Stopped, .. }) = self.slots.get_mut(index) else {
                continue;
            };
            (slot.mode, self.is_epoll_readable) = (Mode::Epoll, true);
            let result =
                self.registry.reregister(&mut SourceFd(&slot.socket), slot.token, interest);
            if let Err(error) = result {
                slot.error = slot.error.or(error.raw_os_error());
                self.readable_tokens.push(slot.token);
            }
        }
    }

    fn cancel_receive(&mut self, index: usize) {
        if self.slots[index].mode == Mode::Ring {
            self.slots[index].mode = Mode::Stopping;
            self.queues.cancel_receive(index);
        }
    }

    fn run_requests(&mut self, timeout: Duration) -> usize {
        self.queues.run_requests(timeout);
        self.handle_completions()
    }

    /// Returns their count. A direct read of a socket is in order only after this call.
    pub(super) fn handle_completions(&mut self) -> usize {
        let mut completion_count = 0;
        while let Some(completion) = self.queues.pop_completion() {
            completion_count += 1;
            match completion {
                Completion::Receive { index, chunk, error, is_last } => {
                    self.handle_receive(index, chunk, error, is_last)
                }
                Completion::Send { index, unsent_data, error } => {
                    let slot = &mut self.slots[index];
                    slot.pending_send_len = 0;
                    if !unsent_data.is_empty() {
                        (slot.unsent_output, slot.error) =
                            (unsent_data.into(), slot.error.or(error));
                        self.cancel_receive(index);
                    }
                }
                Completion::Poll => (self.is_epoll_watched, self.is_epoll_readable) = (false, true),
                Completion::Cancel => {}
            }
        }
        completion_count
    }

    fn handle_receive(
        &mut self,
        index: usize,
        chunk: Option<Chunk>,
        error: Option<i32>,
        is_last: bool,
    ) {
        let slot = &mut self.slots[index];
        if let Some(chunk) = chunk {
            if slot.input.is_empty() {
                self.readable_tokens.push(slot.token);
            }
            slot.input.push(chunk);
        }
        if is_last {
            (slot.mode, slot.error) = (Mode::Stopped, slot.error.or(error));
            self.stopped_indexes.push(index);
            self.receive_count -= 1;
        } else if slot.input.len() >= MAX_CHUNK_COUNT {
            self.cancel_receive(index);
        }
    }
}
