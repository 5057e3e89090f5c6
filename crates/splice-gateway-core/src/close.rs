//! Why and how a client's connection ended.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use splice_api::Scheme;
use splice_proto::{
    frame::AbortReason,
    id::{Epoch, MoveId, StreamId},
    tunnel::Offsets,
};
use strum::IntoEnumIterator;

use crate::service::Service;

/// Why a client's connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum CloseReason {
    Finished,
    // `iter_all` and `as_str` use the `AbortReason` instead.
    #[strum(disabled)]
    Aborted(AbortReason),
    /// No listen URL matches the address, server name and ALPN.
    NoService,
    HandshakeFailed,
    HandshakeTimeout,
    /// A newer handshake displaced this one.
    HandshakeLimit,
    DescriptorLimit,
    /// No instance of the service accepted the connection in time.
    ConnectTimeout,
    /// The client stopped reading the last bytes of a connection that the service had closed.
    LingerTimeout,
    /// An operator has banned the client's address.
    Banned,
    /// The client's prefix is at an operator's limit.
    PrefixLimit,
    /// The client of a UDP flow sent nothing for the idle timeout.
    IdleTimeout,
    /// A newer UDP flow displaced this unconfirmed one.
    FlowEvicted,
    /// The instance's release cannot carry the client's protocol.
    OutdatedInstance,
}

/// What is known about a connection when it ends.
pub struct CloseRecord {
    pub reason: CloseReason,
    pub client_address: SocketAddr,
    pub service: Option<Arc<Service>>,
    pub scheme: Option<Scheme>,
    /// The id within the gateway's tunnel.
    pub stream: Option<StreamId>,
    /// The id that the service sees.
    pub service_stream_id: Option<std::num::NonZeroU64>,
    pub offsets: Option<Offsets>,
    pub duration: Option<Duration>,
    pub backend: BackendStatus,
    pub detail: Option<String>,
}

/// Where a service was when one of its connections ended.
#[derive(Debug, Default, Clone, Copy)]
pub struct BackendStatus {
    pub epoch: Option<Epoch>,
    /// The latest move that was granted, finished or not.
    pub move_id: Option<MoveId>,
    /// Since the gateway followed that move, if it has and no later change of the holder.
    pub time_since_move: Option<Duration>,
}

impl CloseReason {
    /// Returns one reason for each value of [`Self::as_str`].
    pub fn iter_all() -> impl Iterator<Item = Self> {
        AbortReason::iter().map(Self::Aborted).chain(Self::iter())
    }

    /// Returns what the service learns of a stream that is still open.
    pub fn to_abort_reason(self) -> AbortReason {
        match self {
            Self::Aborted(reason) => reason,
            Self::DescriptorLimit => AbortReason::BudgetExhausted,
            Self::Banned => AbortReason::Client(0),
            _ => AbortReason::ClientTimeout,
        }
    }

    /// Returns whether the cluster lost the connection. No client can cause a flood of these.
    pub fn is_caused_by_cluster(self) -> bool {
        use AbortReason::*;
        matches!(
            self,
            Self::Aborted(
                Takeover
                    | ServiceDeleted
                    | UnknownTunnel
                    | GatewayLost
                    | GatewayShutdown
                    | LinkProtocol
                    | OffsetMismatch
            )
        )
    }

    /// Returns the name used in logs and metric labels.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Aborted(reason) => reason.as_str(),
            _ => self.into(),
        }
    }
}

impl From<AbortReason> for CloseReason {
    fn from(reason: AbortReason) -> Self {
        Self::Aborted(reason)
    }
}

impl CloseRecord {
    pub fn new(reason: CloseReason, client_address: SocketAddr) -> Self {
        Self {
            reason,
            client_address,
            service: None,
            scheme: None,
            stream: None,
            service_stream_id: None,
            offsets: None,
            duration: None,
            backend: BackendStatus::default(),
            detail: None,
        }
    }

    pub fn with_detail(self, detail: impl ToString) -> Self {
        Self { detail: Some(detail.to_string()), ..self }
    }
}
