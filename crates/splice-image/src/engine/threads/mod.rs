//! The kernel state of single threads.

pub mod continuation;
mod credentials;
pub mod interrupted;
pub mod remainder;
pub mod scheduling;
pub mod sleep_time;
pub mod state;
