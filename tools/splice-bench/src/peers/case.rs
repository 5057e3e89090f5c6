//! The benchmark's cases, and the client population of each.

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
}

/// How clients are distributed.
#[derive(Debug, Clone, Copy)]
pub struct Population {
    pub service_count: usize,
    pub connection_count: usize,
    pub room_size: usize,
    /// The service of rank r has a weight of r^-`zipf`.
    pub zipf: f64,
}

/// One client's service and room.
#[derive(Debug, Clone, Copy)]
pub struct Membership {
    pub service_index: usize,
    pub room: u16,
    /// The first member of a room requests its ticks.
    pub is_first_member: bool,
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

    /// Returns the population, given the connection count of the cases that have many.
    pub fn get_population(
        self,
        connection_count: usize,
        sparse_service_count: usize,
        core_count: usize,
    ) -> Population {
        let base =
            Population { service_count: 4 + core_count, connection_count, room_size: 1, zipf: 0.7 };
        match self {
            Self::RoomBroadcast => Population { room_size: 40, ..base },
            Self::GameTicks => Population { room_size: 10, ..base },
            Self::HotEcho | Self::IdleMemory => base,
            Self::SparseEcho => {
                Population { service_count: sparse_service_count, zipf: 0.5, ..base }
            }
            Self::NewConnections => Population { connection_count: 64 * core_count, ..base },
            Self::BulkThroughput => Population { connection_count: 12 * core_count, ..base },
        }
    }
}

impl Population {
    /// Assigns whole rooms to services in proportion to their weights.
    pub fn list_memberships(&self) -> Vec<Membership> {
        let mut total_weight = 0.0;
        let add_weight = |rank: usize| {
            total_weight += (rank as f64).powf(-self.zipf);
            total_weight
        };
        let cumulative_weights: Vec<_> = (1..=self.service_count).map(add_weight).collect();
        let room_count = self.connection_count.div_ceil(self.room_size);
        let create_membership = |index: usize| {
            let room = index / self.room_size;
            let position = (room as f64 + 0.5) / room_count as f64 * total_weight;
            Membership {
                service_index: cumulative_weights.partition_point(|&weight| weight < position),
                room: room as u16,
                is_first_member: index.is_multiple_of(self.room_size),
            }
        };
        (0..room_count * self.room_size).map(create_membership).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_population_is_skewed_and_uses_every_service() {
        let mut counts = [0; 1000];
        for membership in Case::SparseEcho.get_population(4000, 1000, 1).list_memberships() {
            counts[membership.service_index] += 1;
        }
        assert!(!counts.contains(&0));
        assert!(counts[0] > 20 * counts[999]);
    }
}
