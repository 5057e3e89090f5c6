//! `splice bench` and `splice demo`.
//!
//! A run has one *driver*, which creates the services, requests the moves and collects what
//! `splice-load` measures, and one or more *machines*, which run nodes and clients, inject faults
//! and measure resources. On one machine, a single process is both. The report is computed from
//! their results alone.

pub mod command;

mod demo;
mod driver;
mod fault;
mod fleet;
mod linearizability;
mod local_run;
mod machine;
mod progress;
mod report;
mod resources;
mod scenario;
mod schedule;
