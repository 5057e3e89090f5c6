//! Minimal io_uring and AF_XDP drivers.
use std::{
    mem::zeroed,
    ptr::null_mut,
    sync::atomic::{AtomicU32, Ordering::*},
};

#[track_caller]
pub fn check_result<T: Into<i64> + Copy>(result: T) -> T {
    assert!(result.into() >= 0, "{}", std::io::Error::last_os_error());
    result
}
#[track_caller]
pub fn set_option<T>(fd: i32, level: i32, name: i32, value: T) {
    check_result(unsafe {
        libc::setsockopt(fd, level, name, (&raw const value).cast(), size_of::<T>() as u32)
    });
}
fn map_memory(len: usize, fd: i32, offset: i64) -> *mut u8 {
    let flags = libc::MAP_POPULATE
        | if fd < 0 { libc::MAP_PRIVATE | libc::MAP_ANONYMOUS } else { libc::MAP_SHARED };
    let pointer = unsafe { libc::mmap(null_mut(), len, 3, flags, fd, offset) };
    assert!(pointer != libc::MAP_FAILED, "{}", std::io::Error::last_os_error());
    pointer.cast()
}
fn get_atomic(base: *mut u8, offset: usize) -> &'static AtomicU32 {
    unsafe { &*base.add(offset).cast() }
}

