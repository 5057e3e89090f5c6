//! Holds the fixed legs of the connections that services open, on a thread of its own.
//!
//! The logic is `splice_proto::outbound`. See `docs/contributing/outbound-protocol.md`.

mod evacuation;
mod options;
mod source_ips;
mod transfer;

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, TcpListener},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

pub(crate) use evacuation::FrozenSession;
use mio::event::Event;
pub use options::OutboundOptions;
use source_ips::MovableSource;
use splice_api::{GatewayService, GatewayView, OutboundAccess, OutboundListener};
use splice_gateway_core::Admission;
use splice_identity::Credentials;
use splice_outbound::{Acceptor, Driver, EventLoop, Sockets};
use splice_proto::{
    id::{Epoch, Incarnation, ServiceId},
    outbound::{LegEnd, LegRecord, ServiceAccess, SessionServer},
    settings::Settings,
};

use crate::{Config, recorder::Recorder};

/// The control thread's handle. Each call has taken effect when it returns.
pub(crate) struct Outbound {
    event_loop: EventLoop<LegDriver>,
    admission: Arc<Admission>,
    address: OnceLock<SocketAddr>,
    is_dedicated: bool,
}

struct LegDriver {
    server: SessionServer,
    sockets: Sockets,
    acceptor: Option<Acceptor>,
    movable_source: MovableSource,
    /// No socket is used before [`Outbound::resume`], and while a successor may take over.
    is_paused: bool,
    settings: Arc<Settings>,
    recorder: Arc<Recorder>,
}

impl Outbound {
    pub(crate) fn spawn(
        config: &Config,
        settings: Arc<Settings>,
        admission: Arc<Admission>,
        recorder: Arc<Recorder>,
    ) -> io::Result<Self> {
        let options = &config.outbound;
        let movable_source = MovableSource::new(config);
        for end in LegEnd::iter_all() {
            drop(recorder.metrics.outbound_closes.get_or_create(&[("reason", end.as_str())]));
        }
        let create_driver = |registry| {
            let (mut sockets, admission) = (Sockets::new(registry), admission.clone());
            sockets.source_ips.clone_from(&options.source_ips);
            sockets.admit_leg = Box::new(move |_| {
                (!admission.is_full()).then(|| Box::new(admission.links.acquire_permit()) as _)
            });
            let server = SessionServer::new(settings.clone());
            Ok(LegDriver {
                server,
                sockets,
                acceptor: None,
                movable_source,
                is_paused: true,
                settings,
                recorder,
            })
        };
        // Without the thread the legs would hang, and no fence would close them.
        let event_loop = EventLoop::spawn(create_driver, || splice_node::exit_process(1))?;
        Ok(Self {
            event_loop,
            admission,
            address: OnceLock::new(),
            is_dedicated: options.dedicated,
        })
    }

    pub(crate) fn listen(
        &self,
        listener: TcpListener,
        credentials: &Credentials,
    ) -> io::Result<()> {
        let _ = self.address.set(listener.local_addr()?);
        let (mut driver, links) = (self.event_loop.lock(), self.admission.links.clone());
        let count_link = Box::new(move || Box::new(links.acquire_permit()) as _);
        driver.acceptor = Some(Acceptor::new(listener, credentials, &driver.sockets, count_link)?);
        Ok(())
    }

    pub(crate) fn describe_listener(&self) -> Option<OutboundListener> {
        self.refresh_source_ips();
        let is_spare = self.event_loop.inspect(LegDriver::is_spare);
        Some(OutboundListener {
            address: *self.address.get()?,
            is_dedicated: self.is_dedicated,
            is_spare,
        })
    }

    pub(crate) fn resume(&self) {
        self.refresh_source_ips();
        self.event_loop.lock().is_paused = false;
    }

    /// Applies the lists, the fences and a paced drain.
    pub(crate) fn apply_delta(&self, delta: &GatewayView, incarnation: Incarnation) {
        let (mut driver, now) = (self.event_loop.lock(), Instant::now());
        let LegDriver { server, sockets, .. } = &mut *driver;
        if let Some(group) = &delta.group {
            server.set_cluster_destinations(group.outbound_destinations.clone());
            let peer = group.peers.iter().find(|peer| peer.incarnation == incarnation);
            server.set_drain_period(
                peer.and_then(|it| it.close_over_ms).map(Duration::from_millis),
                now,
            );
        }
        delta.removed_services.iter().for_each(|&id| server.remove_service(id));
        for service in &delta.services {
            server.update_service(sockets, service.route.service_id, describe_access(service), now);
        }
    }

    pub(crate) fn count_legs(&self) -> BTreeMap<ServiceId, u64> {
        self.event_loop.inspect(|driver| driver.server.count_legs())
    }

    pub(crate) fn raise_accepted_epochs(&self, epochs: &mut BTreeMap<ServiceId, Epoch>) {
        self.event_loop.inspect(|driver| driver.server.raise_accepted_epochs(epochs));
    }

    pub(crate) fn count_all_legs(&self) -> u64 {
        self.count_legs().values().sum()
    }

    /// Sends new connections to other gateways.
    pub(crate) fn refuse_new_legs(&self) {
        self.event_loop.lock().server.refuse_new_legs();
    }

    /// Resets every leg, because the process exits.
    pub(crate) fn shut_down(&self) {
        let driver = &mut *self.event_loop.lock();
        if !std::mem::replace(&mut driver.is_paused, true) {
            driver.server.shut_down(&mut driver.sockets, Instant::now());
            driver.record_legs();
        }
    }
}

impl LegDriver {
    fn record_legs(&mut self) {
        let (opened_count, records) = self.server.take_records();
        let metrics = &self.recorder.metrics;
        metrics.outbound_opens.inc_by(opened_count);
        for LegRecord { service_name, epoch, destination, end, offsets, duration } in records {
            let reason = end.as_str();
            metrics.outbound_closes.get_or_create(&[("reason", reason)]).inc();
            if !self.recorder.admit_outbound_line(end) {
                continue;
            }
            tracing::info!(
                reason,
                %destination,
                service = service_name,
                bytes_from_destination = offsets.map(|it| it.sent),
                bytes_from_service = offsets.map(|it| it.received),
                duration_ms = duration.map(|it| it.as_millis() as u64),
                epoch = epoch.0,
                "outbound connection closed",
            );
        }
    }
}

impl Driver for LegDriver {
    fn handle_event(&mut self, event: &Event) {
        if let Some(acceptor) = &mut self.acceptor {
            acceptor.handle_event(event, &mut self.sockets, &mut self.server);
        }
    }

    fn run_turn(&mut self, now: Instant) -> Option<Instant> {
        let acceptor = self.acceptor.as_mut().filter(|_| !self.is_paused)?;
        self.server.run_turn(&mut self.sockets, now);
        let accept_time = acceptor.run_turn(&mut self.sockets, &mut self.server, now);
        self.record_legs();
        accept_time.into_iter().chain(self.server.get_deadline(now)).min()
    }
}

fn describe_access(service: &GatewayService) -> ServiceAccess {
    let OutboundAccess {
        instances,
        last_epoch,
        holder_epoch,
        failover_count,
        destinations,
        max_connections,
    } = service.outbound.clone();
    ServiceAccess {
        name: service.name.clone(),
        generation: service.route.generation,
        failover_count,
        holder_epoch,
        last_epoch,
        instances,
        destinations,
        max_connections,
    }
}
