//! The transfer of connections from a running gateway process to a new one.

pub mod format;
