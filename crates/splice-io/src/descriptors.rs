//! Passes descriptors over a Unix socket.
//!
//! Linux refuses `SCM_RIGHTS` with `ETOOMANYREFS` while the sender's *user* has more descriptors in
//! flight than the sender's `RLIMIT_NOFILE`, so an unrelated process can cause that error.
//! See `journal/bugs/descriptors-in-flight.md`.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd},
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, retry_on_intr},
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};

/// The kernel's `SCM_MAX_FD`.
pub const MAX_MESSAGE_DESCRIPTOR_COUNT: usize = 253;
/// Far longer than a running receiver leaves descriptors in flight.
pub const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// No event reports that the user's count has dropped.
const RETRY_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// Like `sendmsg` with `MSG_NOSIGNAL`, but retries `ETOOMANYREFS` until `retry_timeout` has passed
/// or the socket is shut down. It does not allocate.
pub fn send_descriptors(
    socket: impl AsFd,
    slices: &[IoSlice<'_>],
    descriptors: &[BorrowedFd<'_>],
    flags: SendFlags,
    retry_timeout: Duration,
) -> io::Result<usize> {
    let mut space =
        [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_MESSAGE_DESCRIPTOR_COUNT))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() && !control.push(SendAncillaryMessage::ScmRights(descriptors)) {
        return Err(Errno::INVAL.into());
    }
    let start_time = Instant::now();
    loop {
        match retry_on_intr(|| sendmsg(&socket, slices, &mut control, flags | SendFlags::NOSIGNAL))
        {
            Err(Errno::TOOMANYREFS) if start_time.elapsed() < retry_timeout => {}
            result => return Ok(result?),
        }
        // The kernel checks the count first, so `sendmsg` would not report a shutdown.
        if poll(&mut [PollFd::new(&socket, PollFlags::empty())], Some(&RETRY_INTERVAL)) == Ok(1) {
            return Err(Errno::PIPE.into());
        }
    }
}
