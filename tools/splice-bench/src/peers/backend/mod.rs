//! The backend's logic, and its two drivers.

mod service;
mod sockets;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
pub use service::run_service;
pub use sockets::SocketBackends;
use splice_sdk::StreamId;

use crate::peers::message::{Decoder, Header, Kind, check_sequence, take_sequence};

/// Where a [`Responder`] sends its messages.
trait Output {
    fn send_message(&mut self, stream: StreamId, message: &[u8]);

    fn broadcast_message(&mut self, streams: &[StreamId], message: &[u8]) {
        streams.iter().for_each(|&stream| self.send_message(stream, message));
    }
}

/// Verifies and answers the messages of one service. A client's first message joins its room.
#[derive(Default)]
struct Responder {
    members: FxHashMap<StreamId, Member>,
    rooms: FxHashMap<u16, Room>,
    buffer: Vec<u8>,
}

#[derive(Default)]
struct Member {
    decoder: Decoder,
    /// The connection number and room of the first message.
    identity: Option<(u32, u16)>,
    next_sequence: u32,
}

#[derive(Default)]
struct Room {
    streams: Vec<StreamId>,
    /// The connection number of each of `streams`.
    connections: Vec<u32>,
    next_sequence: u32,
}

impl Responder {
    fn handle_data(
        &mut self,
        stream: StreamId,
        data: &[u8],
        output: &mut impl Output,
    ) -> Result<()> {
        let Member { decoder, identity, next_sequence } = self.members.entry(stream).or_default();
        decoder.decode_messages(data, |header, message| {
            let room = self.rooms.entry(header.room).or_default();
            let expected = *identity.get_or_insert_with(|| {
                room.streams.push(stream);
                room.connections.push(header.connection);
                (header.connection, header.room)
            });
            ensure!(
                (header.connection, header.room) == expected,
                "{header:?} arrived on connection {expected:?}"
            );
            check_sequence(&header, next_sequence)?;
            match header.kind {
                Kind::Input => {}
                Kind::Echo => output.send_message(stream, message),
                Kind::Tick | Kind::Broadcast => {
                    room.send_to_members(header, &mut self.buffer, output)
                }
            }
            Ok(())
        })
    }

    fn handle_close(&mut self, stream: StreamId) {
        if let Some((_, room)) = self.members.remove(&stream).and_then(|member| member.identity)
            && let Some(room) = self.rooms.get_mut(&room)
            && let Some(index) = room.streams.iter().position(|&member| member == stream)
        {
            room.streams.swap_remove(index);
            room.connections.swap_remove(index);
        }
    }
}

impl Room {
    fn send_to_members(&mut self, request: Header, buffer: &mut Vec<u8>, output: &mut impl Output) {
        let header =
            Header { connection: 0, sequence: take_sequence(&mut self.next_sequence), ..request };
        if header.kind == Kind::Broadcast {
            buffer.clear();
            header.encode_message(buffer);
            return output.broadcast_message(&self.streams, buffer);
        }
        for (&stream, &connection) in self.streams.iter().zip(&self.connections) {
            buffer.clear();
            Header { connection, ..header }.encode_message(buffer);
            output.send_message(stream, buffer);
        }
    }
}
