//! The baseline in which HAProxy closes a moving service's sessions and its clients reconnect.

use std::{fmt::Write as _, process::Command};

use anyhow::{Context, Result};

use super::testbed::Layout;

pub fn check_installed() -> Result<()> {
    Command::new("haproxy").arg("-v").output().map(drop).context("cannot run haproxy from PATH")
}

/// Writes the configuration of proxy `index`, and returns the command that starts it.
pub fn prepare_proxy(layout: &Layout, index: usize) -> Result<Vec<String>> {
    let config_file = layout.directory.join(format!("haproxy-{index}.cfg"));
    std::fs::write(&config_file, render_config(layout, index)?)?;
    Ok(["haproxy", "-db", "-f", &config_file.to_string_lossy()].map(String::from).into())
}

/// Returns the runtime command that closes the sessions of `service`.
pub fn format_close_command(layout: &Layout, service: usize) -> String {
    format!("shutdown sessions server {}/main", layout.plan.services[service].server_name)
}

fn render_config(layout: &Layout, index: usize) -> Result<String> {
    let client_count = layout.spec.size.connections.div_ceil(layout.spec.gateway_ips.len());
    let mut config = format!(
        "global
    maxconn {connection_limit}
    nbthread {thread_count}
    stats socket {socket} level admin
    ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
defaults
    mode tcp
    backlog 4096
    option tcp-smart-connect
    timeout connect 60s
    timeout client 10m
    timeout server 10m
    default-server ssl verify none
frontend public
    use_backend %[ssl_fc_sni]
",
        connection_limit = client_count * 3 / 2 + 16,
        thread_count = layout.get_proxy_thread_count(),
        socket = layout.get_control_socket(index).display(),
    );
    for address in layout.list_public_addresses(layout.spec.gateway_ips[index]) {
        writeln!(config, "    bind {address} ssl crt {}", layout.get_certificate_file().display())?;
    }
    for (index, service) in layout.plan.services.iter().enumerate() {
        let address = layout.get_backend_address(index);
        writeln!(config, "backend {}\n    server main {address}", service.server_name)?;
    }
    Ok(config)
}
