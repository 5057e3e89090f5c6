//! Detects that a blocked call's descriptor no longer refers to the file of that call.
//!
//! A stop leaves only the descriptor's number, which another thread may have closed and reused.
//! Reporting each `close` would slow every server, so only `dup2` and `dup3` are reported, and a
//! thread of the engine samples the blocked calls. See `journal/image-threaded-transfers.md`.

use std::os::fd::{OwnedFd, RawFd};
use std::time::{Duration, Instant};

use nix::sys::ptrace;
use nix::unistd::Pid;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::event::PollFlags;
use rustix::fs::{FileType, OFlags, Stat};
use rustix::io::Errno;
use rustix::net::{self, SocketType, sockopt};

use super::blocked::{BlockedCall, SleepState, list_threads};
use super::continuation::is_signal_ignored;
use super::interrupted::is_timed_wait;
use super::remainder::{is_input_call, is_partial_transfer};
use crate::engine::descriptors::tcp::TcpInfo;
use crate::engine::identities::FileIdentity;
use crate::engine::process::{Fields, Process};
use crate::engine::sys::descriptor::{
    get_unacknowledged_length, get_unread_length, poll_descriptor,
};
use crate::engine::sys::ptrace::Registers;
use crate::engine::sys::scheduling::read_process_time;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Applies while no thread is blocked in a transfer other than `accept`, as in an event loop.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The sampler sleeps for at least this multiple of a sample's duration.
const SLEEP_FACTOR: u32 = 100;

#[derive(Default)]
pub struct CallFiles {
    state: Mutex<State>,
    sampler_wakeup: Condvar,
}

/// By the host's thread id.
#[derive(Default)]
struct State {
    /// The leaders that have had another thread, with their process's CPU time at its last sample.
    sample_times: FxHashMap<i32, Option<[i64; 2]>>,
    samples: FxHashMap<i32, Sample>,
    /// The descriptors that `dup2` has replaced while the thread was running, perhaps in a transfer.
    replaced_fds: FxHashMap<i32, FxHashSet<RawFd>>,
    /// The leaders in whose process a thread has been seen in a wait that a stop would end.
    timed_wait_pids: FxHashSet<i32>,
    /// Whether a stop ends each partial transfer of the program.
    is_continuation_disabled: bool,
    is_sampler_idle: bool,
    has_ended: bool,
}

/// A transfer in which a thread was asleep.
#[derive(Clone, Copy)]
struct Sample {
    call: BlockedCall,
    switch_count: u64,
    /// `None` if the descriptor is known not to refer to the call's file.
    identity: Option<FileIdentity>,
}

impl CallFiles {
    /// Records that `tid` has another thread in its process.
    pub fn mark_threaded(&self, tid: i32) {
        let mut state = self.state.lock();
        // A leader creates the first of the other threads.
        if read_process_time(tid).is_ok() {
            state.sample_times.entry(tid).or_default();
        }
        if std::mem::take(&mut state.is_sampler_idle) {
            self.sampler_wakeup.notify_one();
        }
    }

    pub fn remove_thread(&self, tid: i32) {
        self.forget_call(tid);
        let mut state = self.state.lock();
        state.sample_times.remove(&tid);
        state.timed_wait_pids.remove(&tid);
    }

    /// Call it once the monitor no longer continues partial transfers.
    pub fn mark_continuation_disabled(&self) {
        self.state.lock().is_continuation_disabled = true;
    }

    /// Call it when `tid` is known to have left its call.
    pub fn forget_call(&self, tid: i32) {
        let mut state = self.state.lock();
        state.samples.remove(&tid);
        state.replaced_fds.remove(&tid);
    }

