//! The baseline in which HAProxy closes a moving service's sessions and its clients reconnect.

use std::fmt::Write as _;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};

use super::testbed::Layout;

pub fn check_installed() -> Result<()> {
    Command::new("haproxy").arg("-v").output().map(drop).context("cannot run haproxy from PATH")
}

/// Starts HAProxy on the address of proxy `index`.
pub fn spawn_proxy(layout: &Layout, index: usize) -> Result<Child> {
    let config_file = layout.directory.join(format!("haproxy-{index}.cfg"));
    std::fs::write(&config_file, render_config(layout, index)?)?;
    Ok(Command::new("haproxy").args(["-db", "-f"]).arg(config_file).spawn()?)
}

/// Has every proxy close the sessions of `services`, all at the same time.
pub fn close_sessions(layout: &Layout, services: &[usize]) -> Result<()> {
    let names = services.iter().map(|&service| &layout.plan.services[service].server_name);
    let commands: Vec<_> =
        names.map(|name| format!("shutdown sessions server {name}/main")).collect();
    let mut sockets = Vec::new();
    for index in 0..layout.spec.gateway_ips.len() {
        let mut socket = UnixStream::connect(get_socket_path(layout, index))?;
        socket.write_all((commands.join(";") + "\n").as_bytes())?;
        sockets.push(socket);
    }
    for mut socket in sockets {
        let mut answer = String::new();
        socket.read_to_string(&mut answer)?;
        ensure!(answer.trim().is_empty(), "HAProxy refused the command: {answer}");
    }
    Ok(())
}

fn get_socket_path(layout: &Layout, index: usize) -> PathBuf {
    layout.directory.join(format!("haproxy-{index}.sock"))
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
    default-server ssl verify required verifyhost localhost ca-file {ca_file}
frontend public
    use_backend %[ssl_fc_sni]
",
        connection_limit = client_count * 3 / 2 + 16,
        thread_count = layout.get_proxy_thread_count(),
        socket = get_socket_path(layout, index).display(),
        ca_file = layout.get_ca_file().display(),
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
