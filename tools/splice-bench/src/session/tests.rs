//! Two sessions back to back, and a failing case for each check.

use proptest::prelude::*;

use super::*;
use crate::{
    telemetry::Counter,
    test_support::{create_client, create_spec},
    time::{MILLISECOND, SECOND},
};

const PROFILE: &str = "
    protocols = { quic = 1 }
    quic_streams = 2
    join_bytes = 5000
    split = { share = 0.3, gap_ms = 40 }
    half_close = { tail_bytes = 2048, tail_s = 2 }
    flows = [
      { kind = 'up', per_s = 20, bytes = { min = 32, max = 900 } },
      { kind = 'down', per_s = 20, bytes = 100, own_stream = true },
      { kind = 'up', per_s = 20, bytes = 3000, datagram = true },
    ]";

#[derive(Debug, Clone, PartialEq)]
enum Write {
    Stream(usize, Vec<u8>),
    Finish(usize),
    OwnStream(Vec<u8>),
    Datagram(Vec<u8>),
}

impl Output for Vec<Write> {
    fn write_stream(&mut self, stream_index: usize, data: &[u8]) {
        self.push(Write::Stream(stream_index, data.into()));
    }

    fn finish_stream(&mut self, stream_index: usize) {
        self.push(Write::Finish(stream_index));
    }

    fn send_own_stream(&mut self, data: &[u8]) {
        self.push(Write::OwnStream(data.into()));
    }

    fn send_datagram(&mut self, data: &[u8]) {
        self.push(Write::Datagram(data.into()));
    }
}

struct Endpoint {
    session: Session,
    script: Script,
    environment: Environment,
}

impl Endpoint {
    fn new(side: Side, client: ClientTraits, profile: &str) -> Self {
        let spec = create_spec(profile, "");
        let script = Script::new(&spec, &spec.size.groups[0]);
        let session = Session::new(side, client, &script);
        Self { session, script, environment: Environment::default() }
    }

    fn send_due_messages(&mut self, now: Micros) -> Vec<Write> {
        let mut writes = Vec::new();
        self.environment.now = now;
        self.session.send_due_messages(&self.script, &mut self.environment, &mut writes);
        writes
    }

    fn encode_message(&mut self, kind: Kind, sequence: u32, channel: Channel) -> Vec<u8> {
        let header = Header::new(kind, self.session.client.label.service, 0).with_len(100.0);
        let mut writes = Vec::new();
        let Self { session, script, environment } = self;
        session.send_message(
            Header { sequence, ..header },
            channel,
            script,
            environment,
            &mut writes,
        );
        match writes.remove(0) {
            Write::Stream(_, data) | Write::OwnStream(data) | Write::Datagram(data) => data,
            Write::Finish(_) => unreachable!(),
        }
    }

    fn receive(&mut self, write: Write) -> Result<(), Violation> {
        let Self { session, script, environment } = self;
        match write {
            Write::Stream(index, data) => session.handle_stream_data(index, &data, environment),
            Write::Finish(index) => session.handle_stream_end(index),
            Write::Datagram(data) => session.handle_datagram(&data, script, environment),
            Write::OwnStream(data) => {
                let mut input = session.accept_own_stream(script);
                session.handle_own_stream_data(&mut input, &data, environment)?;
                session.handle_own_stream_end(&input)
            }
        }
    }
}

/// Returns a service and its client, without flows or splits.
fn create_quiet_pair() -> [Endpoint; 2] {
    let client = create_client(Protocol::Quic, Ending::Clean);
    [Side::Service, Side::Client]
        .map(|side| Endpoint::new(side, client, "protocols = { quic = 1 }"))
}

/// Encodes one message for each of `messages`, and delivers those at `indices`.
fn deliver_selection(messages: &[(Kind, u32)], indices: &[usize]) -> Result<(), Violation> {
    let [mut service, mut client] = create_quiet_pair();
    let encode = |&(kind, sequence)| service.encode_message(kind, sequence, Channel::Stream(0));
    let messages: Vec<_> = messages.iter().map(encode).collect();
    indices.iter().try_for_each(|&index| client.receive(Write::Stream(0, messages[index].clone())))
}

