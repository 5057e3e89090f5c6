//! A stateful service that lets any client verify a move from outside.
//!
//! A request is a line, a WebSocket message or a datagram. The reply has the same form:
//! `<sequence> <crc32> <total> <service> <pid> <request>`.

use std::{collections::HashMap, sync::LazyLock};

use serde::{Deserialize, Serialize};
use splice_sdk::{CloseReason, ConnectionId, Context, Message, Result, Service, StreamId};

use crate::lines::LineBuffers;

/// The ledger stops reading from a client that leaves more than this unread.
const PAUSE_BACKLOG_BYTES: usize = 1 << 20;

static PROCESS_ID: LazyLock<u32> = LazyLock::new(std::process::id);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    total: u64,
    /// By the number of a stream or, for datagrams, of a connection.
    accounts: HashMap<u64, Account>,
    line_buffers: LineBuffers,
}

#[derive(Default, Serialize, Deserialize)]
struct Account {
    sequence: u64,
    checksum: u32,
}

impl Ledger {
    /// Counts `request` and returns its reply.
    fn record_request(&mut self, context: &Context, account_key: u64, request: &[u8]) -> Vec<u8> {
        let Account { sequence, checksum } = self.accounts.entry(account_key).or_default();
        let mut hasher = crc32fast::Hasher::new_with_initial(*checksum);
        hasher.update(request);
        *checksum = hasher.finalize();
        *sequence += 1;
        self.total += 1;
        let (total, service, pid) = (self.total, &context.instance().service_name, *PROCESS_ID);
        [format!("{sequence} {checksum:08x} {total} {service} {pid} ").as_bytes(), request].concat()
    }
}

impl Service for Ledger {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(self)?)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        *self = postcard::from_bytes(snapshot)?;
        Ok(())
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        for line in self.line_buffers.split_lines(context, stream, data) {
            let mut reply = self.record_request(context, stream.0, &line);
            reply.push(b'\n');
            send_reply(context, stream, Message::Binary(&reply));
        }
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        let reply = self.record_request(context, stream.0, message.as_bytes());
        match (message, str::from_utf8(&reply)) {
            (Message::Text(_), Ok(text)) => send_reply(context, stream, Message::Text(text)),
            _ => send_reply(context, stream, Message::Binary(&reply)),
        }
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        let reply = self.record_request(context, connection.0, data);
        context.send_datagram(connection, &reply);
    }

    fn handle_writable(&mut self, context: &mut Context, stream: StreamId) {
        context.resume_reading(stream);
    }

    fn handle_finish(&mut self, context: &mut Context, stream: StreamId) {
        if context.stream_info(stream).is_some_and(|info| !info.client.protocol.is_websocket()) {
            let sequence = self.accounts.get(&stream.0).map_or(0, |account| account.sequence);
            context.send(stream, &format!("end {sequence}\n"));
        }
        context.finish(stream);
    }

    fn handle_close(&mut self, _: &mut Context, stream: StreamId, _: CloseReason) {
        self.accounts.remove(&stream.0);
        self.line_buffers.remove(stream);
    }

    fn handle_connection_close(
        &mut self,
        _: &mut Context,
        connection: ConnectionId,
        _: CloseReason,
    ) {
        self.accounts.remove(&connection.0);
    }
}

fn send_reply(context: &mut Context, stream: StreamId, reply: Message) {
    context.send(stream, reply);
    if context.backlog_bytes(stream) > PAUSE_BACKLOG_BYTES {
        context.pause_reading(stream);
    }
}
