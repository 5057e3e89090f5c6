//! Streams on a `Poller`, with and without its ring.

use std::{
    io::{self, ErrorKind},
    thread,
    time::{Duration, Instant},
};

use mio::{Interest, Poll, Registry, Token};
use proptest::{collection::vec, prelude::*};
use rustls::version::TLS13;
use socket2::SockRef;
use splice_io::{Poller, Read, Ring, Stream};

use crate::fixture::{connect_endpoints, copy_stream};

const TIMEOUT: Duration = Duration::from_secs(30);

/// The peers at indexes `2n` and `2n + 1` are connected.
struct Network {
    peers: Vec<Peer>,
    poller: Poller,
    registry: Registry,
    ring: Option<Ring>,
}

/// Sends bytes that are derived from their offsets, and checks those that it receives.
struct Peer {
    stream: Stream,
    sent_len: usize,
    received_len: usize,
}

impl Peer {
    fn write_bytes(&mut self, byte_count: usize) -> io::Result<usize> {
        let written_len = self.stream.write(&create_payload(self.sent_len, byte_count))?;
        self.sent_len += written_len;
        Ok(written_len)
    }

    /// Returns whether the input has ended.
    fn read_bytes(&mut self, mut limit: usize) -> io::Result<bool> {
        loop {
            match self.stream.read_into(&mut [0; 8192][..limit.min(8192)])? {
                Read::Data(data) => {
                    assert!(data == create_payload(self.received_len, data.len()));
                    (self.received_len, limit) =
                        (self.received_len + data.len(), limit - data.len());
                }
                outcome => return Ok(outcome == Read::End),
            }
        }
    }
}

impl Network {
    /// Returns `None` if `has_ring` is set and io_uring is not permitted.
    fn new(has_ring: bool, is_encrypted: bool, connection_count: usize) -> Option<Self> {
        let poll = Poll::new().unwrap();
        let registry = poll.registry().try_clone().unwrap();
        let mut poller = Poller::new(poll);
        let ring = has_ring.then(|| poller.enable_ring()).transpose();
        let ring =
            ring.inspect_err(|error| assert!(std::env::var("CI").is_err(), "{error}")).ok()?;
        let mut network = Self { peers: Vec::new(), poller, registry, ring };
        let connect_pair = |_| connect_endpoints(is_encrypted.then_some(&TLS13));
        for endpoint in (0..connection_count).flat_map(connect_pair) {
            let stream =
                network.register_stream(copy_stream(&endpoint.stream), network.peers.len());
            network.peers.push(Peer { stream, sent_len: 0, received_len: 0 });
        }
        network.activate_ring();
        Some(network)
    }

    fn register_stream(&self, mut stream: Stream, index: usize) -> Stream {
        let interest = Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY;
        self.registry.register(&mut stream, Token(index), interest).unwrap();
        self.ring.iter().for_each(|ring| stream.attach_ring(ring, Token(index)));
        stream
    }

    /// Exchanges enough small messages to change every socket to the ring.
    fn activate_ring(&mut self) {
        for _ in 0..5 {
            self.peers.iter_mut().for_each(|peer| _ = peer.write_bytes(10).unwrap());
            self.deliver_all_bytes();
        }
        assert!(self.ring.iter().all(|ring| ring.count_active_sockets() == self.peers.len()));
    }

    fn handle_events(&mut self, timeout: Duration) {
        self.poller.wait_for_events(timeout).unwrap();
        for token in self.poller.readable_tokens() {
            self.peers.get_mut(token.0).into_iter().for_each(|peer| peer.stream.mark_readable());
        }
        for event in self.poller.events() {
            let peer = self.peers.get_mut(event.token().0);
            peer.into_iter().for_each(|peer| peer.stream.handle_event(event));
        }
    }

    /// Evaluates `condition` again only after an event, so a lost event fails the test.
    fn wait_until(&mut self, mut condition: impl FnMut(&mut [Peer]) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        let mut has_events = true;
        while !(has_events && condition(&mut self.peers)) {
            assert!(Instant::now() < deadline, "no event within the timeout");
            self.handle_events(TIMEOUT);
            has_events = self.poller.count_events() > 0;
        }
    }

    fn deliver_all_bytes(&mut self) {
        self.wait_until(|peers| {
            for peer in peers.iter_mut() {
                peer.stream.flush().and_then(|_| peer.read_bytes(usize::MAX)).unwrap();
            }
            peers.iter().enumerate().all(|(index, peer)| {
                peer.stream.is_writable() && peer.sent_len == peers[index ^ 1].received_len
            })
        });
    }

    /// Writes small messages from peer 0 until its socket is full.
    fn fill_socket(&mut self) {
        while self.peers[0].write_bytes(1000).unwrap() > 0 {
            self.handle_events(Duration::ZERO);
            assert!(self.peers[0].sent_len < 1 << 20, "the peer's input has no flow control");
        }
    }

