//! The Splice gateway.

mod config;

pub use config::{CertificateFiles, Config, Limits, Timeouts};
