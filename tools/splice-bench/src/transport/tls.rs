//! The clients' TLS configuration.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        Resumption, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};

/// The name in every server certificate that a benchmark verifies.
pub const SERVER_NAME: &str = "localhost";

/// Returns a configuration for full TLS 1.3 handshakes with X25519 and AES-128-GCM.
pub fn build_client_config(ca_pem: &str) -> Result<ClientConfig> {
    let (provider, roots) = (create_provider(), parse_roots(ca_pem)?);
    let inner = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
        .build()
        .context("ca_pem has no usable CA certificate")?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(LocalhostVerifier {
            inner,
            verified: OnceLock::new(),
        }))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// Returns the algorithms of every leg that a benchmark controls.
pub fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

pub fn parse_roots(ca_pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca_pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    Ok(roots)
}

/// Verifies the gateways' development certificate for `localhost`. The server name that a client
/// sends only selects the service.
#[derive(Debug)]
struct LocalhostVerifier {
    inner: Arc<WebPkiServerVerifier>,
    /// The first certificate whose chain was verified. Each handshake's signature is still checked.
    verified: OnceLock<CertificateDer<'static>>,
}

impl ServerCertVerifier for LocalhostVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.verified.get() != Some(end_entity) {
            let name = ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name");
            self.inner.verify_server_cert(end_entity, intermediates, &name, ocsp_response, now)?;
            self.verified.get_or_init(|| end_entity.clone().into_owned());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
