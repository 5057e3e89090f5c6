//! How tunnels and connections share a gateway's log space.

use super::*;
use crate::budget::{Budget, MIN_LOG_LIMIT};

const SUBSTREAM: StreamKind =
    StreamKind::Substream { connection: CONNECTION, is_bidirectional: false };
const CONNECTION: StreamId = StreamId(1);
const OTHER_CONNECTION: StreamId = StreamId(3);

fn create_tunnel(settings: &Arc<Settings>) -> Tunnel<()> {
    #[expect(clippy::disallowed_methods, reason = "these tests never advance the time")]
    let now = Instant::now();
    let mut tunnel = Tunnel::new(TunnelId(0), Side::Gateway, Arc::clone(settings), now);
    for connection in [CONNECTION, OTHER_CONNECTION] {
        let directions = Directions { can_send: true, can_receive: true, has_bytes: false };
        tunnel.streams.insert(connection, Stream::new(directions, 0, Window::default()));
    }
    tunnel
}

fn create_settings() -> Arc<Settings> {
    Arc::new(Settings::new(Budget::for_gateway(256 << 20)))
}

#[test]
fn stalled_tunnels_leave_log_space_for_a_flowing_one() {
    let settings = create_settings();
    let mut flowing_tunnel = create_tunnel(&settings);
    let mut stalled_tunnels = Vec::new();
    for stalled_count in 1..=1000 {
        let mut tunnel = create_tunnel(&settings);
        while tunnel.writer.capacity() > 0 {
            let payload = vec![0; tunnel.writer.capacity().min(16_000)];
            tunnel.writer.send_frame(CONNECTION, StreamFrame::Datagram, &payload);
        }
        stalled_tunnels.push(tunnel);
        assert!(flowing_tunnel.send_datagram(CONNECTION, &[0; 1400]), "{stalled_count} stalled");
        flowing_tunnel.handle_acknowledgement(flowing_tunnel.log_end()).unwrap();
    }
    let logs = &settings.budget.logs;
    assert!(logs.used() <= logs.limit() + stalled_tunnels.len() * 2 * MIN_LOG_LIMIT);
}

#[test]
fn consecutive_writes_share_a_frame_until_a_link_reads_it() {
    let mut tunnel = create_tunnel(&create_settings());
    let (mut cursor, mut output) = (0, Vec::new());
    for (stream, offset, data) in [(0, 0, b"a"), (0, 1, b"b"), (2, 0, b"c"), (0, 2, b"d")] {
        tunnel.writer.send_data(StreamId(stream), offset, data);
    }
    tunnel.write_output(&mut cursor, &mut output, usize::MAX);
    tunnel.writer.send_data(StreamId(0), 3, b"e");
    tunnel.write_output(&mut cursor, &mut output, usize::MAX);
    let mut expected = Vec::new();
    for (stream, offset, data) in [(0, 0, "ab"), (2, 0, "c"), (0, 2, "d"), (0, 3, "e")] {
        let frame = Frame::Stream(StreamId(stream), StreamFrame::Data { offset });
        Message::Logged(frame).encode(data.as_bytes(), &mut expected);
    }
    assert_eq!(output, expected);
}

#[test]
fn one_connection_has_a_bounded_share_of_the_log() {
    let mut tunnel = create_tunnel(&create_settings());
    for _ in 0..CONNECTION_BATCH_EVENT_COUNT {
        assert!(tunnel.send_datagram(CONNECTION, b"") && tunnel.open_stream(SUBSTREAM, ()).is_ok());
    }
    let mut cursor = 0;
    tunnel.write_output(&mut cursor, &mut Vec::new(), usize::MAX);
    assert_eq!(tunnel.open_stream(SUBSTREAM, ()), Err(OpenError::LogFull));
    assert!(tunnel.has_output(cursor), "no ping asks for the acknowledgement");
    assert!(!tunnel.send_datagram(CONNECTION, b"") && tunnel.send_datagram(OTHER_CONNECTION, b""));

    tunnel.handle_acknowledgement(cursor).unwrap();
    assert!(tunnel.send_datagram(CONNECTION, b""));
}

