//! `splice init`: creates a cluster's certificate authority and one directory per node.

pub mod command;
pub mod layout;
pub mod rotation;
pub mod setting;
pub mod topology;

mod cluster;
mod join;
mod node_config;
mod users;

pub use cluster::{Purpose, create_operator_client, initialize_cluster, override_config};
pub use users::issue_user_key;
