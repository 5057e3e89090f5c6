//! The backend's logic, and its two drivers.

mod service;
mod sockets;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
pub use service::run_service;
pub use sockets::SocketBackends;
use splice_sdk::{CloseReason, StreamId};

use crate::{
    peers::message::{Decoder, Header, Kind, check_sequence, take_sequence},
    service::{Host, StreamHandler},
};

/// Verifies and answers the messages of one service. A client's first message joins its room.
#[derive(Default)]
struct Responder {
    members: FxHashMap<StreamId, Member>,
    rooms: FxHashMap<u16, Room>,
    buffer: Vec<u8>,
    /// Why a message was wrong. The driver then stops, and so fails every client.
    failure: Option<anyhow::Error>,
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
    fn answer_messages(
        &mut self,
        stream: StreamId,
        data: &[u8],
        host: &mut dyn Host,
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
                Kind::Echo => host.send_data(stream, message),
                Kind::Tick | Kind::Broadcast => {
                    room.send_to_members(header, &mut self.buffer, host)
                }
            }
            Ok(())
        })
    }
}

impl StreamHandler for Responder {
    fn handle_data(&mut self, host: &mut dyn Host, stream: StreamId, data: &[u8]) {
        if let Err(error) = self.answer_messages(stream, data, host) {
            self.failure.get_or_insert(error);
        }
    }

    fn handle_finish(&mut self, host: &mut dyn Host, stream: StreamId) {
        host.finish_stream(stream);
    }

    fn handle_close(&mut self, _: &mut dyn Host, stream: StreamId, _: CloseReason) {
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
    fn send_to_members(&mut self, request: Header, buffer: &mut Vec<u8>, host: &mut dyn Host) {
        let header =
            Header { connection: 0, sequence: take_sequence(&mut self.next_sequence), ..request };
        if header.kind == Kind::Broadcast {
            buffer.clear();
            header.encode_message(buffer);
            return host.broadcast_data(&self.streams, buffer);
        }
        for (&stream, &connection) in self.streams.iter().zip(&self.connections) {
            buffer.clear();
            Header { connection, ..header }.encode_message(buffer);
            host.send_data(stream, buffer);
        }
    }
}
