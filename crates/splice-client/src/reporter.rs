//! Ordered delivery of reports.

use std::{sync::Arc, time::Duration};

use serde::Serialize;
use splice_api::{Committed, InstanceReport};
use tokio::sync::{mpsc, oneshot};

use crate::{ControlClient, failover::Nodes};

const MAX_BATCH_LENGTH: usize = 256;
/// After this, the connections of a batch are dropped and it starts again on new ones.
const ROUND_TIMEOUT: Duration = Duration::from_secs(4);

/// A queue of reports, which a task posts in order and in batches, through any outage.
///
/// Reports answer changes of the map, which stop during an outage, so the queue needs no limit.
pub struct Reporter<Report> {
    sender: mpsc::UnboundedSender<Entry<Report>>,
    nodes: Arc<Nodes>,
    /// Selects the reports for which clients are stalled.
    is_urgent: fn(&Report) -> bool,
}

enum Entry<Report> {
    Report(Report),
    Flush(oneshot::Sender<()>),
}

impl<Report> Reporter<Report> {
    /// Queues `report`. Any thread may call this, and it never blocks.
    pub fn send_report(&self, report: Report) {
        if (self.is_urgent)(&report) {
            self.nodes.gate.expedite_attempts();
            self.nodes.urgent_reports.send_replace(());
        }
        let _ = self.sender.send(Entry::Report(report));
    }

    /// Waits until every report queued so far is committed or refused.
    pub async fn flush(&self) {
        let (sender, receiver) = oneshot::channel();
        let _ = self.sender.send(Entry::Flush(sender));
        let _ = receiver.await;
    }
}

impl<Report> Clone for Reporter<Report> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), nodes: self.nodes.clone(), is_urgent: self.is_urgent }
    }
}

impl ControlClient {
    /// Spawns the task that posts reports to `path`, on the current runtime.
    pub fn spawn_reporter<Report: Serialize + Send + 'static>(
        &self,
        path: &'static str,
    ) -> Reporter<Report> {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(post_reports(self.with_timeout(ROUND_TIMEOUT), path, receiver));
        Reporter { sender, nodes: self.nodes.clone(), is_urgent: |_| false }
    }

    /// Spawns an instance's reporter. The reports of a failover bypass the limit on retries, and
    /// make the client's watch leave a silent node early.
    pub fn spawn_instance_reporter(&self) -> Reporter<InstanceReport> {
        use InstanceReport::{
            HolderLost, ReplicaLost, ReplicaQueryAcknowledged, ReplicaQueryAnswered,
        };
        Reporter {
            is_urgent: |it| {
                matches!(
                    it,
                    HolderLost { .. }
                        | ReplicaLost { .. }
                        | ReplicaQueryAcknowledged { .. }
                        | ReplicaQueryAnswered { .. }
                )
            },
            ..self.spawn_reporter(splice_api::path::INSTANCE_REPORTS)
        }
    }
}

async fn post_reports<Report: Serialize>(
    client: ControlClient,
    path: &'static str,
    mut receiver: mpsc::UnboundedReceiver<Entry<Report>>,
) {
    let mut entries = Vec::new();
    while receiver.recv_many(&mut entries, MAX_BATCH_LENGTH).await > 0 {
        let (mut reports, mut waiters) = (Vec::new(), Vec::new());
        for entry in entries.drain(..) {
            match entry {
                Entry::Report(report) => reports.push(report),
                Entry::Flush(waiter) => waiters.push(waiter),
            }
        }
        if !reports.is_empty() {
            let request = client.post(path).json(&reports);
            if let Err(error) = request.send_until_served::<Committed>().await {
                tracing::warn!(%error, report_count = reports.len(), "control refused reports");
            }
        }
        for waiter in waiters {
            let _ = waiter.send(());
        }
    }
}
