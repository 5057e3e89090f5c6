//! Handshakes between roles, in memory, and the handling of certificates.

use std::{fs, net::Ipv4Addr, sync::Arc, time::Duration};

use proptest::prelude::*;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use splice_identity::*;
use splice_proto::{
    id::{Epoch, InstanceId, LinkSecret, ServiceId},
    route::Placement,
};

const PLACEMENT: Placement = Placement {
    epoch: Epoch(1),
    instance_id: InstanceId(1),
    private_address: std::net::SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7000),
    link_secret: LinkSecret(99),
};

struct Cluster {
    root: Authority,
    intermediate: Authority,
}

impl Cluster {
    fn new() -> Self {
        let root = Authority::create_root("test").unwrap();
        let pem = root.create_intermediate().unwrap().to_pem();
        let intermediate =
            Authority::from_pem(&pem.certificate_chain_pem, &pem.private_key_pem).unwrap();
        Self { root, intermediate }
    }

    fn issue_pem(&self, identity: &Identity) -> CertificatePem {
        self.intermediate
            .issue_certificate(identity, &[Ipv4Addr::LOCALHOST.into()], DEFAULT_LIFETIME)
            .unwrap()
    }

    fn issue_credentials(&self, identity: &Identity) -> Credentials {
        let pem = self.issue_pem(identity);
        Credentials::from_pem(
            self.root.certificate_pem(),
            &pem.certificate_chain_pem,
            &pem.private_key_pem,
        )
        .unwrap()
    }
}

fn create_node(role: &str) -> Identity {
    format!("splice://{role}/node-1").parse().unwrap()
}

fn create_instance(service_id: u128, instance_id: u128) -> Identity {
    Identity::Instance { service_id: ServiceId(service_id), instance_id: InstanceId(instance_id) }
}

fn transfer_records(
    sender: &mut Connection,
    receiver: &mut Connection,
) -> Result<(), rustls::Error> {
    let mut records = Vec::new();
    while sender.wants_write() {
        sender.write_tls(&mut records).unwrap();
    }
    let mut remaining = &records[..];
    while !remaining.is_empty() {
        receiver.read_tls(&mut remaining).unwrap();
        receiver.process_new_packets()?;
    }
    Ok(())
}

/// Returns the client's identity as the server sees it.
fn run_handshake(
    client: Arc<ClientConfig>,
    server_name: &str,
    server: Arc<ServerConfig>,
) -> Result<Identity, rustls::Error> {
    let mut client =
        ClientConnection::new(client, server_name.to_owned().try_into().unwrap())?.into();
    let mut server = Connection::from(ServerConnection::new(server)?);
    while server.is_handshaking() {
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
    }
    Ok(Identity::from_peer_certificates(server.peer_certificates()).unwrap())
}

fn dial_link(client: &Credentials, server: &Credentials) -> Result<Identity, rustls::Error> {
    let client = client.build_link_client_config(PLACEMENT.instance_id);
    run_handshake(client, &PLACEMENT.server_name(), server.build_link_server_config(&PLACEMENT))
}

#[test]
fn instance_admits_only_gateways_and_its_own_service() {
    let cluster = Cluster::new();
    let server = cluster.issue_credentials(&create_instance(1, 1));
    for identity in [create_node("gateway"), create_instance(1, 2)] {
        assert_eq!(dial_link(&cluster.issue_credentials(&identity), &server), Ok(identity));
    }
    for identity in [
        create_node("agent"),
        create_node("operator"),
        create_node("control"),
        create_instance(2, 2),
    ] {
        assert!(dial_link(&cluster.issue_credentials(&identity), &server).is_err(), "{identity}");
    }
}

#[test]
fn gateway_refuses_a_wrong_peer_that_knows_the_server_name() {
    let cluster = Cluster::new();
    let gateway = cluster.issue_credentials(&create_node("gateway"));
    for identity in [create_instance(1, 2), create_instance(2, 2), create_node("control")] {
        assert!(dial_link(&gateway, &cluster.issue_credentials(&identity)).is_err(), "{identity}");
    }
    assert!(
        dial_link(&gateway, &Cluster::new().issue_credentials(&create_instance(1, 1))).is_err()
    );
}

#[test]
fn instance_refuses_a_gateway_of_another_cluster() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let pem = other.issue_pem(&create_node("gateway"));
    let both_roots = [cluster.root.certificate_pem(), other.root.certificate_pem()].concat();
    let gateway =
        Credentials::from_pem(&both_roots, &pem.certificate_chain_pem, &pem.private_key_pem)
            .unwrap();
    assert!(dial_link(&gateway, &cluster.issue_credentials(&create_instance(1, 1))).is_err());
}

