//! A seccomp filter with user notifications.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::check_result;

const SECCOMP_IOCTL_NOTIF_RECV: u64 = 0xc050_2100;
const SECCOMP_IOCTL_NOTIF_SEND: u64 = 0xc018_2101;
const SECCOMP_IOCTL_NOTIF_SET_FLAGS: u64 = 0x4008_2104;
const SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP: u64 = 1;

/// Installs `filter` for the calling thread, and returns its listener. It does not allocate.
pub fn install_filter(filter: &[libc::sock_filter]) -> io::Result<OwnedFd> {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    // Without `SPEC_ALLOW`, some kernels enable speculation mitigations that slow the program.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW
        | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: `program` describes `filter`, and the call returns a new descriptor.
    unsafe {
        let mode = libc::SECCOMP_SET_MODE_FILTER;
        let fd = check_result(libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program))?;
        Ok(OwnedFd::from_raw_fd(fd as i32))
    }
}

/// Makes a notification and its answer switch threads on one CPU, which shortens the round trip.
pub fn enable_synchronous_wakeups(listener: &OwnedFd) -> io::Result<()> {
    let (request, flags) = (SECCOMP_IOCTL_NOTIF_SET_FLAGS, SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP);
    // SAFETY: the request takes no pointer.
    check_result(unsafe { libc::ioctl(listener.as_raw_fd(), request as _, flags) }).map(drop)
}

pub fn receive_notification(listener: &OwnedFd) -> io::Result<libc::seccomp_notif> {
    // SAFETY: the struct consists of integers, and the request writes one such struct.
    unsafe {
        let mut notification: libc::seccomp_notif = std::mem::zeroed();
        let request = SECCOMP_IOCTL_NOTIF_RECV as _;
        check_result(libc::ioctl(listener.as_raw_fd(), request, &raw mut notification))?;
        Ok(notification)
    }
}

/// Lets the system call of the notification `id` run.
pub fn continue_call(listener: &OwnedFd, id: u64) -> io::Result<()> {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
    let request = SECCOMP_IOCTL_NOTIF_SEND as _;
    // SAFETY: the request reads one `seccomp_notif_resp`.
    check_result(unsafe { libc::ioctl(listener.as_raw_fd(), request, &raw const response) })
        .map(drop)
}
