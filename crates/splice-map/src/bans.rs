//! The bans in the map: their commands, their expiry, and what gateways and operators see of them.

use std::collections::BTreeMap;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use splice_api::{
    ApiError, Ban, BanChanges, BanKey, ErrorCode, MAX_BAN_COUNT, MAX_BAN_REQUEST_PREFIXES,
};
use splice_proto::id::{MapVersion, ServiceId};

use crate::{RouteMap, Topic, apply::check_range};

const MAX_DURATION_MS: u64 = 3_660 * 24 * 3_600_000;
/// Expiry visits every ban, so it runs at most this often.
const MIN_EXPIRY_INTERVAL_MS: u64 = 500;
/// An audit entry names this many of a command's prefixes.
const MAX_AUDITED_PREFIXES: usize = 8;
/// All groups share one change log.
const VIEW_NAME: &str = "";

/// A change to the bans. The log stores the variants by position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BanCommand {
    Add { prefixes: Vec<IpNet>, service: Option<String>, duration_ms: Option<u64> },
    Remove { prefixes: Vec<IpNet>, service: Option<String> },
    Expire,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bans {
    expiry_times_ms: BTreeMap<BanKey, Option<u64>>,
    /// When the scheduler next proposes [`BanCommand::Expire`].
    next_expiry_at_ms: Option<u64>,
}

impl BanCommand {
    pub(crate) fn describe_action(&self) -> Option<String> {
        let (verb, prefixes, service, duration_ms) = match self {
            Self::Add { prefixes, service, duration_ms } => ("ban", prefixes, service, duration_ms),
            Self::Remove { prefixes, service } => ("unban", prefixes, service, &None),
            Self::Expire => return None,
        };
        let mut words = vec![verb.to_owned()];
        words.extend(prefixes.iter().take(MAX_AUDITED_PREFIXES).map(IpNet::to_string));
        let other_count = prefixes.len().saturating_sub(MAX_AUDITED_PREFIXES);
        words.extend((other_count > 0).then(|| format!("and {other_count} more")));
        words.extend(service.iter().map(|name| format!("from service {name}")));
        words.extend(duration_ms.map(|duration_ms| format!("for {duration_ms} ms")));
        Some(words.join(" "))
    }
}

impl Bans {
    pub fn is_expiry_due(&self, now_ms: u64) -> bool {
        self.next_expiry_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
    }

    pub fn visit_timers(&mut self, visit: &impl Fn(&mut u64)) {
        let expiry_times_ms = self.expiry_times_ms.values_mut().flatten();
        expiry_times_ms.chain(&mut self.next_expiry_at_ms).for_each(visit);
    }
}

impl RouteMap {
    pub fn has_bans(&self) -> bool {
        !self.cluster.bans.expiry_times_ms.is_empty()
    }

    pub fn list_bans(&self) -> Vec<Ban> {
        let describe_ban = |(&(service_id, prefix), &expires_at_ms): (&BanKey, _)| {
            let service = match service_id {
                Some(id) => Some(self.services.get(&id)?.spec.name.clone()),
                None => None,
            };
            Some(Ban { prefix: prefix.to_string(), service, expires_at_ms })
        };
        self.cluster.bans.expiry_times_ms.iter().filter_map(describe_ban).collect()
    }

    /// Returns what a gateway that has applied `since` lacks.
    pub(crate) fn get_ban_changes(&self, since: Option<MapVersion>) -> BanChanges {
        let bans = &self.cluster.bans.expiry_times_ms;
        match since.and_then(|since| self.ban_changes.get_changes(VIEW_NAME, since)) {
            Some(keys) => {
                let (added, removed) = keys.into_iter().partition(|key| bans.contains_key(key));
                BanChanges { is_complete: false, added, removed }
            }
            None => BanChanges {
                is_complete: since.is_some(),
                added: bans.keys().copied().collect(),
                removed: Vec::new(),
            },
        }
    }

