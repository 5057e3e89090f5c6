//! Creates a cluster's certificate authority and one self-contained directory per node.

use std::{
    fs::{self, DirBuilder},
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use splice_client::{ControlClient, OperatorConfig};
use splice_control::Peer;
use splice_identity::{
    Authority, CertificatePem, CredentialFiles, DEFAULT_LIFETIME, Identity, WEBTRANSPORT_LIFETIME,
};

use crate::{
    layout,
    layout::DATA_DIRECTORY,
    node_config::{PUBLIC_CERTIFICATE_FILE, PUBLIC_KEY_FILE, generate_config},
    rotation::read_trusted_roots,
    topology::{NodeSpec, Role, Topology},
    users::register_key,
};

/// What a cluster is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Existing node directories are kept as they are.
    Deployment,
    /// Configuration and credentials are rewritten, gateways stop without draining, and no file
    /// is created outside the cluster directory.
    Test,
}

/// What every node directory is made from.
struct NodeWriter<'a> {
    cluster_directory: &'a Path,
    purpose: Purpose,
    control_addresses: Vec<SocketAddr>,
    ca_pem: String,
    intermediate: Authority,
    public_certificate: CertificatePem,
}

/// Creates a cluster in `directory`, or adds nodes to the one that is there.
///
/// Returns the nodes whose directories it wrote. The operator's credentials are always renewed.
pub fn initialize_cluster<'a>(
    directory: &Path,
    topology: &'a Topology,
    purpose: Purpose,
) -> Result<Vec<&'a NodeSpec>> {
    topology.validate()?;
    let is_new_cluster = !directory.join(layout::NODES_DIRECTORY).exists()
        && !directory.join(layout::AUTHORITY_DIRECTORY).exists();
    let writer = NodeWriter::new(directory, topology, purpose, is_new_cluster)?;
    let should_write = |node: &&NodeSpec| {
        purpose == Purpose::Test || !layout::get_config_file(directory, node).exists()
    };
    let (nodes, kept_nodes): (Vec<_>, Vec<_>) = topology.nodes.iter().partition(should_write);
    kept_nodes.iter().try_for_each(|node| writer.check_kept_node(node))?;
    nodes.iter().try_for_each(|node| writer.write_node(node))?;
    let previous_operator = create_operator_client(directory).ok();
    writer.write_operator()?;
    if !is_new_cluster && purpose != Purpose::Test {
        register_key(&directory.join(layout::OPERATOR_CONFIG_FILE), previous_operator);
    }
    let members = list_control_nodes(directory, topology);
    if is_new_cluster {
        splice_control::bootstrap_cluster(&members)?;
        // A test cluster starts at once, so its only member need not listen for later ones.
        if let ([(peer, data_directory)], Purpose::Test) = (&members[..], purpose) {
            splice_control::record_planned_members(data_directory, std::slice::from_ref(peer))?;
        }
    } else if purpose != Purpose::Test && nodes.iter().any(|node| node.control_address().is_some())
    {
        // A founder that is installed again from its directory must not start without these.
        let (peers, data_directories): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        for data_directory in data_directories.iter().filter(|it| it.exists()) {
            splice_control::record_planned_members(data_directory, &peers)?;
        }
    }
    Ok(nodes)
}

/// Merges `overrides` into the existing configuration file of `node`.
pub fn override_config(directory: &Path, node: &NodeSpec, overrides: &toml::Table) -> Result<()> {
    let config_file = layout::get_config_file(directory, node);
    let mut config: toml::Table = splice_node::load_toml(&config_file)?;
    crate::setting::merge_tables(&mut config, overrides);
    layout::write_atomically(&config_file, config.to_string())
}

/// Returns a client with the operator's credentials of the cluster in `directory`.
pub fn create_operator_client(directory: &Path) -> Result<ControlClient> {
    let config_file = directory.join(layout::OPERATOR_CONFIG_FILE);
    Ok(splice_node::load_toml::<OperatorConfig>(&config_file)?.create_client(&config_file)?)
}

/// Returns the `control_addresses` of `config_file`, if each is an IP address with a port.
fn read_control_addresses(config_file: &Path) -> Option<Vec<SocketAddr>> {
    let mut config: toml::Table = splice_node::load_toml(config_file).ok()?;
    config.remove("control_addresses")?.try_into().ok()
}

impl<'a> NodeWriter<'a> {
    fn new(
        cluster_directory: &'a Path,
        topology: &Topology,
        purpose: Purpose,
        is_new_cluster: bool,
    ) -> Result<Self> {
        let authority_directory = cluster_directory.join(layout::AUTHORITY_DIRECTORY);
        let root_file = authority_directory.join("root.pem");
        ensure!(
            is_new_cluster || root_file.exists(),
            "{} is missing: restore it, or use an empty directory for a new cluster",
            root_file.display()
        );
        let root = open_authority(&root_file, || Authority::create_root("Splice cluster CA"))?;
        let intermediate_file = authority_directory.join("intermediate.pem");
        let intermediate = open_authority(&intermediate_file, || root.create_intermediate())?;
        let public_certificate = issue_public_certificate(cluster_directory, topology, purpose)?;
        Ok(Self {
            cluster_directory,
            purpose,
            control_addresses: topology.list_control_addresses(),
            ca_pem: read_trusted_roots(&authority_directory)?,
            intermediate,
            public_certificate,
        })
    }

