//! The changes of flows that control has not committed yet, and the reports that carry them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use splice_api::{
    FLOW_RENEWAL_INTERVAL, FlowAccount, FlowBinding, FlowStatus, MAX_FLOW_REPORT_LEN,
};
use splice_proto::id::{Incarnation, MapVersion};

use super::{FlowRecords, evacuation::Exemption};

/// For each queue: the changes that may wait, and those in one report. Anyone can cause those of
/// unconfirmed flows, so they get few. A renewal replaces a change that was dropped.
const QUEUE_LIMITS: [(usize, usize); 2] = [(1024, 128), (200_000, MAX_FLOW_REPORT_LEN / 2)];

/// Outlives the process, and tells the next one which ports had flows that the map lacks.
pub trait PortMarks: Send {
    /// Takes effect before it returns.
    fn set_mark(&mut self, port: u16, is_marked: bool);
    /// Returns the ports that the last process has left marked, if it had set this owner.
    fn read_marks(&self, incarnation: Incarnation, record_epoch: MapVersion) -> Option<Vec<u16>>;
    /// Marks exactly `ports`, and then records whose marks they are.
    fn set_owner(&mut self, incarnation: Incarnation, epoch: MapVersion, ports: &BTreeSet<u16>);
}

/// A report that control has not committed yet.
#[derive(Clone)]
pub struct PendingReport {
    pub flows: Vec<(FlowBinding, FlowStatus)>,
    pub account: Option<FlowAccount>,
    incarnation: Incarnation,
    /// The sequence numbers of the last changes in `flows`.
    sequence_numbers: [u64; 2],
}

#[derive(Default)]
pub(super) struct Reports {
    /// The changes of unconfirmed flows, and of all others.
    queues: [VecDeque<(FlowBinding, FlowStatus)>; 2],
    /// The number of changes that each queue has ever had.
    sequence_numbers: [u64; 2],
    /// The ports at which the map may lack a flow.
    ports: BTreeMap<u16, PortState>,
    marks: Option<Box<dyn PortMarks>>,
    /// `None` until the first report. After a crash that left no marks, it is an idle timeout later.
    complete_time: Option<Instant>,
    /// The incarnation and record epoch of the last committed account.
    announced_owner: Option<(Incarnation, MapVersion)>,
    /// The same in `marks`.
    marked_owner: Option<(Incarnation, MapVersion)>,
    pending: Option<PendingReport>,
    pub exemption: Exemption,
    /// After an upgrade, the predecessor's [`FlowRecords::list_incomplete_ports`].
    inherited_incomplete_ports: Option<BTreeSet<u16>>,
}

#[derive(Default)]
struct PortState {
    /// Those of its last changes.
    sequence_numbers: [u64; 2],
    /// For each queue, whether it has dropped a change since the last report.
    has_new_drop: [bool; 2],
    /// Until then, a flow whose change was dropped may not have been renewed.
    renewal_time: Option<Instant>,
    /// Until then, a client that is no longer queued or was never known may not have been heard.
    complete_time: Option<Instant>,
}

impl Reports {
    pub fn get_announced_incarnation(&self) -> Option<Incarnation> {
        self.announced_owner.map(|(incarnation, _)| incarnation)
    }

    fn is_complete(&self, port: u16, now: Instant) -> bool {
        let port_time = self.ports.get(&port).and_then(|it| it.complete_time);
        self.complete_time.max(port_time) <= Some(now)
    }

    /// Returns whether the queues and the map together have every flow.
    fn has_all_flows(&self, now: Instant) -> bool {
        self.complete_time <= Some(now)
            && self.ports.values().all(|it| it.renewal_time.max(it.complete_time) <= Some(now))
    }

    fn mark_port(&mut self, port: u16) -> &mut PortState {
        self.ports.entry(port).or_insert_with(|| {
            self.marks.iter_mut().for_each(|marks| marks.set_mark(port, true));
            PortState::default()
        })
    }

