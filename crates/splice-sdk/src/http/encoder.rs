//! Encodes a response, possibly on another instance than the one that read its request.

use aws_lc_rs::digest;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use http::{HeaderName, HeaderValue, StatusCode};
use httparse::Header;
use serde::{Deserialize, Serialize};
use splice_http::{Body, has_token, list_tokens, list_values, parse_body_headers};

use super::response::{ResponseParts, SUBPROTOCOL_HEADER};
use crate::{HttpRequest, HttpResponse};

const ACCEPT_GUID: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
/// The encoder writes these itself, whatever the service passes.
const FRAMING_HEADERS: [&str; 6] = [
    "Connection",
    "Content-Length",
    "Sec-WebSocket-Accept",
    SUBPROTOCOL_HEADER,
    "Transfer-Encoding",
    "Upgrade",
];

/// What a response depends on in its request. The default answers one that could not be parsed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ResponseEncoder {
    /// `None` unless the request is an upgrade.
    websocket_key: Option<String>,
    /// Separated by commas.
    offered_subprotocols: String,
    is_head_method: bool,
    is_version_1_1: bool,
    is_persistent: bool,
}

/// What a stream carries after the encoded bytes of a response.
pub(crate) enum Continuation {
    End,
    WebSocket,
    Body(BodyCoding),
}

/// How the client finds the end of a streamed body. Variant order is part of the checkpoint format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum BodyCoding {
    Chunked,
    Length { remaining_bytes: u64 },
    UntilClose,
}

type Encoded = (Vec<u8>, Continuation);

impl ResponseEncoder {
    /// Unless `is_routed_per_request`, the gateway cannot serve a further request on the connection.
    pub(crate) fn new(request: &HttpRequest<'_>) -> Self {
        let key = request.header("sec-websocket-key").filter(|_| request.is_upgrade());
        Self {
            websocket_key: key.map(str::to_owned),
            offered_subprotocols: request.subprotocols().collect::<Vec<_>>().join(","),
            is_head_method: request.method() == "HEAD",
            is_version_1_1: request.is_version_1_1(),
            is_persistent: request.is_version_1_1()
                && !request.is_upgrade()
                && request.method() != "CONNECT"
                && !request.has_token("connection", "close"),
        }
    }

    /// Returns `None` for a deferred response.
    pub(crate) fn encode_response(&self, response: HttpResponse) -> Option<Encoded> {
        let ResponseParts { status, headers, body } = response.into_parts()?;
        let headers: Vec<_> = headers.iter().map(|(name, value)| Header { name, value }).collect();
        let result = check_head(status, &headers).and_then(|status| match status {
            StatusCode::SWITCHING_PROTOCOLS => self.encode_upgrade(&headers),
            _ => self.encode_content(status, &headers, body.as_deref()),
        });
        result.map_or_else(|refusal| self.encode_response(refusal), Some)
    }

    /// The response names no extension, which declines compression.
    fn encode_upgrade(&self, headers: &[Header]) -> Result<Encoded, HttpResponse> {
        let Some(key) = &self.websocket_key else {
            return Err(HttpResponse::error(426, "this address accepts only WebSocket requests"));
        };
        if list_values(headers, "sec-websocket-extensions").next().is_some() {
            return Err(report_invalid_response("WebSocket extensions are not supported"));
        }
        let challenge = format!("{key}{ACCEPT_GUID}");
        let hash = digest::digest(&digest::SHA1_FOR_LEGACY_USE_ONLY, challenge.as_bytes());
        let mut framing = format!(
            "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: {}\r\n",
            BASE64.encode(hash)
        );
        if let Some(name) = list_values(headers, SUBPROTOCOL_HEADER).next() {
            let offer = self.find_offer(&String::from_utf8_lossy(name))?;
            framing += &format!("{SUBPROTOCOL_HEADER}: {offer}\r\n");
        }
        Ok((
            encode_head(StatusCode::SWITCHING_PROTOCOLS, headers, &framing),
            Continuation::WebSocket,
        ))
    }

    /// Returns the client's spelling of the subprotocol `name`.
    fn find_offer(&self, name: &str) -> Result<&str, HttpResponse> {
        (self.offered_subprotocols.split(','))
            .filter(|offer| !offer.is_empty() && offer.eq_ignore_ascii_case(name))
            .min_by_key(|offer| *offer != name)
            .ok_or_else(|| HttpResponse::error(400, format!("subprotocol {name:?} is required")))
    }

