//! The traffic half of `splice bench run`.
//!
//! The benchmark driver hosts a [`Coordinator`]. Client processes and test services
//! ([`command`]) register with it, derive the same [`Plan`] from its [`RunSpec`], exchange
//! self-verifying messages on an open-loop schedule, and stream their measurements back. The
//! driver announces moves and faults, and gets a [`TrafficReport`].

mod baseline;
mod client;
pub mod command;
mod coordinator;
mod plan;
mod random;
mod service;
mod session;
mod telemetry;
#[cfg(test)]
mod test_support;
mod time;
pub mod workload;

pub use coordinator::{
    Coordinator, EntryReport, FaultId, Handover, HandoverWatch, InstanceProcess, Progress,
    ResetCounts, TimelinePoint, TrafficReport, WindowId, render_timeline,
};
pub use plan::{Plan, RunSpec, ServicePlan};
pub use telemetry::{FaultScope, INFINITE_MS, Percentiles};
pub use workload::Workload;
