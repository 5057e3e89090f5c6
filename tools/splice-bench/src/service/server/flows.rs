//! The members that use plain UDP. A flow's number also names its one stream.

use splice_sdk::{CloseReason, ConnectionId, StreamId};

use super::{Host, Server, StreamHandler, Violation};
use crate::transport::Tag;

impl Server {
    pub(super) fn handle_flow_input(
        &mut self,
        host: &mut dyn Host,
        flow: ConnectionId,
        input: &[u8],
    ) {
        let (stream, is_member) = (StreamId(flow.0), self.members.find_connection(flow).is_some());
        match Tag::decode_datagram(input) {
            Some((Tag::Close, _)) => {
                self.handle_connection_close(host, flow, CloseReason::Finished);
                host.close_connection(flow, 0);
            }
            Some((Tag::StreamData, data)) if is_member => self.handle_data(host, stream, data),
            Some((Tag::StreamEnd, _)) if is_member => self.handle_finish(host, stream),
            Some((Tag::Datagram, data)) if is_member => {
                self.handle_message_datagram(host, flow, data)
            }
            Some((Tag::StreamData, data)) if let Ok(hello) = data.try_into() => {
                self.handle_hello(host, stream, Some(flow), hello);
            }
            // Its session has ended here, as in a takeover.
            Some(_) => host.send_datagram(flow, &Tag::Close.encode_datagram(&[])),
            None => {
                let byte_count = input.len().max(1);
                let violation =
                    Violation::WrongBytes { byte_count, reason: "invalid datagram tag" };
                self.record_violation(violation, None);
            }
        }
    }
}
