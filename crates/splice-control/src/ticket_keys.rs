//! The secrets of the gateways' session tickets. They decrypt recorded sessions, so they stay in
//! the leader's memory and reach no log, snapshot or backup.

use std::time::Instant;

use aws_lc_rs::hmac;
use parking_lot::Mutex;
use splice_api::{TICKET_KEY_PERIOD, TicketKeys};

/// The previous and the current secret, each with the time when it was drawn.
#[derive(Default)]
pub(crate) struct TicketSecrets(Mutex<Vec<(Instant, hmac::Key)>>);

impl TicketSecrets {
    pub fn derive_keys(&self, group: &str) -> TicketKeys {
        let mut secrets = self.0.lock();
        secrets.retain(|(drawn_at, _)| drawn_at.elapsed() < 2 * TICKET_KEY_PERIOD);
        if secrets.last().is_none_or(|(drawn_at, _)| drawn_at.elapsed() >= TICKET_KEY_PERIOD) {
            let secret = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
            secrets.push((Instant::now(), secret));
        }
        let derive_key = |(_, secret): &(_, hmac::Key)| {
            hmac::sign(secret, group.as_bytes()).as_ref().try_into().expect("a tag has 32 bytes")
        };
        TicketKeys { secrets: secrets.iter().map(derive_key).collect() }
    }
}