/// Runs a session to its end, with a checkpoint of the service at each step. Returns its duration.
fn run_session(protocol: Protocol, ending: Ending) -> Micros {
    let [mut service, mut client] = [Side::Service, Side::Client]
        .map(|side| Endpoint::new(side, create_client(protocol, ending), PROFILE));
    let mut welcome = Vec::new();
    service.session.send_welcome(&service.script, &mut service.environment, &mut welcome);
    client.session.start_flows(&client.script, 0);
    client.receive(welcome.remove(0)).unwrap();
    let mut now = 0;
    while !(client.session.is_complete() && service.session.is_complete()) {
        now += MILLISECOND;
        assert!(now < 20 * SECOND);
        let (up, down) = (client.send_due_messages(now), service.send_due_messages(now));
        up.into_iter().try_for_each(|write| service.receive(write)).unwrap();
        down.into_iter().try_for_each(|write| client.receive(write)).unwrap();
        service.session =
            postcard::from_bytes(&postcard::to_vec(&service.session).unwrap()).unwrap();
    }
    for endpoint in [service, client] {
        let samples = endpoint.environment.recorder.samples;
        assert!(samples.len() > 150);
        assert!(samples.iter().all(|sample| sample.lateness <= MILLISECOND), "gaps are deducted");
    }
    now
}

#[test]
fn sessions_complete_with_each_orderly_ending() {
    for protocol in [Protocol::Tcp, Protocol::Quic] {
        assert_eq!(run_session(protocol, Ending::Clean) / SECOND, 10);
        assert_eq!(run_session(protocol, Ending::ClientHalf) / SECOND, 12);
        assert_eq!(run_session(protocol, Ending::ServerHalf) / SECOND, 12);
    }
}

#[test]
fn missing_repeated_and_reordered_messages_are_detected() {
    use Kind::*;
    let messages = [
        (Data, 0),
        (Data, 0),
        (Broadcast, 5),
        (Broadcast, 6),
        (Broadcast, 7),
        (Relay, 3),
        (End, 0),
    ];
    assert_eq!(deliver_selection(&messages, &[0, 1, 2, 3, 4, 5, 6]), Ok(()));
    for indices in [
        &[1][..],
        &[0, 0],
        &[0, 1, 2, 4],
        &[0, 1, 2, 3, 3],
        &[0, 1, 2, 3, 4, 5, 5],
        &[0, 1, 2, 3, 4, 6],
        &[0, 1, 3, 4, 5, 6],
        &[0, 1, 2, 3, 5, 4, 6],
    ] {
        let result = deliver_selection(&messages, indices);
        assert!(matches!(result, Err(Violation::WrongBytes { .. })), "{indices:?}");
    }
    assert!(deliver_selection(&[(End, 0), (Data, 0)], &[0, 1]).is_err());
}

#[test]
fn foreign_bytes_are_detected() {
    let deliver_from = |side, change: fn(&mut ClientTraits), kind| {
        let [_, mut client] = create_quiet_pair();
        let mut traits = client.session.client;
        change(&mut traits);
        let mut sender = Endpoint::new(side, traits, "protocols = { quic = 1 }");
        client.receive(Write::Stream(0, sender.encode_message(kind, 1, Channel::Stream(0))))
    };
    assert_eq!(deliver_from(Side::Service, |_| {}, Kind::Data), Ok(()));
    assert!(deliver_from(Side::Client, |_| {}, Kind::Data).is_err());
    assert!(deliver_from(Side::Service, |it| it.label.id += 1, Kind::Data).is_err());
    assert!(deliver_from(Side::Service, |it| it.room += 1, Kind::Broadcast).is_err());
    assert_eq!(
        deliver_from(Side::Service, |it| it.label.service = 1, Kind::Data),
        Err(Violation::Misdelivered { byte_count: 100, service: 1 })
    );
}

