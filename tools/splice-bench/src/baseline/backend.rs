//! The test service on one TLS socket per client, behind a baseline's proxies.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::Result;
use mio::Events;

use super::testbed::Layout;
use crate::service::{SUBMIT_INTERVAL, SocketServer, register_server};

/// Serves service `index` until the coordinator closes. With `has_preamble`, each socket starts
/// with the preamble of [`super::relay`].
pub fn run_backend(
    directory: &Path,
    coordinator: SocketAddr,
    index: u16,
    has_preamble: bool,
) -> Result<()> {
    splice_node::raise_descriptor_limit();
    let layout = Layout::load(directory)?;
    let (link, server) = register_server(coordinator, index)?;
    let tls_config = layout.certificates.build_server_config(false)?.into();
    let mut backend =
        SocketServer::bind(layout.get_backend_address(index.into()), Some(tls_config), server)?;
    backend.has_preamble = has_preamble;
    let (mut events, mut next_submission) = (Events::with_capacity(256), 0);
    while link.poll_directive().is_ok() {
        let timeout = backend.handler.get_deadline().saturating_sub(link.get_time());
        backend.poll_events(&mut events, Duration::from_micros(timeout.min(SUBMIT_INTERVAL)))?;
        for event in &events {
            backend.handler.environment.now = link.get_time();
            backend.handle_event(event)?;
            backend.flush_clients();
        }
        let now = link.get_time();
        backend.handler.environment.now = now;
        backend.handler.handle_timers(&mut backend.clients);
        backend.flush_clients();
        backend.handler.report_changes(&mut backend.clients);
        if now >= next_submission {
            next_submission = now + SUBMIT_INTERVAL;
            link.submit_observations(&mut backend.handler.environment.recorder);
        }
    }
    Ok(())
}