#[test]
fn other_frame_at_the_position_of_an_unfinished_broadcast_is_an_error() {
    let mut tunnel = create_tunnel(&create_settings());
    tunnel.broadcast_cursor = 2;
    let (frame, now) = (Frame::Stream(CONNECTION, StreamFrame::Datagram), tunnel.writer.now);
    assert_eq!(tunnel.handle_frame(frame, b"data", 10, now), Err(ProtocolError::UnexpectedMessage));
}

#[test]
fn gateway_logs_input_that_it_read_before_the_log_capacity_fell() {
    let settings = create_settings();
    let mut tunnel = create_tunnel(&settings);
    let id = tunnel.open_stream(SUBSTREAM, ()).unwrap();
    let input = vec![7; tunnel.poll_send_capacity(id) - 1];
    let mut other_logs = settings.budget.logs.create_reservation();
    other_logs.grow(settings.budget.logs.limit());
    while tunnel.writer.capacity() > 0 {
        tunnel.writer.send_frame(CONNECTION, StreamFrame::Datagram, &[0; 1000]);
    }
    tunnel.send_data(id, &input).unwrap();
    tunnel.reset_stream(id, 5);

    let (mut output, mut expected) = (Vec::new(), Vec::new());
    tunnel.write_output(&mut 0, &mut output, usize::MAX);
    let data_frame = Frame::Stream(id, StreamFrame::Data { offset: 0 });
    Message::Logged(data_frame).encode(&input, &mut expected);
    Message::Logged(Frame::Stream(id, StreamFrame::Reset { code: 5 })).encode(&[], &mut expected);
    assert!(output.windows(expected.len()).any(|frames| frames == expected));
}

#[test]
fn burst_of_broadcasts_fits_a_small_budget_and_stays_exact() {
    for (message_count, message_bytes) in [(250, 256), (2500, 200), (2500, 10)] {
        let settings = Arc::new(Settings::new(Budget::for_instance(16 << 20)));
        let mut tunnel = create_tunnel(&settings);
        let recipients = (10..2010).map(StreamId);
        for id in recipients.clone() {
            let directions = Directions { can_send: true, can_receive: true, has_bytes: true };
            tunnel.streams.insert(id, Stream::new(directions, 0, Window::default()));
        }
        let burst = Vec::from_iter((0..message_count * message_bytes).map(|it| (it % 251) as u8));
        burst.chunks(message_bytes).for_each(|it| tunnel.broadcast_data(recipients.clone(), it));
        assert!(settings.budget.backlogs.used() < settings.budget.backlogs.limit());

        // As many recipients as before, but one is listed twice.
        tunnel.broadcast_data(recipients.skip(1).chain([StreamId(11)]), b"x");
        for (id, suffix) in [(10, ""), (11, "xx"), (2009, "x")] {
            let backlog = tunnel.streams.get(&StreamId(id)).unwrap().backlog.as_ref().unwrap();
            let parts = backlog.iter_tail(backlog.size()).map(|(it, index)| &it.bytes[index..]);
            assert!(Vec::from_iter(parts).concat() == [&burst, suffix.as_bytes()].concat());
        }
    }
}

