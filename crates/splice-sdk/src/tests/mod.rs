//! Tests of the SDK against a real gateway state machine, without sockets.

mod benchmarks;
mod checkpoints;
mod copied_logs;
mod damaged_checkpoint;
mod endings;
pub(crate) mod harness;
mod http;
mod isolation;
mod pings;
mod released_formats;
mod replicas;
mod streams;
