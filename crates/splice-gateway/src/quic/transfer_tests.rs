//! Moves a server's connection many times, on a simulated network. The client is quinn too.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use proptest::{prelude::*, sample::Index};
use quinn_proto::{ConnectionHandle, Dir, Event, StreamId};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    connection::{Connection, ConnectionState},
    test_peers::{Peer, complete_handshake},
    tls::{export_keys, import_keys},
};

const STREAM_COUNT: usize = 3;
const TRAFFIC_MS: u64 = 3000;
const TIMEOUT_MS: u64 = 60_000;
/// The offset of the packet number behind one of quinn's default connection IDs.
const PACKET_NUMBER_OFFSET: usize = 9;

/// A client's stream, which the server echoes.
struct EchoedStream {
    id: StreamId,
    output: Vec<u8>,
    written_len: usize,
    input: Vec<u8>,
    has_ended: bool,
}

/// Fails if the server repeats a packet number, and so a nonce.
#[derive(Default)]
struct NonceChecker(Option<u32>);

impl NonceChecker {
    fn check_packet(&mut self, packet: &[u8], server: &Connection) {
        let (keys, mut packet) =
            (import_keys(export_keys(server).unwrap()).unwrap(), packet.to_vec());
        keys.current.header.local.decrypt(PACKET_NUMBER_OFFSET, &mut packet);
        // A number is truncated to at least its last byte, and quinn skips one at times.
        let number = u32::from(packet[PACKET_NUMBER_OFFSET + usize::from(packet[0] & 3)]);
        let step = self.0.replace(number).map(|previous| (number + 256 - previous) % 256);
        assert!(matches!(step, None | Some(1 | 2)), "the packet number has advanced by {step:?}");
    }
}

fn export_connection(peer: &mut Peer, now: Instant) -> Vec<u8> {
    let (endpoint, connection) = (&peer.endpoint, peer.connection.as_ref().unwrap());
    postcard::to_vec(&connection.export_state(endpoint, ConnectionHandle(0), now).unwrap()).unwrap()
}

/// Gives `peer` a new endpoint, with the connection of `state` if that is valid.
fn import_connection(peer: &mut Peer, state: &[u8], now: Instant) -> Option<()> {
    peer.replace_endpoint();
    let state = postcard::from_bytes_exact(state).ok()?;
    peer.connection = Some(Connection::import_state(state, &mut peer.endpoint, now)?.1);
    Some(())
}

/// Returns whether the client has retired the IDs of the last import.
fn handle_events(peer: &mut Peer, now: Instant) -> bool {
    let (endpoint, connection) = (&mut peer.endpoint, peer.connection.as_mut().unwrap());
    let has_own_ids = connection.replace_inherited_ids(now);
    while let Some(event) = connection.poll_endpoint_events() {
        if let Some(reply) = endpoint.handle_event(ConnectionHandle(0), event) {
            connection.handle_event(reply);
        }
    }
    while let Some(event) = connection.poll() {
        assert!(!matches!(event, Event::ConnectionLost { .. }), "{event:?}");
    }
    has_own_ids
}

fn echo_input(server: &mut Connection, backlogs: &mut BTreeMap<StreamId, (Vec<u8>, bool)>) {
    while let Some(id) = server.streams().accept(Dir::Bi) {
        backlogs.insert(id, Default::default());
    }
    for (&id, (backlog, has_ended)) in backlogs {
        // The limit leaves input in quinn's buffers.
        if backlog.is_empty() && !*has_ended {
            *has_ended = server.read_stream(id, 700, |data| backlog.extend(data)).is_some();
        }
        backlog.drain(..server.send_stream(id).write(backlog).unwrap_or(0));
        if backlog.is_empty() && *has_ended {
            let _ = server.send_stream(id).finish();
        }
    }
    while let Some(datagram) = server.datagrams().recv() {
        server.datagrams().send(datagram, true).unwrap();
    }
}

