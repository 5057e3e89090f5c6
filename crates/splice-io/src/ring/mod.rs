//! Reads and writes of small messages through io_uring, without a system call for each.
//!
//! Every socket starts on epoll. One that exchanges small messages without back pressure changes to
//! a multishot receive and batched sends. Anything else returns it to epoll: bulk data, unread
//! input, a full socket, an end or an error. See `journal/io-uring.md`.

mod buffers;
mod queues;
mod table;

use std::{
    io::{self, IoSlice},
    mem,
    os::fd::RawFd,
    sync::Arc,
    time::Duration,
};

use mio::{Registry, Token};
use parking_lot::Mutex;
use table::{Mode, SocketTable};

use crate::prefetch::prefetch_value;

/// A longer read or write gains nothing from the ring, which copies it once more.
const MAX_MESSAGE_LEN: usize = 2048;
/// A socket changes to the ring after this many consecutive short reads and writes.
const MIN_MESSAGE_COUNT: u8 = 4;

/// A handle of one [`Poller`](crate::Poller)'s io_uring instance. It and the streams that are
/// attached to it may be used only on the poller's thread.
#[derive(Clone)]
pub struct Ring(Arc<Mutex<SocketTable>>);

/// One socket's membership in a [`Ring`]. It must be dropped before the socket is closed.
pub(crate) struct RingSocket {
    ring: Ring,
    index: u32,
    /// Consecutive short reads and writes by system calls.
    message_count: u8,
}

/// The result of [`RingSocket::take_input`].
pub(crate) struct RingInput {
    pub(crate) read_len: usize,
    /// Further input will be announced by a new event.
    pub(crate) is_drained: bool,
}

impl Ring {
    pub(crate) fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self(Arc::new(Mutex::new(SocketTable::new(registry)?))))
    }

    /// Passes all queued writes to the kernel.
    pub fn submit_writes(&self) {
        self.0.lock().complete_all_sends();
    }

    /// Ends all requests, so that no socket is read until the poller waits again. Before many
    /// streams are exported or dropped, this is faster than letting each end its own.
    pub fn quiesce_sockets(&self) {
        self.0.lock().stop_all_sockets();
    }

    /// Returns the number of sockets that the ring is reading.
    pub fn count_active_sockets(&self) -> usize {
        self.0.lock().receive_count()
    }

    pub(crate) fn wait_for_input(&self, timeout: Duration, tokens: &mut Vec<Token>) -> bool {
        self.0.lock().wait_for_input(timeout, tokens)
    }
}

impl RingSocket {
    pub(crate) fn new(ring: &Ring, socket: RawFd, token: Token) -> Self {
        let index = ring.0.lock().add_socket(socket, token) as u32;
        Self { ring: ring.clone(), index, message_count: 0 }
    }

    /// Counts a system call that transferred `byte_count` bytes. `can_start` says that the socket
    /// waits for no epoll event but that of new input.
    pub(crate) fn record_system_call(&mut self, byte_count: usize, can_start: bool) {
        let is_message = can_start && byte_count <= MAX_MESSAGE_LEN;
        self.message_count = if is_message { self.message_count + 1 } else { 0 };
        if self.message_count == MIN_MESSAGE_COUNT {
            self.message_count = 0;
            self.access_table(|table, index| {
                let slot = &table.slots[index];
                if slot.mode == Mode::Epoll
                    && slot.input.is_empty()
                    && slot.unsent_output.is_empty()
                    && slot.error.is_none()
                {
                    table.start_socket(index);
                }
            });
        }
    }

    /// Moves received input to `buffer`. If there is none, the caller may read the socket itself.
    #[inline]
    pub(crate) fn take_input(&self, buffer: &mut [u8]) -> RingInput {
        self.access_table(|table, index| {
            if table.slots[index].input.is_empty() {
                // A full submission queue may have started a receive since the last wait.
                table.handle_completions();
            }
            let read_len = table.take_input(index, buffer);
            let slot = &table.slots[index];
            RingInput { read_len, is_drained: slot.input.is_empty() && slot.mode == Mode::Ring }
        })
    }

    /// Returns the length that it queued, or `None` if the caller must write the socket itself. It
    /// returns 0 if an earlier send has left a remainder.
    #[inline]
    pub(crate) fn queue_send(&self, slices: &[IoSlice], total_len: usize) -> Option<usize> {
        self.access_table(|table, index| {
            table.complete_send(index);
            let slot = &table.slots[index];
            if !slot.unsent_output.is_empty() {
                return Some(0);
            }
            (slot.mode == Mode::Ring && total_len <= MAX_MESSAGE_LEN).then(|| {
                table.queue_send(index, slices, total_len as u16);
                total_len
            })
        })
    }

    /// Returns what the socket did not accept of a completed send.
    #[inline]
    pub(crate) fn take_unsent_output(&self) -> io::Result<Box<[u8]>> {
        self.access_table(|table, index| match &mut table.slots[index] {
            table::Slot { error: Some(code), .. } => Err(io::Error::from_raw_os_error(*code)),
            slot => Ok(mem::take(&mut slot.unsent_output)),
        })
    }

    #[inline]
    pub(crate) fn prefetch_slot(&self) {
        self.access_table(|table, index| prefetch_value(&table.slots[index]));
    }

    pub(crate) fn check_error(&self) -> io::Result<()> {
        let code = self.access_table(|table, index| table.slots[index].error);
        code.map_or(Ok(()), |code| Err(io::Error::from_raw_os_error(code)))
    }

    pub(crate) fn has_input(&self) -> bool {
        self.access_table(|table, index| {
            table.handle_completions();
            !table.slots[index].input.is_empty()
        })
    }

    pub(crate) fn get_unsent_len(&self) -> usize {
        self.access_table(|table, index| {
            let slot = &table.slots[index];
            usize::from(slot.pending_send_len) + slot.unsent_output.len()
        })
    }

    /// Ends the socket's requests, and returns it to epoll.
    pub(crate) fn stop_requests(&self) {
        self.access_table(SocketTable::stop_socket);
    }

    /// Returns copies of the unread input and of the unsent output, after ending the requests.
    pub(crate) fn copy_buffers(&self) -> [Vec<u8>; 2] {
        self.access_table(|table, index| {
            table.stop_socket(index);
            let (slot, pool) = (&table.slots[index], &table.queues.buffers);
            let input = slot.input.iter().flat_map(|chunk| pool.get_unread_bytes(chunk));
            [input.copied().collect(), slot.unsent_output.to_vec()]
        })
    }

    #[inline]
    fn access_table<T>(&self, operation: impl FnOnce(&mut SocketTable, usize) -> T) -> T {
        operation(&mut self.ring.0.lock(), self.index as usize)
    }
}

impl Drop for RingSocket {
    fn drop(&mut self) {
        self.access_table(SocketTable::remove_socket);
    }
}
