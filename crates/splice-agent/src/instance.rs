//! The life of one instance: addresses, launch, stop and the exit report.
//!
//! Control takes `AgentReport::Exited` as proof of fencing, and reuses the addresses. So it is sent
//! only after the whole process group is killed and the addresses are removed.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::try_join;
use splice_api::{
    AddressState, AgentInstance, AgentReport, AssignedAddress, Directive, ExitCause,
    FINISH_FILE_PATH, OUTPUT_SEPARATOR, UNKNOWN_EXIT_REASON, strip_process_output,
};
use splice_proto::id::{Epoch, InstanceId};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use tracing::Instrument;

use crate::{
    descendants::{ExitedInstance, kill_descendants},
    host::Host,
    logs::{InstanceLog, OutputRelay},
    process::Process,
    programs::{Program, SelectedProgram},
    wrapped_programs::wait_for_program_exit,
};

/// How long a source's exit report waits for its target's activation, without which its files stay.
const FILE_VERDICT_TIMEOUT: Duration = Duration::from_secs(5);

/// The state in which a supervisor finds its instance.
pub(crate) enum Origin {
    New,
    Adopted(Process),
    /// An earlier run of the agent may have started it, and no process is left.
    Exited,
}

/// Supervises an instance until it has exited and the sender of `assignment` is dropped.
pub(crate) async fn supervise_instance(
    host: Arc<Host>,
    assignment: watch::Receiver<AgentInstance>,
    origin: Origin,
) {
    let initial = assignment.borrow().clone();
    let instance_id = initial.instance_id;
    let span = tracing::info_span!("instance", service = initial.service_name, %instance_id);
    let log = host.logs.get_log(&initial);
    let supervisor = Supervisor { host, instance_id, assignment, log, addresses: BTreeMap::new() };
    supervisor.run(origin).instrument(span).await;
}

struct Supervisor {
    host: Arc<Host>,
    instance_id: InstanceId,
    assignment: watch::Receiver<AgentInstance>,
    log: InstanceLog,
    /// Each address in the view, with the last state that was acted on.
    addresses: BTreeMap<Epoch, AssignedAddress>,
}

impl Supervisor {
    async fn run(mut self, origin: Origin) {
        let (cause, reason) = match origin {
            Origin::Exited => (ExitCause::Killed, splice_api::UNOBSERVED_EXIT_REASON.into()),
            Origin::Adopted(process) => {
                tracing::info!(pid = process.record().pid, "adopted the instance");
                let relay = OutputRelay::adopt(self.instance_id, self.log.clone());
                self.supervise_process(process, relay).await
            }
            Origin::New => match self.start_process().await {
                Ok(Some((process, relay))) => self.supervise_process(process, Some(relay)).await,
                Ok(None) => (ExitCause::Exited, "stopped before it started".into()),
                Err(error) => {
                    self.host.metrics.launch_failures.inc();
                    (ExitCause::Exited, format!("{error:#}"))
                }
            },
        };
        self.host.final_saves.end_save(self.instance_id);
        tracing::info!(reason = strip_process_output(&reason), "the instance ended");
        self.host.addresses.remove_all_addresses(self.instance_id).await;
        if self.has_service_finished() {
            self.host.reporter.send_report(AgentReport::Finished { instance_id: self.instance_id });
        }
        let Self { host, instance_id, mut assignment, log, .. } = self;
        let directories = &host.working_directories;
        let verdict = assignment.wait_for(|it| !directories.is_verdict_pending(it));
        drop(timeout(FILE_VERDICT_TIMEOUT, verdict).await);
        let latest = assignment.borrow().clone();
        directories.report_exit(&latest);
        host.reporter.send_report(AgentReport::Exited { instance_id, reason, cause: Some(cause) });

        // Until the exit is committed, the directory keeps a restarted agent from a second launch.
        while assignment.changed().await.is_ok() {}
        spawn_blocking(move || {
            host.working_directories.finish_instance(&latest);
            host.directory.remove_instance(instance_id);
            host.logs.retire_log(log);
        });
    }

    /// The instance may have crashed before control took its own report of the finish.
    fn has_service_finished(&self) -> bool {
        self.host.directory.instance_path(self.instance_id).join(FINISH_FILE_PATH).exists()
    }

