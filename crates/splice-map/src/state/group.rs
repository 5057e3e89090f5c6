//! The gateways of one group.

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::GatewayPeer;
use splice_proto::{id::MapVersion, route::GatewayRoster};

use crate::{Since2, Stored, affinity::GatewaySteering};

#[derive(Serialize, Deserialize)]
pub(crate) struct Group {
    /// The version that last registered or removed a gateway.
    pub roster_version: MapVersion,
    /// The version that last changed the group's `GatewayGroup` document.
    pub settings_version: MapVersion,
    /// Includes removed gateways whose process may still run.
    pub gateways: Vec<GatewayRecord>,
}

/// A succession of incarnations of which at most one process runs.
#[derive(Serialize, Deserialize)]
pub(crate) struct GatewayRecord {
    /// The latest incarnation.
    #[serde(with = "As::<Stored>")]
    pub peer: GatewayPeer,
    pub lock_id: Option<u64>,
    /// The version that registered the first incarnation.
    pub registered_version: MapVersion,
    /// The version that took it off the roster.
    pub removed_version: Option<MapVersion>,
    #[serde(with = "As::<Since2>")]
    pub machine_id: Option<u64>,
    /// The process of the latest incarnation has confirmed its exit.
    #[serde(with = "As::<Since2>")]
    pub is_stopped: bool,
    #[serde(with = "As::<Since2>")]
    pub steering: GatewaySteering,
}

impl Group {
    pub const fn new() -> Self {
        Self {
            roster_version: MapVersion(0),
            settings_version: MapVersion(0),
            gateways: Vec::new(),
        }
    }

    pub fn iter_registered(&self) -> impl Iterator<Item = &GatewayRecord> {
        self.gateways.iter().filter(|gateway| gateway.removed_version.is_none())
    }

    pub fn to_roster(&self) -> GatewayRoster {
        let incarnations = self.iter_registered().map(|gateway| gateway.peer.incarnation).collect();
        GatewayRoster { version: self.roster_version, incarnations }
    }
}

impl GatewayRecord {
    /// Returns whether an instance that enforces `roster_version` may accept this gateway's links.
    pub fn is_accepted_at(&self, roster_version: MapVersion) -> bool {
        self.removed_version.is_none_or(|removed_version| roster_version < removed_version)
    }
}
