//! The data directory: the Raft log in redb, the latest snapshot in a file.

mod compaction;
mod database;
mod entries;
mod install;
mod log;
mod mark;
mod state_machine;
#[cfg(test)]
mod tests;

pub(crate) use compaction::limit_log_size;
pub(crate) use database::{Change, Database};
pub(crate) use install::install_snapshot;
pub(crate) use log::LogStore;
pub(crate) use mark::{Mark, MarkFile};
pub(crate) use state_machine::{Raft, SnapshotFile, StateMachine};
