//! The transport of QUIC clients.

use std::{collections::VecDeque, time::Instant};

use bytes::{Buf, Bytes, BytesMut};
use quinn_proto::{
    Connection, ConnectionEvent, Dir, Event, ReadError, Side, StreamEvent, StreamId, Transmit,
};
use smallvec::SmallVec;

use super::{
    Arrival, Closure, ConnectOptions, Input, Network, Transport,
    endpoint::{ClientConnection, ClientEndpoint},
    network::UDP_SOCKET_COUNT,
    path::Transit,
};
use crate::{
    random::Random,
    session::{Output, OwnStreamInput},
    time::{Micros, NEVER},
};

pub struct QuicTransport {
    connection: ClientConnection,
    streams: SmallVec<[LongLivedStream; 1]>,
    /// How many of `streams` the gateway's limit has allowed so far.
    open_stream_count: usize,
    incoming_own_streams: Vec<(StreamId, OwnStreamInput)>,
    outgoing_own_streams: VecDeque<(Option<StreamId>, SendQueue)>,
    transit: Option<Box<Transit<ConnectionEvent>>>,
}

#[derive(Default)]
struct LongLivedStream {
    output: SendQueue,
    is_readable: bool,
    is_input_ended: bool,
}

/// Output that the connection has not accepted yet.
#[derive(Default)]
struct SendQueue {
    data: BytesMut,
    is_finish_pending: bool,
}

/// Why reading a stream stopped.
#[derive(PartialEq, Eq)]
enum ReadOutcome {
    Blocked,
    Limited,
    End,
}

impl QuicTransport {
    pub fn connect(
        options: ConnectOptions,
        key: usize,
        network: &mut Network,
        random: &mut Random,
    ) -> anyhow::Result<Self> {
        let mut connection = network.udp.connect(&options, key)?;
        connection.socket_index = random.draw_below(UDP_SOCKET_COUNT as u64) as usize;
        Ok(Self {
            connection,
            streams: (0..options.quic_stream_count).map(|_| LongLivedStream::default()).collect(),
            open_stream_count: 0,
            incoming_own_streams: Vec::new(),
            outgoing_own_streams: VecDeque::new(),
            transit: options.path.map(|path| Transit::new(path, options.close_start)),
        })
    }

    pub fn close(&mut self, closure: &Closure, network: &mut Network) {
        if !matches!(closure, Closure::Vanish) {
            let error_code = u32::from(!matches!(closure, Closure::Complete));
            self.connection.quic.close(Instant::now(), error_code.into(), Bytes::new());
            self.transit = None;
            self.send_packets(&mut network.udp.endpoint, Instant::now(), 0);
        }
        network.udp.endpoint.remove_connection(&self.connection);
    }

    /// Handles the connection's events, and returns the reason if it was lost.
    fn drain_events(&mut self) -> Result<(), Closure> {
        let mut result = Ok(());
        while let Some(event) = self.connection.quic.poll() {
            match event {
                Event::ConnectionLost { reason } => result = Err(Closure::from_error(reason)),
                Event::Stream(StreamEvent::Readable { id }) if id.dir() == Dir::Bi => {
                    self.streams[id.index() as usize].is_readable = true;
                }
                _ => {}
            }
        }
        result
    }

    fn read_long_lived_streams(&mut self, input: &mut dyn Input) -> Result<(), Closure> {
        for (index, stream) in self.streams.iter_mut().enumerate() {
            if !stream.is_readable || stream.is_input_ended {
                continue;
            }
            let id = get_stream_id(index);
            let outcome = read_stream(&mut self.connection.quic, id, input, |input, data| {
                input.handle_stream_data(index, data)
            })?;
            stream.is_readable = outcome == ReadOutcome::Limited;
            stream.is_input_ended = outcome == ReadOutcome::End;
        }
        Ok(())
    }

