//! The rules of the handover, one test each.

use std::time::Duration;

use splice_proto::{
    frame::AbortReason,
    holder::{Action, ExitReason, MoveFailure},
    id::{Epoch, Generation, InstanceId, LinkId, MapVersion},
    link::CloseReason,
    route::{GatewayRoster, Placement, Route},
    upstream,
};

use crate::fixture::{Fixture, create_placement, create_route};

fn assert_stream_works(fixture: &mut Fixture) {
    let stream = fixture.open_stream();
    fixture.gateway_tunnel().send_data(stream, b"request").unwrap();
    fixture.service_tunnel().send_data(stream, b"reply").unwrap();
    fixture.run_until_idle();
    assert_eq!(fixture.at_service.bytes[&stream], b"request");
    assert_eq!(fixture.at_gateway.bytes[&stream], b"reply");
    assert_eq!(fixture.at_gateway.aborted, []);
}

fn assert_aborted(fixture: &Fixture, expected: MoveFailure) {
    assert!(fixture.actions.iter().any(|action| {
        matches!(action, (0, Action::Aborted { epoch: Epoch(1), failure, .. }) if *failure == expected)
    }));
}

#[test]
fn frozen_instance_logs_and_acknowledges_nothing() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.grant_move(0);
    fixture.stage_target(0);
    fixture.gateway_tunnel().send_data(stream, b"late").unwrap();
    fixture.run_until_idle();
    let tunnel_id = fixture.gateway_tunnel().id();
    assert!(fixture.instances[0].tunnel_mut(tunnel_id).is_none());
    assert!(fixture.at_service.bytes.is_empty());
    fixture.release_source(0);
    fixture.run_until_idle();
    assert_eq!(fixture.at_service.bytes[&stream], b"late");
}

#[test]
fn frozen_instance_confirms_no_tunnel() {
    let mut fixture = Fixture::without_tunnel(16 << 20);
    fixture.instances[0].handle_route(&create_route(0, Some(create_placement(1))));
    fixture.stage_target(0);
    fixture.run_until_idle();
    assert!(fixture.upstream.tunnel().is_none());
    fixture.release_source(0);
    fixture.run_until_idle();
    assert_stream_works(&mut fixture);
}

#[test]
fn source_thaws_at_its_deadline_and_target_never_activates_on_a_timeout() {
    let mut fixture = Fixture::new();
    fixture.grant_move(0);
    fixture.stage_target(0);
    fixture.advance_time(Duration::from_secs(600));
    assert_aborted(&fixture, MoveFailure::FreezeTimeout(Duration::from_secs(1)));
    fixture.grant_move(0);
    fixture.release_source(0);
    assert!(!fixture.instances[0].freeze(Epoch(1), &mut Vec::new()));
    assert!(fixture.instances[0].is_running() && !fixture.instances[1].is_running());
    assert_stream_works(&mut fixture);
}

#[test]
fn gateway_that_cannot_reach_the_target_vetoes_unless_forced() {
    for force in [false, true] {
        let mut fixture = Fixture::new();
        fixture.unreachable_epochs = vec![1];
        let mut route = create_route(0, Some(create_placement(1)));
        route.pending.as_mut().unwrap().force = force;
        fixture.instances[0].handle_route(&route);
        fixture.advance_time(Duration::from_secs(3));
        assert_stream_works(&mut fixture);
        assert_eq!(fixture.instances[0].freeze(Epoch(1), &mut Vec::new()), force);
    }
}

#[test]
fn gateway_refuses_a_target_outside_the_private_pools() {
    let mut fixture = Fixture::new();
    let target = Placement { private_address: ([192, 0, 2, 1], 1).into(), ..create_placement(1) };
    fixture.instances[0].handle_route(&create_route(0, Some(target)));
    fixture.advance_time(Duration::from_secs(3));
    assert_aborted(&fixture, MoveFailure::Vetoed { gateway_name: "gateway".into() });
    assert_eq!(fixture.instances[1].accept_link(String::new()), LinkId(0), "it was never dialled");
}

