//! Attaches the AF_XDP path to `quic.xdp_interface`. Until then, connections use the UDP sockets.
//!
//! One process at a time can use an interface. After an upgrade the predecessor keeps it, because it
//! still has all the QUIC connections, and the successor retries until the predecessor has exited.

use std::{io, mem, sync::Arc, thread, time::Duration};

use splice_xdp::{Port, attach_interface};

use crate::quic::{message::Message, resources::QuicResources};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a thread if an interface is configured, because a driver may block for a second.
pub(in crate::quic) fn spawn_xdp_thread(resources: Arc<QuicResources>) -> io::Result<()> {
    if let Some(interface) = resources.config.quic.xdp_interface.clone() {
        let builder = thread::Builder::new().name("xdp".into());
        builder.spawn(move || attach_when_available(&interface, &resources))?;
    }
    Ok(())
}

fn attach_when_available(interface: &str, resources: &QuicResources) {
    let mut last_error = String::new();
    while let Err(cause) = attach_workers(interface, resources) {
        let error = format!("{cause:#}");
        if error != last_error {
            tracing::warn!(interface, error, "QUIC uses UDP sockets instead of AF_XDP");
        }
        let code = cause.downcast_ref().and_then(io::Error::raw_os_error);
        if !matches!(code, Some(libc::EBUSY | libc::ENODEV)) {
            return;
        }
        last_error = error;
        thread::sleep(RETRY_INTERVAL);
    }
    tracing::info!(interface, "established QUIC connections use AF_XDP");
    resources.recorder.metrics.quic_xdp_attached.set(1);
}

fn attach_workers(interface: &str, resources: &QuicResources) -> anyhow::Result<()> {
    let (attachment, ports) = attach_interface(interface, resources.mailboxes.get_worker_count())?;
    let descriptors = ports.iter().flat_map(Port::list_descriptors);
    let permits: Vec<_> =
        descriptors.map(|_| resources.admission.listeners.acquire_permit()).collect();
    // Both last until the process ends.
    mem::forget((attachment, permits));
    for (worker_index, port) in ports.into_iter().enumerate() {
        resources.mailboxes.send(worker_index, Message::XdpPort(port.into()));
    }
    Ok(())
}
