//! Moves the packets of established connections from the UDP sockets to the worker's AF_XDP port.

mod attachment;
mod offload;

pub(super) use attachment::spawn_xdp_thread;
use mio::{Interest, unix::SourceFd};
pub(super) use offload::Offload;
use quinn_proto::DatagramEvent;
use splice_xdp::Flow;
pub(super) use splice_xdp::Port;

use super::{
    MAX_BATCH_COUNT, QuicDriver,
    connection_id::{CONNECTION_ID_LEN, SHORT_HEADER_ID_OFFSET, has_long_header},
    listener::Path,
    table::Entry,
};
use crate::{leg::Core, token::Source};

impl QuicDriver {
    pub(super) fn set_xdp_port(&mut self, port: Box<Port>) {
        let result = port.list_descriptors().try_for_each(|descriptor| {
            let token = Source::QuicXdp.into();
            self.registry.register(&mut SourceFd(&descriptor), token, Interest::READABLE)
        });
        match result {
            Ok(()) => self.xdp_port = Some(port),
            Err(error) => tracing::error!(%error, "cannot poll an AF_XDP socket"),
        }
    }

    /// Has the XDP program redirect the flow of `packet`, which reached client `index` by a socket.
    pub(super) fn offload_flow(&mut self, index: usize, path: &Path, packet: &[u8]) {
        let Some(port) = self.xdp_port.as_ref().filter(|_| !has_long_header(packet)) else {
            return;
        };
        let id = packet[SHORT_HEADER_ID_OFFSET..].first_chunk::<CONNECTION_ID_LEN>();
        let (Some(entry), Some(&connection_id)) = (self.clients.get_entry(index), id) else {
            return;
        };
        let Path { client_address, public_address, .. } = *path;
        let flow = Flow { client_address, public_address, connection_id };
        let quic = &entry.client.session.quic;
        if let Some(offload) = entry.offload.as_mut().filter(|offload| offload.flow == flow) {
            offload.is_last_packet_redirected = false;
        } else if client_address == quic.remote_address()
            && Some(public_address.ip()) == quic.local_ip()
            && public_address.port() == entry.listener.address.port()
            // A frame does not tell the scope of a link-local address.
            && client_address == (client_address.ip(), client_address.port()).into()
        {
            entry
                .offload
                .replace(Offload::new(flow))
                .inspect(|previous| previous.remove_flow(port));
            port.add_flow(&flow);
        }
    }

    /// Returns whether the port may have more packets.
    pub(super) fn read_xdp_port(&mut self, core: &mut Core) -> bool {
        let mut has_more = false;
        for queue_index in 0..self.xdp_port.as_ref().map_or(0, |port| port.get_queue_count()) {
            has_more |= (0..MAX_BATCH_COUNT).all(|_| {
                let is_full = self.read_xdp_batch(queue_index);
                self.serve_due_clients(core);
                is_full
            });
        }
        has_more
    }

    fn read_xdp_batch(&mut self, queue_index: usize) -> bool {
        let Some(mut port) = self.xdp_port.take() else { return false };
        let is_full = port.receive_batch(queue_index, |datagram, resolver| {
            let splice_xdp::Datagram { client_address, public_address, ecn_bits, .. } = datagram;
            let path = Path { client_address, public_address, ecn_bits };
            // Any other packet belongs to a connection that has just ended.
            if let (Some(DatagramEvent::ConnectionEvent(handle, event)), packet) =
                self.decode_packet(&path, datagram.packet, self.now)
            {
                self.deliver_packet(handle.0, event, datagram.packet.len(), packet);
                if let Some(Entry { offload: Some(offload), .. }) = self.clients.get_entry(handle.0)
                {
                    offload.record_redirect(&datagram, resolver, self.now);
                }
            }
        });
        self.xdp_port = Some(port);
        is_full
    }

    /// Sends the packets that are queued on the port, and updates its metrics.
    pub(super) fn flush_xdp_port(&mut self) {
        let Some(port) = &mut self.xdp_port else { return };
        port.flush_packets();
        let metrics = &self.resources.recorder.metrics;
        for (count, counter) in [
            (&mut port.received_count, &metrics.quic_xdp_received_packets),
            (&mut port.sent_count, &metrics.quic_xdp_sent_packets),
        ] {
            if *count > 0 {
                counter.inc_by(std::mem::take(count));
            }
        }
    }
}
