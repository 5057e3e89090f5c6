//! quinn's configuration, and the keys that the gateways of a group share.

use std::{sync::Arc, time::Duration};

use aws_lc_rs::{hkdf, hmac};
use quinn_proto::{Endpoint, EndpointConfig, ServerConfig, TransportConfig, VarInt};

use super::{
    QUIC_VERSION, congestion::HookedCubicFactory, connection_id::IdCodec, hmac_key::HmacKey,
    tls::TlsConfig, window::BASE_WINDOW, withheld_credit::INITIAL_CREDIT,
};
use crate::{
    config::Config,
    hello::{PreferredGroup, TlsConfigs},
};

/// Bytes of datagrams that a connection queues in each direction. Past it, the oldest are dropped.
pub(super) const DATAGRAM_QUEUE_LEN: usize = 64 * 1024;
/// quinn allocates for each stream that a client may open, so the limit starts low and grows.
const INITIAL_STREAM_LIMIT: u16 = 14;
/// quinn repeats an unanswered ServerHello after 3, 15 and 63 times this. Its default of 333 ms
/// leaves two repetitions within `timeouts.handshake_ms`. See `journal/full-size.md`.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Lets each worker reset 10,000 clients of a crashed predecessor per second.
const MIN_RESET_INTERVAL: Duration = Duration::from_micros(100);
/// Outlasts the retransmissions of a client that waits at the handshake limit.
const RETRY_TOKEN_LIFETIME: Duration = Duration::from_secs(60);
/// Half of the shortest UDP mapping lifetime that is common in NATs (RFC 9308 section 3.2).
const MAX_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

pub(super) fn get_idle_timeout(config: &Config) -> Duration {
    2 * Duration::from_millis(config.timeouts.keepalive_ms)
}

/// Returns a key that the gateways of `group` share.
pub(crate) fn derive_group_key(secret: u128, purpose: &str, group: &str) -> hkdf::Prk {
    let salt = format!("splice quic {purpose} {group}");
    hkdf::Salt::new(hkdf::HKDF_SHA256, salt.as_bytes()).extract(&secret.to_be_bytes())
}

/// One worker's configuration.
pub(super) struct Settings {
    pub(super) id_codec: IdCodec,
    pub(super) forwarding_key: hmac::Key,
    reset_key: HmacKey,
    server_config: Arc<ServerConfig>,
    /// Drops the Initial packets of unknown connections before deriving their keys.
    saturated_config: Arc<ServerConfig>,
}

impl Settings {
    /// Derives the keys from `secret` and the group's name. They outlive a restart, so the new
    /// process can reset the clients of the old one.
    pub(super) fn new(
        secret: u128,
        worker_index: usize,
        config: &Config,
        tls_configs: &TlsConfigs,
    ) -> Self {
        let derive_key = |purpose: &str| derive_group_key(secret, purpose, &config.group);
        let derive_hmac_secret = |purpose| {
            let (key, mut bytes) = (derive_key(purpose), [0; 32]);
            let result = key.expand(&[], hmac::HMAC_SHA256).and_then(|it| it.fill(&mut bytes));
            result.expect("one block is a valid length");
            bytes
        };
        let crypto = Arc::new(TlsConfig(tls_configs.get_config(None, PreferredGroup::default())));
        let mut server_config = ServerConfig::new(crypto, Arc::new(derive_key("retry")));
        server_config.transport_config(Arc::new(build_transport_config(config)));
        server_config.retry_token_lifetime(RETRY_TOKEN_LIFETIME);
        let mut saturated_config = server_config.clone();
        saturated_config.max_incoming(0);
        let id_codec = IdCodec {
            key: HmacKey::new(&derive_hmac_secret("connection-id")),
            gateway_id: Arc::default(),
            is_retrying: Arc::default(),
            process_index: 0,
            worker_index,
            worker_count: config.get_worker_count(),
        };
        let forwarding_key = hmac::Key::new(hmac::HMAC_SHA256, &derive_hmac_secret("forwarding"));
        let reset_key = HmacKey::new(&derive_hmac_secret("reset"));
        Self {
            id_codec,
            forwarding_key,
            reset_key,
            server_config: server_config.into(),
            saturated_config: saturated_config.into(),
        }
    }

