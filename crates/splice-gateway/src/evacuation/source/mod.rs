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
    cell::RefCell,
    fs, io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    rc::Rc,
    sync::atomic::Ordering::Relaxed,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splice_api::{EvacuationCall, GatewayEvacuation, GatewayEvacuationState as State};
use tokio::{sync::Mutex, task::spawn_local};

use super::{Resources, activity::ActivityGuard};
use crate::Config;

/// In the data directory, while moved connections may depend on this gateway's forwarding.
const PLAN_FILE: &str = "evacuation.json";

pub(super) struct Evacuations {
    resources: Rc<Resources>,
    latest: RefCell<Option<GatewayEvacuation>>,
    /// A repeated call waits for the checks of the first.
    start_lock: Mutex<()>,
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
        let this =
            Rc::new(Self { resources, latest: RefCell::default(), start_lock: Mutex::default() });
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
        let is_running = self.latest.borrow().as_ref().is_some_and(|it| it.state == State::Running);
        if let EvacuationCall::Start { target, target_address, dry_run } = call
            && !is_running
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
        self.latest
            .borrow()
            .clone()
            .map(|it| GatewayEvacuation { remaining_connection_count, ..it })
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
        self.resources.data_path.activity.is_forwarding.store(true, Relaxed);
        spawn_local(async move {
            let result = async {
                self.save_plan(&plan).context("cannot write to data_directory")?;
                run::run_evacuation(&self, &plan, is_resumed).await
            };
            let error = result.await.err().map(|error| format!("{error:#}"));
            // A helper that does not run has no steering, and the file exists unless it was not written.
            let _ = self.resources.helper.close_steering(&[]).await;
            let _ = fs::remove_file(self.get_plan_file());
            self.resources.data_path.activity.is_forwarding.store(false, Relaxed);
            drop(guard);
            self.update_status(|status| {
                let connection_count = status.moved_connection_count;
                match &error {
                    None => tracing::info!(connection_count, "evacuated the gateway"),
                    Some(error) => {
                        tracing::error!(connection_count, error, "the evacuation has failed")
                    }
                }
                status.state = if error.is_some() { State::Failed } else { State::Succeeded };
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
