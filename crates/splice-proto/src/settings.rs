//! Limits and timeouts of the data path.

use std::time::Duration;

use crate::budget::Budget;

/// However long the link timeout is, a gateway must notice a reset link before the tunnel timeout.
pub(crate) const MAX_PING_INTERVAL: Duration = Duration::from_secs(2);

/// Limits and timeouts shared by all tunnels of a process. No timeout decides who holds a service.
#[derive(Debug, Clone)]
pub struct Settings {
    pub budget: Budget,
    /// The largest receive window of one stream, in bytes.
    pub max_window: usize,
    /// The most unacknowledged bytes of one tunnel.
    pub max_log: usize,
    /// A stream whose backlog would pass this many bytes is aborted.
    pub max_backlog: usize,
    /// A gateway pings a link that has been silent this long.
    pub ping_interval: Duration,
    /// A link that has been silent this long is closed. Its tunnel stays.
    pub link_timeout: Duration,
    /// Limit on the TCP and TLS handshakes of a link, and on reaching the target of a move.
    pub dial_timeout: Duration,
    /// Both ends drop a tunnel that has had no link for this long. The gateway's value applies.
    pub tunnel_timeout: Duration,
    /// A move does not wait for a gateway that is silent this long after `Prepare`.
    pub prepare_timeout: Duration,
    /// A source that is still frozen after this long aborts the move.
    pub freeze_timeout: Duration,
    /// How long an old address redirects at most, once control has committed the new one.
    pub redirect_timeout: Duration,
}

impl Settings {
    /// Returns the default settings with `budget`.
    pub fn new(budget: Budget) -> Self {
        Self {
            budget,
            max_window: 4 << 20,
            max_log: 8 << 20,
            max_backlog: 4 << 20,
            ping_interval: Duration::from_secs(2),
            link_timeout: Duration::from_secs(6),
            dial_timeout: Duration::from_secs(2),
            tunnel_timeout: Duration::from_secs(60),
            prepare_timeout: Duration::from_millis(300),
            freeze_timeout: Duration::from_secs(1),
            redirect_timeout: Duration::from_secs(2),
        }
    }
}
