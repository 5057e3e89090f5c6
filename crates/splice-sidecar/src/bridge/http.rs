//! Passes HTTP requests to the service.

use serde_json::json;
use splice_sdk::{Context, HttpRequest, HttpResponse, StreamId};

use super::{
    Bridge,
    descriptions::{describe_request, describe_stream},
    event_window::OPEN_BYTES,
    frame::Event,
};

impl Bridge {
    /// Sends `request` to the service, or answers it if the service does not handle its kind.
    pub(super) fn dispatch_request(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        request: &HttpRequest,
    ) -> HttpResponse {
        let is_upgrade = request.is_upgrade();
        let info = context.stream_info(stream);
        let Some(info) = info.filter(|info| self.closed_streams.admit_stream(stream, info)) else {
            self.answers.refused_streams.insert(stream);
            let text = "too many earlier requests of this address are still being handled";
            return HttpResponse::error(503, text).with_header("Retry-After", "1");
        };
        let is_offered = |name: &&String| request.subprotocols().any(|offer| offer == *name);
        let subprotocol = self.subprotocols.iter().find(is_offered).cloned();
        let mut description = describe_request(request, subprotocol.as_deref());
        if is_upgrade {
            self.answers.opens.insert(stream, describe_stream(info, description.clone()));
        }
        if !self.hello.answers_requests(is_upgrade) {
            if is_upgrade {
                return HttpResponse::Upgrade { subprotocol };
            }
            self.answers.refused_streams.insert(stream);
            return HttpResponse::error(426, "expected a WebSocket upgrade");
        }
        description["protocol"] = json!(info.client.protocol);
        description["client_address"] = json!(info.client.client_address);
        description["public_address"] = json!(info.client.public_address);
        description["method"] = json!(request.method());
        description["subprotocols"] = request.subprotocols().collect();
        let head = description.to_string();
        let payload =
            [&(head.len() as u32).to_le_bytes(), head.as_bytes(), request.body()].concat();
        let event = if is_upgrade { Event::WebSocketUpgrade } else { Event::HttpRequest };
        self.channel.push_event(event, stream.0, &payload);
        self.answers.unanswered_requests.add_request(stream, payload.len());
        self.closed_streams.record_request(stream, payload.len());
        self.record_event(context, context.client_id(stream), OPEN_BYTES + payload.len());
        HttpResponse::Deferred
    }
}
