//! Two links on one socket.

use splice_proto::{
    frame::{LinkMessage, Message},
    link_sharing::{ChannelInput, Channels},
};

/// Each channel's position in an `Acknowledge`, or `None` for its close.
type Received = Vec<(usize, Option<u64>)>;

/// Returns a batch in which each open channel acknowledges `position`, if any.
fn write_batch(sender: &mut Channels, position: Option<u64>, limit_bytes: usize) -> Vec<u8> {
    let mut output = Vec::new();
    sender.write_batch(&mut output, limit_bytes, |_, output| {
        position.inspect(|&it| Message::Link(LinkMessage::Acknowledge(it)).encode(&[], output));
    });
    output
}

/// Passes `bytes` to `receiver` one at a time.
fn read_batch(receiver: &mut Channels, bytes: &[u8]) -> Received {
    let (mut received, mut start_index) = (Vec::new(), 0);
    for end_index in 1..=bytes.len() {
        let mut input = &bytes[start_index..end_index];
        while let Some((channel, item)) = receiver.poll_input(&mut input) {
            let ChannelInput::Messages(messages) = item else {
                received.push((channel, None));
                continue;
            };
            match Message::decode(messages).unwrap().unwrap().message {
                Message::Link(LinkMessage::Acknowledge(it)) => received.push((channel, Some(it))),
                message => panic!("expected Acknowledge, got {message:?}"),
            }
        }
        start_index = end_index - input.len();
    }
    assert_eq!(start_index, bytes.len());
    received
}

fn transfer_batch(
    sender: &mut Channels,
    receiver: &mut Channels,
    position: Option<u64>,
) -> Received {
    read_batch(receiver, &write_batch(sender, position, usize::MAX))
}

/// Returns a gateway and an instance with both channels open.
fn open_both_channels() -> (Channels, Channels) {
    let (mut gateway, mut instance) = (Channels::for_gateway(), Channels::for_instance());
    assert_eq!(transfer_batch(&mut gateway, &mut instance, Some(1)), [(0, Some(1))]);
    assert_eq!(gateway.find_free_channel(), None);
    assert_eq!(transfer_batch(&mut instance, &mut gateway, None), []);
    assert_eq!(gateway.find_free_channel(), Some(1));
    gateway.open_channel(1);
    instance.open_channel(1);
    (gateway, instance)
}

#[test]
fn query_and_answer_are_messages_that_skip_nothing() {
    let (mut gateway, mut instance) = (Channels::for_gateway(), Channels::for_instance());
    assert_eq!(write_batch(&mut gateway, None, usize::MAX), b"");
    let batch = write_batch(&mut gateway, Some(1), usize::MAX);
    read_batch(&mut instance, &batch);
    let query = &batch[Message::decode(&batch).unwrap().unwrap().size..];
    for bytes in [query, &write_batch(&mut instance, None, usize::MAX)] {
        let decoded = Message::decode(bytes).unwrap().unwrap();
        assert_eq!(decoded.message, Message::Link(LinkMessage::Skip(0)));
        assert_eq!(decoded.size, bytes.len());
    }
}

#[test]
fn channel_that_fills_each_batch_does_not_starve_the_other() {
    let (mut gateway, mut instance) = open_both_channels();
    let batches = [2, 3, 4, 5].map(|position| write_batch(&mut gateway, Some(position), 1));
    let expected = [(1, Some(2)), (0, Some(3)), (1, Some(4)), (0, Some(5))];
    assert_eq!(read_batch(&mut instance, &batches.concat()), expected);
}

#[test]
fn closed_channel_discards_input_and_is_free_only_after_the_reply() {
    let (mut gateway, mut instance) = open_both_channels();
    gateway.close_channel(1);
    assert_eq!(transfer_batch(&mut instance, &mut gateway, Some(2)), [(0, Some(2))]);
    assert_eq!(transfer_batch(&mut gateway, &mut instance, Some(3)), [(0, Some(3)), (1, None)]);
    assert!(!gateway.is_exclusive() && gateway.find_free_channel().is_none());
    assert_eq!(transfer_batch(&mut instance, &mut gateway, None), []);
    assert!(gateway.is_exclusive() && gateway.find_free_channel() == Some(1));
}

#[test]
fn simultaneous_closes_need_no_reply() {
    let (mut gateway, mut instance) = open_both_channels();
    gateway.close_channel(0);
    instance.close_channel(0);
    let batch = write_batch(&mut gateway, None, usize::MAX);
    assert_eq!(transfer_batch(&mut instance, &mut gateway, None), []);
    assert_eq!(read_batch(&mut instance, &batch), []);
    assert!(!gateway.has_output() && !instance.has_output());
    assert!(!gateway.is_exclusive() && gateway.find_free_channel() == Some(0));
}
