//! What the control thread and the evacuation thread know of each other.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use splice_api::GatewayPeer;

use super::shared::SharedState;

/// A gateway takes part in one transfer of connections at a time: an upgrade or an evacuation.
#[derive(Default)]
pub(crate) struct Activity {
    /// Completes the sentence "it is ...".
    description: Arc<Mutex<Option<String>>>,
    /// The registered gateways of the group.
    pub(crate) peers: Mutex<Vec<GatewayPeer>>,
    pub(crate) shared: SharedState,
    /// A process that an upgrade has replaced still serves connections.
    pub(crate) has_predecessors: AtomicBool,
    /// Moved connections get their packets through this process, so a shutdown waits.
    pub(super) is_forwarding: AtomicBool,
}

/// Ends its transfer when it is dropped.
pub(crate) struct ActivityGuard(Arc<Mutex<Option<String>>>);

impl Activity {
    /// Fails with the description of a transfer that is in progress.
    pub(crate) fn start_transfer(&self, description: String) -> Result<ActivityGuard> {
        let mut current = self.description.lock();
        if let Some(current) = &*current {
            bail!("it is {current}");
        }
        *current = Some(description);
        Ok(ActivityGuard(self.description.clone()))
    }

    /// Fails with the description of a transfer that is in progress.
    pub(super) fn check_idle(&self) -> Result<()> {
        self.description.lock().as_ref().map_or(Ok(()), |current| bail!("it is {current}"))
    }

    pub(crate) fn is_forwarding(&self) -> bool {
        self.is_forwarding.load(Relaxed)
    }
}

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}