    /// Samples the threaded processes until [`Self::stop_sampler`].
    pub fn run_sampler(&self) {
        let mut state = self.state.lock();
        while !state.has_ended {
            let start = Instant::now();
            MutexGuard::unlocked(&mut state, || self.sample_threads());
            let interval = SAMPLE_INTERVAL.max(start.elapsed() * SLEEP_FACTOR);
            if state.samples.values().all(|it| it.call.is_accept()) && !state.has_ended {
                state.is_sampler_idle = true;
                match state.sample_times.is_empty() {
                    true => self.sampler_wakeup.wait(&mut state),
                    false => _ = self.sampler_wakeup.wait_for(&mut state, IDLE_SAMPLE_INTERVAL),
                }
                state.is_sampler_idle = false;
            }
            if !state.has_ended {
                self.sampler_wakeup.wait_for(&mut state, interval);
            }
        }
    }

    pub fn stop_sampler(&self) {
        self.state.lock().has_ended = true;
        self.sampler_wakeup.notify_one();
    }

    /// It skips each process that has not run since its last sample.
    pub fn sample_threads(&self) {
        let pids = Vec::from_iter(self.state.lock().sample_times.keys().copied());
        for pid in pids {
            let Ok(time) = read_process_time(pid) else { continue };
            let previous =
                self.state.lock().sample_times.get_mut(&pid).and_then(|it| it.replace(time));
            if previous != Some(time) {
                list_threads(pid).for_each(|tid| self.sample_thread(tid));
            }
        }
    }

    /// Samples only the threads whose descriptor has changed, which costs a pause less.
    pub fn refresh_samples(&self) {
        let samples = self.state.lock().samples.clone();
        for (tid, sample) in samples {
            if sample.call.get_descriptor().is_some_and(|fd| has_other_file(tid, fd, &sample)) {
                self.sample_thread(tid);
            }
        }
    }

    fn sample_thread(&self, tid: i32) {
        // A replacement after this point may concern a later call than the one that is read.
        let replaced_fds = self.state.lock().replaced_fds.get(&tid).cloned();
        let Some(call) = BlockedCall::read(tid) else { return };
        let Some(fd) = call.get_descriptor() else {
            let pid = is_timed_wait(call.number, &call.arguments).then(|| read_host_pid(tid));
            let mut state = self.state.lock();
            state.samples.remove(&tid);
            state.timed_wait_pids.extend(pid.flatten());
            if call.number >= 0 && state.replaced_fds.get(&tid) == replaced_fds.as_ref() {
                state.replaced_fds.remove(&tid);
            }
            return;
        };
        // The thread must be in one sleep of `call` throughout.
        let Some(sleep) = SleepState::read(tid).filter(|it| it.is_interruptible) else { return };
        let mut identity = match read_file_identity(tid, fd) {
            Ok(identity) => Some(identity),
            Err(Errno::NOENT) => None,
            Err(_) => return,
        };
        // No thread sleeps in a write to a connection whose queue is empty.
        if call.is_buffer_output() && duplicate_stream(tid, fd).is_some_and(is_drained_connection) {
            identity = None;
        }
        if BlockedCall::read(tid) != Some(call) || SleepState::read(tid) != Some(sleep) {
            return;
        }
        let (mut state, switch_count) = (self.state.lock(), sleep.switch_count);
        if let Some(previous) = state.samples.get(&tid).filter(|it| it.call == call) {
            // A partial transfer sleeps again each time that its peer has taken a part.
            let is_still_lost = previous.identity.is_none() && call.can_block_after_progress();
            if is_still_lost && previous.switch_count != switch_count {
                return;
            }
            if previous.switch_count == switch_count && previous.identity != identity {
                identity = None;
            }
        }
        state.samples.insert(tid, Sample { call, switch_count, identity });
    }

