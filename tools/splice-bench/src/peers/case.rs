//! The benchmark's cases, and the client population of each.

use super::population::Population;

const DEFAULT_CONNECTION_COUNT: usize = 4000;
/// One worker's share of a gateway of the full fleet, which has eight.
const FLEET_CONNECTION_COUNT: usize = 6250;
const FLEET_CONNECTIONS_PER_SERVICE: usize = 500;

/// One figure of merit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Case {
    /// Members post to rooms of 40, and the service sends each post to the whole room.
    RoomBroadcast,
    /// In matches of 10, each player sends an input and gets its own state on every tick.
    GameTicks,
    /// Echo on a few services.
    HotEcho,
    /// Echo spread over many services.
    SparseEcho,
    /// A full handshake, one echo and a clean close.
    NewConnections,
    /// A few connections echo large messages as fast as they can.
    BulkThroughput,
    /// Memory for each connection that is idle after one echo.
    IdleMemory,
    /// Services broadcast to rooms of 10 that are spread over 40 gateways.
    FleetChatSpread,
    /// The same over 4 gateways.
    FleetChatAffinity,
    /// Inputs and ticks at 30 Hz, in matches of 10 that are spread over 40 gateways.
    FleetGameSpread,
    /// The same over 4 gateways.
    FleetGameAffinity,
    /// Echo on services that are spread over 40 gateways.
    FleetEchoSpread,
    /// The same over 4 gateways.
    FleetEchoAffinity,
}

impl Case {
    pub fn get_name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no case is skipped").get_name().into()
    }

    pub fn get_unit(self) -> &'static str {
        match self {
            Self::NewConnections => "connections/s/core",
            Self::BulkThroughput => "Gbit/s/core",
            Self::IdleMemory => "bytes/connection",
            _ => "messages/s/core",
        }
    }

    /// Returns over how many gateways a service is spread, if this case has the fleet's shape.
    pub fn get_fleet_gateway_count(self) -> Option<u64> {
        match self {
            Self::FleetChatSpread | Self::FleetGameSpread | Self::FleetEchoSpread => Some(40),
            Self::FleetChatAffinity | Self::FleetGameAffinity | Self::FleetEchoAffinity => Some(4),
            _ => None,
        }
    }

    pub fn has_fleet_shape(self) -> bool {
        self.get_fleet_gateway_count().is_some()
    }

    /// Returns the population, given the connection count of the cases that have many.
    pub fn get_population(
        self,
        connection_count: Option<usize>,
        sparse_service_count: usize,
        core_count: usize,
    ) -> Population {
        if let Some(gateway_count) = self.get_fleet_gateway_count() {
            let connection_count = connection_count.unwrap_or(FLEET_CONNECTION_COUNT);
            let service_count =
                (connection_count * gateway_count as usize).div_ceil(FLEET_CONNECTIONS_PER_SERVICE);
            return Population {
                service_count,
                connection_count,
                room_size: 10,
                zipf: 0.5,
                gateway_count,
            };
        }
        let connection_count = connection_count.unwrap_or(DEFAULT_CONNECTION_COUNT);
        let base = Population {
            service_count: 4 + core_count,
            connection_count,
            room_size: 1,
            zipf: 0.7,
            gateway_count: 1,
        };
        match self {
            Self::RoomBroadcast => Population { room_size: 40, ..base },
            Self::GameTicks => Population { room_size: 10, ..base },
            Self::SparseEcho => {
                Population { service_count: sparse_service_count, zipf: 0.5, ..base }
            }
            Self::NewConnections => Population { connection_count: 64 * core_count, ..base },
            Self::BulkThroughput => Population { connection_count: 12 * core_count, ..base },
            _ => base,
        }
    }
}
