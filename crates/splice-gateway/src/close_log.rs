//! Counts every closed connection by reason, and logs a bounded number of them.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rustc_hash::FxHashMap;
use splice_api::Scheme;
use splice_proto::{
    frame::AbortReason,
    id::{Epoch, MoveId, StreamId},
    tunnel::Offsets,
};

use crate::{
    metrics::{LabelledCounter, Metrics},
    service::Service,
};

const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Why a client's connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CloseReason {
    Finished,
    Aborted(AbortReason),
    /// No listen URL matches the address, server name and ALPN.
    NoService,
    HandshakeFailed,
    HandshakeTimeout,
    /// A newer handshake displaced this one.
    HandshakeLimit,
    DescriptorLimit,
    /// No instance of the service accepted the connection in time.
    ConnectTimeout,
    /// The client stopped reading the last bytes of a connection that the service had closed.
    LingerTimeout,
}

/// What is known about a connection when it ends.
pub(crate) struct CloseRecord {
    pub(crate) reason: CloseReason,
    pub(crate) client_address: SocketAddr,
    pub(crate) service: Option<Arc<Service>>,
    pub(crate) scheme: Option<Scheme>,
    pub(crate) stream: Option<StreamId>,
    pub(crate) offsets: Option<Offsets>,
    pub(crate) duration: Option<Duration>,
    pub(crate) backend: BackendStatus,
    pub(crate) detail: Option<String>,
}

/// Where a service was when one of its connections ended.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct BackendStatus {
    pub(crate) epoch: Option<Epoch>,
    /// The latest move that was granted, finished or not.
    pub(crate) move_id: Option<MoveId>,
    pub(crate) time_since_move: Option<Duration>,
}

/// The close counters, and the rate limit of the close lines.
pub(crate) struct CloseLog {
    lines_per_window: u32,
    /// Start and line count of each reason's window. A flood of one reason hides no other.
    windows: Mutex<FxHashMap<&'static str, (Instant, u32)>>,
    closes: LabelledCounter,
    suppressed_lines: Counter,
}

impl CloseReason {
    /// Returns the name used in logs and metric labels.
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Finished => "finished",
            Self::Aborted(reason) => reason.as_str(),
            Self::NoService => "no_service",
            Self::HandshakeFailed => "handshake_failed",
            Self::HandshakeTimeout => "handshake_timeout",
            Self::HandshakeLimit => "handshake_limit",
            Self::DescriptorLimit => "descriptor_limit",
            Self::ConnectTimeout => "connect_timeout",
            Self::LingerTimeout => "linger_timeout",
        }
    }
}

impl From<AbortReason> for CloseReason {
    fn from(reason: AbortReason) -> Self {
        Self::Aborted(reason)
    }
}

impl CloseRecord {
    pub(crate) fn new(reason: CloseReason, client_address: SocketAddr) -> Self {
        Self {
            reason,
            client_address,
            service: None,
            scheme: None,
            stream: None,
            offsets: None,
            duration: None,
            backend: BackendStatus::default(),
            detail: None,
        }
    }

    pub(crate) fn with_detail(self, detail: impl ToString) -> Self {
        Self { detail: Some(detail.to_string()), ..self }
    }

    fn write_line(&self) {
        tracing::info!(
            reason = self.reason.as_str(),
            client_address = %self.client_address,
            service = self.service.as_ref().map(|service| service.name.as_str()),
            protocol = self.scheme.map(Scheme::as_str),
            stream = self.stream.map(|stream| stream.0),
            bytes_from_client = self.offsets.map(|offsets| offsets.sent),
            bytes_from_service = self.offsets.map(|offsets| offsets.received),
            duration_ms = self.duration.map(|duration| duration.as_millis() as u64),
            epoch = self.backend.epoch.map(|epoch| epoch.0),
            move_id = self.backend.move_id.map(|id| id.0),
            since_move_ms = self.backend.time_since_move.map(|time| time.as_millis() as u64),
            detail = self.detail,
            "connection closed",
        );
    }
}

impl CloseLog {
    pub(crate) fn new(lines_per_window: u32, metrics: &Metrics) -> Self {
        Self {
            lines_per_window,
            windows: Mutex::default(),
            closes: metrics.closes.clone(),
            suppressed_lines: metrics.suppressed_close_logs.clone(),
        }
    }

    pub(crate) fn record(&self, record: CloseRecord) {
        let reason = record.reason.as_str();
        self.closes.get_or_create(&[("reason", reason)]).inc();
        if self.admit_line(reason, Instant::now()) {
            record.write_line();
        } else {
            self.suppressed_lines.inc();
        }
    }

    fn admit_line(&self, reason: &'static str, now: Instant) -> bool {
        let mut windows = self.windows.lock();
        let (start, line_count) = windows.entry(reason).or_insert((now, 0));
        if now >= *start + RATE_WINDOW {
            (*start, *line_count) = (now, 0);
        }
        *line_count += 1;
        *line_count <= self.lines_per_window
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_has_its_own_rate_limit() {
        let (log, now) = (CloseLog::new(2, &Metrics::default()), Instant::now());
        assert_eq!((0..10).filter(|_| log.admit_line("finished", now)).count(), 2);
        assert!(log.admit_line("takeover", now));
        assert!(log.admit_line("finished", now + RATE_WINDOW));
    }
}