    /// Handles the stop of `tid` before a `dup2` or `dup3` from `source_fd` to `fd`.
    pub fn record_replacement(&self, tid: i32, source_fd: RawFd, fd: RawFd) {
        // The directory has two links, and one for each thread.
        let is_threaded =
            rustix::fs::stat(format!("/proc/{tid}/task")).is_ok_and(|it| it.st_nlink > 3);
        if !is_threaded || !is_harmful_replacement(tid, source_fd, fd) {
            return;
        }
        for other_tid in list_threads(tid).filter(|other_tid| *other_tid != tid) {
            let sleep = SleepState::read(other_tid).filter(|it| it.is_interruptible);
            match (BlockedCall::read(other_tid), sleep) {
                (Some(call), _) if call.get_descriptor() != Some(fd) => {}
                (Some(call), Some(SleepState { switch_count, .. })) => {
                    let sample = Sample { call, switch_count, identity: None };
                    self.state.lock().samples.insert(other_tid, sample);
                }
                // Only a stop shows which call a running thread is in, but it could end that call.
                _ => _ = self.state.lock().replaced_fds.entry(other_tid).or_default().insert(fd),
            }
        }
    }

    /// Returns whether the transfer in `registers`, which a stop has interrupted for the first
    /// time, has lost its descriptor.
    pub fn has_lost_file(&self, tid: i32, registers: &Registers) -> bool {
        let call = BlockedCall::from_registers(registers);
        let Some(fd) = call.get_descriptor() else { return false };
        let (sample, is_replaced) = {
            let state = self.state.lock();
            let sample = state.samples.get(&tid).filter(|it| it.call == call).copied();
            (sample, state.is_replaced(tid, fd))
        };
        // Otherwise the sample may be that of an earlier call with the same arguments.
        let is_same_sleep = |sample: &Sample| {
            SleepState::read(tid).is_some_and(|it| it.switch_count == sample.switch_count + 1)
        };
        if !is_partial_transfer(registers) {
            return sample.is_some_and(|it| it.identity.is_none() && is_same_sleep(&it));
        }
        // The call may have started after the replacement, so that never causes `EBADF`.
        is_replaced
            || sample.is_some_and(|it| {
                it.identity.is_none() || has_other_file(tid, fd, &it) && is_same_sleep(&it)
            })
            || has_carried_less(tid, fd, registers)
    }

    /// Makes the transfers in the parent of the exited `tid` stop, before it gets `SIGCHLD`.
    ///
    /// That signal wakes one thread, but any other may dequeue it. The woken thread would then
    /// return its short count without a stop.
    ///
    /// A running thread may be in a transfer too. But its stop ends a timed wait that it enters, and
    /// redirects the signal to a sleeping thread. So it is left alone in a process with such waits.
    pub fn protect_parent(&self, tid: i32) {
        let state = self.state.lock();
        if state.sample_times.is_empty() || state.is_continuation_disabled {
            return;
        }
        drop(state);
        let Ok(status) = Fields::read(format!("/proc/{tid}/status")) else { return };
        let (Ok(pid), Ok(parent_pid)) = (status.parse::<i32>("Tgid"), status.parse("PPid")) else {
            return;
        };
        let is_threaded = self.state.lock().sample_times.contains_key(&parent_pid);
        if pid != tid || !is_threaded || !is_signal_ignored(parent_pid, libc::SIGCHLD) {
            return;
        }
        let calls = Vec::from_iter(list_threads(parent_pid).map(|it| (it, BlockedCall::read(it))));
        if calls.iter().filter_map(|it| it.1).any(|it| is_timed_wait(it.number, &it.arguments)) {
            self.state.lock().timed_wait_pids.insert(parent_pid);
        }
        let has_timed_waits = self.state.lock().timed_wait_pids.contains(&parent_pid);
        for (tid, call) in calls {
            if call.map_or(!has_timed_waits, |call| call.can_block_after_progress()) {
                self.sample_thread(tid);
                if !self.state.lock().would_stop_end_call(tid, call) {
                    let _ = ptrace::interrupt(Pid::from_raw(tid));
                }
            }
        }
    }
}

impl State {
    fn is_replaced(&self, tid: i32, fd: RawFd) -> bool {
        self.replaced_fds.get(&tid).is_some_and(|fds| fds.contains(&fd))
    }

