//! Creating keys and signing certificates. Every key is ECDSA P-256, which browsers accept too.

use std::{
    net::IpAddr,
    path::Path,
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
    SanType,
};

use crate::{
    CONTROL_SERVER_NAME, Credentials, Error, Identity, Role,
    certificate::CLOCK_SKEW_ALLOWANCE,
    credentials::parse_certified_key,
    files::{read_pem_file, write_private_file},
    tls::PROVIDER,
};

/// The lifetime of node and instance certificates.
pub const DEFAULT_LIFETIME: Duration = Duration::from_hours(90 * 24);
/// Browsers accept a certificate in `serverCertificateHashes` only if it is valid for under 14 days.
pub const WEBTRANSPORT_LIFETIME: Duration = Duration::from_hours(13 * 24);
const AUTHORITY_LIFETIME: Duration = Duration::from_hours(10 * 365 * 24);

/// A certificate authority with its private key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
    /// An intermediate's certificate follows each leaf in its chain. A root's does not.
    is_intermediate: bool,
}

/// A certificate chain, leaf first, and the leaf's private key.
#[derive(Clone)]
pub struct CertificatePem {
    pub certificate_chain_pem: String,
    pub private_key_pem: String,
}

/// A new private key and the request to certify it.
pub struct SigningRequest {
    pub csr_pem: String,
    pub private_key_pem: String,
}

impl Authority {
    /// Returns the issuer id of the certificates that this authority signs.
    pub fn get_issuer_id(&self) -> Result<String, Error> {
        let chain = crate::certificate::parse_certificates(self.certificate_pem(), "certificate")?;
        Ok(crate::certificate::compute_id(&chain[0]))
    }

    /// Creates a self-signed root.
    pub fn create_root(common_name: &str) -> Result<Self, Error> {
        let key = generate_key()?;
        let params = build_authority_params(common_name, 1)?;
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), certificate_pem, is_intermediate: false })
    }

    /// Creates an intermediate below this root. It can sign only leaf certificates.
    pub fn create_intermediate(&self) -> Result<Self, Error> {
        let key = generate_key()?;
        let params = build_authority_params("Splice intermediate CA", 0)?;
        let certificate_pem = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), certificate_pem, is_intermediate: true })
    }

    /// Parses a root or an intermediate.
    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> Result<Self, Error> {
        let certified_key = parse_certified_key(certificate_pem, private_key_pem)?;
        let certificate = certified_key.end_entity_cert()?;
        let is_intermediate = x509_parser::parse_x509_certificate(certificate)
            .ok()
            .filter(|(_, parsed)| parsed.is_ca())
            .map(|(_, parsed)| parsed.issuer() != parsed.subject())
            .ok_or_else(|| Error::Certificate("it is not a certificate authority".into()))?;
        let issuer = Issuer::from_ca_cert_der(certificate, KeyPair::from_pem(private_key_pem)?)?;
        Ok(Self { issuer, certificate_pem: certificate_pem.to_owned(), is_intermediate })
    }

    /// Reads a root or an intermediate from PEM files.
    pub fn load(certificate_file: &Path, key_file: &Path) -> Result<Self, Error> {
        Self::from_pem(&read_pem_file(certificate_file)?, &read_pem_file(key_file)?)
    }

    /// Returns the authority's own certificate.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Returns the authority's own certificate and private key.
    pub fn to_pem(&self) -> CertificatePem {
        CertificatePem {
            certificate_chain_pem: self.certificate_pem.clone(),
            private_key_pem: self.issuer.key().serialize_pem(),
        }
    }

    /// Creates a key and a certificate for `identity`. A control node lists in `ip_addresses` the
    /// addresses that curl and browsers dial. Other roles need none.
    pub fn issue_certificate(
        &self,
        identity: &Identity,
        ip_addresses: &[IpAddr],
        lifetime: Duration,
    ) -> Result<CertificatePem, Error> {
        self.sign_new_key(&build_identity_params(identity, ip_addresses, lifetime)?)
    }

    /// Certifies the key of `csr_pem` as `identity`, and returns the chain. Names and extensions
    /// in the request are ignored.
    pub fn sign_request(
        &self,
        csr_pem: &str,
        identity: &Identity,
        ip_addresses: &[IpAddr],
        lifetime: Duration,
    ) -> Result<String, Error> {
        let public_key = CertificateSigningRequestParams::from_pem(csr_pem)?.public_key;
        self.sign_key(&build_identity_params(identity, ip_addresses, lifetime)?, &public_key)
    }

    /// Certifies the key of `credentials` for another `lifetime`. The issue time stays, because a
    /// revocation recognizes an unused key by it.
    pub fn recertify_key(
        &self,
        credentials: &Credentials,
        lifetime: Duration,
    ) -> Result<String, Error> {
        let (info, request) =
            (credentials.certificate_info(), credentials.create_renewal_request()?);
        let mut params = build_identity_params(&info.identity, &info.ip_addresses, lifetime)?;
        params.not_before = (info.issued_at - CLOCK_SKEW_ALLOWANCE).into();
        self.sign_key(&params, &CertificateSigningRequestParams::from_pem(&request)?.public_key)
    }

    /// Creates a certificate that gateways show to clients in development. `names` are DNS names
    /// or IP addresses. It carries no role, so the private network refuses it.
    pub fn issue_public_certificate(
        &self,
        names: &[String],
        lifetime: Duration,
    ) -> Result<CertificatePem, Error> {
        let mut params = build_params("Splice development certificate", lifetime)?;
        params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        self.sign_new_key(&params)
    }

    fn sign_new_key(&self, params: &CertificateParams) -> Result<CertificatePem, Error> {
        let key = generate_key()?;
        let certificate_chain_pem = self.sign_key(params, &key)?;
        Ok(CertificatePem { certificate_chain_pem, private_key_pem: key.serialize_pem() })
    }

    fn sign_key(
        &self,
        params: &CertificateParams,
        key: &impl PublicKeyData,
    ) -> Result<String, Error> {
        let mut chain = params.signed_by(key, &self.issuer)?.pem();
        if self.is_intermediate {
            chain.push_str(&self.certificate_pem);
        }
        Ok(chain)
    }
}

