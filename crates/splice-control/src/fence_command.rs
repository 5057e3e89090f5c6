//! Runs the operator's command that powers off a host.

use std::{process::Stdio, time::Duration};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use splice_map::SchedulerConfig;
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    time::timeout,
};

/// The last line of output by which the command confirms the power-off. Exit status 0 is not
/// enough, because tools such as `ipmitool` return it once the request is accepted.
const CONFIRMATION: &str = "off";
const MAX_OUTPUT_BYTES: u64 = 1 << 20;

/// Kills the command's process group if it is dropped before the command has exited.
struct RunningCommand(Child);

impl Drop for RunningCommand {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

/// Succeeds only if `fence_command` confirms that `host` is powered off.
pub(crate) async fn run_fence_command(config: &SchedulerConfig, host: &str) -> anyhow::Result<()> {
    let (program, arguments) = config.fence_command.split_first().context("it is empty")?;
    let child = Command::new(program)
        .args(arguments)
        .arg(host)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn();
    let mut command = RunningCommand(child.with_context(|| format!("cannot start {program:?}"))?);
    let mut stdout = command.0.stdout.take().expect("stdout is piped").take(MAX_OUTPUT_BYTES);
    let mut output = Vec::new();
    let timeout_ms = config.fence_command_timeout_ms;
    let status = timeout(Duration::from_millis(timeout_ms), async {
        stdout.read_to_end(&mut output).await?;
        command.0.wait().await
    })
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

    async fn run_script(script: &str, fence_command_timeout_ms: u64) -> Result<(), String> {
        let fence_command = ["sh", "-c", script, "sh"].map(String::from).into();
        let config =
            SchedulerConfig { fence_command, fence_command_timeout_ms, ..Default::default() };
        run_fence_command(&config, "host-1").await.map_err(|error| error.to_string())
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
