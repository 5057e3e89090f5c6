//! The gateway's earlier processes that still serve connections.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde_bytes::ByteBuf;
use splice_gateway_core::upgrade::{ProcessSummary, ProcessTable};
use tokio::time::{sleep, timeout};

use crate::{
    data_path::DataPath,
    descriptors::ImportedDescriptors,
    evacuation::run_task,
    quic::{self, ForwardingTarget},
    upgrade::{
        Channel,
        messages::{Directive, PredecessorState, Report, SharedSettings},
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const LAG_WARNING_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// An upgrade waits this long for a stopped predecessor's QUIC tunnels.
const QUIC_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The predecessor's reports, which confirm fences, wait meanwhile.
const MAX_QUIC_BATCH_DELAY: Duration = Duration::from_millis(100);

/// The channels to those processes.
pub(super) struct Predecessors {
    data_path: Arc<DataPath>,
    processes: RefCell<Vec<Rc<PredecessorChannel>>>,
    pub(super) table: RefCell<ProcessTable>,
    pub(super) settings: RefCell<SharedSettings>,
    /// Their connections may use a listener that no URL needs any more.
    pub(super) udp_listeners: RefCell<Vec<Arc<quic::Listener>>>,
    /// No further QUIC tunnel is requested, because an upgrade is about to start.
    is_upgrade_due: Cell<bool>,
}

pub(super) struct PredecessorChannel {
    pid: u32,
    quic: ForwardingTarget,
    pub(super) channel: Channel,
    /// It has not answered a request for QUIC tunnels.
    has_quic_request: Cell<bool>,
}

impl Predecessors {
    pub(super) fn new(data_path: Arc<DataPath>) -> Self {
        let control_addresses = data_path.config.control_addresses.clone();
        let (processes, table, udp_listeners) = Default::default();
        Self {
            data_path,
            processes,
            table,
            settings: SharedSettings { control_addresses, should_finish_input: false }.into(),
            udp_listeners,
            is_upgrade_due: Cell::new(false),
        }
    }

    /// `pending_indexes` is the previous process's result of [`Self::list_pending_quic_requests`].
    pub(super) fn inherit_processes(
        &self,
        processes: Vec<(PredecessorState, Channel)>,
        pending_indexes: &[u8],
    ) {
        for (PredecessorState { pid, quic, status }, channel) in processes {
            self.table.borrow_mut().record_status(quic.process_index, status);
            self.processes.borrow_mut().push(Rc::new(PredecessorChannel {
                has_quic_request: pending_indexes.contains(&quic.process_index).into(),
                pid,
                quic,
                channel,
            }));
        }
        self.publish_processes();
    }

    pub(super) fn list_processes(&self) -> Vec<Rc<PredecessorChannel>> {
        self.processes.borrow().clone()
    }

    /// Returns the index of each process that may still send QUIC tunnels.
    pub(super) fn list_pending_quic_requests(&self) -> Vec<u8> {
        let processes = self.list_processes().into_iter();
        processes.filter(|it| it.has_quic_request.get()).map(|it| it.quic.process_index).collect()
    }

    pub(super) fn export_state(&self, process: &PredecessorChannel) -> PredecessorState {
        let status = self.table.borrow().get_status(process.quic.process_index);
        PredecessorState {
            pid: process.pid,
            quic: process.quic.clone(),
            status: status.expect("each process has a status"),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.processes.borrow().is_empty()
    }

    pub(super) fn broadcast(&self, directive: &Directive) {
        self.list_processes().iter().for_each(|process| process.send_directive(directive));
    }

    /// Asks the processes for their summaries, which also gives them the settings. It never returns.
    pub(super) async fn send_polls(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            for process in self.list_processes() {
                if self.table.borrow_mut().take_poll(process.quic.process_index) {
                    process.send_directive(&Directive::Poll(
                        serde_json::json!(self.settings).to_string(),
                    ));
                }
            }
        }
    }

    /// Returns once every process has exited. It is cancel safe.
    pub(super) async fn apply_reports(&self) {
        join_all(self.list_processes().iter().map(|it| self.apply_reports_of(it))).await;
    }

    /// Imports the QUIC tunnels that were requested. A successor of release 0.4.0 would lose them.
    pub(super) async fn finish_quic_requests(&self) {
        let wait_for_answers = async {
            while self.list_processes().iter().any(|process| process.has_quic_request.get()) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        self.is_upgrade_due.set(true);
        tokio::select! {
            _ = timeout(QUIC_REQUEST_TIMEOUT, wait_for_answers) => {}
            () = self.apply_reports() => {}
        }
        self.is_upgrade_due.set(false);
    }

    /// Has every process reset its connections. Returns whether they have all exited.
    pub(super) async fn stop_processes(&self) -> bool {
        self.broadcast(&Directive::Stop);
        timeout(STOP_TIMEOUT, self.apply_reports()).await.is_ok()
    }

    async fn apply_reports_of(&self, process: &Rc<PredecessorChannel>) {
        let (pid, index, mut check_time) =
            (process.pid, process.quic.process_index, Instant::now());
        let mut version = self.data_path.directory.get_map_version();
        loop {
            match timeout(LAG_WARNING_INTERVAL, process.channel.wait_for_message()).await {
                Ok(Err(error)) if Channel::is_closed_error(&error) => break,
                Ok(result) => {
                    if let Err(error) = async { self.apply_report(process, result?).await }.await {
                        tracing::warn!(pid, %error, "cannot apply a predecessor's report");
                        sleep(RETRY_INTERVAL).await;
                    }
                }
                Err(_) => {}
            }
            if check_time.elapsed() >= LAG_WARNING_INTERVAL {
                if self.export_state(process).status.applied_version < version {
                    tracing::warn!(pid, %version, "takeovers wait until this predecessor applies the map or exits");
                }
                (check_time, version) =
                    (Instant::now(), self.data_path.directory.get_map_version());
            }
        }
        tracing::info!(pid, "a predecessor has exited");
        self.table.borrow_mut().remove_process(index);
        self.data_path.quic.relocations.remove_process(index);
        self.processes.borrow_mut().retain(|other| !Rc::ptr_eq(other, process));
        self.publish_processes();
    }

    async fn apply_report(
        &self,
        process: &PredecessorChannel,
        (report, mut descriptors): (Report, ImportedDescriptors),
    ) -> Result<()> {
        let index = process.quic.process_index;
        match report {
            Report::Status(status) => {
                self.table.borrow_mut().record_status(index, status);
                self.data_path.applied_versions.notify_change();
            }
            Report::Connection(state) => {
                if let Err(error) = self.data_path.tcp.import_connection(*state, &mut descriptors) {
                    tracing::warn!(%error, "cannot continue a predecessor's connection");
                }
            }
            Report::Summary(json) => {
                let mut summary: ProcessSummary = serde_json::from_str(&json)?;
                self.data_path.recorder.events.add_logs(std::mem::take(&mut summary.event_logs));
                if summary.quic_format == quic::TRANSFER_FORMAT && !process.has_quic_request.get() {
                    self.request_quic_tunnels(process);
                }
                let events = self.table.borrow_mut().record_summary(index, summary, Instant::now());
                self.data_path.recorder.events.add_events(events);
            }
            Report::QuicTunnels(states) => {
                self.add_quic_tunnels(&states, process).await;
                self.request_quic_tunnels(process);
            }
        }
        Ok(())
    }

    /// Confirms a batch, and returns when the workers can take the next one. Tunnels that were
    /// requested sooner would stall in their mailboxes. If it is cancelled, the next summary continues.
    async fn add_quic_tunnels(&self, states: &[ByteBuf], process: &PredecessorChannel) {
        let (start_time, mut imports) = (Instant::now(), Vec::new());
        for state in states {
            match self.add_quic_tunnel(state) {
                Ok(worker_index) => imports.push(run_task(&self.data_path, worker_index, |_| {})),
                Err(error) => {
                    tracing::warn!(%error, "cannot continue a predecessor's QUIC connections")
                }
            }
        }
        process.has_quic_request.set(false);
        process.send_directive(&Directive::PassQuicTunnels(None));
        join_all(imports).await;
        // The workers need about as long again for the links and the new connection IDs.
        sleep(start_time.elapsed().min(MAX_QUIC_BATCH_DELAY)).await;
    }

    /// Returns the index of the worker that imports the tunnel.
    fn add_quic_tunnel(&self, state: &[u8]) -> Result<usize> {
        let state: quic::TunnelState = postcard::from_bytes_exact(state)?;
        let service = self.data_path.directory.get_service(state.backend.service_id);
        Ok(self.data_path.quic.add_tunnel(state, &service.context("their service was deleted")?))
    }

    /// Confirms the last batch of `process`. Asks for another, unless this process drains.
    fn request_quic_tunnels(&self, process: &PredecessorChannel) {
        let DataPath { config, admission, applied_versions, .. } = &*self.data_path;
        let should_request = config.quic.inherit_connections
            && admission.is_accepting()
            && !self.is_upgrade_due.get();
        let directive =
            Directive::PassQuicTunnels(should_request.then(|| applied_versions.get_lowest()));
        // After a failure, the next summary repeats it.
        process
            .has_quic_request
            .set(process.channel.try_send(&directive).is_ok() && should_request);
    }

    fn publish_processes(&self) {
        let (processes, data_path) = (self.processes.borrow(), &self.data_path);
        data_path.applied_versions.notify_change();
        *data_path.quic.predecessors.write() = processes.iter().map(|it| it.quic.clone()).collect();
        data_path.recorder.metrics.predecessors.set(processes.len() as i64);
        if processes.is_empty() {
            self.udp_listeners.take();
        }
    }

    /// Leaves the processes to a successor. Packets on their way between workers still reach them.
    pub(super) fn release_processes(&self) {
        self.processes.take();
        self.table.take();
        self.udp_listeners.take();
    }
}

impl PredecessorChannel {
    fn send_directive(&self, directive: &Directive) {
        if let Err(error) = self.channel.try_send(directive) {
            tracing::debug!(pid = self.pid, %error, "cannot reach a predecessor");
        }
    }
}