#[test]
fn instance_refuses_a_client_without_a_certificate() {
    let cluster = Cluster::new();
    let instance = cluster.issue_credentials(&create_instance(1, 1));
    let mut client = Arc::unwrap_or_clone(instance.build_link_client_config(PLACEMENT.instance_id));
    client.client_auth_cert_resolver =
        ClientConfig::builder_with_provider(client.crypto_provider().clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(rustls::RootCertStore::empty())
            .with_no_client_auth()
            .client_auth_cert_resolver;
    let server = instance.build_link_server_config(&PLACEMENT);
    let result = run_handshake(Arc::new(client), &PLACEMENT.server_name(), server);
    assert_eq!(result, Err(rustls::Error::NoCertificatesPresented));
}

#[test]
fn wrong_server_name_gets_only_an_alert() {
    const ALERT_RECORD_LENGTH: usize = 7;
    let instance = Cluster::new().issue_credentials(&create_instance(1, 1));
    for name in ["other.link.splice.internal", "127.0.0.1"] {
        let config = instance.build_link_client_config(PLACEMENT.instance_id);
        let mut client = ClientConnection::new(config, name.try_into().unwrap()).unwrap().into();
        let config = instance.build_link_server_config(&PLACEMENT);
        let mut server = ServerConnection::new(config).unwrap().into();
        assert!(transfer_records(&mut client, &mut server).is_err());
        assert_eq!(server.write_tls(&mut Vec::new()).unwrap(), ALERT_RECORD_LENGTH);
    }
}

#[test]
fn only_a_control_certificate_serves_the_control_api() {
    let cluster = Cluster::new();
    let client =
        Arc::new(cluster.issue_credentials(&create_node("operator")).build_control_client_config());
    for identity in [create_node("control"), create_node("gateway"), create_instance(1, 1)] {
        let server = Arc::new(cluster.issue_credentials(&identity).build_control_server_config());
        for name in [CONTROL_SERVER_NAME, "127.0.0.1"] {
            let result = run_handshake(client.clone(), name, server.clone());
            assert_eq!(result.is_ok(), identity.role() == Role::Control, "{identity} as {name}");
        }
    }
}

#[test]
fn renewal_is_saved_and_keeps_the_identity_and_key() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let files = CredentialFiles::default().resolve_paths(directory.path());
    let identity = create_node("gateway");
    files.write(cluster.root.certificate_pem(), &cluster.issue_pem(&identity)).unwrap();
    let credentials = Credentials::load(&files).unwrap();
    let request = credentials.create_renewal_request().unwrap();
    let sign_as = |identity| {
        cluster
            .intermediate
            .sign_request(&request, identity, &[], Duration::from_secs(300))
            .unwrap()
    };

    let operator = create_node("operator");
    assert!(credentials.replace_certificate(&sign_as(&operator)).is_err());
    assert!(
        credentials
            .replace_certificate(&cluster.issue_pem(&identity).certificate_chain_pem)
            .is_err()
    );
    credentials.replace_certificate(&sign_as(&identity)).unwrap();

    let info = credentials.certificate_info();
    assert_eq!(info.renew_at(), info.issued_at + Duration::from_secs(100));
    assert_eq!(Credentials::load(&files).unwrap().certificate_info(), info);
}

#[test]
fn files_may_have_crlf_and_a_byte_order_mark() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let files = CredentialFiles::default().resolve_paths(directory.path());
    files.write(cluster.root.certificate_pem(), &cluster.issue_pem(&create_node("agent"))).unwrap();
    for path in [&files.ca_file, &files.certificate_file, &files.key_file] {
        let text = fs::read_to_string(path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    Credentials::load(&files).unwrap().create_renewal_request().unwrap();
}

#[test]
fn keys_are_p256() {
    let key =
        rcgen::KeyPair::from_pem(&SigningRequest::generate().unwrap().private_key_pem).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
}

#[test]
#[ignore = "a benchmark; run it with --release and --nocapture"]
fn measure_link_handshake() {
    let cluster = Cluster::new();
    let gateway = cluster.issue_credentials(&create_node("gateway"));
    let instance = cluster.issue_credentials(&create_instance(1, 1));
    let mut durations = [(); 500].map(|()| {
        let start = std::time::Instant::now();
        dial_link(&gateway, &instance).unwrap();
        start.elapsed()
    });
    durations.sort();
    println!("median handshake, both ends: {:?}", durations[durations.len() / 2]);
}

proptest! {
    #[test]
    fn parsed_identity_round_trips(uri in "splice://(gateway|instance|other)/(\\PC{0,8}|[0-9a-f]{32}/[0-9a-f]{32})") {
        if let Ok(identity) = uri.parse::<Identity>() {
            prop_assert_eq!(identity.to_string(), uri);
        }
    }

    #[test]
    fn arbitrary_bytes_are_not_a_certificate(bytes: Vec<u8>) {
        prop_assert!(CertificateInfo::parse(&bytes.into()).is_err());
    }
}
