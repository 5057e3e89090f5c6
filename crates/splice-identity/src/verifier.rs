//! Certificate verifiers that add an identity check to the standard chain validation.

use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ParsedCertificate,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};
use splice_proto::id::InstanceId;

use crate::{CertificateInfo, Credentials, Identity, credentials::Roots, tls::PROVIDER};

const WRONG_IDENTITY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

/// Accepts the server certificates of the cluster that `policy` admits.
#[derive(Debug)]
pub(crate) struct ServerVerifier {
    pub roots: Arc<ArcSwap<Roots>>,
    pub policy: ServerPolicy,
}

#[derive(Debug)]
pub(crate) enum ServerPolicy {
    /// A certificate that carries the dialled name. Only those of control nodes carry any.
    ServerName,
    /// Exactly one instance.
    Instance(InstanceId),
    /// Exactly one gateway.
    Gateway { name: String },
}

/// Accepts the client certificates of the cluster that `policy` admits.
#[derive(Debug)]
pub(crate) struct ClientVerifier {
    pub policy: ClientPolicy,
    pub credentials: Credentials,
}

#[derive(Debug)]
pub(crate) enum ClientPolicy {
    /// Any identity, or no certificate.
    Optional,
    /// A gateway, or an instance of the same service as this one.
    LinkPeerOf(Identity),
    /// A gateway or a control node.
    GatewayPeer,
    /// Any instance.
    Instance,
}

impl ClientPolicy {
    fn is_admitted(&self, peer: &Identity) -> bool {
        match (self, peer) {
            (Self::Instance, _) => matches!(peer, Identity::Instance { .. }),
            (Self::Optional, _) | (_, Identity::Gateway { .. }) => true,
            (Self::GatewayPeer, Identity::Control { .. }) => true,
            (
                Self::LinkPeerOf(Identity::Instance { service_id: expected, .. }),
                Identity::Instance { service_id, .. },
            ) => service_id == expected,
            _ => false,
        }
    }
}

/// Expands to the signature methods, which both verifier traits declare alike.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let certificate = ParsedCertificate::try_from(leaf)?;
        verify_without_start_time(now, |time| {
            let roots = self.roots.load();
            // A gateway's certificate is issued only for client authentication.
            if matches!(self.policy, ServerPolicy::Gateway { .. }) {
                let verifier = &roots.client_verifier;
                return verifier.verify_client_cert(leaf, intermediates, time).map(drop);
            }
            rustls::client::verify_server_cert_signed_by_trust_anchor(
                &certificate,
                &roots.store,
                intermediates,
                time,
                PROVIDER.signature_verification_algorithms.all,
            )
        })?;
        match self.policy {
            ServerPolicy::ServerName => {
                rustls::client::verify_server_name(&certificate, server_name)?
            }
            ServerPolicy::Instance(expected_id) => match parse_leaf(leaf)?.identity {
                Identity::Instance { instance_id, .. } if instance_id == expected_id => {}
                _ => return Err(WRONG_IDENTITY),
            },
            ServerPolicy::Gateway { name: ref expected_name } => match parse_leaf(leaf)?.identity {
                Identity::Gateway { name } if name == *expected_name => {}
                _ => return Err(WRONG_IDENTITY),
            },
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for ClientVerifier {
    fn client_auth_mandatory(&self) -> bool {
        !matches!(self.policy, ClientPolicy::Optional)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = verify_without_start_time(now, |time| {
            self.credentials.roots().load().client_verifier.verify_client_cert(
                leaf,
                intermediates,
                time,
            )
        })?;
        let info = parse_leaf(leaf)?;
        let is_admitted =
            self.policy.is_admitted(&info.identity) && !self.credentials.is_key_revoked(&info);
        is_admitted.then_some(verified).ok_or(WRONG_IDENTITY)
    }

    implement_signature_methods!();
}

/// Calls `verify` with `now`, or with the start of the chain's validity if that is later.
///
/// No certificate is issued for later use, so one that is not yet valid only shows a wrong clock.
/// Refusing it would lock its holder out, also from renewal, after that clock is corrected.
pub(crate) fn verify_without_start_time<T>(
    mut now: UnixTime,
    verify: impl Fn(UnixTime) -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        match verify(now) {
            Err(Error::InvalidCertificate(CertificateError::NotValidYetContext {
                not_before,
                ..
            })) if not_before > now => now = not_before,
            result => return result,
        }
    }
}

fn parse_leaf(leaf: &CertificateDer<'_>) -> Result<CertificateInfo, Error> {
    CertificateInfo::parse(leaf).map_err(|_| WRONG_IDENTITY)
}
