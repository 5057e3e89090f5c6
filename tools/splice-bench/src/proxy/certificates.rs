//! The P-256 certificates of the other proxies and their backends.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use rustls::{
    ClientConfig, ServerConfig,
    crypto::aws_lc_rs::Ticketer,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
    version::TLS13,
};
use splice_identity::{Authority, DEFAULT_LIFETIME, Identity, write_private_file};

use crate::transport::tls::{SERVER_NAME, create_provider, parse_roots};

/// The certificate files of one testbed.
pub struct Certificates {
    pub ca_file: PathBuf,
    /// A certificate for [`SERVER_NAME`], followed by its key.
    pub server_file: PathBuf,
    /// The certificate that a proxy shows its backends, followed by its key.
    pub client_file: PathBuf,
}

impl Certificates {
    /// Returns the files that [`Self::create`] writes into `directory`.
    pub fn from_directory(directory: &Path) -> Self {
        let [ca_file, server_file, client_file] =
            ["ca.pem", "server.pem", "client.pem"].map(|name| directory.join(name));
        Self { ca_file, server_file, client_file }
    }

    pub fn create(directory: &Path) -> Result<Self> {
        let files = Self::from_directory(directory);
        let authority = Authority::create_root("Splice benchmark CA")?;
        fs::write(&files.ca_file, authority.certificate_pem())?;
        let identity = Identity::Gateway { name: "peer".into() };
        let server = authority.issue_public_certificate(&[SERVER_NAME.into()], DEFAULT_LIFETIME)?;
        let client = authority.issue_certificate(&identity, &[], DEFAULT_LIFETIME)?;
        for (file, pem) in [(&files.server_file, server), (&files.client_file, client)] {
            write_private_file(file, pem.certificate_chain_pem + &pem.private_key_pem)?;
        }
        Ok(files)
    }

    pub fn read_ca_pem(&self) -> Result<String> {
        Ok(fs::read_to_string(&self.ca_file)?)
    }

    /// Returns the configuration of a server whose clients may resume their sessions.
    pub fn build_server_config(&self, requires_client_certificate: bool) -> Result<ServerConfig> {
        let verifier = if requires_client_certificate {
            let roots = parse_roots(&self.read_ca_pem()?)?.into();
            WebPkiClientVerifier::builder_with_provider(roots, create_provider()).build()?
        } else {
            WebPkiClientVerifier::no_client_auth()
        };
        let (chain, key) = load_identity(&self.server_file)?;
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        config.ticketer = Ticketer::new()?;
        Ok(config)
    }

    /// Returns the configuration with which a relay dials its backends.
    pub fn build_relay_config(&self) -> Result<ClientConfig> {
        let (chain, key) = load_identity(&self.client_file)?;
        Ok(ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(parse_roots(&self.read_ca_pem()?)?)
            .with_client_auth_cert(chain, key)?)
    }
}

fn load_identity(file: &Path) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    Ok((vec![CertificateDer::from_pem_file(file)?], PrivateKeyDer::from_pem_file(file)?))
}
