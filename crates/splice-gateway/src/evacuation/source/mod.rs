//! The evacuated gateway's side: answers control's calls, and runs one evacuation at a time.

mod batches;
mod blockers;
mod datagrams;
mod flows;
mod link;
mod quic;
mod router;
mod run;

use std::{
    cell::{Cell, RefCell},
    fmt, fs, io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    rc::Rc,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use splice_api::{EvacuationCall, GatewayEvacuation, GatewayEvacuationState as State};
use tokio::{sync::Mutex, task::spawn_local, time::sleep};

use super::{
    RETRY_INTERVAL, Resources,
    activity::ActivityGuard,
    flows::{report_evacuation, resume_admission},
};
use crate::Config;

/// In the data directory, while moved connections may depend on this gateway's forwarding.
const PLAN_FILE: &str = "evacuation.json";
/// A batch in progress must end first.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Evacuations {
    resources: Rc<Resources>,
    latest: RefCell<Option<GatewayEvacuation>>,
    /// A repeated call waits for the checks of the first.
    start_lock: Mutex<()>,
    cancellation: Cell<Cancellation>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Cancellation {
    /// A running evacuation that can no longer be cancelled resets a request to this.
    #[default]
    None,
    Requested,
}

#[derive(Debug)]
struct Cancelled;

impl fmt::Display for Cancelled {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("it was cancelled")
    }
}

/// What a restarted process needs to continue an evacuation.
#[derive(Clone, Serialize, Deserialize)]
struct Plan {
    target: String,
    target_address: SocketAddr,
    target_boot_id: u64,
    target_outbound_address: SocketAddr,
    source_boot_id: u64,
    /// The outbound addresses are among them.
    public_ips: Vec<IpAddr>,
}

/// Returns the boot id of a process that has crashed in an evacuation. Under a new one, this process
/// would make instances reset the moved tunnels that the target has not attached yet.
pub(crate) fn read_interrupted_boot_id(config: &Config) -> Option<u64> {
    Some(read_plan(config)?.source_boot_id)
}

fn read_plan(config: &Config) -> Option<Plan> {
    config.evacuation.as_ref()?;
    serde_json::from_slice(&fs::read(config.data_directory.join(PLAN_FILE)).ok()?).ok()
}

impl Evacuations {
    /// Continues the evacuation of a process that has crashed, or removes what is left of one.
    pub(super) async fn restore(resources: Rc<Resources>) -> Rc<Self> {
        let this = Rc::new(Self {
            resources,
            latest: RefCell::default(),
            start_lock: Mutex::default(),
            cancellation: Cell::default(),
        });
        let plan = read_plan(&this.resources.data_path.config);
        match plan.and_then(|plan| Some((this.acquire_activity(&plan).ok()?, plan))) {
            Some((guard, plan)) => this.clone().spawn_evacuation(plan, guard, true),
            // A helper that does not run has nothing to remove.
            None => _ = this.resources.helper.close_steering(&[]).await,
        }
        this
    }

    pub(super) async fn answer_call(
        self: &Rc<Self>,
        call: EvacuationCall,
    ) -> Option<GatewayEvacuation> {
        let _lock = self.start_lock.lock().await;
        if call == EvacuationCall::Cancel {
            return Some(self.cancel_evacuation().await);
        }
        if let EvacuationCall::Start { target, target_address, dry_run } = call
            && !self.is_running()
        {
            let source_boot_id = self.resources.data_path.settings.boot_id;
            let mut plan = Plan {
                target,
                target_address,
                target_boot_id: 0,
                target_outbound_address: target_address,
                source_boot_id,
                public_ips: Vec::new(),
            };
            let blockers = blockers::complete_plan(&mut plan, &self.resources).await;
            match (self.acquire_activity(&plan), blockers.is_empty()) {
                (Ok(guard), true) if !dry_run => self.clone().spawn_evacuation(plan, guard, false),
                (Ok(_), true) => return Some(self.describe_plan(&plan, State::Planned)),
                (guard, _) => {
                    let conflict = guard.err().map(|error| error.to_string());
                    let blockers = conflict.into_iter().chain(blockers).collect();
                    return Some(GatewayEvacuation {
                        blockers,
                        ..self.describe_plan(&plan, State::Refused)
                    });
                }
            }
        }
        let remaining_connection_count = self.resources.data_path.admission.count_clients() as u64;
        let mut status =
            GatewayEvacuation { remaining_connection_count, ..self.latest.borrow().clone()? };
        if status.state == State::Succeeded
            && let Err(error) = self.check_still_empty()
        {
            (status.state, status.detail) =
                (State::Failed, Some(format!("it cannot be powered off: {error:#}")));
        }
        Some(status)
    }

    /// A success means that the machine can be powered off, so it is checked at each report.
    fn check_still_empty(&self) -> Result<()> {
        if let Some(source) = self.resources.history.borrow().get_later_source() {
            bail!("it has become the target of gateway {source}");
        }
        let ips = self.resources.options.list_own_ips()?;
        ensure!(ips.is_empty(), "it has {ips:?} again");
        Ok(())
    }

    fn is_running(&self) -> bool {
        self.latest.borrow().as_ref().is_some_and(|it| it.state == State::Running)
    }

