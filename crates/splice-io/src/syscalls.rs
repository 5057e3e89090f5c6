//! System calls that neither std nor socket2 wraps.
#![allow(unsafe_code)]

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
    time::Duration,
};

use libc::c_int;

/// Sets the integer `option` of `level`.
pub fn set_integer_option(
    socket: BorrowedFd,
    level: c_int,
    option: c_int,
    value: c_int,
) -> io::Result<()> {
    set_option(socket, level, option, &value)
}

/// Has the classic BPF `program` select, by index, the socket of `socket`'s `SO_REUSEPORT` group
/// that receives each packet. Sockets are indexed in the order in which they were bound.
pub fn attach_steering_program(
    socket: BorrowedFd,
    program: &[libc::sock_filter],
) -> io::Result<()> {
    let len = program.len().try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
    let program = libc::sock_fprog { len, filter: program.as_ptr().cast_mut() };
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
}

fn set_option<T>(socket: BorrowedFd, level: c_int, option: c_int, value: &T) -> io::Result<()> {
    let (pointer, value_len) =
        (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `pointer` addresses `value_len` bytes for the whole call, and the kernel only reads.
    check_status(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, value_len) })
}

/// Returns the number of bytes in the send queue that the peer has not acknowledged.
pub fn get_send_queue_len(socket: BorrowedFd) -> io::Result<usize> {
    let mut queue_len: c_int = 0;
    // SAFETY: `TIOCOUTQ` writes one `c_int` through the pointer, which outlives the call.
    check_status(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut queue_len) })?;
    Ok(queue_len as usize)
}

/// Returns once `descriptor` is readable, after `timeout`, or at a signal. Unlike epoll's timeout,
/// this one is not rounded up to a millisecond.
pub fn wait_for_input(descriptor: BorrowedFd, timeout: Duration) {
    let mut entry = libc::pollfd { fd: descriptor.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    let timeout =
        libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
    // SAFETY: both pointers outlive the call, and the count of entries is one.
    unsafe { libc::ppoll(&raw mut entry, 1, &raw const timeout, std::ptr::null()) };
}

fn check_status(status: c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
