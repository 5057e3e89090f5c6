//! Prometheus metrics. No label names a service, an instance or an address.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

/// Counters with one label.
pub(crate) type LabelledCounter = Family<[(&'static str, &'static str); 1], Counter>;

splice_node::define_metrics! {
    prefix = "splice_gateway";
    /// Client connections that have finished their handshake.
    connections: Gauge,
    /// Client connections that were opened to a service, by protocol.
    opens: LabelledCounter,
    /// Client connections that ended or were refused, by reason.
    closes: LabelledCounter,
    /// Connections of services to destinations, whose legs this gateway holds.
    outbound_connections: Gauge,
    /// Outbound connections that services have asked for.
    outbound_opens: Counter,
    /// Outbound connections that ended or were refused, by reason.
    outbound_closes: LabelledCounter,
    /// Closes that the rate limit kept out of the log.
    suppressed_close_logs: Counter,
    /// Log lines that stderr did not accept.
    dropped_log_lines: Counter,
    /// Client TLS handshakes in progress.
    handshakes: Gauge,
    /// Client QUIC handshakes in progress.
    quic_handshakes: Gauge,
    /// QUIC clients that had to prove their address with a Retry.
    quic_retries: Counter,
    /// QUIC packets passed to another worker.
    quic_transferred_packets: Counter,
    /// QUIC packets passed to another gateway.
    quic_forwarded_packets: Counter,
    /// QUIC packets dropped between workers or because sending failed.
    quic_dropped_packets: Counter,
    /// 1 while the XDP program is attached to the configured interface.
    quic_xdp_attached: Gauge,
    /// QUIC packets received through AF_XDP.
    quic_xdp_received_packets: Counter,
    /// QUIC packets sent through AF_XDP.
    quic_xdp_sent_packets: Counter,
    /// UDP flows, including ended ones whose client has not been silent for the idle timeout.
    udp_flows: Gauge,
    /// Changes of UDP flows that control has committed.
    udp_flow_records: Counter,
    /// UDP flows of all gateways that the map keeps from the next owner of their port.
    udp_former_flows: Gauge,
    /// Datagrams that `udp://` listeners received.
    udp_received_datagrams: Counter,
    /// Datagrams that `udp://` listeners sent.
    udp_sent_datagrams: Counter,
    /// Datagrams of `udp://` listeners that were not passed on, by reason.
    udp_dropped_datagrams: LabelledCounter,
    /// Links to instances, including standby links and dials in progress.
    links: Gauge,
    /// Client and link sockets that are read through io_uring.
    io_uring_sockets: Gauge,
    /// Dials and links that failed, by reason.
    link_failures: LabelledCounter,
    /// Plaintext bytes read from links.
    link_received_bytes: Counter,
    /// Plaintext bytes written to links.
    link_sent_bytes: Counter,
    /// Batches of frames written to links.
    link_writes: Counter,
    /// Moves and readdresses that tunnels followed.
    moves: Counter,
    /// The source's freeze plus the time until the target answered, for each tunnel that moved.
    stall_seconds: Histogram = Histogram::new(exponential_buckets(0.000_25, 2.0, 16)),
    /// Payload bytes that are buffered or promised as credit.
    budget_used_bytes: Gauge,
    /// The highest sample of the used budget.
    budget_peak_bytes: Gauge,
    /// The payload budget.
    budget_limit_bytes: Gauge,
    /// Descriptors that remain, the reserve for links included.
    available_descriptors: Gauge,
    /// Time that workers spent outside their wait for events.
    worker_busy_seconds: Counter<f64, AtomicU64>,
    /// Services in this gateway's group.
    services: Gauge,
    /// Public addresses that could not be bound.
    listen_errors: Gauge,
    /// The map version that every worker has applied.
    map_version: Gauge,
    /// Time since a control node with a quorum last confirmed the map.
    map_age_seconds: Gauge<f64, AtomicU64>,
    /// 1 if the map has not been confirmed for several keepalive intervals.
    map_stale: Gauge,
    /// Earlier processes that still serve connections after an upgrade.
    predecessors: Gauge,
    /// 1 if the gateway accepts no new clients.
    draining: Gauge,
    /// 1 while the gateway is the source of an evacuation.
    evacuating: Gauge,
    /// Evacuations of this gateway that have ended, by result.
    evacuations: LabelledCounter,
    /// Connections that evacuations have passed to other gateways.
    evacuated_connections: Counter,
    /// Flows on shared addresses whose packets this gateway has recently passed to their owner.
    shared_remote_flows: Gauge,
    /// Packets for shared addresses that were passed to another gateway.
    shared_forwarded_packets: Counter,
    /// Packets for shared addresses that were over a limit, or whose owner was not found in time.
    shared_dropped_packets: Counter,
    /// Unix time at which the first public certificate expires.
    public_certificate_expiry_timestamp_seconds: Gauge,
    /// Public certificate pairs on disk that cannot be used.
    invalid_public_certificates: Gauge,
}
