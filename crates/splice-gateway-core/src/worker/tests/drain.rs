//! The paced drain. The fixture's instances ignore its requests.

use std::{sync::Arc, time::Duration};

use splice_proto::{frame::AbortReason, id::Incarnation};

use super::fixture::Fixture;
use crate::{ClientEvent, ClientKey, MapUpdate};

fn set_period(fixture: &mut Fixture, period_s: Option<u64>) {
    let (incarnation, drain_period) = (Incarnation(1), period_s.map(Duration::from_secs));
    let update = MapUpdate { incarnation, drain_period, ..MapUpdate::default() };
    fixture.core.handle_map_update(Arc::new(update));
}

fn connect_clients(fixture: &mut Fixture, count: usize) -> Vec<ClientKey> {
    let service = fixture.create_service(1, 1);
    let keys: Vec<_> = (0..count).map(|_| fixture.connect_client(&service)).collect();
    keys.iter().for_each(|&key| _ = fixture.expect_stream(key));
    keys
}

/// Advances one second, and removes from `keys` the clients whose close has begun.
fn count_new_closes(fixture: &mut Fixture, keys: &mut Vec<ClientKey>) -> usize {
    fixture.advance_time(1);
    keys.extract_if(.., |key| fixture.take_events(*key).contains(&ClientEvent::Draining)).count()
}

#[test]
fn closes_are_spread_evenly_until_a_cancellation() {
    let mut fixture = Fixture::new();
    let mut keys = connect_clients(&mut fixture, 50);
    let counts = [Some(10), Some(10), Some(10), None, None, Some(1)].map(|period_s| {
        set_period(&mut fixture, period_s);
        count_new_closes(&mut fixture, &mut keys)
    });
    assert_eq!(counts, [5, 5, 5, 0, 0, 35]);
}

#[test]
fn late_client_of_an_instance_that_ignores_requests_is_ended_by_the_gateway() {
    let mut fixture = Fixture::new();
    set_period(&mut fixture, Some(1));
    let key = connect_clients(&mut fixture, 1)[0];
    let end = ClientEvent::TunnelLost(AbortReason::GatewayShutdown);
    fixture.advance_time(5);
    assert!(!fixture.take_events(key).contains(&end));
    fixture.advance_time(1);
    assert!(fixture.take_events(key).contains(&end));
    fixture.advance_time(super::fixture::LINGER_TIMEOUT_S);
    let reset = ClientEvent::Failed(AbortReason::GatewayShutdown.into());
    assert!(fixture.take_events(key).contains(&reset));
}
