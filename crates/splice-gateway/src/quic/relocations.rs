//! Finds the connections that are not where their IDs say, because they have moved.
//!
//! A worker looks here only for a packet that its endpoint does not know. All gateways of a group
//! share the reset key, so answering that packet with a stateless reset would end a live connection.

use std::{
    collections::HashMap,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use quinn_proto::ConnectionId;
use splice_net_admin::Flow;
use tokio::sync::mpsc;

use super::{
    QuicDriver, QuicResources,
    connection_id::{CONNECTION_ID_LEN, has_long_header},
    forwarding::Owner,
    ingress::{Datagram, transfer_to_worker},
    message::{Hop, Message, OwnedDatagram},
    settings::get_idle_timeout,
};
use crate::evacuation::FlowKey;

/// A replaced process returns packets for this long after the last request of the newest process.
/// Release 0.4.0 sends no request, and would forward each returned packet again, in an endless loop.
const RETURN_PERIOD: Duration = Duration::from_secs(2);

/// Takes a client's packets to the target of an evacuation.
pub(crate) type Outbox = mpsc::Sender<(Flow, Vec<u8>)>;

#[derive(Default)]
pub(crate) struct Relocations(RwLock<Table>);

#[derive(Default)]
struct Table {
    /// Clients choose the IDs that are looked up, so the hash function is keyed.
    locations: HashMap<ConnectionId, Location>,
    /// Those of the batch in progress, and their packets.
    frozen_ids: Vec<ConnectionId>,
    frozen_datagrams: Vec<OwnedDatagram>,
    /// The name of an evacuation's target.
    target: Option<(Arc<str>, Outbox)>,
    forwarding: Forwarding,
    /// When this process last learned of IDs that do not name the process of their connection.
    inherit_time: Option<Instant>,
    /// The last call of [`QuicResources::release_frozen_ids`].
    release_time: Option<Instant>,
}

#[derive(Clone, PartialEq, Eq)]
enum Location {
    /// This worker has imported the connection, and its client still has IDs of the exporter.
    Worker(usize),
    /// The connection is exported, and its commit is undecided or unconfirmed.
    Frozen,
    /// The gateway of this name has it.
    Gateway(Arc<str>),
    /// This replaced process has passed it to the newest one.
    Successor,
    /// The earlier process with this index has imported it, and has not passed it on.
    Predecessor(u8),
}

/// Where a connection is that has moved, or is moving.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relocation {
    Here,
    Departed,
}

/// Which packets of unknown connections go to the target of an evacuation.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Forwarding {
    #[default]
    Nothing,
    /// New connections start here.
    ShortHeaders,
    Everything,
}

/// Directs the IDs of an imported connection to its worker, until it is dropped.
pub(super) struct InheritedIds {
    relocations: Arc<Relocations>,
    ids: Vec<ConnectionId>,
    location: Location,
}

impl Drop for InheritedIds {
    fn drop(&mut self) {
        let locations = &mut self.relocations.0.write().locations;
        for id in &self.ids {
            // A further export may have replaced the location.
            if locations.get(id) == Some(&self.location) {
                locations.remove(id);
            }
        }
        if locations.is_empty() {
            locations.shrink_to_fit();
        }
    }
}

impl Relocations {
    /// Starts an evacuation to the gateway `target`. It ends when the receiver of `outbox` is dropped.
    pub(crate) fn set_target(&self, target: &str, outbox: Outbox) {
        let table = &mut *self.0.write();
        (table.target, table.forwarding) = (Some((target.into(), outbox)), Forwarding::Nothing);
    }

    pub(crate) fn set_forwarding(&self, forwarding: Forwarding) {
        if self.0.read().forwarding != forwarding {
            self.0.write().forwarding = forwarding;
        }
    }

    pub(crate) fn find_id(&self, id: &[u8]) -> Option<Relocation> {
        Some(match self.0.read().locations.get(&ConnectionId::new(id))? {
            Location::Gateway(_) => Relocation::Departed,
            Location::Worker(_)
            | Location::Frozen
            | Location::Successor
            | Location::Predecessor(_) => Relocation::Here,
        })
    }

