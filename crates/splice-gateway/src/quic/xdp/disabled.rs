//! Replaces the AF_XDP path in a build without the feature `xdp`.

use std::{io, sync::Arc, time::Instant};

use quinn_proto::Transmit;

use super::{QuicDriver, QuicResources, connection::Connection, listener::Path};
use crate::leg::Core;

pub(crate) enum Port {}

pub(super) enum Offload {}

pub(super) fn spawn_xdp_thread(resources: Arc<QuicResources>) -> io::Result<()> {
    if let Some(interface) = &resources.config.quic.xdp_interface {
        let error = "this binary was built without the feature `xdp`";
        tracing::warn!(interface, error, "QUIC uses UDP sockets instead of AF_XDP");
    }
    Ok(())
}

impl Port {
    pub(super) fn has_unsent_packets(&self) -> bool {
        match *self {}
    }
}

impl Offload {
    pub(super) fn remove_flow(&self, _: &Port) {}

    pub(super) fn queue_packets(
        &mut self,
        _: &mut Port,
        _: &Connection,
        _: &Transmit,
        _: &[u8],
        _: Instant,
    ) -> usize {
        match *self {}
    }
}

impl QuicDriver {
    pub(super) fn set_xdp_port(&mut self, port: Box<Port>) {
        self.xdp_port = Some(port);
    }

    pub(super) fn offload_flow(&mut self, _: usize, _: &Path, _: &[u8]) {}

    pub(super) fn read_xdp_port(&mut self, _: &mut Core) -> bool {
        false
    }

    pub(super) fn flush_xdp_port(&mut self) {}
}
