//! The I/O half of the SDK: one mio event loop, and one thread that talks to the control nodes.

mod acceptor;
mod control;
mod endpoints;
mod event_loop;
mod health;
mod launch;
mod probes;
mod report_files;
mod socket;
pub(crate) mod token;

pub use event_loop::set_exit_cause;
pub(crate) use health::COPIED_BYTES;
pub use health::set_host_requirements;
pub use report_files::claim_launch;
use std::{io, net::SocketAddr, sync::Arc};

use token::EventSource;
use tokio::sync::mpsc;

use crate::{Error, Mailbox, Options, Service, mailbox::Task};

/// Why an instance could not start or continue.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RunError {
    /// The launch file or an environment variable is missing or invalid.
    #[error("{0}")]
    Launch(String),
    #[error("cannot join the cluster: {0}")]
    Join(Error),
    #[error("cannot listen on the private address {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    /// `handle_start` failed, or the service called [`Context::fail`](crate::Context::fail).
    #[error("{0}")]
    Service(Error),
    #[error("the event loop failed")]
    Io(#[from] io::Error),
}

/// Runs `service` with the default [`Options`]. See [`Runtime::run`].
pub fn run(service: impl Service) -> Result<(), RunError> {
    Runtime::new(Options::default())?.run(service)
}

/// Runs on the control thread for each view, also while the event loop is blocked.
pub(crate) type ViewObserver =
    fn(&splice_api::InstanceView, &splice_api::Launch, &splice_identity::Credentials);

/// An event loop that has not started yet.
pub struct Runtime<S> {
    options: Options,
    poll: mio::Poll,
    waker: Arc<mio::Waker>,
    mailbox: Mailbox<S>,
    tasks: mpsc::Receiver<Task<S>>,
    observe_view: ViewObserver,
}

impl<S: Service> Runtime<S> {
    pub fn new(options: Options) -> Result<Self, RunError> {
        let poll = mio::Poll::new()?;
        let waker = Arc::new(mio::Waker::new(poll.registry(), EventSource::Waker.into())?);
        let (mailbox, tasks) = Mailbox::new(Arc::clone(&waker));
        Ok(Self { options, poll, waker, mailbox, tasks, observe_view: |_, _, _| {} })
    }

    /// Lets the sidecar follow what control says about the instance.
    #[doc(hidden)]
    pub fn with_view_observer(self, observe_view: ViewObserver) -> Self {
        Self { observe_view, ..self }
    }

    /// Returns a handle through which other threads reach the service.
    pub fn mailbox(&self) -> Mailbox<S> {
        self.mailbox.clone()
    }

    /// Runs `service` on this thread until it has moved away or is stopped. The process should
    /// then exit. The thread must not belong to an async runtime.
    ///
    /// The instance's identity comes from `SPLICE_LAUNCH_FILE`, which an agent sets, or from
    /// `SPLICE_JOIN_TOKEN`. On SIGTERM a holder asks to be moved before it stops.
    pub fn run(self, service: S) -> Result<(), RunError> {
        event_loop::run_instance(self, service)
    }
}
