//! Queries and settings of descriptors, by their raw numbers.

use std::cmp::Ordering;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};

use rustix::event::PollFlags;
use socket2::SockAddr;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::check_result;

const F_SETSIG: i32 = 10;
const F_GETSIG: i32 = 11;
const F_SETOWN_EX: i32 = 15;
const F_GETOWN_EX: i32 = 16;
const KCMP_FILE: i32 = 0;
const KCMP_EPOLL_TFD: i32 = 7;

/// Duplicates a descriptor that another thread owns. The caller must verify what it received.
pub fn duplicate_raw_fd(fd: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the call takes no pointer, and returns a new descriptor.
    unsafe {
        let duplicate = check_result(libc::fcntl(fd, libc::F_DUPFD_CLOEXEC, 0))?;
        Ok(OwnedFd::from_raw_fd(duplicate as RawFd))
    }
}

/// Reads a socket option whose value has no pointer into `value`, and returns its length.
pub fn read_option(
    fd: &impl AsRawFd,
    level: i32,
    name: i32,
    value: &mut [u8],
) -> io::Result<usize> {
    let (fd, mut length) = (fd.as_raw_fd(), value.len() as u32);
    // SAFETY: the kernel writes at most `length` bytes.
    let result =
        unsafe { libc::getsockopt(fd, level, name, value.as_mut_ptr().cast(), &raw mut length) };
    check_result(result).map(|_| length as usize)
}

pub fn get_option<T: FromBytes + IntoBytes>(
    fd: &impl AsRawFd,
    level: i32,
    name: i32,
) -> io::Result<T> {
    let mut value = T::new_zeroed();
    read_option(fd, level, name, value.as_mut_bytes()).map(|_| value)
}

pub fn set_option<T: IntoBytes + Immutable + ?Sized>(
    fd: &impl AsRawFd,
    level: i32,
    name: i32,
    value: &T,
) -> io::Result<()> {
    let (fd, bytes) = (fd.as_raw_fd(), value.as_bytes());
    // SAFETY: the kernel reads at most the length of `bytes`.
    check_result(unsafe {
        libc::setsockopt(fd, level, name, bytes.as_ptr().cast(), bytes.len() as u32)
    })
    .map(drop)
}

/// Sets the socket option `name`, whose value is a classic BPF program.
pub fn set_filter_option(fd: &OwnedFd, name: i32, filter: &[libc::sock_filter]) -> io::Result<()> {
    // `struct sock_fprog`, whose instructions the kernel only reads.
    set_option(fd, libc::SOL_SOCKET, name, &[filter.len(), filter.as_ptr().expose_provenance()])
}

/// Returns whether the next byte to read from the socket `fd` is at the mark of urgent data.
pub fn is_at_urgent_mark(fd: &OwnedFd) -> bool {
    const SIOCATMARK: u64 = 0x8905;
    let mut result = 0i32;
    // SAFETY: the request writes one `int`.
    unsafe { libc::ioctl(fd.as_raw_fd(), SIOCATMARK as _, &raw mut result) == 0 && result != 0 }
}

/// Unlike `getpeername`, this also works for an IP socket whose connection has ended.
pub fn get_peer_address(fd: &impl AsRawFd, is_ipv6: bool) -> io::Result<SockAddr> {
    // `SO_PEERNAME` rejects a buffer that is longer than the address.
    let expected_length = if is_ipv6 { 28 } else { 16 };
    // SAFETY: the storage is longer than `expected_length`, and the kernel sets the length.
    let result = unsafe {
        SockAddr::try_init(|storage, length| {
            *length = expected_length;
            let (level, name) = (libc::SOL_SOCKET, libc::SO_PEERNAME);
            check_result(libc::getsockopt(fd.as_raw_fd(), level, name, storage.cast(), length))
        })
    };
    result.map(|(_, address)| address)
}

/// Returns the number of received bytes that have not been read.
pub fn get_unread_length(fd: &impl AsRawFd) -> io::Result<usize> {
    let mut length = 0i32;
    // SAFETY: the request writes one `int`.
    check_result(unsafe { libc::ioctl(fd.as_raw_fd(), libc::FIONREAD, &raw mut length) })
        .map(|_| length as usize)
}

/// Returns the number of written bytes, and 1 for a FIN, that the peer has not acknowledged.
pub fn get_unacknowledged_length(fd: &impl AsRawFd) -> io::Result<usize> {
    let mut length = 0i32;
    // SAFETY: the request writes one `int`.
    check_result(unsafe { libc::ioctl(fd.as_raw_fd(), libc::TIOCOUTQ, &raw mut length) })
        .map(|_| length as usize)
}

/// Returns the type and the id of the receiver of `SIGIO`, and the signal that replaces `SIGIO`.
pub fn get_signal_owner(fd: &OwnedFd) -> io::Result<([i32; 2], i32)> {
    let mut owner = [0; 2];
    // SAFETY: `owner` is a `struct f_owner_ex`, and `F_GETSIG` takes no argument.
    unsafe {
        check_result(libc::fcntl(fd.as_raw_fd(), F_GETOWN_EX, &raw mut owner))?;
        Ok((owner, check_result(libc::fcntl(fd.as_raw_fd(), F_GETSIG))? as i32))
    }
}

