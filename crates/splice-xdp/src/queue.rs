//! The AF_XDP sockets of the interface's queues. The sockets of one queue share a UMEM, which is
//! the memory of its frames.
//!
//! A frame has one owner at a time. It is the kernel's from the fill or transmit ring until it
//! appears in a receive or completion ring.
#![allow(unsafe_code)]

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    sync::Arc,
};

use parking_lot::Mutex;
use s2n_quic_xdp::{
    if_xdp::{Address, UmemDescriptor, XdpFlags},
    ring::{Completion, Fill, Rx, Tx},
    socket::Fd,
    syscall,
    umem::{self, Umem},
};
use socket2::SockRef;

const FRAME_SIZE: u32 = 2048;
/// As many small packets as a UDP socket's buffer holds. They are divided among the queues.
const RECEIVE_FRAMES_PER_WORKER: u32 = 4096;
const MIN_RECEIVE_FRAME_COUNT: u32 = 1024;
const SEND_FRAME_COUNT: u32 = 1024;
/// Also the number of frames that the kernel sends in one system call.
const BATCH_LEN: u32 = 32;

/// One worker's socket on one queue.
pub(crate) struct Receiver {
    ring: Rx,
    fill_ring: Arc<Mutex<Fill>>,
    umem: Umem,
}

pub(crate) struct Sender {
    ring: Tx,
    completion_ring: Completion,
    free_frames: Vec<UmemDescriptor>,
    /// Frames queued since the last flush.
    batch_len: u32,
    umem: Umem,
}

/// A queue's sender, unless every worker has an earlier one, and one receiver for each worker.
type Queue = (Option<Sender>, Vec<Receiver>);

pub(crate) fn open_queues(
    queue_count: u32,
    interface_index: u32,
    worker_count: u32,
) -> io::Result<Vec<Queue>> {
    let frame_count = (RECEIVE_FRAMES_PER_WORKER * worker_count / queue_count)
        .max(MIN_RECEIVE_FRAME_COUNT)
        .next_power_of_two();
    (0..queue_count)
        .map(|index| open_queue(interface_index, index, worker_count, frame_count))
        .collect()
}

fn open_queue(
    interface_index: u32,
    queue_index: u32,
    worker_count: u32,
    receive_frame_count: u32,
) -> io::Result<Queue> {
    let has_sender = queue_index < worker_count;
    let frame_count = receive_frame_count + if has_sender { SEND_FRAME_COUNT } else { 0 };
    let umem = umem::Builder { frame_size: FRAME_SIZE, frame_count, ..Umem::builder() }.build()?;
    let first_socket = open_socket()?;
    first_socket.attach_umem(&umem)?;
    let (offsets, mut frames) = (syscall::offsets(&first_socket)?, umem.frames());
    // The kernel may publish a received frame before it releases that frame's slot of this ring.
    let mut fill_ring = Fill::new(first_socket.clone(), &offsets, 2 * receive_frame_count)?;
    fill_ring.init(frames.by_ref().take(receive_frame_count as usize));
    let fill_ring = Arc::new(Mutex::new(fill_ring));
    let sender = Sender {
        ring: Tx::new(first_socket.clone(), &offsets, SEND_FRAME_COUNT)?,
        completion_ring: Completion::new(first_socket.clone(), &offsets, SEND_FRAME_COUNT)?,
        free_frames: frames.collect(),
        batch_len: 0,
        umem: umem.clone(),
    };
    // Without a copy the driver receives all traffic into these frames, so a paused gateway would
    // cut the machine off.
    let (flags, ifindex) = (XdpFlags::COPY, interface_index);
    let mut address = Address { flags, ifindex, queue_id: queue_index, ..Address::default() };
    // A worker that falls behind leaves half of the frames to the others.
    let ring_len = (receive_frame_count / worker_count.min(2)).min(RECEIVE_FRAMES_PER_WORKER);
    let open_receiver = |worker_index| {
        let socket = if worker_index == 0 { first_socket.clone() } else { open_socket()? };
        let ring = Rx::new(socket.clone(), &offsets, ring_len)?;
        syscall::bind(&socket, &mut address)?;
        address.set_shared_umem(&first_socket);
        Ok(Receiver { ring, fill_ring: fill_ring.clone(), umem: umem.clone() })
    };
    let receivers = (0..worker_count).map(open_receiver).collect::<io::Result<_>>()?;
    Ok((has_sender.then_some(sender), receivers))
}

