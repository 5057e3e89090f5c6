//! The Splice gateway: terminates client connections and carries them over resumable tunnels.
//!
//! One control thread follows the route map and binds listeners. Each worker thread runs an event
//! loop that connects `splice_gateway_core` to its drivers: `tcp`, `quic` and `udp` for client legs,
//! and `links` for backend legs. A connection is handed once to the worker that owns its tunnel, so its
//! bytes cross no thread.

mod applied_versions;
mod certificates;
pub mod command;
mod compact_keys;
mod config;
mod control;
mod data_path;
mod descriptors;
mod dns;
mod evacuation;
mod hello;
mod leg;
mod links;
mod mailbox;
mod metrics;
mod outbound;
mod pinning;
mod quic;
mod recorder;
mod tcp;
mod ticket_nonce;
mod tickets;
mod token;
mod udp;
mod upgrade;
mod worker;

pub use config::{CertificateFiles, Config, IoDriver, Limits, QuicOptions, Timeouts};
pub use dns::DnsOptions;
pub use evacuation::EvacuationOptions;
pub use outbound::OutboundOptions;