#[repr(C)]
#[derive(Default)]
pub struct Sqe {
    pub opcode: u8,
    pub flags: u8,
    pub ioprio: u16,
    pub fd: i32,
    pub offset: u64,
    pub address: u64,
    pub len: u32,
    pub op_flags: u32,
    pub user_data: u64,
    pub rest: [u64; 3],
}
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Cqe {
    pub user_data: u64,
    pub result: i32,
    pub flags: u32,
}
const SQ_LEN: u32 = 1024;
const CQ_LEN: u32 = 32768;
const BUFFER_COUNT: usize = 8192;
const BUFFER_LEN: usize = 576;
pub struct Uring {
    fd: i32,
    sq_head: &'static AtomicU32,
    sq_tail: &'static AtomicU32,
    cq_head: &'static AtomicU32,
    cq_tail: &'static AtomicU32,
    sqes: *mut Sqe,
    cqes: *const Cqe,
    buffer_ring: *mut u8,
    buffers: *mut u8,
    buffer_tail: u16,
}
impl Uring {
    pub fn new(fds: &[i32]) -> Self {
        unsafe {
            let mut parameters = [0u32; 30];
            parameters[1] = CQ_LEN;
            // CQSIZE, SUBMIT_ALL, SINGLE_ISSUER, DEFER_TASKRUN, NO_SQARRAY
            parameters[2] = 1 << 3 | 1 << 7 | 1 << 12 | 1 << 13 | 1 << 16;
            let fd = check_result(libc::syscall(
                libc::SYS_io_uring_setup,
                SQ_LEN,
                parameters.as_mut_ptr(),
            )) as i32;
            let offsets = parameters.map(|value| value as usize);
            let ring = map_memory(offsets[25] + CQ_LEN as usize * 16, fd, 0);
            check_result(libc::syscall(
                libc::SYS_io_uring_register,
                fd,
                2,
                fds.as_ptr(),
                fds.len(),
            ));
            let buffer_ring = map_memory(BUFFER_COUNT * 16, -1, 0);
            let registration = [buffer_ring as u64, BUFFER_COUNT as u64, 0, 0, 0];
            check_result(libc::syscall(
                libc::SYS_io_uring_register,
                fd,
                22,
                registration.as_ptr(),
                1,
            ));
            let mut uring = Self {
                fd,
                sq_head: get_atomic(ring, offsets[10]),
                sq_tail: get_atomic(ring, offsets[11]),
                cq_head: get_atomic(ring, offsets[20]),
                cq_tail: get_atomic(ring, offsets[21]),
                sqes: map_memory(SQ_LEN as usize * 64, fd, 0x1000_0000).cast(),
                cqes: ring.add(offsets[25]).cast(),
                buffer_ring,
                buffers: map_memory(BUFFER_COUNT * BUFFER_LEN, -1, 0),
                buffer_tail: 0,
            };
            (0..BUFFER_COUNT).for_each(|id| uring.provide_buffer(id as u16));
            uring
        }
    }
    pub fn get_buffer(&self, id: u16, len: usize) -> &'static mut [u8] {
        unsafe { std::slice::from_raw_parts_mut(self.buffers.add(id as usize * BUFFER_LEN), len) }
    }
    pub fn provide_buffer(&mut self, id: u16) {
        unsafe {
            let entry = self.buffer_ring.add((self.buffer_tail as usize % BUFFER_COUNT) * 16);
            *entry.cast::<u64>() = self.buffers.add(id as usize * BUFFER_LEN) as u64;
            *entry.add(8).cast::<u32>() = BUFFER_LEN as u32;
            *entry.add(12).cast::<u16>() = id;
            self.buffer_tail = self.buffer_tail.wrapping_add(1);
            self.buffer_ring.add(14).cast::<u16>().write_volatile(self.buffer_tail);
        }
    }
    pub fn get_queued_count(&self) -> u32 {
        self.sq_tail.load(Relaxed).wrapping_sub(self.sq_head.load(Acquire))
    }
    pub fn push_entry(&mut self, entry: Sqe) {
        if self.get_queued_count() == SQ_LEN {
            self.submit_entries();
        }
        let tail = self.sq_tail.load(Relaxed);
        unsafe { self.sqes.add((tail % SQ_LEN) as usize).write(entry) };
        self.sq_tail.store(tail.wrapping_add(1), Release);
    }
    pub fn submit_entries(&mut self) {
        while self.get_queued_count() > 0 {
            unsafe {
                libc::syscall(
                    libc::SYS_io_uring_enter,
                    self.fd,
                    self.get_queued_count(),
                    0,
                    0,
                    0usize,
                    0usize,
                )
            };
        }
    }
    pub fn submit_and_wait(&mut self, timeout_ns: u64) {
        let timeout = [timeout_ns / 1_000_000_000, timeout_ns % 1_000_000_000];
        let argument = [0, 0, timeout.as_ptr() as u64];
        // The kernel bounds one run of deferred task work by max(20, min_complete), so request a full batch with a zero timeout first.
        let zero_timeout = [0u64; 2];
        let zero_argument = [0, 0, zero_timeout.as_ptr() as u64];
        unsafe {
            libc::syscall(
                libc::SYS_io_uring_enter,
                self.fd,
                self.get_queued_count(),
                (timeout_ns > 0) as u32,
                1 | 8,
                argument.as_ptr(),
                24usize,
            )
        };
        let mut previous_count = 0;
        loop {
            let ready_count = self.cq_tail.load(Acquire).wrapping_sub(self.cq_head.load(Relaxed));
            if ready_count < previous_count + 20 || ready_count >= 1024 {
                break;
            }
            previous_count = ready_count;
            unsafe {
                libc::syscall(
                    libc::SYS_io_uring_enter,
                    self.fd,
                    0,
                    0,
                    1 | 8,
                    zero_argument.as_ptr(),
                    24usize,
                )
            };
        }
    }
    pub fn pop_completion(&mut self) -> Option<Cqe> {
        let head = self.cq_head.load(Relaxed);
        (head != self.cq_tail.load(Acquire)).then(|| {
            let entry = unsafe { *self.cqes.add((head % CQ_LEN) as usize) };
            self.cq_head.store(head.wrapping_add(1), Release);
            entry
        })
    }
}

