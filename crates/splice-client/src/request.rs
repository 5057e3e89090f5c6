//! One API call.

use std::{
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Response, StatusCode,
    body::Incoming,
    header::{CONTENT_TYPE, DATE, USER_AGENT},
};
use serde::{Serialize, de::DeserializeOwned};
use splice_api::{
    ApiError, ErrorCode,
    path::{IDEMPOTENCY_KEY_HEADER, MEMBERS_HEADER},
};
use tokio::time::sleep;

use crate::{ControlClient, Error, error::convert_transport_error, failover::HEDGE_DELAY};

/// The limit for a response body, and for one line of a watch stream.
pub(crate) const MAX_RESPONSE_BYTES: usize = 1 << 30;

/// A call under construction. Every attempt of a write carries the same idempotency key.
#[derive(Clone)]
#[must_use = "a request does nothing until it is sent"]
pub struct Request<'a> {
    client: &'a ControlClient,
    method: Method,
    path_and_query: String,
    body: Bytes,
    content_type: Option<&'static str>,
    idempotency_key: Option<String>,
    date: Option<SystemTime>,
    timeout: Duration,
    /// How long the node may hold a long poll.
    wait: Duration,
    hedge_delay: Duration,
    encoding_error: Option<String>,
}

impl<'a> Request<'a> {
    /// Appends query parameters.
    pub fn query(mut self, query: &impl Serialize) -> Self {
        match serde_urlencoded::to_string(query) {
            Ok(query) if query.is_empty() => {}
            Ok(query) => {
                self.path_and_query.push(if self.path_and_query.contains('?') { '&' } else { '?' });
                self.path_and_query.push_str(&query);
            }
            Err(error) => self.encoding_error = Some(error.to_string()),
        }
        self
    }

    /// Sets a JSON body.
    pub fn json(self, body: &(impl Serialize + ?Sized)) -> Self {
        match serde_json::to_vec(body) {
            Ok(body) => Self { body: body.into(), content_type: Some("application/json"), ..self },
            Err(error) => Self { encoding_error: Some(error.to_string()), ..self },
        }
    }

    /// Sets an `application/octet-stream` body.
    pub fn bytes(self, body: impl Into<Bytes>) -> Self {
        Self { body: body.into(), content_type: Some("application/octet-stream"), ..self }
    }

    /// Makes the call a long poll with the parameter `wait_ms`. The timeout grows by `wait`, and so
    /// does the time to notice a paused node, so prefer repeated waits of a second or two.
    pub fn wait(self, wait: Duration) -> Self {
        Self { wait, ..self }.query(&[("wait_ms", wait.as_millis() as u64)])
    }

    /// Sets the time after which the call stops retrying.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Replaces the random idempotency key, so that the caller can repeat a call that timed out.
    pub fn idempotency_key(self, key: impl Into<String>) -> Self {
        Self { idempotency_key: Some(key.into()), ..self }
    }

    /// Sets the `Date` header, which tells control this machine's time.
    pub fn date(self, date: SystemTime) -> Self {
        Self { date: Some(date), ..self }
    }