    /// Fails if the directory of `node` was written for another machine. Default names are list
    /// indexes, so that happens when an address is removed from a list.
    fn check_kept_node(&self, node: &NodeSpec) -> Result<()> {
        const KEY: &str = "metrics_address";
        let config_file = layout::get_config_file(self.cluster_directory, node);
        let config: toml::Table = splice_node::load_toml(&config_file)?;
        let expected = &generate_config(node, &self.control_addresses, self.purpose)?[KEY];
        let (name, actual) = (&node.name, config.get(KEY).unwrap_or(expected));
        ensure!(
            actual == expected,
            "{} has {KEY} {actual}, expected {expected}. List all earlier nodes in their original \
             order, or delete the directory of {name} to write it again. If the file is correct, \
             pass --set {name}.{KEY}={actual}",
            config_file.display()
        );
        Ok(())
    }

    fn write_node(&self, node: &NodeSpec) -> Result<()> {
        let directory = layout::get_node_directory(self.cluster_directory, &node.name);
        create_private_directory(&directory)?;
        create_private_directory(&directory.join(DATA_DIRECTORY))?;
        let name = node.name.clone();
        let identity = match node.role {
            Role::Control => {
                write_intermediate(&self.intermediate, &directory)?;
                Identity::Control { name }
            }
            Role::Gateway => {
                let certificate_file = directory.join(PUBLIC_CERTIFICATE_FILE);
                self.public_certificate
                    .write(&certificate_file, &directory.join(PUBLIC_KEY_FILE))?;
                Identity::Gateway { name }
            }
            Role::Agent => Identity::Agent { name },
        };
        self.write_credentials(&directory, &identity, node.control_address())?;
        let config = generate_config(node, &self.control_addresses, self.purpose)?;
        let config_file = layout::get_config_file(self.cluster_directory, node);
        layout::write_atomically(&config_file, config.to_string())
    }

    fn write_operator(&self) -> Result<()> {
        let config_file = self.cluster_directory.join(layout::OPERATOR_CONFIG_FILE);
        let directory = config_file.parent().expect("the file is in a subdirectory");
        create_private_directory(directory)?;
        self.write_credentials(directory, &Identity::Operator { name: "admin".to_owned() }, None)?;
        let config = OperatorConfig {
            control_addresses: self.control_addresses.clone().into(),
            credentials: CredentialFiles::default(),
        };
        if self.purpose == Purpose::Test {
            return layout::write_atomically(&config_file, toml::to_string(&config)?);
        }
        let addresses = read_control_addresses(&config_file).unwrap_or_default();
        let previous = OperatorConfig { control_addresses: addresses.into(), ..config.clone() };
        layout::write_operator_config(&config_file, &config, &previous)
    }

    fn write_credentials(
        &self,
        directory: &Path,
        identity: &Identity,
        server_address: Option<SocketAddr>,
    ) -> Result<()> {
        let ip = server_address.map(|address| address.ip());
        let certificate =
            self.intermediate.issue_certificate(identity, ip.as_slice(), DEFAULT_LIFETIME)?;
        let files = CredentialFiles::default().resolve_paths(directory);
        Ok(files.write(&self.ca_pem, &certificate)?)
    }
}

pub(crate) fn write_intermediate(intermediate: &Authority, directory: &Path) -> Result<()> {
    let defaults = splice_control::Config::default();
    Ok(intermediate.to_pem().write(
        &directory.join(defaults.intermediate_certificate_file),
        &directory.join(defaults.intermediate_key_file),
    )?)
}

/// Loads the authority whose certificate is `certificate_file`, or creates and saves it.
pub(crate) fn open_authority(
    certificate_file: &Path,
    create: impl FnOnce() -> Result<Authority, splice_identity::Error>,
) -> Result<Authority> {
    let stem = certificate_file.file_stem().unwrap_or_default().display();
    let key_file = certificate_file.with_file_name(format!("{stem}-key.pem"));
    if certificate_file.exists() {
        return Ok(Authority::load(certificate_file, &key_file)?);
    }
    create_private_directory(certificate_file.parent().expect("the file is in a subdirectory"))?;
    let authority = create()?;
    authority.to_pem().write(certificate_file, &key_file)?;
    Ok(authority)
}

/// Issues the gateways' development certificate. Its authority is separate from the cluster's, so
/// a client that trusts it trusts nothing on the private network.
pub(crate) fn issue_public_certificate(
    directory: &Path,
    topology: &Topology,
    purpose: Purpose,
) -> Result<CertificatePem> {
    let ca_file = directory.join(layout::DEVELOPMENT_CA_FILE);
    let authority = open_authority(&ca_file, || Authority::create_root("Splice development CA"))?;
    let public_ips = topology.nodes.iter().filter_map(|node| Some(node.public_ip?.to_string()));
    let local_names = ["localhost", "127.0.0.1", "::1"].map(str::to_owned);
    let names: Vec<String> = local_names.into_iter().chain(public_ips).collect();
    let lifetime = match purpose {
        Purpose::Deployment => DEFAULT_LIFETIME,
        Purpose::Test => WEBTRANSPORT_LIFETIME,
    };
    Ok(authority.issue_public_certificate(&names, lifetime)?)
}

/// Returns each control node with its data directory.
fn list_control_nodes(directory: &Path, topology: &Topology) -> Vec<(Peer, PathBuf)> {
    let describe_member = |node: &NodeSpec| {
        let peer = Peer { name: node.name.clone(), address: node.control_address()? };
        Some((peer, layout::get_node_directory(directory, &node.name).join(DATA_DIRECTORY)))
    };
    topology.nodes.iter().filter_map(describe_member).collect()
}

pub(crate) fn create_private_directory(directory: &Path) -> Result<()> {
    let create = || {
        fs::create_dir_all(directory.parent().unwrap_or(directory))?;
        DirBuilder::new().recursive(true).mode(0o700).create(directory)
    };
    create().with_context(|| format!("cannot create directory {}", directory.display()))
}
