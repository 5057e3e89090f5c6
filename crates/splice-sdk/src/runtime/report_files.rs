//! The files by which an instance informs its agent. A stalled disk must not stall the event loop.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{LazyLock, OnceLock, mpsc},
    thread,
    time::Duration,
};

use splice_api::{
    FINISH_FILE_PATH, LAUNCH_FILE_VARIABLE, ONLY_COPY_FILE_PATH, PROCESS_FILE_PATH,
    STANDBY_FILE_PATH,
};

use super::RunError;

/// How long the caller waits for a write that should precede its next step.
const WRITE_TIMEOUT: Duration = Duration::from_millis(200);

type Job = Box<dyn FnOnce() + Send>;

/// Runs the writes in order. Without a thread, the receiver is gone and the caller runs them.
static WRITER: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Job>();
    let builder = thread::Builder::new().name("splice-files".into());
    let _ = builder.spawn(move || receiver.into_iter().for_each(|job| job()));
    sender
});

fn get_path(relative_path: &str) -> Option<PathBuf> {
    Some(Path::new(&env::var_os(LAUNCH_FILE_VARIABLE)?).with_file_name(relative_path))
}

/// Does nothing without an agent.
fn queue_write(
    relative_path: &'static str,
    write: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
) {
    let Some(path) = get_path(relative_path) else { return };
    let job = Box::new(move || {
        if let Err(error) = write(&path) {
            tracing::warn!(%error, relative_path, "cannot update a file for the agent");
        }
    });
    if let Err(mpsc::SendError(job)) = WRITER.send(job) {
        job();
    }
}

/// Waits for the queued writes, unless the disk is stalled.
pub(super) fn flush_writes() {
    let (sender, receiver) = mpsc::channel::<()>();
    if env::var_os(LAUNCH_FILE_VARIABLE).is_some() && WRITER.send(Box::new(|| drop(sender))).is_ok()
    {
        let _ = receiver.recv_timeout(WRITE_TIMEOUT);
    }
}

/// Makes this process the only one that ever runs its launch. A second one, which a wrapper has
/// restarted, would serve an empty state under the first one's identity.
#[doc(hidden)]
pub fn claim_launch() -> Result<(), RunError> {
    static CLAIM: OnceLock<io::Result<File>> = OnceLock::new();
    let Some(path) = get_path(PROCESS_FILE_PATH) else { return Ok(()) };
    let create_claim = || {
        let mut file = File::create_new(&path)?;
        file.lock()?;
        write!(file, "{}", std::process::id())?;
        Ok(file)
    };
    match CLAIM.get_or_init(create_claim) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(RunError::Launch(
            "an earlier process has run this instance; Splice restarts the service itself".into(),
        )),
        // The agent tolerates the loss of its data directory.
        _ => Ok(()),
    }
}

/// Tells the agent that the working directory has no files of a holder yet.
pub(super) fn create_standby_file() -> bool {
    get_path(STANDBY_FILE_PATH).is_some_and(|path| File::create(path).is_ok())
}

pub(super) fn remove_standby_file() {
    queue_write(STANDBY_FILE_PATH, |path| fs::remove_file(path));
}

/// Tells `agent --stop-instances` whether an exit loses the service.
pub(super) fn update_only_copy_file(has_only_copy: bool) {
    queue_write(ONLY_COPY_FILE_PATH, move |path| {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.set_len(has_only_copy.into())
    });
}

/// Tells the agent that the service has finished, in case this process crashes before control knows.
pub(super) fn create_finish_file() {
    queue_write(FINISH_FILE_PATH, |path| File::create(path).map(drop));
    flush_writes();
}
