//! The connections to the group's other gateways. Each one carries only the messages of its dialler.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    net::SocketAddr,
    rc::Rc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use splice_gateway_core::evacuation::locator::{Answer, PeerId, Query};
use splice_peer::{PeerConnection, Protocol};
use tokio::{
    sync::mpsc,
    task::{AbortHandle, spawn_local},
    time::{sleep, timeout},
};

use super::{FlowKey, Kind, SharedRouter, TICK_INTERVAL};

/// After this long without a message, a peer gets no frame until it has claimed the flow again.
pub(super) const SILENCE_THRESHOLD: Duration = Duration::from_millis(500);
/// Further messages are lost.
const MAX_QUEUED_MESSAGE_COUNT: usize = 1024;

/// The encoding is positional. Any message may be lost.
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// Sent in every [`TICK_INTERVAL`].
    Status {
        is_accepting: bool,
    },
    Frames(Vec<(FlowKey, ByteBuf)>),
    Query(Kind, Query<FlowKey>),
    Answer(Kind, Answer<FlowKey>),
    Disown(Vec<FlowKey>),
}

#[derive(Default)]
pub(super) struct Peers {
    entries: RefCell<BTreeMap<PeerId, Peer>>,
    next_id: Cell<u64>,
    pub(super) roster_version: Cell<u64>,
}

struct Peer {
    name: String,
    address: SocketAddr,
    task: AbortHandle,
    /// Its messages wait for one dial.
    outbox: mpsc::Sender<Message>,
    is_connected: bool,
    /// Counted in ticks, so that a pause of this process is no silence.
    silence: Duration,
    /// Its machine has refused a connection to the peer port, so its process does not run.
    is_stopped: bool,
    is_accepting: bool,
}

