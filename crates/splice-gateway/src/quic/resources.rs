//! What the QUIC drivers of all workers share, and how the control thread changes it.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
};

use splice_api::GatewayGroup;
use splice_gateway_core::{Admission, Directory};
use splice_proto::{budget::Pool, id::Incarnation};

use super::{forwarding::Roster, listener::Listener, message::Message, sockets::Sockets};
use crate::{config::Config, hello::TlsConfigs, mailbox::Mailboxes, recorder::Recorder};

/// Further addresses get one socket instead of one for each worker, to save descriptors.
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
}

impl QuicResources {
    /// Serves `address` for as long as the result or any of its connections exists.
    pub(crate) fn bind_listener(&self, address: SocketAddr) -> io::Result<Arc<Listener>> {
        let mut listeners = self.sockets.listeners.write();
        listeners.retain(|_, listener| listener.strong_count() > 0);
        if let Some(listener) = listeners.get(&address).and_then(Weak::upgrade) {
            return Ok(listener);
        }
        let worker_count = self.mailboxes.get_worker_count();
        let socket_count =
            if listeners.len() < MAX_SHARDED_LISTENER_COUNT { worker_count } else { 1 };
        let listener = Arc::new(Listener::bind(
            address,
            socket_count,
            self.config.reuse_port,
            &self.admission.listeners,
        )?);
        for worker_index in
            (0..socket_count).map(|offset| (listeners.len() + offset) % worker_count)
        {
            self.mailboxes.send(worker_index, Message::Listen(Arc::downgrade(&listener)));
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