#[test]
fn gateway_dials_outside_the_private_pools_once_control_names_the_target() {
    let mut fixture = Fixture::new();
    let target = Placement { private_address: ([192, 0, 2, 1], 1).into(), ..create_placement(1) };
    let route = create_route(0, Some(target));
    fixture.instances[0].handle_route(&route);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.pipes.len(), 1);
    fixture.upstream.handle_route(&route, fixture.now);
    fixture.run_until_idle();
    fixture.stage_target(0);
    fixture.release_source(0);
    assert_stream_works(&mut fixture);
}

#[test]
fn silent_gateway_follows_redirects_without_a_map_and_never_goes_back() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.unreachable_epochs = vec![0];
    fixture.cut_links(|_| true);
    for source in 0..2 {
        fixture.service_tunnel().send_data(stream, &[source as u8]).unwrap();
        fixture.grant_move(source);
        fixture.stage_target(source);
        fixture.release_source(source);
        fixture.instances[source + 1].handle_release(Epoch(source as u64 + 1));
    }
    fixture.unreachable_epochs.clear();
    fixture.advance_time(Duration::from_secs(3));
    assert_eq!(fixture.at_gateway.bytes[&stream], [0, 1]);
    fixture.upstream.handle_route(&create_route(1, None), fixture.now);
    assert_eq!(fixture.upstream.holder(), Some(&create_placement(2)));
}

#[test]
fn gateway_without_a_map_finds_the_target_after_both_links_are_cut_in_the_freeze() {
    for cut_order in [[0, 1], [1, 0]] {
        let mut fixture = Fixture::new();
        let stream = fixture.open_stream();
        fixture.grant_move(0);
        fixture.stage_target(0);
        fixture.unreachable_epochs = vec![0];
        for index in cut_order {
            fixture.cut_links(|pipe| pipe.instance_index == index);
        }
        fixture.release_source(0);
        fixture.instances[1].handle_release(Epoch(1));
        fixture.gateway_tunnel().send_data(stream, b"late").unwrap();
        fixture.advance_time(Duration::from_millis(100));
        assert_eq!(fixture.upstream.holder(), Some(&create_placement(1)), "{cut_order:?}");
        assert_eq!(fixture.at_service.bytes[&stream], b"late");
    }
}

#[test]
fn gateway_stops_dialling_a_lost_target_once_the_source_answers_again() {
    let mut fixture = Fixture::new();
    fixture.grant_move(0);
    fixture.unreachable_epochs = vec![1];
    fixture.cut_links(|_| true);
    fixture.instances[0].abort_move(Epoch(1), MoveFailure::Cancelled);
    fixture.advance_time(Duration::from_secs(1));
    fixture.unreachable_epochs.clear();
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(fixture.pipes.len(), 1);
    assert_stream_works(&mut fixture);
}

#[test]
fn released_source_redirects_until_control_has_the_new_holder() {
    let mut fixture = Fixture::new();
    fixture.grant_move(0);
    fixture.stage_target(0);
    fixture.release_source(0);
    let exit = (0, Action::Exit(ExitReason::Moved));
    fixture.advance_time(Duration::from_secs(30));
    assert!(!fixture.actions.contains(&exit));
    fixture.instances[0].handle_route(&create_route(1, None));
    fixture.advance_time(Duration::from_secs(3));
    assert!(fixture.actions.contains(&exit));
}

#[test]
fn released_source_redirects_a_gateway_with_clients_until_its_tunnel_timeout() {
    for should_return in [false, true] {
        let mut fixture = Fixture::new();
        fixture.open_stream();
        fixture.unreachable_epochs = vec![0];
        fixture.cut_links(|_| true);
        fixture.instances[0].set_min_extension_epoch(Some(Epoch(0)));
        fixture.instances[0].handle_route(&create_route(0, Some(create_placement(1))));
        fixture.stage_target(0);
        fixture.release_source(0);
        fixture.instances[0].handle_route(&create_route(1, None));
        let exit = (0, Action::Exit(ExitReason::Moved));
        fixture.advance_time(Duration::from_secs(55));
        assert!(!fixture.actions.contains(&exit));
        if should_return {
            fixture.unreachable_epochs.clear();
        }
        fixture.advance_time(Duration::from_secs(10));
        assert!(fixture.actions.contains(&exit));
        assert_eq!(fixture.at_gateway.aborted.is_empty(), should_return);
    }
}

