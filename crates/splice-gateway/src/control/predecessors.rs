//! The gateway's earlier processes that still serve connections.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    data_path::DataPath,
    quic,
    upgrade::{
        Channel,
        messages::{Directive, PredecessorState, Report},
    },
};

const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const LAG_WARNING_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// They share this process's incarnation, so it confirms only the map version that they all have.
pub(super) struct Predecessors {
    data_path: Arc<DataPath>,
    processes: RefCell<Vec<Rc<Predecessor>>>,
    /// Their connections may use a listener that no URL needs any more.
    pub(super) udp_listeners: RefCell<Vec<Arc<quic::Listener>>>,
}

pub(super) struct Predecessor {
    pub(super) state: RefCell<PredecessorState>,
    pub(super) channel: Channel,
}

impl Predecessors {
    pub(super) fn new(data_path: Arc<DataPath>) -> Self {
        Self { data_path, processes: RefCell::default(), udp_listeners: RefCell::default() }
    }

    pub(super) fn inherit_processes(&self, processes: Vec<(PredecessorState, Channel)>) {
        let create =
            |(state, channel)| Rc::new(Predecessor { state: RefCell::new(state), channel });
        self.processes.replace(processes.into_iter().map(create).collect());
        self.publish_processes();
    }

    pub(super) fn list_processes(&self) -> Vec<Rc<Predecessor>> {
        self.processes.borrow().clone()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.processes.borrow().is_empty()
    }

    pub(super) fn count_connections(&self) -> usize {
        self.processes.borrow().iter().map(|it| it.state.borrow().status.connection_count).sum()
    }

    pub(super) fn broadcast(&self, directive: &Directive) {
        for process in self.list_processes() {
            if let Err(error) = process.channel.try_send(directive) {
                tracing::debug!(pid = process.state.borrow().pid, %error, "cannot reach a predecessor");
            }
        }
    }

    /// Returns once every process has exited. It is cancel safe.
    pub(super) async fn apply_reports(&self) {
        join_all(self.list_processes().iter().map(|it| self.apply_reports_of(it))).await;
    }

    /// Has every process reset its connections. Returns whether they have all exited.
    pub(super) async fn stop_processes(&self) -> bool {
        self.broadcast(&Directive::Stop);
        timeout(STOP_TIMEOUT, self.apply_reports()).await.is_ok()
    }

    async fn apply_reports_of(&self, process: &Rc<Predecessor>) {
        let pid = process.state.borrow().pid;
        loop {
            let version = self.data_path.directory.get_map_version();
            let Ok(result) =
                timeout(LAG_WARNING_INTERVAL, process.channel.wait_for_message()).await
            else {
                if process.state.borrow().status.applied_version < version {
                    tracing::warn!(pid, %version, "takeovers wait until this predecessor applies the map or exits");
                }
                continue;
            };
            match result {
                Ok((Report::Status(status), _)) => {
                    process.state.borrow_mut().status = status;
                    self.publish_processes();
                }
                Ok((Report::Connection(state), mut descriptors)) => {
                    if let Err(error) =
                        self.data_path.tcp.import_connection(*state, &mut descriptors)
                    {
                        tracing::warn!(pid, %error, "cannot continue a predecessor's connection");
                    }
                }
                Err(error) if Channel::is_closed_error(&error) => break,
                Err(error) => {
                    tracing::warn!(pid, %error, "cannot read a predecessor's report");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
        tracing::info!(pid, "a predecessor has exited");
        self.processes.borrow_mut().retain(|other| !Rc::ptr_eq(other, process));
        self.publish_processes();
    }

    fn publish_processes(&self) {
        let (processes, data_path) = (self.processes.borrow(), &self.data_path);
        let states = processes.iter().map(|process| process.state.borrow());
        let lowest_version = states.clone().map(|state| state.status.applied_version).min();
        data_path.applied_versions.set_predecessor_version(lowest_version);
        *data_path.quic.predecessors.write() = states.map(|state| state.quic.clone()).collect();
        data_path.recorder.metrics.predecessors.set(processes.len() as i64);
        if processes.is_empty() {
            self.udp_listeners.take();
        }
    }

    /// Leaves the processes to a successor. Packets on their way between workers still reach them.
    pub(super) fn release_processes(&self) {
        self.processes.take();
        self.udp_listeners.take();
        self.data_path.applied_versions.set_predecessor_version(None);
    }
}
