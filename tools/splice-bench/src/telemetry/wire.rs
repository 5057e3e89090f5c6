//! The protocol between the coordinator and its peers: length-prefixed postcard frames over TCP.
//!
//! The test service of an earlier release may be a peer, so only append variants, and send it none.

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Counters, Estimate, FaultRecord, Histogram, recorder::Events};
use crate::{
    session::ClientLabel,
    time::{Interval, Micros},
    workload::HandoverPhase,
};

pub const PROTOCOL_VERSION: u32 = 1;
const MAX_FRAME_BYTES: usize = 256 << 20;

/// What a peer of the coordinator is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Client,
    Service { service: u16, pid: u32 },
}

/// A frame to the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// The first frame. The coordinator answers with a `Result<Assignment, String>`.
    Register {
        protocol_version: u32,
        role: Role,
    },
    /// The name of the host on which a test service runs.
    Host(String),
    Ping {
        sent_at: i64,
        estimate: Estimate,
    },
    Report(Box<Report>),
    /// The service begins a phase that the driver watches, and waits for [`Directive::Resume`].
    Handover(HandoverPhase),
    /// The messages that a client process sent and received between the ramp and the drain.
    MeasuredMessageCount(u64),
}

/// The answer to a registration.
#[derive(Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// The run specification as JSON, since its untagged enums need a self-describing format.
    pub spec_json: String,
    pub process_index: usize,
    pub boot_id: Option<String>,
    /// The directives so far that concern this peer.
    pub directives: Vec<Directive>,
}

/// A frame from the coordinator. A move or fault replaces an earlier one with the same id.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Directive {
    Pong {
        sent_at: i64,
        coordinator_time: i64,
        /// The best estimate that a ping from the peer's IP address has carried.
        estimate: Estimate,
    },
    /// The ramp starts at `origin` on the coordinator's monotonic clock.
    Start {
        origin: i64,
    },
    Move(MoveWindow),
    Pause {
        service: u16,
        interval: Interval,
    },
    Fault(FaultRecord),
    /// The handover phases that services must announce.
    Watch(Vec<HandoverPhase>),
    Resume,
    /// Requests the final report.
    Finish,
    /// The indexes of the gateways that the new clients of a service dial.
    Endpoints {
        service: u16,
        gateways: Vec<usize>,
    },
}

/// The interval in which due messages count towards the stall of one move.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct MoveWindow {
    pub id: usize,
    /// The index in `Size::moves`.
    pub entry: usize,
    pub service: u16,
    pub interval: Interval,
}

/// What a peer measured since its previous report.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub counters: Counters,
    pub events: Vec<Events>,
    pub histograms: Vec<(Series, Histogram)>,
    /// By window id. A connection recurs if a message arrives after its window was reported.
    pub stalls: Vec<(usize, Vec<(ClientLabel, Stall)>)>,
    pub is_final: bool,
}

/// Names a histogram that peers aggregate themselves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Series {
    SchedulingLag,
    ClockError,
    RampConnect,
    Connect,
    /// Dials to a service that `entry` is moving.
    MoveConnect {
        entry: usize,
    },
    Bystander {
        entry: usize,
    },
    ProbeLateness,
    Timeline {
        step: u64,
        is_moving: bool,
    },
    /// The worst lateness of each connection in each upgrade of its gateway, in one direction.
    UpgradeStall {
        is_at_client: bool,
    },
    /// One sample for each connection of a crashed or paused gateway or host.
    Recovery,
    /// From the first retry of each such connection that was reset.
    RecoveryFromRetry,
    /// The samples of `Recovery` whose connection stayed on a live gateway, or should have.
    Failover,
}

/// The stall of one connection in one move, as far as one end saw it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub worst_lateness: Micros,
    /// A message was due between the final export and 100 ms after the import.
    pub has_message_in_pause: bool,
    pub is_exempt_from_goal: bool,
}

impl Stall {
    pub fn merge(&mut self, other: Self) {
        self.worst_lateness = self.worst_lateness.max(other.worst_lateness);
        self.has_message_in_pause |= other.has_message_in_pause;
        self.is_exempt_from_goal |= other.is_exempt_from_goal;
    }
}

pub fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = vec![0; 4];
    postcard::to_extend(message, &mut frame).expect("frames are serializable");
    let len = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&len.to_le_bytes());
    frame
}

/// Returns a buffer for the body of the frame that starts with `prefix`.
pub fn allocate_frame_body(prefix: [u8; 4]) -> Result<Vec<u8>> {
    let len = u32::from_le_bytes(prefix) as usize;
    ensure!(len <= MAX_FRAME_BYTES, "frame length {len} exceeds {MAX_FRAME_BYTES}");
    Ok(vec![0; len])
}

pub fn decode_frame_body<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes_exact(body).map_err(|error| anyhow!("malformed frame: {error:?}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn arbitrary_frames_do_not_panic(body: Vec<u8>) {
            let _ = decode_frame_body::<PeerMessage>(&body);
            let _ = decode_frame_body::<Directive>(&body);
        }
    }
}