    /// Returns `None` if the instance is told to stop first.
    async fn start_process(&mut self) -> Result<Option<(Process, OutputRelay)>> {
        let started_at = Instant::now();
        let stop =
            wait_for_directive(self.assignment.clone(), |directive| directive != Directive::Run);
        let launch_request = async {
            let launch_file = self.host.launcher.fetch_launch_file(self.instance_id).await?;
            self.host.final_saves.wait_for_saves(launch_file.launch.service_id).await;
            anyhow::Ok(launch_file)
        };
        let (launch_file, program) = tokio::select! {
            biased;
            () = stop => return Ok(None),
            result = try_join(launch_request, self.wait_for_program_approval()) => result?,
        };
        self.reconcile_addresses().await?;
        let (mut assignment, config) = (self.assignment.borrow().clone(), self.host.get_config());
        // A sidecar gives its child the same time to exit as the agent gives the sidecar.
        assignment.environment.extend([
            ("SPLICE_STOP_TIMEOUT_MS".into(), config.stop_timeout_ms.to_string()),
            ("SPLICE_RETIRE_TIMEOUT_MS".into(), config.retire_timeout_ms.to_string()),
        ]);
        let directories = &self.host.working_directories;
        let directory = directories.prepare_launch(&assignment, &launch_file.launch).await?;
        let log = self.log.clone();
        let kept = match &program {
            Some(SelectedProgram::Kept(kept)) => Some(kept.clone()),
            _ => None,
        };
        let (process, relay) =
            self.host.launcher.start_process(assignment, launch_file, log, directory, kept).await?;
        if let Some(program) = program {
            let (host, assignment) = (self.host.clone(), self.assignment.borrow().clone());
            spawn_blocking(move || host.keep_program(&assignment, &program));
        }
        crate::inventory::save_assignment(&self.host.directory, self.assignment.borrow().clone());
        self.host.metrics.launch_duration_seconds.observe(started_at.elapsed().as_secs_f64());
        tracing::info!(pid = process.record().pid, "started the instance");
        Ok(Some((process, relay)))
    }

    /// Returns at once if the program files are those that control expects.
    async fn wait_for_program_approval(&self) -> Result<Option<SelectedProgram>> {
        let (host, assignment) = (self.host.clone(), self.assignment.borrow().clone());
        let Some(expected_digest) = assignment.program_digest else { return Ok(None) };
        let program = spawn_blocking(move || host.select_program(&assignment)).await??;
        if let SelectedProgram::Installed(Program { digest: program_digest, .. }) = program
            && program_digest != expected_digest
        {
            let instance_id = self.instance_id;
            self.host
                .reporter
                .send_report(AgentReport::ProgramDiffers { instance_id, program_digest });
            let is_approved = |it: &AgentInstance| {
                it.program_digest == Some(program_digest) && it.directive == Directive::Run
            };
            self.assignment.clone().wait_for(is_approved).await?;
        }
        Ok(Some(program))
    }

    /// Follows the assignment until `process` exits, and returns the cause and the reason.
    async fn supervise_process(
        &mut self,
        mut process: Process,
        relay: Option<OutputRelay>,
    ) -> (ExitCause, String) {
        let (host, log, assignment) =
            (self.host.clone(), self.log.clone(), self.assignment.clone());
        host.metrics.instances.inc();
        tokio::select! {
            () = self.follow_addresses_until_exit(&process) => {}
            () = enforce_directive(&host, assignment.clone(), &process) => {}
            () = end_wrapper(&host, assignment, &process) => {}
            () = log.rotate_periodically(|| host.get_config().log_limit_bytes) => {}
        }
        let status = process.reap_group().await;
        host.metrics.instances.dec();
        let cause = status.map_or(ExitCause::Killed, ExitCause::from_status);
        let reason = status.map_or(UNKNOWN_EXIT_REASON.into(), |status| {
            format!("the process ended with {status}")
        });
        let directory = host.directory.instance_path(self.instance_id);
        let exited = ExitedInstance { directory, leader: process.record().clone() };
        let directive = self.assignment.borrow().directive;
        // No later generation waits for the fence of these, so their scan can be shared.
        if directive == Directive::Retire || self.has_service_finished() {
            host.record_retirement(exited);
            return (cause, reason);
        }
        drop(spawn_blocking(|| kill_descendants(&[exited])).await);
        if directive != Directive::Run {
            return (cause, reason);
        }
        host.metrics.unexpected_exits.inc();
        if let Some(relay) = relay {
            relay.wait_for_exit().await;
        }
        match log.read_tail(&self.assignment.borrow().environment) {
            Ok(output) if !output.is_empty() => {
                (cause, format!("{reason}{OUTPUT_SEPARATOR}{output}"))
            }
            _ => (cause, reason),
        }
    }

