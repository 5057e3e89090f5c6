//! The gateway's TOML configuration.

use std::{
    net::{IpAddr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    thread,
};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use splice_client::ControlAddresses;
use splice_gateway_core::udp::UdpOptions;
use splice_identity::CredentialFiles;
use splice_node::{NodeConfig, ReloadableConfig};

/// QUIC connection ids carry the worker index in one byte.
const MAX_WORKER_COUNT: usize = 256;

/// Configuration of one gateway. Relative paths start at the file's directory.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The gateway serves only the services of this group.
    pub group: String,
    pub control_addresses: ControlAddresses,
    /// Holds the socket for upgrades, and a lock that proves that earlier processes have exited.
    pub data_directory: PathBuf,
    /// What `0.0.0.0` and `[::]` mean in a listen URL. A family without an entry uses all of the
    /// machine's addresses.
    pub public_ips: Vec<IpAddr>,
    /// The addresses that endpoints and DNS give to clients, if NAT makes them differ from
    /// `public_ips`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub advertised_ips: Vec<IpAddr>,
    /// Gateways with equal values fail together, so a service prefers gateways with different ones.
    /// Default: the machine's boot id.
    pub failure_domain: Option<String>,
    /// Binds one wildcard socket per port instead of one socket per address, for AnyIP and TPROXY.
    /// Off by default because it occupies the port on every address of the machine.
    pub bind_wildcard: bool,
    /// Lets another gateway on this machine bind the same addresses. Off by default
    /// because it also hides an accidental address conflict.
    pub reuse_port: bool,
    /// Load balancers whose TCP connections must start with a PROXY protocol header.
    pub proxy_protocol_sources: Vec<ipnet::IpNet>,
    /// Event loops. Default: one per available core.
    pub worker_count: Option<NonZeroUsize>,
    /// Pins each busy worker while nothing competes for its CPU, if the process has one CPU for each.
    pub pin_workers: bool,
    /// How the workers read and write TCP sockets.
    pub io_driver: IoDriver,
    /// Serves metrics, health and readiness over plain HTTP.
    pub metrics_address: Option<SocketAddr>,
    /// Budget for all buffered payload, in MiB.
    pub buffer_mib: usize,
    /// The most that batching in a worker and its instances delays a request and its reply together.
    /// It applies only as far as the worker's core is full. 0 turns this off.
    pub latency_budget_us: u16,
    /// Limits the part of that budget for which small writes to a link wait.
    pub link_write_delay_us: u16,
    /// The longest that a worker waits to batch events, for that budget or while it competes for a
    /// CPU. 0 turns this off.
    pub max_batching_delay_us: u16,
    /// A relay for all links, which receives the line `IP:PORT` first. For fault injection only.
    pub link_proxy: Option<SocketAddr>,
    /// The cluster certificate, which also gives the gateway its name.
    pub credentials: CredentialFiles,
    /// Certificates for TLS and QUIC clients. The first is the fallback for unknown server names.
    pub certificates: Vec<CertificateFiles>,
    pub limits: Limits,
    pub timeouts: Timeouts,
    pub quic: QuicOptions,
    pub udp: UdpOptions,
    pub dns: crate::DnsOptions,
    #[serde(skip_serializing_if = "crate::OutboundOptions::is_default")]
    pub outbound: crate::OutboundOptions,
    /// Off by default, because it needs a network helper and a hook for the operator's network. See
    /// `journal/gateway-evacuation.md`.
    pub evacuation: Option<crate::EvacuationOptions>,
}

/// The kernel interface for the small messages of TCP clients and links.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IoDriver {
    /// io_uring where the kernel permits it, and otherwise epoll. It saves system calls, but is off
    /// because its bookkeeping cost more CPU time than they did. Try it where system calls are slow.
    /// See `journal/io-uring.md`.
    Auto,
    IoUring,
    #[default]
    Epoll,
}

/// A PEM certificate chain and its PEM private key. Both are reloaded when they change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// Bounds on what clients can make the gateway hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Unfinished TLS handshakes, and separately QUIC ones. Default: 2,048 a worker, at least 4,096.
    pub max_handshakes: Option<usize>,
    /// QUIC and WebTransport connections. They need no descriptor, so nothing else bounds them.
    pub max_quic_connections: usize,
    /// TCP and QUIC connections from one client prefix. Default: no limit but the fair share.
    pub max_connections_per_prefix: Option<NonZeroU32>,
    /// New ones a second, which may all arrive at once. Default: no limit.
    pub max_new_connections_per_prefix_per_s: Option<NonZeroU32>,
    /// The length of the prefixes that those two limits count.
    pub ipv4_prefix_length: u8,
    pub ipv6_prefix_length: u8,
    /// Descriptors that clients cannot use, so that links can. Default: 1/16 of the limit.
    pub reserved_descriptors: Option<usize>,
    /// `SO_RCVBUF` and `SO_SNDBUF` of a client socket that is not in a bulk transfer.
    pub client_socket_buffer_bytes: usize,
    /// Close log lines per second and reason. The rest are only counted, unless the cluster
    /// caused them.
    pub close_logs_per_s: u32,
}

