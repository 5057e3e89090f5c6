//! Tunnel frames at both ends of an attached link, and the frames of the sidecar protocol.
#![no_main]

#[path = "../../../crates/splice-proto/tests/main/fixture.rs"]
mod fixture;
#[path = "../../../crates/splice-sidecar/src/bridge/frame.rs"]
mod sidecar_frame;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_link_input(input, &[]);
    check_link_input(&[], input);
    let mut unread = input;
    while let Ok(Some(frame)) = sidecar_frame::Frame::decode(&mut unread) {
        assert!(input[..input.len() - unread.len()].ends_with(frame.payload));
    }
});

/// No input may overdraw or leak the gateway's memory budget.
fn check_link_input(to_instance: &[u8], to_gateway: &[u8]) {
    let mut fixture = fixture::Fixture::new();
    fixture.open_stream();
    fixture.pipes[0].to_instance = to_instance.into();
    fixture.pipes[0].to_gateway = to_gateway.into();
    fixture.run_until_idle();
    let budget = fixture.gateway_budget.clone();
    assert!(budget.used() <= budget.limit());
    drop(fixture);
    assert_eq!(budget.used(), 0);
}