    fn read_own_streams(&mut self, input: &mut dyn Input) -> Result<(), Closure> {
        while let Some(id) = self.connection.quic.streams().accept(Dir::Uni) {
            self.incoming_own_streams.push((id, input.accept_own_stream()?));
        }
        for (id, mut stream) in std::mem::take(&mut self.incoming_own_streams) {
            let outcome = read_stream(&mut self.connection.quic, id, input, |input, data| {
                input.handle_own_stream_data(&mut stream, data)
            })?;
            if outcome != ReadOutcome::End {
                self.incoming_own_streams.push((id, stream));
            }
        }
        Ok(())
    }

    fn write_streams(&mut self) -> Result<(), Closure> {
        let connection = &mut self.connection;
        while self.open_stream_count < self.streams.len()
            && connection.quic.streams().open(Dir::Bi).is_some()
        {
            self.open_stream_count += 1;
        }
        for (index, stream) in self.streams[..self.open_stream_count].iter_mut().enumerate() {
            stream.output.flush(connection, get_stream_id(index))?;
        }
        for (id, output) in &mut self.outgoing_own_streams {
            *id = id.or_else(|| connection.quic.streams().open(Dir::Uni));
            let Some(id) = *id else { break };
            output.flush(connection, id)?;
        }
        self.outgoing_own_streams.retain(|(_, output)| output.is_finish_pending);
        Ok(())
    }

    /// QUIC recovers from a failed send as from packet loss.
    fn send_packets(&mut self, endpoint: &mut ClientEndpoint, instant: Instant, now: Micros) {
        let Some(transit) = &mut self.transit else {
            let _ = endpoint.send_packets(&mut self.connection, instant);
            return;
        };
        let (frame_count, mut has_loss) = (count_retransmittable_frames(&self.connection), false);
        endpoint.build_packets(&mut self.connection, instant, 1, |_, _, packet| {
            let Some(delay) = transit.path.draw_packet_delay() else { return has_loss = true };
            transit.close_delay.record_delay(now, now + delay);
            transit.outgoing.insert_unordered(now + delay, packet.to_vec());
        });
        if has_loss
            && count_retransmittable_frames(&self.connection) > frame_count
            && let Some(loss_timer) = self.connection.quic.poll_timeout()
        {
            let delay = loss_timer.saturating_duration_since(instant).as_micros() as Micros;
            transit.close_delay.record_delay(now, now + delay);
        }
        let destination = self.connection.quic.remote_address();
        while let Some(packet) = transit.outgoing.pop_available(now) {
            let size = packet.len();
            let transmit =
                Transmit { destination, ecn: None, size, segment_size: None, src_ip: None };
            let _ = endpoint.get_socket(&self.connection).send_packets(&transmit, &packet);
        }
    }
}

impl Transport for QuicTransport {
    /// Handles a packet, unless it went to a source port that this connection has left.
    fn handle_arrival(&mut self, arrival: Arrival, now: Micros) {
        let Arrival::Packet { socket_index, event } = arrival else { return };
        match &mut self.transit {
            _ if socket_index != self.connection.socket_index => {}
            None => self.connection.quic.handle_event(event),
            Some(transit) => {
                let delay = transit.path.draw_packet_delay();
                transit.close_delay.record_incoming_packet(now, delay);
                if let Some(delay) = delay {
                    transit.incoming.insert_unordered(now + delay, event);
                }
            }
        }
    }

    fn receive(&mut self, input: &mut dyn Input, now: Micros) -> Result<(), Closure> {
        while let Some(event) = self.transit.as_mut().and_then(|it| it.incoming.pop_available(now))
        {
            self.connection.quic.handle_event(event);
        }
        self.connection.quic.handle_timeout(Instant::now());
        // Data that arrived before a close is still verified.
        let result = self.drain_events();
        while input.get_allowance(false) > 0
            && let Some(datagram) = self.connection.quic.datagrams().recv()
        {
            input.consume_allowance(datagram.len());
            input.handle_datagram(&datagram)?;
        }
        self.read_long_lived_streams(input)?;
        self.read_own_streams(input)?;
        result
    }

