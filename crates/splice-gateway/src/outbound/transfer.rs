//! Moves outbound sessions, with their links and legs, to the process that replaces this one.

use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_proto::outbound::{SessionServer, SessionState, SocketKey};

use super::Outbound;
use crate::descriptors::{ExportedDescriptors, ExportedStream, ImportedDescriptors};

#[derive(Serialize, Deserialize)]
struct ExportedSession {
    session: SessionState,
    sockets: Vec<(SocketKey, ExportedStream)>,
}

impl Outbound {
    /// Pauses the thread, and passes each encoded session to `send`. Call [`Self::resume`] or
    /// [`Self::release_sessions`] afterwards.
    pub(crate) fn export_sessions(
        &self,
        mut send: impl FnMut(Vec<u8>, &ExportedDescriptors) -> Result<()>,
    ) -> Result<()> {
        let mut driver = self.event_loop.lock();
        driver.is_paused = true;
        for (session, keys) in driver.server.export_sessions(Instant::now()) {
            let (mut descriptors, mut sockets) = (ExportedDescriptors::default(), Vec::new());
            for key in keys {
                let stream = driver.sockets.get_stream(key).context("a leg has no socket")?;
                sockets.push((key, descriptors.push_stream(stream)?));
            }
            send(postcard::to_vec(&ExportedSession { session, sockets })?, &descriptors)?;
        }
        Ok(())
    }

    /// Forgets the listener and the exported sessions, whose sockets stay open in the successor.
    pub(crate) fn release_sessions(&self) {
        let driver = &mut *self.event_loop.lock();
        driver.server = SessionServer::new(driver.settings.clone());
        driver.sockets.release_streams();
        if let Some(acceptor) = driver.acceptor.take() {
            acceptor.release_listener(&driver.sockets);
        }
    }

    /// Uses no socket before [`Self::resume`].
    pub(crate) fn import_session(
        &self,
        state: &[u8],
        mut descriptors: ImportedDescriptors,
    ) -> Result<()> {
        let ExportedSession { session, sockets } = postcard::from_bytes_exact(state)?;
        let mut driver = self.event_loop.lock();
        for (key, stream) in sockets {
            let permit = Box::new(self.admission.links.acquire_permit());
            driver.sockets.insert_stream(key, descriptors.take_stream(stream)?, Some(permit))?;
        }
        Ok(driver.server.import_session(session, Instant::now())?)
    }
}
