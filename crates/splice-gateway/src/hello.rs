//! Routes a TLS client by its ClientHello, before the handshake starts.

use std::{collections::HashMap, io, sync::Arc};

use parking_lot::Mutex;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::Ticketer,
    server::{Accepted, Acceptor, NoServerSessionStorage},
};

use crate::certificates::{Certificates, PROVIDER};

/// Limit on a ClientHello, record headers included.
pub(crate) const MAX_HELLO_LEN: usize = 16 << 10;

/// The server configuration for each ALPN identifier that a listen URL selects.
pub(crate) struct TlsConfigs {
    without_alpn: Arc<ServerConfig>,
    by_alpn: Mutex<HashMap<Vec<u8>, Arc<ServerConfig>>>,
}

/// A QUIC URL without `alpn` accepts any identifier, so clients choose the keys of the cache.
const MAX_CACHED_CONFIG_COUNT: usize = 4096;

impl TlsConfigs {
    pub(crate) fn new(certificates: Arc<Certificates>) -> Result<Self, rustls::Error> {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(certificates);
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.ticketer = Ticketer::new()?;
        config.send_tls13_tickets = 1;
        Ok(Self { without_alpn: Arc::new(config), by_alpn: Mutex::default() })
    }

    pub(crate) fn get_config(&self, alpn: Option<&[u8]>) -> Arc<ServerConfig> {
        let Some(alpn) = alpn else { return self.without_alpn.clone() };
        let build_config = || {
            let mut config = ServerConfig::clone(&self.without_alpn);
            config.alpn_protocols = vec![alpn.to_vec()];
            Arc::new(config)
        };
        let mut configs = self.by_alpn.lock();
        if configs.len() >= MAX_CACHED_CONFIG_COUNT {
            configs.clear();
        }
        configs.entry(alpn.to_vec()).or_insert_with(build_config).clone()
    }
}

/// Parses the ClientHello at the start of `input`, or returns `None` if it is incomplete.
pub(crate) fn parse_hello(input: &[u8]) -> io::Result<Option<Accepted>> {
    let (mut acceptor, mut unread) = (Acceptor::default(), input);
    while acceptor.read_tls(&mut unread)? > 0 {
        if let Some(hello) = acceptor.accept().map_err(|(error, _)| io::Error::other(error))? {
            return Ok(Some(hello));
        }
    }
    if input.len() >= MAX_HELLO_LEN {
        return Err(io::Error::other(format!("ClientHello exceeds {MAX_HELLO_LEN} bytes")));
    }
    Ok(None)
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
