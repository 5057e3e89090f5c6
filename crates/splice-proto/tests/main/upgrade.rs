//! An upstream that moves to another process of its gateway during a move.

use std::{sync::Arc, time::Duration};

use splice_proto::{route::Placement, settings::Settings, upstream::Upstream};

use crate::fixture::{Fixture, create_placement, create_route};

fn upgrade_gateway(fixture: &mut Fixture) {
    let (state, pools) =
        (fixture.upstream.export_state(fixture.now), Arc::new(["127.0.0.0/8".parse().unwrap()]));
    let settings = Arc::new(Settings::new(fixture.gateway_budget.clone()));
    fixture.upstream = Upstream::import_state(state, settings, pools, fixture.now).unwrap();
}

#[test]
fn target_outside_the_private_pools_stays_granted() {
    let mut fixture = Fixture::new();
    let target = Placement { private_address: ([192, 0, 2, 1], 1).into(), ..create_placement(1) };
    let route = create_route(0, Some(target));
    fixture.upstream.handle_route(&route, fixture.now);
    upgrade_gateway(&mut fixture);
    fixture.instances[0].handle_route(&route);
    fixture.run_until_idle();
    assert!(fixture.pipes.iter().any(|pipe| pipe.instance_index == 1), "the target is not dialled");
}

#[test]
fn target_whose_veto_was_lost_is_dialled_after_the_source_has_exited() {
    let mut fixture = Fixture::new();
    fixture.grant_move(0);
    fixture.stage_target(0);
    fixture.cut_links(|pipe| pipe.instance_index == 1);
    upgrade_gateway(&mut fixture);
    fixture.unreachable_epochs = vec![0];
    fixture.cut_links(|_| true);
    fixture.advance_time(Duration::from_secs(1));
    assert!(fixture.pipes.iter().any(|pipe| pipe.instance_index == 1), "the target is not dialled");
}

#[test]
fn announced_replica_is_dialled_after_the_holder_is_lost() {
    let mut fixture = Fixture::new();
    fixture.instances[1].become_replica();
    fixture.instances[0].announce_replicas(vec![create_placement(1)]);
    fixture.run_until_idle();
    upgrade_gateway(&mut fixture);
    fixture.run_until_idle();
    fixture.unreachable_epochs = vec![0];
    fixture.cut_links(|_| true);
    fixture.advance_time(Duration::from_secs(1));
    assert!(
        fixture.pipes.iter().any(|pipe| pipe.instance_index == 1),
        "the replica is not dialled"
    );
    assert!(!fixture.instances[1].is_promoted());
}
