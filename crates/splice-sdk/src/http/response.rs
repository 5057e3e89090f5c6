//! A service's answer to a request.

pub(super) type Headers = Vec<(String, Vec<u8>)>;

pub(super) const SUBPROTOCOL_HEADER: &str = "Sec-WebSocket-Protocol";

/// A service's answer to an [`HttpRequest`](crate::HttpRequest).
///
/// The SDK writes the headers that frame a response, and omits the body for `HEAD`. An invalid
/// status or header, or a wrong `Content-Length`, is logged and answered with status 500.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HttpResponse {
    /// Switches to WebSocket. A request that asks for no upgrade gets status 426 instead.
    Upgrade {
        /// One of the subprotocols that the client offered.
        subprotocol: Option<String>,
    },
    /// Sends a body and closes the connection.
    Content { status: u16, content_type: &'static str, body: Vec<u8> },
    /// Sends any headers and a body, and keeps the connection open. Status 101 is an upgrade, with
    /// the subprotocol of the `Sec-WebSocket-Protocol` header.
    Complete { status: u16, headers: Headers, body: Vec<u8> },
    /// Sends only the head. [`Context::send`](crate::Context::send) adds to the body, and
    /// [`Context::finish`](crate::Context::finish) ends it.
    Streamed { status: u16, headers: Headers },
    /// Leaves the request open, also across moves, until
    /// [`Context::respond`](crate::Context::respond).
    Deferred,
}

/// A response in one form. `body` is `None` if it is streamed.
pub(super) struct ResponseParts {
    pub(super) status: u16,
    pub(super) headers: Headers,
    pub(super) body: Option<Vec<u8>>,
}

impl HttpResponse {
    /// Sends `body`, and keeps the connection open for further requests.
    pub fn new(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Self::Complete { status, headers: Vec::new(), body: body.into() }
    }

    /// Accepts the WebSocket without a subprotocol.
    pub fn upgrade() -> Self {
        Self::Upgrade { subprotocol: None }
    }

    /// Sends a web page.
    pub fn html(body: impl Into<Vec<u8>>) -> Self {
        Self::Content { status: 200, content_type: "text/html; charset=utf-8", body: body.into() }
    }

    /// Refuses the request with `status` and a plain-text explanation.
    pub fn error(status: u16, text: impl Into<Vec<u8>>) -> Self {
        Self::Content { status, content_type: "text/plain; charset=utf-8", body: text.into() }
    }

    /// Adds a header, which may repeat an earlier name.
    ///
    /// # Panics
    /// If the response is `Deferred`.
    #[must_use]
    pub fn with_header(self, name: impl Into<String>, value: impl Into<Vec<u8>>) -> Self {
        let ResponseParts { status, mut headers, body } =
            self.into_parts().expect("a deferred response has no headers");
        headers.push((name.into(), value.into()));
        match body {
            Some(body) => Self::Complete { status, headers, body },
            None => Self::Streamed { status, headers },
        }
    }

    pub(crate) fn for_large_body(limit_bytes: usize) -> Self {
        Self::error(413, format!("request body exceeds {limit_bytes} bytes"))
    }

    /// Returns `None` for `Deferred`.
    pub(super) fn into_parts(self) -> Option<ResponseParts> {
        let (status, headers, body) = match self {
            Self::Upgrade { subprotocol } => {
                let header = subprotocol.map(|name| (SUBPROTOCOL_HEADER.into(), name.into()));
                (101, header.into_iter().collect(), Some(Vec::new()))
            }
            Self::Content { status, content_type, body } => {
                let headers = [("Content-Type", content_type), ("Connection", "close")];
                (
                    status,
                    headers.map(|(name, value)| (name.into(), value.into())).into(),
                    Some(body),
                )
            }
            Self::Complete { status, headers, body } => (status, headers, Some(body)),
            Self::Streamed { status, headers } => (status, headers, None),
            Self::Deferred => return None,
        };
        Some(ResponseParts { status, headers, body })
    }
}
