//! Passes a borrowing closure to a thread that blocks in `waitpid`.

use std::sync::mpsc;

use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

/// Its default action is to be ignored, and the caller's process has no other use for it.
pub const WAKEUP_SIGNAL: Signal = Signal::SIGURG;

pub struct Job {
    function: Box<dyn FnOnce() + Send>,
    /// It is dropped after `function`, which ends the wait in [`lend_job`].
    guard: mpsc::Sender<()>,
}

impl Job {
    pub fn run(self) {
        (self.function)();
        drop(self.guard);
    }
}

struct CompletionWaiter(mpsc::Receiver<()>);

impl Drop for CompletionWaiter {
    fn drop(&mut self) {
        let _ = self.0.recv();
    }
}

/// Passes `function` to `submit`, and returns once the job has run or has been dropped.
pub fn lend_job<'a>(function: impl FnOnce() + Send + 'a, submit: impl FnOnce(Job)) {
    let (guard, receiver) = mpsc::channel();
    let _waiter = CompletionWaiter(receiver);
    let function: Box<dyn FnOnce() + Send + 'a> = Box::new(function);
    // SAFETY: only the lifetime changes, and `_waiter` blocks until `function` no longer exists.
    let function: Box<dyn FnOnce() + Send> = unsafe { std::mem::transmute(function) };
    submit(Job { function, guard });
}

/// Makes [`WAKEUP_SIGNAL`] end a blocking call with `EINTR`.
pub fn install_wakeup_handler() {
    extern "C" fn ignore_signal(_: i32) {}
    let handler = SigHandler::Handler(ignore_signal);
    // SAFETY: the handler does nothing.
    unsafe {
        sigaction(WAKEUP_SIGNAL, &SigAction::new(handler, SaFlags::empty(), SigSet::empty()))
    }
    .expect("the signal can be handled");
}
