//! The host agent. It starts and supervises instances, and assigns their private addresses.

mod config;

pub use config::Config;