    async fn follow_addresses_until_exit(&mut self, process: &Process) {
        let mut exit = std::pin::pin!(process.wait_for_exit());
        loop {
            if let Err(error) = self.reconcile_addresses().await {
                tracing::warn!("{error:#}");
            }
            tokio::select! {
                () = &mut exit => return,
                Ok(()) = self.assignment.changed() => {}
            }
        }
    }

    /// Acts on each address whose state changed. Returns the last error.
    async fn reconcile_addresses(&mut self) -> Result<()> {
        let expected = self.assignment.borrow_and_update().addresses.clone();
        let expected_by_epoch = expected.iter().map(|assigned| (assigned.epoch, *assigned));
        let mut previous = std::mem::replace(&mut self.addresses, expected_by_epoch.collect());
        let mut changed = expected;
        changed.retain(|assigned| previous.remove(&assigned.epoch) != Some(*assigned));
        for unlisted in previous.into_values() {
            self.host.addresses.remove_address(self.instance_id, unlisted.address).await;
        }
        let mut result = Ok(());
        for assigned in changed {
            result = self.apply_address_state(assigned).await.and(result);
        }
        result
    }

    async fn apply_address_state(&self, assigned: AssignedAddress) -> Result<()> {
        let (instance_id, AssignedAddress { epoch, address, state }) = (self.instance_id, assigned);
        let addresses = &self.host.addresses;
        let report = match state {
            AddressState::Assigned => return addresses.add_address(instance_id, address).await,
            AddressState::Adding => match addresses.add_address(instance_id, address).await {
                Ok(()) => AgentReport::AddressAdded { instance_id, epoch },
                Err(error) => {
                    AgentReport::AddressFailed { instance_id, epoch, reason: format!("{error:#}") }
                }
            },
            AddressState::Removing => {
                addresses.remove_address(instance_id, address).await;
                AgentReport::AddressRemoved { instance_id, epoch }
            }
        };
        self.host.reporter.send_report(report);
        Ok(())
    }
}

/// Signals the process when its directive calls for that. It never returns.
async fn enforce_directive(
    host: &Host,
    assignment: watch::Receiver<AgentInstance>,
    process: &Process,
) {
    wait_for_directive(assignment.clone(), |directive| directive != Directive::Run).await;
    let AgentInstance { instance_id, service_id, .. } = *assignment.borrow();
    let directory = host.directory.instance_path(instance_id);
    let save_timeout = host.final_saves.begin_save(instance_id, service_id, &directory);
    let retire_timeout = async {
        loop {
            sleep(Duration::from_millis(host.get_config().retire_timeout_ms)).await;
            if !assignment.borrow().is_redirect_extended {
                break;
            }
        }
    };
    tokio::select! {
        () = wait_for_directive(assignment.clone(), |directive| directive == Directive::Stop) => {}
        () = host.redirects.wait_for_end() => {}
        () = retire_timeout => {
            tracing::warn!("the retired instance did not exit within retire_timeout_ms");
        }
    }
    process.terminate_group();
    sleep(save_timeout + Duration::from_millis(host.get_config().stop_timeout_ms)).await;
    process.kill_group();
    pending().await
}

/// Kills a wrapper that outlives its program, unless the instance is being stopped. It never returns.
async fn end_wrapper(host: &Host, assignment: watch::Receiver<AgentInstance>, process: &Process) {
    let directory = host.directory.instance_path(assignment.borrow().instance_id);
    wait_for_program_exit(&directory, process.record().pid).await;
    sleep(Duration::from_millis(host.get_config().stop_timeout_ms)).await;
    if assignment.borrow().directive == Directive::Run {
        tracing::warn!("killing the instance's wrapper, whose program has exited");
        process.kill_group();
    }
    pending().await
}

/// Waits until `predicate` accepts the directive, or the instance has left the view.
async fn wait_for_directive(
    mut assignment: watch::Receiver<AgentInstance>,
    predicate: fn(Directive) -> bool,
) {
    let _ = assignment.wait_for(|assignment| predicate(assignment.directive)).await;
}
