//! TLS configurations for the private network: TLS 1.3 only, and no session resumption, so that
//! every connection checks a certificate.

use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use rustls::{
    ClientConfig, ConfigBuilder, ServerConfig, SignatureScheme,
    client::{ResolvesClientCert, Resumption, WantsClientCert},
    crypto::{CryptoProvider, aws_lc_rs},
    server::{ClientHello, NoServerSessionStorage, ResolvesServerCert},
    sign::CertifiedKey,
    version::TLS13,
};
use splice_proto::{id::InstanceId, route::Placement};

use crate::{
    Credentials, Error,
    credentials::Roots,
    verifier::{ClientPolicy, ClientVerifier, ServerPolicy, ServerVerifier},
};

/// The DNS name that every control node's certificate carries, and no other certificate does.
pub const CONTROL_SERVER_NAME: &str = "control.splice.internal";
/// Offered by ALPN and never selected. It marks the ClientHello of an agent, a gateway or a user,
/// which an overloaded control node admits before those of instances.
pub const NODE_MARKER: &[u8] = b"splice-node";
/// The same for the connection that carries the calls of an agent's instances.
pub const RELAY_MARKER: &[u8] = b"splice-relay";

/// Prefers AES-128-GCM and X25519, the cheapest per record and per handshake: a storm makes one
/// handshake for each pair of gateway and service.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    })
});

impl Credentials {
    /// Builds the configuration for dialling a control node as [`CONTROL_SERVER_NAME`].
    pub fn build_control_client_config(&self) -> ClientConfig {
        self.finish_client_config(start_client_config(self.roots(), ServerPolicy::ServerName))
    }

    /// Builds a control node's server configuration. A client may present no certificate, which
    /// joining with a token needs, so the server must check the identity on each call.
    pub fn build_control_server_config(&self) -> ServerConfig {
        self.build_server_config(ClientPolicy::Optional, None)
    }

    /// Builds the configuration for dialling `placement.server_name()`, for a link or a checkpoint
    /// channel. The handshake fails, before the client has sent its own certificate, unless the
    /// peer proves that it is `instance_id`. It is cheap enough to build for each dial.
    pub fn build_link_client_config(&self, instance_id: InstanceId) -> Arc<ClientConfig> {
        let builder = start_client_config(self.roots(), ServerPolicy::Instance(instance_id));
        Arc::new(self.finish_client_config(builder))
    }

    /// Builds the configuration of an instance's listener. It answers only the server name of
    /// `placement`, and admits only gateways and instances of the same service.
    pub fn build_link_server_config(&self, placement: &Placement) -> Arc<ServerConfig> {
        let policy = ClientPolicy::LinkPeerOf(self.identity().clone());
        Arc::new(self.build_server_config(policy, Some(placement.server_name())))
    }

    /// Builds the configuration for dialling the peer port of the gateway `name`.
    pub fn build_peer_client_config(&self, name: &str) -> ClientConfig {
        let policy = ServerPolicy::Gateway { name: name.to_owned() };
        self.finish_client_config(start_client_config(self.roots(), policy))
    }

    /// Builds the configuration of a gateway's peer port. It admits gateways and control nodes.
    pub fn build_peer_server_config(&self) -> ServerConfig {
        self.build_server_config(ClientPolicy::GatewayPeer, None)
    }

    /// Builds the configuration of a gateway's listener for outbound sessions. It admits instances.
    pub fn build_outbound_server_config(&self) -> ServerConfig {
        self.build_server_config(ClientPolicy::Instance, None)
    }

    /// Returns whether the peer of a completed handshake has used a revoked key. Only the
    /// configurations of servers check that themselves.
    pub fn is_peer_revoked(&self, chain: &[rustls::pki_types::CertificateDer<'_>]) -> bool {
        let info = chain.first().and_then(|leaf| crate::CertificateInfo::parse(leaf).ok());
        info.is_none_or(|info| self.is_key_revoked(&info))
    }

    fn finish_client_config(
        &self,
        builder: ConfigBuilder<ClientConfig, WantsClientCert>,
    ) -> ClientConfig {
        let resolver = CertificateResolver { credentials: self.clone(), server_name: None };
        let mut config = builder.with_client_cert_resolver(Arc::new(resolver));
        config.resumption = Resumption::disabled();
        config
    }

    fn build_server_config(
        &self,
        policy: ClientPolicy,
        server_name: Option<String>,
    ) -> ServerConfig {
        let verifier = ClientVerifier { policy, credentials: self.clone() };
        let resolver = CertificateResolver { credentials: self.clone(), server_name };
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(Arc::new(verifier))
            .with_cert_resolver(Arc::new(resolver));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config
    }
}

/// Builds the configuration for dialling a control node without a certificate, to join with a token.
pub fn build_anonymous_client_config(ca_pem: &str) -> Result<ClientConfig, Error> {
    Ok(start_client_config(
        ArcSwap::from_pointee(Roots::parse(ca_pem)?).into(),
        ServerPolicy::ServerName,
    )
    .with_no_client_auth())
}

fn start_client_config(
    roots: Arc<ArcSwap<Roots>>,
    policy: ServerPolicy,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ServerVerifier { roots, policy }))
}

/// Supplies the current certificate to each handshake.
#[derive(Debug)]
struct CertificateResolver {
    credentials: Credentials,
    /// If set, a ClientHello without this name gets an alert and no certificate.
    server_name: Option<String>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_accepted =
            self.server_name.as_deref().is_none_or(|name| hello.server_name() == Some(name));
        is_accepted.then(|| self.credentials.certified_key())
    }
}

impl ResolvesClientCert for CertificateResolver {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.credentials.certified_key())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
