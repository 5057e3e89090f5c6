//! Routes a TLS client by its ClientHello, before the handshake starts.

use std::{collections::HashMap, io, sync::Arc};

use parking_lot::Mutex;
use rustls::{
    PeerMisbehaved, ProtocolVersion, ServerConfig,
    crypto::CryptoProvider,
    server::{Accepted, Acceptor, ClientHello, NoServerSessionStorage},
};

use crate::{
    certificates::{Certificates, PROVIDER},
    compact_keys::CIPHER_SUITES,
    quic::SecretCapture,
    tickets::Ticketer,
};

/// Limit on a ClientHello, record headers included.
pub(crate) const MAX_HELLO_LEN: usize = 16 << 10;
/// A record with the fatal alert `unrecognized_name` (RFC 6066, section 3).
const UNRECOGNIZED_NAME_ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 112];

/// The server configuration for each ALPN identifier that a listen URL selects.
pub(crate) struct TlsConfigs {
    /// Indexed by [`PreferredGroup`].
    without_alpn: Vec<Arc<ServerConfig>>,
    by_alpn: Mutex<HashMap<ConfigKey, Arc<ServerConfig>>>,
}

type ConfigKey = (Vec<u8>, PreferredGroup);

/// The index, among the provider's, of a client's first key exchange group, which has a key share.
/// rustls would choose the strongest group, at the cost of a HelloRetryRequest.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PreferredGroup(usize);

impl PreferredGroup {
    pub(crate) fn from_hello(hello: &ClientHello) -> Self {
        let find_index =
            |name: &_| PROVIDER.kx_groups.iter().position(|group| group.name() == *name);
        Self(hello.named_groups().unwrap_or_default().iter().find_map(find_index).unwrap_or(0))
    }
}

/// A QUIC URL without `alpn` accepts any identifier, so clients choose the keys of the cache.
const MAX_CACHED_CONFIG_COUNT: usize = 4096;

impl TlsConfigs {
    pub(crate) fn new(
        certificates: Arc<Certificates>,
        ticketer: Arc<Ticketer>,
    ) -> Result<Self, rustls::Error> {
        let mut without_alpn = Vec::new();
        for &group in &PROVIDER.kx_groups {
            let mut provider = CryptoProvider::clone(&PROVIDER);
            provider.cipher_suites.clone_from(&CIPHER_SUITES);
            // A hybrid group ranks highest anyway, and TLS 1.2 needs another.
            if group.usable_for_version(ProtocolVersion::TLSv1_2) {
                provider.kx_groups = vec![group];
            }
            let mut config = ServerConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(certificates.clone());
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.ticketer = ticketer.clone();
            config.send_tls13_tickets = 1;
            config.key_log = Arc::new(SecretCapture);
            without_alpn.push(Arc::new(config));
        }
        Ok(Self { without_alpn, by_alpn: Mutex::default() })
    }

    pub(crate) fn get_config(
        &self,
        alpn: Option<&[u8]>,
        group: PreferredGroup,
    ) -> Arc<ServerConfig> {
        let base_config = &self.without_alpn[group.0];
        let Some(alpn) = alpn else { return base_config.clone() };
        let build_config = || {
            let mut config = ServerConfig::clone(base_config);
            config.alpn_protocols = vec![alpn.to_vec()];
            Arc::new(config)
        };
        let mut configs = self.by_alpn.lock();
        if configs.len() >= MAX_CACHED_CONFIG_COUNT {
            configs.clear();
        }
        configs.entry((alpn.to_vec(), group)).or_insert_with(build_config).clone()
    }
}

/// Parses the ClientHello at the start of `input`, or returns `None` if it is incomplete.
pub(crate) fn parse_hello(input: &[u8]) -> io::Result<Option<Accepted>> {
    let (mut acceptor, mut unread) = (Acceptor::default(), input);
    while acceptor.read_tls(&mut unread)? > 0 {
        if let Some(hello) = acceptor.accept().map_err(|(error, _)| convert_error(error))? {
            return Ok(Some(hello));
        }
    }
    if input.len() >= MAX_HELLO_LEN {
        return Err(io::Error::other(format!("ClientHello exceeds {MAX_HELLO_LEN} bytes")));
    }
    Ok(None)
}

/// Returns the TLS alert that tells a client why [`parse_hello`] has failed with `error`, if any.
pub(crate) fn find_alert(error: &io::Error) -> Option<&'static [u8]> {
    (error.kind() == io::ErrorKind::InvalidInput).then_some(UNRECOGNIZED_NAME_ALERT)
}

fn convert_error(error: rustls::Error) -> io::Error {
    if error != PeerMisbehaved::ServerNameMustContainOneHostName.into() {
        return io::Error::other(error);
    }
    let cause = "the TLS server name is not a host name: it must have no port or brackets";
    io::Error::new(io::ErrorKind::InvalidInput, cause)
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};
    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    fn create_hello() -> Vec<u8> {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        config.max_fragment_size = Some(64);
        let mut client =
            ClientConnection::new(config.into(), "a.test".try_into().unwrap()).unwrap();
        let mut hello = Vec::new();
        while client.write_tls(&mut hello).unwrap() > 0 {}
        hello
    }

    #[test]
    fn hello_of_many_records_is_incomplete_until_its_last_byte() {
        let hello = create_hello();
        assert!((0..hello.len()).all(|len| parse_hello(&hello[..len]).unwrap().is_none()));
        let accepted = parse_hello(&hello).unwrap().unwrap();
        assert_eq!(accepted.client_hello().server_name(), Some("a.test"));
    }

    proptest! {
        #[test]
        fn corrupt_hello_does_not_panic(changes: Vec<(Index, u8)>) {
            let mut hello = create_hello();
            for (index, byte) in changes.into_iter().take(3) {
                *index.get_mut(&mut hello) = byte;
            }
            let _ = parse_hello(&hello);
        }
    }
}
