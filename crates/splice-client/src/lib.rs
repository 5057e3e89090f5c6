//! A client of the control API. It fails over between control nodes, and runs on any Tokio runtime.
//!
//! ```no_run
//! # async fn example(client: splice_client::ControlClient) -> Result<(), splice_client::Error> {
//! let status: splice_api::Status = client.get(splice_api::path::STATUS).send().await?;
//! # Ok(()) }
//! ```

mod addresses;
mod client;
mod config;
mod error;
mod failover;
mod pool;
mod relay;
mod renewal;
mod reporter;
mod request;
mod retry_gate;
mod watch;

pub use addresses::ControlAddresses;
pub use client::ControlClient;
pub use config::OperatorConfig;
pub use error::Error;
pub use relay::{bind_relay_socket, serve_relay};
pub use reporter::Reporter;
pub use request::Request;
pub use watch::Watch;
