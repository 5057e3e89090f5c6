//! The stored layouts of the settings of outbound connections.

use std::net::SocketAddr;

use serde_with::As;
use splice_api::{
    ClusterOutbound, Destination, OutboundListener, OutboundSettings, OutboundUpdate,
};
use splice_proto::id::MapVersion;

use super::{Stored, define_layouts};

define_layouts! {
    struct OutboundSettings {
        destinations: Vec<Destination>,
        resettable: Vec<Destination>,
        max_connections: Option<u32>,
    }

    struct OutboundUpdate {
        destinations: Option<Vec<Destination>>,
        resettable: Option<Vec<Destination>>,
        max_connections: Option<u32>,
    }

    struct ClusterOutbound {
        version: MapVersion,
        #[serde(with = "As::<Stored>")]
        settings: OutboundSettings,
    }

    struct OutboundListener {
        address: SocketAddr,
        is_dedicated: bool,
        is_spare: bool,
    }
}
