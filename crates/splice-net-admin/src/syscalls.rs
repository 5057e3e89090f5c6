//! The system calls that have no safe wrapper.
#![allow(unsafe_code)]

use std::{
    io, mem,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
};

use libc::c_int;

// From linux/bpf.h.
const BPF_MAP_CREATE: c_int = 0;
const BPF_MAP_UPDATE_ELEM: c_int = 2;
const BPF_MAP_DELETE_ELEM: c_int = 3;
const BPF_PROG_LOAD: c_int = 5;
const BPF_LINK_CREATE: c_int = 28;
const BPF_MAP_TYPE_HASH: u32 = 1;
const BPF_PROG_TYPE_SCHED_CLS: u32 = 3;
const BPF_F_NO_PREALLOC: u32 = 1;
const BPF_F_BEFORE: u32 = 1 << 3;

/// The `tcx` attach types of Linux 6.6.
#[derive(Clone, Copy)]
pub(crate) enum Hook {
    Ingress = 46,
    Egress = 47,
}

pub(crate) fn set_option<const N: usize>(
    socket: &impl AsFd,
    level: c_int,
    name: c_int,
    value: [u32; N],
) -> io::Result<()> {
    let (descriptor, len) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as u32);
    // SAFETY: `value` has `len` bytes.
    let result = unsafe { libc::setsockopt(descriptor, level, name, value.as_ptr().cast(), len) };
    check_result(result.into()).map(drop).map_err(|error| {
        io::Error::new(error.kind(), format!("setsockopt({level}, {name}): {error}"))
    })
}

pub(crate) fn get_tcp_option<const N: usize>(
    socket: &impl AsFd,
    name: c_int,
) -> io::Result<[u32; N]> {
    let mut value = [0; N];
    read_tcp_option(socket.as_fd(), name, value.as_mut_ptr().cast(), size_of_val(&value))?;
    Ok(value)
}

pub(crate) fn get_tcp_info(socket: &impl AsFd) -> io::Result<libc::tcp_info> {
    // SAFETY: the structure consists of integers.
    let mut info: libc::tcp_info = unsafe { mem::zeroed() };
    read_tcp_option(socket.as_fd(), libc::TCP_INFO, (&raw mut info).cast(), size_of_val(&info))?;
    Ok(info)
}

/// The lengths that `ioctl` reports for a TCP socket.
#[derive(Clone, Copy)]
pub(crate) enum QueueLen {
    Unread,
    /// Includes the unsent bytes, and counts a FIN as one byte.
    Unacknowledged,
    Unsent,
}

pub(crate) fn get_queue_len(socket: &impl AsFd, queue: QueueLen) -> io::Result<usize> {
    let request = match queue {
        QueueLen::Unread => libc::FIONREAD,
        QueueLen::Unacknowledged => libc::TIOCOUTQ,
        QueueLen::Unsent => libc::SIOCOUTQNSD as _,
    };
    let mut len: c_int = 0;
    // SAFETY: each of these requests writes one integer.
    check_result(unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), request, &mut len) }.into())?;
    Ok(len as usize)
}

/// Returns up to `capacity` bytes of a socket's queue, and leaves them there.
pub(crate) fn peek_queue(socket: &socket2::Socket, capacity: usize) -> io::Result<Vec<u8>> {
    let mut buffer = Vec::with_capacity(capacity);
    let len = socket.peek(&mut buffer.spare_capacity_mut()[..capacity])?;
    // SAFETY: `peek` has initialized `len` bytes.
    unsafe { buffer.set_len(len.min(capacity)) };
    Ok(buffer)
}

/// Ends a connection for every descriptor of `socket`. It sends a reset unless that is in repair mode.
pub(crate) fn disconnect_socket(socket: &impl AsFd) -> io::Result<()> {
    let address = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    let (descriptor, len) = (socket.as_fd().as_raw_fd(), size_of_val(&address) as u32);
    // SAFETY: `address` has `len` bytes.
    check_result(unsafe { libc::connect(descriptor, &address, len) }.into()).map(drop)
}

/// Turns an open `/dev/net/tun` into a TAP device without frame prefix, and returns its name.
pub(crate) fn create_tap_device(file: &impl AsFd, name_template: &str) -> io::Result<String> {
    send_tap_request(file, libc::TUNSETIFF, name_template)
}