    /// Ends a running evacuation if it can, and restores the routes and outbound service.
    async fn cancel_evacuation(&self) -> GatewayEvacuation {
        let deadline = Instant::now() + CANCELLATION_TIMEOUT;
        self.cancellation.set(Cancellation::Requested);
        if self.is_running() {
            tracing::info!("cancelling the evacuation");
        }
        while self.is_running()
            && self.cancellation.get() == Cancellation::Requested
            && Instant::now() < deadline
        {
            sleep(RETRY_INTERVAL).await;
        }
        self.cancellation.set(Cancellation::None);
        let status = self.latest.borrow().clone().unwrap_or_default();
        if status.state == State::Running {
            return status;
        }
        resume_admission(&self.resources.data_path).await;
        self.resources.data_path.outbound.resume_after_evacuation();
        match self.resources.shared.iter().try_for_each(|shared| shared.set_evacuated(false)) {
            Ok(()) => GatewayEvacuation { state: State::Cancelled, detail: None, ..status },
            Err(error) => GatewayEvacuation {
                state: State::Failed,
                detail: Some(format!("{error:#}")),
                ..status
            },
        }
    }

    fn set_evacuating(&self, is_evacuating: bool) {
        let Resources { data_path, shared, .. } = &*self.resources;
        data_path.activity.is_forwarding.store(is_evacuating, Relaxed);
        data_path.activity.shared.update_values(|values| values.is_evacuating = is_evacuating);
        data_path.recorder.metrics.evacuating.set(is_evacuating.into());
        shared.iter().for_each(|shared| shared.can_accept_locally.set(true));
    }

    fn acquire_activity(&self, plan: &Plan) -> Result<ActivityGuard> {
        self.resources
            .data_path
            .activity
            .start_transfer(format!("being evacuated to {}", plan.target))
    }

    fn describe_plan(&self, plan: &Plan, state: State) -> GatewayEvacuation {
        let data_path = &self.resources.data_path;
        GatewayEvacuation {
            gateway: data_path.credentials.identity().name().unwrap_or_default().to_owned(),
            target: plan.target.clone(),
            state,
            public_ips: plan.public_ips.clone(),
            remaining_connection_count: data_path.admission.count_clients() as u64,
            ..GatewayEvacuation::default()
        }
    }

    fn spawn_evacuation(self: Rc<Self>, plan: Plan, guard: ActivityGuard, is_resumed: bool) {
        tracing::info!(plan.target, ?plan.public_ips, is_resumed, "evacuating the gateway");
        self.latest.replace(Some(self.describe_plan(&plan, State::Running)));
        self.resources.history.borrow_mut().record_own_evacuation();
        self.set_evacuating(true);
        spawn_local(async move {
            let result = async {
                self.save_plan(&plan).context("cannot write to data_directory")?;
                run::run_evacuation(&self, &plan, is_resumed).await
            };
            let (state, label, error) = match result.await {
                Ok(()) => (State::Succeeded, "succeeded", None),
                Err(error) if error.is::<Cancelled>() => {
                    (State::Cancelled, "cancelled", Some(error.to_string()))
                }
                Err(error) => (State::Failed, "failed", Some(format!("{error:#}"))),
            };
            self.resources
                .data_path
                .recorder
                .metrics
                .evacuations
                .get_or_create(&[("result", label)])
                .inc();
            // The target may have had the only other route.
            if let Some(shared) = self.resources.shared.as_ref().filter(|_| error.is_some())
                && let Err(error) = shared.set_evacuated(false)
            {
                tracing::error!(error = format!("{error:#}"), "cannot announce the routes again");
            }
            // A helper that does not run has no steering, and the file exists unless it was not written.
            let _ = self.resources.helper.close_steering(&[]).await;
            let _ = fs::remove_file(self.get_plan_file());
            if error.is_none() {
                report_evacuation(&self.resources.data_path).await;
            }
            self.set_evacuating(false);
            drop(guard);
            self.update_status(|status| {
                let connection_count = status.moved_connection_count;
                match &error {
                    None => tracing::info!(connection_count, "evacuated the gateway"),
                    Some(_) if state == State::Cancelled => {
                        tracing::info!(connection_count, "cancelled the evacuation")
                    }
                    Some(error) => {
                        tracing::error!(connection_count, error, "the evacuation has failed")
                    }
                }
                status.state = state;
                status.detail = error;
            });
        });
    }

    /// A file that a power loss has truncated counts as none.
    fn save_plan(&self, plan: &Plan) -> io::Result<()> {
        let (path, contents) = (self.get_plan_file(), serde_json::to_vec(plan)?);
        if fs::read(&path).is_ok_and(|saved| saved == contents) {
            return Ok(());
        }
        fs::write(path, contents)
    }

    fn get_plan_file(&self) -> PathBuf {
        self.resources.data_path.config.data_directory.join(PLAN_FILE)
    }

    fn update_status(&self, update: impl FnOnce(&mut GatewayEvacuation)) {
        self.latest.borrow_mut().as_mut().map(update);
    }

    /// Tells the operator what the evacuation waits for.
    fn report_wait(&self, detail: impl Into<String>) {
        self.update_status(|status| status.detail = Some(detail.into()));
    }
}
