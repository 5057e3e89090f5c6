//! Runs Splice clusters on one machine, on loopback addresses or in network namespaces.

pub mod cleanup;
pub mod command;
pub mod files;
pub mod local_cluster;
pub mod loopback;
pub mod manifest;
pub mod monitoring;
pub mod namespace;
pub mod process;

mod syscalls;
