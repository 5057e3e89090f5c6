//! A safe interface to the submission and completion queues of one io_uring instance.
#![allow(unsafe_code)]

use std::{
    io::{self, IoSlice},
    ops::Range,
    os::fd::RawFd,
    time::Duration,
};

use io_uring::{
    EnterFlags, IoUring, cqueue, opcode, squeue,
    types::{CancelBuilder, Fd, SubmitArgs, Timespec},
};

use super::buffers::{BufferPool, Chunk, GROUP_ID};

const SUBMISSION_COUNT: u32 = 256;
const COMPLETION_COUNT: u32 = 4096;
/// Larger batches save no more time, and delay their first packet.
const MAX_SEND_COUNT: usize = 64;
const SEND_BUFFER_LEN: usize = 32 << 10;

// The high half of a request's user data. The low half is an index.
const RECEIVE: u64 = 0;
const SEND: u64 = 1 << 32;
const POLL: u64 = 2 << 32;
const CANCEL: u64 = 3 << 32;

pub(super) struct Queues {
    /// Declared first, so that it is closed before the memory of its requests is freed.
    uring: IoUring,
    pub(super) buffers: BufferPool,
    /// The data of `sends`. It never grows beyond its first allocation.
    send_buffer: Vec<u8>,
    /// The socket index and the data of each send since `pending_send_count` was last zero.
    sends: Vec<(usize, Range<usize>)>,
    pending_send_count: usize,
}

/// Errors are `errno` values.
pub(super) enum Completion<'a> {
    Receive { index: usize, chunk: Option<Chunk>, error: Option<i32>, is_last: bool },
    Send { index: usize, unsent_data: &'a [u8], error: Option<i32> },
    Poll,
    Cancel,
}

impl Queues {
    /// Only the calling thread may use the result.
    pub(super) fn new() -> io::Result<Self> {
        // With deferred task work, the kernel reads sockets only during this thread's calls.
        let uring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .setup_submit_all()
            .setup_cqsize(COMPLETION_COUNT)
            .build(SUBMISSION_COUNT)?;
        // A seccomp filter may permit the setup and nothing else.
        uring.submit()?;
        // SAFETY: receives run only within calls on `uring`, which is dropped first.
        let buffers = unsafe { BufferPool::new(&uring) }?;
        let send_buffer = Vec::with_capacity(SEND_BUFFER_LEN);
        Ok(Self { uring, buffers, send_buffer, sends: Vec::new(), pending_send_count: 0 })
    }

    /// Receives from `socket` until a completion has `is_last`.
    pub(super) fn queue_receive(&mut self, index: usize, socket: RawFd) {
        let entry = opcode::RecvMulti::new(Fd(socket), GROUP_ID).build();
        self.push_entry(entry.user_data(RECEIVE | index as u64));
    }

    pub(super) fn cancel_receive(&mut self, index: usize) {
        self.push_entry(opcode::AsyncCancel::new(RECEIVE | index as u64).build().user_data(CANCEL));
    }

    pub(super) fn cancel_all_requests(&mut self) {
        self.push_entry(opcode::AsyncCancel2::new(CancelBuilder::any()).build().user_data(CANCEL));
    }

    /// Completes once, when `descriptor` is readable.
    pub(super) fn queue_poll(&mut self, descriptor: RawFd) {
        let entry = opcode::PollAdd::new(Fd(descriptor), libc::POLLIN as u32).build();
        self.push_entry(entry.user_data(POLL));
    }

    pub(super) fn has_pending_sends(&self) -> bool {
        self.pending_send_count > 0
    }

    /// Copies `slices`, unless the batch is full. The send never waits for
    /// space in the socket.
    pub(super) fn try_queue_send(
        &mut self,
        index: usize,
        socket: RawFd,
        slices: &[IoSlice],
    ) -> bool {
        if !self.has_pending_sends() {
            self.sends.clear();
            self.send_buffer.clear();
        }
        let start = self.send_buffer.len();
        let end = start + slices.iter().map(|slice| slice.len()).sum::<usize>();
        if self.sends.len() == MAX_SEND_COUNT || end > SEND_BUFFER_LEN {
            return false;
        }
        slices.iter().for_each(|slice| self.send_buffer.extend_from_slice(slice));
        let address = self.send_buffer.as_ptr().wrapping_add(start);
        let entry = opcode::Send::new(Fd(socket), address, (end - start) as u32)
            .flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
        self.push_entry(entry.build().user_data(SEND | self.sends.len() as u64));
        self.sends.push((index, start..end));
        self.pending_send_count += 1;
        true
    }

    pub(super) fn submit_requests(&mut self) {
        check_enter_result(self.uring.submit());
    }

    /// Submits, runs some of the due receives, and waits up to `timeout` for one completion.
    pub(super) fn run_requests(&mut self, timeout: Duration) {
        let mut flags = EnterFlags::GETEVENTS | EnterFlags::EXT_ARG;
        flags.set(EnterFlags::NO_IOWAIT, self.uring.params().is_feature_no_iowait());
        let (request_count, min_count) = (self.uring.submission().len(), !timeout.is_zero());
        let timeout = Timespec::from(timeout);
        let (submitter, arguments) = (self.uring.submitter(), SubmitArgs::new().timespec(&timeout));
        // SAFETY: `arguments` is the structure that `EXT_ARG` announces.
        check_enter_result(unsafe {
            submitter.enter(request_count as u32, min_count.into(), flags.bits(), Some(&arguments))
        });
    }

    /// Returns `None` only if the kernel holds no further completion either.
    #[inline]
    pub(super) fn pop_completion(&mut self) -> Option<Completion<'_>> {
        while self.uring.completion().is_empty() && self.uring.submission().cq_overflow() {
            self.run_requests(Duration::ZERO);
        }
        let entry = self.uring.completion().next()?;
        let (index, byte_count) = (entry.user_data() as u32 as usize, entry.result().max(0));
        let error = (entry.result() < 0).then_some(-entry.result());
        Some(match entry.user_data() - index as u64 {
            RECEIVE => Completion::Receive {
                index,
                // SAFETY: both values are from this completion.
                chunk: cqueue::buffer_select(entry.flags())
                    .map(|id| unsafe { self.buffers.take_chunk(id, byte_count as u16) }),
                error: error.filter(|&code| {
                    !matches!(code, libc::ENOBUFS | libc::ECANCELED | libc::EAGAIN)
                }),
                is_last: !cqueue::more(entry.flags()),
            },
            SEND => {
                self.pending_send_count -= 1;
                let (index, range) = self.sends[index].clone();
                let unsent_data = &self.send_buffer[range][byte_count as usize..];
                let error = error.filter(|&code| code != libc::EAGAIN);
                Completion::Send { index, unsent_data, error }
            }
            POLL => Completion::Poll,
            _ => Completion::Cancel,
        })
    }

    fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: a request refers only to `buffers` or `send_buffer`. Both outlive `uring`, and
        // the latter is neither cleared nor reallocated while a send is pending.
        while unsafe { self.uring.submission().push(&entry) }.is_err() {
            self.submit_requests();
        }
    }
}

/// Callers repeat the call until its effect shows, so a transient error needs no handling.
fn check_enter_result(result: io::Result<usize>) {
    use libc::{EAGAIN, EBUSY, EINTR, ENOMEM, ETIME};
    if let Err(error) = result {
        let is_transient =
            matches!(error.raw_os_error(), Some(EAGAIN | EBUSY | EINTR | ENOMEM | ETIME));
        assert!(is_transient, "io_uring_enter failed: {error}");
    }
}
