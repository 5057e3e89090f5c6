//! Generates each node's configuration file. It holds only keys that differ from their default.

use std::net::SocketAddr;

use anyhow::Result;
use toml::{Table, toml};

use crate::{
    cluster::Purpose,
    setting::merge_tables,
    topology::{NodeSpec, Role},
};

pub const PUBLIC_CERTIFICATE_FILE: &str = "public-certificate.pem";
pub const PUBLIC_KEY_FILE: &str = "public-key.pem";

/// Returns the contents of `node`'s configuration file.
pub fn generate_config(
    node: &NodeSpec,
    control_addresses: &[SocketAddr],
    purpose: Purpose,
) -> Result<Table> {
    let control_addresses: Vec<_> = control_addresses.iter().map(ToString::to_string).collect();
    let mut config = toml! {
        control_addresses = control_addresses
        metrics_address = (node.metrics_address().to_string())
    };
    config.extend(generate_role_keys(node)?);
    match (purpose, node.role) {
        (Purpose::Test, Role::Control) => config.extend(toml! { mark_directory = "run" }),
        (Purpose::Test, Role::Gateway) => config.extend(toml! { timeouts = { shutdown_ms = 0 } }),
        // Isolation would keep services from creating files beside the cluster's directory.
        (Purpose::Test, Role::Agent) => config.extend(toml! { isolate_instances = false }),
        _ => {}
    }
    merge_tables(&mut config, &node.config);
    Ok(config)
}

fn generate_role_keys(node: &NodeSpec) -> Result<Table> {
    if let Some(address) = node.control_address() {
        return Ok(toml! { listen_address = (address.to_string()) });
    }
    if node.role == Role::Agent {
        return Ok(toml! { pool = (node.get_pool()?.to_string()) });
    }
    let public_ips: Vec<_> = node.public_ip.iter().map(ToString::to_string).collect();
    Ok(toml! {
        public_ips = public_ips
        certificates = [{ certificate_file = PUBLIC_CERTIFICATE_FILE, key_file = PUBLIC_KEY_FILE }]
    })
}
