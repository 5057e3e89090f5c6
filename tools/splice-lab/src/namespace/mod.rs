//! The namespace lab: one network namespace per node and client group, joined by veth links.
//!
//! ```text
//! clients-N --[internet]-- router --[public]-- gateway-N --[private]-- host-N, control-N, operator
//! ```
//!
//! Each bracket is a bridge in the namespace `switch`. The machine's own namespace is not changed.

mod filter;
mod movable_ips;
mod proxy_path;
mod wiring;

use std::{
    fs::{self, File},
    io::Write,
    net::Ipv4Addr,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
pub use filter::{InstalledFilter, PacketFilter, remove_all_filters};
pub use movable_ips::{enable_evacuation, enable_outbound_ips};
pub use proxy_path::{ProxyPath, ReceiveCores};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::{Deserialize, Serialize};
use splice_init::topology::{NodeCounts, Role, Topology};

use crate::loopback::{add_offset, create_single_machine_topology};

/// The operator's address on the private network.
pub const OPERATOR_PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// The operator's address on the clients' network.
pub const OPERATOR_INTERNET_IP: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 2);

pub(crate) const PRIVATE_NETWORK: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const ROUTER_INTERNET_IP: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
const ROUTER_PUBLIC_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const ANYCAST_PREFIX: &str = "198.19.0.0/16";
/// A bridge has at most 1,023 ports.
const MAX_MEMBERS_PER_ROLE: usize = 300;
const NAMESPACES_DIRECTORY: &str = "/run/netns";
const SWITCH: &str = "switch";
const ROUTER: &str = "router";
const OPERATOR: &str = "operator";

/// The parts of a lab that are not nodes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LabNetwork {
    /// Reaches the private network and the public addresses.
    pub operator_namespace: String,
    pub router_namespace: String,
    /// Reach only the public addresses.
    pub client_namespaces: Vec<String>,
    /// Public addresses that belong to no interface. The router spreads them over all gateways.
    pub anycast_prefix: String,
}

/// Returns the topology of a lab in `directory` whose hosts share `pool_size` private addresses.
pub fn create_topology(directory: &Path, counts: NodeCounts, pool_size: usize) -> Result<Topology> {
    counts.validate(MAX_MEMBERS_PER_ROLE)?;
    let mut topology = create_single_machine_topology(PRIVATE_NETWORK, counts, pool_size)?;
    let mut public_ips = (1..).map(|index| add_offset(ROUTER_PUBLIC_IP, index).into());
    for node in &mut topology.nodes {
        node.namespace = Some(get_namespace_name(directory, &node.name)?);
        match node.role {
            Role::Control => {}
            Role::Gateway => {
                node.public_ip = public_ips.next();
                node.config.extend(toml::toml! { bind_wildcard = true });
            }
            Role::Agent => node.config.extend(toml::toml! { interface = "private" }),
        }
    }
    Ok(topology)
}

/// Creates the namespaces, links and routes for `topology` and `client_group_count` client groups.
pub fn create_network(
    directory: &Path,
    topology: &Topology,
    client_group_count: usize,
) -> Result<LabNetwork> {
    ensure!(
        (1..=MAX_MEMBERS_PER_ROLE).contains(&client_group_count),
        "the number of client groups is {client_group_count}, expected 1 to {MAX_MEMBERS_PER_ROLE}"
    );
    let prefix = get_namespace_name(directory, "")?;
    let client_names: Vec<String> =
        (1..=client_group_count).map(|number| format!("clients-{number}")).collect();
    wiring::connect_members(&prefix, &wiring::list_members(topology, &client_names))
        .context("cannot create the lab network, which needs root and iproute2")?;
    Ok(LabNetwork {
        operator_namespace: format!("{prefix}{OPERATOR}"),
        router_namespace: format!("{prefix}{ROUTER}"),
        client_namespaces: client_names.iter().map(|name| format!("{prefix}{name}")).collect(),
        anycast_prefix: ANYCAST_PREFIX.to_owned(),
    })
}

/// Deletes the namespaces of the lab in `directory`, if it has any.
pub fn delete_network(directory: &Path) -> Result<()> {
    let prefix = get_namespace_name(directory, "")?;
    let entries = fs::read_dir(NAMESPACES_DIRECTORY).into_iter().flatten();
    let commands: Vec<String> = entries
        .filter_map(|entry| entry.ok()?.file_name().into_string().ok())
        .filter(|name| name.starts_with(&prefix))
        .map(|name| format!("netns delete {name}"))
        .collect();
    if commands.is_empty() { Ok(()) } else { run_ip_batch(None, &commands) }
}

/// Returns the namespace of the lab member `member_name`, unique to the lab in `directory`.
pub fn get_namespace_name(directory: &Path, member_name: &str) -> Result<String> {
    let metadata =
        fs::metadata(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    Ok(format!("splice-{:x}-{:x}-{member_name}", metadata.dev(), metadata.ino()))
}

/// Moves the calling thread into `namespace`. Threads and processes that it starts inherit it.
pub fn enter_namespace(namespace: &str) -> Result<()> {
    let enter = || -> Result<()> {
        let file = File::open(Path::new(NAMESPACES_DIRECTORY).join(namespace))?;
        Ok(move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?)
    };
    enter().with_context(|| format!("cannot enter network namespace {namespace}"))
}

/// Calls `function` on a temporary thread in `namespace`, or in the caller's own namespace.
pub fn run_in_namespace<T: Send>(
    namespace: Option<&str>,
    function: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let run = || namespace.map(enter_namespace).transpose().and_then(|_| function());
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

/// Returns an argument list that runs `command` in `namespace`, under the same process id.
pub fn wrap_command(namespace: Option<&str>, command: Vec<String>) -> Vec<String> {
    let prefix = namespace.into_iter().flat_map(|name| ["ip", "netns", "exec", name]);
    prefix.map(str::to_owned).chain(command).collect()
}

fn run_ip_batch(namespace: Option<&str>, commands: &[String]) -> Result<()> {
    run_tool(namespace, &["ip", "-batch", "-"], &(commands.join("\n") + "\n")).map(drop)
}

/// Runs `arguments` in `namespace` with `input` on stdin, and returns its stdout.
fn run_tool(namespace: Option<&str>, arguments: &[&str], input: &str) -> Result<String> {
    let command = wrap_command(namespace, arguments.iter().map(ToString::to_string).collect());
    let mut child = Command::new(&command[0])
        .args(&command[1..])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot start {}", command[0]))?;
    // A tool that fails early closes stdin, and its stderr then has the better message.
    let write_result = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{}` failed: {}", command.join(" "), stderr.trim());
    write_result?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