    /// Forgets the IDs of the connections that have left, unless an evacuation is in progress.
    pub(crate) fn remove_departed_ids(&self) {
        let table = &mut *self.0.write();
        if table.get_open_target().is_none() {
            table.locations.retain(|_, location| !matches!(location, Location::Gateway(_)));
            table.locations.shrink_to_fit();
        }
    }

    /// Returns the IDs of this gateway's connections that do not name their process, each with the
    /// index of that process. `own_index` is that of this one.
    pub(crate) fn export_inherited_ids(&self, own_index: u8) -> Vec<(Vec<u8>, u8)> {
        let table = self.0.read();
        let entries = table.locations.iter().filter_map(|(id, location)| match *location {
            Location::Worker(_) => Some((id.to_vec(), own_index)),
            Location::Predecessor(index) => Some((id.to_vec(), index)),
            Location::Frozen | Location::Gateway(_) | Location::Successor => None,
        });
        entries.collect()
    }

    /// Adds a predecessor's result of [`Self::export_inherited_ids`].
    pub(crate) fn import_inherited_ids(&self, ids: &[(Vec<u8>, u8)]) {
        let ids = ids.iter().filter(|(id, _)| id.len() == CONNECTION_ID_LEN);
        let entries = ids.map(|(id, index)| (ConnectionId::new(id), Location::Predecessor(*index)));
        let table = &mut *self.0.write();
        table.locations.extend(entries);
        table.inherit_time = Some(Instant::now());
    }

    /// Forgets the IDs of a predecessor that has exited.
    pub(crate) fn remove_process(&self, index: u8) {
        self.0.write().locations.retain(|_, location| *location != Location::Predecessor(index));
    }

    /// Directs the IDs of each client to a worker. No packet precedes what `send_import` sends there.
    pub(super) fn inherit_ids(
        self: &Arc<Self>,
        client_ids: Vec<Vec<ConnectionId>>,
        worker_index: usize,
        send_import: impl FnOnce(Vec<InheritedIds>),
    ) {
        let (mut table, location) = (self.0.write(), Location::Worker(worker_index));
        table.locations.extend(client_ids.iter().flatten().map(|&id| (id, location.clone())));
        table.inherit_time = Some(Instant::now());
        let create_guard =
            |ids| InheritedIds { relocations: self.clone(), ids, location: location.clone() };
        send_import(client_ids.into_iter().map(create_guard).collect());
    }

    /// Buffers the packets of `ids` until [`QuicResources::release_frozen_ids`].
    pub(super) fn freeze_ids(&self, ids: &[ConnectionId]) {
        let table = &mut *self.0.write();
        table.locations.extend(ids.iter().map(|&id| (id, Location::Frozen)));
        table.frozen_ids.extend(ids);
    }
}

impl Table {
    fn get_open_target(&self) -> Option<&(Arc<str>, Outbox)> {
        self.target.as_ref().filter(|(_, outbox)| !outbox.is_closed())
    }
}

impl QuicResources {
    /// Returns whether a client may still use an ID that only this table can route.
    ///
    /// A client retires such IDs once it reads a packet, or reaches its idle timeout. One that keeps
    /// them for two idle timeouts violates RFC 9000 section 5.1.2, and must not block a rollback.
    pub(crate) fn has_unretired_ids(&self) -> bool {
        let table = self.relocations.0.read();
        let is_inherited = |it| matches!(it, &Location::Worker(_) | &Location::Predecessor(_));
        table.inherit_time.is_some_and(|it| it.elapsed() < 2 * get_idle_timeout(&self.config))
            && table.locations.values().any(is_inherited)
    }

    /// Routes the buffered packets of a batch again. The connections that no worker has imported
    /// since their export are now at the gateway `target`, or without one at the newest process.
    pub(crate) fn release_frozen_ids(&self, target: Option<&str>) {
        let table = &mut *self.relocations.0.write();
        table.release_time = Some(Instant::now());
        let new_location =
            target.map_or(Location::Successor, |name| Location::Gateway(name.into()));
        for id in mem::take(&mut table.frozen_ids) {
            if let Some(location @ Location::Frozen) = table.locations.get_mut(&id) {
                *location = new_location.clone();
            }
        }
        for datagram in mem::take(&mut table.frozen_datagrams) {
            let worker_index = datagram.find_worker(self.mailboxes.get_worker_count());
            self.mailboxes.send(worker_index, Message::Datagram(datagram.into()));
        }
    }
}