#[test]
fn burst_with_changing_recipients_fits_a_small_budget_also_after_a_checkpoint() {
    const RECIPIENT_IDS: std::ops::Range<u64> = 10..310;
    let create_settings = || Arc::new(Settings::new(Budget::for_instance(16 << 20)));
    for message_bytes in [20, 100, 128] {
        let (settings, target_settings) = (create_settings(), create_settings());
        let mut tunnel = create_tunnel(&settings);
        for id in RECIPIENT_IDS.map(StreamId) {
            let directions = Directions { can_send: true, can_receive: true, has_bytes: true };
            tunnel.streams.insert(id, Stream::new(directions, 0, Window::default()));
        }
        let mut outputs = vec![Vec::<u8>::new(); RECIPIENT_IDS.end as usize];
        for (index, sender) in RECIPIENT_IDS.cycle().take(4000).enumerate() {
            let message = Vec::from_iter((index..index + message_bytes).map(|it| it as u8));
            let duplicate = (index % 97 == 0).then_some(20);
            let recipients = RECIPIENT_IDS.filter(|&id| id != sender).chain(duplicate);
            recipients.clone().for_each(|id| outputs[id as usize].extend(&message));
            tunnel.broadcast_data(recipients.map(StreamId), &message);
            if index % 3 == 0 {
                tunnel.send_data(StreamId(sender), b"sent").unwrap();
                outputs[sender as usize].extend(b"sent");
            }
        }
        let now = tunnel.writer.now;
        let target = Tunnel::import_state(&tunnel.export_state(), &target_settings, now).unwrap();
        for (mut tunnel, settings) in [(tunnel, settings), (target, target_settings)] {
            let pool = &settings.budget.backlogs;
            assert!(pool.used() < pool.limit(), "{} with {message_bytes} bytes", pool.used());
            for id in RECIPIENT_IDS {
                let expected = &outputs[id as usize];
                let stream = tunnel.streams.get_mut(&StreamId(id)).unwrap();
                let (mut backlog, mut output) = (stream.backlog.take().unwrap(), Vec::<u8>::new());
                let tail_len = 37 * id as usize;
                let tail = backlog.iter_tail(tail_len).map(|(it, index)| &it.bytes[index..]);
                assert!(Vec::from_iter(tail).concat() == expected[expected.len() - tail_len..]);
                while backlog.size() > 0 {
                    let byte_count = backlog.front().len().min(90);
                    output.extend(&backlog.front()[..byte_count]);
                    backlog.advance(byte_count, now);
                }
                assert!(output == *expected && backlog.segments.is_empty(), "stream {id}");
            }
            assert_eq!(pool.used(), 0);
        }
    }
}

fn create_tunnel_without_credit(ids: std::ops::Range<u64>) -> Tunnel<()> {
    let mut tunnel = create_tunnel(&Arc::new(Settings::new(Budget::for_instance(256 << 20))));
    for id in ids.map(StreamId) {
        let directions = Directions { can_send: true, can_receive: true, has_bytes: true };
        tunnel.streams.insert(id, Stream::new(directions, 0, Window::default()));
    }
    tunnel
}

#[test]
fn checkpoint_visits_a_chain_once_for_all_its_recipients() {
    const RECIPIENT_IDS: std::ops::Range<u64> = 10..510;
    const MESSAGE_COUNT: usize = 2000;
    let mut tunnel = create_tunnel_without_credit(RECIPIENT_IDS);
    for sender in RECIPIENT_IDS.cycle().take(MESSAGE_COUNT) {
        tunnel.broadcast_data(RECIPIENT_IDS.filter(|&id| id != sender).map(StreamId), &[0; 10]);
    }
    let backlogs = tunnel.streams.values().flat_map(|stream| &stream.backlog);
    let mut spans = backlogs.flat_map(|backlog| backlog.iter_tail_spans(backlog.size()));
    let (mut runs, mut rest) = (buffer_runs::BufferRuns::default(), None);
    let (mut indexes, mut step_count) = (0.., 0);
    while let Some(span) = rest.or_else(|| spans.next()) {
        (_, rest) = runs.split_span(span, || indexes.next().unwrap());
        step_count += 1;
    }
    let delivery_count = RECIPIENT_IDS.count() * MESSAGE_COUNT;
    assert!(step_count < delivery_count / 20, "{step_count} steps for {delivery_count} deliveries");
}

