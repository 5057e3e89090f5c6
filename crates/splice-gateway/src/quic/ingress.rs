//! Reads datagrams and delivers each to its connection, on whichever worker or gateway it is.

use std::{
    mem,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Instant,
};

use quinn_proto::{ConnectionEvent, ConnectionId, DatagramEvent, Transmit};
use splice_io::udp::ReceiveBatch;

use super::{
    MAX_BATCH_COUNT, QuicDriver,
    connection_id::{decode_worker_index, get_destination_id, has_long_header},
    forwarding::{Envelope, Owner, to_gateway_id},
    listener::{Listener, Path},
    message::{Hop, Message, OwnedDatagram},
    negotiation::encode_negotiation,
    packet_pool::PacketHandle,
    resources::QuicResources,
};
use crate::{
    leg::Core,
    token::{ListenerKey, Source},
};

/// An uploading client's input is relayed after this many bytes, while they are in the CPU cache.
const MAX_UNRELAYED_LEN: usize = 32 * 1024;
const MAX_ENVELOPE_COUNT: usize = 128;
/// Longer datagrams are dropped. Clients are told a limit of 1,472 bytes.
const MAX_DATAGRAM_LEN: usize = 2048;
/// Holds about 75,000 small packets, as 8,000 clients send in a pause. A client that has changed
/// its port cannot be pinged if its packets were dropped. Memory is used only while packets wait.
const CONNECTION_BUFFER_LEN: i32 = 32 << 20;
const MAX_ID_LEN: usize = 20;

/// One UDP datagram from a client.
pub(super) struct Datagram<'a> {
    pub(super) listener: &'a Arc<Listener>,
    pub(super) path: Path,
    pub(super) packet: &'a [u8],
    pub(super) hop: Hop,
}

impl QuicDriver {
    pub(super) fn add_listener(&mut self, listener: Weak<Listener>, socket_index: usize) {
        self.listeners.retain(|_, (listener, _)| listener.strong_count() > 0);
        let Some(live_listener) = listener.upgrade() else { return };
        if !live_listener.is_attempt_socket(socket_index) {
            // After a failure the socket keeps its smaller buffer.
            let _ =
                live_listener.get_socket(socket_index).set_receive_buffer(CONNECTION_BUFFER_LEN);
        }
        let token = Source::QuicListener(self.listeners.insert((listener, socket_index))).into();
        if let Err(error) = live_listener.get_socket(socket_index).register(&self.registry, token) {
            tracing::error!(address = %live_listener.address, %error, "cannot poll a QUIC socket");
        }
    }

    pub(super) fn read_sockets(&mut self, core: &mut Core) {
        if self.is_forwarding_socket_readable {
            self.read_envelopes();
        }
        if self.readable_listeners.is_empty() {
            return;
        }
        let mut batch = self.batch.take().unwrap_or_default();
        let mut keys = mem::take(&mut self.readable_listeners);
        keys.sort_unstable();
        keys.dedup();
        keys.retain(|&key| self.read_listener(key, MAX_BATCH_COUNT, &mut batch, core));
        (self.batch, self.readable_listeners) = (Some(batch), keys);
    }

    /// Reads one batch of connection attempts.
    pub(super) fn read_attempt_socket(&mut self, core: &mut Core) {
        let Some(key) = self.readable_attempt_sockets.pop_front() else { return };
        // Without a listener, `batch` would keep the packets of another socket.
        let Some(_listener) = self.listeners.get(key).and_then(|it| it.0.upgrade()) else { return };
        let mut batch = self.batch.take().unwrap_or_default();
        if self.read_listener(key, 1, &mut batch, core) {
            self.readable_attempt_sockets.push_back(key);
        }
        self.has_unsteered_socket |=
            batch.iter_datagrams().any(|(_, it)| !(it.is_empty() || has_long_header(it)));
        self.batch = Some(batch);
    }

    pub(super) fn handle_owned_datagram(&mut self, datagram: &OwnedDatagram) {
        let OwnedDatagram { listener, path, packet, hop, .. } = datagram;
        self.route_datagram(Datagram { listener, path: *path, packet, hop: *hop });
    }

    /// Passes `packet` to the endpoint. A response is left in `send_buffer`.
    pub(super) fn decode_packet(
        &mut self,
        path: &Path,
        packet: &[u8],
        now: Instant,
    ) -> (Option<DatagramEvent>, PacketHandle) {
        self.send_buffer.clear();
        let (public_ip, ecn) = (Some(path.public_address.ip()), path.get_ecn());
        let (packet, handle) = self.packet_pool.copy_packet(packet);
        let response = &mut self.send_buffer;
        (self.endpoint.handle(now, path.client_address, public_ip, ecn, packet, response), handle)
    }

