//! nginx's configuration: the stream module, backend session reuse, and buffers for the case.

use std::{net::SocketAddr, path::Path};

use super::{Certificates, PeerSettings};
use crate::transport::tls::SERVER_NAME;

/// Where distributions put the stream module if it is not built in.
const STREAM_MODULE_FILES: [&str; 2] = [
    "/usr/lib/nginx/modules/ngx_stream_module.so",
    "/usr/lib64/nginx/modules/ngx_stream_module.so",
];

pub(super) fn generate_config(settings: &PeerSettings) -> String {
    let module_file = STREAM_MODULE_FILES.into_iter().find(|file| Path::new(file).exists());
    let load_module = module_file.map_or(String::new(), |file| format!("load_module {file};"));
    let worker_count = settings.worker_count;
    let max_connections = 2 * settings.connection_count + settings.routes.len() + 2000;
    let buffer_size = if settings.has_large_buffers { "256k" } else { "4k" };
    let client_tls = if settings.has_client_tls { "ssl" } else { "" };
    let backend_tls = if settings.has_backend_tls { "on" } else { "off" };
    let format_server = |(public, backend): &(SocketAddr, SocketAddr)| {
        // The TCP listener shows when nginx has started.
        let udp = match settings.is_udp {
            true => format!("listen {public} udp reuseport rcvbuf=4m sndbuf=4m; "),
            false => String::new(),
        };
        format!(
            "  server {{ listen {public} {client_tls} reuseport backlog=4096; {udp}proxy_pass {backend}; }}\n"
        )
    };
    let servers: String = settings.routes.iter().map(format_server).collect();
    let files = Certificates::from_directory(settings.directory);
    let [directory, ca_file, server_file, client_file] =
        [settings.directory, &files.ca_file, &files.server_file, &files.client_file]
            .map(Path::display);
    format!(
        "{load_module}
daemon off;
pid '{directory}/nginx.pid';
error_log stderr crit;
worker_processes {worker_count};
events {{ worker_connections {max_connections}; }}
stream {{
  proxy_buffer_size {buffer_size};
  proxy_timeout 1h;
  ssl_protocols TLSv1.3;
  ssl_certificate '{server_file}';
  ssl_certificate_key '{server_file}';
  ssl_conf_command NumTickets 1;
  proxy_ssl {backend_tls};
  proxy_ssl_protocols TLSv1.3;
  proxy_ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  proxy_ssl_session_reuse on;
  proxy_ssl_verify on;
  proxy_ssl_name {SERVER_NAME};
  proxy_ssl_trusted_certificate '{ca_file}';
  proxy_ssl_certificate '{client_file}';
  proxy_ssl_certificate_key '{client_file}';
{servers}}}
"
    )
}
