//! The responses that the gateway writes itself.

use splice_proto::frame::AbortReason;

use super::head::MAX_HEAD_LEN;
use crate::CloseReason;

/// Why the gateway answers a request itself.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("invalid HTTP request: {0}")]
    Malformed(String),
    #[error("{0}: no listen URL matches")]
    NoService(String),
    #[error("HTTP request head exceeds {MAX_HEAD_LEN} bytes")]
    TargetTooLong,
    #[error("HTTP request head exceeds {MAX_HEAD_LEN} bytes")]
    HeadTooLarge,
    #[error("{0}: the listen URL is changing its owner")]
    OwnerPending(String),
    #[error("the HTTP version is not 1.0 or 1.1")]
    Version,
    #[error("buffer_mib has no space for the HTTP request head")]
    BudgetExhausted,
    #[error("the service has failed")]
    ServiceFailed,
    #[error("no instance accepted the request within timeouts.connect_ms")]
    ConnectTimeout,
}

impl Rejection {
    /// Returns the answer to a routed request that fails for `reason`. A proxy in front counts a
    /// reset against the gateway, so only the client's and the gateway's own failures get none.
    pub(crate) fn from_close_reason(reason: CloseReason) -> Option<Self> {
        use AbortReason::*;
        match reason {
            CloseReason::ConnectTimeout => Some(Self::ConnectTimeout),
            CloseReason::Aborted(ClientProtocol) => Some(Self::Malformed(String::new())),
            CloseReason::Aborted(BudgetExhausted) => Some(Self::BudgetExhausted),
            CloseReason::Aborted(WrongService) => Some(Self::OwnerPending(String::new())),
            CloseReason::Aborted(ClientTimeout | GatewayShutdown) => None,
            CloseReason::Aborted(_) => Some(Self::ServiceFailed),
            _ => None,
        }
    }

    pub fn get_close_reason(&self) -> CloseReason {
        match self {
            Self::NoService(_) | Self::OwnerPending(_) => CloseReason::NoService,
            Self::BudgetExhausted => AbortReason::BudgetExhausted.into(),
            _ => CloseReason::HandshakeFailed,
        }
    }

    /// Returns the whole response. Its body is empty, so it also suits a `HEAD` request.
    pub fn encode_response(&self) -> String {
        let status = match self {
            Self::Malformed(_) => "400 Bad Request",
            Self::NoService(_) => "404 Not Found",
            Self::TargetTooLong => "414 URI Too Long",
            Self::HeadTooLarge => "431 Request Header Fields Too Large",
            Self::ServiceFailed => "502 Bad Gateway",
            Self::OwnerPending(_) | Self::BudgetExhausted => {
                "503 Service Unavailable\r\nRetry-After: 1"
            }
            Self::ConnectTimeout => "504 Gateway Timeout",
            Self::Version => "505 HTTP Version Not Supported",
        };
        format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
    }
}
