//! Makes the kernel reset the clients of a process that crashes. It would close their connections
//! as if the process had finished its output. See `journal/bugs/crashed-server-ends-cleanly.md`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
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

use super::process::{Fields, Process, list_children};
use super::program::ProgramState;
use super::sys::ptrace::{self as requests, get_registers};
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
    scope: Arc<Mutex<CrashScope>>,
    /// The processes whose sockets are handled, until they have exited.
    crashed_pids: BTreeSet<i32>,
}

thread_local! {
    /// Tracees belong to a thread, and any of its waits may get their exit stops.
    static WATCH: RefCell<Option<CrashWatch>> = const { RefCell::new(None) };
}

/// Applies `scope` to the tracees of the calling thread.
pub fn start_watch(scope: Arc<Mutex<CrashScope>>) {
    WATCH.set(Some(CrashWatch { scope, crashed_pids: BTreeSet::new() }));
}

/// Makes the stopped thread `tid`, and those that it creates, stop before their exit. A skeleton
/// must not, because it would then look alive after a kill.
pub fn enable_exit_stop(tid: i32) {
    // It fails only if the thread has been killed.
    let _ = ptrace::setoptions(Pid::from_raw(tid), TRACE_OPTIONS | Options::PTRACE_O_TRACEEXIT);
}

/// Like [`requests::wait_for_tracee`], but it handles the stops before an exit itself.
pub fn wait_for_tracee(should_block: bool) -> io::Result<Option<(i32, i32)>> {
    let mut result = requests::wait_for_tracee(should_block)?;
    while let Some((tid, status)) = result {
        let stop = decode_status(status);
        WATCH.with_borrow_mut(|watch| watch.as_mut().map(|watch| watch.handle_stop(tid, stop)));
        if !matches!(stop, Stop::Event { event: libc::PTRACE_EVENT_EXIT, .. }) {
            break;
        }
        let _ = ptrace::cont(Pid::from_raw(tid), None);
        result = requests::wait_for_tracee(false)?;
    }
    Ok(result)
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
        let fields = Fields::read(format!("/proc/{tid}/status"))?;
        let is_thread_exit = libc::WIFEXITED(status)
            && get_registers(tid)?.orig_rax == libc::SYS_exit
            && fields.parse::<u32>("Threads")? > 1;
        let pid = fields.parse("Tgid")?;
        if is_thread_exit || !self.crashed_pids.insert(pid) {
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
        let mut unvisited_pids = scope.ancestor_pids;
        while let Some(pid) = unvisited_pids.pop().filter(|_| !clients.is_empty()) {
            unvisited_pids.extend(list_children(pid));
            if !self.crashed_pids.contains(&pid) {
                list_socket_inodes(pid).for_each(|inode| _ = clients.remove(&inode));
            }
        }
        for fd in clients.into_values() {
            sockopt::set_socket_linger(process.duplicate_descriptor(fd)?, Some(Duration::ZERO))?;
        }
        Ok(())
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

/// It takes no duplicate, which would delay a `close` of the running process.
fn list_socket_inodes(host_pid: i32) -> impl Iterator<Item = u64> {
    let entries = fs::read_dir(format!("/proc/{host_pid}/fd")).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let target = fs::read_link(entry.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}