    fn encode_content(
        &self,
        status: StatusCode,
        headers: &[Header],
        body: Option<&[u8]>,
    ) -> Result<Encoded, HttpResponse> {
        let has_content = !matches!(status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
        let coding = has_content.then(|| self.select_coding(headers, body)).transpose()?;
        let mut framing = match coding {
            Some(BodyCoding::Chunked) => "Transfer-Encoding: chunked\r\n".to_owned(),
            Some(BodyCoding::Length { remaining_bytes }) => {
                format!("Content-Length: {remaining_bytes}\r\n")
            }
            Some(BodyCoding::UntilClose) | None => String::new(),
        };
        if status == StatusCode::UPGRADE_REQUIRED {
            framing += "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n";
        }
        if !self.is_persistent || has_token(headers, "connection", "close") {
            framing += "Connection: close\r\n";
        }
        let mut bytes = encode_head(status, headers, &framing);
        match (coding.filter(|_| !self.is_head_method), body) {
            (Some(coding), None) => return Ok((bytes, Continuation::Body(coding))),
            (Some(_), Some(body)) => bytes.extend_from_slice(body),
            (None, _) => {}
        }
        Ok((bytes, Continuation::End))
    }

    fn select_coding(
        &self,
        headers: &[Header],
        body: Option<&[u8]>,
    ) -> Result<BodyCoding, HttpResponse> {
        if list_tokens(headers, "transfer-encoding").any(|it| !it.eq_ignore_ascii_case(b"chunked"))
        {
            return Err(report_invalid_response("Transfer-Encoding is not chunked"));
        }
        let declared_body = parse_body_headers(headers).map_err(report_invalid_response)?;
        match (declared_body, body.map(|body| body.len() as u64)) {
            (Some(Body::Length(declared)), Some(actual))
                if declared != actual && !self.is_head_method =>
            {
                let reason =
                    format!("Content-Length is {declared}, but the body has {actual} bytes");
                Err(report_invalid_response(&reason))
            }
            (Some(Body::Length(remaining_bytes)), _) | (_, Some(remaining_bytes)) => {
                Ok(BodyCoding::Length { remaining_bytes })
            }
            _ if self.is_version_1_1 => Ok(BodyCoding::Chunked),
            _ => Ok(BodyCoding::UntilClose),
        }
    }
}

impl BodyCoding {
    /// Returns the next part of the body on the wire, or `None` if it exceeds the declared length.
    pub(crate) fn encode_part(&mut self, data: &[u8]) -> Option<Vec<u8>> {
        match self {
            // An empty chunk would end the body.
            Self::Chunked if !data.is_empty() => {
                return Some([format!("{:x}\r\n", data.len()).as_bytes(), data, b"\r\n"].concat());
            }
            Self::Length { remaining_bytes } => {
                *remaining_bytes = remaining_bytes.checked_sub(data.len() as u64)?;
            }
            _ => {}
        }
        Some(data.to_vec())
    }

    /// Returns the bytes that end the body, or `None` if it is shorter than its declared length.
    pub(crate) fn encode_end(self) -> Option<&'static [u8]> {
        match self {
            Self::Chunked => Some(b"0\r\n\r\n"),
            Self::Length { remaining_bytes: 1.. } => None,
            _ => Some(b""),
        }
    }
}

fn check_head(status: u16, headers: &[Header]) -> Result<StatusCode, HttpResponse> {
    for Header { name, value } in headers {
        if HeaderName::try_from(*name).is_err() || HeaderValue::from_bytes(value).is_err() {
            return Err(report_invalid_response(&format!(
                "header {name:?} has an invalid character"
            )));
        }
    }
    (StatusCode::from_u16(status).ok()).filter(|_| status == 101 || status >= 200).ok_or_else(
        || report_invalid_response(&format!("status {status} is not 101, or 200 to 999")),
    )
}

fn report_invalid_response(reason: &str) -> HttpResponse {
    tracing::error!(reason, "invalid HTTP response");
    HttpResponse::error(500, "the request handler returned an invalid response")
}

fn encode_head(status: StatusCode, headers: &[Header], framing_lines: &str) -> Vec<u8> {
    let reason = status.canonical_reason().unwrap_or_default();
    let mut bytes = format!("HTTP/1.1 {} {reason}\r\n", status.as_str()).into_bytes();
    for Header { name, value } in headers {
        if !FRAMING_HEADERS.iter().any(|known| known.eq_ignore_ascii_case(name)) {
            bytes.extend([name.as_bytes(), b": ", value, b"\r\n"].concat());
        }
    }
    bytes.extend([framing_lines.as_bytes(), b"\r\n"].concat());
    bytes
}
