//! A thread that runs a [`Driver`], which other threads may lock.

use std::{
    io,
    ops::{Deref, DerefMut},
    sync::Arc,
    thread,
    time::Instant,
};

use mio::{Events, Poll, Registry, Token, Waker, event::Event};
use parking_lot::{Mutex, MutexGuard};

const WAKER_TOKEN: Token = Token(0);
/// A driver's own tokens start here.
pub(crate) const FIRST_TOKEN: usize = 1;
const EVENT_CAPACITY: usize = 256;

pub trait Driver: Send + 'static {
    fn handle_event(&mut self, event: &Event);

    /// Returns when the next turn is due without an event.
    fn run_turn(&mut self, now: Instant) -> Option<Instant>;
}

/// A handle of the thread. Clones share it, and it ends with the last.
pub struct EventLoop<D>(Arc<Shared<D>>);

struct Shared<D> {
    driver: Mutex<D>,
    waker: Arc<Waker>,
}

/// No turn runs while this exists, and one follows it.
pub struct DriverGuard<'a, D>(MutexGuard<'a, D>, &'a Waker);

impl<D: Driver> EventLoop<D> {
    /// The thread calls `handle_failure` if it fails or panics, after which no socket is served.
    pub fn spawn(
        create_driver: impl FnOnce(Registry) -> io::Result<D>,
        handle_failure: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let mut poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let driver = Mutex::new(create_driver(poll.registry().try_clone()?)?);
        let shared = Arc::new(Shared { driver, waker: waker.clone() });
        let weak = Arc::downgrade(&shared);
        let run_loop = move || {
            // Closing the waker would discard its last event.
            let (_waker, mut deadline) = (waker, None::<Instant>);
            let mut events = Events::with_capacity(EVENT_CAPACITY);
            loop {
                let timeout = deadline.map(|it| it.saturating_duration_since(Instant::now()));
                match poll.poll(&mut events, timeout) {
                    Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                    _ => {}
                }
                let Some(shared) = weak.upgrade() else { return Ok(()) };
                let mut driver = shared.driver.lock();
                let events = events.iter().filter(|event| event.token() != WAKER_TOKEN);
                events.for_each(|event| driver.handle_event(event));
                deadline = driver.run_turn(Instant::now());
                MutexGuard::unlock_fair(driver);
            }
        };
        thread::Builder::new().name("outbound".into()).spawn(move || {
            match std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_loop)) {
                Ok(Ok(())) => return,
                Ok(Err(error)) => tracing::error!(%error, "the outbound thread has failed"),
                Err(_) => tracing::error!("the outbound thread has panicked"),
            }
            handle_failure();
        })?;
        Ok(Self(shared))
    }

    pub fn lock(&self) -> DriverGuard<'_, D> {
        DriverGuard(self.0.driver.lock(), &self.0.waker)
    }

    /// Like [`Self::lock`], without causing a turn.
    pub fn inspect<T>(&self, read: impl FnOnce(&D) -> T) -> T {
        read(&self.0.driver.lock())
    }
}

impl<D> Clone for EventLoop<D> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<D> Drop for Shared<D> {
    fn drop(&mut self) {
        let _ = self.waker.wake();
    }
}

impl<D> Deref for DriverGuard<'_, D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.0
    }
}

impl<D> DerefMut for DriverGuard<'_, D> {
    fn deref_mut(&mut self) -> &mut D {
        &mut self.0
    }
}

impl<D> Drop for DriverGuard<'_, D> {
    fn drop(&mut self) {
        // A write to an eventfd cannot fail.
        let _ = self.1.wake();
    }
}
