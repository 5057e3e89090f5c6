//! Revoking the keys of operators and removed nodes.

use std::sync::Arc;

use splice_api::{ApiError, Revocations};
use splice_proto::id::ServiceId;

use crate::{KeyRegistry, KeyUse, RouteMap, Topic, state::not_found_error};

impl RouteMap {
    pub fn keys(&self) -> &Arc<KeyRegistry> {
        &self.cluster.keys
    }

    pub(super) fn get_keys_mut(&mut self) -> &mut KeyRegistry {
        Arc::make_mut(&mut self.cluster.keys)
    }

    pub(super) fn record_key(&mut self, key: KeyUse) -> Result<(), ApiError> {
        if self.cluster.is_version_5() {
            self.keys().check_key(&key)?;
        }
        self.get_keys_mut().record_key(key)
    }

    pub(super) fn admit_key(&mut self, subject: String, key_id: String) -> Result<(), ApiError> {
        self.get_keys_mut().admit_key(subject, key_id)?;
        // A restore learns the admitted keys from the nodes, with the revocations.
        self.publish_revocations();
        Ok(())
    }

    /// Merges the `revocations` of the lost cluster, which a node has kept.
    pub(super) fn adopt_revocations(&mut self, revocations: Revocations) {
        if self.cluster.is_version_5() {
            self.get_keys_mut().withdraw_unadmitted_keys(&revocations);
        }
        self.get_keys_mut().merge_revocations(revocations);
    }

    /// `target` is a subject or a key id.
    pub(super) fn revoke_keys(
        &mut self,
        target: &str,
        kept_key_id: Option<&str>,
        min_issue_time_s: Option<u64>,
    ) -> Result<(), ApiError> {
        let version = self.version();
        // A control node with a slow clock must not undo a part of an earlier revocation.
        let previous_time_s =
            if self.cluster.is_version_4() { self.keys().get_min_issue_time_s(target) } else { 0 };
        let min_issue_time_s = min_issue_time_s.map(|time_s| time_s.max(previous_time_s));
        let keys = self.get_keys_mut();
        let gateway_key_count = keys.list_revoked_gateway_keys().len();
        if target.contains('/') {
            keys.revoke_subject(target, kept_key_id);
            min_issue_time_s.inspect(|&time_s| keys.revoke_unused_keys(target, time_s));
        } else if !keys.revoke_key(target) {
            return Err(not_found_error("key", target));
        }
        if keys.list_revoked_gateway_keys().len() > gateway_key_count {
            // Instances get the revoked keys with the roster.
            self.update_groups(|group| {
                group.roster_version = version;
                true
            });
        }
        self.publish_revocations();
        Ok(())
    }

    /// Keeps a restore from making the join tokens of a service valid again.
    pub(super) fn record_revoked_tokens(&mut self, service_id: ServiceId) {
        if self.cluster.is_version_4() {
            let tokens = self.services[&service_id].join_tokens.clone();
            self.get_keys_mut().revoked_tokens.extend(tokens.into_keys());
            self.publish_revocations();
        }
    }

    pub(super) fn publish_revocations(&mut self) {
        self.get_keys_mut().revocation_version = self.version();
        self.cluster.topics.extend(self.cluster.hosts.keys().cloned().map(Topic::Host));
        self.cluster.topics.extend(self.cluster.groups.keys().cloned().map(Topic::Group));
    }

    /// A replacement that is registered under the same name keeps its key, which is the newest.
    pub(super) fn revoke_gateway_keys(&mut self, name: &str) -> Result<(), ApiError> {
        let subject = format!("gateway/{name}");
        let newest_key_id = self.keys().get_active_keys(&subject).last().cloned();
        let kept_key_id = newest_key_id.filter(|_| self.cluster.get_gateway(name).is_ok());
        self.revoke_keys(&subject, kept_key_id.as_deref(), None)
    }
}