#[test]
fn released_source_waits_briefly_for_a_gateway_whose_link_just_broke() {
    let mut fixture = Fixture::new();
    fixture.cut_links(|_| true);
    fixture.instances[0].handle_route(&create_route(0, Some(create_placement(1))));
    fixture.stage_target(0);
    fixture.release_source(0);
    fixture.instances[0].handle_route_propagated(Epoch(1));
    let exit = (0, Action::Exit(ExitReason::Moved));
    fixture.advance_time(Duration::from_millis(100));
    assert!(!fixture.actions.contains(&exit));
    assert_eq!(fixture.upstream.holder(), Some(&create_placement(1)));
    fixture.advance_time(Duration::from_millis(400));
    assert!(fixture.actions.contains(&exit));
}

#[test]
fn readdress_keeps_the_instance_running_and_frees_the_old_address() {
    let mut fixture = Fixture::new();
    let target = Placement { instance_id: InstanceId(0), ..create_placement(7) };
    fixture.instances[0].handle_route(&create_route(0, Some(target)));
    fixture.instances[0].handle_bound(target.epoch);
    assert_stream_works(&mut fixture);
    assert_eq!(fixture.upstream.holder(), Some(&target));
    fixture.instances[0].handle_route_propagated(target.epoch);
    assert_eq!(fixture.instances[0].poll_action(), Some(Action::Unbind(create_placement(0))));
}

#[test]
fn redirect_that_a_gateway_has_read_does_not_end_a_later_one() {
    let mut fixture = Fixture::new();
    fixture.open_stream();
    let targets = [7, 8].map(|it| Placement { instance_id: InstanceId(0), ..create_placement(it) });
    let holder = &mut fixture.instances[0];
    holder.set_min_extension_epoch(Some(Epoch(0)));
    for target in targets {
        let mut route = create_route(0, Some(target));
        route.holder = Some(*holder.placement());
        holder.handle_route(&route);
        holder.handle_bound(target.epoch);
        fixture.now += Duration::from_secs(1);
        holder.handle_time(fixture.now);
    }
    fixture.unreachable_epochs = vec![7];
    fixture.run_until_idle();
    assert_eq!(fixture.upstream.holder(), Some(&targets[0]));
    fixture.instances[0].handle_route_propagated(Epoch(8));
    fixture.advance_time(Duration::from_secs(1));
    assert!(!fixture.actions.contains(&(0, Action::Unbind(targets[0]))));
}

#[test]
fn gateway_sends_nothing_to_another_instance_at_the_address() {
    let Fixture { mut upstream, now, .. } = Fixture::without_tunnel(16 << 20);
    let Some(upstream::Action::Dial { link, .. }) = upstream.poll_action() else { panic!() };
    upstream.handle_link_established(link, InstanceId(99), now);
    assert!(!upstream.has_output(link));
    let reason = CloseReason::Identity;
    assert_eq!(upstream.poll_action(), Some(upstream::Action::Close { link, reason }));
}

#[test]
fn new_generation_resets_streams_and_stops_the_holder() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    let route = Route { generation: Generation(2), holder: None, ..create_route(0, None) };
    fixture.upstream.handle_route(&route, fixture.now);
    fixture.upstream.handle_route(&create_route(0, None), fixture.now);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.at_gateway.aborted, [(stream, AbortReason::Takeover)]);
    assert!(fixture.pipes.is_empty());
    fixture.instances[0].handle_route(&route);
    assert_eq!(fixture.instances[0].poll_action(), Some(Action::Exit(ExitReason::Fenced)));
}

#[test]
fn removed_gateway_is_refused_by_the_holder_and_by_its_target() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.grant_move(0);
    let roster = GatewayRoster { version: MapVersion(5), incarnations: Vec::new() };
    fixture.instances[0].handle_roster(&roster);
    fixture.gateway_tunnel().send_data(stream, b"late").unwrap();
    fixture.advance_time(Duration::from_secs(1));
    fixture.stage_target(0);
    fixture.release_source(0);
    fixture.upstream.handle_route(&create_route(1, None), fixture.now);
    fixture.advance_time(Duration::from_secs(1));
    assert!(fixture.pipes.is_empty() && fixture.at_service.bytes.is_empty());
}

#[test]
fn holder_discards_unread_input_after_a_long_pause() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.gateway_tunnel().send_data(stream, b"unread").unwrap();
    fixture.now += Duration::from_secs(100);
    fixture.instances[0].handle_time(fixture.now);
    fixture.run_until_idle();
    assert!(fixture.at_service.bytes.is_empty());
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.at_service.bytes[&stream], b"unread");
}

