//! The raw observations of one event loop.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use super::Histogram;
use crate::{
    session::{ClientLabel, Header, Violation},
    time::{Interval, Micros},
};

/// The number of failure descriptions that a report keeps.
pub const MAX_DIAGNOSTIC_COUNT: usize = 20;

/// A total over the whole run.
#[derive(Debug, Clone, Copy)]
pub enum Counter {
    MessagesOffered,
    MessagesReceived,
    BytesVerified,
    DatagramsSent,
    DatagramsReceived,
    /// Microseconds of the measured interval in which a connection offered no load, because the
    /// generator could not dial it or the ramp overran.
    MissedConnectionTime,
    ConnectionsOpened,
    ConnectionsClosed,
    ConnectionHandovers,
    StateTransfers,
    WrongBytes,
    MisdeliveredBytes,
    TruncatedStreams,
    DuplicateDatagrams,
    StateMismatches,
    LateRecoveries,
}

/// One value for each [`Counter`].
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Counters([u64; Counter::LateRecoveries as usize + 1]);

impl Counters {
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, increment)| *total += increment);
    }
}

impl Index<Counter> for Counters {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.0[counter as usize]
    }
}

impl IndexMut<Counter> for Counters {
    fn index_mut(&mut self, counter: Counter) -> &mut u64 {
        &mut self.0[counter as usize]
    }
}

/// The delay of one message or dial.
#[derive(Debug, Clone, Copy)]
pub struct Sample {
    pub label: ClientLabel,
    pub origin_gateway: Option<u16>,
    pub is_dial: bool,
    pub due: Micros,
    pub lateness: Micros,
}

/// The outcome of one dial, timed or not.
#[derive(Debug, Clone, Copy)]
pub struct Dial {
    pub connection_id: u64,
    pub due: Micros,
    /// `NEVER` if the dial failed.
    pub served_at: Micros,
}

/// A connection that closed otherwise than its script says, as one of its ends saw it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Reset {
    pub label: ClientLabel,
    /// For a timed connection, the earliest due time that counts as infinitely late: that of an
    /// unanswered echo, or else the time of the close.
    pub lost_since: Option<Micros>,
    /// From the last input, or the dial, to the close.
    pub silence: Interval,
    /// When a slow or stuck reader dialled. Its last input may have been buffered before a crash.
    pub reader_dial_time: Option<Micros>,
    pub cause: ResetCause,
}

/// Why a connection closed early.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ResetCause {
    /// The service closed an idle client or a scripted slow reader.
    #[error("planned")]
    Planned,
    #[error("the client's send queue overflowed")]
    ClientOverflow,
    #[error("{0}")]
    Failure(String),
    /// The client had not yet received a byte from its service.
    #[error("in the dial, {0}")]
    FailedDial(String),
    #[error("reply_timeout_s passed")]
    ReplyTimeout,
}

/// Observations that are sent to the coordinator unchanged.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Events {
    pub resets: Vec<Reset>,
    /// From the start of a final export to the end of the import, or to the abort.
    pub pauses: Vec<Interval>,
    /// From this instance's activation to its latest input.
    pub tenure: Option<Interval>,
    pub diagnostics: Vec<String>,
}

/// Observations since the last report.
#[derive(Debug, Default)]
pub struct Recorder {
    pub counters: Counters,
    pub events: Events,
    pub samples: Vec<Sample>,
    pub dials: Vec<Dial>,
    pub scheduling_lag: Histogram,
}

impl Recorder {
    pub fn record_lateness(&mut self, label: ClientLabel, header: &Header, now: Micros) {
        let Header { origin_gateway, due, .. } = *header;
        let lateness = now.saturating_sub(due);
        self.samples.push(Sample { label, origin_gateway, is_dial: false, due, lateness });
    }

    pub fn record_connect_time(&mut self, label: ClientLabel, due: Micros, lateness: Micros) {
        self.samples.push(Sample { label, origin_gateway: None, is_dial: true, due, lateness });
    }

    pub fn record_scheduling_lag(&mut self, due: Micros, now: Micros) {
        self.scheduling_lag.record(now.saturating_sub(due));
    }

    /// Counts `violation`. `location` names the process and connection that observed it.
    pub fn record_violation(&mut self, violation: Violation, location: std::fmt::Arguments) {
        let (counter, increment) = match violation {
            Violation::WrongBytes { byte_count, .. } => (Counter::WrongBytes, byte_count),
            Violation::Misdelivered { byte_count, .. } => (Counter::MisdeliveredBytes, byte_count),
            Violation::Truncated => (Counter::TruncatedStreams, 1),
            Violation::DuplicateDatagram => (Counter::DuplicateDatagrams, 1),
            Violation::StateMismatch => (Counter::StateMismatches, 1),
        };
        self.counters[counter] += increment as u64;
        self.record_diagnostic(format_args!("{location}: {violation}"));
    }

    pub fn record_diagnostic(&mut self, description: std::fmt::Arguments) {
        if self.events.diagnostics.len() < MAX_DIAGNOSTIC_COUNT {
            self.events.diagnostics.push(description.to_string());
        }
    }
}
