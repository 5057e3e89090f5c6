//! The data directory: the Raft log in redb, the latest snapshot in a file.

mod database;
mod entries;
mod log;
mod mark;
pub(crate) mod record;
mod state_machine;
#[cfg(test)]
mod tests;

pub(crate) use database::{Change, Database};
pub(crate) use log::LogStore;
pub(crate) use mark::{Mark, MarkFile};
pub(crate) use state_machine::{SnapshotFile, StateMachine};
