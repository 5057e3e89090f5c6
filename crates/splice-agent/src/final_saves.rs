//! Gives a server the time to save its files after SIGTERM, and keeps its successor away from them.

use std::{collections::HashMap, path::Path, time::Duration};

use splice_api::SAVE_TIMEOUT_FILE_PATH;
use splice_proto::id::{InstanceId, ServiceId};
use tokio::sync::watch;

/// An instance chooses its own save timeout, but cannot evade SIGKILL with it.
const MAX_SAVE_TIMEOUT: Duration = Duration::from_secs(3_600);

/// Returns the save timeout of the instance in `directory`, which is zero if it has set none.
pub(crate) fn read_save_timeout(directory: &Path) -> Duration {
    let metadata = directory.join(SAVE_TIMEOUT_FILE_PATH).symlink_metadata();
    Duration::from_millis(metadata.map_or(0, |it| it.len())).min(MAX_SAVE_TIMEOUT)
}

/// The instances that are told to exit, and may still be saving.
#[derive(Default)]
pub(crate) struct FinalSaves(watch::Sender<HashMap<InstanceId, ServiceId>>);

impl FinalSaves {
    /// Returns the save timeout of the instance in `directory`.
    pub fn begin_save(&self, id: InstanceId, service_id: ServiceId, directory: &Path) -> Duration {
        let timeout = read_save_timeout(directory);
        if !timeout.is_zero() {
            self.0.send_modify(|saves| _ = saves.insert(id, service_id));
        }
        timeout
    }

    pub fn end_save(&self, id: InstanceId) {
        self.0.send_if_modified(|saves| saves.remove(&id).is_some());
    }

    /// Waits until no instance of `service_id` saves. A new one would load the files too early.
    pub async fn wait_for_saves(&self, service_id: ServiceId) {
        let mut saves = self.0.subscribe();
        let _ = saves.wait_for(|saves| saves.values().all(|&id| id != service_id)).await;
    }
}