impl CertificatePem {
    /// Writes the chain and the key, each with mode 0600.
    pub fn write(&self, certificate_file: &Path, key_file: &Path) -> Result<(), Error> {
        write_private_file(certificate_file, &self.certificate_chain_pem)?;
        write_private_file(key_file, &self.private_key_pem)
    }
}

impl SigningRequest {
    /// Generates a private key and its request.
    pub fn generate() -> Result<Self, Error> {
        Self::for_key(&generate_key()?)
    }

    /// Reads a private key, and creates its request.
    pub fn load(key_file: &Path) -> Result<Self, Error> {
        Self::for_key(&KeyPair::from_pem(&read_pem_file(key_file)?)?)
    }

    pub(crate) fn for_key(key: &KeyPair) -> Result<Self, Error> {
        let csr_pem = CertificateParams::default().serialize_request(key)?.pem()?;
        Ok(Self { csr_pem, private_key_pem: key.serialize_pem() })
    }
}

/// rcgen's default is P-384, which is slower and which `serverCertificateHashes` need not accept.
fn generate_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn build_params(common_name: &str, lifetime: Duration) -> Result<CertificateParams, Error> {
    // rcgen derives its default serial number from the key, which a renewal keeps.
    let mut serial_number = vec![0; 16];
    PROVIDER.secure_random.fill(&mut serial_number).map_err(rustls::Error::from)?;
    let now = SystemTime::now();
    let mut params = CertificateParams::default();
    params.serial_number = Some(serial_number.into());
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = (now - CLOCK_SKEW_ALLOWANCE).into();
    params.not_after = (now + lifetime.min(AUTHORITY_LIFETIME)).into();
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn build_authority_params(common_name: &str, path_length: u8) -> Result<CertificateParams, Error> {
    let mut params = build_params(common_name, AUTHORITY_LIFETIME)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn build_identity_params(
    identity: &Identity,
    ip_addresses: &[IpAddr],
    lifetime: Duration,
) -> Result<CertificateParams, Error> {
    let uri = identity.to_string();
    let role = uri.parse::<Identity>()?.role();
    let mut params = build_params(&format!("Splice {role}"), lifetime)?;
    params.subject_alt_names.push(SanType::URI(uri.try_into()?));
    params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
    if matches!(role, Role::Control | Role::Instance) {
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    if role == Role::Control {
        params.subject_alt_names.push(SanType::DnsName(CONTROL_SERVER_NAME.try_into()?));
        params.subject_alt_names.extend(ip_addresses.iter().copied().map(SanType::IpAddress));
    }
    Ok(params)
}
