//! Makes the kernel reset the clients of a process that crashes. It would close their connections
//! as if the process had finished its output. See `journal/bugs/crashed-server-ends-cleanly.md`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::net::{self, sockopt};

use super::descriptors::support::list_socket_inodes;
use super::process::{Fields, Process, list_children};
use super::program::ProgramState;
use super::sys::descriptor::run_with_empty_table;
use super::sys::ptrace::{self as requests, get_registers};
use super::threads::call_files::CallFiles;
use super::tracer::{Stop, TRACE_OPTIONS, decode_status};

/// The default selects no connection.
#[derive(Clone, Default)]
pub struct CrashScope {
    /// The local port of the program's connections with its clients.
    pub client_port: Option<u16>,
    /// The host pids of the processes from which all others descend.
    pub ancestor_pids: Vec<i32>,
}

struct CrashWatch {
    call_files: Arc<CallFiles>,
    scope: Arc<Mutex<CrashScope>>,
    /// The processes whose sockets are handled, until they have exited.
    crashed_pids: BTreeSet<i32>,
}

thread_local! {
    /// Tracees belong to a thread, and any of its waits may get their exit stops.
    static WATCH: RefCell<Option<CrashWatch>> = const { RefCell::new(None) };
}

/// Applies `scope` to the tracees of the calling thread.
pub fn start_watch(scope: Arc<Mutex<CrashScope>>, call_files: Arc<CallFiles>) {
    WATCH.set(Some(CrashWatch { call_files, scope, crashed_pids: BTreeSet::new() }));
}

/// Makes the stopped thread `tid`, and those that it creates, stop before their exit. A skeleton
/// must not, because it would then look alive after a kill.
pub fn enable_exit_stop(tid: i32) {
    // It fails only if the thread has been killed.
    let _ = ptrace::setoptions(Pid::from_raw(tid), TRACE_OPTIONS | Options::PTRACE_O_TRACEEXIT);
}

/// Returns the id and the status of a tracee of the calling thread that has stopped or exited.
/// It handles the stops before an exit itself.
pub fn wait_for_tracee(should_block: bool) -> io::Result<Option<(i32, i32)>> {
    wait_for_match(None, should_block)
}

/// Like [`wait_for_tracee`] for `tid` alone, whose time does not depend on the number of tracees.
pub fn poll_tracee(tid: i32) -> Option<i32> {
    Some(wait_for_match(Some(tid), false).ok()??.1)
}

fn wait_for_match(only_tid: Option<i32>, should_block: bool) -> io::Result<Option<(i32, i32)>> {
    let mut result = take_next_status(only_tid, should_block)?;
    while let Some((tid, status)) = result {
        let stop = decode_status(status);
        WATCH.with_borrow_mut(|watch| watch.as_mut().map(|watch| watch.handle_stop(tid, stop)));
        if !matches!(stop, Stop::Event { event: libc::PTRACE_EVENT_EXIT, .. }) {
            break;
        }
        let _ = ptrace::cont(Pid::from_raw(tid), None);
        result = take_next_status(only_tid, false)?;
    }
    Ok(result)
}

/// A parent gets `SIGCHLD` when the tracer takes the status of its child's exit.
fn take_next_status(only_tid: Option<i32>, should_block: bool) -> io::Result<Option<(i32, i32)>> {
    let Some((tid, has_exited)) = requests::peek_tracee(only_tid, should_block)? else {
        return Ok(None);
    };
    if has_exited {
        WATCH.with_borrow(|watch| watch.as_ref().map(|it| it.call_files.protect_parent(tid)));
    }
    // A kill can have ended the stop since.
    Ok(requests::take_status(tid)?.map(|status| (tid, status)))
}

impl ProgramState {
    pub(crate) fn set_client_port(&self, client_port: Option<u16>) {
        let root_pid = self.get_launch().map(|launch| launch.root.host_pid);
        let ancestor_pids = root_pid.into_iter().chain([self.options.init_pid]).collect();
        self.supervisor.set_crash_scope(CrashScope { client_port, ancestor_pids });
    }
}

impl CrashWatch {
    fn handle_stop(&mut self, tid: i32, stop: Stop) {
        match stop {
            Stop::Event { event: libc::PTRACE_EVENT_EXEC, .. } => enable_exit_stop(tid),
            Stop::Event { event: libc::PTRACE_EVENT_EXIT, .. } => {
                if let Err(error) = self.handle_exit(tid) {
                    tracing::warn!(
                        "cannot reset the clients of the exiting thread {tid}: {error:#}"
                    );
                }
            }
            Stop::Exited => _ = self.crashed_pids.remove(&tid),
            _ => {}
        }
    }

    /// The process still has its descriptors at the exit stop of its first thread.
    fn handle_exit(&mut self, tid: i32) -> Result<()> {
        let status = ptrace::getevent(Pid::from_raw(tid))? as i32;
        let scope = self.scope.lock().clone();
        let Some(client_port) = scope.client_port.filter(|_| status != 0) else { return Ok(()) };
        let is_thread_exit =
            libc::WIFEXITED(status) && get_registers(tid)?.orig_rax == libc::SYS_exit;
        let crashed_pids = &mut self.crashed_pids;
        // The sidecar may be at its limit of descriptors.
        run_with_empty_table(|| {
            let fields = Fields::read(format!("/proc/{tid}/status"))?;
            let pid = fields.parse("Tgid")?;
            if is_thread_exit && fields.parse::<u32>("Threads")? > 1 || !crashed_pids.insert(pid) {
                return Ok(());
            }
            let (process, mut clients) = (Process::open(pid)?, BTreeMap::<u64, RawFd>::new());
            for fd in 0..fields.parse("FDSize")? {
                if let Some(socket) = process.find_descriptor(fd)?
                    && is_open_connection(&socket, client_port)
                {
                    clients.insert(rustix::fs::fstat(&socket)?.st_ino, fd);
                }
            }
            // A connection that another process has too stays open, and ends as that one decides.
            let mut unvisited_pids = scope.ancestor_pids.clone();
            while let Some(pid) = unvisited_pids.pop().filter(|_| !clients.is_empty()) {
                unvisited_pids.extend(list_children(pid));
                if !crashed_pids.contains(&pid) {
                    list_socket_inodes(pid).for_each(|(_, inode)| _ = clients.remove(&inode));
                }
            }
            for fd in clients.into_values() {
                sockopt::set_socket_linger(
                    process.duplicate_descriptor(fd)?,
                    Some(Duration::ZERO),
                )?;
            }
            Ok(())
        })
    }
}

/// Returns false once the program has ended its output with `shutdown`.
fn is_open_connection(socket: &OwnedFd, port: u16) -> bool {
    let address = net::getsockname(socket).ok().and_then(|it| SocketAddr::try_from(it).ok());
    // Writing no bytes sends nothing, but fails after `shutdown`.
    address.is_some_and(|address| address.port() == port)
        && sockopt::socket_type(socket) == Ok(net::SocketType::STREAM)
        && net::send(socket, &[], net::SendFlags::NOSIGNAL | net::SendFlags::DONTWAIT).is_ok()
}