    /// Passes a decoded packet to client `index`.
    pub(super) fn deliver_packet(
        &mut self,
        index: usize,
        event: ConnectionEvent,
        packet_len: usize,
        packet_handle: PacketHandle,
    ) {
        self.clients.update_client(index, |client| {
            let quic = &mut client.session.quic;
            let is_accepted = match self.pause_recovery.is_reading_backlog() {
                true => quic.handle_backlog_packet(event, self.now),
                false => quic.handle_packet(event, self.now),
            };
            if is_accepted {
                client.session.flow_control.unread_len += packet_len;
            } else {
                self.resources.recorder.metrics.quic_dropped_packets.inc();
            }
        });
        self.recent_packets.push((index, packet_handle));
    }

    /// Recycles the packets that are relayed, and charges the others to their connections.
    pub(super) fn release_packets(&mut self) {
        for (index, packet) in self.recent_packets.drain(..) {
            if let Some(packet) = self.packet_pool.recycle_packet(packet)
                && let Some(entry) = self.clients.get_entry(index)
            {
                entry.client.session.quic.limits.retain_packet(packet, &self.resources.buffer_pool);
            }
        }
    }

    pub(super) fn forward_to_gateway(&self, address: SocketAddr, datagram: &Datagram) {
        self.send_envelope(
            &Envelope { path: datagram.path, is_returned: false, packet: datagram.packet },
            address,
        );
    }

    pub(super) fn send_envelope(&self, envelope: &Envelope, address: SocketAddr) {
        let envelope = envelope.seal(&self.settings.forwarding_key);
        match self.resources.sockets.forwarding_socket.send_to(&envelope, address) {
            Ok(_) => self.resources.recorder.metrics.quic_forwarded_packets.inc(),
            Err(_) => self.resources.recorder.metrics.quic_dropped_packets.inc(),
        };
    }

    /// Returns whether the listener may have more datagrams for this worker.
    fn read_listener(
        &mut self,
        key: ListenerKey,
        max_batch_count: usize,
        batch: &mut ReceiveBatch,
        core: &mut Core,
    ) -> bool {
        let Some(&(ref listener, socket_index)) = self.listeners.get(key) else { return false };
        let Some(listener) = listener.upgrade() else { return false };
        let has_more = (0..max_batch_count).all(|_| {
            let is_full = listener.get_socket(socket_index).receive_batch(batch);
            let mut unrelayed_len = 0;
            for (path, packet) in listener.iter_datagrams(batch) {
                self.route_datagram(Datagram {
                    listener: &listener,
                    path,
                    packet,
                    hop: Hop::FromClient,
                });
                unrelayed_len += packet.len();
                if unrelayed_len > MAX_UNRELAYED_LEN
                    && let Some(index) = self.clients.get_last_due_index()
                {
                    self.clients
                        .get_entry(index)
                        .map(|entry| entry.client.relay_input(&self.resources, core));
                    self.release_packets();
                    unrelayed_len = 0;
                }
            }
            self.serve_due_clients(core);
            is_full
        });
        let Some(reader_index) = listener.find_better_reader(self.worker_index) else {
            return has_more;
        };
        // Deregistering fails only if the socket is not registered.
        let _ = listener.get_socket(socket_index).deregister(&self.registry);
        self.listeners.remove(key);
        self.resources
            .mailboxes
            .send(reader_index, Message::Listen(Arc::downgrade(&listener), socket_index));
        false
    }

    fn read_envelopes(&mut self) {
        let resources = self.resources.clone();
        let sockets = &resources.sockets;
        let mut buffer = [0; 2 * MAX_DATAGRAM_LEN];
        self.is_forwarding_socket_readable = (0..MAX_ENVELOPE_COUNT).all(|_| {
            let socket = self.successor_socket.as_ref().unwrap_or(&sockets.forwarding_socket);
            let Ok((envelope_len, sender)) = socket.recv_from(&mut buffer) else {
                return false;
            };
            let Some(envelope) =
                Envelope::open(&self.settings.forwarding_key, &buffer[..envelope_len])
            else {
                let _ =
                    sockets.peer_datagram_sender.try_send((buffer[..envelope_len].into(), sender));
                return true;
            };
            if self.successor_socket.is_none() && !self.roster.is_peer_address(sender) {
                resources.recorder.metrics.quic_dropped_packets.inc();
                return true;
            }
            let Envelope { path, is_returned, packet } = envelope;
            if let Some(listener) = &sockets.find_listener(path.public_address) {
                let hop = if is_returned { Hop::Returned } else { Hop::FromGateway };
                self.route_datagram(Datagram { listener, path, packet, hop });
            } else if !is_returned && self.successor_socket.is_none() {
                self.send_envelope(&Envelope { is_returned: true, ..envelope }, sender);
            }
            true
        });
    }

