//! The operations that the test service needs from its environment.

use splice_sdk::{ConnectionId, Context, Direction, Protocol, StreamId};

/// The SDK, or the plain sockets of a baseline. The defaults suit a host without QUIC, without
/// state transfer and without faults.
pub trait Host {
    fn send_data(&mut self, stream: StreamId, data: &[u8]);
    fn finish_stream(&mut self, stream: StreamId);
    fn reset_stream(&mut self, stream: StreamId);

    fn broadcast_data(&mut self, streams: &[StreamId], data: &[u8]) {
        streams.iter().for_each(|&stream| self.send_data(stream, data));
    }

    /// Returns the connection and direction of a QUIC stream.
    fn get_quic_stream(&self, _stream: StreamId) -> Option<(ConnectionId, Direction)> {
        None
    }

    fn is_udp_flow(&self, _connection: ConnectionId) -> bool {
        false
    }

    fn send_own_stream(&mut self, _connection: ConnectionId, _data: &[u8]) {}
    fn send_datagram(&mut self, _connection: ConnectionId, _data: &[u8]) {}
    fn close_connection(&mut self, _connection: ConnectionId, _error_code: u64) {}
    fn set_reading(&mut self, _stream: StreamId, _is_reading: bool) {}
    fn mark_dirty(&mut self, _part: u64) {}
}

impl Host for Context {
    fn send_data(&mut self, stream: StreamId, data: &[u8]) {
        self.send(stream, data);
    }

    fn finish_stream(&mut self, stream: StreamId) {
        self.finish(stream);
    }

    fn reset_stream(&mut self, stream: StreamId) {
        self.reset(stream, 1);
    }

    fn broadcast_data(&mut self, streams: &[StreamId], data: &[u8]) {
        self.broadcast(streams, data);
    }

    fn get_quic_stream(&self, stream: StreamId) -> Option<(ConnectionId, Direction)> {
        let info = self.stream_info(stream)?;
        Some((info.connection?, info.direction))
    }

    fn is_udp_flow(&self, connection: ConnectionId) -> bool {
        self.connection_info(connection).is_some_and(|info| info.protocol == Protocol::Udp)
    }

    fn send_own_stream(&mut self, connection: ConnectionId, data: &[u8]) {
        if let Some(stream) = self.open_stream(connection, Direction::SendOnly) {
            self.send(stream, data);
            self.finish(stream);
        }
    }

    fn send_datagram(&mut self, connection: ConnectionId, data: &[u8]) {
        Context::send_datagram(self, connection, data);
    }

    fn close_connection(&mut self, connection: ConnectionId, error_code: u64) {
        Context::close_connection(self, connection, error_code);
    }

    fn set_reading(&mut self, stream: StreamId, is_reading: bool) {
        if is_reading { self.resume_reading(stream) } else { self.pause_reading(stream) }
    }

    fn mark_dirty(&mut self, part: u64) {
        Context::mark_dirty(self, part);
    }
}
