//! A process's own certificate, replaceable while TLS configurations use it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    path::PathBuf,
    sync::Arc,
};

use arc_swap::ArcSwap;
use rustls::{
    RootCertStore,
    pki_types::{PrivateKeyDer, UnixTime, pem::PemObject},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::CertifiedKey,
};

use crate::{
    CertificateInfo, CredentialFiles, Error, Identity, SigningRequest,
    certificate::{compute_issuer_id, parse_certificates},
    files::{read_pem_file, write_private_file},
    tls::PROVIDER,
    verifier::verify_without_start_time,
};

/// The trusted roots, and one certificate with its key. Clones share a renewal or reload.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    identity: Identity,
    roots: Arc<ArcSwap<Roots>>,
    certificate: ArcSwap<Certificate>,
    revoked_key_ids: ArcSwap<BTreeSet<String>>,
    /// The admitted keys of each revoked `ROLE/NAME`.
    revoked_subjects: ArcSwap<BTreeMap<String, BTreeSet<String>>>,
}

/// The trusted roots.
#[derive(Debug)]
pub(crate) struct Roots {
    pem: String,
    pub store: Arc<RootCertStore>,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
}

struct Certificate {
    certified_key: Arc<CertifiedKey>,
    info: CertificateInfo,
    private_key_pem: String,
    /// Where a renewed chain is saved. `None` for credentials that came from memory.
    file: Option<PathBuf>,
}

impl Credentials {
    /// Parses credentials, and checks the key, the chain and the expiry.
    pub fn from_pem(ca_pem: &str, chain_pem: &str, private_key_pem: &str) -> Result<Self, Error> {
        Self::new(ca_pem, chain_pem, private_key_pem, None)
    }

    /// Reads credentials, with the checks of [`Self::from_pem`].
    pub fn load(files: &CredentialFiles) -> Result<Self, Error> {
        Self::new(
            &read_pem_file(&files.ca_file)?,
            &read_pem_file(&files.certificate_file)?,
            &read_pem_file(&files.key_file)?,
            Some(files.certificate_file.clone()),
        )
    }

    /// Returns the holder's identity, which no renewal changes.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Returns what the current certificate states.
    pub fn certificate_info(&self) -> CertificateInfo {
        self.0.certificate.load().info.clone()
    }

    /// Returns a signing request for the current key. Keeping the key lets a renewal replace one
    /// file, so a crash cannot leave a key and a certificate that do not match.
    pub fn create_renewal_request(&self) -> Result<String, Error> {
        Ok(SigningRequest::for_key(&rcgen::KeyPair::from_pem(
            &self.0.certificate.load().private_key_pem,
        )?)?
        .csr_pem)
    }

    /// Checks a renewed chain, saves it if the credentials came from files, and uses it for every
    /// later handshake. After an error the current certificate stays.
    pub fn replace_certificate(&self, chain_pem: &str) -> Result<(), Error> {
        let current = self.0.certificate.load();
        let (roots, file) = (self.0.roots.load(), current.file.clone());
        let certificate = Certificate::verify(chain_pem, &current.private_key_pem, file, &roots)?;
        self.check_identity(&certificate.info.identity)?;
        if let Some(path) = &certificate.file {
            write_private_file(path, chain_pem)?;
        }
        self.0.certificate.store(Arc::new(certificate));
        Ok(())
    }

    /// Reads credentials of the same identity, for [`Self::replace_with`].
    pub fn load_replacement(&self, files: &CredentialFiles) -> Result<Self, Error> {
        let replacement = Self::load(files)?;
        self.check_identity(replacement.identity())?;
        Ok(replacement)
    }

    /// Uses the roots, certificate and key of `replacement` for every later handshake.
    pub fn replace_with(&self, replacement: &Self) {
        self.0.roots.store(replacement.0.roots.load_full());
        self.0.certificate.store(replacement.0.certificate.load_full());
    }

    /// Trusts exactly the roots in `ca_pem` in every later handshake.
    pub fn replace_roots(&self, ca_pem: &str) -> Result<(), Error> {
        if self.0.roots.load().pem != ca_pem {
            self.0.roots.store(Arc::new(Roots::parse(ca_pem)?));
        }
        Ok(())
    }

