//! The crate's error type.

use std::time::Duration;

use splice_api::{ApiError, ErrorCode};

/// A call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A control node refused the call, and any other would too.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// No node served the call in time. A write may have been applied.
    #[error("no control node served the call within {timeout:?} ({node_failures})")]
    Timeout { timeout: Duration, node_failures: String },
    #[error("cannot encode the request: {0}")]
    Encoding(String),
    #[error("cannot decode the control node's response: {0}")]
    Decoding(serde_json::Error),
    #[error(transparent)]
    Resolution(std::io::Error),
    #[error("control_addresses is empty")]
    NoAddresses,
    #[error(transparent)]
    Credentials(#[from] splice_identity::Error),
}

impl Error {
    /// Returns the code with which a control node refused the call, if one did.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }
}

/// Describes a transport failure, with its causes, as an error that another node may not have.
pub(crate) fn convert_transport_error(error: &dyn std::error::Error) -> ApiError {
    let causes = std::iter::successors(Some(error), |error| error.source());
    let messages: Vec<_> = causes.map(ToString::to_string).collect();
    ApiError::new(ErrorCode::Unavailable, messages.join(": "))
}
