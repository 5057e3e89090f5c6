//! How injected faults affect the measurement.

use serde::{Deserialize, Serialize};

use crate::{
    session::ClientLabel,
    time::{Interval, Micros, SECOND},
    workload::FaultKind,
};

/// Surviving connections must flow this long after a fault's end.
const RECOVERY_LIMIT: Micros = 2 * SECOND;

/// The connections that a fault affects: those of the listed gateways and of the listed services.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FaultScope {
    /// `host_crash` and `host_pause` stand for services that a replica protects. The others on
    /// such a host have `source_crash` and `source_pause`.
    pub kind: FaultKind,
    pub gateways: Vec<usize>,
    pub services: Vec<usize>,
    /// For `rebind`, the share of QUIC clients.
    pub share: f64,
    /// The instances that a fault of hosts has hit.
    #[serde(default)]
    pub pids: Vec<u32>,
}

/// A fault that has begun.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub id: usize,
    pub scope: FaultScope,
    pub interval: Interval,
}

impl FaultRecord {
    pub fn affects_gateway(&self, gateway: u16) -> bool {
        self.scope.gateways.contains(&gateway.into())
    }

    pub fn affects_service(&self, service: u16) -> bool {
        self.scope.services.contains(&service.into())
    }

    pub fn affects_client(&self, label: &ClientLabel) -> bool {
        self.affects_gateway(label.gateway) || self.affects_service(label.service)
    }

    /// Returns the fault's interval, extended by the time allowed for recovery.
    pub fn get_extended_interval(&self) -> Interval {
        Interval { end: self.interval.end + RECOVERY_LIMIT, ..self.interval }
    }

    /// Returns whether the gateway or an instance of the affected connections is crashed or paused.
    pub fn is_outage(&self) -> bool {
        use FaultKind::*;
        matches!(
            self.scope.kind,
            GatewayCrash | GatewayPause | SourceCrash | SourcePause | HostCrash | HostPause
        )
    }

    /// Returns whether affected connections are left out of timing.
    pub fn excludes_timing(&self) -> bool {
        self.is_outage() || self.scope.kind == FaultKind::ServiceReadStop
    }

    /// Returns whether affected connections count towards the stall gate but not the goal.
    /// The scope of a `control_crash` is empty unless it loses the quorum.
    pub fn exempts_from_goal(&self) -> bool {
        use FaultKind::*;
        matches!(self.scope.kind, LinkNoise | BackendCut | ControlCrash)
    }
}
