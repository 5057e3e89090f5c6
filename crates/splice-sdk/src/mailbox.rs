//! Lets other threads and async tasks run code on the service's event loop.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    thread,
};

use tokio::sync::{mpsc, oneshot};

use crate::{Context, Service};

/// Callers wait while this many closures are queued.
pub(crate) const MAILBOX_CAPACITY: usize = 1024;

thread_local! {
    /// An event loop has run on this thread.
    static IS_EVENT_LOOP_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(crate) type Task<S> = Box<dyn FnOnce(&mut S, &mut Context) + Send>;

/// The closure did not run and never will, because the instance stopped or the service moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the instance no longer holds the service")]
pub struct MailboxClosed;

/// A handle that runs closures on the event loop, between two handlers.
///
/// A closure runs only while the instance holds the service, so its effect is either in the next
/// checkpoint or reported as [`MailboxClosed`]. The checkpoint waits for closures that were queued
/// when the pause began, or while a [`MoveHold`](crate::MoveHold) existed. The panic of a closure
/// continues in its caller.
pub struct Mailbox<S> {
    sender: mpsc::Sender<Task<S>>,
    waker: Arc<mio::Waker>,
}

impl<S> Mailbox<S> {
    /// Runs `function` on the event loop and returns its result. Works on any async executor.
    pub async fn call<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut S, &mut Context) -> R + Send + 'static,
    ) -> Result<R, MailboxClosed> {
        let (task, reply) = create_task(function);
        self.sender.send(task).await.map_err(|_| MailboxClosed)?;
        self.wake_event_loop();
        unwrap_reply(reply.await)
    }

    /// Like [`call`](Self::call), for a thread that runs no async executor.
    ///
    /// # Panics
    /// On the thread of the event loop, where it would deadlock.
    pub fn call_blocking<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut S, &mut Context) -> R + Send + 'static,
    ) -> Result<R, MailboxClosed> {
        assert!(
            !IS_EVENT_LOOP_THREAD.get() || self.sender.is_closed(),
            "Mailbox::call_blocking was called on the thread of the event loop"
        );
        let (task, reply) = create_task(function);
        self.sender.blocking_send(task).map_err(|_| MailboxClosed)?;
        self.wake_event_loop();
        unwrap_reply(reply.blocking_recv())
    }

    pub(crate) fn new(waker: Arc<mio::Waker>) -> (Self, mpsc::Receiver<Task<S>>) {
        let (sender, receiver) = mpsc::channel(MAILBOX_CAPACITY);
        (Self { sender, waker }, receiver)
    }

    fn wake_event_loop(&self) {
        // The task is already queued; without the wake-up it runs on the next periodic turn.
        let _ = self.waker.wake();
    }
}

impl<S> Clone for Mailbox<S> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: Arc::clone(&self.waker) }
    }
}

impl Context {
    /// Runs the closures that are queued now.
    pub(crate) fn run_tasks<S: Service>(
        &mut self,
        service: &mut S,
        tasks: &mut mpsc::Receiver<Task<S>>,
    ) {
        // A thread may queue a closure and then drop its hold, so the hold is read first.
        let was_held = self.move_holds.is_pause_waiting && self.move_holds.is_held();
        for _ in 0..tasks.len() {
            let Ok(task) = tasks.try_recv() else { break };
            self.request_checkpoint();
            task(service, self);
            self.dispatch_notifications(service);
        }
        if self.move_holds.is_pause_waiting {
            self.move_holds.is_pause_waiting = was_held || self.move_holds.is_held();
        }
    }
}

pub(crate) fn mark_event_loop_thread() {
    IS_EVENT_LOOP_THREAD.set(true);
}

fn unwrap_reply<R>(
    reply: Result<thread::Result<R>, oneshot::error::RecvError>,
) -> Result<R, MailboxClosed> {
    Ok(reply.map_err(|_| MailboxClosed)?.unwrap_or_else(|payload| resume_unwind(payload)))
}

fn create_task<S, R: Send + 'static>(
    function: impl FnOnce(&mut S, &mut Context) -> R + Send + 'static,
) -> (Task<S>, oneshot::Receiver<thread::Result<R>>) {
    let (sender, receiver) = oneshot::channel();
    let task = move |service: &mut S, context: &mut Context| {
        // The caller may have stopped waiting.
        let _ = sender.send(catch_unwind(AssertUnwindSafe(|| function(service, context))));
    };
    (Box::new(task), receiver)
}
