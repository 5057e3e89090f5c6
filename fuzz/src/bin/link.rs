//! Tunnel frames at both ends of an attached link.
#![no_main]

#[path = "../../../crates/splice-proto/tests/main/fixture.rs"]
mod fixture;

/// The fixture would never be idle, because an incomplete message stays in its pipe.
const TURN_COUNT: usize = 6;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_link_input(input, &[]);
    check_link_input(&[], input);
});

/// No input may overdraw or leak the gateway's memory budget.
fn check_link_input(to_instance: &[u8], to_gateway: &[u8]) {
    let mut fixture = fixture::Fixture::new();
    fixture.open_stream();
    fixture.pipes[0].to_instance = to_instance.into();
    fixture.pipes[0].to_gateway = to_gateway.into();
    for _ in 0..TURN_COUNT {
        fixture.run_turn(usize::MAX, usize::MAX);
    }
    let budget = fixture.gateway_budget.clone();
    assert!(budget.used() <= budget.limit());
    drop(fixture);
    assert_eq!(budget.used(), 0);
}