    /// Sends the call and decodes the JSON response.
    pub async fn send<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(&self.send_for_bytes().await?).map_err(Error::Decoding)
    }

    /// Like [`Self::send`], but starts again after each timeout, until a node serves the call.
    pub async fn send_until_served<T: DeserializeOwned>(&self) -> Result<T, Error> {
        let (_, body) = self.read_until_served(collect_body).await?;
        serde_json::from_slice(&body).map_err(Error::Decoding)
    }

    /// Sends the call and returns the response body.
    pub async fn send_for_bytes(&self) -> Result<Bytes, Error> {
        Ok(self.send_and_read(collect_body).await?.1)
    }

    /// Gives a node `delay` more before the call is also sent to the next one.
    pub(crate) fn delay_hedging(self, delay: Duration) -> Self {
        Self { hedge_delay: HEDGE_DELAY + delay, ..self }
    }

    pub(crate) fn new(client: &'a ControlClient, method: Method, path: String) -> Self {
        Self {
            client,
            idempotency_key: (method != Method::GET)
                .then(|| format!("{:032x}", rand::random::<u128>())),
            method,
            path_and_query: path,
            body: Bytes::new(),
            content_type: None,
            date: None,
            timeout: client.timeout,
            wait: Duration::ZERO,
            hedge_delay: HEDGE_DELAY,
            encoding_error: None,
        }
    }

    /// Like [`Self::send_and_read`], but outlasts timeouts. After the first, the call is repeated
    /// with its own timeout, which finds a node soon after an outage, and at the same time with a
    /// long one, which passes a delayed path.
    pub(crate) async fn read_until_served<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        read_body: fn(Response<Incoming>) -> F,
    ) -> Result<(SocketAddr, T), Error> {
        let repeat_with_long_timeouts = async {
            sleep(self.timeout.saturating_add(self.wait)).await;
            let client = &self.client.with_long_timeouts();
            let request = Request { client, timeout: client.timeout, ..self.clone() };
            Box::pin(request.repeat_after_timeouts(read_body)).await
        };
        tokio::select! {
            result = self.repeat_after_timeouts(read_body) => result,
            result = repeat_with_long_timeouts => result,
        }
    }

    async fn repeat_after_timeouts<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        read_body: fn(Response<Incoming>) -> F,
    ) -> Result<(SocketAddr, T), Error> {
        let mut timeout_count = 0_u64;
        loop {
            let error = match self.send_and_read(read_body).await {
                Err(error @ Error::Timeout { .. }) => error,
                result => return result,
            };
            timeout_count += 1;
            if timeout_count.is_power_of_two() {
                tracing::warn!(path = self.path_and_query, %error, "retrying a control call");
            }
        }
    }

    /// Returns the index of the node that served the call, and what `read_body` made of its body.
    async fn send_and_read<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        read_body: fn(Response<Incoming>) -> F,
    ) -> Result<(SocketAddr, T), Error> {
        if let Some(error) = &self.encoding_error {
            return Err(Error::Encoding(error.clone()));
        }
        let attempt = |address| async move { read_body(self.send_to_node(address).await?).await };
        let timeout = self.timeout.saturating_add(self.wait);
        self.client.nodes.run_with_failover(self.hedge_delay + self.wait, timeout, attempt).await
    }

    /// Makes one attempt. Returns `None` unless it succeeds through the agent's relay.
    pub(crate) async fn send_through_relay(
        &self,
        address: SocketAddr,
    ) -> Option<Response<Incoming>> {
        let response = self.client.send_through_relay(&self.build_request(address).ok()?).await?;
        response.status().is_success().then_some(response)
    }

    fn build_request(&self, address: SocketAddr) -> Result<hyper::Request<Full<Bytes>>, ApiError> {
        let uri = format!("https://{address}{}", self.path_and_query);
        let mut builder = hyper::Request::builder()
            .method(&self.method)
            .uri(&uri)
            .header(USER_AGENT, concat!("splice/", env!("CARGO_PKG_VERSION")));
        if let Some(content_type) = self.content_type {
            builder = builder.header(CONTENT_TYPE, content_type);
        }
        if let Some(key) = &self.idempotency_key {
            builder = builder.header(IDEMPOTENCY_KEY_HEADER, key);
        }
        if let Some(date) = self.date {
            builder = builder.header(DATE, httpdate::fmt_http_date(date));
        }
        builder
            .body(Full::new(self.body.clone()))
            .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, format!("{uri:?}: {error}")))
    }

    async fn send_to_node(&self, address: SocketAddr) -> Result<Response<Incoming>, ApiError> {
        let request = self.build_request(address)?;
        let response = match self.client.send_through_relay(&request).await {
            Some(response) => response,
            None => (self.client.get_connection_pool().request(request).await)
                .map_err(|error| convert_transport_error(&error))?,
        };
        if let Some(Ok(list)) = response.headers().get(MEMBERS_HEADER).map(|it| it.to_str()) {
            self.client.learn_members(address, list.split(',').flat_map(str::parse).collect());
        }
        match response.status() {
            status if status.is_success() => Ok(response),
            status => Err(decode_error(status, &collect_body(response).await?)),
        }
    }
}

pub(crate) async fn collect_body(response: Response<Incoming>) -> Result<Bytes, ApiError> {
    let collected = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await;
    Ok(collected.map_err(|error| convert_transport_error(&*error))?.to_bytes())
}

fn decode_error(status: StatusCode, body: &[u8]) -> ApiError {
    serde_json::from_slice(body).unwrap_or_else(|_| {
        let code = if status.is_server_error() {
            ErrorCode::Unavailable
        } else {
            ErrorCode::InvalidRequest
        };
        ApiError::new(code, format!("HTTP status {status}: {}", String::from_utf8_lossy(body)))
    })
}
