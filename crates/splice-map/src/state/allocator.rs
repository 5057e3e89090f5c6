//! Allocation of private addresses from one pool.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};
use splice_api::{AddressPolicy, AddressPool};
use splice_proto::id::ServiceId;

use super::Random;

/// Random draws before a nearly full pool falls back to the address unused longest.
const MAX_RANDOM_DRAWS: usize = 32;
/// The allocator remembers this many freed addresses, plus one for each allocated address.
const MIN_FREED_HISTORY: usize = 64;

/// Uses memory in proportion to the allocated addresses, whatever the size of the pool.
#[derive(Serialize, Deserialize)]
pub(crate) struct Allocator {
    pool: AddressPool,
    allocated: BTreeSet<SocketAddr>,
    /// Recently freed addresses that are still free, with their last service, oldest first.
    freed: BTreeMap<u64, (SocketAddr, ServiceId)>,
    /// The key in `freed` of each address there.
    freed_sequences: BTreeMap<SocketAddr, u64>,
    /// The pool index at which the search for an unused address continues.
    cursor: u64,
}

impl Allocator {
    pub fn new(pool: AddressPool) -> Self {
        let (allocated, freed, freed_sequences) = Default::default();
        Self { pool, allocated, freed, freed_sequences, cursor: 0 }
    }

    pub fn allocated_count(&self) -> u64 {
        self.allocated.len() as u64
    }

    /// Returns the free address that `policy` prefers.
    pub fn select(
        &mut self,
        policy: AddressPolicy,
        service_id: ServiceId,
        previous_address: Option<SocketAddr>,
        random: &mut Random,
    ) -> Option<SocketAddr> {
        let preferred = match policy {
            AddressPolicy::Fresh => None,
            AddressPolicy::Random => (0..MAX_RANDOM_DRAWS)
                .map(|_| self.pool.get_address(random.draw_below(self.pool.address_count())))
                .find(|&address| self.is_free(address)),
            AddressPolicy::Reuse => self.find_freed_by_other(service_id),
            AddressPolicy::Return => previous_address
                .filter(|&address| self.is_free(address))
                .or_else(|| self.find_freed_by_other(service_id)),
        };
        preferred.or_else(|| self.find_longest_unused())
    }

    /// Allocates `address`, which must be free.
    pub fn reserve(&mut self, address: SocketAddr) {
        if let Some(sequence) = self.freed_sequences.remove(&address) {
            self.freed.remove(&sequence);
        }
        self.allocated.insert(address);
    }

    pub fn free(&mut self, address: SocketAddr, service_id: ServiceId) {
        if !self.allocated.remove(&address) {
            return;
        }
        let sequence = self.freed.last_key_value().map_or(0, |(last, _)| last + 1);
        self.freed.insert(sequence, (address, service_id));
        self.freed_sequences.insert(address, sequence);
        while self.freed.len() > MIN_FREED_HISTORY + self.allocated.len()
            && let Some((_, (oldest, _))) = self.freed.pop_first()
        {
            self.freed_sequences.remove(&oldest);
        }
    }

    pub fn is_free(&self, address: SocketAddr) -> bool {
        self.pool.contains(address) && !self.allocated.contains(&address)
    }

    fn find_freed_by_other(&self, service_id: ServiceId) -> Option<SocketAddr> {
        self.freed.values().rfind(|(_, owner)| *owner != service_id).map(|(address, _)| *address)
    }

    /// An address that `freed` does not list has been unused for longer than any that it lists.
    fn find_longest_unused(&mut self) -> Option<SocketAddr> {
        let address_count = self.pool.address_count();
        let listed_count = self.allocated_count() + self.freed.len() as u64;
        if listed_count >= address_count {
            return self.freed.values().next().map(|(address, _)| *address);
        }
        (0..=listed_count).find_map(|_| {
            let address = self.pool.get_address(self.cursor);
            self.cursor = (self.cursor + 1) % address_count;
            (self.is_free(address) && !self.freed_sequences.contains_key(&address))
                .then_some(address)
        })
    }
}
