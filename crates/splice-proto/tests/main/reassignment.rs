//! A tunnel that passes to another gateway.

use std::sync::Arc;

use splice_proto::{
    frame::{AbortReason, GatewayProcess},
    id::Incarnation,
    settings::Settings,
    upstream::Upstream,
};

use crate::fixture::{Fixture, create_placement};

/// Continues the upstream in the gateway `name`, whose process has `boot_id`.
fn transfer_upstream(fixture: &mut Fixture, name: &'static str, boot_id: u64) {
    fixture.cut_links(|_| true);
    let (state, pools) =
        (fixture.upstream.export_state(fixture.now), Arc::new(["127.0.0.0/8".parse().unwrap()]));
    let settings = Arc::new(Settings::new(fixture.gateway_budget.clone()));
    fixture.upstream = Upstream::import_state(state, settings, pools, fixture.now).unwrap();
    fixture.upstream.reassign_tunnel(GatewayProcess { boot_id, incarnation: Incarnation(2) });
    fixture.upstream.handle_timeout(fixture.now);
    fixture.gateway_name = name;
}

#[test]
fn probe_does_not_raise_the_tunnel_version() {
    let mut fixture = Fixture::new();
    assert!(!fixture.upstream.probe_reassignment());
    fixture.run_until_idle();
    assert!(fixture.upstream.probe_reassignment() && !fixture.upstream.is_reassignable());
    fixture.upstream.request_latest_version();
    fixture.run_until_idle();
    assert!(fixture.upstream.is_reassignable());
}

#[test]
fn reassignment_is_a_change_for_the_replica() {
    let mut fixture = Fixture::new();
    fixture.open_stream();
    fixture.instances[0].write_changes(&create_placement(1), &mut Vec::new());
    assert!(!fixture.instances[0].has_stream_changes());
    transfer_upstream(&mut fixture, "other", 2);
    assert!(fixture.upstream.is_reassignment_pending());
    fixture.run_until_idle();
    assert!(!fixture.upstream.is_reassignment_pending() && fixture.at_gateway.aborted.is_empty());
    assert!(fixture.instances[0].has_stream_changes());
}

#[test]
fn upgrade_of_the_new_owner_keeps_a_pending_reassignment() {
    let mut fixture = Fixture::new();
    fixture.open_stream();
    transfer_upstream(&mut fixture, "other", 2);
    while fixture.upstream.poll_action().is_some() {}
    transfer_upstream(&mut fixture, "other", 2);
    fixture.run_until_idle();
    assert!(!fixture.upstream.is_reassignment_pending() && fixture.at_gateway.aborted.is_empty());
}

#[test]
fn gateway_that_does_not_name_the_current_owner_is_refused() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.cut_links(|_| true);
    let (stale_state, pools) = (fixture.upstream.export_state(fixture.now), Arc::new([]));
    transfer_upstream(&mut fixture, "other", 2);
    fixture.run_until_idle();
    fixture.cut_links(|_| true);
    let settings = Arc::new(Settings::new(fixture.gateway_budget.clone()));
    fixture.upstream = Upstream::import_state(stale_state, settings, pools, fixture.now).unwrap();
    fixture.gateway_tunnel().set_context(stream, ());
    transfer_upstream(&mut fixture, "third", 3);
    fixture.gateway_tunnel().set_context(stream, ());
    fixture.run_until_idle();
    assert_eq!(fixture.at_gateway.aborted, [(stream, AbortReason::UnknownTunnel)]);
    assert_eq!(fixture.at_service.aborted, []);
}