fn open_socket() -> io::Result<Fd> {
    let socket = Fd::open()?;
    // SAFETY: `socket` stays open while the descriptor is borrowed.
    let descriptor = unsafe { BorrowedFd::borrow_raw(socket.as_raw_fd()) };
    let options = SockRef::from(&descriptor);
    options.set_cloexec(true)?;
    options.set_send_buffer_size((SEND_FRAME_COUNT * FRAME_SIZE) as usize)?;
    Ok(socket)
}

impl Receiver {
    pub(crate) fn get_descriptor(&self) -> RawFd {
        self.ring.socket().as_raw_fd()
    }

    /// Passes one batch to `handle_frame`. Returns whether more frames may be queued.
    pub(crate) fn receive_frames(&mut self, mut handle_frame: impl FnMut(&[u8])) -> bool {
        let frame_count = self.ring.acquire(BATCH_LEN).min(BATCH_LEN);
        if frame_count == 0 {
            return false;
        }
        let (head, tail) = self.ring.data();
        let descriptors = head.iter().chain(&*tail).take(frame_count as usize);
        // SAFETY: the kernel has passed these frames to this receiver, and they are not refilled yet.
        let frames = descriptors.clone().map(|&descriptor| unsafe { self.umem.get(descriptor) });
        frames.for_each(&mut handle_frame);
        let mut fill_ring = self.fill_ring.lock();
        let free_count = fill_ring.acquire(frame_count);
        assert!(free_count >= frame_count, "the fill ring has two slots for every frame");
        let (head, tail) = fill_ring.data();
        // The kernel rounds an address down to its frame.
        head.iter_mut().chain(tail).zip(descriptors).for_each(|(slot, &it)| *slot = it.into());
        fill_ring.release(frame_count);
        self.ring.release(frame_count);
        frame_count == BATCH_LEN
    }
}

impl Sender {
    /// Queues the frame that `encode_frame` writes, which returns its length. Returns `false` if
    /// that fails or no frame is free.
    pub(crate) fn queue_frame(
        &mut self,
        encode_frame: impl FnOnce(&mut [u8]) -> Option<usize>,
    ) -> bool {
        if self.batch_len == BATCH_LEN || self.free_frames.is_empty() {
            self.flush_frames();
        }
        let Some(&frame) = self.free_frames.last().filter(|_| self.ring.acquire(1) > 0) else {
            return false;
        };
        // SAFETY: a free frame is in no ring, so nothing else refers to it.
        let Some(len) = encode_frame(unsafe { self.umem.get_mut(frame) }) else { return false };
        self.free_frames.pop();
        self.ring.data().0[0] = frame.with_len(len as u32);
        self.ring.release(1);
        self.batch_len += 1;
        true
    }

    /// Returns whether frames remain because the driver is busy.
    pub(crate) fn flush_frames(&mut self) -> bool {
        self.batch_len = 0;
        let (mut free_count, mut is_busy) = (self.ring.acquire(SEND_FRAME_COUNT), false);
        while free_count < SEND_FRAME_COUNT {
            let result = syscall::wake_tx(self.ring.socket());
            let previous_count = free_count;
            free_count = self.ring.acquire(SEND_FRAME_COUNT);
            if free_count == previous_count {
                // After another error, such as for a link that is down, a retry is useless.
                is_busy = result.err().is_none_or(|it| it.kind() == io::ErrorKind::WouldBlock);
                break;
            }
        }
        let completed_count = self.completion_ring.acquire(SEND_FRAME_COUNT);
        let (head, tail) = self.completion_ring.data();
        self.free_frames.extend(head.iter().chain(&*tail).take(completed_count as usize));
        self.completion_ring.release(completed_count);
        is_busy
    }
}
