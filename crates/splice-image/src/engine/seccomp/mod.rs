//! The seccomp filter of a program, which reports the system calls that an image cannot carry.

pub mod filter;
pub mod monitor;
mod rules;
mod writes;
