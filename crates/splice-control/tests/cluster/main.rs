//! Tests of control clusters made of real processes on loopback addresses.

mod access;
mod api;
mod fixture;
mod linearizability;
mod memory;
mod recovery;
mod relay;
mod revocation;
mod watch;

#[test]
#[ignore = "the entry point of the node processes that the other tests start"]
fn run_node_process() {
    fixture::run_node_if_requested();
}
