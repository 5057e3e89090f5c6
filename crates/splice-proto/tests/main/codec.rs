//! The frame codec, and malformed input to both ends.

use proptest::{collection::vec, prelude::*};
use splice_proto::{
    frame::{AbortReason, Decoded, Frame, LinkMessage, Message, ProtocolError, StreamFrame},
    holder::Action,
    id::StreamId,
    link::CloseReason,
    tunnel::CheckpointError,
};

use crate::fixture::{Fixture, create_payload};

fn generate_message() -> impl Strategy<Value = Message> {
    let number = || prop_oneof![0..64u64, any::<u64>(), Just(u64::MAX)];
    let stream_frame = prop_oneof![
        number().prop_map(|offset| StreamFrame::Data { offset }),
        number().prop_map(|offset| StreamFrame::Finish { offset }),
        number().prop_map(|code| StreamFrame::Reset { code }),
        number().prop_map(|code| StreamFrame::StopSending { code }),
        number().prop_map(|code| StreamFrame::Abort(AbortReason::Client(code))),
        number().prop_map(|amount| StreamFrame::Credit(amount as u32)),
        number().prop_map(|amount| StreamFrame::Blocked(amount as u32)),
        number().prop_map(|amount| StreamFrame::Reclaim(amount as u32)),
        number().prop_map(|amount| StreamFrame::Return(amount as u32)),
        Just(StreamFrame::Datagram),
    ];
    let link_message = prop_oneof![
        number().prop_map(LinkMessage::Acknowledge),
        number().prop_map(LinkMessage::Skip),
        (number(), number()).prop_map(|(received, start)| LinkMessage::Attach {
            tunnel: None,
            received,
            start
        }),
        Just(LinkMessage::Resend),
    ];
    prop_oneof![
        8 => (0..3u64, stream_frame)
            .prop_map(|(id, frame)| Message::Logged(Frame::Stream(StreamId(id), frame))),
        1 => (0..8u16).prop_map(|data_bytes| Message::Logged(Frame::Broadcast { data_bytes })),
        1 => link_message.prop_map(Message::Link),
    ]
}

fn encode_message(message: Message, payload: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    message.encode(payload, &mut encoded);
    encoded
}

fn generate_input() -> impl Strategy<Value = Vec<u8>> {
    let bytes = || vec(prop_oneof![0..12u8, any::<u8>()], 0..24);
    let message = prop_oneof![
        6 => (generate_message(), bytes()).prop_map(|(it, payload)| encode_message(it, &payload)),
        1 => bytes().prop_map(|body| [vec![body.len() as u8, 0], body].concat()),
    ];
    vec(message, 1..12).prop_map(|messages| messages.concat())
}

proptest! {
    #[test]
    fn message_decodes_only_when_complete(
        message in generate_message(),
        payload in vec(any::<u8>(), 0..300),
    ) {
        let encoded = encode_message(message.clone(), &payload);
        for size in 0..encoded.len() {
            prop_assert_eq!(Message::decode(&encoded[..size]), Ok(None));
        }
        let expected = Decoded { message, payload: &payload, size: encoded.len() };
        prop_assert_eq!(Message::decode(&encoded), Ok(Some(expected)));
    }

    #[test]
    fn arbitrary_input_neither_panics_nor_leaks_budget(input in generate_input(), is_upstream: bool) {
        let mut fixture = Fixture::new();
        fixture.open_stream();
        let pipe = &mut fixture.pipes[0];
        if is_upstream { pipe.to_instance = input } else { pipe.to_gateway = input }
        fixture.run_until_idle();
        let budget = fixture.gateway_budget.clone();
        prop_assert!(budget.used() <= budget.limit());
        drop(fixture);
        prop_assert_eq!(budget.used(), 0);
    }

    /// The checksum is in the SDK's records, so a changed byte may still decode here.
    #[test]
    fn release_activates_only_a_target_whose_checkpoint_decodes(index: prop::sample::Index, value: u8) {
        let mut fixture = Fixture::new();
        let stream = fixture.open_stream();
        fixture.grant_move(0);
        fixture.service_tunnel().send_data(stream, b"unsent").unwrap();
        let mut checkpoint = fixture.freeze_source(0);
        let index = index.index(checkpoint.len());
        let target = &mut fixture.instances[1];
        let truncated = target.restore_checkpoint(&checkpoint[..index]);
        prop_assert_eq!(truncated, Err(CheckpointError::Malformed));
        checkpoint[index] = value;
        let is_restored = target.restore_checkpoint(&checkpoint).is_ok();
        target.handle_release(target.placement().epoch);
        prop_assert_eq!(target.is_running(), is_restored);
    }
}

#[test]
fn wrong_offset_resets_only_its_stream_before_delivery() {
    let mut fixture = Fixture::new();
    let (damaged, healthy) = (fixture.open_stream(), fixture.open_stream());
    fixture.gateway_tunnel().send_data(healthy, &create_payload(10)).unwrap();
    fixture.gateway_tunnel().send_data(damaged, b"x").unwrap();
    let pipe = &mut fixture.pipes[0];
    fixture.upstream.write_output(pipe.gateway_link, &mut pipe.to_instance, usize::MAX);
    let offset_index = pipe.to_instance.len() - 2;
    pipe.to_instance[offset_index] = 1;
    fixture.run_until_idle();
    assert_eq!(fixture.at_gateway.aborted, [(damaged, AbortReason::OffsetMismatch)]);
    assert_eq!(fixture.at_service.bytes, [(healthy, create_payload(10))].into());
}

#[test]
fn other_wire_version_is_refused_by_number() {
    let mut fixture = Fixture::new();
    let instance = &mut fixture.instances[0];
    let link = instance.accept_link("newer".into());
    let input = encode_message(Message::Link(LinkMessage::Version(9)), &[]);
    assert_eq!(input, [3, 0, 1, 0, 9]);
    assert_eq!(instance.poll_input(link, &mut &input[..]), None);
    let reason = CloseReason::Protocol(ProtocolError::Version(9));
    assert_eq!(instance.poll_action(), Some(Action::Close { link, reason }));
    assert_eq!(instance.tunnels().count(), 1);
}
