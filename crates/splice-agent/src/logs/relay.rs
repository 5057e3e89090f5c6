//! The process that appends an instance's output to its log.
//!
//! An instance that had the file itself would erase it by opening `/dev/stderr` with `O_TRUNC`, as a
//! shell's `>` does. A pipe to the agent would break with the agent. See `journal/service-logs.md`.

use std::{
    fs::File,
    io::{self, ErrorKind, PipeReader, Read, Write},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    time::Duration,
};

use nix::sys::signal::{SIGHUP, SIGTERM, SigSet};
use tokio::{task::JoinHandle, time::timeout};

use crate::process::Process;

/// The hidden subcommand of the running binary that calls [`relay_output`].
pub const RELAY_COMMAND: &str = "relay-output";
/// Limits the wait for the last output, which a process that escaped the agent could keep open.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// The task that reaps the process, which exits once every writer has closed the pipe.
pub(crate) struct OutputRelay(JoinHandle<()>);

impl OutputRelay {
    /// Starts the process. It needs a Tokio runtime.
    pub fn spawn(output: PipeReader, log_file: File) -> io::Result<Self> {
        // The link stays valid after an upgrade has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("splice").arg(RELAY_COMMAND);
        let mut process =
            Process::spawn(command.stdin(output).stdout(log_file).stderr(Stdio::null()))?;
        Ok(Self(tokio::spawn(async move {
            process.wait_for_exit().await;
            process.reap_group().await;
        })))
    }

    /// Returns once the log is complete.
    pub async fn wait_for_exit(self) {
        _ = timeout(EXIT_TIMEOUT, self.0).await;
    }
}

/// Copies standard input to standard output. A failed write loses output, and never the pipe.
pub fn relay_output() -> io::Result<()> {
    // At a shutdown, the instance still writes while it moves away.
    SigSet::from_iter([SIGTERM, SIGHUP]).thread_block()?;
    let (mut input, mut output, mut buffer) = (io::stdin(), io::stdout(), vec![0; 64 << 10]);
    loop {
        match input.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(len) => _ = output.write_all(&buffer[..len]).and_then(|()| output.flush()),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}
