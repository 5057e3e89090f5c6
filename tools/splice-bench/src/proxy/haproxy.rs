//! HAProxy's configuration: TCP mode, no logging, backend session reuse, and buffers for the case.

use super::{Certificates, PeerSettings};
use crate::transport::tls::SERVER_NAME;

/// Returns the sections `global` and `defaults`. The caller may append more defaults.
pub fn format_common_sections(
    thread_count: usize,
    max_connections: usize,
    global_option: &str,
) -> String {
    format!(
        "global
  nbthread {thread_count}
  maxconn {max_connections}
  {global_option}
  ssl-default-bind-options ssl-min-ver TLSv1.3
  ssl-default-server-options ssl-min-ver TLSv1.3
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
defaults
  mode tcp
  option tcp-smart-connect
  timeout connect 60s
  timeout client 1h
  timeout server 1h
"
    )
}

pub(super) fn generate_config(settings: &PeerSettings) -> String {
    let buffer_bytes = if settings.has_large_buffers { 256 << 10 } else { 16 << 10 };
    let mut config = format_common_sections(
        settings.worker_count,
        settings.connection_count + 1000,
        &format!("tune.bufsize {buffer_bytes}"),
    );
    config += "  option tcp-smart-accept\n  option splice-auto\n";
    let files = Certificates::from_directory(settings.directory);
    let (ca_file, client_file) = (files.ca_file.display(), files.client_file.display());
    let client_tls = format!("ssl crt '{}'", files.server_file.display());
    let backend_tls = format!(
        "ssl verify required verifyhost {SERVER_NAME} ca-file '{ca_file}' crt '{client_file}'"
    );
    let client_tls = if settings.has_client_tls { &client_tls } else { "" };
    let backend_tls = if settings.has_backend_tls { &backend_tls } else { "" };
    for (index, (public, backend)) in settings.routes.iter().enumerate() {
        config += &format!(
            "listen service-{index}
  bind {public} {client_tls}
  server backend {backend} {backend_tls}
"
        );
    }
    config
}