    fn transmit(&mut self, network: &mut Network, now: Micros) -> Result<Micros, Closure> {
        self.write_streams()?;
        let instant = Instant::now();
        self.send_packets(&mut network.udp.endpoint, instant, now);
        let timeout = (self.connection.quic.poll_timeout()).map_or(NEVER, |it| {
            now + 1 + it.saturating_duration_since(instant).as_micros() as Micros
        });
        Ok(self.transit.as_ref().map_or(timeout, |transit| transit.get_deadline().min(timeout)))
    }

    fn get_close_delay(&self, now: Micros) -> Micros {
        self.transit.as_ref().map_or(0, |transit| transit.close_delay.get_total(now))
    }

    fn get_queued_len(&self) -> usize {
        let own_streams = self.outgoing_own_streams.iter().map(|(_, output)| output);
        self.streams.iter().map(|it| &it.output).chain(own_streams).map(|it| it.data.len()).sum()
    }

    /// Closing discards data in flight, so the side that receives the last byte does it.
    fn may_close(&self, is_initiator: bool) -> bool {
        is_initiator
    }

    fn rebind_port(&mut self, random: &mut Random) {
        let step = 1 + random.draw_below(UDP_SOCKET_COUNT as u64 - 1) as usize;
        self.connection.socket_index = (self.connection.socket_index + step) % UDP_SOCKET_COUNT;
        // As after NAT rebinding, the connection ID stays the same.
        self.connection.quic.ping();
    }
}

impl Output for QuicTransport {
    fn write_stream(&mut self, stream_index: usize, data: &[u8]) {
        self.streams[stream_index].output.data.extend_from_slice(data);
    }

    fn finish_stream(&mut self, stream_index: usize) {
        self.streams[stream_index].output.is_finish_pending = true;
    }

    fn send_own_stream(&mut self, data: &[u8]) {
        let output = SendQueue { data: data.into(), is_finish_pending: true };
        self.outgoing_own_streams.push_back((None, output));
    }

    fn send_datagram(&mut self, data: &[u8]) {
        // A datagram that cannot be sent counts as lost.
        let _ = self.connection.quic.datagrams().send(Bytes::copy_from_slice(data), true);
    }
}

impl SendQueue {
    fn flush(&mut self, connection: &mut ClientConnection, id: StreamId) -> Result<(), Closure> {
        let written_len = connection.write_stream(id, &self.data).map_err(Closure::from_error)?;
        self.data.advance(written_len);
        if self.data.is_empty() && std::mem::take(self).is_finish_pending {
            connection.quic.send_stream(id).finish().map_err(Closure::from_error)?;
        }
        Ok(())
    }
}

/// Counts the sent frames whose loss the client must repair. A lost acknowledgement arms no timer.
fn count_retransmittable_frames(connection: &ClientConnection) -> u64 {
    let frames = connection.quic.stats().frame_tx;
    let credit_count = frames.max_data + frames.max_stream_data + frames.max_streams_uni;
    frames.stream + frames.crypto + frames.ping + credit_count
}

fn get_stream_id(index: usize) -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, index as u64)
}

/// Passes as much of stream `id` to `handle_data` as `input` allows.
fn read_stream(
    connection: &mut Connection,
    id: StreamId,
    input: &mut dyn Input,
    mut handle_data: impl FnMut(&mut dyn Input, Option<&[u8]>) -> Result<(), Closure>,
) -> Result<ReadOutcome, Closure> {
    let mut stream = connection.recv_stream(id);
    // Dropping this queues the flow-control updates.
    let mut chunks = stream.read(true).map_err(Closure::from_error)?;
    loop {
        let allowance = input.get_allowance(id == get_stream_id(0));
        if allowance == 0 {
            return Ok(ReadOutcome::Limited);
        }
        match chunks.next(allowance) {
            Ok(Some(chunk)) => {
                input.consume_allowance(chunk.bytes.len());
                handle_data(input, Some(&chunk.bytes))?;
            }
            Ok(None) => return handle_data(input, None).map(|()| ReadOutcome::End),
            Err(ReadError::Blocked) => return Ok(ReadOutcome::Blocked),
            Err(error) => return Err(Closure::from_error(error)),
        }
    }
}
