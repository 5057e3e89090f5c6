//! System calls that neither std nor socket2 wraps.
#![allow(unsafe_code)]

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use libc::c_int;

/// Sets the integer `option` of level `IPPROTO_TCP`.
pub(crate) fn set_tcp_option(socket: BorrowedFd, option: c_int, value: c_int) -> io::Result<()> {
    let value_len = size_of::<c_int>() as libc::socklen_t;
    let value_pointer = (&raw const value).cast();
    // SAFETY: `value_pointer` addresses `value_len` readable bytes for the duration of the call.
    check_status(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value_pointer, value_len)
    })
}

/// Returns the number of bytes in the send queue that the peer has not acknowledged.
pub(crate) fn get_send_queue_len(socket: BorrowedFd) -> io::Result<usize> {
    let mut queue_len: c_int = 0;
    // SAFETY: `TIOCOUTQ` writes one `c_int` through the pointer, which outlives the call.
    check_status(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut queue_len) })?;
    Ok(queue_len as usize)
}

fn check_status(status: c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
