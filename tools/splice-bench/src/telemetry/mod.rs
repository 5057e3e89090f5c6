//! Measurement inside client processes and test services, and its transport to the coordinator.
//!
//! An event loop only appends to a [`Recorder`]. A background thread attributes the samples to
//! moves and faults, and sends one value per connection per move.

mod attribution;
mod clock;
mod fault;
mod histogram;
mod link;
mod polling_link;
mod recorder;
mod recovery;
pub mod wire;

pub use attribution::{Attributor, get_timeline_step};
pub use clock::{Estimate, read_boot_id, read_monotonic_clock};
pub use fault::{FaultRecord, FaultScope};
pub use histogram::{Histogram, INFINITE, INFINITE_MS, Percentiles};
pub use link::CoordinatorLink;
pub use polling_link::PollingLink;
pub use recorder::{Counter, Counters, Dial, MAX_DIAGNOSTIC_COUNT, Recorder, Reset, ResetCause};
