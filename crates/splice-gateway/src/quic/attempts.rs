//! Turns Initial packets into connections: flood limits, routing and the start of the handshake.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use quinn_proto::{ConnectionHandle, ConnectionId, DatagramEvent, Incoming};
use splice_api::Scheme;
use splice_gateway_core::{CloseReason, CloseRecord, SourcePermit};
use splice_proto::frame::AbortReason;

use super::{
    QuicDriver, QuicResources,
    client::Client,
    connection::Connection,
    hello::{Hello, starts_with_close},
    ingress::Datagram,
    initial_keys::InitialKeys,
    listener::{Listener, Path},
    message::{Attempt, Hop, Message},
    session::Session,
    table::Entry,
    window::FlowControl,
};
use crate::leg::Core;

/// Past this fraction of `limits.max_handshakes`, a client must first prove its address.
const RETRY_THRESHOLD_DIVISOR: usize = 8;
/// Deferred attempts wait while this many others wait for a signature, in the whole process.
const MAX_QUEUED_COUNT: usize = 1024;
/// Retry packets for each signature. More than one refills the queue, and allows for lost clients.
const RETRY_BATCH_COUNT: usize = 4;
/// While signatures wait, reading new attempts gets this fraction of their time. The kernel drops
/// the other attempts at no cost to the worker.
const READ_TIME_DIVISOR: u32 = 8;
/// A batch takes longer only if the thread was preempted.
const MAX_READ_DEBT: Duration = Duration::from_millis(1);

