//! The API errors that every layer of a control node returns.

use std::fmt::Display;

use splice_api::{ApiError, ErrorCode};

pub(crate) fn build_internal_error(error: impl Display) -> ApiError {
    ApiError::new(ErrorCode::Internal, error.to_string())
}

pub(crate) fn build_unavailable_error(error: impl Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, error.to_string())
}