#[test]
fn checkpoint_omits_the_segments_that_were_copied_ahead() {
    const IDS: std::ops::Range<u64> = 10..110;
    let mut tunnel = create_tunnel_without_credit(IDS);
    for sender in IDS.cycle().take(5000) {
        tunnel.broadcast_data(IDS.filter(|&id| id != sender).map(StreamId), &[0; 10]);
    }
    let mut sent = SentBuffers::default();
    sent.select_buffers(&tunnel);
    sent.write_buffers(&mut Vec::new(), usize::MAX);
    let measure_checkpoint = |sent: &SentBuffers| {
        let mut checkpoint = Vec::new();
        tunnel.write_checkpoint(sent, &SentLogs::default(), &mut checkpoint);
        checkpoint.len()
    };
    assert!(measure_checkpoint(&sent) > 200 * IDS.count());
    assert!(sent.select_segments([&tunnel].into_iter()) > 0);
    sent.write_segments(|_| Some(&tunnel), &mut Vec::new(), usize::MAX);
    assert_eq!(sent.select_segments([&tunnel].into_iter()), 0);
    assert!(measure_checkpoint(&sent) < 50 * IDS.count());
}

#[test]
fn random_backlogs_stay_exact_through_copy_rounds_and_checkpoints() {
    const IDS: std::ops::Range<u64> = 10..22;
    for seed in 0..100_u64 {
        let mut random_state = seed;
        let mut draw_index = |count: usize| {
            random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random_state >> 33) as usize % count
        };
        let mut tunnel = create_tunnel_without_credit(IDS);
        let mut outputs = vec![VecDeque::<u8>::new(); IDS.end as usize];
        let (now, mut recipients) = (tunnel.writer.now, Vec::from_iter(IDS));
        for _ in 0..3 {
            let settings = Arc::new(Settings::new(Budget::for_instance(256 << 20)));
            let (mut sent, mut received) = (SentBuffers::default(), ReceivedBuffers::default());
            for _ in 0..500 {
                let id = IDS.start + draw_index(IDS.count()) as u64;
                let message = Vec::from_iter((0..=draw_index(200)).map(|_| draw_index(256) as u8));
                match draw_index(100) {
                    0 if seed % 2 == 0 => {
                        let mut record = Vec::new();
                        sent.select_buffers(&tunnel);
                        sent.write_buffers(&mut record, draw_index(20_000));
                        received.read_buffers(&record, &settings.budget.backlogs).unwrap();
                    }
                    1 if seed % 3 > 0 => {
                        sent.select_segments([&tunnel].into_iter());
                        let mut record = Vec::new();
                        sent.write_segments(|_| Some(&tunnel), &mut record, draw_index(20_000));
                        if !record.is_empty() {
                            received
                                .read_segments(&record, &settings.budget.backlogs, now)
                                .unwrap();
                        }
                    }
                    // The move aborts, and the next one starts without copies.
                    2 if draw_index(10) == 0 => (sent, received) = Default::default(),
                    0..3 => {
                        tunnel.send_data(StreamId(id), &message).unwrap();
                        outputs[id as usize].extend(&message);
                    }
                    3..15 => {
                        let backlog = &mut tunnel.streams.get_mut(&StreamId(id)).unwrap().backlog;
                        for _ in 0..draw_index(1 + seed as usize) {
                            let Some(it) = backlog else { break };
                            let byte_count = it.front().len().min(1 + draw_index(1000));
                            let expected = outputs[id as usize].drain(..byte_count);
                            assert!(expected.eq(it.front()[..byte_count].iter().copied()));
                            it.advance(byte_count, now);
                            backlog.take_if(|it| it.size() == 0);
                        }
                    }
                    15..35 => recipients = IDS.filter(|_| draw_index(8) > 0).collect(),
                    _ => {
                        tunnel.broadcast_data(recipients.iter().copied().map(StreamId), &message);
                        recipients.iter().for_each(|&id| outputs[id as usize].extend(&message));
                    }
                }
            }
            let (mut checkpoint, mut logs) = (Vec::new(), ReceivedLogs::default());
            tunnel.write_checkpoint(&sent, &SentLogs::default(), &mut checkpoint);
            tunnel = Tunnel::read_checkpoint(
                &mut &checkpoint[..],
                &mut received,
                &mut logs,
                &settings,
                now,
            )
            .unwrap();
            for id in IDS {
                let stream = tunnel.streams.get(&StreamId(id)).unwrap();
                assert_eq!(stream.backlog_bytes(), outputs[id as usize].len(), "seed {seed}");
                let buffers = stream.backlog.iter().flat_map(|it| it.iter_tail(it.size()));
                let bytes = buffers.flat_map(|(buffer, index)| &buffer.bytes[index..]);
                assert!(bytes.eq(&outputs[id as usize]), "seed {seed}, stream {id}");
            }
        }
    }
}

