//! Runs the operator's command that powers off a host or a zone.

use std::{
    io,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    time::timeout,
};

/// The last line of output by which the command confirms the power-off. Exit status 0 is not
/// enough, because tools such as `ipmitool` return it once the request is accepted.
const CONFIRMATION: &str = "off";
/// Only this much of the end of the output is kept.
const MAX_OUTPUT_BYTES: usize = 64 << 10;

/// Kills the command's process group if it is dropped before the command has exited.
struct RunningCommand(Child);

impl RunningCommand {
    /// Returns the exit status, and the end of the output up to the exit. A background child may
    /// keep the pipe open, so the end of the stream does not mark the exit.
    async fn wait_for_exit(&mut self) -> io::Result<(ExitStatus, Vec<u8>)> {
        let mut stdout = self.0.stdout.take().expect("stdout is piped");
        let (mut output, mut is_open) = (Vec::new(), true);
        let status = loop {
            tokio::select! {
                status = self.0.wait() => break status?,
                byte_count = stdout.read_buf(&mut output), if is_open => is_open = byte_count? > 0,
            }
            output.drain(..output.len().saturating_sub(MAX_OUTPUT_BYTES));
        };
        let unread_bytes = rustix::io::ioctl_fionread(&stdout)?;
        (&mut stdout).take(unread_bytes).read_to_end(&mut output).await?;
        // A closed pipe would end that child with SIGPIPE.
        tokio::spawn(async move { tokio::io::copy(&mut stdout, &mut tokio::io::sink()).await });
        Ok((status, output))
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

/// Succeeds only if `command` confirms that the host or zone `name` is powered off.
pub(crate) async fn run_fence_command(
    command: &[String],
    name: &str,
    timeout_ms: u64,
) -> anyhow::Result<()> {
    let (program, arguments) = command.split_first().context("it is empty")?;
    let child = Command::new(program)
        .args(arguments)
        .arg(name)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn();
    let mut command = RunningCommand(child.with_context(|| format!("cannot start {program:?}"))?);
    let (status, output) = timeout(Duration::from_millis(timeout_ms), command.wait_for_exit())
        .await
        .with_context(|| format!("it exceeded fence_command_timeout_ms of {timeout_ms}"))??;
    ensure!(status.success(), "it ended with {status}");
    let output = String::from_utf8_lossy(&output);
    let last_line = output.trim_end().lines().last().unwrap_or_default().trim();
    ensure!(
        last_line.eq_ignore_ascii_case(CONFIRMATION),
        "its last line of output is {last_line:?}, expected {CONFIRMATION:?}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn run_script(script: &str, timeout_ms: u64) -> Result<(), String> {
        let command = ["sh", "-c", script, "sh"].map(String::from);
        run_fence_command(&command, "host-1", timeout_ms).await.map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn fence_command_counts_at_its_exit_whatever_it_leaves_running_or_has_printed() {
        for script in ["sleep 8 & echo off", "yes waiting | head -c 3000000; echo; echo off"] {
            assert_eq!(run_script(script, 7_000).await, Ok(()), "{script}");
        }
    }

    #[tokio::test]
    async fn fence_command_counts_only_if_it_confirms_the_power_off() {
        let script = r#"test "$1" = host-1 && printf 'requested\r\nOff\r\n\n'"#;
        assert_eq!(run_script(script, 30_000).await, Ok(()));
        for (script, timeout_ms, expected_error) in [
            ("true", 30_000, "last line"),
            ("echo off; echo on", 30_000, "last line"),
            ("echo off; exit 1", 30_000, "status: 1"),
            ("echo off; sleep 60", 100, "fence_command_timeout_ms"),
        ] {
            let error = run_script(script, timeout_ms).await.unwrap_err();
            assert!(error.contains(expected_error), "{script}: {error}");
        }
    }
}
