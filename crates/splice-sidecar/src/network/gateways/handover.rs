//! The part of an image's move that concerns the connections through gateways.

use std::{
    collections::HashMap,
    os::fd::{AsRawFd, OwnedFd},
    time::Instant,
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use splice_image::{ConnectionKey, ConnectionQueues, DetachedConnection, RelayedSocket, Waker};
use splice_proto::outbound::{ClientImage, Flow, GatewayContact, SessionContact, SocketKey};

use super::{GatewayConnections, SessionDriver};

/// A change of the encoding needs a new `image::FORMAT_VERSION`.
#[derive(Serialize, Deserialize)]
enum Part {
    Contacts(Vec<SessionContact>),
    /// These precede the records from which the target builds their sockets.
    Keys(Vec<ConnectionKey>),
    Image(ClientImage),
}

pub(crate) struct OutboundSource {
    connections: GatewayConnections,
    /// From the freeze on: its time, and the sockets that the engine has.
    frozen: Option<(Instant, HashMap<ConnectionKey, SocketKey>)>,
}

pub(crate) struct OutboundTarget {
    connections: GatewayConnections,
    /// Each has its socket once the skeleton has the other end.
    sockets: HashMap<ConnectionKey, Option<OwnedFd>>,
    image: Option<ClientImage>,
    wake: Waker,
}

impl OutboundSource {
    /// Also returns the first part.
    pub fn start(connections: GatewayConnections) -> Result<(Self, Vec<u8>)> {
        let part = {
            let driver = &mut *connections.0.lock();
            let open_flows = driver.client.list_sockets().into_iter().map(|(flow, _)| flow);
            driver.unannounced_flows =
                Some(open_flows.chain(driver.client.list_attempts()).collect());
            Part::Contacts(driver.client.prepare_move())
        };
        Ok((Self { connections, frozen: None }, postcard::to_vec(&part)?))
    }

    /// Returns the part that must precede the engine's next record, if any.
    pub fn poll_part(&self) -> Result<Option<Vec<u8>>> {
        if self.connections.0.inspect(|it| it.unannounced_flows.as_ref().is_none_or(Vec::is_empty))
        {
            return Ok(None);
        }
        let flows = self.connections.0.lock().unannounced_flows.replace(Vec::new());
        Ok(Some(postcard::to_vec(&Part::Keys(flows.into_iter().flatten().map(get_key).collect()))?))
    }

    /// Stops all use of the sockets, and returns them. No handshake of the child may be in progress.
    pub fn freeze(&mut self) -> Vec<RelayedSocket> {
        let SessionDriver { client, sockets, .. } = &mut *self.connections.0.lock();
        client.freeze(sockets);
        let keys = client.list_sockets().into_iter().map(|(flow, key)| (get_key(flow), key));
        let (_, keys) = self.frozen.insert((Instant::now(), keys.collect()));
        let describe_socket = |(&key, &socket_key)| {
            Some(RelayedSocket { key, fd: sockets.get_stream(socket_key)?.socket().as_raw_fd() })
        };
        keys.iter().filter_map(describe_socket).collect()
    }

    /// Takes its own of `connections`, and returns the others.
    pub fn detach_connections(
        &self,
        mut connections: Vec<DetachedConnection>,
    ) -> Vec<DetachedConnection> {
        let Some((_, keys)) = &self.frozen else { return connections };
        let SessionDriver { client, sockets, .. } = &mut *self.connections.0.lock();
        connections.retain(|connection| {
            let (key, output, is_reset) = match connection {
                DetachedConnection::Closed { key, output, is_reset, .. } => {
                    (key, &output[..], *is_reset)
                }
                // The child had opened it, so it has closed it too.
                DetachedConnection::Unaccepted { key, .. } => (key, &[][..], true),
            };
            keys.get(key).map(|&key| client.detach_socket(sockets, key, output, is_reset)).is_none()
        });
        connections
    }

    /// Returns the last part.
    pub fn export_image(&self, is_forced: bool) -> Result<Vec<u8>> {
        let (time, _) = self.frozen.as_ref().context("the connections are not frozen")?;
        let image =
            self.connections.0.inspect(|driver| driver.client.export_image(is_forced, *time));
        Ok(postcard::to_vec(&Part::Image(image))?)
    }

    /// Continues after an abort. Without this call, frozen connections stay so.
    pub fn resume(&self) {
        let mut driver = self.connections.0.lock();
        driver.unannounced_flows = None;
        driver.client.resume(Instant::now());
    }
}

impl OutboundTarget {
    pub fn new(connections: GatewayConnections, wake: Waker) -> Self {
        Self { connections, sockets: HashMap::new(), image: None, wake }
    }

    pub fn restore_part(&mut self, part: &[u8]) -> Result<()> {
        match postcard::from_bytes(part)? {
            Part::Contacts(contacts) => {
                let driver = &mut *self.connections.0.lock();
                driver.standby_waker = (!contacts.is_empty()).then(|| self.wake.clone());
                driver.client.start_standby(&mut driver.sockets, contacts, Instant::now());
            }
            Part::Keys(keys) => {
                keys.into_iter().for_each(|key| _ = self.sockets.entry(key).or_default())
            }
            Part::Image(image) => self.image = Some(image),
        }
        Ok(())
    }

    /// Returns whether the first dials of the gateways are still in progress.
    pub fn is_dialling(&self) -> bool {
        self.connections.0.inspect(|driver| driver.standby_waker.is_some())
    }

    /// Takes a socket of the skeleton, or returns it if it is another relay's.
    pub fn add_socket(&mut self, key: ConnectionKey, socket: OwnedFd) -> Option<OwnedFd> {
        let Some(entry) = self.sockets.get_mut(&key) else { return Some(socket) };
        *entry = Some(socket);
        None
    }

    pub fn remove_socket(&mut self, key: ConnectionKey) {
        self.sockets.get_mut(&key).map(Option::take);
    }

    /// Gives the relays their new sockets and its own of `queues`, and returns the other queues.
    pub fn restore_relays(
        &mut self,
        queues: Vec<ConnectionQueues>,
    ) -> Result<Vec<ConnectionQueues>> {
        let image = self.image.take().context("the image lacks its outbound connections")?;
        let SessionDriver { client, sockets, .. } = &mut *self.connections.0.lock();
        if let Some(GatewayContact { name, address, .. }) =
            client.import_image(sockets, image, Instant::now())?
        {
            bail!(
                "it cannot reach gateway {name} at {address}, which has the outbound connections"
            );
        }
        let mut queues: HashMap<_, _> = queues.into_iter().map(|it| (it.key, it)).collect();
        for (flow, socket_key) in client.list_sockets() {
            let key = get_key(flow);
            let socket = self.sockets.remove(&key).flatten();
            let socket =
                socket.with_context(|| format!("the image lacks the connection {key:?}"))?;
            sockets.insert_program_socket(socket_key, socket.into())?;
            if let Some(ConnectionQueues { input, is_input_finished, output, .. }) =
                queues.remove(&key)
            {
                client.restore_queues(socket_key, (input, is_input_finished), &output);
            }
        }
        self.sockets.clear();
        Ok(queues.into_values().collect())
    }

    pub fn activate(&self) {
        self.connections.0.lock().client.resume(Instant::now());
    }
}

fn get_key(flow: Flow) -> ConnectionKey {
    ConnectionKey::new(flow.source, flow.destination)
}