    /// Clears the marks of the ports whose flows the map has, now that it has `report`.
    fn update_marks(&mut self, report: &PendingReport, now: Instant) {
        // The marks of an earlier process must stay until they have been read.
        let Some(account) = &report.account else { return };
        let is_recorded = |_: &u16, it: &mut PortState| {
            is_reached(it.sequence_numbers, report.sequence_numbers)
                && !it.has_new_drop.contains(&true)
                && it.renewal_time.max(it.complete_time) <= Some(now)
        };
        for (port, _) in self.ports.extract_if(.., is_recorded) {
            self.marks.iter_mut().for_each(|marks| marks.set_mark(port, false));
        }
        let owner = (report.incarnation, account.record_epoch);
        self.announced_owner = Some(owner);
        // Marks with another owner make the next process assume that every port had one.
        if let Some(marks) = self.marks.as_mut().filter(|_| self.complete_time <= Some(now))
            && self.marked_owner.replace(owner) != Some(owner)
        {
            marks.set_owner(owner.0, owner.1, &self.ports.keys().copied().collect());
        }
    }

    /// Takes over what the process with the `previous` incarnation had not reported.
    fn inherit_marks(
        &mut self,
        previous: Option<Incarnation>,
        record_epoch: MapVersion,
        complete_time: Instant,
        now: Instant,
    ) {
        let read_marks = |it| self.marks.as_ref()?.read_marks(it, record_epoch);
        let ports = previous.map_or(Some(Vec::new()), read_marks);
        self.complete_time = Some(if ports.is_some() { now } else { complete_time });
        let incomplete_ports = self.inherited_incomplete_ports.take();
        for port in ports.unwrap_or_default() {
            // An upgrade has imported the flows of every other port, and they have marked it again.
            if incomplete_ports.as_ref().is_none_or(|it| it.contains(&port)) {
                self.mark_port(port).complete_time = Some(complete_time);
            }
        }
    }
}

impl FlowRecords {
    /// Call it before the first map is applied.
    pub fn set_gateway(&self, name: String, marks: Option<Box<dyn PortMarks>>) {
        self.owner_changes.write().gateway_name = name;
        self.reports.lock().marks = marks;
    }

    /// Returns the ports with unreported clients that a successor may not find in the flow tables,
    /// or `None` if this process has yet to read the marks of its own predecessor.
    pub fn list_incomplete_ports(&self) -> Option<BTreeSet<u16>> {
        let reports = self.reports.lock();
        reports.complete_time?;
        let ports = reports.ports.iter().filter(|(_, it)| {
            it.has_new_drop.contains(&true) || it.renewal_time.max(it.complete_time).is_some()
        });
        // A summary has only the fingerprint of an ended flow.
        let ended_ports = (reports.queues.iter().flatten())
            .chain(reports.pending.iter().flat_map(|it| &it.flows))
            .filter(|(_, status)| *status == FlowStatus::Ended)
            .map(|(binding, _)| binding.public_address.port());
        Some(ports.map(|(&port, _)| port).chain(ended_ports).collect())
    }

    /// Takes a predecessor's [`Self::list_incomplete_ports`]. Call it before the first map is applied.
    pub fn inherit_incomplete_ports(&self, ports: Option<BTreeSet<u16>>) {
        self.reports.lock().inherited_incomplete_ports = ports;
    }

