//! What the supervisors of all instances share, and its continual reconciliation.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use splice_api::{AgentOrigin, AgentReport};
use splice_client::Reporter;
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    Config,
    addresses::AddressManager,
    descendants::{ExitedInstance, kill_descendants},
    directory::DataDirectory,
    final_saves::FinalSaves,
    launcher::Launcher,
    logs::Logs,
    metrics::Metrics,
    programs::{ProgramDigests, ProgramStore},
    redirects::Redirects,
    working_directories::WorkingDirectories,
};

const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Host {
    pub config: watch::Sender<Config>,
    pub origin: AgentOrigin,
    pub directory: DataDirectory,
    pub working_directories: Arc<WorkingDirectories>,
    pub addresses: Arc<AddressManager>,
    pub final_saves: FinalSaves,
    pub launcher: Launcher,
    pub programs: ProgramDigests,
    pub program_store: ProgramStore,
    pub redirects: Redirects,
    pub logs: Logs,
    pub metrics: Metrics,
    pub reporter: Arc<Reporter<AgentReport>>,
    /// Sources of completed moves, and instances of finished services. One scan serves all.
    pub retired_instances: Mutex<Vec<ExitedInstance>>,
}

impl Host {
    pub fn get_config(&self) -> Config {
        self.config.borrow().clone()
    }

    /// Repairs addresses and directories, and kills stray processes. It never returns.
    pub async fn reconcile_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RECONCILIATION_INTERVAL).await;
            self.metrics.missing_addresses.set(self.addresses.restore_addresses().await as i64);
            let host = self.clone();
            let _ = spawn_blocking(move || host.reconcile_files_and_processes()).await;
        }
    }

    /// Returns what the last reconciliation could not repair.
    pub fn describe_fault(&self) -> Option<String> {
        match (self.metrics.missing_addresses.get(), self.metrics.data_directory_failed.get()) {
            (0, 0) => None,
            (0, _) => Some("data_directory is not writable".into()),
            (count, _) => Some(format!("{count} private addresses are missing from the interface")),
        }
    }

    pub fn record_retirement(&self, instance: ExitedInstance) {
        self.retired_instances.lock().push(instance);
    }

    fn reconcile_files_and_processes(&self) {
        let retired = std::mem::take(&mut *self.retired_instances.lock());
        if !retired.is_empty() {
            kill_descendants(&retired);
        }
        self.working_directories.check_instances();
        let result = self.directory.check_writable();
        let had_failed = self.metrics.data_directory_failed.set(result.is_err().into()) != 0;
        if let (Err(error), false) = (result, had_failed) {
            tracing::error!(%error, "cannot write to data_directory");
        }
    }
}