struct Ring {
    producer: &'static AtomicU32,
    consumer: &'static AtomicU32,
    entries: *mut u64,
}
const RX_LEN: u32 = 4096;
const TX_LEN: u32 = 1024;
const FRAME_LEN: u64 = 2048;
/// An AF_XDP socket in copy mode that takes the UDP packets of one veth device.
pub struct Xdp {
    pub fd: i32,
    memory: *mut u8,
    rx: Ring,
    tx: Ring,
    fill: Ring,
    completion: Ring,
    free_frames: Vec<u64>,
    source: [u8; 4],
    port: u16,
}
impl Xdp {
    pub fn new(device: &std::ffi::CStr, source: [u8; 4], port: u16) -> Self {
        unsafe {
            let fd = check_result(libc::socket(libc::AF_XDP, libc::SOCK_RAW, 0));
            let memory_len = (RX_LEN + TX_LEN) as u64 * FRAME_LEN;
            let memory = map_memory(memory_len as usize, -1, 0);
            set_option(fd, libc::SOL_SOCKET, libc::SO_SNDBUF, 4 << 20);
            set_option(
                fd,
                libc::SOL_XDP,
                libc::XDP_UMEM_REG,
                [memory as u64, memory_len, FRAME_LEN, 0],
            );
            for (name, len) in [
                (libc::XDP_UMEM_FILL_RING, RX_LEN),
                (libc::XDP_RX_RING, RX_LEN),
                (libc::XDP_TX_RING, TX_LEN),
                (libc::XDP_UMEM_COMPLETION_RING, TX_LEN),
            ] {
                set_option(fd, libc::SOL_XDP, name, len);
            }
            let (mut offsets, mut offsets_len) = ([[0usize; 4]; 4], 128);
            check_result(libc::getsockopt(
                fd,
                libc::SOL_XDP,
                libc::XDP_MMAP_OFFSETS,
                offsets.as_mut_ptr().cast(),
                &mut offsets_len,
            ));
            let map_ring = |index: usize, len: u32, position: i64| {
                let base = map_memory(offsets[index][2] + len as usize, fd, position);
                Ring {
                    producer: get_atomic(base, offsets[index][0]),
                    consumer: get_atomic(base, offsets[index][1]),
                    entries: base.add(offsets[index][2]).cast(),
                }
            };
            let (rx, tx, fill, completion) = (
                map_ring(0, RX_LEN * 16, 0),
                map_ring(1, TX_LEN * 16, 0x8000_0000),
                map_ring(2, RX_LEN * 8, 0x1_0000_0000),
                map_ring(3, TX_LEN * 8, 0x1_8000_0000),
            );
            (0..RX_LEN as usize)
                .for_each(|index| *fill.entries.add(index) = index as u64 * FRAME_LEN);
            fill.producer.store(RX_LEN, Release);
            let mut address: libc::sockaddr_xdp = zeroed();
            (address.sxdp_family, address.sxdp_flags, address.sxdp_ifindex) =
                (libc::AF_XDP as u16, libc::XDP_COPY, libc::if_nametoindex(device.as_ptr()));
            check_result(libc::bind(fd, (&raw const address).cast(), size_of_val(&address) as u32));
            let call_bpf = |command: i32, attributes: &[u64]| {
                check_result(libc::syscall(
                    libc::SYS_bpf,
                    command,
                    attributes.as_ptr(),
                    attributes.len() * 8,
                )) as u64
            };
            let map = call_bpf(0, &[17 | 4 << 32, 4 | 1 << 32]);
            let key = 0u32;
            call_bpf(2, &[map, &raw const key as u64, &raw const fd as u64, 0]);
            let encode = |code: u64, destination: u64, source: u64, offset: u64, immediate: u64| {
                code | destination << 8 | source << 12 | offset << 16 | immediate << 32
            };
            // Redirects IPv4 UDP to the socket, and passes everything else.
            let program = [
                encode(0x61, 2, 1, 0, 0),
                encode(0x61, 3, 1, 4, 0),
                encode(0xbf, 4, 2, 0, 0),
                encode(0x07, 4, 0, 0, 42),
                encode(0x2d, 4, 3, 10, 0),
                encode(0x69, 4, 2, 12, 0),
                encode(0x55, 4, 0, 8, 8),
                encode(0x71, 4, 2, 23, 0),
                encode(0x55, 4, 0, 6, 17),
                encode(0x18, 1, 1, 0, map),
                0,
                encode(0xb7, 2, 0, 0, 0),
                encode(0xb7, 3, 0, 0, 2),
                encode(0x85, 0, 0, 0, 51),
                encode(0x95, 0, 0, 0, 0),
                encode(0xb7, 0, 0, 0, 2),
                encode(0x95, 0, 0, 0, 0),
            ];
            let program = call_bpf(
                5,
                &[
                    6 | (program.len() as u64) << 32,
                    program.as_ptr() as u64,
                    c"Apache-2.0".as_ptr() as u64,
                ],
            );
            call_bpf(28, &[program | (address.sxdp_ifindex as u64) << 32, 37 | 4 << 32]);
            Self {
                fd,
                memory,
                rx,
                tx,
                fill,
                completion,
                free_frames: (RX_LEN..RX_LEN + TX_LEN)
                    .map(|index| index as u64 * FRAME_LEN)
                    .collect(),
                source,
                port,
            }
        }
    }
    pub fn receive_packets(&mut self, mut handle_packet: impl FnMut(([u8; 4], u16), &mut [u8])) {
        unsafe {
            let (mut index, end, mut fill_index) = (
                self.rx.consumer.load(Relaxed),
                self.rx.producer.load(Acquire),
                self.fill.producer.load(Relaxed),
            );
            while index != end {
                let entry = self.rx.entries.add((index % RX_LEN) as usize * 2);
                let frame = std::slice::from_raw_parts_mut(
                    self.memory.add(*entry as usize),
                    *entry.add(1) as u32 as usize,
                );
                handle_packet(
                    (frame[26..30].try_into().unwrap(), u16::from_be_bytes([frame[34], frame[35]])),
                    &mut frame[42..],
                );
                *self.fill.entries.add((fill_index % RX_LEN) as usize) = *entry & !(FRAME_LEN - 1);
                (index, fill_index) = (index.wrapping_add(1), fill_index.wrapping_add(1));
            }
            self.rx.consumer.store(index, Release);
            self.fill.producer.store(fill_index, Release);
        }
    }
    pub fn queue_packet(&mut self, destination: ([u8; 4], u16), payload: &[u8]) {
        unsafe {
            while self.free_frames.is_empty() {
                self.send_packets();
            }
            let address = self.free_frames.pop().unwrap();
            let frame = std::slice::from_raw_parts_mut(
                self.memory.add(address as usize),
                42 + payload.len(),
            );
            frame[..26].copy_from_slice(&[
                2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 8, 0, 0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, 17, 0,
                0,
            ]);
            frame[16..18].copy_from_slice(&(28 + payload.len() as u16).to_be_bytes());
            frame[26..30].copy_from_slice(&self.source);
            frame[30..34].copy_from_slice(&destination.0);
            let sum: u32 = frame[14..34]
                .chunks(2)
                .map(|pair| u16::from_be_bytes([pair[0], pair[1]]) as u32)
                .sum();
            let sum = (sum & 0xffff) + (sum >> 16);
            frame[24..26].copy_from_slice(&(!((sum + (sum >> 16)) as u16)).to_be_bytes());
            frame[34..42].copy_from_slice(
                [self.port, destination.1, 8 + payload.len() as u16, 0]
                    .map(u16::to_be_bytes)
                    .as_flattened(),
            );
            frame[42..].copy_from_slice(payload);
            let index = self.tx.producer.load(Relaxed);
            let entry = self.tx.entries.add((index % TX_LEN) as usize * 2);
            (*entry, *entry.add(1)) = (address, frame.len() as u64);
            self.tx.producer.store(index.wrapping_add(1), Release);
            if index.wrapping_sub(self.tx.consumer.load(Relaxed)) >= 30 {
                self.send_packets();
            }
        }
    }
    pub fn send_packets(&mut self) {
        unsafe {
            while self.tx.consumer.load(Acquire) != self.tx.producer.load(Relaxed) {
                libc::send(self.fd, null_mut(), 0, libc::MSG_DONTWAIT);
            }
            let (mut index, end) =
                (self.completion.consumer.load(Relaxed), self.completion.producer.load(Acquire));
            while index != end {
                self.free_frames.push(*self.completion.entries.add((index % TX_LEN) as usize));
                index = index.wrapping_add(1);
            }
            self.completion.consumer.store(index, Release);
        }
    }
}
