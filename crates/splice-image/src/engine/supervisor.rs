//! The thread that traces the program for all its life.
//!
//! A thread has one tracer, and a call that the filter reports fails without it. So this thread
//! never detaches, and runs the stops of a move too. See `journal/image-call-tracing.md`.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use nix::sys::pthread::{Pthread, pthread_kill, pthread_self};
use nix::sys::signal::SigSet;
use parking_lot::{Condvar, Mutex};

use super::crashes::{self, CrashScope, wait_for_tracee};
use super::seccomp::monitor::Monitor;
use super::sys::jobs::{Job, WAKEUP_SIGNAL, install_wakeup_handler, lend_job};
use super::tracer::decode_status;

/// A signal that arrives just before the thread's `waitpid` does not end that call.
const WAKEUP_INTERVAL: Duration = Duration::from_micros(100);
/// The thread polls for this long after a stop. Stops come in series, and waking it costs more.
const SPIN_DURATION: Duration = Duration::from_micros(30);

#[derive(Clone, Default)]
pub struct Supervisor(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    thread: Option<(ThreadId, Pthread)>,
    has_ended: bool,
    jobs: Vec<Job>,
    crash_scope: Arc<Mutex<CrashScope>>,
}

impl Supervisor {
    /// Handles the stops of the calling thread's tracees, until all of them have exited.
    pub fn serve_tracees(&self, monitor: &Monitor) {
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("image-sampler".into());
            if let Err(error) = builder.spawn_scoped(scope, || monitor.call_files.run_sampler()) {
                tracing::warn!("cannot start the sampler of blocked calls: {error}");
            }
            let result = catch_unwind(AssertUnwindSafe(|| self.handle_stops(monitor)));
            monitor.call_files.stop_sampler();
            result.unwrap_or_else(|payload| resume_unwind(payload))
        })
    }

    fn handle_stops(&self, monitor: &Monitor) {
        let (state, jobs_taken) = &*self.0;
        let signals = SigSet::from(WAKEUP_SIGNAL);
        install_wakeup_handler();
        let _ = signals.thread_unblock();
        state.lock().thread = Some((thread::current().id(), pthread_self()));
        crashes::start_watch(state.lock().crash_scope.clone(), monitor.call_files.clone());
        let mut last_stop = Instant::now();
        loop {
            let mut has_ended = false;
            match wait_for_tracee(last_stop.elapsed() > SPIN_DURATION) {
                Ok(Some((tid, status))) => {
                    monitor.handle_stop(tid, decode_status(status));
                    last_stop = Instant::now();
                }
                Ok(None) => thread::yield_now(),
                Err(error) => has_ended = error.kind() != ErrorKind::Interrupted,
            }
            let jobs = {
                let mut state = state.lock();
                state.has_ended = has_ended;
                std::mem::take(&mut state.jobs)
            };
            if !jobs.is_empty() {
                jobs_taken.notify_all();
                let _ = signals.thread_block();
                jobs.into_iter().for_each(Job::run);
                let _ = signals.thread_unblock();
            }
            if has_ended {
                return;
            }
        }
    }

    pub fn set_crash_scope(&self, scope: CrashScope) {
        *self.0.0.lock().crash_scope.lock() = scope;
    }

    /// Runs `function` on the tracer's thread. The program's signals and reported calls wait
    /// meanwhile. After the program's exit it runs on the calling thread, where its requests fail.
    pub fn run<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        let (state, jobs_taken) = &*self.0;
        let mut state = state.lock();
        if state.has_ended || state.thread.is_some_and(|(id, _)| id == thread::current().id()) {
            drop(state);
            return function();
        }
        let mut result = None;
        lend_job(
            || result = Some(catch_unwind(AssertUnwindSafe(function))),
            move |job| {
                state.jobs.push(job);
                while !state.jobs.is_empty() {
                    let _ = state.thread.map(|(_, thread)| pthread_kill(thread, WAKEUP_SIGNAL));
                    jobs_taken.wait_for(&mut state, WAKEUP_INTERVAL);
                }
            },
        );
        result.expect("the thread runs every job").unwrap_or_else(|payload| resume_unwind(payload))
    }
}