/// Timeouts, in milliseconds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// From accept to the end of the client's handshake.
    pub handshake_ms: u64,
    /// How long a new client waits for a tunnel to its service.
    pub connect_ms: u64,
    /// Idle time before a client is probed. One that does not answer is freed after twice this.
    pub keepalive_ms: u64,
    /// How long a cleanly closed connection may make no progress in delivering its last bytes.
    pub linger_ms: u64,
    /// Silence after which a link is dialled again.
    pub link_ms: u64,
    /// How long a service's clients wait for a new link before they are reset. Instances apply it too.
    pub tunnel_ms: u64,
    /// After SIGTERM, how long the gateway still accepts clients while it reports not ready.
    pub shutdown_delay_ms: u64,
    /// After SIGTERM, when the remaining connections are reset.
    pub shutdown_ms: u64,
    /// How long connections stay frozen for a successor that neither commits nor exits.
    pub upgrade_ms: u64,
}

/// Options of QUIC and WebTransport.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QuicOptions {
    /// The private UDP address to which other gateways forward packets. Default: a free port of
    /// the address that reaches the first control node.
    pub forwarding_address: Option<SocketAddr>,
    /// Bidirectional streams that one client may have open.
    pub max_bidirectional_streams: u16,
    /// Unidirectional streams that one client may have open. HTTP/3 itself needs three.
    pub max_unidirectional_streams: u16,
    /// Whether a client of steady small messages gets only 3 KiB of credit, so that it can change
    /// its address during a gateway's pause. See `journal/pause-recovery.md`.
    pub withhold_credit: bool,
    /// Whether this process takes over the QUIC connections of the one that it replaces. Without
    /// it they do not stall, but that process runs until they have all ended. See
    /// `journal/quic-transfer.md`.
    pub inherit_connections: bool,
    /// The public network interface on which established connections use AF_XDP.
    ///
    /// It saves the kernel's IP and UDP processing. Off because those packets then bypass the
    /// firewall, traffic control and packet capture, and because attaching resets some devices. Set
    /// it on a dedicated gateway machine with much QUIC traffic. See `journal/quic-xdp.md`.
    pub xdp_interface: Option<String>,
}

impl Config {
    /// Returns a configuration with every optional field at its default.
    pub fn new(control_addresses: Vec<SocketAddr>) -> Self {
        Self { control_addresses: control_addresses.into(), ..Self::default() }
    }

    /// A handshake holds its slot for a round trip, so a worker's rate needs slots of its own.
    pub(crate) fn get_max_handshakes(&self) -> usize {
        self.limits.max_handshakes.unwrap_or_else(|| 2048 * self.get_worker_count().max(2))
    }

