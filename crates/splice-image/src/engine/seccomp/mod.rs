//! The seccomp filter of a program, which reports the system calls that an image cannot carry.

mod cross_mount;
pub mod filter;
mod host_links;
pub mod monitor;
pub mod observations;
mod rules;
mod writes;
