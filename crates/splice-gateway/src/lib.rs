//! The Splice gateway: terminates client connections and carries them over resumable tunnels.
//!
//! One control thread follows the route map and binds listeners. Each worker thread runs an event
//! loop with client legs on one side and a `backend` of tunnels and links on the other. A
//! connection is handed once to the worker that owns its tunnel, so its bytes cross no thread.

mod backend;
mod certificates;
mod close_log;
pub mod command;
mod config;
mod control;
mod descriptors;
mod directory;
mod http;
mod mailbox;
mod metrics;
mod quic;
mod service;
mod shared;
mod tcp;
mod token;
mod worker;

pub use config::{CertificateFiles, Config, Limits, QuicOptions, Timeouts};