    /// Returns the report to send, which is the same until [`Self::confirm_report`]. All workers have applied
    /// `applied_version`. If `is_stopping`, they have ended, and the last report is final.
    pub fn build_report(
        &self,
        incarnation: Incarnation,
        applied_version: MapVersion,
        idle_timeout: Duration,
        is_stopping: bool,
        now: Instant,
    ) -> Option<PendingReport> {
        self.advance_time(idle_timeout, now);
        let (mut changes, mut reports) = (self.owner_changes.write(), self.reports.lock());
        // A control that takes no accounts exempts no gateway.
        if changes.record_epoch.is_none()
            || matches!(reports.exemption, Exemption::Revoked(it) if it <= applied_version)
        {
            reports.exemption = Exemption::None;
        }
        if let Some(pending) = &mut reports.pending {
            pending.incarnation = incarnation;
            return Some(pending.clone());
        }
        let (mut flows, end_numbers) = (BTreeMap::new(), reports.sequence_numbers);
        for (queue, (_, max_count)) in reports.queues.iter_mut().zip(QUEUE_LIMITS) {
            flows.extend(queue.drain(..max_count.min(queue.len())));
        }
        let sequence_numbers = [0, 1].map(|it| end_numbers[it] - reports.queues[it].len() as u64);
        // The workers report all flows again when they apply a new epoch.
        let record_epoch = changes.record_epoch.filter(|&epoch| epoch <= applied_version);
        let account = record_epoch.map(|record_epoch| {
            let entries = changes.entries.values_mut();
            let owner_changes = entries
                .filter(|it| !it.is_accounted && it.change.version <= applied_version)
                .filter(|it| !it.is_incomplete)
                .filter_map(|it| {
                    let is_sent =
                        is_reached(*it.barrier.get_or_insert(end_numbers), sequence_numbers);
                    is_sent.then_some((it.change.address, it.change.version))
                });
            let is_recorded = || sequence_numbers == end_numbers && reports.has_all_flows(now);
            let is_final = is_stopping && is_recorded();
            let is_evacuated =
                matches!(reports.exemption, Exemption::Requested | Exemption::Committed)
                    && is_recorded();
            let owner_changes = owner_changes.take(MAX_FLOW_REPORT_LEN).collect();
            FlowAccount { record_epoch, owner_changes, is_final, is_evacuated }
        });
        let has_news = account.as_ref().is_some_and(|it| {
            it.is_final
                || it.is_evacuated && reports.exemption == Exemption::Requested
                || reports.exemption == Exemption::Revoking
                || !it.owner_changes.is_empty()
                || reports.announced_owner != Some((incarnation, it.record_epoch))
        });
        let report =
            PendingReport { flows: Vec::from_iter(flows), account, incarnation, sequence_numbers };
        if has_news || !report.flows.is_empty() {
            return Some(reports.pending.insert(report).clone());
        }
        reports.update_marks(&report, now);
        None
    }

    /// Call it periodically, also while control is unreachable.
    pub fn advance_time(&self, idle_timeout: Duration, now: Instant) {
        let (mut changes, mut reports) = (self.owner_changes.write(), self.reports.lock());
        changes.start_quarantines(idle_timeout, now);
        if let Some(record_epoch) = changes.record_epoch
            && reports.complete_time.is_none()
        {
            let previous = changes.running_incarnation;
            reports.inherit_marks(previous, record_epoch, now + idle_timeout, now);
        }
        for port in reports.ports.values_mut() {
            let has_drop = std::mem::take(&mut port.has_new_drop);
            if has_drop.contains(&true) {
                port.renewal_time = Some(now + FLOW_RENEWAL_INTERVAL + idle_timeout);
            }
            if has_drop[1] {
                port.complete_time = Some(now + idle_timeout);
            }
        }
        for (address, entry) in &mut changes.entries {
            entry.is_incomplete = !reports.is_complete(address.port(), now);
            // The account must follow the records of the senders in the quarantine.
            entry.barrier.take_if(|_| entry.is_incomplete);
        }
    }

    /// Records that control has committed the last result of [`Self::build_report`] in `version`.
    pub fn confirm_report(&self, version: MapVersion, now: Instant) {
        let (mut changes, mut reports) = (self.owner_changes.write(), self.reports.lock());
        let Some(report) = reports.pending.take() else { return };
        if let Some(account) = &report.account {
            reports.exemption.confirm_account(account.is_evacuated, version);
        }
        let account =
            report.account.iter().filter(|it| Some(it.record_epoch) == changes.record_epoch);
        for (address, version) in Vec::from_iter(account.flat_map(|it| it.owner_changes.clone())) {
            let entry = changes.entries.get_mut(&address).filter(|it| it.change.version == version);
            entry.into_iter().for_each(|it| it.is_accounted = true);
        }
        reports.update_marks(&report, now);
    }

