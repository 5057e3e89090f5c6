//! A worker's part in an evacuation, on both sides. It never stops for the other machine.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    os::fd::OwnedFd,
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use splice_gateway_core::{
    BackendState, BudgetReservation, EvacuationSurvey, Service, udp::select_worker,
};
use splice_io::Ring;
use splice_proto::settings::Settings;
use tokio::sync::oneshot;

use super::messages::Record;
use crate::{
    data_path::DataPath,
    descriptors::{ExportedDescriptors, ImportedDescriptors},
    outbound::FrozenSession,
    quic,
    tcp::{self, Connection, ConnectionState},
    upgrade::{
        encode_tunnel,
        messages::{FlowExport, TunnelState},
    },
    worker::{Message, Worker},
};

/// Runs between two turns.
pub(crate) type Task = Box<dyn FnOnce(&mut Worker) + Send>;

/// Connections that belong to no worker. Nothing reads or writes their sockets.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) entries: Vec<Entry>,
    /// The sockets of all entries, in their order.
    pub(super) sockets: Arc<Vec<OwnedFd>>,
}

pub(super) struct Entry {
    pub(super) record: Record,
    /// For a tunnel. The service stays valid if it is deleted.
    pub(super) tunnel: Option<(Arc<Service>, BudgetReservation)>,
    pub(super) socket_count: usize,
    /// What the operator is told has moved.
    pub(super) connection_count: usize,
    /// For QUIC clients. A listener whose URL is gone closes with its last user.
    pub(super) listeners: Vec<Arc<quic::Listener>>,
    pub(super) session: Option<FrozenSession>,
}

/// What the workers have.
#[derive(Default)]
pub(super) struct Survey {
    pub(super) core: EvacuationSurvey,
    /// The routed TCP clients, the QUIC clients and the open UDP flows of each public address.
    pub(super) client_counts: BTreeMap<IpAddr, usize>,
    /// The open UDP flows of each public address that has any flow.
    pub(super) flow_counts: BTreeMap<SocketAddr, usize>,
}

pub(super) async fn run_survey(data_path: &DataPath) -> Survey {
    let mut survey = Survey::default();
    for index in 0..data_path.mailboxes.get_worker_count() {
        survey = run_task(data_path, index, move |worker| {
            worker.core.extend_survey(&mut survey.core);
            let quic_ips = worker.quic.iter_public_addresses().map(|address| address.ip());
            for ip in worker.tcp.clients.iter_public_ips().chain(quic_ips) {
                *survey.client_counts.entry(ip).or_default() += 1;
            }
            survey.flow_counts.append(&mut worker.udp.flows.count_open_flows());
            survey
        })
        .await;
    }
    survey.core.unconfirmed_services.extend(data_path.outbound.list_detached_services());
    for (address, count) in survey.flow_counts.iter().filter(|(_, count)| **count > 0) {
        *survey.client_counts.entry(address.ip()).or_default() += count;
    }
    survey
}

impl Batch {
    /// Takes about `max_count` connections on `ips` and shared addresses out of the worker at `index`.
    pub(super) async fn take_from_worker(
        data_path: &DataPath,
        index: usize,
        ips: Arc<[IpAddr]>,
        max_count: usize,
    ) -> Self {
        let (settings, config) = (data_path.settings.tunnel.clone(), data_path.config.clone());
        let is_moving =
            move |ip| ips.contains(&ip) || config.evacuation.iter().any(|it| it.is_shared(&ip));
        run_task(data_path, index, move |worker| {
            worker.take_batch(&is_moving, max_count, &settings)
        })
        .await
    }