impl QuicDriver {
    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.attempts.is_empty()
            || !self.readable_attempt_sockets.is_empty()
            || self.is_retry_due()
    }

    /// Reads a few attempts, and starts the next handshake. Returns whether more is due.
    pub(crate) fn advance_handshake(&mut self, core: &mut Core) -> bool {
        if self.attempts.is_empty()
            || self.deferred_attempts.is_empty()
            || self.has_unsteered_socket
        {
            self.read_debt = Duration::ZERO;
        }
        if self.read_debt.is_zero() && !self.readable_attempt_sockets.is_empty() {
            let start_time = Instant::now();
            self.read_attempt_socket(core);
            self.read_debt = start_time.elapsed().min(MAX_READ_DEBT);
        }
        self.deferred_attempts.remove_expired(self.now);
        for _ in 0..RETRY_BATCH_COUNT {
            if self.is_retry_due() {
                self.answer_deferred_attempt();
            }
        }
        if let Some(attempt) = self.attempts.pop_front() {
            let start_time = Instant::now();
            self.start_handshake(*attempt, core);
            self.read_debt =
                self.read_debt.saturating_sub(start_time.elapsed() / READ_TIME_DIVISOR);
        }
        self.has_due_handshakes()
    }

    /// Defers a client's first Initial, if that needs a Retry.
    pub(super) fn try_defer_attempt(&mut self, datagram: &Datagram) -> bool {
        (self.needs_retry() || !self.deferred_attempts.is_empty())
            && datagram.hop != Hop::Final
            && self.successor_socket.is_none()
            && !self.is_forwarding_attempts()
            && self.deferred_attempts.try_insert(datagram, self.now)
    }

    fn needs_retry(&self) -> bool {
        self.resources.admission.quic_handshakes.get_count() + self.router.count_incomplete_hellos()
            >= self.max_handshakes / RETRY_THRESHOLD_DIVISOR
    }

    fn is_retry_due(&self) -> bool {
        !self.deferred_attempts.is_empty()
            && self.retry_pacer.is_due(self.is_queue_long(), self.now)
    }

    fn is_queue_long(&self) -> bool {
        let admission = &self.resources.admission;
        let queue_limit =
            self.max_handshakes.div_ceil(RETRY_THRESHOLD_DIVISOR).min(MAX_QUEUED_COUNT);
        admission.quic_attempts.get_count() >= queue_limit
            || admission.quic_handshakes.get_count() >= self.max_handshakes
    }

    fn answer_deferred_attempt(&mut self) {
        let Some(attempt) = self.deferred_attempts.pop_attempt(self.now) else { return };
        let packet = attempt.build_packet();
        if starts_with_close(&packet) {
            return;
        }
        self.retry_pacer.record_retry(self.is_queue_long(), self.now);
        self.settings.set_saturated(&mut self.endpoint, false);
        match self.decode_packet(&attempt.path, &packet, self.now).0 {
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.send_retry(incoming, &attempt.listener)
            }
            Some(DatagramEvent::Response(response)) => {
                self.send_transmit(&attempt.listener, &response)
            }
            _ => {}
        }
    }

    fn send_retry(&mut self, incoming: Incoming, listener: &Listener) {
        let is_retrying = &self.settings.id_codec.is_retrying;
        is_retrying.store(true, Ordering::Relaxed);
        let result = self.endpoint.retry(incoming, &mut self.send_buffer);
        is_retrying.store(false, Ordering::Relaxed);
        match result {
            Ok(retry) => {
                self.send_transmit(listener, &retry);
                self.resources.recorder.metrics.quic_retries.inc();
            }
            // It carries a valid token under an ID that no gateway issued.
            Err(error) => self.endpoint.ignore(error.into_incoming()),
        }
    }

    /// At the limit, has the endpoint drop new attempts. Their clients retransmit, so a drop must
    /// cost far less than a handshake.
    pub(super) fn enforce_handshake_limit(&mut self) {
        let handshake_count = self.resources.admission.quic_handshakes.get_count();
        self.settings.set_saturated(&mut self.endpoint, handshake_count >= self.max_handshakes);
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
                let reason =
                    refusal.to_close_reason().unwrap_or(AbortReason::BudgetExhausted.into());
                let record = CloseRecord::new(reason, address);
                recorder.record_close(record.with_detail(refusal));
                return self.refuse_attempt(incoming, datagram);
            }
        };
        let Some(attempt) = self.route_attempt(id, hello, packets, datagram, permit) else {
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
        id: ConnectionId,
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
            keys: InitialKeys::derive(&id),
            group: hello.group,
            destination: destination.into(),
            lease: found.ok().map(|found| found.service.assign_worker()),
            _queue_permit: self.resources.admission.quic_attempts.acquire_permit(),
            handshake_permit: handshakes.acquire_permit(client_address.ip()),
            connection_permit,
        })
    }

    /// Returns `incoming` if the attempt may proceed.
    fn enforce_limits(&mut self, incoming: Incoming, datagram: &Datagram) -> Option<Incoming> {
        let handshake_count = self.resources.admission.quic_handshakes.get_count();
        let address = datagram.path.client_address;
        let address_count = self.resources.admission.quic_handshakes.get_source_count(address.ip());
        if !self.resources.admission.is_accepting() {
            self.refuse_attempt(incoming, datagram);
        } else if self.resources.directory.bans.is_banned(address.ip(), None) {
            self.resources.recorder.record_close(CloseRecord::new(CloseReason::Banned, address));
            self.refuse_attempt(incoming, datagram);
        } else if (self.needs_retry()
            || self.resources.admission.needs_address_validation(address.ip()))
            && !incoming.remote_address_validated()
        {
            self.send_retry(incoming, datagram.listener);
        } else if address_count + handshake_count >= self.max_handshakes {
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
        attempt.keys.store_in_cache();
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
            Ok((ConnectionHandle(index), mut quic)) => {
                let mut flow_control =
                    FlowControl::new(&mut quic, &self.resources.buffer_pool, now);
                let is_webtransport = attempt.destination.scheme == Scheme::WebTransport;
                if !self.resources.config.quic.withhold_credit {
                    flow_control.stop_withholding(&mut quic);
                } else if is_webtransport {
                    // Streams that precede its request are not read yet.
                    flow_control.release_credit(&mut quic);
                }
                let session =
                    Session::new(Connection::new(quic, now), flow_control, is_webtransport);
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
