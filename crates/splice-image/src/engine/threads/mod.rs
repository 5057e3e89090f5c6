//! The kernel state of single threads.

mod credentials;
pub mod interrupted;
pub mod scheduling;
pub mod sleep_time;
pub mod state;
