//! Creates Splice clusters: node directories for real machines, and whole clusters on one machine,
//! on loopback addresses or in network namespaces.

pub mod cleanup;
pub mod command;
pub mod init;
pub mod layout;
pub mod local_cluster;
pub mod loopback;
pub mod manifest;
pub mod monitoring;
pub mod namespace;
pub mod process;
pub mod setting;
pub mod topology;

mod node_config;
mod syscalls;
