//! Tests of the state machines on a fake clock and in-memory links.

mod codec;
mod copied_logs;
mod fixture;
mod flow_control;
mod flush;
mod handover;
mod link_sharing;
mod overhead;
mod reassignment;
mod refusals;
mod resume;
mod upgrade;
mod versions;
