//! quinn's TLS session on rustls. Unlike quinn's own adapter, it frees the rustls connection after
//! the handshake: QUIC then needs only the secrets for key updates.

use std::{any::Any, sync::Arc};

use quinn_proto::{
    ConnectionId, ImportedKeys, Side, TransportError, TransportErrorCode,
    crypto::{
        self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, UnsupportedVersion,
        rustls::QuicServerConfig,
    },
    transport_parameters::{self, TransportParameters},
};
use rustls::{
    AlertDescription,
    quic::{KeyChange, ServerConnection, Space, Version},
};

use super::{
    initial_keys::InitialKeys,
    packet_key::ScanningPacketKey,
    traffic_keys::{TrafficKeyState, TrafficKeys, capture_secrets},
};
use crate::ticket_nonce::truncate_nonces;

/// The transport parameter `max_ack_delay`: the 35 ms of `connection.rs`, and 5 ms for a late timer
/// (RFC 9000 section 18.2). Without that allowance, a peer sends probes for packets that were not lost.
const OWN_ACK_DELAY_PARAMETER: [u8; 3] = [0x0b, 1, 40];
/// A quinn client omits the parameter, which means 25 ms, and also sets its timer to 25 ms.
const ASSUMED_ACK_DELAY_PARAMETER: [u8; 3] = [0x0b, 1, 30];

/// Starts the sessions of an endpoint that supports only QUIC version 1. The configuration's key log
/// must be a `SecretCapture`.
pub(super) struct TlsConfig(pub(super) Arc<rustls::ServerConfig>);

struct TlsSession {
    /// `None` once the last handshake message is written.
    connection: Option<Box<ServerConnection>>,
    /// The space of the next handshake message. quinn rejects new data in an earlier one.
    input_space: Space,
    /// `None` before the ClientHello is handled.
    traffic_keys: Option<TrafficKeys>,
}

/// Returns the keys of an established connection.
pub(super) fn export_keys(connection: &quinn_proto::Connection) -> Option<TrafficKeyState> {
    connection.crypto_session().handshake_data()?.downcast().ok().map(|state| *state)
}

pub(super) fn import_keys(state: TrafficKeyState) -> Option<ImportedKeys> {
    let keys = TrafficKeys::import_state(state)?;
    let [previous, current, next] = keys.list_packet_keys();
    let current = Keys { header: keys.create_header_keys(), packet: current? };
    let session =
        TlsSession { connection: None, input_space: Space::Handshake, traffic_keys: Some(keys) };
    Some(ImportedKeys { session: Box::new(session), previous, current, next: next? })
}

/// Returns the server's keys for the Initial packets of the connection `id`.
pub(super) fn derive_initial_keys(id: &ConnectionId) -> Keys {
    InitialKeys::derive(id).to_keys()
}

impl crypto::ServerConfig for TlsConfig {
    fn initial_keys(&self, _: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        Ok(derive_initial_keys(id))
    }

    fn retry_tag(&self, version: u32, original_id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        QuicServerConfig::try_from(self.0.clone())
            .expect("the provider has TLS13_AES_128_GCM_SHA256")
            .retry_tag(version, original_id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        _: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn crypto::Session> {
        let mut encoded_parameters = Vec::new();
        parameters.write(&mut encoded_parameters);
        encoded_parameters.extend(OWN_ACK_DELAY_PARAMETER);
        let connection = ServerConnection::new(self.0.clone(), Version::V1, encoded_parameters)
            .expect("the configuration has TLS 1.3 and no early data");
        Box::new(TlsSession {
            connection: Some(connection.into()),
            input_space: Space::Initial,
            traffic_keys: None,
        })
    }
}

impl crypto::Session for TlsSession {
    fn initial_keys(&self, id: &ConnectionId, _: Side) -> Keys {
        derive_initial_keys(id)
    }

    fn is_handshaking(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_handshaking())
    }

    fn read_handshake(&mut self, input: &[u8]) -> Result<bool, TransportError> {
        let Some(connection) = &mut self.connection else {
            let reason = "TLS message after the handshake".into();
            return Err(convert_alert(AlertDescription::UnexpectedMessage, reason));
        };
        let (result, secrets) =
            capture_secrets(|| connection.read_hs_in_space(input, self.input_space));
        if let Some((secrets, suite)) = secrets.zip(connection.negotiated_cipher_suite()) {
            self.traffic_keys = TrafficKeys::new(suite.suite(), secrets);
        }
        result.map(|()| false).map_err(|error| {
            convert_alert(
                connection.alert().unwrap_or(AlertDescription::HandshakeFailure),
                error.to_string(),
            )
        })
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let start = output.len();
        let Some(key_change) = self.connection.as_mut()?.write_hs(output) else {
            if let Some(tickets) = truncate_nonces(&output[start..]) {
                output.splice(start.., tickets);
            }
            self.connection.take_if(|connection| !connection.is_handshaking());
            return None;
        };
        Some(convert_keys(match key_change {
            KeyChange::Handshake { keys } => {
                self.input_space = Space::Handshake;
                keys
            }
            KeyChange::OneRtt { keys, .. } => keys,
        }))
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let encoded = self.connection.as_ref().and_then(|tls| tls.quic_transport_parameters());
        Ok(encoded.map(decode_parameters).transpose()?)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(self.traffic_keys.as_mut()?.derive_next_keys())
    }

    /// Returns the [`TrafficKeyState`]. quinn offers no other way to its session's fields.
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(self.traffic_keys.as_ref()?.export_state()))
    }

    // The gateway has no use for client certificates, early data or exporters. Only clients
    // validate a Retry.

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        None
    }

    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn export_keying_material(
        &self,
        _: &mut [u8],
        _: &[u8],
        _: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

/// Decodes a client's parameters. An absent `max_ack_delay` becomes [`ASSUMED_ACK_DELAY_PARAMETER`].
fn decode_parameters(encoded: &[u8]) -> Result<TransportParameters, transport_parameters::Error> {
    let decode_bytes = |mut bytes: &[u8]| TransportParameters::read(Side::Server, &mut bytes);
    let declared = decode_bytes(encoded)?;
    // A repeated parameter is an error.
    Ok(decode_bytes(&[encoded, &ASSUMED_ACK_DELAY_PARAMETER].concat()).unwrap_or(declared))
}

fn convert_keys(keys: rustls::quic::Keys) -> Keys {
    Keys {
        header: KeyPair {
            local: Box::new(keys.local.header),
            remote: Box::new(keys.remote.header),
        },
        packet: KeyPair {
            local: Box::new(ScanningPacketKey(keys.local.packet)),
            remote: Box::new(ScanningPacketKey(keys.remote.packet)),
        },
    }
}

fn convert_alert(alert: AlertDescription, reason: String) -> TransportError {
    TransportError { code: TransportErrorCode::crypto(alert.into()), frame: None, reason }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_absent_max_ack_delay_gets_the_allowance() {
        let declared = [0x0b, 1, 7];
        for (encoded, expected) in [(&[][..], ASSUMED_ACK_DELAY_PARAMETER), (&declared, declared)] {
            let expected = TransportParameters::read(Side::Server, &mut &expected[..]).unwrap();
            assert_eq!(decode_parameters(encoded), Ok(expected));
        }
        // The appended parameter must not complete a truncated one.
        assert!(decode_parameters(&[0x3f, 3]).is_err());
    }
}
