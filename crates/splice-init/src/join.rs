//! `splice init --join`: creates one node's directory with a token, on the node's own machine.

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use splice_api::{JoiningRole, NodeJoinRequest, NodeJoinResponse, path, validate_name};
use splice_client::ControlClient;
use splice_control::NodeTokenContents;
use splice_identity::{
    CertificatePem, CredentialFiles, Credentials, SigningRequest, write_private_file,
};

use crate::{
    cluster::{Purpose, create_private_directory, issue_public_certificate},
    command::ConfigValidator,
    layout,
    node_config::{PUBLIC_CERTIFICATE_FILE, PUBLIC_KEY_FILE, generate_config},
    setting::Setting,
    topology::{NodeSpec, Role, Topology},
};

/// Has the key until the directory is complete. A repeated command sends the same key, so a lost
/// response costs neither a use of the token nor the name.
const PENDING_KEY_FILE: &str = "pending-key.pem";
/// Covers an election, and a network that is still starting.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);

/// The options of `splice init --join`.
#[derive(Debug, clap::Args)]
pub struct JoinArguments {
    /// Create only this machine's node, with a token of `splice key token`. - reads it from stdin.
    #[arg(long, value_name = "TOKEN", conflicts_with_all = ["topology", "control", "gateway", "host"])]
    join: Option<String>,
    /// The name of the joining node. Default: host-IP or gateway-IP.
    #[arg(long, requires = "join")]
    name: Option<String>,
    /// The private IP of the joining node. Default: the one from which it reaches control.
    #[arg(long, requires = "join")]
    ip: Option<IpAddr>,
}

impl JoinArguments {
    /// Returns `None` without `--join`.
    pub(crate) fn read_token(&self) -> Result<Option<String>> {
        let token = match self.join.as_deref() {
            Some("-") => io::read_to_string(io::stdin()).context("cannot read stdin")?,
            Some(token) => token.to_owned(),
            None => return Ok(None),
        };
        // Some editors start a file with a byte order mark.
        Ok(Some(token.trim_start_matches('\u{feff}').trim().to_owned()))
    }

    fn describe_node(&self, contents: &NodeTokenContents) -> Result<NodeSpec> {
        let (role, prefix) = match contents.role {
            JoiningRole::Agent => (Role::Agent, "host"),
            JoiningRole::Gateway => (Role::Gateway, "gateway"),
        };
        let ip = self.ip.map_or_else(|| find_source_ip(contents.control_addresses[0]), Ok)?;
        ensure!(!ip.is_unspecified(), "--ip is {ip}, expected an address that other nodes reach");
        let default_name = || format!("{prefix}-{}", ip.to_string().replace(['.', ':'], "-"));
        let name = self.name.clone().unwrap_or_else(default_name);
        validate_name("node", &name)?;
        Ok(NodeSpec { name, ..NodeSpec::new(role, 0, ip) })
    }
}

/// Writes the node's files into `directory`. Everything local is checked before the token is used.
pub(crate) fn join_cluster(
    token: String,
    arguments: &JoinArguments,
    directory: &Path,
    settings: &[Setting],
    validate_config: ConfigValidator,
) -> Result<()> {
    let contents = NodeTokenContents::decode(&token)?;
    let mut topology = Topology { nodes: vec![arguments.describe_node(&contents)?] };
    topology.apply_settings(settings)?;
    let node = &topology.nodes[0];
    let config = generate_config(node, &contents.control_addresses, Purpose::Deployment)?;
    validate_config(node.role, config)
        .with_context(|| format!("the configuration of {} is invalid", node.name))?;

    let SigningRequest { csr_pem, private_key_pem } = open_pending_key(directory)?;
    let request = NodeJoinRequest { token, name: node.name.clone(), csr_pem };
    let NodeJoinResponse { certificate_chain_pem, ca_pem, control_addresses } =
        send_request(&contents, &request).with_context(|| format!("{} cannot join", node.name))?;
    Credentials::from_pem(&ca_pem, &certificate_chain_pem, &private_key_pem)
        .context("the certificate from control is not valid on this machine")?;

    let certificate = CertificatePem { certificate_chain_pem, private_key_pem };
    CredentialFiles::default().resolve_paths(directory).write(&ca_pem, &certificate)?;
    create_private_directory(&directory.join(layout::DATA_DIRECTORY))?;
    if node.role == Role::Gateway {
        issue_public_certificate(directory, &topology, Purpose::Deployment)?
            .write(&directory.join(PUBLIC_CERTIFICATE_FILE), &directory.join(PUBLIC_KEY_FILE))?;
    }
    let config = generate_config(node, &control_addresses, Purpose::Deployment)?;
    let config_file = directory.join(format!("{}.toml", node.role));
    write_private_file(&config_file, config.to_string())?;
    fs::remove_file(directory.join(PENDING_KEY_FILE))?;

    println!("{} has joined.", node.name);
    println!("  on {}: splice {} --config {}", node.ip, node.role, config_file.display());
    if node.role == Role::Gateway && !node.config.contains_key("certificates") {
        println!("Its public certificate is only for development: set `certificates` first.");
    }
    Ok(())
}

/// Returns the key of an interrupted join, or saves a new one in the empty `directory`.
fn open_pending_key(directory: &Path) -> Result<SigningRequest> {
    let key_file = directory.join(PENDING_KEY_FILE);
    if key_file.exists() {
        return Ok(SigningRequest::load(&key_file)?);
    }
    create_private_directory(directory)?;
    ensure!(
        fs::read_dir(directory)?.next().is_none(),
        "--directory {} is not empty, and may hold a node's key",
        directory.display()
    );
    let request = SigningRequest::generate()?;
    write_private_file(&key_file, &request.private_key_pem)?;
    Ok(request)
}

/// The TLS handshake verifies control against the token's roots, before the token is sent.
fn send_request(
    contents: &NodeTokenContents,
    request: &NodeJoinRequest,
) -> Result<NodeJoinResponse> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let addresses = contents.control_addresses.clone();
        let client = ControlClient::new_anonymous(addresses, &contents.ca_pem)?;
        Ok(client.post(path::NODE_JOIN).json(request).timeout(JOIN_TIMEOUT).send().await?)
    })
}

/// Asks the routing table. Connecting a UDP socket sends no packet.
fn find_source_ip(destination: SocketAddr) -> Result<IpAddr> {
    let any_ip: IpAddr = if destination.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let find = || {
        let socket = UdpSocket::bind((any_ip, 0))?;
        socket.connect(destination)?;
        socket.local_addr().map(|address| address.ip())
    };
    find().with_context(|| format!("this machine has no route to control node {destination}"))
}
