//! Tells a server's own close from its crash, at which the kernel closes its sockets in the same way.
//! See `journal/bugs/crashed-server-ends-cleanly.md`.

use std::time::Duration;

use procfs::process::{Process, StatFlags};
use splice_sdk::Context;

use super::{Forwarder, server::Server};
use crate::image::WAKE_KEY;

/// After a server's exit with status 0, its clients get this long to take the remaining output.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The server's last datagrams are relayed within this time, after which idle connections end.
const LAST_DATAGRAM_DELAY: Duration = Duration::from_millis(100);

enum ProcessState {
    Running,
    Exiting { is_success: bool },
    Reaped,
}

impl Forwarder {
    /// Passes on the ends of output that relays have read in this turn. One check covers them all.
    pub(super) fn confirm_output_ends(&mut self, context: &mut Context) {
        let keys = self.relays.take_ended_keys();
        let Some(server) = self.server.as_mut().filter(|_| !keys.is_empty()) else { return };
        let has_crashed = server.has_crashed();
        for key in keys {
            self.relays.update_relay(context, key, |relay, context, _| {
                relay.confirm_output_end(context, has_crashed)
            });
        }
    }

    /// Fails the instance if its server has exited.
    pub(super) fn poll_exit(&mut self, context: &mut Context) {
        let Some(Server { child, .. }) = &mut self.server else { return };
        let Err(error) = child.ensure_running() else { return };
        let deadline = *self.flush_deadline.get_or_insert(context.now() + FLUSH_TIMEOUT);
        let can_flush = child.has_succeeded() && context.is_active() && context.now() < deadline;
        if can_flush {
            self.relays.close_ended_relays(context);
            if context.now() + FLUSH_TIMEOUT >= deadline + LAST_DATAGRAM_DELAY {
                context.finish_all_connections();
            }
        }
        if can_flush && !context.are_tunnels_idle() {
            context.set_timer(WAKE_KEY.into(), FLUSH_POLL_INTERVAL);
        } else {
            context.fail(error);
        }
    }
}

impl Server {
    /// Returns whether the child, or the server that it wraps, is killed or exits with an error.
    /// The image engine itself resets the clients of any process that it traces.
    fn has_crashed(&mut self) -> bool {
        if self.child.has_exit_status() {
            return !self.child.has_succeeded();
        }
        match read_state(self.child.pid()) {
            ProcessState::Running => {}
            ProcessState::Exiting { is_success } => return !is_success,
            ProcessState::Reaped => return true,
        }
        let owner_pid = self.connector.get_listener_pid().filter(|&pid| pid != self.child.pid());
        match owner_pid.map_or(ProcessState::Running, read_state) {
            ProcessState::Running => false,
            ProcessState::Exiting { is_success } => !is_success,
            ProcessState::Reaped if self.connector.find_next_listener_owner() => false,
            // Only the wrapper has the status, which it normally exits with.
            ProcessState::Reaped => {
                self.child.wait_for_exit_status();
                !self.child.has_succeeded()
            }
        }
    }
}

/// The kernel sets the flag and the status of each thread before it closes any descriptor.
fn read_state(pid: i32) -> ProcessState {
    let Ok(process) = Process::new(pid) else {
        // The cause may also be a full descriptor table.
        let exists = std::fs::exists(format!("/proc/{pid}")).unwrap_or(true);
        return if exists { ProcessState::Running } else { ProcessState::Reaped };
    };
    let is_exiting = |flags| flags & StatFlags::PF_EXITING.bits() != 0;
    // Unlike the process's own file, that of its first thread does not sum over all threads.
    match process.task_main_thread().and_then(|task| task.stat()) {
        Ok(stat) if is_exiting(stat.flags) => {}
        Err(procfs::ProcError::NotFound(_)) => return ProcessState::Reaped,
        _ => return ProcessState::Running,
    }
    process.stat().map_or(ProcessState::Reaped, |stat| ProcessState::Exiting {
        is_success: stat.exit_code.is_none_or(|status| status == 0),
    })
}
