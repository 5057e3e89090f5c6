//! The control node: it replicates the route map with Raft, and serves the HTTP API.
//!
//! [`bootstrap_cluster`] creates the data directories of a new cluster, and [`run_node`] runs one
//! node. The map's rules and the scheduler are in `splice-map`.

pub mod command;

mod allocator;
mod api;
mod batch;
mod bootstrap;
mod certificates;
mod clock;
mod config;
mod consensus;
mod diagnostics;
mod error;
mod feed;
mod fence_command;
mod growth_record;
mod json;
mod keys;
mod leader;
mod leader_request;
mod lifecycle;
mod member_calls;
mod membership;
mod metrics;
mod node;
mod node_releases;
mod node_token;
mod observer;
mod old_disk;
mod planning;
mod probe;
mod raft;
mod record;
mod replica;
mod reports;
mod rotation;
mod server;
mod startup;
mod storage;
mod ticket_keys;

pub use api::build_openapi_document;
pub use bootstrap::{Recovery, bootstrap_cluster, recover_node};
pub use config::Config;
pub use lifecycle::run_node;
pub use node_token::NodeTokenContents;
pub use old_disk::record_planned_members;
pub use raft::Peer;
