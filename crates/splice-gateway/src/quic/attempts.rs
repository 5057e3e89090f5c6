//! Turns Initial packets into connections: flood limits, routing and the start of the handshake.

use quinn_proto::{ConnectionHandle, ConnectionId, DatagramEvent, Incoming};
use splice_api::Scheme;
use splice_gateway_core::{CloseReason, CloseRecord, SourcePermit};
use splice_proto::frame::AbortReason;

use super::{
    QuicDriver, QuicResources,
    client::Client,
    connection::Connection,
    hello::Hello,
    ingress::Datagram,
    listener::Path,
    message::{Attempt, Message},
    session::Session,
    table::Entry,
    window::FlowControl,
};
use crate::leg::Core;

/// Past this fraction of `limits.max_handshakes`, a client must first prove its address.
const RETRY_THRESHOLD_DIVISOR: usize = 8;

impl QuicDriver {
    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// Starts the next queued handshake. Returns whether more are due.
    pub(crate) fn advance_handshake(&mut self, core: &mut Core) -> bool {
        if let Some(attempt) = self.attempts.pop_front() {
            self.start_handshake(*attempt, core);
        }
        self.has_due_handshakes()
    }

    /// At the limit, has the endpoint drop new attempts. Their clients retransmit, so a drop must
    /// cost far less than a handshake.
    pub(super) fn enforce_handshake_limit(&mut self) {
        let handshake_count = self.resources.admission.quic_handshakes.get_count();
        self.settings.set_saturated(
            &mut self.endpoint,
            handshake_count >= self.resources.config.limits.max_handshakes,
        );
    }

    /// Handles an Initial for the unknown connection `id`.
    pub(super) fn admit_attempt(
        &mut self,
        incoming: Incoming,
        id: ConnectionId,
        datagram: &Datagram,
    ) {
        let Some(incoming) = self.enforce_limits(incoming, datagram) else { return };
        let Some((hello, packets)) = self.router.add_initial(id, datagram.packet, self.now) else {
            return self.endpoint.ignore(incoming);
        };
        let QuicResources { admission, config, recorder, .. } = &*self.resources;
        let address = datagram.path.client_address;
        let max_count = config.limits.max_quic_connections;
        let permit = match admission.admit_quic_client(address.ip(), max_count) {
            Ok(permit) => permit,
            Err(refusal) => {
                let record = CloseRecord::new(AbortReason::BudgetExhausted.into(), address);
                recorder.record_close(record.with_detail(refusal));
                return self.refuse_attempt(incoming, datagram);
            }
        };
        let Some(attempt) = self.route_attempt(hello, packets, datagram, permit) else {
            recorder.record_close(CloseRecord::new(CloseReason::NoService, address));
            return self.refuse_attempt(incoming, datagram);
        };
        self.endpoint.ignore(incoming);
        let worker_index =
            attempt.lease.as_ref().map_or(self.worker_index, |lease| lease.worker_index);
        datagram.listener.first_worker_index.get_or_init(|| worker_index);
        self.router.record_worker(id, worker_index, self.now);
        if worker_index == self.worker_index {
            self.attempts.push_back(Box::new(attempt));
        } else {
            self.resources.mailboxes.send(worker_index, Message::Attempt(Box::new(attempt)));
        }
    }

    /// Returns `None` if no listen URL matches.
    fn route_attempt(
        &self,
        hello: Hello,
        packets: Vec<Vec<u8>>,
        datagram: &Datagram,
        connection_permit: SourcePermit,
    ) -> Option<Attempt> {
        let Path { client_address, public_address, .. } = datagram.path;
        let protocols: Vec<_> = hello.protocols.iter().map(Vec::as_slice).collect();
        let (server_name, directory) = (hello.server_name.as_deref(), &self.resources.directory);
        let (destination, found) =
            directory.route_hello(true, public_address, server_name, &protocols)?;
        if found.is_err() && destination.scheme != Scheme::WebTransport {
            return None;
        }
        let handshakes = &self.resources.admission.quic_handshakes;
        Some(Attempt {
            listener: datagram.listener.clone(),
            path: datagram.path,
            packets,
            group: hello.group,
            destination: destination.into(),
            lease: found.ok().map(|found| found.service.assign_worker()),
            handshake_permit: handshakes.acquire_permit(client_address.ip()),
            connection_permit,
        })
    }

    /// Returns `incoming` if the attempt may proceed.
    fn enforce_limits(&mut self, incoming: Incoming, datagram: &Datagram) -> Option<Incoming> {
        let limit = self.resources.config.limits.max_handshakes;
        let handshake_count = self.resources.admission.quic_handshakes.get_count();
        let attempt_count = handshake_count + self.router.count_incomplete_hellos();
        let address_count = self
            .resources
            .admission
            .quic_handshakes
            .get_source_count(datagram.path.client_address.ip());
        if !self.resources.admission.is_accepting() {
            self.refuse_attempt(incoming, datagram);
        } else if attempt_count >= limit / RETRY_THRESHOLD_DIVISOR
            && !incoming.remote_address_validated()
        {
            let retry = self.endpoint.retry(incoming, &mut self.send_buffer);
            self.send_transmit(
                datagram.listener,
                &retry.expect("an unvalidated attempt had no Retry"),
            );
            self.resources.recorder.metrics.quic_retries.inc();
        } else if address_count + handshake_count >= limit {
            // An address never holds more handshakes than it leaves free. Its clients retransmit.
            self.endpoint.ignore(incoming);
        } else {
            return Some(incoming);
        }
        None
    }

    fn refuse_attempt(&mut self, incoming: Incoming, datagram: &Datagram) {
        let refusal = self.endpoint.refuse(incoming, &mut self.send_buffer);
        self.send_transmit(datagram.listener, &refusal);
    }

    fn start_handshake(&mut self, attempt: Attempt, core: &mut Core) {
        let now = self.now;
        self.settings.set_saturated(&mut self.endpoint, false);
        let mut last_incoming = None;
        for packet in &attempt.packets {
            // The endpoint buffers the later packets with the first.
            if let (Some(DatagramEvent::NewConnection(incoming)), _) =
                self.decode_packet(&attempt.path, packet, now)
            {
                last_incoming = Some(incoming);
            }
        }
        let Some(incoming) = last_incoming else { return };
        let config = self.settings.build_server_config(
            attempt.destination.alpn.as_deref(),
            attempt.group,
            &self.resources.tls_configs,
        );
        let (listener, client_address) = (attempt.listener.clone(), attempt.path.client_address);
        match self.endpoint.accept(incoming, now, &mut self.send_buffer, Some(config)) {
            Ok((ConnectionHandle(index), quic)) => {
                let flow_control = FlowControl::new(&self.resources.buffer_pool, now);
                let session = Session::new(
                    Connection::new(quic, now),
                    flow_control,
                    attempt.destination.scheme == Scheme::WebTransport,
                );
                let client = Client::new(index as u32, session, attempt, core);
                self.clients.insert(index, Box::new(Entry::new(client, listener)));
                self.serve_client(index, core);
                self.send_queued_packets();
            }
            Err(error) => {
                if let Some(response) = error.response {
                    self.send_transmit(&listener, &response);
                }
                let record = CloseRecord::new(CloseReason::HandshakeFailed, client_address);
                self.resources.recorder.record_close(record.with_detail(error.cause));
            }
        }
    }
}