    pub fn get_ca_pem(&self) -> String {
        self.0.roots.load().pem.clone()
    }

    /// Identifies the authority that signed the current certificate.
    pub fn get_issuer_id(&self) -> String {
        compute_issuer_id(&self.certified_key().cert)
    }

    /// Makes every later handshake refuse a client with one of these keys.
    pub fn set_revoked_keys(&self, key_ids: Vec<String>) {
        self.0.revoked_key_ids.store(Arc::new(key_ids.into_iter().collect()));
    }

    /// Also refuses every key of these subjects (`ROLE/NAME`), except the ids listed for each.
    pub fn set_revoked_subjects(&self, admitted_key_ids: BTreeMap<String, BTreeSet<String>>) {
        self.0.revoked_subjects.store(Arc::new(admitted_key_ids));
    }

    /// It is cheap enough to call for each message of an established connection.
    pub fn is_key_revoked(
        &self,
        CertificateInfo { identity, key_id, .. }: &CertificateInfo,
    ) -> bool {
        let subjects = self.0.revoked_subjects.load();
        let name = identity.name().filter(|_| !subjects.is_empty());
        let admitted = name.and_then(|name| subjects.get(&format!("{}/{name}", identity.role())));
        admitted.is_some_and(|it| !it.contains(key_id))
            || self.0.revoked_key_ids.load().contains(key_id)
    }

    pub(crate) fn roots(&self) -> Arc<ArcSwap<Roots>> {
        self.0.roots.clone()
    }

    pub(crate) fn certified_key(&self) -> Arc<CertifiedKey> {
        self.0.certificate.load().certified_key.clone()
    }

    fn new(
        ca_pem: &str,
        chain_pem: &str,
        private_key_pem: &str,
        certificate_file: Option<PathBuf>,
    ) -> Result<Self, Error> {
        let roots = Roots::parse(ca_pem)?;
        let certificate =
            Certificate::verify(chain_pem, private_key_pem, certificate_file, &roots)?;
        Ok(Self(Arc::new(Shared {
            identity: certificate.info.identity.clone(),
            roots: ArcSwap::from_pointee(roots).into(),
            certificate: ArcSwap::from_pointee(certificate),
            revoked_key_ids: ArcSwap::default(),
            revoked_subjects: ArcSwap::default(),
        })))
    }

    fn check_identity(&self, actual: &Identity) -> Result<(), Error> {
        let expected = self.identity();
        if actual != expected {
            return Err(Error::Certificate(format!("it names {actual}, expected {expected}")));
        }
        Ok(())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credentials({})", self.identity())
    }
}

impl Certificate {
    fn verify(
        chain_pem: &str,
        private_key_pem: &str,
        file: Option<PathBuf>,
        roots: &Roots,
    ) -> Result<Self, Error> {
        let certified_key = parse_certified_key(chain_pem, private_key_pem)?;
        let leaf = certified_key.end_entity_cert()?;
        verify_without_start_time(UnixTime::now(), |time| {
            roots.client_verifier.verify_client_cert(leaf, &certified_key.cert[1..], time)
        })?;
        Ok(Self {
            info: CertificateInfo::parse(leaf)?,
            certified_key: Arc::new(certified_key),
            private_key_pem: private_key_pem.to_owned(),
            file,
        })
    }
}

/// Parses a chain and a key, and checks that the key is that of the first certificate.
pub(crate) fn parse_certified_key(chain_pem: &str, key_pem: &str) -> Result<CertifiedKey, Error> {
    let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
        .map_err(|error| Error::Pem { item: "private key", error })?;
    Ok(CertifiedKey::from_der(parse_certificates(chain_pem, "certificate")?, key, &PROVIDER)?)
}

impl Roots {
    pub(crate) fn parse(ca_pem: &str) -> Result<Self, Error> {
        let mut store = RootCertStore::empty();
        for root in parse_certificates(ca_pem, "CA certificate")? {
            store.add(root)?;
        }
        let store = Arc::new(store);
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(store.clone(), PROVIDER.clone())
                .build()
                .map_err(|error| Error::Certificate(error.to_string()))?;
        Ok(Self { pem: ca_pem.to_owned(), store, client_verifier })
    }
}
