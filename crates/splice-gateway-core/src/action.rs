//! What a worker's core asks of its drivers.

use std::time::Duration;

use splice_api::Scheme;
use splice_proto::{
    frame::AbortReason,
    id::{Epoch, InstanceId},
    route::Placement,
};

use crate::{
    close::{CloseReason, CloseRecord},
    key::{LinkKey, StreamKey},
};

/// Work for a driver. `L` is the drivers' name for a client leg.
pub enum Action<L> {
    /// Connect and authenticate, then call `handle_link_established` or `handle_link_failure`.
    DialLink(LinkKey, Placement),
    /// Close the link, and discard its unsent output.
    CloseLink(LinkKey),
    Client(L, ClientEvent),
    /// Count or log this.
    Record(Observation),
}

/// A step in a client's lifecycle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClientEvent {
    /// The client has its stream, so relaying can start.
    Opened(StreamKey),
    /// Reset the client, and call `close_client`.
    Failed(CloseReason),
    /// Like `Failed`, but a stream that has ended in both directions may deliver its last bytes.
    TunnelLost(AbortReason),
    /// Call `check_linger_timeout` again.
    LingerCheckDue,
    /// A paced drain is closing the client. It repeats, because a delivery causes no other event.
    Draining,
}

/// A fact for the metrics or the log.
pub enum Observation {
    ClientOpened(Scheme),
    ClientClosed(Box<CloseRecord>),
    LinkFailed(LinkFailure),
    /// A tunnel followed a move or a readdress.
    Moved,
    /// The time from the source's freeze to the target's first input.
    Stalled(Box<Stall>),
}

/// How long a tunnel waited for the target of a move.
pub struct Stall {
    pub instance_id: InstanceId,
    pub epoch: Epoch,
    pub duration: Duration,
    /// False if the route from control overtook the source's release, which carries the freeze.
    pub includes_freeze: bool,
    /// The time since the last input from the previous holder.
    pub silence: Option<Duration>,
}

/// Why a link ended before it was obsolete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum LinkFailure {
    Dial,
    Identity,
    Closed,
    Timeout,
    Protocol,
}

impl LinkFailure {
    pub const ALL: [Self; 5] =
        [Self::Dial, Self::Identity, Self::Closed, Self::Timeout, Self::Protocol];

    /// Returns the name used in logs and metric labels.
    pub fn as_str(self) -> &'static str {
        self.into()
    }
}