pub(crate) fn get_tap_name(file: &impl AsFd) -> io::Result<String> {
    send_tap_request(file, libc::TUNGETIFF, "")
}

/// `operation` is `TUNSETIFF` or `TUNGETIFF`. Returns the device's name.
fn send_tap_request(
    file: &impl AsFd,
    operation: libc::Ioctl,
    name_template: &str,
) -> io::Result<String> {
    // SAFETY: the structure consists of integers, and of a pointer that both operations ignore.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    let name = request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut();
    name.zip(name_template.bytes()).for_each(|(target, byte)| *target = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI) as _;
    // SAFETY: both operations access one `ifreq`.
    let result = unsafe { libc::ioctl(file.as_fd().as_raw_fd(), operation, &mut request) };
    check_result(result.into())?;
    Ok(request.ifr_name.iter().take_while(|it| **it != 0).map(|&it| it as u8 as char).collect())
}

/// Returns a BPF hash map whose values are 4 unused bytes.
pub(crate) fn create_set(key_len: usize, max_count: u32) -> io::Result<OwnedFd> {
    let attributes = [BPF_MAP_TYPE_HASH, key_len as u32, 4, max_count, BPF_F_NO_PREALLOC];
    // SAFETY: the attributes have no pointer.
    unsafe { call_bpf(BPF_MAP_CREATE, &attributes).map(|it| OwnedFd::from_raw_fd(it as RawFd)) }
}

/// Adds `key` to a set, or removes it.
///
/// The kernel reads as many bytes as the set's keys have, and fails if those are not mapped.
pub(crate) fn update_set(set: BorrowedFd, key: &[u8], is_member: bool) -> io::Result<()> {
    #[repr(C)]
    struct Attributes {
        set: [u32; 2],
        key: u64,
        value: u64,
    }
    let value = 0_u32;
    let attributes = Attributes {
        set: [set.as_raw_fd() as u32, 0],
        key: key.as_ptr() as u64,
        value: if is_member { &raw const value as u64 } else { 0 },
    };
    let command = if is_member { BPF_MAP_UPDATE_ELEM } else { BPF_MAP_DELETE_ELEM };
    // SAFETY: the kernel only reads through both pointers.
    match unsafe { call_bpf(command, &attributes) } {
        Err(error) if !is_member && error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map(drop),
    }
}

/// Runs `instructions` before any other program of the hook, until the returned link is closed.
pub(crate) fn attach_program(
    instructions: &[[u8; 8]],
    interface_index: u32,
    hook: Hook,
) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Attributes {
        program_type: u32,
        instruction_count: u32,
        instructions: u64,
        license: u64,
    }
    let attributes = Attributes {
        program_type: BPF_PROG_TYPE_SCHED_CLS,
        instruction_count: instructions.len() as u32,
        instructions: instructions.as_ptr() as u64,
        license: c"Apache-2.0".as_ptr() as u64,
    };
    // SAFETY: the kernel only reads through the pointers, and both commands return a new descriptor.
    unsafe {
        let program = OwnedFd::from_raw_fd(call_bpf(BPF_PROG_LOAD, &attributes)? as RawFd);
        let link = [program.as_raw_fd() as u32, interface_index, hook as u32, BPF_F_BEFORE];
        Ok(OwnedFd::from_raw_fd(call_bpf(BPF_LINK_CREATE, &link)? as RawFd))
    }
}

/// # Safety
///
/// `attributes` must be a prefix of `union bpf_attr` whose pointers are valid for `command`.
unsafe fn call_bpf<T>(command: c_int, attributes: &T) -> io::Result<i64> {
    let pointer: *const T = attributes;
    check_result(unsafe { libc::syscall(libc::SYS_bpf, command, pointer, size_of::<T>()) })
}

fn read_tcp_option(socket: BorrowedFd, name: c_int, value: *mut u8, len: usize) -> io::Result<()> {
    let (descriptor, mut len) = (socket.as_raw_fd(), len as u32);
    // SAFETY: both callers pass `len` writable bytes of integers.
    let result =
        unsafe { libc::getsockopt(descriptor, libc::IPPROTO_TCP, name, value.cast(), &mut len) };
    check_result(result.into()).map(drop)
}

fn check_result(result: i64) -> io::Result<i64> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
