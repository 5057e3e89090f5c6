//! The error document.

use serde::{Deserialize, Serialize};

/// The body of every failed call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
}

impl ApiError {
    /// Creates an error whose `message` names the parameters and values at fault.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

/// The class of an [`ApiError`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or exceeds a limit.
    InvalidRequest,
    /// The caller presented no valid certificate or token.
    Unauthenticated,
    /// The caller's role or identity does not permit the call.
    Forbidden,
    NotFound,
    /// A name, listen address or pool is in use.
    Conflict,
    /// `expected_version` is not the current version.
    VersionMismatch,
    /// The request is valid, but the current state does not allow it.
    Refused,
    /// The service needs no new instance now. A joining instance asks again.
    NoVacancy,
    /// No leader, no quorum or a timeout. A write may have been applied: retry with the same key.
    Unavailable,
    /// A fault of the node, such as a full disk. A write may have been applied.
    Internal,
}

impl ErrorCode {
    /// Returns the HTTP status that carries this code.
    pub fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict | Self::Refused | Self::NoVacancy => 409,
            Self::VersionMismatch => 412,
            Self::Internal => 500,
            Self::Unavailable => 503,
        }
    }

    /// Returns whether the same request may succeed on another control node.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Unavailable | Self::Internal)
    }
}