    pub(crate) fn apply_ban_command(&mut self, command: BanCommand) -> Result<(), ApiError> {
        match command {
            BanCommand::Add { prefixes, service, duration_ms } => {
                let keys = self.build_ban_keys(prefixes, service.as_deref())?;
                check_range("duration_ms", duration_ms.unwrap_or(1), 1..=MAX_DURATION_MS)?;
                let bans = &self.cluster.bans.expiry_times_ms;
                let count = bans.len() + keys.iter().filter(|key| !bans.contains_key(key)).count();
                check_range("the number of bans", count, 0..=MAX_BAN_COUNT)?;
                let expires_at_ms = duration_ms.map(|it| self.cluster.time_ms + it);
                self.insert_bans(keys.into_iter().map(|key| (key, expires_at_ms)));
            }
            BanCommand::Remove { prefixes, service } => {
                let keys = self.build_ban_keys(prefixes, service.as_deref())?;
                let bans = &self.cluster.bans.expiry_times_ms;
                if let Some((_, prefix)) = keys.iter().find(|key| !bans.contains_key(key)) {
                    let scope =
                        service.map_or("every service".into(), |it| format!("service {it}"));
                    let message = format!("no ban from {scope} has exactly the prefix {prefix}");
                    return Err(ApiError::new(ErrorCode::NotFound, message));
                }
                self.remove_bans(keys);
            }
            BanCommand::Expire => self.expire_bans(),
        }
        Ok(())
    }

    /// Adds the bans of `backup` whose service passes `is_restored`, with the times at which they
    /// would have expired.
    pub(crate) fn restore_bans(
        &mut self,
        backup: Bans,
        is_restored: impl Fn(Option<ServiceId>) -> bool,
    ) {
        let mut bans = backup.expiry_times_ms;
        bans.retain(|key, _| {
            is_restored(key.0) && !self.cluster.bans.expiry_times_ms.contains_key(key)
        });
        self.insert_bans(bans.into_iter());
    }

    pub(crate) fn remove_service_bans(&mut self, service_id: ServiceId) {
        let first_key = (Some(service_id), IpNet::default());
        let keys = self.cluster.bans.expiry_times_ms.range(first_key..).map(|(key, _)| *key);
        self.remove_bans(keys.take_while(|(id, _)| *id == Some(service_id)).collect());
    }

    fn build_ban_keys(
        &self,
        prefixes: Vec<IpNet>,
        service: Option<&str>,
    ) -> Result<Vec<BanKey>, ApiError> {
        check_range("the number of prefixes", prefixes.len(), 1..=MAX_BAN_REQUEST_PREFIXES)?;
        let service_id = service.map(|name| self.find_service(name)).transpose()?.map(|it| it.id());
        Ok(prefixes.into_iter().map(|prefix| (service_id, prefix)).collect())
    }

    fn expire_bans(&mut self) {
        let (now_ms, bans) = (self.cluster.time_ms, &mut self.cluster.bans);
        let iter_timed =
            || bans.expiry_times_ms.iter().filter_map(|(key, at)| Some((*key, (*at)?)));
        let keys = iter_timed().filter(|(_, at_ms)| *at_ms <= now_ms).map(|(key, _)| key).collect();
        let next_at_ms = iter_timed().map(|(_, at_ms)| at_ms).filter(|&it| it > now_ms).min();
        bans.next_expiry_at_ms = next_at_ms.map(|it| it.max(now_ms + MIN_EXPIRY_INTERVAL_MS));
        self.remove_bans(keys);
    }

    fn insert_bans(&mut self, entries: impl Iterator<Item = (BanKey, Option<u64>)>) {
        let (bans, mut new_keys) = (&mut self.cluster.bans, Vec::new());
        for (key, expires_at_ms) in entries {
            bans.next_expiry_at_ms = bans.next_expiry_at_ms.into_iter().chain(expires_at_ms).min();
            new_keys
                .extend(bans.expiry_times_ms.insert(key, expires_at_ms).is_none().then_some(key));
        }
        self.publish_bans(new_keys);
    }

    fn remove_bans(&mut self, keys: Vec<BanKey>) {
        keys.iter().for_each(|key| _ = self.cluster.bans.expiry_times_ms.remove(key));
        self.publish_bans(keys);
    }

    fn publish_bans(&mut self, keys: Vec<BanKey>) {
        let cluster = &mut self.cluster;
        if !keys.is_empty() {
            cluster.topics.extend(cluster.groups.keys().cloned().map(Topic::Group));
        }
        let ban_count = cluster.bans.expiry_times_ms.len();
        for key in keys {
            self.ban_changes.record_change(VIEW_NAME, ban_count, cluster.version, key);
        }
    }
}