impl Peer {
    fn is_responsive(&self) -> bool {
        self.is_connected && self.silence <= SILENCE_THRESHOLD
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Peers {
    pub(super) fn find_id(&self, name: &str) -> Option<PeerId> {
        self.list_ids(|peer| peer.name == name).pop()
    }

    pub(super) fn is_responsive(&self, id: PeerId) -> bool {
        self.entries.borrow().get(&id).is_some_and(Peer::is_responsive)
    }

    pub(super) fn list_accepting(&self, max_silence: Duration) -> Vec<PeerId> {
        self.list_ids(|peer| peer.is_connected && peer.is_accepting && peer.silence <= max_silence)
    }

    pub(super) fn list_possible_owners(&self, max_silence: Duration) -> Vec<PeerId> {
        self.list_ids(|peer| !peer.is_stopped && peer.silence <= max_silence)
    }

    pub(super) fn set_accepting(&self, id: PeerId, is_accepting: bool) {
        self.update_peer(id, |peer| peer.is_accepting = is_accepting);
    }

    /// Returns whether the message is queued.
    pub(super) fn send_message(&self, id: PeerId, message: Message) -> bool {
        self.entries.borrow().get(&id).is_some_and(|peer| peer.outbox.try_send(message).is_ok())
    }

    fn list_ids(&self, is_listed: impl Fn(&Peer) -> bool) -> Vec<PeerId> {
        self.entries.borrow().iter().filter(|(_, peer)| is_listed(peer)).map(|it| *it.0).collect()
    }

    fn update_peer(&self, id: PeerId, update: impl FnOnce(&mut Peer)) {
        self.entries.borrow_mut().get_mut(&id).map(update);
    }
}

impl SharedRouter {
    /// Follows the roster, and sends each peer the status. Call it in every [`TICK_INTERVAL`].
    pub(super) fn update_peers(self: &Rc<Self>) {
        let own_name = self.data_path.credentials.identity().name();
        let roster = self.data_path.activity.peers.lock().clone();
        let mut addresses: BTreeMap<_, _> = (roster.iter())
            .filter(|it| Some(it.name.as_str()) != own_name)
            .filter_map(|it| {
                Some((&it.name, (it.forwarding_address?.ip(), self.options.peer_port).into()))
            })
            .collect();
        let mut entries = self.peers.entries.borrow_mut();
        entries.retain(|_, peer| addresses.get(&peer.name) == Some(&peer.address));
        for peer in entries.values_mut() {
            peer.silence += TICK_INTERVAL;
            addresses.remove(&peer.name);
        }
        for (name, address) in addresses {
            let id = PeerId(self.peers.next_id.replace(self.peers.next_id.get() + 1));
            let (outbox, messages) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
            let task =
                spawn_local(self.clone().maintain_connection(id, name.clone(), address, messages));
            let (name, task) = (name.clone(), task.abort_handle());
            let (is_connected, silence, is_stopped, is_accepting) = Default::default();
            entries.insert(
                id,
                Peer {
                    name,
                    address,
                    task,
                    outbox,
                    is_connected,
                    silence,
                    is_stopped,
                    is_accepting,
                },
            );
        }
        drop(entries);
        let versions = roster.iter().map(|peer| peer.incarnation.0);
        self.peers.roster_version.set(versions.max().unwrap_or_default());
        self.peers
            .list_ids(|peer| peer.is_connected)
            .into_iter()
            .for_each(|id| self.send_status(id));
    }

    /// Applies the messages of one connection, until it fails.
    pub(in crate::evacuation) async fn serve_peer(&self, mut peer: PeerConnection) -> Result<()> {
        let name = peer.identity.name().unwrap_or_default();
        let id = self.peers.find_id(name).context("it is not a registered gateway of the group")?;
        loop {
            let message =
                timeout(self.get_link_timeout(), peer.receiver.receive_message()).await??;
            anyhow::ensure!(
                self.peers.entries.borrow().contains_key(&id),
                "it has left the roster"
            );
            self.peers.update_peer(id, |it| (it.silence, it.is_stopped) = (Duration::ZERO, false));
            self.handle_message(id, message);
        }
    }

    async fn maintain_connection(
        self: Rc<Self>,
        id: PeerId,
        name: String,
        address: SocketAddr,
        mut messages: mpsc::Receiver<Message>,
    ) {
        let (credentials, protocol) = (&self.data_path.credentials, Protocol::SharedAddresses);
        loop {
            let retry_delay = sleep(TICK_INTERVAL);
            let error =
                match PeerConnection::dial_gateway(credentials, &name, address, protocol).await {
                    Ok(connection) => self.send_messages(id, connection, &mut messages).await,
                    Err(error) => {
                        while messages.try_recv().is_ok() {}
                        error
                    }
                };
            let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
            let is_stopped = kind == Some(io::ErrorKind::ConnectionRefused);
            self.peers.update_peer(id, |it| (it.is_connected, it.is_stopped) = (false, is_stopped));
            tracing::debug!(name, error = format!("{error:#}"), "no connection to a peer");
            retry_delay.await;
        }
    }

    async fn send_messages(
        &self,
        id: PeerId,
        connection: PeerConnection,
        messages: &mut mpsc::Receiver<Message>,
    ) -> anyhow::Error {
        let PeerConnection { mut sender, mut receiver, .. } = connection;
        self.peers.update_peer(id, |peer| (peer.is_connected, peer.is_stopped) = (true, false));
        self.send_status(id);
        let write_messages = async {
            while let Some(message) = messages.recv().await {
                sender.send_message(&message).await?;
            }
            bail!("the peer has left the roster")
        };
        // A new connection recovers from a partition sooner than TCP's retransmissions.
        let detect_silence = async {
            loop {
                sleep(self.get_link_timeout()).await;
                if !self.peers.is_responsive(id) {
                    bail!("the peer is silent");
                }
            }
        };
        let result: Result<()> = tokio::select! {
            result = write_messages => result,
            result = detect_silence => result,
            result = receiver.receive_message() => result,
        };
        result.err().unwrap_or_else(|| anyhow::anyhow!("the peer has sent a message"))
    }

    fn get_link_timeout(&self) -> Duration {
        Duration::from_millis(self.data_path.config.timeouts.link_ms)
    }
}
