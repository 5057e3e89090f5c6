//! One instance during a shutdown: its signals, and whether its exit may have lost its service.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    time::{Duration, Instant},
};

use rustix::{
    fs::{Mode, OFlags},
    process::{Pid, Signal, kill_process},
};
use splice_api::{
    CONTROL_THREAD_NAME, LaunchFile, ONLY_COPY_FILE_PATH, ShutdownQuery, TERMINATION_FILE_PATH,
};
use splice_proto::id::InstanceId;

use super::policy::Answer;
use crate::{
    descendants::{ExitedInstance, is_descendant},
    directory::load_launch_file,
    final_saves::read_save_timeout,
    process::{Process, iter_pids},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Signalled {
    Never,
    /// It had no SDK process yet. A wrapper may survive that signal.
    WhileStarting,
    Once,
    Twice,
}

pub(super) struct TrackedInstance {
    directory: PathBuf,
    pub service_name: String,
    /// `None` if the launch file is lost.
    pub query: Option<ShutdownQuery>,
    pub answer: Answer,
    pub answer_change_time: Instant,
    pub signalled: Signalled,
    /// The time of the last scan that found its process.
    pub last_seen_time: Instant,
    /// It stays open, because the agent removes the file after the exit.
    only_copy_file: Option<File>,
}

impl TrackedInstance {
    pub fn new(instance_id: InstanceId, directory: PathBuf) -> Self {
        let launch = load_launch_file(&directory).map(|it: LaunchFile| it.launch);
        let is_terminating = directory.join(TERMINATION_FILE_PATH).exists();
        Self {
            query: launch.as_ref().map(|launch| ShutdownQuery {
                instance_id,
                service_id: launch.service_id,
                generation: launch.generation,
            }),
            service_name: launch
                .map_or_else(|| format!("that of instance {instance_id}"), |it| it.service_name),
            directory,
            answer: Answer::Missing,
            answer_change_time: Instant::now(),
            // An interrupted run has sent the first signal already.
            signalled: if is_terminating { Signalled::Once } else { Signalled::Never },
            last_seen_time: Instant::now(),
            only_copy_file: None,
        }
    }

    pub fn record_answer(&mut self, answer: Answer) {
        if std::mem::replace(&mut self.answer, answer) != answer {
            self.answer_change_time = Instant::now();
        }
    }

    pub fn record_running(&mut self) {
        self.last_seen_time = Instant::now();
        if self.only_copy_file.is_none() {
            let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let path = self.directory.join(ONLY_COPY_FILE_PATH);
            self.only_copy_file =
                rustix::fs::open(&path, flags, Mode::empty()).ok().map(File::from);
        }
    }

    pub fn read_save_timeout(&self) -> Duration {
        read_save_timeout(&self.directory)
    }

    /// Returns whether the instance holds its service, or did when it exited.
    pub fn has_only_copy(&self) -> bool {
        self.only_copy_file
            .as_ref()
            .is_some_and(|file| file.metadata().is_ok_and(|it| it.len() > 0))
    }

    /// Sends the next SIGTERM to the one of `sdk_pids` that belongs to `process`. A wrapper would
    /// exit, which ends the instance, or forward a second signal, which does too.
    pub fn send_signal(&mut self, process: &Process, sdk_pids: &[Pid], is_disk_stalled: bool) {
        let (directory, leader) = (self.directory.clone(), process.record().clone());
        let instance = [ExitedInstance { directory, leader }];
        let sdk_pid = sdk_pids.iter().find(|pid| is_descendant(pid.as_raw_pid(), &instance));
        match (sdk_pid, self.signalled) {
            (Some(&pid), Signalled::Never | Signalled::WhileStarting) => {
                // A concurrent run may have sent the first signal, and a second would end the holder.
                let path = self.directory.join(TERMINATION_FILE_PATH);
                let is_repeated = match is_disk_stalled {
                    true => path.exists(),
                    false => File::create_new(path)
                        .is_err_and(|it| it.kind() == io::ErrorKind::AlreadyExists),
                };
                if !is_repeated {
                    tracing::info!(service = self.service_name, answer = ?self.answer, "sending SIGTERM");
                    let _ = kill_process(pid, Signal::TERM);
                }
                self.signalled = Signalled::Once;
            }
            (Some(&pid), Signalled::Once) => {
                let _ = kill_process(pid, Signal::TERM);
                self.signalled = Signalled::Twice;
            }
            (None, Signalled::Never) => {
                process.terminate_group();
                self.signalled = Signalled::WhileStarting;
            }
            _ => {}
        }
    }
}

/// Lists the processes that run the SDK. It needs neither the agent nor control.
pub(super) fn list_sdk_pids() -> io::Result<Vec<Pid>> {
    let has_sdk_thread = |pid: &i32| {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads.any(|thread| {
            fs::read_to_string(thread.path().join("comm"))
                .is_ok_and(|name| name.trim_end() == CONTROL_THREAD_NAME)
        })
    };
    Ok(iter_pids()?.filter(has_sdk_thread).filter_map(Pid::from_raw).collect())
}