impl QuicDriver {
    /// Passes on a packet for the unknown connection `id`, whose bytes name `owner`. Returns false
    /// unless that connection has moved, or belongs to the target of an evacuation.
    pub(super) fn relocate_datagram(
        &self,
        id: &ConnectionId,
        owner: &Owner,
        datagram: &Datagram,
    ) -> bool {
        let table = self.resources.relocations.0.read();
        match table.locations.get(id) {
            // This worker's own import may still be in its mailbox, so the packet follows it there.
            Some(&Location::Worker(index)) => {
                if index != self.worker_index || datagram.hop != Hop::Final {
                    let datagram = Datagram { hop: Hop::Final, ..*datagram };
                    transfer_to_worker(index, &datagram, &self.resources);
                }
            }
            Some(Location::Frozen) => {
                drop(table);
                let mut table = self.resources.relocations.0.write();
                if table.locations.get(id) != Some(&Location::Frozen) {
                    drop(table);
                    return self.relocate_datagram(id, owner, datagram);
                }
                table.frozen_datagrams.extend(OwnedDatagram::copy_from(datagram, &self.resources));
            }
            Some(Location::Gateway(name)) => match table.get_open_target() {
                // The target returns a packet that it does not know, unless that is in an envelope.
                Some((target, outbox))
                    if target == name && matches!(datagram.hop, Hop::FromClient | Hop::Final) =>
                {
                    self.send_to_target(outbox, datagram);
                }
                _ => {
                    let address = self.roster.find_forwarding_address(name);
                    address.inspect(|&address| self.forward_to_gateway(address, datagram));
                }
            },
            Some(Location::Successor) => {
                if table.release_time.is_some_and(|time| self.now < time + RETURN_PERIOD) {
                    self.return_to_successor(datagram);
                }
            }
            Some(&Location::Predecessor(index)) => return self.forward_to_process(index, datagram),
            None => {
                let Some((target, outbox)) = table.get_open_target() else { return false };
                let required = match has_long_header(datagram.packet) {
                    true => Forwarding::Everything,
                    false => Forwarding::ShortHeaders,
                };
                let is_third_gateway = matches!(*owner, Owner::Peer(address)
                    if Some(address) != self.roster.find_forwarding_address(target));
                if table.forwarding < required
                    || datagram.hop != Hop::FromClient
                    || is_third_gateway
                {
                    return false;
                }
                self.send_to_target(outbox, datagram);
            }
        }
        true
    }

    /// Passes a packet on to any gateway that shares its address and has imported connection `id`.
    /// Returns false once it is known that none has. A replaced process never knows that.
    pub(super) fn submit_shared_datagram(&self, id: &ConnectionId, datagram: &Datagram) -> bool {
        let Datagram { path, packet, hop, .. } = *datagram;
        let flow =
            Flow { client_address: path.client_address, public_address: path.public_address };
        let datagrams = &self.resources.shared_datagrams;
        let submit_packet = |id| match self.successor_socket {
            Some(_) => datagrams.is_shared(flow),
            None => datagrams.submit_datagram(FlowKey::Quic(id), flow, packet),
        };
        hop != Hop::Final && !has_long_header(packet) && id[..].try_into().is_ok_and(submit_packet)
    }

    /// Returns whether the target of an evacuation gets the new connections.
    pub(super) fn is_forwarding_attempts(&self) -> bool {
        let table = self.resources.relocations.0.read();
        table.forwarding == Forwarding::Everything && table.get_open_target().is_some()
    }

    fn send_to_target(&self, outbox: &Outbox, Datagram { path, packet, .. }: &Datagram) {
        let flow =
            Flow { client_address: path.client_address, public_address: path.public_address };
        let metrics = &self.resources.recorder.metrics;
        match outbox.try_send((flow, packet.to_vec())) {
            Ok(()) => metrics.quic_forwarded_packets.inc(),
            Err(_) => metrics.quic_dropped_packets.inc(),
        };
    }
}
