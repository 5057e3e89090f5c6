//! The kernel state of single threads.

mod blocked;
pub mod call_files;
pub mod continuation;
mod credentials;
pub mod interrupted;
pub mod remainder;
pub mod scheduling;
pub mod sleep_time;
pub mod state;
