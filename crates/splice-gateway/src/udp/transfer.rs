//! The driver's part in an upgrade. The successor shares each socket, so its queue loses nothing.

use std::sync::Arc;

use super::{Listener, UdpDriver};
use crate::leg::Core;

impl UdpDriver {
    /// Finishes what an export cannot carry. Returns the sockets for [`Self::release_listeners`].
    pub(crate) fn prepare_export(&mut self, core: &mut Core) -> Vec<Arc<Listener>> {
        self.flush_output();
        self.flows.close_ended_streams(core);
        self.listeners.values().filter_map(|(listener, _)| listener.upgrade()).collect()
    }

    /// Forgets every socket and flow, after the commit.
    pub(crate) fn release_listeners(&mut self, listeners: Vec<Arc<Listener>>) {
        // The registration would outlive this process's descriptor.
        listeners.iter().for_each(|listener| _ = listener.socket.deregister(&self.registry));
        self.flood_guards.remove_filters();
        self.listeners.clear();
        self.keys_by_address.clear();
        self.flows.release_flows();
    }
}