    /// Checks the value ranges that the types do not express.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.control_addresses.is_empty(), "control_addresses is empty");
        self.dns.validate()?;
        self.outbound.validate()?;
        self.evacuation.iter().try_for_each(|options| options.validate(self))?;
        splice_api::validate_name("group", &self.group)?;
        if let Some(domain) = &self.failure_domain {
            splice_api::validate_name("failure domain", domain)?;
        }
        let (limits, timeouts, udp) = (&self.limits, &self.timeouts, &self.udp);
        const HOUR_MS: u64 = 3_600_000;
        for (key, value, range) in [
            ("worker_count", self.get_worker_count() as u64, 1..=MAX_WORKER_COUNT as u64),
            ("buffer_mib", self.buffer_mib as u64, 1..=1 << 20),
            ("limits.max_handshakes", self.get_max_handshakes() as u64, 1..=1 << 24),
            ("limits.max_quic_connections", limits.max_quic_connections as u64, 1..=1 << 24),
            (
                "limits.client_socket_buffer_bytes",
                limits.client_socket_buffer_bytes as u64,
                4096..=1 << 28,
            ),
            ("udp.idle_timeout_ms", udp.idle_timeout_ms, 100..=HOUR_MS),
            ("udp.max_flows", udp.max_flows as u64, 1..=1 << 24),
            ("udp.max_unconfirmed_flows", udp.max_unconfirmed_flows as u64, 1..=1 << 24),
            ("udp.new_flows_per_s", udp.new_flows_per_s.into(), 1..=1 << 24),
            ("udp.new_flows_per_source_per_s", udp.new_flows_per_source_per_s.into(), 1..=1 << 24),
            ("limits.ipv4_prefix_length", limits.ipv4_prefix_length.into(), 0..=32),
            ("limits.ipv6_prefix_length", limits.ipv6_prefix_length.into(), 0..=128),
            ("timeouts.handshake_ms", timeouts.handshake_ms, 1..=HOUR_MS),
            ("timeouts.connect_ms", timeouts.connect_ms, 1..=HOUR_MS),
            ("timeouts.keepalive_ms", timeouts.keepalive_ms, 1000..=HOUR_MS),
            ("timeouts.linger_ms", timeouts.linger_ms, 1..=HOUR_MS),
            ("timeouts.upgrade_ms", timeouts.upgrade_ms, 10..=HOUR_MS),
            ("timeouts.link_ms", timeouts.link_ms, 100..=HOUR_MS),
            ("timeouts.tunnel_ms", timeouts.tunnel_ms, 1000..=HOUR_MS),
            (
                "timeouts.shutdown_ms",
                timeouts.shutdown_ms,
                timeouts.shutdown_delay_ms..=720 * HOUR_MS,
            ),
        ] {
            ensure!(range.contains(&value), "{key} = {value} is outside the range {range:?}");
        }
        Ok(())
    }

    /// Returns `worker_count`, or the number of cores that this process may use.
    pub fn get_worker_count(&self) -> usize {
        let count_cores = || thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.worker_count.map_or_else(|| count_cores().min(MAX_WORKER_COUNT), NonZeroUsize::get)
    }
}

impl ReloadableConfig for Config {
    const RELOADABLE_KEYS: &[&str] = &["control_addresses", "credentials", "certificates"];
    const RESTART_ADVICE: &str = "run `splice gateway --upgrade`, which keeps the connections";
}

impl NodeConfig for Config {
    fn resolve_paths(&mut self, directory: &Path) {
        self.data_directory = directory.join(&self.data_directory);
        self.credentials = self.credentials.resolve_paths(directory);
        for files in &mut self.certificates {
            files.certificate_file = directory.join(&files.certificate_file);
            files.key_file = directory.join(&files.key_file);
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            group: "default".to_owned(),
            control_addresses: ControlAddresses::default(),
            credentials: CredentialFiles::default(),
            link_proxy: None,
            max_batching_delay_us: 1500,
            latency_budget_us: 6000,
            pin_workers: true,
            link_write_delay_us: 2000,
            data_directory: "data".into(),
            public_ips: Vec::new(),
            advertised_ips: Vec::new(),
            failure_domain: None,
            bind_wildcard: false,
            reuse_port: false,
            proxy_protocol_sources: Vec::new(),
            worker_count: None,
            io_driver: IoDriver::default(),
            metrics_address: None,
            buffer_mib: 256,
            certificates: Vec::new(),
            limits: Limits::default(),
            timeouts: Timeouts::default(),
            quic: QuicOptions::default(),
            udp: UdpOptions::default(),
            dns: Default::default(),
            outbound: Default::default(),
            evacuation: None,
        }
    }
}

impl Limits {
    pub(crate) fn get_prefix_limits(&self) -> splice_gateway_core::PrefixLimits {
        splice_gateway_core::PrefixLimits {
            max_connections: self.max_connections_per_prefix,
            max_connections_per_s: self.max_new_connections_per_prefix_per_s,
            ipv4_prefix_len: self.ipv4_prefix_length,
            ipv6_prefix_len: self.ipv6_prefix_length,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_handshakes: None,
            max_quic_connections: 200_000,
            max_connections_per_prefix: None,
            max_new_connections_per_prefix_per_s: None,
            ipv4_prefix_length: 32,
            ipv6_prefix_length: 64,
            reserved_descriptors: None,
            client_socket_buffer_bytes: 64 * 1024,
            close_logs_per_s: 100,
        }
    }
}

impl Default for QuicOptions {
    fn default() -> Self {
        Self {
            forwarding_address: None,
            max_bidirectional_streams: 256,
            max_unidirectional_streams: 256,
            withhold_credit: true,
            inherit_connections: true,
            xdp_interface: None,
        }
    }
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            handshake_ms: 10_000,
            connect_ms: 10_000,
            keepalive_ms: 60_000,
            linger_ms: 60_000,
            link_ms: 6_000,
            tunnel_ms: 60_000,
            shutdown_delay_ms: 0,
            shutdown_ms: 30_000,
            upgrade_ms: 3_000,
        }
    }
}
