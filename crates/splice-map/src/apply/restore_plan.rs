//! What a restore would change, and which of those changes need the operator's force.

use splice_api::{ApiError, ReshufflePolicy, RestoreResult, TEMPLATE_LABEL};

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
        // A service that the backup has too did not have those clients then.
        let shadowed =
            (spec.listen.iter().flat_map(|url| self.index.listen_urls.list_shadowed(url)))
                .filter(|id| !backup.contains_key(id))
                .map(|id| &self.services[id].spec)
                .find(|other| other.group_name() == spec.group_name());
        let has_ended = spec.labels.contains_key(TEMPLATE_LABEL)
            || self.cluster.history.finished_service_ids.contains(&service.id());
        let action = match shadowed {
            Some(other) => {
                format!("add service {name}, which takes clients of service {}", other.name)
            }
            None if has_ended => format!("add service {name}, a match that has ended"),
            None => format!("add service {name}"),
        };
        Some(Change { action, needs_force: has_ended || shadowed.is_some() })
    }
}
