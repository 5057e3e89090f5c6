//! Passes HTTP requests to the service, and decodes its responses.

use anyhow::{Context as _, Result};
use bytes::Buf;
use serde::Deserialize;
use serde_json::json;
use splice_sdk::{Context, HttpRequest, HttpResponse, StreamId};

use super::{
    Bridge,
    commands::PendingAnswers,
    descriptions::{describe_request, describe_stream},
    event_window::OPEN_BYTES,
    frame::{Command, Event},
};

#[derive(Deserialize)]
struct ResponseHead {
    status: u16,
    /// Each character of a value is one byte (Latin-1).
    headers: Vec<(String, String)>,
}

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
        if !self.channel.answers_requests(is_upgrade) {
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
        self.closed_streams.record_request(stream, payload.len());
        self.record_event(context, context.client_id(stream), OPEN_BYTES + payload.len());
        HttpResponse::Deferred
    }
}

/// Decodes the payload of `Respond` or `StartResponse`, and records an upgrade's subprotocol.
pub(super) fn decode_response(
    command: Command,
    stream: StreamId,
    mut payload: &[u8],
    answers: &mut PendingAnswers,
) -> Result<HttpResponse> {
    let head_bytes = payload.try_get_u32_le()? as usize;
    let (head, body) = (payload.split_at_checked(head_bytes))
        .with_context(|| format!("head length {head_bytes} exceeds the payload"))?;
    let ResponseHead { status, headers } = serde_json::from_slice(head)?;
    if let Some(description) = answers.opens.get_mut(&stream) {
        let header = headers.iter().find(|it| it.0.eq_ignore_ascii_case("sec-websocket-protocol"));
        description["request"]["subprotocol"] = json!(header.map(|(_, value)| value));
    }
    let headers = headers.into_iter().map(encode_header).collect::<Result<_>>()?;
    Ok(match command {
        Command::StartResponse => HttpResponse::Streamed { status, headers },
        _ => HttpResponse::Complete { status, headers, body: body.to_vec() },
    })
}

fn encode_header((name, value): (String, String)) -> Result<(String, Vec<u8>)> {
    let bytes: Result<_, _> = value.chars().map(u8::try_from).collect();
    let bytes = bytes.with_context(|| format!("the value of header {name:?} is not Latin-1"))?;
    Ok((name, bytes))
}
