//! The messages that a link sends beyond its streams' data.

use std::time::Duration;

use crate::fixture::Fixture;

/// Sends a byte to a client every 100 ms for 30 s, and returns the number of the gateway's writes.
fn count_acknowledgements(mut fixture: Fixture) -> usize {
    fixture.run_until_idle();
    let stream = fixture.open_stream();
    let (link, initial_count) = (fixture.pipes[0].gateway_link, fixture.gateway_write_count);
    for _ in 0..300 {
        fixture.service_tunnel().send_data(stream, b"x").unwrap();
        fixture.advance_time(Duration::from_millis(100));
    }
    assert_eq!(fixture.at_gateway.bytes[&stream].len(), 300);
    assert_eq!(fixture.pipes[0].gateway_link, link, "the instance closed a live link");
    fixture.gateway_write_count - initial_count
}

#[test]
fn gateway_acknowledges_one_way_traffic_every_three_seconds() {
    assert_eq!(count_acknowledgements(Fixture::new()), 10);
}

#[test]
fn one_way_traffic_keeps_a_link_with_a_short_timeout() {
    let fixture = Fixture::with_gateway_settings(16 << 20, |settings| {
        settings.link_timeout = Duration::from_millis(600);
        settings.ping_interval = Duration::from_millis(200);
    });
    assert!(count_acknowledgements(fixture) <= 100);
}
