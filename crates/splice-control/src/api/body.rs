//! The kinds of request and response bodies, each with its limit and its OpenAPI description.

use std::{marker::PhantomData, time::Duration};

use axum::{
    body::Body,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use splice_api::{ApiError, ErrorCode, WatchEvent};
use utoipa::{
    ToSchema,
    openapi::{RefOr, Schema},
};

use crate::{error::build_internal_error, json::encode_json};

pub(super) const MAX_BACKUP_BYTES: usize = 512 << 20;
const MAX_JSON_BYTES: usize = 8 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) type Schemas = Vec<(String, RefOr<Schema>)>;

/// Describes a body in the OpenAPI document.
pub(super) trait Content {
    /// `None` if there is no body.
    const MEDIA_TYPE: Option<&str>;

    /// Returns the body's schema, and adds those that it refers to.
    fn collect_schema(_: &mut Schemas) -> Option<RefOr<Schema>> {
        None
    }
}

pub(super) trait RequestBody: Content + Sized + Send + 'static {
    const MAX_BYTES: usize = MAX_JSON_BYTES;

    fn decode(bytes: Bytes) -> Result<Self, ApiError>;
}

pub(super) trait ResponseBody: Content {
    fn into_body(self) -> Body;
}

pub(super) struct NoBody;

pub(super) struct Binary(pub Bytes);

/// The JSON text of a `T`.
pub(super) struct Json<T>(Bytes, PhantomData<fn() -> T>);

/// A stream with the JSON text of one `WatchEvent<T>` a line.
pub(super) struct EventLines<T>(pub Body, pub PhantomData<fn() -> T>);

impl<T: ToSchema> Content for T {
    const MEDIA_TYPE: Option<&str> = Some("application/json");

    fn collect_schema(schemas: &mut Schemas) -> Option<RefOr<Schema>> {
        T::schemas(schemas);
        Some(T::schema())
    }
}

impl<T: ToSchema + DeserializeOwned + Send + 'static> RequestBody for T {
    fn decode(bytes: Bytes) -> Result<Self, ApiError> {
        serde_json::from_slice(&bytes).map_err(|error| {
            ApiError::new(ErrorCode::InvalidRequest, format!("invalid request body: {error}"))
        })
    }
}

impl Content for NoBody {
    const MEDIA_TYPE: Option<&str> = None;
}

impl RequestBody for NoBody {
    /// Refuses any field, since the caller may rely on it as a condition.
    fn decode(bytes: Bytes) -> Result<Self, ApiError> {
        let text: Vec<_> =
            bytes.into_iter().filter(|byte| !byte.is_ascii_whitespace()).take(5).collect();
        if matches!(&text[..], b"" | b"{}" | b"null") {
            return Ok(Self);
        }
        let message = "this call takes no body: its options, if it has any, are query parameters";
        Err(ApiError::new(ErrorCode::InvalidRequest, message))
    }
}

impl Content for Binary {
    const MEDIA_TYPE: Option<&str> = Some("application/octet-stream");
}

impl RequestBody for Binary {
    const MAX_BYTES: usize = MAX_BACKUP_BYTES;

    fn decode(bytes: Bytes) -> Result<Self, ApiError> {
        Ok(Self(bytes))
    }
}

impl ResponseBody for Binary {
    fn into_body(self) -> Body {
        self.0.into()
    }
}

impl<T: Serialize> Json<T> {
    pub fn new(value: &T) -> Self {
        Self::from_text(encode_json(value).into())
    }

    pub fn from_text(text: Bytes) -> Self {
        Self(text, PhantomData)
    }
}

impl<T: DeserializeOwned> Json<T> {
    pub fn decode(&self) -> Result<T, ApiError> {
        serde_json::from_slice(&self.0).map_err(build_internal_error)
    }
}

impl<T: ToSchema> Content for Json<T> {
    const MEDIA_TYPE: Option<&str> = T::MEDIA_TYPE;

    fn collect_schema(schemas: &mut Schemas) -> Option<RefOr<Schema>> {
        T::collect_schema(schemas)
    }
}

impl<T: ToSchema> ResponseBody for Json<T> {
    fn into_body(self) -> Body {
        self.0.into()
    }
}

impl<T: ToSchema> Content for EventLines<T>
where
    WatchEvent<T>: ToSchema,
{
    const MEDIA_TYPE: Option<&str> = Some("application/x-ndjson");

    fn collect_schema(schemas: &mut Schemas) -> Option<RefOr<Schema>> {
        schemas.push((T::name().into(), T::schema()));
        T::schemas(schemas);
        WatchEvent::<T>::collect_schema(schemas)
    }
}

impl<T> ResponseBody for EventLines<T>
where
    Self: Content,
{
    fn into_body(self) -> Body {
        self.0
    }
}

pub(super) async fn read_body(body: Body, max_bytes: usize) -> Result<Bytes, ApiError> {
    let message =
        match tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(body, max_bytes)).await {
            Ok(Ok(bytes)) => return Ok(bytes),
            Ok(Err(error)) => {
                format!("cannot read the request body (limit {max_bytes} bytes): {error}")
            }
            Err(_) => format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
        };
    Err(ApiError::new(ErrorCode::InvalidRequest, message))
}

pub(super) fn build_error_response(error: ApiError) -> Response {
    let status =
        StatusCode::from_u16(error.code.http_status()).expect("each code has a valid status");
    (status, axum::Json(error)).into_response()
}
