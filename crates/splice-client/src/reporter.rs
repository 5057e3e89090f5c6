//! Ordered delivery of reports.

use std::{sync::Arc, time::Duration};

use serde::Serialize;
use splice_api::{InstanceReport, path::INSTANCE_REPORTS};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::{ControlClient, failover::Nodes, request::collect_body};

const MAX_BATCH_LENGTH: usize = 256;
/// Control refuses an instance's body of over 64 KiB.
const MAX_BATCH_BYTES: usize = 60 << 10;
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
        self.spawn_sender(path, |_| false, |_, _| false)
    }

    /// Spawns an instance's reporter. The reports of a failover bypass the limit on retries, and
    /// make the client's watch leave a silent node early.
    pub fn spawn_instance_reporter(&self) -> Reporter<InstanceReport> {
        let is_periodic = |report: &InstanceReport| {
            matches!(report, InstanceReport::HolderLost { .. } | InstanceReport::ReplicaLost { .. })
        };
        let is_repetition = move |previous: &_, next: &_| is_periodic(next) && previous == next;
        self.spawn_sender(INSTANCE_REPORTS, InstanceReport::is_urgent, is_repetition)
    }

    fn spawn_sender<Report: Serialize + Send + 'static>(
        &self,
        path: &'static str,
        is_urgent: fn(&Report) -> bool,
        is_repetition: impl Fn(&Report, &Report) -> bool + Send + 'static,
    ) -> Reporter<Report> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let client = self.with_timeout(ROUND_TIMEOUT);
        tokio::spawn(post_reports(client, path, receiver, is_urgent, is_repetition));
        Reporter { sender, nodes: self.nodes.clone(), is_urgent }
    }
}

/// `is_repetition` selects a report that is dropped if it was queued while its predecessor was in flight.
async fn post_reports<Report: Serialize>(
    client: ControlClient,
    path: &'static str,
    mut receiver: mpsc::UnboundedReceiver<Entry<Report>>,
    is_urgent: fn(&Report) -> bool,
    is_repetition: impl Fn(&Report, &Report) -> bool,
) {
    let mut entries = Vec::new();
    while !entries.is_empty() || receiver.recv_many(&mut entries, MAX_BATCH_LENGTH).await > 0 {
        let (mut reports, mut waiters) = (Vec::new(), Vec::new());
        let batch_length = count_fitting_entries(&entries);
        for entry in entries.drain(..batch_length) {
            match entry {
                Entry::Report(report) => reports.push(report),
                Entry::Flush(waiter) => waiters.push(waiter),
            }
        }
        if !reports.is_empty() {
            let (started_at, has_urgent_report) = (Instant::now(), reports.iter().any(is_urgent));
            let request = client.post(path).json(&reports);
            let request = request.delay_hedging(client.nodes.get_backlog(None));
            match request.read_until_served(collect_body).await {
                Ok((address, _)) if has_urgent_report => {
                    client.nodes.record_backlog(address, started_at.elapsed())
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, report_count = reports.len(), "control refused reports")
                }
            }
        }
        for waiter in waiters {
            let _ = waiter.send(());
        }
        let is_redundant = |entry: &Entry<Report>| match (reports.last(), entry) {
            (Some(previous), Entry::Report(next)) => is_repetition(previous, next),
            _ => false,
        };
        let queued_entries = std::iter::from_fn(|| receiver.try_recv().ok());
        if entries.is_empty() {
            entries.extend(queued_entries.skip_while(is_redundant).take(MAX_BATCH_LENGTH));
        }
    }
}

/// Returns how many of the first `entries` make one body, which is at least one.
fn count_fitting_entries<Report: Serialize>(entries: &[Entry<Report>]) -> usize {
    let mut byte_count = 0;
    let has_room = |entry: &&Entry<Report>| {
        if let Entry::Report(report) = entry {
            byte_count += serde_json::to_vec(report).map_or(0, |it| it.len() + 1);
        }
        byte_count <= MAX_BATCH_BYTES
    };
    entries.iter().take_while(has_room).count().max(1)
}

#[test]
fn long_reasons_leave_every_batch_below_the_limit() {
    let build_entry = |_| {
        let mut report = InstanceReport::RefusesMoves { reason: "\u{1}é".repeat(100_000) };
        report.truncate_reason();
        assert!(serde_json::to_vec(&report).unwrap().len() < MAX_BATCH_BYTES);
        Entry::Report(report)
    };
    assert_eq!(count_fitting_entries(&Vec::from_iter((0..9).map(build_entry))), 5);
}