    /// Returns whether [`Self::request_exemption`] only waits for commits.
    pub fn is_exemption_pending(&self, now: Instant) -> bool {
        let reports = self.reports.lock();
        reports.exemption == Exemption::Requested && reports.has_all_flows(now)
    }

    /// Returns whether a change of a flow at `port` may have been dropped, and not renewed since.
    pub(crate) fn has_dropped_change(&self, port: u16) -> bool {
        let reports = self.reports.lock();
        let state = reports.ports.get(&port);
        state.is_some_and(|it| it.renewal_time.is_some() || it.has_new_drop.contains(&true))
    }

    /// Call it before the flow's first datagram is relayed.
    pub(crate) fn queue_change(&self, binding: FlowBinding, status: FlowStatus, is_trusted: bool) {
        let (index, mut reports) = (usize::from(is_trusted), self.reports.lock());
        if reports.queues[index].len() >= QUEUE_LIMITS[index].0
            && let Some((dropped, dropped_status)) = reports.queues[index].pop_front()
            && dropped_status != FlowStatus::Removed
        {
            reports.mark_port(dropped.public_address.port()).has_new_drop[index] = true;
        }
        reports.queues[index].push_back((binding, status));
        reports.sequence_numbers[index] += 1;
        let (port, number) = (binding.public_address.port(), reports.sequence_numbers[index]);
        // An earlier change of such a flow has marked the port.
        if !matches!(status, FlowStatus::Open | FlowStatus::Removed) {
            reports.mark_port(port).sequence_numbers[index] = number;
        }
    }

    /// Marks `port` until control has committed all changes that are queued.
    pub(crate) fn mark_unreported_port(&self, port: u16) {
        let mut reports = self.reports.lock();
        let sequence_numbers = reports.sequence_numbers;
        reports.mark_port(port).sequence_numbers = sequence_numbers;
    }
}

fn is_reached(required: [u64; 2], actual: [u64; 2]) -> bool {
    required[0] <= actual[0] && required[1] <= actual[1]
}

#[cfg(test)]
mod tests {
    use splice_proto::id::ServiceId;

    use super::*;

    struct InheritedMarks(Vec<u16>);

    impl PortMarks for InheritedMarks {
        fn set_mark(&mut self, _: u16, _: bool) {}
        fn read_marks(&self, _: Incarnation, _: MapVersion) -> Option<Vec<u16>> {
            Some(self.0.clone())
        }
        fn set_owner(&mut self, _: Incarnation, _: MapVersion, _: &BTreeSet<u16>) {}
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any start time will do")]
    fn upgrade_quarantines_only_ports_whose_clients_the_flow_tables_may_lack() {
        let now = Instant::now();
        let start_process = |marked_ports, incomplete_ports| {
            let records = FlowRecords::default();
            records.set_gateway("gateway".into(), Some(Box::new(InheritedMarks(marked_ports))));
            records.inherit_incomplete_ports(incomplete_ports);
            assert_eq!(records.list_incomplete_ports(), None);
            let (previous, complete_time) = (Some(Incarnation(1)), now + Duration::from_secs(60));
            records.reports.lock().inherit_marks(previous, MapVersion(0), complete_time, now);
            records
        };
        // A crash has left a mark on port 1.
        let predecessor = start_process(vec![1], None);
        for (port, status) in [(2, FlowStatus::Ended), (3, FlowStatus::Unconfirmed)] {
            let [client_address, public_address] = [([192, 0, 2, 1], port).into(); 2];
            let binding = FlowBinding { client_address, public_address, service_id: ServiceId(1) };
            predecessor.queue_change(binding, status, true);
        }
        let successor = start_process(vec![1, 2, 3], predecessor.list_incomplete_ports());
        let reports = successor.reports.lock();
        assert_eq!([1, 2, 3].map(|port| reports.is_complete(port, now)), [false, false, true]);
    }
}
