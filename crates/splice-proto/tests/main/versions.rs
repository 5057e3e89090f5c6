//! Compatibility of link messages with release 0.2.0, and the negotiation of later versions.

use splice_proto::{
    frame::{LinkMessage, Message},
    version::MAX_WIRE_VERSION,
};

use crate::fixture::Fixture;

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

#[test]
fn both_ends_use_the_lower_wire_version() {
    for (gateway_version, expected) in [(2, 2), (99, MAX_WIRE_VERSION)] {
        let mut fixture = connect_with_version(gateway_version);
        assert_eq!(fixture.gateway_tunnel().wire_version(), expected);
        assert_eq!(fixture.service_tunnel().wire_version(), expected);
    }
}

#[test]
fn wire_version_travels_in_the_checkpoint() {
    let mut fixture = connect_with_version(2);
    fixture.grant_move(0);
    fixture.stage_target(0);
    assert_eq!(fixture.instances[1].tunnels().next().unwrap().wire_version(), 2);
}
