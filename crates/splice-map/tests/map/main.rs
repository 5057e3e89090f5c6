//! Tests of the map and the scheduler through their public API, on a fake clock.

mod addresses;
mod admission;
mod affinity;
mod client_errors;
mod client_model;
mod failed_builds;
mod finish;
mod fleet;
mod formats;
mod handover;
mod health;
mod join;
mod loss;
mod ownership;
mod placement;
mod problems;
mod random_faults;
mod recovery;
mod registration;
mod restore;
mod revisions;
mod rollouts;
mod service_batches;
mod services;
mod steering;
mod takeover;
