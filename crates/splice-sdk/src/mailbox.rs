//! Lets other threads and async tasks run code on the service's event loop.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};

use crate::Context;

/// Callers wait while this many closures are queued.
pub(crate) const MAILBOX_CAPACITY: usize = 1024;

pub(crate) type Task<S> = Box<dyn FnOnce(&mut S, &mut Context) + Send>;

/// The closure did not run and never will, because the instance stopped or the service moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the instance no longer holds the service")]
pub struct MailboxClosed;

/// A handle that runs closures on the event loop, between two handlers.
///
/// A closure runs only while the instance holds the service, so its effect is either in the next
/// checkpoint or reported as [`MailboxClosed`].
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
        reply.await.map_err(|_| MailboxClosed)
    }

    /// Like [`call`](Self::call), for a thread that runs no async executor.
    pub fn call_blocking<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut S, &mut Context) -> R + Send + 'static,
    ) -> Result<R, MailboxClosed> {
        let (task, reply) = create_task(function);
        self.sender.blocking_send(task).map_err(|_| MailboxClosed)?;
        self.wake_event_loop();
        reply.blocking_recv().map_err(|_| MailboxClosed)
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

fn create_task<S, R: Send + 'static>(
    function: impl FnOnce(&mut S, &mut Context) -> R + Send + 'static,
) -> (Task<S>, oneshot::Receiver<R>) {
    let (sender, receiver) = oneshot::channel();
    let task = move |service: &mut S, context: &mut Context| {
        // The caller may have stopped waiting.
        let _ = sender.send(function(service, context));
    };
    (Box::new(task), receiver)
}
