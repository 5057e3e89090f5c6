//! Reading certificates.

use std::{
    net::IpAddr,
    time::{Duration, SystemTime},
};

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_parser::extensions::GeneralName;

use crate::{Error, Identity};

/// Validity starts this long before issuance, so that a peer with a slow clock accepts it.
pub const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_hours(1);

/// What a cluster certificate states.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CertificateInfo {
    pub identity: Identity,
    /// The first 128 bits of the SHA-256 hash of the SubjectPublicKeyInfo, in hexadecimal.
    pub key_id: String,
    /// The addresses by which a standard HTTPS client may dial the holder.
    pub ip_addresses: Vec<IpAddr>,
    pub issued_at: SystemTime,
    pub expires_at: SystemTime,
}

impl CertificateInfo {
    /// Parses a leaf certificate. This verifies neither its chain nor its validity period.
    pub fn parse(certificate: &CertificateDer<'_>) -> Result<Self, Error> {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|error| Error::Certificate(error.to_string()))?;
        let names = certificate
            .subject_alternative_name()
            .map_err(|error| Error::Certificate(error.to_string()))?
            .map_or(&[][..], |extension| &extension.value.general_names);
        let uri = names.iter().find_map(|name| match name {
            GeneralName::URI(uri) => Some(uri),
            _ => None,
        });
        let validity = certificate.validity();
        Ok(Self {
            identity: uri.ok_or_else(|| Error::Certificate("it names no role".into()))?.parse()?,
            key_id: compute_id(certificate.public_key().raw),
            ip_addresses: names.iter().filter_map(parse_ip_address).collect(),
            issued_at: SystemTime::from(validity.not_before.to_datetime()) + CLOCK_SKEW_ALLOWANCE,
            expires_at: validity.not_after.to_datetime().into(),
        })
    }

    /// Like [`Self::parse`], for the first certificate of `chain_pem`.
    pub fn parse_chain(chain_pem: &str) -> Result<Self, Error> {
        Self::parse(&parse_certificates(chain_pem, "certificate chain")?[0])
    }

    /// Returns whether a standard TLS client would refuse the certificate as not yet valid at `now`.
    pub fn is_postdated(&self, now: SystemTime) -> bool {
        now + CLOCK_SKEW_ALLOWANCE < self.issued_at
    }

    /// Returns when renewal is due: after a third of the lifetime, so that the rest covers an outage.
    pub fn renew_at(&self) -> SystemTime {
        self.issued_at + self.expires_at.duration_since(self.issued_at).unwrap_or_default() / 3
    }
}

/// Identifies the intermediate in `chain`.
pub fn compute_issuer_id(chain: &[CertificateDer<'_>]) -> String {
    chain.get(1).map(|issuer| compute_id(issuer)).unwrap_or_default()
}

pub(crate) fn compute_id(bytes: &[u8]) -> String {
    hex::encode(&digest(&SHA256, bytes).as_ref()[..16])
}

/// Parses one or more certificates. `item` names them in the error.
///
/// The PEM reader skips a marker that is not alone on its line, and with it a certificate. So the
/// markers of concatenated files are separated, and any other skipped one is an error.
pub fn parse_certificates(
    pem: &str,
    item: &'static str,
) -> Result<Vec<CertificateDer<'static>>, Error> {
    let pem = pem.replace('\u{feff}', "\n").replace("----------BEGIN ", "-----\n-----BEGIN ");
    let lines = Vec::from_iter(pem.split(['\r', '\n']).map(str::trim));
    let certificates = CertificateDer::pem_slice_iter(lines.join("\n").as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| Error::Pem { item, error })?;
    let lines = lines.iter().filter(|line| !line.starts_with('#'));
    let marker_count: usize = lines.map(|line| line.matches(" CERTIFICATE-----").count()).sum();
    match certificates.len() {
        0 => Err(Error::Pem { item, error: rustls::pki_types::pem::Error::NoItemsFound }),
        count if marker_count > 2 * count => Err(Error::Certificate(format!(
            "the {item} has {marker_count} BEGIN and END markers, but only {count} readable certificates"
        ))),
        _ => Ok(certificates),
    }
}

fn parse_ip_address(name: &GeneralName<'_>) -> Option<IpAddr> {
    let GeneralName::IPAddress(octets) = *name else { return None };
    let ipv4 = <[u8; 4]>::try_from(octets).map(IpAddr::from);
    ipv4.or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from)).ok()
}
