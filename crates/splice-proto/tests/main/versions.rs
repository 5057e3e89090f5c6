//! Compatibility of link messages with release 0.4.0, and the negotiation of later versions.

use splice_proto::{
    frame::{LinkMessage, Message},
    holder::{MoveFailure, TunnelCopies},
    id::Epoch,
    version::{DEFAULT_WIRE_VERSION, MAX_WIRE_VERSION},
};

use crate::fixture::{Fixture, create_placement};

fn decode_messages(mut input: &[u8]) -> Vec<Message> {
    std::iter::from_fn(|| {
        let decoded = Message::decode(input).unwrap()?;
        input = &input[decoded.size..];
        Some(decoded.message)
    })
    .collect()
}

/// Returns a fixture whose instance saw `max_wire_version` in the gateway's `Hello`.
fn connect_with_version(max_wire_version: u32) -> Fixture {
    let mut fixture = Fixture::without_tunnel(16 << 20);
    fixture.run_turn(0, 0);
    let to_instance = &mut fixture.pipes[0].to_instance;
    for mut message in decode_messages(&std::mem::take(to_instance)) {
        if let Message::Link(LinkMessage::Hello(hello)) = &mut message {
            hello.max_wire_version = max_wire_version;
        }
        message.encode(&[], to_instance);
    }
    fixture.run_until_idle();
    fixture
}

#[test]
fn released_messages_decode() {
    splice_golden::assert_samples_decode!("message", Message);
}

#[test]
fn released_messages_are_a_prefix_of_their_current_encoding() {
    for (body, expected) in splice_golden::list_samples("message") {
        let released = [&(body.len() as u16).to_le_bytes()[..], &body].concat();
        let mut encoded = Vec::new();
        decode_messages(&released)[0].encode(&[], &mut encoded);
        assert!(encoded[2..].starts_with(&body), "{expected}");
    }
}

/// Returns the tunnel's version at the gateway and at the running instance.
fn get_versions(fixture: &mut Fixture) -> [u32; 2] {
    fixture.run_until_idle();
    [fixture.gateway_tunnel().wire_version(), fixture.service_tunnel().wire_version()]
}

/// Runs a turn in which the receivers ignore the payloads of link messages, as release 0.4.0 does.
fn drop_version_requests(fixture: &mut Fixture) {
    fixture.run_turn(0, 0);
    let pipe = &mut fixture.pipes[0];
    for bytes in [&mut pipe.to_instance, &mut pipe.to_gateway] {
        let messages = decode_messages(&std::mem::take(bytes));
        messages.iter().for_each(|message| message.encode(&[], bytes));
    }
}

const REQUESTS: [fn(&mut Fixture); 2] = [
    |fixture| fixture.upstream.request_latest_version(),
    |fixture| fixture.instances[0].request_latest_version(),
];

#[test]
fn tunnel_and_checkpoint_keep_the_default_version_without_a_request() {
    for gateway_version in [DEFAULT_WIRE_VERSION, MAX_WIRE_VERSION, 99] {
        let mut fixture = connect_with_version(gateway_version);
        assert_eq!(get_versions(&mut fixture), [2, 2]);
        fixture.grant_move(0);
        assert_eq!(fixture.freeze_source(0)[0], 2);
    }
}

#[test]
fn either_end_raises_the_tunnel_before_or_after_it_is_attached() {
    for request_version in REQUESTS {
        // A link that a gateway has inherited from release 0.4.0 has named version 2.
        let connected = [2, 99].map(connect_with_version);
        for mut fixture in [Fixture::without_tunnel(16 << 20)].into_iter().chain(connected) {
            request_version(&mut fixture);
            assert_eq!(get_versions(&mut fixture), [3, 3]);
        }
    }
}

#[test]
fn request_that_the_peer_ignores_raises_nothing_and_is_repeated_on_the_next_link() {
    for request_version in REQUESTS {
        let mut fixture = Fixture::new();
        request_version(&mut fixture);
        drop_version_requests(&mut fixture);
        assert_eq!(get_versions(&mut fixture), [2, 2]);
        fixture.cut_links(|_| true);
        fixture.advance_time(std::time::Duration::from_secs(1));
        assert_eq!(get_versions(&mut fixture), [3, 3]);
    }
}

#[test]
fn raised_tunnel_raises_the_checkpoint_and_the_next_link() {
    let mut fixture = Fixture::new();
    fixture.instances[0].request_latest_version();
    fixture.run_until_idle();
    fixture.grant_move(0);
    let checkpoint = fixture.freeze_source(0);
    assert_eq!(checkpoint[0], 3);
    fixture.instances[1].restore_checkpoint(&checkpoint).unwrap();
    fixture.release_source(0);
    assert_eq!(get_versions(&mut fixture), [3, 3]);
    assert_eq!(fixture.instances[1].get_checkpoint_version(), 3);
}

#[test]
fn wire_version_travels_in_the_checkpoint() {
    for expected in [DEFAULT_WIRE_VERSION, MAX_WIRE_VERSION] {
        let mut fixture = Fixture::new();
        if expected == MAX_WIRE_VERSION {
            fixture.upstream.request_latest_version();
            fixture.run_until_idle();
        }
        fixture.grant_move(0);
        fixture.stage_target(0);
        assert_eq!(fixture.instances[1].tunnels().next().unwrap().wire_version(), expected);
    }
}

/// The checkpoint is written, and its target may be of release 0.4.0.
#[test]
fn frozen_source_leaves_a_request_to_the_next_running_holder() {
    for is_released in [false, true] {
        let mut fixture = Fixture::new();
        fixture.grant_move(0);
        fixture.stage_target(0);
        fixture.upstream.request_latest_version();
        fixture.run_until_idle();
        assert_eq!(fixture.gateway_tunnel().wire_version(), 2);
        match is_released {
            true => fixture.release_source(0),
            false => fixture.instances[0].abort_move(Epoch(1), MoveFailure::Cancelled),
        }
        assert_eq!(get_versions(&mut fixture), [3, 3]);
    }
}

#[test]
fn replica_follows_the_raise_of_a_tunnel() {
    let (mut fixture, mut copies) = (Fixture::new(), TunnelCopies::<()>::default());
    for _ in 0..2 {
        let mut changes = Vec::new();
        fixture.instances[0].write_changes(&create_placement(1), &mut changes);
        copies.apply_changes(&changes, fixture.now).unwrap();
        fixture.upstream.request_latest_version();
        fixture.run_until_idle();
    }
    fixture.instances[1].restore_checkpoint(&copies.into_checkpoint().unwrap()).unwrap();
    assert_eq!(fixture.instances[1].get_checkpoint_version(), 3);
}
