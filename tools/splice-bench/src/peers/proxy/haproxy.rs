//! HAProxy's configuration: TCP mode, no logging, backend session reuse, and buffers for the case.

use std::net::SocketAddr;

use super::PeerSetup;
use crate::peers::{case::Case, tls::SERVER_NAME};

/// `routes` holds the public and the backend address of each service.
pub(super) fn generate_config(setup: &PeerSetup, routes: &[(SocketAddr, SocketAddr)]) -> String {
    let thread_count = setup.cores.proxy.len();
    let max_connections = setup.population.connection_count + 1000;
    let buffer_bytes = if setup.case == Case::BulkThroughput { 256 << 10 } else { 16 << 10 };
    let mut config = format!(
        "global
  nbthread {thread_count}
  maxconn {max_connections}
  tune.bufsize {buffer_bytes}
  ssl-default-bind-options ssl-min-ver TLSv1.3
  ssl-default-server-options ssl-min-ver TLSv1.3
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
defaults
  mode tcp
  option tcp-smart-accept
  option tcp-smart-connect
  option splice-auto
  timeout connect 30s
  timeout client 1h
  timeout server 1h
"
    );
    let files = setup.certificates;
    let (ca_file, client_file) = (files.ca_file.display(), files.client_file.display());
    let client_tls = format!("ssl crt '{}'", files.server_file.display());
    let backend_tls = format!(
        "ssl verify required verifyhost {SERVER_NAME} ca-file '{ca_file}' crt '{client_file}'"
    );
    let client_tls = if setup.has_client_tls { &client_tls } else { "" };
    let backend_tls = if setup.has_backend_tls { &backend_tls } else { "" };
    for (index, (public, backend)) in routes.iter().enumerate() {
        config += &format!(
            "listen service-{index}
  bind {public} {client_tls}
  server backend {backend} {backend_tls}
"
        );
    }
    config
}
