//! The time of proposals and of the scheduler: Unix time that advances with the monotonic clock.
//!
//! A follower takes it from the leader when a proposal shows a difference, so a new leader continues
//! its predecessor's time. It follows a step of the wall clock only through a proposal that moves
//! every timer in the map by the same amount.

use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::RwLock;

pub(crate) struct ClusterClock {
    /// The time in milliseconds at one instant.
    origin: Mutex<(u64, Instant)>,
    /// A proposal holds it from reading the time until it is in the log, and a step exclusively.
    pub step_lock: RwLock<()>,
}

pub(crate) fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Default for ClusterClock {
    fn default() -> Self {
        Self {
            origin: Mutex::new((get_unix_time_ms(), Instant::now())),
            step_lock: RwLock::new(()),
        }
    }
}

impl ClusterClock {
    pub fn get_time_ms(&self) -> u64 {
        let (time_ms, instant) = *self.origin.lock();
        time_ms + instant.elapsed().as_millis() as u64
    }

    pub fn set_time_ms(&self, time_ms: u64) {
        *self.origin.lock() = (time_ms, Instant::now());
    }
}
