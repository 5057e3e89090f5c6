//! A simulated instance. It has the SDK's client and reports, fixed delays, and no state.

use std::time::Duration;

use splice_api::{
    HEARTBEAT_INTERVAL, InstanceHeartbeat, InstanceReport, InstanceView, Launch, path,
};
use splice_client::{ControlClient, Reporter};
use splice_proto::{
    id::{Epoch, MapVersion},
    route::Placement,
};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{
    plan::{Event, get_placement_zone},
    worker::{Worker, get_view},
};

const SYNC_DELAY: Duration = Duration::from_millis(50);
const HANDOVER_DELAY: Duration = Duration::from_millis(100);
/// These three are the SDK's.
const DETECTION_DELAY: Duration = Duration::from_millis(250);
const ANSWER_DELAY: Duration = Duration::from_millis(75);
const LOSS_REPORT_INTERVAL: Duration = Duration::from_secs(1);

struct Instance {
    worker: Worker,
    launch: Launch,
    reporter: Reporter<InstanceReport>,
    is_active: bool,
    has_reported_support: bool,
    roster_version: MapVersion,
    synced_epoch: Option<Epoch>,
    granted_epoch: Option<Epoch>,
    view: Option<InstanceView>,
}

/// Never returns.
pub async fn run_instance(worker: Worker, client: ControlClient, launch: Launch) {
    let mut lost_zone = worker.lost_zone.clone();
    let mut instance = Instance {
        worker,
        reporter: client.spawn_instance_reporter(),
        is_active: !launch.is_move_target,
        has_reported_support: false,
        roster_version: launch.roster.version,
        synced_epoch: None,
        granted_epoch: None,
        view: None,
        launch,
    };
    instance.reporter.send_report(InstanceReport::Ready { pid: 1 });
    let mut events = client.watch::<InstanceView>(path::INSTANCE_WATCH);
    let (mut report_time, mut heartbeats) = (None, None);
    loop {
        report_time = (instance.build_loss_report())
            .map(|_| report_time.unwrap_or_else(|| Instant::now() + DETECTION_DELAY));
        tokio::select! {
            event = events.next_event() => {
                let Some(view) = event.ok().and_then(get_view) else { continue };
                let spawn = || AbortOnDropHandle::new(tokio::spawn(send_heartbeats(client.clone())));
                heartbeats = view.should_send_heartbeats.then(|| heartbeats.take().unwrap_or_else(spawn));
                instance.handle_view(view);
            }
            Ok(()) = lost_zone.changed() => {}
            () = async { sleep_until(report_time.expect("the branch is enabled")).await }, if report_time.is_some() => {
                instance.build_loss_report().into_iter().for_each(|it| instance.reporter.send_report(it));
                report_time = Some(Instant::now() + LOSS_REPORT_INTERVAL);
            }
        }
    }
}

async fn send_heartbeats(client: ControlClient) {
    let client = client.with_heartbeat_retries().with_timeout(2 * HEARTBEAT_INTERVAL);
    let heartbeat = InstanceHeartbeat { unresponsive_ms: Some(0), ..Default::default() };
    let request = client.post(path::INSTANCE_HEARTBEAT).json(&heartbeat);
    loop {
        let _ = tokio::join!(request.send_for_bytes(), sleep(HEARTBEAT_INTERVAL));
    }
}

impl Instance {
    fn handle_view(&mut self, view: InstanceView) {
        let previous = self.view.take();
        if view.should_report_replica_support
            && !std::mem::replace(&mut self.has_reported_support, true)
        {
            self.reporter.send_report(InstanceReport::MoveProtection { can_checkpoint: true });
            self.reporter.send_report(InstanceReport::ReplicaSupport { refusal: None });
        }
        if view.roster.version > self.roster_version {
            self.roster_version = view.roster.version;
            self.reporter
                .send_report(InstanceReport::RosterApplied { version: view.roster.version });
        }
        if let Some(query) = view.replica_query
            && previous.as_ref().is_none_or(|it| it.replica_query != Some(query))
        {
            self.reporter.send_report(InstanceReport::ReplicaQueryAcknowledged { query });
            self.send_report_after(ANSWER_DELAY, InstanceReport::ReplicaQueryAnswered { query });
        }
        if view.should_send_heartbeats && view.replica.is_some_and(|it| self.is_own(it)) {
            self.worker.send_event(Event::MarkedSilent { host: self.launch.host.clone() });
        }
        if let Some(holder) = get_holder(&view).filter(|&it| self.is_own(it)) {
            self.act_as_holder(holder, &view, previous.as_ref().and_then(get_holder));
        }
        self.view = Some(view);
    }

    fn act_as_holder(&mut self, holder: Placement, view: &InstanceView, source: Option<Placement>) {
        if !std::mem::replace(&mut self.is_active, true) {
            self.reporter.send_report(InstanceReport::Active { epoch: holder.epoch });
            self.worker.send_event(match source.filter(|_| self.launch.is_replica) {
                Some(source) => Event::Promoted {
                    service_id: self.launch.service_id,
                    source_zone: get_placement_zone(source),
                },
                None => Event::Moved,
            });
        }
        if let Some(Placement { epoch, .. }) = view.replica.filter(|&it| !self.worker.is_lost(it))
            && self.synced_epoch.replace(epoch) != Some(epoch)
        {
            self.send_report_after(SYNC_DELAY, InstanceReport::ReplicaInSync { epoch });
        }
        let Some(grant) = view.route.as_ref().and_then(|route| route.pending) else { return };
        let epoch = grant.target.epoch;
        if self.granted_epoch.replace(epoch) == Some(epoch) {
            return;
        }
        let is_lost = |placement| self.worker.is_lost(placement);
        if grant.cancel_requested || is_lost(grant.target) || view.next_replica.is_some_and(is_lost)
        {
            let report = InstanceReport::Aborted {
                epoch,
                reason: "the move is cancelled, or an instance does not answer".into(),
                is_retryable: true,
                is_service_fault: false,
                stall_us: None,
                details: Default::default(),
            };
            return self.send_report_after(HANDOVER_DELAY, report);
        }
        let report = InstanceReport::Released { epoch, statistics: Default::default() };
        self.send_report_after(HANDOVER_DELAY, report);
        if self.is_own(grant.target) {
            self.send_report_after(
                2 * HANDOVER_DELAY,
                InstanceReport::Unbound { epoch: holder.epoch },
            );
        }
    }

    /// Returns the report of a holder or replica whose peer is in the lost zone.
    fn build_loss_report(&self) -> Option<InstanceReport> {
        let view = self.view.as_ref()?;
        let (holder, replica) = (get_holder(view)?, view.replica?);
        let epoch = replica.epoch;
        if self.is_own(holder) && self.worker.is_lost(replica) {
            return Some(InstanceReport::ReplicaLost { epoch, reason: "it is silent".into() });
        }
        (self.is_own(replica) && self.worker.is_lost(holder))
            .then_some(InstanceReport::HolderLost { epoch })
    }

    fn is_own(&self, placement: Placement) -> bool {
        placement.instance_id == self.launch.placement.instance_id
    }

    fn send_report_after(&self, delay: Duration, report: InstanceReport) {
        let reporter = self.reporter.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            reporter.send_report(report);
        });
    }
}

fn get_holder(view: &InstanceView) -> Option<Placement> {
    view.route.as_ref()?.holder
}
