//! Tells running instances the agent's control addresses and roots. An instance that cannot reach
//! or verify control could learn them from nobody else.

use std::{fs, io, time::Duration};

use splice_api::{ControlEndpoints, ENDPOINTS_FILE_PATH};
use splice_client::ControlClient;
use splice_identity::Credentials;
use tokio::{task::spawn_blocking, time::sleep};

use crate::directory::{DataDirectory, load_launch_file};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A change is published this often, to cover the instances whose launch was in progress.
const PUBLICATION_COUNT: u32 = 5;

/// Never returns.
pub(crate) async fn publish_endpoints(
    client: ControlClient,
    credentials: Credentials,
    directory: DataDirectory,
) {
    let (mut previous, mut remaining_count) = (None, 0);
    loop {
        let endpoints = ControlEndpoints {
            control_addresses: client.addresses(),
            ca_certificate_pem: credentials.get_ca_pem(),
        };
        if previous.replace(endpoints.clone()).as_ref() != Some(&endpoints) {
            remaining_count = PUBLICATION_COUNT;
        }
        if remaining_count > 0 {
            let directory = directory.clone();
            match spawn_blocking(move || write_endpoints(&directory, &endpoints)).await {
                Ok(Err(error)) => tracing::debug!(%error, "cannot publish the control endpoints"),
                _ => remaining_count -= 1,
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Tries every instance, and returns the first error.
fn write_endpoints(directory: &DataDirectory, endpoints: &ControlEndpoints) -> io::Result<()> {
    let write_file = |instance_id| {
        let path = directory.instance_path(instance_id);
        let target = path.join(ENDPOINTS_FILE_PATH);
        let launched: Option<ControlEndpoints> = load_launch_file(&path);
        if launched.is_none_or(|it| it == *endpoints) && target.symlink_metadata().is_err() {
            return Ok(());
        }
        // The instance can create links in the target's directory, and a rename follows none.
        let partial = path.join("control.json.partial");
        fs::write(&partial, serde_json::to_vec(endpoints)?)?;
        fs::rename(partial, target)
    };
    let results: Vec<_> = directory.list_instances()?.into_iter().map(write_file).collect();
    results.into_iter().collect()
}