#[test]
fn quiescing_and_freezing_share_one_timeout() {
    for should_freeze in [false, true] {
        let mut fixture = Fixture::new();
        fixture.grant_move(0);
        fixture.instances[0].start_pause(Epoch(1), fixture.now);
        let pause_time = Some(fixture.now);
        fixture.advance_time(Duration::from_millis(950));
        assert!(fixture.instances[0].handover_step(Epoch(1)).is_some());
        if should_freeze {
            fixture.freeze_source(0);
        }
        fixture.advance_time(Duration::from_millis(50));
        let failure = MoveFailure::FreezeTimeout(Duration::from_secs(1));
        assert!(
            fixture
                .actions
                .contains(&(0, Action::Aborted { epoch: Epoch(1), failure, pause_time }))
        );
    }
}

#[test]
fn gateway_that_missed_the_move_finds_the_active_target_of_a_dead_source() {
    let mut fixture = Fixture::new();
    let stream = fixture.open_stream();
    fixture.unreachable_epochs.push(0);
    fixture.cut_links(|_| true);
    fixture.grant_move(0);
    fixture.advance_time(Duration::from_millis(500));
    fixture.stage_target(0);
    fixture.release_source(0);
    fixture.instances[1].handle_release(Epoch(1));
    fixture.upstream.handle_route(&create_route(0, Some(create_placement(1))), fixture.now);
    fixture.gateway_tunnel().send_data(stream, b"request").unwrap();
    fixture.advance_time(Duration::from_secs(3));
    assert_eq!(fixture.upstream.holder().unwrap().epoch, Epoch(1));
    assert_eq!(fixture.at_service.bytes[&stream], b"request");
}

#[test]
fn standby_link_from_before_the_tunnel_is_not_used() {
    let mut fixture = Fixture::without_tunnel(16 << 20);
    fixture.upstream.handle_route(&create_route(0, Some(create_placement(1))), fixture.now);
    fixture.run_turn(0, 0);
    fixture.cut_links(|_| true);
    fixture.advance_time(Duration::from_millis(100));
    assert!(fixture.upstream.tunnel().is_some());
    assert!(fixture.pipes.iter().all(|pipe| pipe.instance_index == 0));
}

#[test]
fn later_grant_replaces_the_target_of_a_move_whose_abort_the_gateway_missed() {
    for is_first_target_dialled in [false, true] {
        let mut fixture = Fixture::new();
        let stream = fixture.open_stream();
        fixture.unreachable_epochs.extend([0, 1]);
        fixture.cut_links(|_| true);
        fixture.upstream.handle_route(&create_route(0, Some(create_placement(1))), fixture.now);
        if is_first_target_dialled {
            fixture.advance_time(Duration::from_secs(3));
        }
        let route = create_route(0, Some(create_placement(2)));
        fixture.upstream.handle_route(&route, fixture.now);
        fixture.instances[0].handle_route(&route);
        fixture.advance_time(Duration::from_millis(500));
        let mut checkpoint = Vec::new();
        assert!(fixture.instances[0].freeze(Epoch(2), &mut checkpoint));
        fixture.instances[2].restore_checkpoint(&checkpoint).unwrap();
        fixture.instances[0].handle_staged(Epoch(2));
        fixture.instances[2].handle_release(Epoch(2));
        fixture.gateway_tunnel().send_data(stream, b"request").unwrap();
        fixture.advance_time(Duration::from_secs(3));
        assert_eq!(fixture.upstream.holder().unwrap().epoch, Epoch(2));
        assert_eq!(fixture.at_service.bytes[&stream], b"request");
    }
}

#[test]
fn final_attempt_of_a_terminating_holder_may_pause_for_longer() {
    use splice_proto::holder::Termination;
    for (termination, timeout_s) in
        [(Termination::WithRetries, 1), (Termination::WithoutRetries, 10)]
    {
        let mut fixture = Fixture::new();
        fixture.instances[0].start_termination(termination);
        fixture.grant_move(0);
        fixture.stage_target(0);
        fixture.advance_time(Duration::from_secs(20));
        assert_aborted(&fixture, MoveFailure::FreezeTimeout(Duration::from_secs(timeout_s)));
    }
}
