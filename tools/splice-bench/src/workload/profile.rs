//! The `[profile.*]` tables: how clients and their service behave.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The behaviour of one group's clients and services.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    pub about: String,
    /// The share of connections on each protocol.
    pub protocols: BTreeMap<Protocol, f64>,
    pub quic_streams: u16,
    pub flows: Vec<Flow>,
    pub rate_sigma: f64,
    /// Members per room; 0 means the whole service.
    pub room_size: usize,
    pub room_leaves_together: bool,
    /// Mean connection lifetime; 0 means no churn.
    pub session_mean_s: f64,
    pub join_bytes: Distribution,
    /// The share of each ending. If empty, every ending is clean.
    pub close: BTreeMap<Ending, f64>,
    pub half_close: HalfClose,
    pub slow: SlowReaders,
    pub stuck: StuckReaders,
    pub split: SplitWrites,
    pub path: PathImpairment,
    /// Mean time between a QUIC client's source-port changes; 0 means never.
    pub rebind_mean_s: f64,
    pub reconnect_ms: Distribution,
    /// 0 disables the timeout.
    pub idle_timeout_s: f64,
    /// A timed client gives up on a connection that stays silent this long after an echo request.
    /// 0 disables the timeout.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_timeout_s: Option<f64>,
    pub send_queue_bytes: usize,
    pub client_rcvbuf_bytes: Option<u32>,
    pub state: StateSize,
}

impl Default for Profile {
    fn default() -> Self {
        Self {
            about: String::new(),
            protocols: BTreeMap::new(),
            quic_streams: 1,
            flows: Vec::new(),
            rate_sigma: 0.0,
            room_size: 0,
            room_leaves_together: false,
            session_mean_s: 0.0,
            join_bytes: Distribution::default(),
            close: BTreeMap::new(),
            half_close: HalfClose::default(),
            slow: SlowReaders::default(),
            stuck: StuckReaders::default(),
            split: SplitWrites::default(),
            path: PathImpairment::default(),
            rebind_mean_s: 0.0,
            reconnect_ms: Distribution::Uniform { min: 1_000.0, max: 5_000.0 },
            idle_timeout_s: 90.0,
            reply_timeout_s: None,
            send_queue_bytes: 4 << 20,
            client_rcvbuf_bytes: None,
            state: StateSize::default(),
        }
    }
}

/// A client protocol that the load generator speaks. A workload cannot name WebTransport.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    Tcp,
    Tls,
    Ws,
    Wss,
    Quic,
    Udp,
}

impl Protocol {
    /// Returns the scheme of this protocol's listen URL.
    pub fn as_str(self) -> &'static str {
        self.to_scheme().as_str()
    }

    pub fn is_encrypted(self) -> bool {
        self.to_scheme().is_encrypted()
    }

    pub fn is_websocket(self) -> bool {
        self.to_scheme().is_websocket()
    }

    fn to_scheme(self) -> splice_sdk::Protocol {
        match self {
            Self::Tcp => splice_sdk::Protocol::Tcp,
            Self::Tls => splice_sdk::Protocol::Tls,
            Self::Ws => splice_sdk::Protocol::Ws,
            Self::Wss => splice_sdk::Protocol::Wss,
            Self::Quic => splice_sdk::Protocol::Quic,
            Self::Udp => splice_sdk::Protocol::Udp,
        }
    }
}

/// How a session ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Clean,
    Abort,
    Vanish,
    ClientHalf,
    ServerHalf,
}

/// One recurring kind of message.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flow {
    pub kind: FlowKind,
    #[serde(default)]
    pub arrival: Arrival,
    pub per_s: f64,
    pub bytes: Distribution,
    #[serde(default)]
    pub on_s: f64,
    #[serde(default)]
    pub off_s: f64,
    #[serde(default)]
    pub datagram: bool,
    #[serde(default)]
    pub own_stream: bool,
}

/// Who sends a flow's messages, and who receives them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowKind {
    Up,
    Down,
    Echo,
    Room,
    Broadcast,
}

/// The arrival process of a flow.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    #[default]
    Poisson,
    Periodic,
}

/// A random variable.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected a number, { min, max } or { median, p99, max }")]
pub enum Distribution {
    Constant(f64),
    Uniform { min: f64, max: f64 },
    LogNormal { median: f64, p99: f64, max: f64 },
}

impl Default for Distribution {
    fn default() -> Self {
        Self::Constant(0.0)
    }
}

/// What the other side sends after a half-close.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HalfClose {
    pub tail_bytes: Distribution,
    pub tail_s: Distribution,
}

/// Clients that read at a limited rate.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SlowReaders {
    pub share: f64,
    pub bytes_per_s: Distribution,
}

/// Clients that periodically stop reading.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StuckReaders {
    pub share: f64,
    pub for_s: Distribution,
    pub gap_s: Distribution,
    pub one_stream: bool,
}

/// Stream messages that are written in two parts.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SplitWrites {
    pub share: f64,
    pub gap_ms: Distribution,
}

/// Clients on a slow or lossy network path.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PathImpairment {
    pub share: f64,
    pub rtt_ms: Distribution,
    pub jitter_ms: Distribution,
    pub loss: f64,
}

/// The size and rate of change of a service's state.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StateSize {
    pub base_bytes: Distribution,
    pub per_conn_bytes: Distribution,
    pub dirty_share_per_s: f64,
}
