//! What the two gateways of an evacuation send each other.
//!
//! The encoding is positional, and a runbook evacuates to a machine with another release. So a type
//! never changes, and a new variant goes only to a target whose [`Welcome`] has listed it.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_gateway_core::evacuation::{BatchId, Decision, Reply};
use splice_net_admin::tcp::SocketRecord;
use splice_proto::id::{MapVersion, ServiceId};

/// The source's first message on each connection. The answer is a [`Greeting`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Hello {
    /// Random. A restarted source continues under a new one, because it has lost its decisions.
    pub(super) evacuation_id: u64,
    /// That of the first [`Welcome`]. Without it, the target only answers whether it would accept.
    pub(super) target_boot_id: Option<u64>,
    pub(super) public_ips: Vec<IpAddr>,
    /// False after a reboot or the hook's `remove`. The source can then only continue a session.
    pub(super) has_public_ips: bool,
    pub(super) map_version: MapVersion,
    /// Those that need a descriptor.
    pub(super) connection_count: usize,
    pub(super) quic_connection_count: usize,
    pub(super) buffer_bytes: usize,
    pub(super) udp_flow_count: usize,
    /// The public addresses that have those flows.
    pub(super) udp_addresses: Vec<SocketAddr>,
}

/// The target's first message, or why it refuses.
pub(super) type Greeting = Result<Welcome, String>;

#[derive(Serialize, Deserialize)]
pub(super) struct Welcome {
    /// Another value shows that the target has restarted, and has lost the moved connections.
    pub(super) boot_id: u64,
    /// Names the variants of [`Record`] and [`SocketRecord`] that it reads beyond the first ones.
    pub(super) extensions: Vec<String>,
    /// Where sidecars dial it.
    pub(super) outbound_address: SocketAddr,
}

#[derive(Serialize, Deserialize)]
pub(super) enum SourceMessage {
    /// Ethernet frames for the moving addresses.
    Packets(Vec<ByteBuf>),
    Ping,
    Request(Request),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Each record has one socket for each descriptor index in its state.
    Batch(BatchId, Vec<(Record, Vec<SocketRecord>)>),
    Decision(Decision),
    /// Run the hook, unless that has succeeded.
    AddAddresses,
    CountReassignments,
    /// The evacuation has ended.
    Close,
    /// The source has no leg left, and forwards. It has no answer, and `AddAddresses` implies it.
    ReleaseOutboundIps,
}

#[derive(Serialize, Deserialize)]
pub(super) enum TargetMessage {
    Pong,
    /// With the reason of a refusal.
    Reply(Reply, String),
    AddressesAdded(Result<(), String>),
    /// The moved tunnels that no holder has attached yet.
    PendingReassignments(usize),
}

/// The bytes are those that an upgrade transfers.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Record {
    /// A `TunnelState`, without links.
    Tunnel(ServiceId, ByteBuf),
    /// The `ConnectionState` of a connection without a tunnel.
    Connection(ByteBuf),
    /// A `FlowExport` of this public port, without links.
    UdpFlows(u16, ByteBuf),
    /// A `quic::TunnelState` in the named format.
    QuicTunnel(String, ByteBuf),
    /// An `EvacuatedSession`.
    OutboundSession(ByteBuf),
}

impl Record {
    pub(super) fn get_state(&self) -> &[u8] {
        let (Self::Tunnel(_, state)
        | Self::Connection(state)
        | Self::OutboundSession(state)
        | Self::UdpFlows(_, state)
        | Self::QuicTunnel(_, state)) = self;
        state
    }
}