#[test]
fn copied_segments_take_no_more_memory_than_their_originals() {
    const IDS: std::ops::Range<u64> = 10..410;
    let mut tunnel = create_tunnel_without_credit(IDS);
    // The streams that are copied first are a minority, which every second broadcast treats apart.
    let ids = Vec::from_iter(tunnel.streams.keys().copied().filter(|id| IDS.contains(&id.0)));
    for index in 0..2000 {
        for ids in <[_; 2]>::from(ids.split_at(ids.len() - index % 2 * 50)) {
            tunnel.broadcast_data(ids.iter().copied(), &[0; 256]);
        }
    }
    let (mut sent, mut received) = (SentBuffers::default(), ReceivedBuffers::default());
    let (pool, mut record) = (Budget::for_instance(256 << 20).backlogs, Vec::new());
    sent.select_buffers(&tunnel);
    sent.write_buffers(&mut record, usize::MAX);
    received.read_buffers(&record, &pool).unwrap();
    sent.select_segments([&tunnel].into_iter());
    loop {
        let mut record = Vec::new();
        sent.write_segments(|_| Some(&tunnel), &mut record, 256 << 10);
        if record.is_empty() {
            break;
        }
        received.read_segments(&record, &pool, tunnel.writer.now).unwrap();
    }
    let (used_bytes, source_bytes) = (pool.used(), tunnel.settings.budget.backlogs.used());
    assert!(used_bytes <= source_bytes, "{used_bytes} bytes for {source_bytes}");
}

#[test]
fn restored_backlogs_take_no_more_memory_than_their_originals() {
    const IDS: std::ops::Range<u64> = 10..410;
    for (message_length, is_copied_ahead) in [(256, false), (256, true), (100, false)] {
        let mut tunnel = create_tunnel_without_credit(IDS);
        // The streams that are restored first are a minority, which misses every second broadcast.
        let ids = Vec::from_iter(tunnel.streams.keys().copied().filter(|id| IDS.contains(&id.0)));
        for index in 0..2000 {
            tunnel.broadcast_data(ids[index % 2 * 10..].iter().copied(), &vec![0; message_length]);
        }
        let settings = Arc::new(Settings::new(Budget::for_instance(256 << 20)));
        let (mut sent, mut received) = (SentBuffers::default(), ReceivedBuffers::default());
        if is_copied_ahead {
            let mut record = Vec::new();
            sent.select_buffers(&tunnel);
            sent.write_buffers(&mut record, usize::MAX);
            received.read_buffers(&record, &settings.budget.backlogs).unwrap();
        }
        let (mut checkpoint, logs) = (Vec::new(), &mut ReceivedLogs::default());
        tunnel.write_checkpoint(&sent, &SentLogs::default(), &mut checkpoint);
        let (input, now) = (&mut &checkpoint[..], tunnel.writer.now);
        let _restored =
            Tunnel::<()>::read_checkpoint(input, &mut received, logs, &settings, now).unwrap();
        let [used_bytes, source_bytes] =
            [&settings, &tunnel.settings].map(|it| it.budget.backlogs.used());
        assert!(
            used_bytes <= source_bytes,
            "{used_bytes} bytes for {source_bytes}, message_length {message_length}, is_copied_ahead {is_copied_ahead}"
        );
    }
}
