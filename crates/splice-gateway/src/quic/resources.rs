//! What the QUIC drivers of all workers share, and how the control thread changes it.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
};

use parking_lot::RwLock;
use socket2::Socket;
use splice_api::GatewayGroup;
use splice_gateway_core::{Admission, Directory, FinalInputBudget};
use splice_proto::{budget::Pool, id::Incarnation, listen::to_wildcard};

use super::{
    forwarding::Roster, listener::Listener, message::Message, predecessors::ForwardingTarget,
    relocations::Relocations, sockets::Sockets,
};
use crate::{config::Config, hello::TlsConfigs, mailbox::Mailboxes, recorder::Recorder};

/// Further addresses get one pair of sockets instead of one for each worker, to save descriptors.
const MAX_SHARDED_LISTENER_COUNT: usize = 16;

pub(crate) struct QuicResources {
    pub(crate) config: Arc<Config>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) tls_configs: Arc<TlsConfigs>,
    pub(crate) recorder: Arc<Recorder>,
    pub(crate) mailboxes: Arc<Mailboxes<Message>>,
    pub(crate) sockets: Sockets,
    /// Backs the connections' windows and retained packets.
    pub(crate) buffer_pool: Pool,
    pub(crate) final_input_budget: FinalInputBudget,
    /// Distinguishes this process's connection IDs from those of `predecessors`.
    pub(crate) process_index: u8,
    pub(crate) predecessors: RwLock<Vec<ForwardingTarget>>,
    pub(crate) relocations: Arc<Relocations>,
    pub(crate) shared_datagrams: Arc<crate::evacuation::SharedDatagrams>,
}

impl QuicResources {
    /// Serves `address` for as long as the result or any of its connections exists. It binds
    /// the address unless a predecessor's sockets are `inherited`.
    pub(crate) fn bind_listener(
        &self,
        address: SocketAddr,
        inherited: Option<Vec<Socket>>,
    ) -> io::Result<Arc<Listener>> {
        let mut listeners = self.sockets.listeners.write();
        listeners.retain(|_, listener| listener.strong_count() > 0);
        if let Some(listener) = listeners.get(&address).and_then(Weak::upgrade) {
            return Ok(listener);
        }
        let worker_count = self.mailboxes.get_worker_count();
        let socket_count =
            if listeners.len() < MAX_SHARDED_LISTENER_COUNT { worker_count } else { 1 };
        let (is_shared, descriptors) = (self.config.reuse_port, &self.admission.listeners);
        // Such a listener stays open for its connections after its URLs have changed.
        let is_overlapping =
            |other: &SocketAddr| address == to_wildcard(*other) || *other == to_wildcard(address);
        let listener = Arc::new(match inherited {
            Some(sockets) => {
                Listener::inherit(address, sockets, socket_count, is_shared, descriptors)?
            }
            None if !is_shared && listeners.keys().any(is_overlapping) => {
                Listener::bind_beside_own(address, socket_count, descriptors)?
            }
            None => Listener::bind(address, socket_count, is_shared, descriptors)?,
        });
        let first_worker_index = if socket_count == 1 { listeners.len() } else { 0 };
        for socket_index in 0..listener.iter_sockets().len() {
            let message = Message::Listen(Arc::downgrade(&listener), socket_index);
            self.mailboxes
                .send((first_worker_index + socket_index % socket_count) % worker_count, message);
        }
        listeners.insert(address, Arc::downgrade(&listener));
        Ok(listener)
    }

    /// Gives the workers the group's secret and gateways. Call it before the first bind.
    pub(crate) fn publish_group(&self, group: &GatewayGroup, own_incarnation: Incarnation) {
        let roster = Arc::new(Roster { own_incarnation, peers: group.peers.clone() });
        self.mailboxes
            .broadcast(|| Message::Group { secret: group.quic_secret.0, roster: roster.clone() });
    }
}
