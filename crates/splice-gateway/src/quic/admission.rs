//! Turns Initial packets into connections: flood limits, routing and the start of the handshake.

use std::{sync::Arc, time::Instant};

use quinn_proto::{AcceptError, ConnectionId, DatagramEvent, Incoming};
use splice_api::Scheme;
use splice_io::prefetch::PrefetchBox;

use super::{
    Frontend, Message,
    client::Client,
    connection::Connection,
    handshake_limit::HandshakePermit,
    hello::Hello,
    ingress::{Datagram, Hop},
    listener::{Listener, Path},
    session::Session,
    table::Entry,
    window::FlowControl,
};
use crate::{
    close_log::{CloseReason, CloseRecord},
    directory::Destination,
    service::Lease,
    shared::Shared,
    worker::Context,
};

/// Past this fraction of `limits.max_handshakes`, a client must first prove its address.
const RETRY_THRESHOLD_DIVISOR: usize = 8;

/// A routed connection attempt, on its way to the worker that owns the service.
pub(crate) struct Admission {
    listener: Arc<Listener>,
    path: Path,
    /// The datagrams of the ClientHello.
    packets: Vec<Vec<u8>>,
    pub(super) destination: Box<Destination>,
    /// `None` if only the path of a WebTransport request can select a service.
    pub(super) lease: Option<Lease>,
    pub(super) permit: HandshakePermit,
}

impl Admission {
    /// Returns `None` if no listen URL matches.
    fn new(
        hello: Hello,
        packets: Vec<Vec<u8>>,
        datagram: &Datagram,
        shared: &Shared,
    ) -> Option<Self> {
        let Path { client_address, public_address, .. } = datagram.path;
        let protocols: Vec<_> = hello.protocols.iter().map(Vec::as_slice).collect();
        let (destination, found) = shared.directory.route_hello(
            true,
            public_address,
            hello.server_name.as_deref(),
            &protocols,
        )?;
        if found.is_err() && destination.scheme != Scheme::WebTransport {
            return None;
        }
        let permit = (shared.quic_sockets.handshake_counts)
            .acquire_permit(client_address.ip(), &shared.metrics.quic_handshakes);
        Some(Self {
            listener: datagram.listener.clone(),
            path: datagram.path,
            packets,
            destination: destination.into(),
            lease: found.ok().map(|found| shared.balancer.assign_worker(&found.service)),
            permit,
        })
    }
}

impl Frontend {
    pub(crate) fn has_due_handshakes(&self) -> bool {
        !self.admissions.is_empty()
    }

    /// Starts queued handshakes until `end`, and at least one.
    pub(crate) fn advance_handshakes(&mut self, end: Instant, context: &mut Context) {
        while let Some(admission) = self.admissions.pop_front() {
            self.start_handshake(*admission, context);
            if Instant::now() >= end {
                break;
            }
        }
    }

    /// At the limit, has the endpoint drop new attempts. Their clients retransmit, so a drop must
    /// cost far less than a handshake.
    pub(super) fn enforce_handshake_limit(&mut self, shared: &Shared) {
        let handshake_count = shared.metrics.quic_handshakes.get() as usize;
        self.settings.set_saturated(
            &mut self.endpoint,
            handshake_count >= shared.config.limits.max_handshakes,
        );
    }

    /// Handles an Initial for the unknown connection `id`.
    pub(super) fn admit_attempt(
        &mut self,
        incoming: Incoming,
        id: ConnectionId,
        datagram: &Datagram,
        context: &Context,
    ) {
        let shared = &context.shared;
        let Some(incoming) = self.enforce_limits(incoming, datagram, shared) else { return };
        let Some((hello, packets)) = self.router.add_initial(id, datagram.packet, context.now)
        else {
            return self.endpoint.ignore(incoming);
        };
        let Some(admission) = Admission::new(hello, packets, datagram, shared) else {
            shared
                .close_log
                .record(CloseRecord::new(CloseReason::NoService, datagram.path.client_address));
            return self.refuse_attempt(incoming, datagram, shared);
        };
        self.endpoint.ignore(incoming);
        let worker_index =
            admission.lease.as_ref().map_or(self.worker_index, |lease| lease.worker_index);
        datagram.listener.first_worker_index.get_or_init(|| worker_index);
        self.router.record_worker(id, worker_index, context.now);
        if worker_index == self.worker_index {
            self.admissions.push_back(Box::new(admission));
        } else {
            Message::Admit(Box::new(admission)).send(worker_index, shared);
        }
    }

