//! The TLS parameters of every leg: TLS 1.3, X25519, AES-128-GCM and P-256 certificates.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};
use splice_identity::{Authority, DEFAULT_LIFETIME, write_private_file};

/// The name in every certificate that the benchmark verifies.
pub const SERVER_NAME: &str = "localhost";

/// The certificates of the peers and their backends.
pub struct PeerCertificates {
    pub ca_file: PathBuf,
    /// A certificate for [`SERVER_NAME`], followed by its key.
    pub server_file: PathBuf,
    /// The certificate that a peer shows its backends, followed by its key.
    pub client_file: PathBuf,
}

impl PeerCertificates {
    pub fn create(directory: &Path) -> Result<Self> {
        let [ca_file, server_file, client_file] =
            ["ca.pem", "server.pem", "client.pem"].map(|name| directory.join(name));
        let authority = Authority::create_root("Peer benchmark CA")?;
        fs::write(&ca_file, authority.certificate_pem())?;
        let identity = splice_identity::Identity::Gateway { name: "peer".into() };
        for (file, pem) in [
            (
                &server_file,
                authority.issue_public_certificate(&[SERVER_NAME.into()], DEFAULT_LIFETIME)?,
            ),
            (&client_file, authority.issue_certificate(&identity, &[], DEFAULT_LIFETIME)?),
        ] {
            write_private_file(file, pem.certificate_chain_pem + &pem.private_key_pem)?;
        }
        Ok(Self { ca_file, server_file, client_file })
    }

    /// Requires a client certificate, as an instance does, but lets a peer resume its sessions.
    pub fn build_backend_config(&self) -> Result<Arc<ServerConfig>> {
        let roots = Arc::new(load_roots(&self.ca_file)?);
        let chain = vec![CertificateDer::from_pem_file(&self.server_file)?];
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(
                WebPkiClientVerifier::builder_with_provider(roots, create_provider()).build()?,
            )
            .with_single_cert(chain, PrivateKeyDer::from_pem_file(&self.server_file)?)?;
        config.ticketer = aws_lc_rs::Ticketer::new()?;
        config.send_tls13_tickets = 1;
        Ok(Arc::new(config))
    }
}

/// Builds the configuration of clients. Each is new to the proxy, so none resumes a session.
pub fn build_client_config(ca_file: &Path) -> Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(load_roots(ca_file)?)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

pub fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

pub fn load_roots(ca_file: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_file)?)?;
    Ok(roots)
}
