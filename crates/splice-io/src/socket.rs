//! Socket options of links and client legs.
//!
//! Accepted sockets inherit all of them, so configuring a listener saves the system calls for
//! each connection.

use std::{io, os::fd::AsFd, time::Duration};

use libc::c_int;
use socket2::{SockRef, TcpKeepalive};

pub use crate::syscalls::attach_steering_program;
use crate::syscalls::set_integer_option;

// Options of Linux 6.15 and later.
const TCP_RTO_MAX_MS: c_int = 44;
const TCP_RTO_MIN_US: c_int = 45;
const TCP_DELACK_MAX_US: c_int = 46;

/// Values for each link timer, in order of preference. The kernel rejects a value below two
/// ticks, and a tick is 1 to 10 ms.
const LINK_TIMERS: [(c_int, &[c_int]); 3] = [
    (TCP_RTO_MIN_US, &[10_000, 20_000]),
    (TCP_DELACK_MAX_US, &[5_000, 20_000]),
    (TCP_RTO_MAX_MS, &[1_000]),
];

/// Limit on the bytes that a link's socket holds beyond those in flight.
const LINK_UNSENT_LIMIT: u32 = 256 * 1024;

const KEEPALIVE_PROBE_COUNT: u32 = 4;

/// Limits of a client leg's socket.
#[derive(Debug, Clone, Copy)]
pub struct ClientOptions {
    /// `SO_RCVBUF`. The kernel doubles it to cover its own overhead.
    pub receive_buffer_bytes: usize,
    /// `SO_SNDBUF`. The kernel doubles it to cover its own overhead.
    pub send_buffer_bytes: usize,
    /// Silence before the first keepalive probe. An idle peer that answers no probe is dropped
    /// after twice this time.
    pub keepalive_interval: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            receive_buffer_bytes: 64 * 1024,
            send_buffer_bytes: 64 * 1024,
            keepalive_interval: Duration::from_secs(60),
        }
    }
}

/// Configures a link's socket for low latency and for recovery from loss within milliseconds.
///
/// Bytes in flight are bounded by tunnel credit, so the kernel may size the buffers itself.
pub fn configure_link(socket: &impl AsFd) -> io::Result<()> {
    let options = SockRef::from(socket);
    options.set_tcp_nodelay(true)?;
    options.set_tcp_notsent_lowat(LINK_UNSENT_LIMIT)?;
    for (option, values) in LINK_TIMERS {
        // A kernel without the option rejects every value and keeps its default timer.
        let _ = values.iter().any(|&value| {
            set_integer_option(socket.as_fd(), libc::IPPROTO_TCP, option, value).is_ok()
        });
    }
    Ok(())
}

/// Configures a public listener or a client leg's socket.
///
/// Closing the socket then sends a reset unless [`Stream::finish`](crate::Stream::finish) has
/// completed, so a crash of this process never looks like a clean end to a client.
pub fn configure_client(socket: &impl AsFd, limits: &ClientOptions) -> io::Result<()> {
    let minimum_interval = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new()
        .with_time(limits.keepalive_interval.max(minimum_interval))
        .with_interval((limits.keepalive_interval / KEEPALIVE_PROBE_COUNT).max(minimum_interval))
        .with_retries(KEEPALIVE_PROBE_COUNT);
    let options = SockRef::from(socket);
    options.set_tcp_nodelay(true)?;
    options.set_linger(Some(Duration::ZERO))?;
    options.set_recv_buffer_size(limits.receive_buffer_bytes)?;
    options.set_send_buffer_size(limits.send_buffer_bytes)?;
    options.set_tcp_keepalive(&keepalive)
}