    /// Returns whether `tid` may be in a transfer that has lost its descriptor, which Linux would
    /// complete on the old file. `call` is `None` for a running thread.
    fn would_stop_end_call(&self, tid: i32, call: Option<BlockedCall>) -> bool {
        self.samples.get(&tid).is_some_and(|it| it.identity.is_none())
            || match call.and_then(|call| call.get_descriptor()) {
                Some(fd) => self.is_replaced(tid, fd),
                None => self.replaced_fds.contains_key(&tid),
            }
    }
}

fn stat_descriptor(tid: i32, fd: RawFd) -> rustix::io::Result<Stat> {
    rustix::fs::stat(format!("/proc/{tid}/fd/{fd}"))
}

pub fn read_file_identity(tid: i32, fd: RawFd) -> rustix::io::Result<FileIdentity> {
    stat_descriptor(tid, fd).map(|status| (status.st_dev, status.st_ino))
}

/// Returns whether `fd` of the thread `tid` is closed, or is another file than `identity`.
pub fn has_changed_file(tid: i32, fd: RawFd, identity: FileIdentity) -> bool {
    read_file_identity(tid, fd).map_or_else(|error| error == Errno::NOENT, |it| it != identity)
}

fn has_other_file(tid: i32, fd: RawFd, sample: &Sample) -> bool {
    sample.identity.is_some_and(|identity| has_changed_file(tid, fd, identity))
}

pub fn read_host_pid(tid: i32) -> Option<i32> {
    Fields::read(format!("/proc/{tid}/status")).ok()?.parse("Tgid").ok()
}

fn duplicate_descriptor(tid: i32, fd: RawFd) -> Option<OwnedFd> {
    Process::open(read_host_pid(tid)?).ok()?.duplicate_descriptor(fd).ok()
}

fn duplicate_stream(tid: i32, fd: RawFd) -> Option<OwnedFd> {
    duplicate_descriptor(tid, fd).filter(|it| sockopt::socket_type(it) == Ok(SocketType::STREAM))
}

fn is_drained_connection(socket: OwnedFd) -> bool {
    let is_drained = net::getpeername(&socket).is_ok()
        && get_unacknowledged_length(&socket).is_ok_and(|length| length == 0);
    // This takes the socket's lock, under which an acknowledgement wakes the writers.
    let _ = TcpInfo::read(&socket);
    is_drained
}

/// Returns whether `fd` is a TCP socket that has carried fewer bytes than the call in `registers`.
fn has_carried_less(tid: i32, fd: RawFd, registers: &Registers) -> bool {
    let count_bytes = || {
        let socket = duplicate_stream(tid, fd)?;
        let queued_length = get_unacknowledged_length(&socket).ok()? as u64;
        let info = TcpInfo::read(&socket).ok()?;
        Some(match is_input_call(registers.orig_rax) {
            true => info.received_bytes,
            false => info.acknowledged_bytes + queued_length,
        })
    };
    count_bytes().is_some_and(|byte_count| byte_count < registers.rax as u64)
}

/// Java replaces each socket with one that is shut down, on which no call can transfer a byte.
fn is_harmful_replacement(tid: i32, source_fd: RawFd, fd: RawFd) -> bool {
    let (Ok(source), Ok(replaced)) = (stat_descriptor(tid, source_fd), stat_descriptor(tid, fd))
    else {
        return false;
    };
    let is_blocking =
        |file| rustix::fs::fcntl_getfl(file).is_ok_and(|it| !it.contains(OFlags::NONBLOCK));
    let is_shut_down = |socket: OwnedFd| {
        poll_descriptor(&socket, PollFlags::IN).contains(PollFlags::HUP)
            && get_unread_length(&socket).is_ok_and(|it| it == 0)
    };
    matches!(FileType::from_raw_mode(replaced.st_mode), FileType::Socket | FileType::Fifo)
        && (source.st_dev, source.st_ino) != (replaced.st_dev, replaced.st_ino)
        && duplicate_descriptor(tid, fd).is_some_and(is_blocking)
        && !duplicate_stream(tid, source_fd).is_some_and(is_shut_down)
}
