//! The serializable form of a stream's final error.

use std::io::ErrorKind;

use serde::{Deserialize, Serialize};

/// The classes of [`ErrorKind`] that callers distinguish.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Failure {
    Reset,
    Timeout,
    Protocol,
    Truncation,
}

impl From<ErrorKind> for Failure {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::TimedOut | ErrorKind::HostUnreachable => Self::Timeout,
            ErrorKind::InvalidData => Self::Protocol,
            ErrorKind::UnexpectedEof => Self::Truncation,
            _ => Self::Reset,
        }
    }
}

impl From<Failure> for ErrorKind {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Reset => Self::ConnectionReset,
            Failure::Timeout => Self::TimedOut,
            Failure::Protocol => Self::InvalidData,
            Failure::Truncation => Self::UnexpectedEof,
        }
    }
}
