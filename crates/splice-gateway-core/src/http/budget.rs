//! Charges the HTTP heads that a gateway holds to its budget. See `journal/http-failures.md`.

use splice_proto::budget::{Budget, Pool, Reservation};

use crate::Service;

/// A connection may always hold this much, so large heads cannot lock out the usual ones.
pub(super) const BASE_LEN: usize = 1 << 10;
/// A connection may hold at most this fraction of what is available.
const CONNECTION_SHARE_DIVISOR: usize = 8;

/// The memory of all HTTP connections. Clones share it.
#[derive(Clone)]
pub struct HttpBudget {
    driver: Pool,
    /// HTTP's part of `driver`. QUIC windows fill that pool, and shrink as this part grows.
    http: Pool,
}

/// What one connection holds.
pub(super) struct Charge {
    pub(super) budget: HttpBudget,
    driver: Reservation,
    http: Reservation,
    /// `None` before the request is routed.
    service: Option<(Pool, Reservation)>,
}

impl HttpBudget {
    pub fn new(budget: &Budget) -> Self {
        Self { driver: budget.driver.clone(), http: Pool::new(budget.driver.limit()) }
    }

    pub(super) fn create_charge(&self, service: Option<&Service>) -> Charge {
        let [driver, http] = [&self.driver, &self.http].map(Pool::create_reservation);
        let service = service.map(|it| (it.http_bytes.clone(), it.http_bytes.create_reservation()));
        Charge { budget: self.clone(), driver, http, service }
    }
}

impl Charge {
    /// Charges `held_len` bytes in all. Returns false if the connection must not keep that many.
    ///
    /// A service holds no more than it leaves available, so a stalled one refuses only its own clients.
    pub(super) fn resize(&mut self, held_len: usize) -> bool {
        let previous_len = self.http.size();
        let service = self.service.as_mut().map(|(_, reservation)| reservation);
        for reservation in [&mut self.driver, &mut self.http].into_iter().chain(service) {
            match held_len.checked_sub(previous_len) {
                Some(added_len @ 1..) => reservation.grow(added_len),
                _ => reservation.shrink(previous_len - held_len),
            }
        }
        let service_len = self.service.as_ref().map_or(0, |(pool, _)| pool.used());
        held_len <= previous_len.max(BASE_LEN)
            || service_len.max(CONNECTION_SHARE_DIVISOR * held_len) <= self.budget.http.available()
    }
}
