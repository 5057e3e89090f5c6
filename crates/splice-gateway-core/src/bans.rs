//! The gateway's copy of the bans. A lookup costs one hash for each prefix length in use.

use std::{collections::BTreeMap, net::IpAddr};

use ipnet::IpNet;
use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use splice_api::{BanChanges, BanKey};
use splice_proto::id::ServiceId;

/// The bans of one process. The control thread writes them, and the workers read them.
#[derive(Default)]
pub struct Bans(RwLock<BanSet>);

#[derive(Default)]
pub(crate) struct BanSet(BTreeMap<Class, FxHashSet<BanKey>>);

/// What the bans that one lookup finds have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    is_ipv6: bool,
    has_service: bool,
    prefix_len: u8,
}

impl Bans {
    /// Returns whether `ip` is banned from every service, or from `service_id`.
    pub fn is_banned(&self, ip: IpAddr, service_id: Option<ServiceId>) -> bool {
        self.0.read().is_banned(ip, service_id)
    }

    pub(crate) fn list_keys(&self) -> Vec<BanKey> {
        self.0.read().0.values().flatten().copied().collect()
    }

    /// Returns the added bans, for which the workers must search their clients.
    pub(crate) fn apply_changes(&self, changes: BanChanges) -> BanSet {
        let BanChanges { is_complete, added, removed } = changes;
        if is_complete {
            let bans = BanSet::from_keys(&added);
            // The old set is freed after the lock is released.
            let _previous = std::mem::replace(&mut *self.0.write(), bans);
        } else {
            // A lock for each key never holds up a worker for long.
            added.iter().for_each(|&key| self.0.write().insert_key(key));
            removed.iter().for_each(|key| self.0.write().remove_key(key));
        }
        BanSet::from_keys(&added)
    }
}

impl BanSet {
    fn from_keys(keys: &[BanKey]) -> Self {
        let mut bans = Self::default();
        keys.iter().for_each(|&key| bans.insert_key(key));
        bans
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn is_banned(&self, ip: IpAddr, service_id: Option<ServiceId>) -> bool {
        let ip = ip.to_canonical();
        self.0.iter().any(|(&Class { is_ipv6, has_service, prefix_len }, keys)| {
            is_ipv6 == ip.is_ipv6()
                && (!has_service || service_id.is_some())
                && IpNet::new(ip, prefix_len).is_ok_and(|prefix| {
                    keys.contains(&(service_id.filter(|_| has_service), prefix.trunc()))
                })
        })
    }

    fn insert_key(&mut self, key: BanKey) {
        self.0.entry(Class::from_key(&key)).or_default().insert(key);
    }

    fn remove_key(&mut self, key: &BanKey) {
        let class = Class::from_key(key);
        if self.0.get_mut(&class).is_some_and(|keys| keys.remove(key) && keys.is_empty()) {
            self.0.remove(&class);
        }
    }
}

impl Class {
    fn from_key((service_id, prefix): &BanKey) -> Self {
        Self {
            is_ipv6: prefix.addr().is_ipv6(),
            has_service: service_id.is_some(),
            prefix_len: prefix.prefix_len(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ban_matches_its_prefix_family_and_service_until_it_is_removed() {
        let [first, second] = [1, 2].map(|id| Some(ServiceId(id)));
        let keys = [(None, "192.0.2.0/25"), (first, "198.51.100.7/32"), (second, "::/0")]
            .map(|(service_id, prefix)| (service_id, prefix.parse().unwrap()));
        let bans = Bans::default();
        bans.apply_changes(BanChanges { added: keys.into(), ..BanChanges::default() });
        let is_banned = |ip: &str, service_id| bans.is_banned(ip.parse().unwrap(), service_id);
        for (ip, expected) in [
            ("192.0.2.127", [true; 3]),
            ("::ffff:192.0.2.1", [true; 3]),
            ("192.0.2.128", [false; 3]),
            ("198.51.100.7", [false, true, false]),
            ("2001:db8::1", [false, false, true]),
        ] {
            assert_eq!([None, first, second].map(|id| is_banned(ip, id)), expected, "{ip}");
        }
        bans.apply_changes(BanChanges { removed: vec![keys[0]], ..BanChanges::default() });
        assert!(!is_banned("192.0.2.1", first) && is_banned("198.51.100.7", first));
        bans.apply_changes(BanChanges { is_complete: true, ..BanChanges::default() });
        assert_eq!(bans.list_keys(), []);
    }
}
