//! Runs a service without a cluster, and moves it or fails it over after every event.
//!
//! The service runs on the SDK's own event dispatch and checkpoints, with a simulated clock.

pub(crate) mod harness;
mod replica;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use harness::{Harness, apply_checkpoint, create_context};
use splice_proto::{frame::StreamKind, id};

use crate::{
    Message, Options, Protocol, Service, StopReason,
    transfer::{parts::PartCopier, record::RecordReader, target::Target},
    websocket::frame::{MASK_BIT, Opcode, encode_message, parse_length},
};

/// The clock advances from deadline to deadline, in steps between these bounds.
const MIN_CLOCK_STEP: Duration = Duration::from_micros(100);
const MAX_CLOCK_STEP: Duration = Duration::from_secs(1);

type Parts = BTreeMap<u64, Vec<u8>>;

/// The client's end of a stream or QUIC connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Client(id::StreamId);

/// Delivers each event after the parts were copied and before the pause, where a missed
/// [`mark_dirty`](crate::Context::mark_dirty) loses its change, and then completes the move.
///
/// # Panics
/// Each method panics if a move fails, a part has changed without `mark_dirty`, or the output
/// differs from that of a second instance that never moves.
pub struct ServiceTester<S> {
    create_service: Box<dyn FnMut() -> S>,
    moving: Harness<S>,
    reference: Option<Harness<S>>,
    has_replica: bool,
}

impl<S: Service> ServiceTester<S> {
    /// `create_service` runs once for each instance, so its results must share no state.
    pub fn new(create_service: impl FnMut() -> S + 'static) -> Self {
        let mut tester = Self::without_comparison(create_service);
        tester.reference = Some(start_harness((tester.create_service)()));
        tester
    }

    /// Runs no second instance, for a service that depends on randomness or external systems.
    pub fn without_comparison(mut create_service: impl FnMut() -> S + 'static) -> Self {
        let moving = start_harness(create_service());
        Self {
            create_service: Box::new(create_service),
            moving,
            reference: None,
            has_replica: false,
        }
    }

    /// Fails over to a replica after every event, instead of moving. A checkpoint precedes the
    /// event and another follows it, and no move hook or `handle_stop` runs.
    #[must_use]
    pub fn with_replica(self) -> Self {
        Self { has_replica: true, ..self }
    }

    /// Returns the instance that holds the service now.
    pub fn service(&self) -> &S {
        &self.moving.service
    }

    /// Opens a connection. With [`Protocol::Ws`], [`send_data`](Self::send_data) sends raw HTTP.
    pub fn connect_client(&mut self, protocol: Protocol) -> Client {
        Client(self.move_around(|harness| harness.connect_client(protocol)))
    }

    /// Opens a WebSocket, or returns the response that refuses it.
    pub fn connect_websocket(
        &mut self,
        path: &str,
        headers: &[(&str, &str)],
    ) -> Result<Client, String> {
        let headers: String =
            headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let request = format!(
            "GET {path} HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n{headers}\
            Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
        );
        let client = self.connect_client(Protocol::Ws);
        self.send_data(client, request.as_bytes());
        let received = &mut self.moving.clients.entry(client.0).or_default().received;
        match received.windows(4).position(|window| window == b"\r\n\r\n") {
            Some(index) if received.starts_with(b"HTTP/1.1 101") => {
                received.drain(..index + 4);
                Ok(client)
            }
            _ => Err(String::from_utf8_lossy(received).into()),
        }
    }

    /// Opens a bidirectional stream of a QUIC `connection`.
    pub fn open_stream(&mut self, connection: Client) -> Client {
        let kind = StreamKind::Substream { connection: connection.0, is_bidirectional: true };
        Client(self.move_around(|harness| harness.open_stream(kind.clone())))
    }

    pub fn send_data(&mut self, client: Client, data: &[u8]) {
        self.move_around(|harness| harness.send_data(client.0, data));
    }

    pub fn send_message(&mut self, client: Client, message: Message<'_>) {
        let mut frame = Vec::new();
        encode_message(message, &mut frame);
        // A mask of zeros leaves the payload unchanged.
        let payload_index = frame.len() - message.as_bytes().len();
        frame[1] |= MASK_BIT;
        frame.splice(payload_index..payload_index, [0; 4]);
        self.send_data(client, &frame);
    }

    pub fn send_datagram(&mut self, connection: Client, data: &[u8]) {
        self.move_around(|harness| harness.tunnel().send_datagram(connection.0, data));
    }

    /// Half-closes a stream, or closes a QUIC connection.
    pub fn close_client(&mut self, client: Client) {
        self.move_around(|harness| harness.tunnel().finish_stream(client.0));
    }

    /// Advances the clock, and moves the service after each expiry of timers.
    pub fn advance_time(&mut self, mut duration: Duration) {
        while !duration.is_zero() {
            let context = &self.moving.context;
            let delay = context.next_local_deadline().map_or(duration, |time| time - context.now);
            let step = delay.clamp(MIN_CLOCK_STEP, MAX_CLOCK_STEP).min(duration);
            self.move_around(|harness| harness.step_clock(step));
            duration -= step;
        }
    }

    /// Returns the bytes that `client` has received since the last call.
    pub fn take_data(&mut self, client: Client) -> Vec<u8> {
        self.moving.take_received(client.0)
    }