#[test]
fn hello_at_another_service_is_misdelivered() {
    let hello = Hello { client: create_client(Protocol::Ws, Ending::Abort), stream_index: 0 };
    assert_eq!(Hello::decode(&hello.encode(1), 1, 0), Ok(hello));
    assert!(matches!(Hello::decode(&hello.encode(1), 1, 9), Err(Violation::Misdelivered { .. })));
}

#[test]
fn early_end_of_stream_is_a_truncation() {
    let [mut service, mut client] = create_quiet_pair();
    assert_eq!(client.receive(Write::Finish(0)), Err(Violation::Truncated));
    let message = service.encode_message(Kind::Data, 0, Channel::OwnStream);
    assert_eq!(client.receive(Write::OwnStream(message[..99].into())), Err(Violation::Truncated));
}

#[test]
fn session_is_incomplete_while_a_one_way_stream_is_missing() {
    let [mut service, mut client] = create_quiet_pair();
    client.session.start_flows(&client.script, 0);
    service.session.start_flows(&service.script, 0);
    let own_stream = Write::OwnStream(client.encode_message(Kind::Data, 0, Channel::OwnStream));
    client
        .send_due_messages(10 * SECOND)
        .into_iter()
        .try_for_each(|it| service.receive(it))
        .unwrap();
    assert_eq!(service.send_due_messages(10 * SECOND), []);
    service.receive(own_stream.clone()).unwrap();
    service.send_due_messages(10 * SECOND);
    assert!(service.session.is_complete());
    assert!(service.receive(own_stream).is_err());
}

#[test]
fn datagrams_may_be_lost_or_reordered_but_not_repeated_or_cut() {
    let [mut service, mut client] = create_quiet_pair();
    let datagrams = [(); 3].map(|()| service.encode_message(Kind::Data, 0, Channel::Datagram));
    let mut deliver = |data: &[u8]| client.receive(Write::Datagram(data.into()));
    assert_eq!(deliver(&datagrams[2]).and(deliver(&datagrams[0])), Ok(()));
    assert_eq!(deliver(&datagrams[0]), Err(Violation::DuplicateDatagram));
    assert!(deliver(&datagrams[1][..99]).is_err());
    client.session.record_datagram_totals(&mut client.environment);
    let counters = client.environment.recorder.counters;
    assert_eq!((counters[Counter::DatagramsSent], counters[Counter::DatagramsReceived]), (3, 2));
}

proptest! {
    #[test]
    fn any_flipped_bit_is_detected_in_any_chunks(bit in prop::option::of(0..800usize), chunk_len in 1..120usize) {
        let [mut service, mut client] = create_quiet_pair();
        let mut message = service.encode_message(Kind::Data, 0, Channel::Stream(0));
        bit.inspect(|bit| message[bit / 8] ^= 1 << (bit % 8));
        let result = message.chunks(chunk_len).try_for_each(|it| client.receive(Write::Stream(0, it.into())));
        prop_assert_eq!(result.is_err(), bit.is_some());
    }

    #[test]
    fn arbitrary_bytes_are_rejected(bytes: [u8; HELLO_BYTES]) {
        let [_, mut client] = create_quiet_pair();
        prop_assert!(Hello::decode(&bytes, 1, 0).is_err());
        prop_assert!(client.receive(Write::Stream(0, bytes.into())).is_err());
    }
}

#[test]
fn reply_timeout_of_zero_is_disabled() {
    let get_deadline = |field: &str| {
        let client = create_client(Protocol::Tcp, Ending::Clean);
        let profile = format!("protocols = {{ tcp = 1 }}\n{field}");
        let Endpoint { mut session, script, .. } = Endpoint::new(Side::Client, client, &profile);
        session.unanswered_since = Some(SECOND);
        session.get_reply_deadline(&script)
    };
    assert_eq!(get_deadline("reply_timeout_s = 2"), 3 * SECOND);
    assert_eq!(get_deadline("reply_timeout_s = 0"), NEVER);
    assert_eq!(get_deadline(""), NEVER);
}