    pub(super) fn create_endpoint(&self) -> Endpoint {
        let id_codec = self.id_codec.clone();
        let mut config = EndpointConfig::new(Arc::new(self.reset_key.clone()));
        config
            .cid_generator(move || Box::new(id_codec.clone()))
            .supported_versions(vec![QUIC_VERSION])
            .min_reset_interval(MIN_RESET_INTERVAL);
        Endpoint::new(Arc::new(config), Some(self.server_config.clone()), true, None)
    }

    /// Sets whether `endpoint` reports new connection attempts.
    pub(super) fn set_saturated(&self, endpoint: &mut Endpoint, is_saturated: bool) {
        let config = if is_saturated { &self.saturated_config } else { &self.server_config };
        endpoint.set_server_config(Some(config.clone()));
    }

    /// Returns the configuration of a connection that negotiates `alpn`.
    pub(super) fn build_server_config(
        &self,
        alpn: Option<&[u8]>,
        group: PreferredGroup,
        tls_configs: &TlsConfigs,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::clone(&self.server_config);
        config.crypto = Arc::new(TlsConfig(tls_configs.get_config(alpn, group)));
        Arc::new(config)
    }
}

pub(super) fn build_transport_config(config: &Config) -> TransportConfig {
    let idle_timeout = get_idle_timeout(config);
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(
            config.quic.max_bidirectional_streams.min(INITIAL_STREAM_LIMIT).into(),
        )
        .max_concurrent_uni_streams(
            config.quic.max_unidirectional_streams.min(INITIAL_STREAM_LIMIT).into(),
        )
        .stream_receive_window(VarInt::from_u32(BASE_WINDOW as u32))
        .receive_window(VarInt::from_u32(INITIAL_CREDIT as u32))
        .send_window(BASE_WINDOW as u64)
        .datagram_receive_buffer_size(Some(DATAGRAM_QUEUE_LEN))
        .datagram_send_buffer_size(DATAGRAM_QUEUE_LEN)
        .congestion_controller_factory(Arc::new(HookedCubicFactory::default()))
        .initial_rtt(INITIAL_ROUND_TRIP)
        .max_idle_timeout(idle_timeout.try_into().ok())
        .keep_alive_interval(Some((idle_timeout / 4).min(MAX_KEEPALIVE_INTERVAL)));
    transport
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::{super::test_peers::connect_peers, *};

    #[test]
    fn handshake_survives_six_seconds_of_lost_replies() {
        let (config, start_time) = (Config::new(Vec::new()), Instant::now());
        let [mut client, mut server] = connect_peers(&config, start_time);
        for time_ms in (0..config.timeouts.handshake_ms).step_by(10) {
            let now = start_time + Duration::from_millis(time_ms);
            client.poll_packets(now).iter().for_each(|packet| server.handle_packet(packet, now));
            let replies = server.poll_packets(now);
            if time_ms >= 6_000 {
                replies.iter().for_each(|packet| client.handle_packet(packet, now));
            }
        }
        assert!(!server.get_connection().is_handshaking());
    }

    /// The limits are those of IPv6's minimum, WireGuard, PPPoE over IPv6, and Ethernet.
    #[test]
    fn mtu_search_ends_near_the_limit_of_the_path() {
        for max_len in [1252, 1392, 1444, 1452] {
            let mut now = Instant::now();
            let [mut client, mut server] = connect_peers(&Config::new(Vec::new()), now);
            for _ in 0..1000 {
                now += Duration::from_millis(10);
                client.poll_packets(now).iter().for_each(|it| server.handle_packet(it, now));
                let replies = server.poll_packets(now);
                let replies = replies.iter().filter(|packet| packet.len() <= max_len);
                replies.for_each(|packet| client.handle_packet(packet, now));
            }
            let mtu = usize::from(server.get_connection().current_mtu());
            assert!((max_len - 40..=max_len).contains(&mtu), "{mtu} for a limit of {max_len}");
        }
    }
}
