//! Messages to a worker from other threads.

use std::{io, mem, sync::Arc};

use ipnet::IpNet;
use mio::{Registry, Waker};
use parking_lot::Mutex;
use splice_proto::id::{Incarnation, MapVersion, ServiceId};
use tokio::sync::oneshot;

use crate::{
    quic,
    service::Service,
    tcp::{AcceptedSocket, Listener, NewClient},
    token::Source,
};

/// Work for a worker.
pub(crate) enum Message {
    MapUpdate(Arc<MapUpdate>),
    AddListener(Arc<Listener>),
    RemoveListener(Arc<Listener>),
    Handshake(AcceptedSocket),
    Client(NewClient),
    Quic(quic::Message),
    /// Reply once the instances have acknowledged everything in this worker's tunnels.
    FlushTunnels(oneshot::Sender<()>),
    /// Reset every connection and end the thread.
    Stop,
}

/// What workers must apply before the gateway may confirm `version`.
#[derive(Default)]
pub(crate) struct MapUpdate {
    pub(crate) version: MapVersion,
    pub(crate) incarnation: Incarnation,
    pub(crate) private_networks: Arc<[IpNet]>,
    /// The services whose route changed, deleted ones included.
    pub(crate) changed_services: Vec<ServiceId>,
    /// The changed services whose holder control suspects, each with the worker that dials it.
    pub(crate) suspects: Vec<(Arc<Service>, usize)>,
}

/// A queue that wakes its worker. The descriptor limit bounds the clients in it.
pub(crate) struct Mailbox {
    messages: Mutex<Vec<Message>>,
    waker: Waker,
}

impl Mailbox {
    pub(crate) fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self {
            messages: Mutex::default(),
            waker: Waker::new(registry, Source::Mailbox.into())?,
        })
    }

    pub(crate) fn send(&self, message: Message) {
        let mut messages = self.messages.lock();
        messages.push(message);
        let is_first = messages.len() == 1;
        drop(messages);
        if is_first {
            self.waker.wake().expect("a write to an open eventfd succeeds");
        }
    }

    pub(crate) fn take_messages(&self) -> Vec<Message> {
        mem::take(&mut self.messages.lock())
    }
}
