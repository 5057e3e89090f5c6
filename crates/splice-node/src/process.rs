//! Signals, resource limits and restarts.

use std::{
    io::{self, ErrorKind, Write},
    thread,
    time::Duration,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

const RETRY_COUNT: u32 = 100;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Receives SIGTERM and SIGINT.
pub struct ShutdownSignal {
    terminate: Signal,
    interrupt: Signal,
}

impl ShutdownSignal {
    /// Installs the handlers. It needs a Tokio runtime.
    pub fn install() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    /// Waits for the next signal. It is cancel safe.
    pub async fn wait(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Ends the process with `status` while other threads may still run. It skips the exit handlers,
/// after which AWS-LC aborts the process at a thread's first request for random bytes.
pub fn exit_process(status: i32) -> ! {
    let _ = io::stdout().flush();
    // SAFETY: `_exit` has no preconditions.
    #[allow(unsafe_code)]
    unsafe {
        libc::_exit(status)
    }
}

/// Raises the soft descriptor limit to the hard limit, and returns the limit in force.
pub fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the descriptor limit");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Repeats a bind or a file lock for up to 2 s while it is in use, and blocks meanwhile. A killed
/// predecessor releases its descriptors one by one, and after it is shown as exited.
pub fn retry_while_in_use<T>(mut acquire: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..RETRY_COUNT {
        match acquire() {
            Err(error) if matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::WouldBlock) => {
                thread::sleep(RETRY_INTERVAL);
            }
            result => return result,
        }
    }
    acquire()
}

/// Builds a daemon's runtime with a thread for blocking work that never ends. Without such a
/// thread, `spawn_blocking` panics at a limit of tasks; with it, the work waits for its turn.
pub fn build_runtime(builder: &mut tokio::runtime::Builder) -> io::Result<tokio::runtime::Runtime> {
    let runtime =
        builder.thread_keep_alive(Duration::from_secs(u32::MAX.into())).enable_all().build()?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}