    fn route_datagram(&mut self, mut datagram: Datagram) {
        let packet = datagram.packet;
        if let Some(response) = encode_negotiation(packet) {
            let transmit = Transmit {
                destination: datagram.path.client_address,
                src_ip: Some(datagram.path.public_address.ip()),
                size: response.len(),
                ecn: None,
                segment_size: None,
            };
            self.send_buffer.clear();
            self.send_buffer.extend(response);
            return self.send_transmit(datagram.listener, &transmit);
        }
        let Some(id) = get_destination_id(packet).filter(|id| id.len() <= MAX_ID_LEN) else {
            return;
        };
        if packet.len() > MAX_DATAGRAM_LEN {
            return;
        }
        if has_long_header(packet) {
            self.enforce_handshake_limit();
        }
        if datagram.hop != Hop::Final {
            let mut worker_index =
                decode_worker_index(packet, self.resources.mailboxes.get_worker_count());
            if has_long_header(packet) {
                self.router.remove_expired(self.now);
                if let Some(assigned_index) = self.router.find_worker(&ConnectionId::new(id)) {
                    (worker_index, datagram.hop) = (Some(assigned_index), Hop::Final);
                }
            }
            if let Some(worker_index) = worker_index.filter(|&index| index != self.worker_index) {
                return transfer_to_worker(worker_index, &datagram, &self.resources);
            }
            if has_long_header(packet) && self.try_defer_attempt(&datagram) {
                return;
            }
        }
        match self.decode_packet(&datagram.path, packet, self.now) {
            (Some(DatagramEvent::ConnectionEvent(handle, event)), packet_handle) => {
                self.deliver_packet(handle.0, event, packet.len(), packet_handle);
                self.offload_flow(handle.0, &datagram.path, packet);
            }
            (event, _) => self.handle_unknown_id(ConnectionId::new(id), event, &datagram),
        }
    }

    fn handle_unknown_id(
        &mut self,
        id: ConnectionId,
        event: Option<DatagramEvent>,
        datagram: &Datagram,
    ) {
        let gateway_id = self.settings.id_codec.decode_gateway_id(datagram.packet);
        let mut owner = gateway_id.map_or(Owner::Nobody, |id| self.roster.find_owner(id));
        if self.relocate_datagram(&id, &owner, datagram) {
            if let Some(DatagramEvent::NewConnection(incoming)) = event {
                self.endpoint.ignore(incoming);
            }
            return;
        }
        // A stateless reset would end the connection if an evacuation has moved it. A predecessor of
        // release 0.4.0 would send one, so the ID of another registration waits for the search.
        let may_have_moved = self.submit_shared_datagram(&id, datagram);
        if may_have_moved && owner == Owner::Nobody {
            owner = Owner::Unknown;
        }
        let own_id = to_gateway_id(self.roster.own_incarnation);
        let gateway_id = gateway_id.filter(|&id| !may_have_moved || id == own_id);
        // An Initial after the predecessor's Retry has such an ID too, so attempts proceed here.
        if gateway_id.is_some_and(|id| self.forward_to_predecessor(id, datagram)) {
            owner = Owner::Unknown;
        }
        let mut is_owned = datagram.hop == Hop::Final || self.successor_socket.is_some();
        if let (&Owner::Peer(address), Hop::FromClient) = (&owner, datagram.hop) {
            self.forward_to_gateway(address, datagram);
            is_owned = true;
        }
        match event {
            Some(DatagramEvent::NewConnection(incoming)) if is_owned => {
                self.endpoint.ignore(incoming)
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.admit_attempt(incoming, id, datagram)
            }
            // The response to a short header is a stateless reset.
            Some(DatagramEvent::Response(response))
                if owner == Owner::Nobody || has_long_header(datagram.packet) =>
            {
                self.send_transmit(datagram.listener, &response);
            }
            _ => {}
        }
    }
}

pub(super) fn transfer_to_worker(
    worker_index: usize,
    datagram: &Datagram,
    resources: &QuicResources,
) {
    if let Some(datagram) = OwnedDatagram::copy_from(datagram, resources) {
        resources.recorder.metrics.quic_transferred_packets.inc();
        resources.mailboxes.send(worker_index, Message::Datagram(Box::new(datagram)));
    }
}
