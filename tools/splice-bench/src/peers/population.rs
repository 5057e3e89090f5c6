//! Assigns the clients of a case to services and rooms.

use crate::random::{Domain, Random};

/// Its multiples are spread evenly modulo 1.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_034;

/// How clients are distributed.
#[derive(Debug, Clone, Copy)]
pub struct Population {
    pub service_count: usize,
    pub connection_count: usize,
    pub room_size: usize,
    /// The service of rank r has a weight of r^-`zipf`.
    pub zipf: f64,
    /// The members of a room are spread over this many gateways, of which the proxy is one.
    pub gateway_count: u64,
}

/// One client's service and room.
#[derive(Debug, Clone, Copy)]
pub struct Membership {
    pub service_index: usize,
    pub room: u16,
    /// The first member of a room requests its ticks.
    pub is_first_member: bool,
    /// The first client of a service sends it the schedule of its rooms.
    pub is_first_client: bool,
}

impl Population {
    /// Returns the clients in the order of their rooms. The services of any prefix have about the
    /// same distribution of sizes as all have.
    pub fn list_memberships(&self, seed: u64) -> Vec<Membership> {
        let mut random = Random::new(seed, Domain::Plan, &[]);
        let offset = random.draw_fraction();
        let get_position = |index: usize| (offset + index as f64 * GOLDEN_RATIO_FRACTION).fract();
        let mut services: Vec<_> = self.list_service_sizes().into_iter().enumerate().collect();
        services.sort_by(|a, b| get_position(a.0).total_cmp(&get_position(b.0)));
        let (mut memberships, mut room) = (Vec::new(), 0);
        for (service_index, client_count) in services {
            let mut assigned_count = 0;
            while assigned_count < client_count {
                let member_count =
                    self.draw_member_count(&mut random).min(client_count - assigned_count);
                memberships.extend((0..member_count).map(|index| Membership {
                    service_index,
                    room,
                    is_first_member: index == 0,
                    is_first_client: assigned_count + index == 0,
                }));
                assigned_count += member_count;
                room += u16::from(member_count > 0);
            }
        }
        memberships
    }

    /// Divides the clients in proportion to the services' weights. One gateway has whole rooms.
    fn list_service_sizes(&self) -> Vec<usize> {
        let unit = if self.gateway_count == 1 { self.room_size } else { 1 };
        let weights = (1..=self.service_count).map(|rank| (rank as f64).powf(-self.zipf));
        let scale = self.connection_count.div_ceil(unit) as f64 / weights.clone().sum::<f64>();
        let mut end = 0.0;
        let get_size = |weight: f64| {
            let start: f64 = end;
            end += weight * scale;
            (end.round() - start.round()) as usize * unit
        };
        weights.map(get_size).collect()
    }

    /// Draws how many members of a room entered through this gateway.
    fn draw_member_count(&self, random: &mut Random) -> usize {
        (0..self.room_size).filter(|_| random.draw_below(self.gateway_count) == 0).count()
    }
}

#[cfg(test)]
mod tests {
    use crate::peers::case::Case;

    #[test]
    fn fleet_populations_have_the_stated_links_and_rooms() {
        for (case, service_count, members_per_room) in
            [(Case::FleetChatSpread, 500, 1.12), (Case::FleetGameAffinity, 50, 2.65)]
        {
            let memberships = case.get_population(None, 0, 1).list_memberships(0);
            let services = memberships.chunk_by(|a, b| a.service_index == b.service_index);
            let mut sizes: Vec<_> = services.map(<[_]>::len).collect();
            sizes.sort_unstable();
            assert_eq!((memberships.len(), sizes.len()), (6250, service_count));
            assert!(sizes[service_count - 1] > 6 * sizes[0]);
            let room_count = memberships.iter().filter(|it| it.is_first_member).count();
            assert!((6250.0 / room_count as f64 / members_per_room - 1.0).abs() < 0.05);
        }
    }

    #[test]
    fn sparse_population_is_skewed_and_uses_every_service() {
        let mut counts = [0; 1000];
        for membership in Case::SparseEcho.get_population(None, 1000, 1).list_memberships(0) {
            counts[membership.service_index] += 1;
        }
        assert!(!counts.contains(&0));
        assert!(counts[0] > 20 * counts[999]);
    }
}