    /// Gives the connections to workers, on the source after an abort or on the target after a commit.
    pub(super) async fn give_to_workers(self, data_path: &DataPath) {
        let sockets = Arc::into_inner(self.sockets).expect("each call of the helper has ended");
        let (mut sockets, mut imports) = (sockets.into_iter(), Vec::new());
        for Entry { record, tunnel, socket_count, listeners, session, .. } in self.entries {
            let mut descriptors =
                ImportedDescriptors(sockets.by_ref().take(socket_count).map(Some).collect());
            match (record, tunnel) {
                (Record::Tunnel(_, state), Some((service, reservation))) => {
                    let lease = service.assign_worker();
                    imports.push(run_task(
                        data_path,
                        lease.worker_index,
                        Box::new(move |worker: &mut Worker| {
                            drop(reservation);
                            let result = worker.import_tunnel(&lease.service, &state, descriptors);
                            worker.core.refresh_imported_backends(&lease.service);
                            worker.run_actions();
                            log_import_error(result);
                        }) as Task,
                    ));
                }
                (Record::QuicTunnel(_, state), Some((service, reservation))) => {
                    let state = postcard::from_bytes_exact(&state).expect("the entry was checked");
                    drop(reservation);
                    let index = data_path.quic.add_tunnel(state, &service);
                    // A task runs after the messages that were sent before it.
                    imports.push(run_task(
                        data_path,
                        index,
                        Box::new(|_: &mut Worker| drop(listeners)) as Task,
                    ));
                }
                (Record::UdpFlows(port, state), tunnel) => {
                    let index = select_worker(port, data_path.mailboxes.get_worker_count());
                    let task: Task = Box::new(move |worker| {
                        let service = tunnel.map(|(service, _reservation)| service);
                        log_import_error(worker.resume_flows(port, service, &state));
                    });
                    imports.push(run_task(data_path, index, task));
                }
                (Record::Tunnel(..) | Record::QuicTunnel(..), None) => {
                    unreachable!("each tunnel's entry has its service")
                }
                (Record::OutboundSession(_), _) => {
                    let session = session.expect("each session's entry has it");
                    log_import_error(data_path.outbound.resume_session(session, descriptors));
                }
                (Record::Connection(state), _) => log_import_error(
                    (postcard::from_bytes_exact(&state).map_err(Into::into))
                        .and_then(|state| data_path.tcp.import_connection(state, &mut descriptors)),
                ),
            }
        }
        futures_util::future::join_all(imports).await;
    }

    pub(super) fn count_connections(&self) -> usize {
        self.entries.iter().map(|entry| entry.connection_count).sum()
    }

    /// Copies the descriptors, because the worker then drops its own.
    fn add_entry(
        &mut self,
        record: Record,
        tunnel: Option<(Arc<Service>, BudgetReservation)>,
        descriptors: &ExportedDescriptors,
    ) -> Result<()> {
        let sockets = descriptors.0.iter().map(|descriptor| descriptor.try_clone_to_owned());
        let sockets = sockets.collect::<Result<Vec<_>, _>>().context("cannot copy a descriptor")?;
        self.entries.push(Entry { tunnel, ..Entry::new(record, sockets.len()) });
        Arc::get_mut(&mut self.sockets).expect("the batch is not shared yet").extend(sockets);
        Ok(())
    }

    fn add_connection(&mut self, connection: &Connection) -> Result<()> {
        let mut descriptors = ExportedDescriptors::default();
        let state = postcard::to_vec(&connection.export_state(&mut descriptors)?)?;
        self.add_entry(Record::Connection(state.into()), None, &descriptors)
    }
}

impl Entry {
    /// Returns an entry with one connection for each socket.
    pub(super) fn new(record: Record, socket_count: usize) -> Self {
        let (tunnel, listeners, session) = Default::default();
        Self { record, tunnel, socket_count, connection_count: socket_count, listeners, session }
    }

