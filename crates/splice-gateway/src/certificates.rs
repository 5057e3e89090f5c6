//! The certificates that clients see, and their live reload.
//!
//! A valid certificate is never replaced by a broken one, and never loses to one.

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
    pki_types::{PrivateKeyDer, ServerName, pem::PemObject},
    server::{ClientHello, ParsedCertificate, ResolvesServerCert},
    sign::CertifiedKey,
};
use x509_parser::{certificate::Validity, extensions::GeneralName, parse_x509_certificate};

use crate::config::CertificateFiles;

const MAX_FILE_BYTES: u64 = 1 << 20;
/// Keeps a heartbeat small. Endpoints under further domains have no per-gateway host name.
const MAX_REPORTED_DOMAIN_COUNT: usize = 64;

/// The algorithms of client legs.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(aws_lc_rs::default_provider()));

/// Selects a certificate that covers the server name, then one whose signature the client can
/// verify, then one within its validity period, and then the first.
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
    validity: Validity,
    /// In lower case.
    dns_names: Vec<String>,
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
    /// the certificate that its files had before. New files must pass [`Self::check_validity`].
    pub(crate) fn load_replacement(&self, pairs: &[CertificateFiles]) -> Result<Self> {
        let (replacement, slots) = (Self::load(pairs)?, self.0.read().clone());
        let new_slots = replacement.0.read().clone();
        let find_previous = |slot: &Slot| {
            slots.iter().find(|it| it.files.certificate_file == slot.files.certificate_file)
        };
        for slot in new_slots.iter().filter(|slot| !slot.is_valid()) {
            if let Some(previous) = find_previous(slot) {
                *slot.current.write() = previous.current.read().clone();
            }
        }
        let mut added_slots = new_slots.iter().filter(|slot| find_previous(slot).is_none());
        added_slots.try_for_each(|slot| slot.check_validity(&new_slots))?;
        Ok(replacement)
    }

    /// Fails if a client could get a certificate that is outside its validity period.
    pub(crate) fn check_validity(&self) -> Result<()> {
        let slots = self.0.read();
        slots.iter().try_for_each(|slot| slot.check_validity(&slots))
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
        let names = slots.iter().flat_map(|slot| slot.current.read().dns_names.clone());
        let domains = names.filter_map(|name| name.strip_prefix("*.").map(str::to_owned));
        domains.take(MAX_REPORTED_DOMAIN_COUNT).collect()
    }

    /// Returns the Unix time at which the first certificate expires.
    pub(crate) fn get_earliest_expiry(&self) -> Option<i64> {
        self.0.read().iter().map(|slot| slot.current.read().validity.not_after.timestamp()).min()
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let slots = self.0.read();
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        let rank_slot = |slot: &Slot| {
            let Certificate { key, validity, .. } = &*slot.current.read();
            let has_name = name.as_ref().is_some_and(|name| covers_name(key, name));
            let has_scheme = key.key.choose_scheme(hello.signature_schemes()).is_some();
            (!has_name, !has_scheme, !validity.is_valid())
        };
        let slot = slots.iter().min_by_key(|slot| (slots.len() > 1).then(|| rank_slot(slot)))?;
        Some(slot.current.read().key.clone())
    }
}

impl Slot {
    fn is_valid(&self) -> bool {
        self.current.read().validity.is_valid()
    }

    /// An invalid certificate passes only if the valid ones of `slots` cover all its names.
    fn check_validity(&self, slots: &[Slot]) -> Result<()> {
        let certificate = self.current.read().clone();
        let is_covered = |name: &String| {
            let host = ServerName::try_from(name.as_str());
            slots.iter().filter(|slot| slot.is_valid()).any(|slot| {
                let other = slot.current.read();
                other.dns_names.contains(name)
                    || host.as_ref().is_ok_and(|host| covers_name(&other.key, host))
            })
        };
        let names = &certificate.dns_names;
        if !names.is_empty() && names.iter().all(is_covered) {
            return Ok(());
        }
        (certificate.check_period(&self.files.certificate_file))
            .context("renew the certificate, or remove its entry from `certificates`")
    }

    fn reload_files(&self) -> Result<()> {
        let (certificate, file) = (load_certificate(&self.files)?, &self.files.certificate_file);
        certificate.check_period(file)?;
        if certificate.key.cert != self.current.read().key.cert {
            tracing::info!(file = %file.display(), "reloaded a public certificate");
            *self.current.write() = certificate;
        }
        Ok(())
    }
}

impl Certificate {
    fn check_period(&self, file: &Path) -> Result<()> {
        let (Validity { not_before, not_after }, file) = (&self.validity, file.display());
        ensure!(
            self.validity.is_valid(),
            "{file} is expired or not valid yet: its period is {not_before} to {not_after}"
        );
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
    let chain_pem = String::from_utf8_lossy(chain_pem);
    let chain = splice_identity::parse_certificates(&chain_pem, "certificate_file")?;
    for (index, certificate) in chain.iter().enumerate() {
        parse_x509_certificate(certificate)
            .with_context(|| format!("certificate {} of the chain is malformed", index + 1))?;
    }
    let key = CertifiedKey::from_der(chain, PrivateKeyDer::from_pem_slice(key_pem)?, &PROVIDER)?;
    let (_, leaf) = parse_x509_certificate(key.end_entity_cert()?)?;
    let names = leaf.subject_alternative_name()?.into_iter().flat_map(|it| &it.value.general_names);
    let dns_names = names.filter_map(|name| match name {
        GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
        _ => None,
    });
    Ok(Certificate {
        dns_names: dns_names.collect(),
        validity: leaf.validity().clone(),
        key: Arc::new(key),
    })
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    let size = fs::metadata(path).map_or(0, |metadata| metadata.len());
    ensure!(size <= MAX_FILE_BYTES, "{} exceeds {MAX_FILE_BYTES} bytes", path.display());
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}
