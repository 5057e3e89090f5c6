//! A chat room that keeps its members through moves.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;
use splice_sdk::{
    Activation, CloseReason, ConnectionId, Context, HttpRequest, HttpResponse, Message, Result,
    Service, StreamId,
};

use crate::lines::LineBuffers;

const PAGE: &str = include_str!("chat.html");

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Chat {
    members: BTreeSet<StreamId>,
    line_buffers: LineBuffers,
}

impl Service for Chat {
    fn snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(self)?)
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result {
        *self = postcard::from_bytes(snapshot)?;
        Ok(())
    }

    fn handle_activate(&mut self, context: &mut Context, _: Activation) {
        context.broadcast(&self.members, &format_line(context, 0, b"the room moved"));
    }

    fn handle_request(
        &mut self,
        _: &mut Context,
        _: StreamId,
        request: &HttpRequest,
    ) -> HttpResponse {
        if request.is_upgrade() { HttpResponse::upgrade() } else { HttpResponse::html(PAGE) }
    }

    fn handle_open(&mut self, context: &mut Context, stream: StreamId) {
        self.members.insert(stream);
        let notice = format!("member {stream} joined");
        context.broadcast(&self.members, &format_line(context, 0, notice.as_bytes()));
    }

    fn handle_message(&mut self, context: &mut Context, stream: StreamId, message: Message) {
        context.broadcast(&self.members, &format_line(context, stream.0, message.as_bytes()));
    }

    fn handle_data(&mut self, context: &mut Context, stream: StreamId, data: &[u8]) {
        for line in self.line_buffers.split_lines(context, stream, data) {
            self.handle_message(context, stream, Message::Binary(&line));
        }
    }

    fn handle_datagram(&mut self, context: &mut Context, connection: ConnectionId, data: &[u8]) {
        context.send_datagram(connection, format_line(context, connection.0, data).as_bytes());
    }

    fn handle_close(&mut self, _: &mut Context, stream: StreamId, _: CloseReason) {
        self.members.remove(&stream);
        self.line_buffers.remove(stream);
    }
}

/// Returns one line of JSON. `sender` is 0 for the room's own notices.
fn format_line(context: &Context, sender: u64, text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    format!("{}\n", json!({ "host": context.instance().host, "from": sender, "text": text }))
}