    /// Checks a record from another machine, so that no error is left for after the commit.
    pub(super) async fn from_record(
        record: Record,
        socket_count: usize,
        data_path: &DataPath,
    ) -> Result<Self> {
        let reserve_tunnel = |backend: BackendState| -> Result<_> {
            let reservation = backend.reserve_budget(&data_path.settings.tunnel, Instant::now())?;
            let (service, id) = (backend.find_service(&data_path.directory), backend.service_id);
            Ok((
                service.with_context(|| format!("its route of service {id} is stale"))?,
                reservation,
            ))
        };
        let (mut connection_count, mut listeners, mut session) = (socket_count, Vec::new(), None);
        let tunnel = match &record {
            Record::Tunnel(_, state) => {
                let state: TunnelState =
                    postcard::from_bytes_exact(state).context("a tunnel is malformed")?;
                Some(reserve_tunnel(state.backend)?)
            }
            Record::QuicTunnel(format, state) => {
                ensure!(format == quic::TRANSFER_FORMAT, "it cannot import the format {format:?}");
                let state: quic::TunnelState =
                    postcard::from_bytes_exact(state).context("a QUIC tunnel is malformed")?;
                connection_count = state.clients.len();
                listeners = data_path.quic.check_clients(state.clients).await?;
                Some(reserve_tunnel(state.backend)?)
            }
            Record::UdpFlows(_, state) => {
                let export: FlowExport =
                    postcard::from_bytes_exact(state).context("UDP flows are malformed")?;
                connection_count = export.count_open_flows();
                export.tunnel.map(|(backend, _)| reserve_tunnel(backend)).transpose()?
            }
            Record::OutboundSession(state) => {
                session = Some(data_path.outbound.stage_session(state, socket_count)?);
                None
            }
            Record::Connection(state) => {
                postcard::from_bytes_exact::<ConnectionState>(state)
                    .context("a connection is malformed")?;
                None
            }
        };
        Ok(Self { record, tunnel, socket_count, connection_count, listeners, session })
    }
}

impl Worker {
    fn take_batch(
        &mut self,
        is_moving: &impl Fn(IpAddr) -> bool,
        max_count: usize,
        settings: &Arc<Settings>,
    ) -> Batch {
        self.ring.iter().for_each(Ring::quiesce_sockets);
        self.quic.prepare_export(&mut self.core);
        self.core.queue_pending_actions();
        self.run_actions();
        let can_move = |key| {
            let find_quic_ip = || Some(self.quic.get_public_address(key)?.ip());
            self.tcp.clients.get_public_ip(key).or_else(find_quic_ip).is_some_and(is_moving)
        };
        let selection = self.core.select_batch(max_count, can_move);
        self.run_actions();
        let (mut batch, Self { core, links, tcp, quic, .. }) = (Batch::default(), &mut *self);
        core.take_batch(selection, |service, backend, keys| {
            let add_tunnel = || {
                let tunnel = (service.clone(), backend.reserve_budget(settings, Instant::now())?);
                if backend.is_quic {
                    let (state, listeners) = quic.take_tunnel(backend, &keys.clients)?;
                    batch.entries.push(Entry {
                        record: Record::QuicTunnel(quic::TRANSFER_FORMAT.into(), state.into()),
                        tunnel: Some(tunnel),
                        socket_count: 0,
                        session: None,
                        connection_count: keys.clients.len(),
                        listeners,
                    });
                    return Ok(());
                }
                let (state, descriptors) = encode_tunnel(backend, keys, links, &tcp.clients)?;
                batch.add_entry(
                    Record::Tunnel(service.id, state.into()),
                    Some(tunnel),
                    &descriptors,
                )
            };
            let is_added = add_tunnel().map_err(log_export_error).is_ok();
            keys.clients
                .iter()
                .filter(|_| is_added)
                .for_each(|&key| tcp.clients.release_client(key));
            is_added
        });
        let free_count = max_count.saturating_sub(batch.count_connections());
        for connection in tcp.handshakes.take_connections(is_moving, free_count) {
            if batch.add_connection(&connection).map_err(log_export_error).is_err() {
                tcp.handle_message(tcp::Message::Connection(connection), core);
            }
        }
        self.run_actions();
        batch
    }
}

/// Sends `task` at once. The result never arrives if the process stops first.
pub(crate) fn run_task<T: Send + 'static, F: FnOnce(&mut Worker) -> T + Send + 'static>(
    data_path: &DataPath,
    worker_index: usize,
    task: F,
) -> impl Future<Output = T> + use<T, F> {
    let (sender, result) = oneshot::channel();
    let message = Message::EvacuationTask(Box::new(move |worker| _ = sender.send(task(worker))));
    data_path.mailboxes.send(worker_index, message);
    async move {
        match result.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

pub(super) fn log_export_error(error: anyhow::Error) {
    tracing::warn!(error = format!("{error:#}"), "connections wait for a later batch");
}

fn log_import_error(result: Result<()>) {
    if let Err(error) = result {
        tracing::error!(error = format!("{error:#}"), "cannot continue an evacuated connection");
    }
}
