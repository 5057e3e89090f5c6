//! What a restore would change, and which of those changes need the operator's force.

use std::collections::BTreeSet;

use splice_api::{
    ApiError, ListenUrl, ReshufflePolicy, RestoreResult, ServiceSpec, TEMPLATE_LABEL,
};
use splice_proto::id::ServiceId;

use super::service_diff::describe_change;
use crate::{
    Command, FormatVersion, Proposal, Reply, RouteMap, map::Services, service::ServiceRecord,
};

pub(super) struct Change {
    pub action: String,
    pub needs_force: bool,
}

impl RouteMap {
    /// Restores `backup` into a copy of the map, so that the result is exactly a real restore's.
    pub fn preview_restore(&self, backup: Vec<u8>, force: bool) -> Result<RestoreResult, ApiError> {
        let version = self.version();
        if let Some(adoption) = self.cluster.adoption.as_ref().filter(|_| !force) {
            return Ok(RestoreResult {
                version,
                withheld: adoption.losses.clone(),
                ..Default::default()
            });
        }
        let command = match force {
            true => Command::ForceRestore { backup },
            false => Command::Restore { backup },
        };
        let (time_ms, actor) = (self.time_ms(), String::new());
        let proposal = Proposal { time_ms, seed: [0; 32], actor, idempotency_key: None, command };
        match self.copy_map().apply_logged(FormatVersion::CURRENT, proposal).reply? {
            Reply::Restored(result) => Ok(RestoreResult { version, ..result }),
            reply => unreachable!("a restore in the current version has answered {reply:?}"),
        }
    }

    pub(super) fn copy_map(&self) -> Self {
        Self::decode_snapshot(&self.encode_snapshot()).expect("the map encoded this snapshot")
    }

    /// Returns one entry for each service of `backup`, which is `None` if the map has it unchanged.
    pub(super) fn list_service_changes(&self, backup: &Services) -> Vec<Option<Change>> {
        backup.values().map(|service| self.describe_service_change(service, backup)).collect()
    }

    /// Returns `None` if the map has `policy`.
    pub(super) fn describe_policy_change(
        &self,
        policy: Option<&ReshufflePolicy>,
    ) -> Option<String> {
        (policy != self.cluster.policy.policy.as_ref()).then(|| match policy {
            Some(ReshufflePolicy { interval_ms, selection, .. }) => {
                format!("set the reshuffle policy for {selection} to every {interval_ms} ms")
            }
            None => "disable the reshuffle policy".to_owned(),
        })
    }

    /// Returns the name of a service from which `spec` would take clients that it has gained since
    /// the backup.
    pub(super) fn find_shadowed_service<'a>(
        &self,
        spec: &ServiceSpec,
        get_backup_urls: impl Fn(&ServiceId) -> Option<&'a Vec<ListenUrl>>,
    ) -> Option<&str> {
        spec.listen.iter().find_map(|url| {
            let has_gained = |other: &ServiceRecord| {
                get_backup_urls(&other.id()).is_none_or(|old_urls| {
                    self.cluster.is_version_4()
                        && other
                            .spec
                            .listen
                            .iter()
                            .any(|it| it.overlaps(url) && !old_urls.contains(it))
                })
            };
            (self.index.listen_urls.list_shadowed(url).into_iter())
                .map(|id| &self.services[id])
                .find(|other| other.spec.group_name() == spec.group_name() && has_gained(other))
                .map(|other| other.spec.name.as_str())
        })
    }

    /// Takes from live services the URLs that `backup` does not give them, so that they can swap
    /// URLs. A service that could not get all of its URLs in `backup` keeps its current ones.
    pub(super) fn release_changed_urls(&mut self, backup: &Services) {
        let is_changed = |id: &&ServiceId| {
            self.services
                .get(id)
                .is_some_and(|it| !it.is_deleted && it.spec.listen != backup[id].spec.listen)
        };
        let mut ids: BTreeSet<_> = backup.keys().filter(is_changed).copied().collect();
        loop {
            let previous_ids = ids.clone();
            ids.retain(|id| {
                let urls = backup[id].spec.listen.iter();
                urls.flat_map(|url| self.index.listen_urls.list_conflicts(url))
                    .all(|owner| previous_ids.contains(owner))
            });
            if ids.len() == previous_ids.len() {
                break;
            }
        }
        for id in ids {
            self.update_definition(id, |service, _| {
                service.spec.listen.retain(|url| backup[&id].spec.listen.contains(url));
            });
        }
    }

    fn describe_service_change(
        &self,
        service: &ServiceRecord,
        backup: &Services,
    ) -> Option<Change> {
        let (spec, name) = (&service.spec, &service.spec.name);
        if let Some(current) = self.services.get(&service.id()).filter(|it| !it.is_deleted) {
            let diff = describe_change(Some(&current.spec), spec)?.diff.join(", ");
            return Some(Change {
                action: format!("change service {name}: {diff}"),
                needs_force: true,
            });
        }
        let shadowed =
            self.find_shadowed_service(spec, |id| backup.get(id).map(|it| &it.spec.listen));
        let has_ended = spec.labels.contains_key(TEMPLATE_LABEL)
            || self.cluster.history.finished_service_ids.contains(&service.id());
        let action = match shadowed {
            Some(other) => {
                format!("add service {name}, which takes clients of service {other}")
            }
            None if has_ended => format!("add service {name}, a match that has ended"),
            None => format!("add service {name}"),
        };
        Some(Change { action, needs_force: has_ended || shadowed.is_some() })
    }
}
