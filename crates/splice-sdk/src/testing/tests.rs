use std::time::Duration;

use super::ServiceTester;
use crate::{Activation, ConnectionId, Context, Message, Protocol, Result, Service, StreamId};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default, Clone, Copy, PartialEq)]
enum Bug {
    #[default]
    None,
    MissedMarkDirty,
    IncompleteSnapshot,
    /// Only a replica makes the service go on after a snapshot.
    DestructiveSnapshot,
}

/// Keeps `message_count` in a part, and `tick_count` in the snapshot.
#[derive(Default)]
struct Counter {
    bug: Bug,
    message_count: u8,
    tick_count: u8,
}

impl Service for Counter {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        if self.bug == Bug::DestructiveSnapshot {
            return Ok(vec![std::mem::take(&mut self.tick_count)]);
        }
        Ok(vec![if self.bug == Bug::IncompleteSnapshot { 0 } else { self.tick_count }])
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        self.tick_count = snapshot[0];
        Ok(())
    }

    fn list_parts(&self) -> Vec<u64> {
        vec![7]
    }

    fn snapshot_part(&mut self, _: u64, output: &mut Vec<u8>) -> Result<bool> {
        output.push(self.message_count);
        Ok(true)
    }

    fn restore_part(&mut self, _: u64, part: Option<&[u8]>) -> Result {
        self.message_count = part.ok_or("the part was removed")?[0];
        Ok(())
    }

    fn handle_activate(&mut self, context: &mut Context, activation: Activation) {
        if activation == Activation::Fresh {
            context.set_timer(0, TICK_INTERVAL);
        }
    }

    fn handle_timer(&mut self, context: &mut Context, key: u64) {
        self.tick_count += 1;
        context.set_timer(key, TICK_INTERVAL);
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, _: Message<'_>) {
        self.message_count += 1;
        if self.bug != Bug::MissedMarkDirty {
            context.mark_dirty(7);
        }
        context.send(stream, &format!("{} {}", self.message_count, self.tick_count));
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        self.handle_message(context, stream, Message::Binary(data));
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        context.send_datagram(connection, data);
    }
}

fn create_tester(bug: Bug) -> ServiceTester<Counter> {
    ServiceTester::new(move || Counter { bug, ..Counter::default() })
}

fn run_scenario(mut tester: ServiceTester<Counter>) {
    let client = tester.connect_websocket("/", &[]).unwrap();
    tester.send_message(client, Message::Text("a"));
    tester.advance_time(Duration::from_millis(350));
    tester.send_message(client, Message::Binary(&[0; 300]));
    assert_eq!(tester.take_messages(client), [b"1 0", b"2 3"]);
}

#[test]
fn correct_service_passes() {
    run_scenario(create_tester(Bug::None));
    run_scenario(create_tester(Bug::None).with_replica());
}

#[test]
#[should_panic(expected = "part 7 has changed without mark_dirty(7)")]
fn missed_mark_dirty_fails() {
    run_scenario(create_tester(Bug::MissedMarkDirty));
}

#[test]
#[should_panic(expected = "the snapshot is incomplete")]
fn incomplete_snapshot_fails() {
    run_scenario(create_tester(Bug::IncompleteSnapshot));
}

#[test]
#[should_panic(expected = "part 7 has changed without mark_dirty(7)")]
fn missed_mark_dirty_fails_with_a_replica() {
    run_scenario(create_tester(Bug::MissedMarkDirty).with_replica());
}

#[test]
#[should_panic(expected = "the snapshot is incomplete")]
fn destructive_snapshot_fails_with_a_replica() {
    run_scenario(create_tester(Bug::DestructiveSnapshot).with_replica());
}

#[test]
fn quic_client_sends_streams_and_datagrams() {
    let mut tester = ServiceTester::new(Counter::default);
    let connection = tester.connect_client(Protocol::Quic);
    let stream = tester.open_stream(connection);
    tester.send_data(stream, b"a");
    tester.send_datagram(connection, b"b");
    tester.close_client(stream);
    assert_eq!(tester.take_data(stream), b"1 0");
    assert_eq!(tester.take_datagrams(connection), [b"b"]);
    assert!(tester.is_closed(stream) && !tester.is_closed(connection));
}
