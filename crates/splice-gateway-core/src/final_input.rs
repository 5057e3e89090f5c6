//! Bounds what departed clients hold while their service does not take their last input.
//! See `journal/bugs/paused-input-timed-out.md`.

use splice_proto::budget::{Pool, Reservation};

use crate::Service;

/// Departed clients take at most this fraction of a gateway's connections.
const CONNECTION_SHARE_DIVISOR: usize = 8;

/// Clones share it.
#[derive(Clone)]
pub struct FinalInputBudget {
    pool: Pool,
    /// The least that a client is charged, which limits their number.
    min_charge: usize,
}

/// One client's charge to the gateway and to its service.
pub(crate) struct FinalInputCharge(
    #[expect(dead_code, reason = "counts until dropped")] [Reservation; 2],
);

impl FinalInputBudget {
    pub fn new(limit_bytes: usize, max_connection_count: usize) -> Self {
        let max_count = (max_connection_count / CONNECTION_SHARE_DIVISOR).max(1);
        Self { pool: Pool::new(limit_bytes), min_charge: limit_bytes.div_ceil(max_count) }
    }

    /// A service gets no more than it leaves available, so a hung one cannot exclude the others.
    pub(crate) fn try_charge(
        &self,
        service: &Service,
        held_len: usize,
    ) -> Option<FinalInputCharge> {
        let len = held_len.max(self.min_charge);
        let [mut total, mut own] =
            [&self.pool, &service.final_input_bytes].map(Pool::create_reservation);
        own.grow(len);
        (total.try_grow(len) && service.final_input_bytes.used() <= self.pool.available())
            .then_some(FinalInputCharge([total, own]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_service;

    #[test]
    fn each_service_gets_half_of_the_remaining_bytes_and_connections() {
        for (held_len, expected_counts) in [(0, [50, 25]), (100_000, [5, 2])] {
            let budget = FinalInputBudget::new(1_000_000, 800);
            let charges = [1, 2].map(create_service).map(|service| {
                Vec::from_iter(std::iter::from_fn(|| budget.try_charge(&service, held_len)))
            });
            assert_eq!(charges.each_ref().map(Vec::len), expected_counts);
            drop(charges);
            assert_eq!(budget.pool.used(), 0);
        }
    }
}
