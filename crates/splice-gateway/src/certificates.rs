//! The certificates that clients see, and their live reload.

use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use rustls::{
    client::verify_server_name,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::{ClientHello, ParsedCertificate, ResolvesServerCert},
    sign::CertifiedKey,
};
use x509_parser::extensions::GeneralName;

use crate::config::CertificateFiles;

const MAX_FILE_BYTES: u64 = 1 << 20;
/// Keeps a heartbeat small. Endpoints under further domains have no per-gateway host name.
const MAX_REPORTED_DOMAIN_COUNT: usize = 64;

/// The algorithms of client legs.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(aws_lc_rs::default_provider()));

/// Selects the first certificate that covers the server name and that the client can verify.
/// Failing that, the name counts more, and the order decides.
#[derive(Debug)]
pub(crate) struct Certificates(RwLock<Arc<[Slot]>>);

#[derive(Debug)]
struct Slot {
    files: CertificateFiles,
    /// The last valid pair.
    current: RwLock<Certificate>,
    /// Keeps a persistent failure from being logged at each reload.
    last_error: Mutex<Option<String>>,
}

#[derive(Debug, Clone)]
struct Certificate {
    key: Arc<CertifiedKey>,
    expiry_timestamp: i64,
    is_within_validity: bool,
    wildcard_domains: Vec<String>,
}

impl Certificates {
    pub(crate) fn load(pairs: &[CertificateFiles]) -> Result<Self> {
        let load_slot = |files: &CertificateFiles| {
            let current = RwLock::new(load_certificate(files)?);
            Ok(Slot { files: files.clone(), current, last_error: Mutex::default() })
        };
        pairs.iter().map(load_slot).collect::<Result<_>>().map(RwLock::new).map(Self)
    }

    /// Loads the pairs of a reloaded configuration. One that is outside its validity period keeps
    /// the certificate that its files had before, and is an error if the files are new.
    pub(crate) fn load_replacement(&self, pairs: &[CertificateFiles]) -> Result<Self> {
        let (replacement, slots) = (Self::load(pairs)?, self.0.read().clone());
        for slot in replacement.0.read().iter().filter(|it| !it.current.read().is_within_validity) {
            let file = &slot.files.certificate_file;
            let previous = (slots.iter().find(|it| it.files.certificate_file == *file))
                .with_context(|| format!("{} is expired or not valid yet", file.display()))?;
            *slot.current.write() = previous.current.read().clone();
        }
        Ok(replacement)
    }

    pub(crate) fn replace_with(&self, replacement: Self) {
        *self.0.write() = replacement.0.into_inner();
    }

    /// Reads every pair again by path, which follows swapped symbolic links whatever their
    /// timestamps. Returns the number of pairs that are invalid and were therefore not installed.
    pub(crate) fn reload_files(&self) -> usize {
        let mut invalid_count = 0;
        let slots = self.0.read().clone();
        for slot in slots.iter() {
            let error = slot.reload_files().err().map(|error| format!("{error:#}"));
            let mut last_error = slot.last_error.lock();
            if error.is_some() && error != *last_error {
                tracing::error!(error, "keeping the last valid public certificate");
            }
            invalid_count += usize::from(error.is_some());
            *last_error = error;
        }
        invalid_count
    }

    pub(crate) fn covers_host(&self, host: &str) -> bool {
        ServerName::try_from(host).is_ok_and(|name| {
            self.0.read().iter().any(|slot| covers_name(&slot.current.read().key, &name))
        })
    }

    /// Returns each `DOMAIN` for which a certificate covers `*.DOMAIN`.
    pub(crate) fn list_wildcard_domains(&self) -> Vec<String> {
        let slots = self.0.read();
        let domains = slots.iter().flat_map(|slot| slot.current.read().wildcard_domains.clone());
        domains.take(MAX_REPORTED_DOMAIN_COUNT).collect()
    }

    /// Returns the Unix time at which the first certificate expires.
    pub(crate) fn get_earliest_expiry(&self) -> Option<i64> {
        self.0.read().iter().map(|slot| slot.current.read().expiry_timestamp).min()
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let slots = self.0.read();
        let keys = slots.iter().map(|slot| slot.current.read().key.clone());
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        keys.min_by_key(|key| {
            (slots.len() > 1).then(|| {
                let has_name = name.as_ref().is_some_and(|name| covers_name(key, name));
                (!has_name, key.key.choose_scheme(hello.signature_schemes()).is_none())
            })
        })
    }
}

impl Slot {
    fn reload_files(&self) -> Result<()> {
        let certificate = load_certificate(&self.files)?;
        let file = self.files.certificate_file.display();
        ensure!(certificate.is_within_validity, "{file} is expired or not valid yet");
        if certificate.key.cert != self.current.read().key.cert {
            tracing::info!(%file, "reloaded a public certificate");
            *self.current.write() = certificate;
        }
        Ok(())
    }
}

fn covers_name(key: &CertifiedKey, name: &ServerName) -> bool {
    let leaf = key.end_entity_cert().and_then(ParsedCertificate::try_from);
    leaf.and_then(|leaf| verify_server_name(&leaf, name)).is_ok()
}

fn load_certificate(files: &CertificateFiles) -> Result<Certificate> {
    let (chain_pem, key_pem) = (read_file(&files.certificate_file)?, read_file(&files.key_file)?);
    parse_certificate(&chain_pem, &key_pem).with_context(|| {
        let (chain_file, key_file) = (files.certificate_file.display(), files.key_file.display());
        format!("{chain_file} and {key_file} are not a PEM certificate chain and its private key")
    })
}

fn parse_certificate(chain_pem: &[u8], key_pem: &[u8]) -> Result<Certificate> {
    let chain = CertificateDer::pem_slice_iter(chain_pem).collect::<Result<Vec<_>, _>>()?;
    ensure!(!chain.is_empty(), "certificate_file contains no certificate");
    let key = CertifiedKey::from_der(chain, PrivateKeyDer::from_pem_slice(key_pem)?, &PROVIDER)?;
    let (_, leaf) = x509_parser::parse_x509_certificate(key.end_entity_cert()?)?;
    let names = leaf.subject_alternative_name()?.into_iter().flat_map(|it| &it.value.general_names);
    let wildcard_domains = names.filter_map(|name| match name {
        GeneralName::DNSName(name) => name.strip_prefix("*.").map(str::to_ascii_lowercase),
        _ => None,
    });
    Ok(Certificate {
        wildcard_domains: wildcard_domains.collect(),
        expiry_timestamp: leaf.validity().not_after.timestamp(),
        is_within_validity: leaf.validity().is_valid(),
        key: Arc::new(key),
    })
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let size = fs::metadata(path).map_or(0, |metadata| metadata.len());
    ensure!(size <= MAX_FILE_BYTES, "{} exceeds {MAX_FILE_BYTES} bytes", path.display());
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}