    fn transfer_stream(&mut self, index: usize) {
        let copy = copy_stream(&self.peers[index].stream);
        self.registry.deregister(&mut self.peers[index].stream).unwrap();
        self.peers[index].stream = self.register_stream(copy, index);
    }
}

fn create_payload(offset: usize, byte_count: usize) -> Vec<u8> {
    (offset..offset + byte_count).map(|offset| (offset % 251) as u8).collect()
}

/// Returns a network of each kind: epoll and io_uring, with TCP and TLS.
fn list_networks(connection_count: usize) -> impl Iterator<Item = Network> {
    (0..4).filter_map(move |kind| Network::new(kind >= 2, kind % 2 == 1, connection_count))
}

#[test]
fn reader_without_credit_stops_its_sender_and_loses_nothing() {
    for mut network in list_networks(1) {
        network.fill_socket();
        assert!(network.peers[0].stream.buffered_output_len() < 2000);
        network.deliver_all_bytes();
        network.activate_ring();
    }
}

#[test]
fn transfer_under_back_pressure_keeps_both_directions() {
    for mut network in list_networks(1) {
        network.fill_socket();
        network.ring.iter().for_each(Ring::quiesce_sockets);
        (0..2).for_each(|index| network.transfer_stream(index));
        network.deliver_all_bytes();
    }
}

#[test]
fn unread_floods_do_not_block_another_connection() {
    for mut network in list_networks(40) {
        // Together these exceed the ring's buffers.
        network.peers[2..].iter_mut().for_each(|peer| _ = peer.write_bytes(60_000).unwrap());
        for _ in 0..20 {
            network.peers[0].write_bytes(100).unwrap();
            network.wait_until(|peers| {
                !peers[1].read_bytes(usize::MAX).unwrap()
                    && peers[1].received_len == peers[0].sent_len
            });
        }
        network.deliver_all_bytes();
        network.activate_ring();
    }
}

#[test]
fn half_close_follows_a_queued_write_and_keeps_the_other_direction() {
    for mut network in list_networks(1) {
        for index in 0..2 {
            network.peers[index].write_bytes(100).unwrap();
            assert!(network.peers[index].stream.finish().unwrap());
            network.wait_until(|peers| peers[index ^ 1].read_bytes(usize::MAX).unwrap());
            assert_eq!(network.peers[index ^ 1].received_len, network.peers[index].sent_len);
        }
    }
}

#[test]
fn reset_follows_the_last_input_and_never_looks_like_an_end() {
    for (last_len, should_write) in [(0, false), (100, false), (100, true)] {
        for mut network in list_networks(1) {
            let mut sender = network.peers.pop().unwrap();
            sender.write_bytes(last_len).unwrap();
            sender.stream.reset();
            network.wait_until(|peers| !should_write || peers[0].write_bytes(1).is_err());
            network.wait_until(|peers| {
                peers[0].read_bytes(usize::MAX).inspect(|is_ended| assert!(!is_ended)).is_err()
            });
            assert_eq!(network.peers[0].received_len, sender.sent_len);
        }
    }
}

#[test]
fn reset_is_sent_without_a_further_wait() {
    for mut network in list_networks(1) {
        network.registry.deregister(&mut network.peers[0].stream).unwrap();
        network.peers.pop().unwrap().stream.reset();
        let deadline = Instant::now() + TIMEOUT;
        while network.peers[0].stream.check_error().is_ok() && Instant::now() < deadline {
            thread::yield_now();
        }
        let error = network.peers[0].stream.check_error().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
}

#[test]
fn urgent_byte_stays_in_the_stream() {
    for mut network in [false, true].into_iter().filter_map(|ring| Network::new(ring, false, 1)) {
        let sender = &mut network.peers[0];
        let payload = create_payload(sender.sent_len, 5);
        sender.sent_len +=
            SockRef::from(sender.stream.socket()).send_out_of_band(&payload).unwrap();
        sender.write_bytes(5).unwrap();
        network.deliver_all_bytes();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_order_of_operations_delivers_every_byte(
        has_ring in prop::bool::weighted(0.8),
        is_encrypted: bool,
        steps in vec((0..2_usize, 0..40, prop_oneof![30 => 1..2000_usize, 1 => 1..50_000_usize]), 0..400),
    ) {
        let Some(mut network) = Network::new(has_ring, is_encrypted, 1) else { return Ok(()) };
        SockRef::from(network.peers[0].stream.socket()).set_send_buffer_size(4096).unwrap();
        for (index, operation, byte_count) in steps {
            match operation {
                0 => network.transfer_stream(index),
                1 => network.ring.iter().for_each(Ring::quiesce_sockets),
                2..10 => network.handle_events(Duration::ZERO),
                10..14 => _ = network.peers[index].read_bytes(byte_count).unwrap(),
                14..18 => _ = network.peers[index].read_bytes(usize::MAX).unwrap(),
                _ => _ = network.peers[index].write_bytes(byte_count).unwrap(),
            }
        }
        network.deliver_all_bytes();
    }
}
