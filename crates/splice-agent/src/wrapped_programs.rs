//! Notices the exit of a program whose wrapper keeps running.

use std::{
    fs::File,
    future::pending,
    io::{self, Read},
    path::Path,
    time::Duration,
};

use rustix::fs::{Mode, OFlags};
use splice_api::PROCESS_FILE_PATH;
use tokio::time::sleep;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A program of release 0.5.0 never creates the file, so the interval doubles up to this.
const MAX_FILE_POLL_INTERVAL: Duration = Duration::from_secs(16);

/// Returns once the process that has claimed the launch has exited, unless that is `leader_pid`.
///
/// Its lock tells that, because a wrapper may have given it another pid namespace.
pub(crate) async fn wait_for_program_exit(instance_directory: &Path, leader_pid: i32) {
    let mut interval = LOCK_POLL_INTERVAL;
    let (file, pid) = loop {
        sleep(interval).await;
        match read_claim(&instance_directory.join(PROCESS_FILE_PATH)) {
            // The process writes its pid once it has the lock.
            Ok((file, pid)) if !pid.is_empty() => break (file, pid),
            _ => interval = MAX_FILE_POLL_INTERVAL.min(2 * interval),
        }
    };
    if pid == leader_pid.to_string() {
        drop(file);
        return pending().await;
    }
    while file.try_lock_shared().is_err() {
        sleep(LOCK_POLL_INTERVAL).await;
    }
}

/// The instance can replace the file, so this follows no link and does not block on a FIFO.
fn read_claim(path: &Path) -> io::Result<(File, String)> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let mut pid = String::new();
    (&file).take(16).read_to_string(&mut pid)?;
    Ok((file, pid))
}
