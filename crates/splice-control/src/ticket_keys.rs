//! The secrets of the gateways' session tickets. They decrypt recorded sessions, so they stay in
//! the leader's memory and reach no log, snapshot or backup.

use std::{collections::HashMap, time::Instant};

use aws_lc_rs::hmac;
use parking_lot::Mutex;
use splice_api::{AgedTicketKey, TICKET_KEY_PERIOD, TicketKeys};

/// Beyond this count, a group loses its oldest keys.
const MAX_EARLIER_KEY_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct TicketSecrets {
    /// The previous and the current secret, each with the time when it was drawn.
    secrets: Mutex<Vec<(Instant, hmac::Key)>>,
    /// Each group's keys from earlier leaders, each with the time of its report.
    earlier_keys: Mutex<HashMap<String, Vec<(Instant, AgedTicketKey)>>>,
}

impl TicketSecrets {
    pub fn derive_keys(&self, group: &str) -> TicketKeys {
        let mut secrets = self.secrets.lock();
        secrets.retain(|(drawn_at, _)| drawn_at.elapsed() < 2 * TICKET_KEY_PERIOD);
        if secrets.last().is_none_or(|(drawn_at, _)| drawn_at.elapsed() >= TICKET_KEY_PERIOD) {
            let secret = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
            secrets.push((Instant::now(), secret));
        }
        let derive_key = |(_, secret): &(_, hmac::Key)| {
            hmac::sign(secret, group.as_bytes()).as_ref().try_into().expect("a tag has 32 bytes")
        };
        TicketKeys { secrets: secrets.iter().map(derive_key).collect(), earlier_keys: Vec::new() }
    }

    /// Records the `keys` of a gateway, and returns all of its group's.
    pub fn exchange_keys(&self, group: &str, keys: Vec<AgedTicketKey>) -> TicketKeys {
        let (secrets, mut groups) = (self.derive_keys(group).secrets, self.earlier_keys.lock());
        let known = groups.entry(group.to_owned()).or_default();
        for key in keys.into_iter().rev().take(MAX_EARLIER_KEY_COUNT) {
            if !secrets.contains(&key.secret) && known.iter().all(|it| it.1.secret != key.secret) {
                known.push((Instant::now(), key));
            }
        }
        let now = Instant::now();
        let get_age_s = |(time, key): &(Instant, AgedTicketKey)| {
            key.age_s.saturating_add((now - *time).as_secs() as u32)
        };
        known.retain(|it| u64::from(get_age_s(it)) < 2 * TICKET_KEY_PERIOD.as_secs());
        known.sort_by_key(get_age_s);
        known.truncate(MAX_EARLIER_KEY_COUNT);
        let earlier_keys =
            known.iter().rev().map(|it| AgedTicketKey { age_s: get_age_s(it), ..it.1 });
        TicketKeys { secrets, earlier_keys: earlier_keys.collect() }
    }
}

#[test]
fn unexpired_keys_of_an_earlier_leader_reach_only_their_group() {
    let leader = TicketSecrets::default();
    let own_secret = leader.derive_keys("a").secrets[0];
    let keys = [([1; 32], 50_000), ([2; 32], 60), ([2; 32], 60), (own_secret, 0)];
    leader.exchange_keys("a", keys.map(|(secret, age_s)| AgedTicketKey { secret, age_s }).into());
    let earlier_keys = leader.exchange_keys("a", Vec::new()).earlier_keys;
    assert_eq!(Vec::from_iter(earlier_keys.iter().map(|key| key.secret)), [[2; 32]]);
    assert!(leader.exchange_keys("b", Vec::new()).earlier_keys.is_empty());
}
