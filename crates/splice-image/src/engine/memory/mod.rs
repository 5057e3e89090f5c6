//! The address space of a process: its mappings and its private pages.

pub mod layout;
pub mod mappings;
pub mod pages;
pub mod ranges;
pub mod raw_clock;
pub mod restore;
pub mod robust_lists;
mod smaps;
pub mod tracker;
pub mod vdso;
