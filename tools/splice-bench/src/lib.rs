//! `splice bench` and `splice demo`.
//!
//! A workload run has one `driver`, which creates the services, requests the moves and hosts the
//! `coordinator`. Each `machine` runs nodes and clients, injects faults and measures resources. On
//! one machine, a single process is both. The report is computed from their results alone.
//!
//! Each `client` process and test `service` registers with the coordinator, derives the same `plan`,
//! exchanges self-verifying messages on an open-loop schedule, and streams its measurements back.
//!
//! `peers` compares the gateway's cost with that of other proxies, and `baseline` compares its
//! stall with conventional ways to move a service. The clients of all benchmarks run on one
//! `generator`.

pub mod command;

mod baseline;
mod binaries;
mod capacity;
mod client;
mod cluster;
mod control;
mod coordinator;
mod demo;
mod driver;
mod echo_service;
mod fault;
mod fleet;
mod generator;
mod linearizability;
mod local_run;
mod machine;
mod matches;
mod peers;
mod plan;
mod progress;
mod proxy;
mod random;
mod report;
mod resources;
mod role_command;
mod scenario;
mod schedule;
mod service;
mod session;
mod telemetry;
#[cfg(test)]
mod test_support;
mod time;
mod transport;
mod wave;
mod workload;
