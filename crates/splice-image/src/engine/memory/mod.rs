//! The address space of a process: its mappings and its private pages.

pub mod layout;
pub mod mappings;
pub mod pages;
pub mod ranges;
pub mod restore;
mod smaps;
pub mod tracker;
pub mod vdso;