    /// Returns `incoming` if the attempt may proceed.
    fn enforce_limits(
        &mut self,
        incoming: Incoming,
        datagram: &Datagram,
        shared: &Shared,
    ) -> Option<Incoming> {
        let limit = shared.config.limits.max_handshakes;
        let handshake_count = shared.metrics.quic_handshakes.get() as usize;
        let attempt_count = handshake_count + self.router.count_incomplete_hellos();
        let address_count =
            shared.quic_sockets.handshake_counts.get_count(datagram.path.client_address.ip());
        if !shared.is_accepting() {
            let can_forward = shared.config.reuse_port && datagram.hop == Hop::FromClient;
            match self.roster.find_successor().filter(|_| can_forward) {
                Some(successor) => {
                    self.endpoint.ignore(incoming);
                    self.forward_to_gateway(successor, datagram, shared);
                }
                None => self.refuse_attempt(incoming, datagram, shared),
            }
        } else if attempt_count >= limit / RETRY_THRESHOLD_DIVISOR
            && !incoming.remote_address_validated()
        {
            let retry = self.endpoint.retry(incoming, &mut self.send_buffer);
            self.send_transmit(
                datagram.listener,
                &retry.expect("an unvalidated attempt had no Retry"),
                shared,
            );
            shared.metrics.quic_retries.inc();
        } else if address_count + handshake_count >= limit {
            // An address never holds more handshakes than it leaves free. Its clients retransmit.
            self.endpoint.ignore(incoming);
        } else {
            return Some(incoming);
        }
        None
    }

    fn refuse_attempt(&mut self, incoming: Incoming, datagram: &Datagram, shared: &Shared) {
        let refusal = self.endpoint.refuse(incoming, &mut self.send_buffer);
        self.send_transmit(datagram.listener, &refusal, shared);
    }

    fn start_handshake(&mut self, admission: Admission, context: &mut Context) {
        let (now, shared) = (context.now, &context.shared);
        self.settings.set_saturated(&mut self.endpoint, false);
        let mut attempt = None;
        for packet in &admission.packets {
            // The endpoint buffers the later packets with the first.
            if let (Some(DatagramEvent::NewConnection(incoming)), _) =
                self.decode_packet(&admission.path, packet, now)
            {
                attempt = Some(incoming);
            }
        }
        let Some(incoming) = attempt else { return };
        let config =
            self.settings.build_server_config(admission.destination.alpn.as_deref(), shared);
        let (listener, client_address) =
            (admission.listener.clone(), admission.path.client_address);
        let mut index = 0;
        let create_entry = || -> Result<_, Box<AcceptError>> {
            let (handle, quic) =
                self.endpoint.accept(incoming, now, &mut self.send_buffer, Some(config))?;
            index = handle.0;
            let flow_control = FlowControl::new(&context.shared.settings.budget.driver, now);
            let session = Session::new(
                Connection::new(quic, now),
                flow_control,
                admission.destination.scheme == Scheme::WebTransport,
            );
            Ok(Entry::new(Client::new(index, session, admission, context), listener.clone()))
        };
        match PrefetchBox::try_new(create_entry) {
            Ok(entry) => {
                self.clients.insert(index, entry);
                self.serve_client(index, context);
                self.send_queued_packets(&context.shared);
            }
            Err(error) => {
                let shared = &context.shared;
                if let Some(response) = error.response {
                    self.send_transmit(&listener, &response, shared);
                }
                let record = CloseRecord::new(CloseReason::HandshakeFailed, client_address);
                shared.close_log.record(record.with_detail(error.cause));
            }
        }
    }
}
