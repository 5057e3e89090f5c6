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
    attach_program(socket, libc::SO_ATTACH_REUSEPORT_CBPF, program)
}

/// Has the classic BPF `program` decide whether `socket` queues each packet.
#[cfg(feature = "quic")]
pub(crate) fn attach_socket_filter(
    socket: BorrowedFd,
    program: &[libc::sock_filter],
) -> io::Result<()> {
    attach_program(socket, libc::SO_ATTACH_FILTER, program)
}

fn attach_program(
    socket: BorrowedFd,
    option: c_int,
    program: &[libc::sock_filter],
) -> io::Result<()> {
    let len = program.len().try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
    let program = libc::sock_fprog { len, filter: program.as_ptr().cast_mut() };
    set_option(socket, libc::SOL_SOCKET, option, &program)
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

/// Returns the number of unread bytes in the receive queue.
pub fn get_receive_queue_len(socket: BorrowedFd) -> io::Result<usize> {
    let mut queue_len: c_int = 0;
    // SAFETY: `FIONREAD` writes one `c_int` through the pointer, which outlives the call.
    check_status(unsafe { libc::ioctl(socket.as_raw_fd(), libc::FIONREAD, &raw mut queue_len) })?;
    Ok(queue_len as usize)
}

/// Returns the memory that the receive queue takes, and its limit, both with the kernel's overhead.
pub(crate) fn get_receive_memory(socket: BorrowedFd) -> io::Result<[usize; 2]> {
    read_memory_fields(socket).map(|[used_bytes, limit, ..]| [used_bytes as usize, limit as usize])
}

/// Returns the wrapping count of the packets that a filter or a full receive queue has dropped.
#[cfg(feature = "quic")]
pub(crate) fn get_drop_count(socket: BorrowedFd) -> io::Result<u32> {
    read_memory_fields(socket).map(|fields| fields[libc::SK_MEMINFO_DROPS as usize])
}

fn read_memory_fields(socket: BorrowedFd) -> io::Result<[u32; 9]> {
    let mut fields = [0; 9];
    let (mut len, pointer) = (size_of_val(&fields) as libc::socklen_t, (&raw mut fields).cast());
    // SAFETY: the kernel writes at most `len` bytes, and both pointers outlive the call.
    check_status(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            pointer,
            &raw mut len,
        )
    })?;
    Ok(fields)
}

/// Returns whether the peer's FIN or reset has arrived, also behind unread input.
pub fn has_peer_closed(socket: BorrowedFd) -> bool {
    let mut entry = libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: the pointer outlives the call, and the count of entries is one.
    unsafe { libc::poll(&raw mut entry, 1, 0) != 0 }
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

/// Sends each of `datagrams` to its address, and from `source_ip` if that is given. Returns how many
/// were sent before the first failure, or the error of the first datagram. nix's `sendmmsg` reads uninitialized memory for that count.
#[cfg(feature = "quic")]
pub fn send_datagrams(
    socket: BorrowedFd,
    datagrams: &[(socket2::SockAddr, io::IoSlice)],
    source_ip: Option<std::net::IpAddr>,
) -> io::Result<usize> {
    use std::{mem::zeroed, net::IpAddr, ptr::from_ref};

    /// The header's size is a multiple of `CMSG_ALIGN`, so the data follows it directly.
    #[repr(C)]
    struct SourceMessage {
        header: libc::cmsghdr,
        /// An `in_pktinfo` or `in6_pktinfo` without an interface.
        data: [u8; size_of::<libc::in6_pktinfo>()],
    }
    // SAFETY: both types consist of integers and raw pointers, for which zero is valid.
    let (mut source, mut template): (SourceMessage, libc::mmsghdr) = unsafe { zeroed() };
    if let Some(ip) = source_ip {
        let (level, kind, data_len) = match ip {
            IpAddr::V4(ip) => {
                let offset = std::mem::offset_of!(libc::in_pktinfo, ipi_spec_dst);
                source.data[offset..offset + 4].copy_from_slice(&ip.octets());
                (libc::IPPROTO_IP, libc::IP_PKTINFO, size_of::<libc::in_pktinfo>())
            }
            IpAddr::V6(ip) => {
                source.data[..16].copy_from_slice(&ip.octets());
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, size_of::<libc::in6_pktinfo>())
            }
        };
        let message_len = size_of::<libc::cmsghdr>() + data_len;
        (source.header.cmsg_level, source.header.cmsg_type) = (level, kind);
        source.header.cmsg_len = message_len as _;
        template.msg_hdr.msg_control = (&raw mut source).cast();
        template.msg_hdr.msg_controllen = message_len as _;
    }
    let create_header = |(address, packet): &(socket2::SockAddr, io::IoSlice)| {
        let mut header = template;
        header.msg_hdr.msg_name = address.as_ptr().cast_mut().cast();
        header.msg_hdr.msg_namelen = address.len();
        // `IoSlice` has the layout of `iovec`.
        header.msg_hdr.msg_iov = from_ref(packet).cast_mut().cast();
        header.msg_hdr.msg_iovlen = 1;
        header
    };
    let mut headers: Vec<_> = datagrams.iter().map(create_header).collect();
    // SAFETY: the headers point into `datagrams` and `source`, which outlive the call. The kernel
    // writes only to `headers`.
    let sent_count =
        unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
    sent_count.try_into().map_err(|_| io::Error::last_os_error())
}

fn check_status(status: c_int) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
