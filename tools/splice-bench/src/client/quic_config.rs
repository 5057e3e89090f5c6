//! The QUIC transport parameters of a workload's clients.

use std::time::Duration;

use quinn_proto::{TransportConfig, VarInt};

use crate::transport::QuicLimits;

const IDLE_TIMEOUT_MS: u32 = 60_000;
/// Below the 30 s after which NATs and QUIC servers commonly forget a flow.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Each costs memory from the start.
const ONE_WAY_STREAM_LIMIT: u32 = 32;

pub fn build_transport_config(limits: QuicLimits) -> TransportConfig {
    let QuicLimits { receive_window, has_own_streams } = limits;
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(if has_own_streams { ONE_WAY_STREAM_LIMIT } else { 0 }.into())
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .mtu_discovery_config(None);
    if let Some(window) = receive_window {
        config.stream_receive_window(window.max(1).into());
    }
    config
}
