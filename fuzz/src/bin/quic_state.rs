//! quinn's part of an exported QUIC connection. What imports must export and import again.
#![no_main]

use std::{any::Any, sync::Arc, time::Instant};

use quinn_proto::{
    ConnectionId, Endpoint, ImportedKeys, ServerConfig, Side, TransportError,
    crypto::{
        self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, UnsupportedVersion,
    },
    transport_parameters::TransportParameters,
};

/// Stands for TLS and for each key. An import uses none of them.
struct Unused;

/// Implements methods that are never called.
macro_rules! implement_unused {
    ($trait:path { $(fn $name:ident($self:ty $(, $parameter:ty)*) -> $result:ty;)* }) => {
        impl $trait for Unused {
            $(fn $name(self: $self $(, _: $parameter)*) -> $result { unreachable!() })*
        }
    };
}

implement_unused!(crypto::ServerConfig {
    fn initial_keys(&Self, u32, &ConnectionId) -> Result<Keys, UnsupportedVersion>;
    fn retry_tag(&Self, u32, &ConnectionId, &[u8]) -> [u8; 16];
    fn start_session(Arc<Self>, u32, &TransportParameters) -> Box<dyn crypto::Session>;
});
implement_unused!(crypto::Session {
    fn initial_keys(&Self, &ConnectionId, Side) -> Keys;
    fn handshake_data(&Self) -> Option<Box<dyn Any>>;
    fn peer_identity(&Self) -> Option<Box<dyn Any>>;
    fn early_crypto(&Self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)>;
    fn early_data_accepted(&Self) -> Option<bool>;
    fn is_handshaking(&Self) -> bool;
    fn read_handshake(&mut Self, &[u8]) -> Result<bool, TransportError>;
    fn transport_parameters(&Self) -> Result<Option<TransportParameters>, TransportError>;
    fn write_handshake(&mut Self, &mut Vec<u8>) -> Option<Keys>;
    fn next_1rtt_keys(&mut Self) -> Option<KeyPair<Box<dyn PacketKey>>>;
    fn is_valid_retry(&Self, &ConnectionId, &[u8], &[u8]) -> bool;
    fn export_keying_material(&Self, &mut [u8], &[u8], &[u8]) -> Result<(), ExportKeyingMaterialError>;
});
implement_unused!(HeaderKey {
    fn decrypt(&Self, usize, &mut [u8]) -> ();
    fn encrypt(&Self, usize, &mut [u8]) -> ();
    fn sample_size(&Self) -> usize;
});
implement_unused!(PacketKey {
    fn encrypt(&Self, u64, &mut [u8], usize) -> ();
    fn decrypt(&Self, u64, &[u8], &mut bytes::BytesMut) -> Result<(), crypto::CryptoError>;
    fn tag_len(&Self) -> usize;
    fn confidentiality_limit(&Self) -> u64;
    fn integrity_limit(&Self) -> u64;
});

/// Returns the state that an import of `state` exports.
fn copy_state(state: &[u8], now: Instant) -> Option<Vec<u8>> {
    let create_pair =
        || KeyPair::<Box<dyn PacketKey>> { local: Box::new(Unused), remote: Box::new(Unused) };
    let header =
        KeyPair::<Box<dyn HeaderKey>> { local: Box::new(Unused), remote: Box::new(Unused) };
    let keys = ImportedKeys {
        session: Box::new(Unused),
        previous: Some(create_pair()),
        current: Keys { header, packet: create_pair() },
        next: create_pair(),
    };
    let config = ServerConfig::with_crypto(Arc::new(Unused));
    let mut endpoint = Endpoint::new(Arc::default(), Some(config.into()), true, None);
    let (handle, connection) = endpoint.import_connection(state, keys, now)?;
    Some(endpoint.export_connection(handle, &connection, now).expect("an import is exportable"))
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let now = Instant::now();
    if let Some(state) = copy_state(input, now) {
        assert_eq!(copy_state(&state, now).map(|it| it.len()), Some(state.len()));
    }
});
