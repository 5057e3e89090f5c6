//! What a session's link carries beyond the frames of [`crate::frame`]. The encodings are positional.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use crate::{
    frame::AbortReason,
    id::{Epoch, Generation, InstanceId},
};

/// The value of the `Version` message that starts a link.
pub(super) const SESSION_VERSION: u32 = 1;

/// Random. Only the process's image and its gateway have it, so it entitles to resume the session.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u128);

impl fmt::Debug for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SessionId({:04x}..)", self.0 as u16)
    }
}

/// The instance that runs a session's process, as it was launched.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub instance_id: InstanceId,
    pub generation: Generation,
    pub epoch: Epoch,
}

/// The payload of the instance's `Version`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Hello {
    pub session: SessionId,
    pub owner: Owner,
    /// The gateway has never attached the session, so it may create it.
    pub is_new: bool,
}

/// The payload of the gateway's `Standby`, which accepts a [`Hello`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Timeouts {
    pub link_ms: u32,
    pub tunnel_ms: u32,
}

/// The payload of the gateway's `UnknownTunnel`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("the gateway does not have the session")]
    UnknownSession,
    #[error("the gateway has fenced this instance")]
    Fenced,
    /// The only one after which the session may still exist.
    #[error("the gateway takes no session of this instance now")]
    Unavailable,
}

/// The payload of a `Datagram` on a stream.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) enum Notice {
    /// The destination has accepted the leg. It precedes all data.
    Connected,
    Keepalive(Keepalive),
}

/// The TCP options by which a program has asked to detect a vanished peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keepalive {
    pub idle_s: u32,
    pub interval_s: u32,
    pub probe_count: u32,
    /// `TCP_USER_TIMEOUT`, or 0.
    pub user_timeout_ms: u32,
}

/// Why a gateway has no leg for a stream. The value is the code of the stream's `Abort`.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::EnumIter,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum ConnectFailure {
    #[error("the destination has refused the connection")]
    Refused = 1,
    #[error("the destination is unreachable")]
    HostUnreachable,
    #[error("the destination's network is unreachable")]
    NetworkUnreachable,
    #[error("the destination does not answer")]
    ConnectTimeout,
    #[error("the gateway's lists of destinations lack it")]
    NotListed,
    #[error("the service has outbound.max_connections connections")]
    ConnectionLimit,
    /// The instance tries another gateway.
    #[error("the gateway is full or is closing its connections")]
    Unavailable,
}

impl ConnectFailure {
    pub(super) fn to_abort_reason(self) -> AbortReason {
        AbortReason::Service(self as u64)
    }

    pub(super) fn from_abort_reason(reason: AbortReason) -> Self {
        Self::iter().find(|it| it.to_abort_reason() == reason).unwrap_or(Self::Unavailable)
    }
}

impl From<io::ErrorKind> for ConnectFailure {
    fn from(kind: io::ErrorKind) -> Self {
        match kind {
            io::ErrorKind::ConnectionRefused => Self::Refused,
            io::ErrorKind::HostUnreachable => Self::HostUnreachable,
            io::ErrorKind::TimedOut => Self::ConnectTimeout,
            io::ErrorKind::QuotaExceeded => Self::Unavailable,
            _ => Self::NetworkUnreachable,
        }
    }
}

pub(super) fn encode_payload(value: &impl Serialize) -> Vec<u8> {
    let mut payload = Vec::new();
    crate::frame::append_encoded(value, &mut payload);
    payload
}

/// Ignores further bytes, so that a later release can append fields.
pub(super) fn decode_payload<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(payload).ok().map(|(value, _)| value)
}
