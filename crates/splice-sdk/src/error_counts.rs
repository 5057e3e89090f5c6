//! Counts the errors that a service shows its clients inside their protocol, where no gateway sees
//! them. Control judges a new build by them. A process runs one instance, so the counts are global.

use std::sync::atomic::{AtomicU64, Ordering};

/// WebSockets that were closed with the status of an internal error.
pub(crate) static FAILED_CONNECTIONS: ErrorCount = ErrorCount(AtomicU64::new(0));
/// HTTP requests that were answered with a server error.
pub(crate) static FAILED_REQUESTS: ErrorCount = ErrorCount(AtomicU64::new(0));

pub(crate) struct ErrorCount(AtomicU64);

impl ErrorCount {
    pub fn add_errors(&self, count: u64) {
        self.0.fetch_add(count, Ordering::Relaxed);
    }

    pub fn take_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

/// Counts the service's encoded `response` if it shows a fault of the service.
pub(crate) fn count_response(response: &[u8]) {
    if is_server_error(response) {
        FAILED_REQUESTS.add_errors(1);
    }
}

/// Any client can cause 501 and 505. A 503 with `Retry-After` is the planned answer to a busy period.
fn is_server_error(response: &[u8]) -> bool {
    const RETRY_HEADER: &[u8] = b"\r\nretry-after:";
    match response.get("HTTP/1.1 ".len().."HTTP/1.1 500".len()) {
        Some(b"501" | b"505") => false,
        Some(b"503") => {
            !response.windows(RETRY_HEADER.len()).any(|it| it.eq_ignore_ascii_case(RETRY_HEADER))
        }
        status => status.is_some_and(|it| it[0] == b'5'),
    }
}

#[test]
fn only_unplanned_server_errors_count() {
    for (head, expected) in [
        ("500 A", true),
        ("503 A", true),
        ("503 A\r\nRetry-After: 1", false),
        ("501 A", false),
        ("404 A", false),
    ] {
        assert_eq!(is_server_error(format!("HTTP/1.1 {head}\r\n\r\n").as_bytes()), expected);
    }
}
