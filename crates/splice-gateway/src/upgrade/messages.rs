//! What the two processes of an upgrade send each other.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use socket2::Socket;
use splice_client::ControlAddresses;
pub(crate) use splice_gateway_core::upgrade::format::{PredecessorStatus, Reply};
use splice_gateway_core::{BackendState, FollowedHolder, udp::FlowState};
use splice_identity::CredentialFiles;
use splice_proto::id::{Incarnation, MapVersion, ServiceId};

use super::channel::ChannelState;
use crate::{
    descriptors::{DescriptorIndex, ImportedDescriptors},
    links::LinkState,
    quic::ForwardingTarget,
    tcp::{ClientState, ConnectionState},
};

/// The encoding is positional, and release 0.4.0 reads only this version. So a type never changes,
/// and a new variant goes only to a process that has shown that it reads it.
pub(super) const FORMAT_VERSION: u32 = 1;

/// The predecessor's first message, or why it refuses.
pub(crate) type OfferResult = Result<Offer, String>;

/// Everything but the connections.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) identity: String,
    pub(crate) group: String,
    pub(crate) incarnation: Incarnation,
    pub(crate) boot_id: u64,
    pub(crate) worker_count: usize,
    /// The descriptors that clients, links and listeners use now.
    pub(crate) descriptor_count: usize,
    pub(crate) map: MapState,
    pub(crate) lock_id: u64,
    pub(crate) lock_file: DescriptorIndex,
    pub(crate) upgrade_listener: DescriptorIndex,
    pub(crate) forwarding_socket: DescriptorIndex,
    pub(crate) listeners: Vec<ListenerState>,
    pub(crate) auxiliary_sockets: Vec<ListenerState>,
    /// The sender and the earlier processes that still run, each with its channel for [`Report`]s.
    pub(crate) predecessors: Vec<(PredecessorState, ChannelState)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MapState {
    pub(crate) version: MapVersion,
    /// The time since control last confirmed it.
    pub(crate) age: Duration,
    /// A `GatewayView`, which is extended by the rules of the API, and the ticket keys.
    pub(crate) snapshot_json: String,
}

/// The sockets of one bound address.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListenerState<S = DescriptorIndex> {
    pub(crate) is_udp: bool,
    pub(crate) address: SocketAddr,
    pub(crate) sockets: Vec<S>,
}

impl ListenerState {
    pub(crate) fn take_sockets(
        self,
        descriptors: &mut ImportedDescriptors,
    ) -> anyhow::Result<ListenerState<Socket>> {
        let sockets =
            self.sockets.iter().map(|&index| descriptors.take(index)).collect::<Result<_, _>>()?;
        Ok(ListenerState { is_udp: self.is_udp, address: self.address, sockets })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PredecessorState {
    pub(crate) pid: u32,
    pub(crate) quic: ForwardingTarget,
    pub(crate) status: PredecessorStatus,
}

/// From the predecessor, while it is frozen.
#[derive(Serialize, Deserialize)]
pub(crate) enum TunnelExport {
    /// A worker decodes the [`TunnelState`] in `state`.
    Tunnel {
        service_id: ServiceId,
        worker_index: usize,
        client_count: usize,
        #[serde(with = "serde_bytes")]
        state: Vec<u8>,
    },
    End(Vec<FollowedHolder>),
    /// The sockets of `udp://` listeners, if there are any. Release 0.4.0 lacks this variant and the
    /// next, and cannot read a map with such a URL either.
    UdpSockets(Vec<ListenerState>),
    /// The worker of `port` decodes the [`FlowExport`] in `state`.
    UdpFlows {
        port: u16,
        #[serde(with = "serde_bytes")]
        state: Vec<u8>,
    },
    /// Release 0.4.0 cannot read it, so an upgrade to that release fails instead of losing the legs.
    OutboundSession(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The indexes of the earlier processes that have not answered [`Directive::PassQuicTunnels`].
    /// Release 0.4.0 cannot read it, so an upgrade to that release fails instead of losing the batch.
    /// It is also sent, possibly empty, while a client has IDs that release 0.4.0 would reset.
    PendingQuicRequests(Vec<u8>),
}

/// One tunnel with its links and clients.
#[derive(Serialize, Deserialize)]
pub(crate) struct TunnelState {
    pub(crate) backend: BackendState,
    pub(super) links: Vec<LinkState>,
    pub(super) clients: Vec<ClientState>,
}

/// UDP flows of one public port.
#[derive(Serialize, Deserialize)]
pub(crate) struct FlowExport {
    /// The tunnel whose clients they are. Ended flows have none.
    pub(crate) tunnel: Option<(BackendState, Vec<LinkState>)>,
    pub(crate) flows: Vec<FlowState>,
}

impl FlowExport {
    pub(crate) fn count_open_flows(&self) -> usize {
        if self.tunnel.is_some() { self.flows.len() } else { 0 }
    }
}

/// From a predecessor, after the commit.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    Status(PredecessorStatus),
    /// A connection that had no tunnel at the commit.
    Connection(Box<ConnectionState>),
    /// A `ProcessSummary` in JSON. It answers `LoadCredentials` and `Poll`.
    Summary(String),
    /// Answers [`Directive::PassQuicTunnels`], with encoded `quic::TunnelState`s.
    QuicTunnels(Vec<ByteBuf>),
}

/// To a predecessor, after the commit. The end of the channel tells it to exit.
#[derive(Serialize, Deserialize)]
pub(crate) enum Directive {
    /// The gateway has registered again.
    Incarnation(Incarnation),
    /// The credentials may have changed.
    LoadCredentials(CredentialFiles),
    /// Reset the remaining connections, and exit.
    Stop,
    /// A [`SharedSettings`] in JSON. It goes only to a process that has sent a `Summary`.
    Poll(String),
    /// Confirms the last [`Report::QuicTunnels`]. With the newest process's map version, it asks for
    /// the next one. It goes only to a process that has named its format in a `Summary`, or has sent one.
    PassQuicTunnels(Option<MapVersion>),
}

/// What each process of a gateway takes from the newest one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedSettings {
    pub(crate) control_addresses: ControlAddresses,
    /// The newest process has reached `timeouts.shutdown_ms`.
    #[serde(default)]
    pub(crate) should_finish_input: bool,
}

#[test]
fn messages_of_format_version_1_decode() {
    splice_golden::assert_samples_decode!("upgrade_offer", OfferResult);
    splice_golden::assert_samples_decode!("upgrade_reply", Reply);
    splice_golden::assert_samples_decode!("upgrade_transfer", TunnelExport);
    splice_golden::assert_samples_decode!("upgrade_tunnel", TunnelState);
    splice_golden::assert_samples_decode!("upgrade_flows", FlowExport);
    splice_golden::assert_samples_decode!("upgrade_report", Report);
    splice_golden::assert_samples_decode!("upgrade_directive", Directive);
}