pub fn set_signal_owner(fd: &OwnedFd, owner: [i32; 2], signal: i32) -> io::Result<()> {
    // SAFETY: `owner` is a `struct f_owner_ex`, and `F_SETSIG` takes no pointer.
    unsafe {
        check_result(libc::fcntl(fd.as_raw_fd(), F_SETOWN_EX, &raw const owner))?;
        check_result(libc::fcntl(fd.as_raw_fd(), F_SETSIG, signal)).map(drop)
    }
}

/// Orders the open file descriptions of two pairs of a pid and a descriptor.
pub fn compare_descriptions(left: (i32, RawFd), right: (i32, RawFd)) -> io::Result<Ordering> {
    // SAFETY: the comparison takes no pointer.
    let order = unsafe {
        libc::syscall(libc::SYS_kcmp, left.0, right.0, KCMP_FILE, left.1 as u64, right.1 as u64)
    };
    match check_result(order)? {
        0 => Ok(Ordering::Equal),
        1 => Ok(Ordering::Less),
        2 => Ok(Ordering::Greater),
        order => Err(io::Error::other(format!("kcmp returned {order}, which is no order"))),
    }
}

/// Whether two pairs of a pid and a descriptor refer to one open file description.
pub fn is_same_description(left: (i32, RawFd), right: (i32, RawFd)) -> io::Result<bool> {
    compare_descriptions(left, right).map(Ordering::is_eq)
}

/// Whether the first entry for `fd` in the epoll instance `epoll_fd` is for what `fd` is now.
pub fn is_epoll_target(pid: i32, epoll_fd: RawFd, fd: RawFd) -> bool {
    let slot = [epoll_fd, fd, 0];
    // SAFETY: `slot` is a `struct kcmp_epoll_slot`.
    unsafe {
        libc::syscall(libc::SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, fd as u64, &raw const slot) == 0
    }
}

/// Returns the events of `fd` that are ready now.
pub fn poll_descriptor(fd: &impl AsRawFd, events: PollFlags) -> PollFlags {
    let mut request = libc::pollfd { fd: fd.as_raw_fd(), events: events.bits() as i16, revents: 0 };
    // SAFETY: the kernel accesses one `pollfd`.
    while unsafe { libc::poll(&raw mut request, 1, 0) } == -1
        && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
    {}
    PollFlags::from_bits_retain(request.revents as u16)
}

/// `mask` has a bit for each signal, also for the real-time ones.
pub fn create_signalfd(mask: u64) -> io::Result<OwnedFd> {
    // SAFETY: the kernel reads 8 bytes, and the call returns a new descriptor.
    unsafe {
        let fd = libc::syscall(libc::SYS_signalfd4, -1, &raw const mask, 8, libc::SFD_CLOEXEC);
        Ok(OwnedFd::from_raw_fd(check_result(fd)? as RawFd))
    }
}

/// Makes the next new watch of the inotify instance `fd` get the number `descriptor`, if it is free.
pub fn set_next_watch_descriptor(fd: &OwnedFd, descriptor: i32) -> io::Result<()> {
    const INOTIFY_IOC_SETNEXTWD: u64 = 0x4004_4900;
    // SAFETY: the request takes no pointer.
    check_result(unsafe {
        libc::ioctl(fd.as_raw_fd(), INOTIFY_IOC_SETNEXTWD as _, descriptor as u64)
    })
    .map(drop)
}

/// Runs `function` on a thread whose own descriptor table has only the standard streams, or on the
/// calling one if no thread can start. `function` must neither use nor return another descriptor.
pub fn run_with_empty_table<T: Send>(mut function: impl FnMut() -> T + Send) -> T {
    let result = std::thread::scope(|scope| {
        let worker = std::thread::Builder::new().spawn_scoped(scope, || {
            // SAFETY: this leaves the other threads' table unchanged, and the thread owns no descriptor.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
            function()
        });
        worker.ok().map(|worker| worker.join().unwrap_or_else(|it| std::panic::resume_unwind(it)))
    });
    result.unwrap_or_else(function)
}

/// Returns `false` if no process has the file open or mapped for writing, as a read lease proves.
pub fn may_have_writer(fd: impl AsFd) -> bool {
    // SAFETY: these commands take no pointer.
    let run_command =
        |command, value: i32| unsafe { libc::fcntl(fd.as_fd().as_raw_fd(), command, value) };
    // A broken lease sends a signal, and the default `SIGIO` would end this process.
    run_command(F_SETSIG, libc::SIGURG) != 0
        || run_command(libc::F_SETLEASE, libc::F_RDLCK) != 0
        || run_command(libc::F_SETLEASE, libc::F_UNLCK) != 0
}