/// Returns the number of moves. The exporter continues for `overlap_ms` after each export.
fn run_moves(seed: u64, loss_percent: u32, overlap_ms: u64) -> usize {
    let (mut peers, start_time) = complete_handshake();
    let (mut random, mut nonces) = (StdRng::seed_from_u64(seed), NonceChecker::default());
    let create_stream = |_| EchoedStream {
        id: peers[0].get_connection().streams().open(Dir::Bi).unwrap(),
        output: Vec::new(),
        written_len: 0,
        input: Vec::new(),
        has_ended: false,
    };
    let mut streams = Vec::from_iter((0..STREAM_COUNT).map(create_stream));
    let (mut network, mut backlogs) =
        (BTreeMap::<_, Vec<(usize, Vec<u8>)>>::new(), BTreeMap::new());
    let (mut clock_offset, mut move_count, mut export) = (Duration::ZERO, 0, None);
    let (mut sent_datagram_count, mut echoed_datagram_count) = (0, 0);
    for time_ms in 0..TIMEOUT_MS {
        let now = start_time + Duration::from_millis(time_ms);
        let (times, is_active) = ([now, now + clock_offset], time_ms < TRAFFIC_MS);
        for (index, packet) in network.remove(&time_ms).unwrap_or_default() {
            peers[index].handle_packet(&packet, times[index]);
        }
        let client = peers[0].get_connection();
        for stream in &mut streams {
            let len = if is_active && random.random_ratio(1, 30) {
                random.random_range(0..2000)
            } else {
                0
            };
            stream.output.extend((0..len).map(|_| random.random::<u8>()));
            let (mut sender, unwritten) =
                (client.send_stream(stream.id), &stream.output[stream.written_len..]);
            match unwritten {
                [] if !is_active => _ = sender.finish(),
                _ => stream.written_len += sender.write(unwritten).unwrap_or(0),
            }
            stream.has_ended |=
                client.read_stream(stream.id, usize::MAX, |it| stream.input.extend(it)).is_some();
        }
        if is_active && time_ms % 50 == 0 {
            client.datagrams().send(vec![7; 100].into(), true).unwrap();
            sent_datagram_count += 1;
        }
        echoed_datagram_count += std::iter::from_fn(|| client.datagrams().recv()).count();
        echo_input(peers[1].get_connection(), &mut backlogs);
        // Either side updates its keys, long enough after the other one.
        if is_active && time_ms % 1000 == 500 {
            peers[(time_ms / 1000 % 2) as usize].get_connection().force_key_update();
        }
        let [_, has_own_ids] = [0, 1].map(|index| handle_events(&mut peers[index], times[index]));
        for index in [0, 1] {
            for packet in peers[index].poll_packets(times[index]) {
                if index == 1 {
                    nonces.check_packet(&packet, peers[1].get_connection());
                }

                let [is_lost, is_duplicated] =
                    [(); 2].map(|()| random.random_ratio(loss_percent, 100));
                for _ in 0..usize::from(!is_lost) + usize::from(is_duplicated) {
                    let delay_ms = 20 + random.random_range(0..=u64::from(loss_percent));
                    network
                        .entry(time_ms + delay_ms)
                        .or_default()
                        .push((1 - index, packet.clone()));
                }
            }
        }
        if streams.iter().all(|stream| stream.has_ended) && has_own_ids && export.is_none() {
            assert!(streams.iter().all(|stream| stream.input == stream.output), "seed {seed}");
            assert!(loss_percent > 0 || echoed_datagram_count == sent_datagram_count);
            assert_eq!(peers[1].get_connection().reassembly_bytes(), 0);
            return move_count;
        }
        if is_active && export.is_none() && random.random_ratio(1, 60) {
            export = Some((time_ms + overlap_ms, export_connection(&mut peers[1], times[1])));
        }
        if let Some((_, state)) = export.take_if(|(import_ms, _)| *import_ms == time_ms) {
            (clock_offset, move_count) =
                (Duration::from_secs(random.random_range(0..100_000)), move_count + 1);
            import_connection(&mut peers[1], &state, now + clock_offset).unwrap();
            // A stale copy must send before it reads, which may fail it for its stale flow control.
            if overlap_ms > 0 {
                peers[1].get_connection().ping();
                for packet in peers[1].poll_packets(now + clock_offset) {
                    nonces.check_packet(&packet, peers[1].get_connection());
                }
            }
        }
    }
    panic!("seed {seed}: the streams have not ended after {TIMEOUT_MS} ms");
}

#[test]
fn streams_and_datagrams_are_exact_through_moves() {
    assert!((0..3).map(|seed| run_moves(seed, 0, 0)).sum::<usize>() > 100);
}

#[test]
fn streams_are_exact_through_moves_with_loss_duplicates_and_reordering() {
    let seed_count = std::env::var("SPLICE_SEED_COUNT").map_or(10, |it| it.parse().unwrap());
    assert!((0..seed_count).map(|seed| run_moves(seed, 5, 0)).sum::<usize>() > 300);
}

#[test]
#[should_panic(expected = "the packet number has advanced by")]
fn exporter_that_continues_to_send_is_detected() {
    run_moves(0, 0, 100);
}

#[test]
fn closed_connection_repeats_its_close_after_a_move() {
    let ([mut client, mut server], now) = complete_handshake();
    server.get_connection().close(now, 7u32.into(), "reason".into());
    let state = export_connection(&mut server, now);
    import_connection(&mut server, &state, now).unwrap();
    server.poll_packets(now).iter().for_each(|packet| client.handle_packet(packet, now));
    let event = std::iter::from_fn(|| client.get_connection().poll()).last();
    assert!(format!("{event:?}").contains("error_code: 7"), "{event:?}");
}

#[test]
fn endpoint_refuses_a_second_copy() {
    let ([_, mut server], now) = complete_handshake();
    let state = postcard::from_bytes_exact(&export_connection(&mut server, now)).unwrap();
    assert!(Connection::import_state(state, &mut server.endpoint, now).is_none());
}

/// If this fails, restore the layout, or change `TRANSFER_FORMAT` and the sample.
#[test]
fn tunnel_in_the_current_format_imports() {
    assert_eq!(super::TRANSFER_FORMAT, "quic-1");
    let tunnel: super::TunnelState =
        postcard::from_bytes_exact(splice_golden::QUIC_TUNNEL).unwrap();
    let ([_, mut server], now) = complete_handshake();
    assert_eq!(tunnel.clients.len(), 2);
    for client in tunnel.clients {
        let session = &splice_golden::to_value(client).unwrap()["client"]["session"];
        assert_ne!(session["webtransport"].is_null(), session["http3"].is_null());
        let state: ConnectionState = serde_json::from_value(session["quic"].clone()).unwrap();
        let (_, connection) = Connection::import_state(state, &mut server.endpoint, now).unwrap();
        assert!(
            connection.remote_address().ip().is_loopback()
                && connection.stats().frame_rx.stream > 0
        );
    }
}

#[test]
fn corrupted_state_causes_no_panic_in_an_import() {
    let ([_, mut server], now) = complete_handshake();
    let (state, server) = (export_connection(&mut server, now), std::cell::RefCell::new(server));
    for len in 0..state.len() {
        assert!(import_connection(&mut server.borrow_mut(), &state[..len], now).is_none());
    }
    proptest!(ProptestConfig::with_cases(2000), |(changes: [(Index, u8); 2])| {
        let mut state = state.clone();
        changes.iter().for_each(|(index, byte)| *index.get_mut(&mut state) = *byte);
        import_connection(&mut server.borrow_mut(), &state, now);
    });
}