    /// Returns the payloads of the WebSocket messages since the last call.
    pub fn take_messages(&mut self, client: Client) -> Vec<Vec<u8>> {
        let (data, mut messages) = (self.take_data(client), Vec::new());
        let mut input = &data[..];
        while let Some((&[flags, short_length], rest)) = input.split_first_chunk() {
            let (length, rest) = parse_length(short_length.into(), rest).expect("frames are whole");
            if flags & Opcode::Close as u8 == 0 {
                messages.push(rest[..length].to_vec());
            }
            input = &rest[length..];
        }
        messages
    }

    pub fn take_datagrams(&mut self, connection: Client) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.moving.clients.entry(connection.0).or_default().datagrams)
    }

    /// Returns whether the service has finished or reset the stream or connection.
    pub fn is_closed(&self, client: Client) -> bool {
        self.moving.clients.get(&client.0).is_some_and(|it| it.is_finished || it.is_aborted)
    }

    fn move_around<R>(&mut self, deliver_event: impl Fn(&mut Harness<S>) -> R) -> R {
        let copied_parts = read_parts(&mut self.moving.service);
        self.moving.context.part_copier = Some(PartCopier::new(Vec::new(), Duration::ZERO, 0));
        let replica = self.has_replica.then(|| self.moving.start_replica());
        if let Some(reference) = &mut self.reference {
            // Only the output of this event is compared, and not that of `handle_activate`.
            reference.clients.clone_from(&self.moving.clients);
            deliver_event(reference);
            reference.end_turn();
        }
        let result = deliver_event(&mut self.moving);
        self.moving.end_turn();
        if let Some(reference) = &self.reference {
            assert_eq!(
                self.moving.clients, reference.clients,
                "the snapshot is incomplete: the moved service (left) differs from one that never moved"
            );
        }
        if self.moving.context.is_finishing() {
            return result;
        }
        let parts = self.check_dirty_marks(&copied_parts);
        match replica {
            Some(mut replica) => {
                self.moving.send_checkpoint(&mut replica);
                self.moving.fail_over(replica, (self.create_service)());
            }
            None => self.complete_move(&copied_parts, parts),
        }
        result
    }

    /// Returns the current parts.
    fn check_dirty_marks(&mut self, copied_parts: &Parts) -> Parts {
        let copier = self.moving.context.part_copier.as_ref().expect("the copy has started");
        let parts = read_parts(&mut self.moving.service);
        for key in copied_parts.keys().chain(parts.keys()) {
            let is_current = copier.is_dirty(*key) || copied_parts.get(key) == parts.get(key);
            assert!(is_current, "part {key} has changed without mark_dirty({key})");
        }
        parts
    }

    fn complete_move(&mut self, copied_parts: &Parts, mut parts: Parts) {
        let copier = self.moving.context.part_copier.take().expect("the copy has started");
        let (checkpoint, mut context) = self.moving.freeze_source();
        let mut service = (self.create_service)();
        service.handle_start(&mut context).expect("handle_start failed");
        let mut restore_part = |key, part: Option<&[u8]>| {
            service.restore_part(key, part).expect("restore_part failed")
        };
        for (&key, part) in copied_parts {
            restore_part(key, Some(part));
            let final_part = parts.remove(&key);
            if copier.is_dirty(key) {
                restore_part(key, final_part.as_deref());
            }
        }
        parts.iter().for_each(|(&key, part)| restore_part(key, Some(part)));
        apply_checkpoint(&checkpoint, &mut service, &mut context).expect("restore failed");
        self.moving.service.handle_stop(StopReason::Moved);
        self.moving.activate_target(service, context);
    }
}

/// Gives a move's target the encoded `records`, then `link_input` if they activate it.
/// Public for the fuzz targets.
#[doc(hidden)]
pub fn replay_transfer(
    mut service: impl Service,
    mut records: &[u8],
    mut link_input: &[u8],
) -> crate::Result {
    // The golden transfer has a target of epoch 3.
    let mut context = create_context(3, Options::default(), Instant::now());
    let service = &mut service;
    let (mut reader, mut target) = (RecordReader::default(), Target::default());
    while let Some(record) = reader.read_record(&mut records)? {
        target.apply_record(record, service, &mut context)?;
        target.poll_service(service, &mut context)?;
    }
    if !context.is_active() {
        return Ok(());
    }
    context.dispatch_resumption(service);
    let link = context.holder.accept_link("gateway".into());
    context.dispatch_link_input(service, link, &mut link_input);
    context.dispatch_local_events(service);
    context.holder.write_output(link, &mut Vec::new(), usize::MAX);
    Ok(())
}

/// Gives a replica that is in sync the encoded `records`, and restores its last checkpoint.
/// Public for the fuzz targets.
#[doc(hidden)]
pub fn replay_checkpoints<S: Service>(create_service: fn() -> S, records: &[u8]) -> crate::Result {
    let mut harness = start_harness(create_service());
    let mut replica = harness.start_replica();
    replica.read_records(records, harness.context.now)?;
    harness.restore_replica(replica, &mut create_service()).map(drop)
}

fn start_harness<S: Service>(service: S) -> Harness<S> {
    // The clients of the kit answer no ping.
    Harness::start(
        service,
        Options { websocket_ping_interval: Duration::MAX, ..Options::default() },
    )
}

fn read_parts(service: &mut impl Service) -> Parts {
    let keys = service.list_parts().into_iter();
    keys.filter_map(|key| {
        let mut part = Vec::new();
        service.snapshot_part(key, &mut part).expect("snapshot_part failed").then_some((key, part))
    })
    .collect()
}
