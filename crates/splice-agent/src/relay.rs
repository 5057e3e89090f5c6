//! Relays the instances' calls to control, which then needs no connection for each instance.

use std::{io, os::unix::fs::MetadataExt, thread, time::Duration};

use splice_api::{LaunchFile, RelayAccess, RelayToken};
use splice_client::{ControlClient, bind_relay_socket, serve_relay};
use tokio::time::sleep;

use crate::directory::{DataDirectory, load_launch_file};

/// How often the agent checks that its socket is still in the data directory.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Returns `None` if the path of the data directory is not UTF-8.
pub(crate) fn create_access(directory: &DataDirectory) -> Option<RelayAccess> {
    let socket_path = directory.get_relay_socket_path().to_str()?.to_owned();
    Some(RelayAccess { socket_path, token: RelayToken(rand::random()) })
}

/// The relay has its own thread, so that a burst of launches delays no failover.
pub(crate) fn spawn_relay(client: ControlClient, directory: DataDirectory) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run_relay = async move {
        loop {
            if let Err(error) = serve_until_removed(&client, &directory).await {
                tracing::warn!(%error, "cannot relay, so instances connect to control directly");
                sleep(CHECK_INTERVAL).await;
            }
        }
    };
    thread::Builder::new().name("relay".into()).spawn(move || runtime.block_on(run_relay)).map(drop)
}

async fn serve_until_removed(client: &ControlClient, directory: &DataDirectory) -> io::Result<()> {
    let (path, directory) = (directory.get_relay_socket_path(), directory.clone());
    let listener = bind_relay_socket(&path)?;
    let inode = path.metadata()?.ino();
    let wait_for_removal = async {
        while path.metadata().is_ok_and(|it| it.ino() == inode) {
            sleep(CHECK_INTERVAL).await;
        }
    };
    // The file outlasts a restart of the agent.
    let find_token = move |instance_id| {
        Some(load_launch_file::<LaunchFile>(&directory.instance_path(instance_id))?.relay?.token)
    };
    tokio::select! {
        result = serve_relay(listener, client.clone(), find_token) => result.map(drop),
        () = wait_for_removal => Ok(()),
    }
}
