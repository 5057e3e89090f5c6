//! Revoking the keys of operators and removed nodes.

use std::sync::Arc;

use splice_api::{ApiError, Revocations};
use splice_proto::id::{Incarnation, ServiceId};

use crate::{Decision, KeyRegistry, KeyUse, RouteMap, Topic, state::not_found_error};

impl RouteMap {
    pub fn keys(&self) -> &Arc<KeyRegistry> {
        &self.cluster.keys
    }

    /// Fails if `key` is revoked, or needs an admission. While a restore has yet to learn the lost
    /// cluster's admissions, that is no final answer.
    pub fn check_key(&self, key: &KeyUse) -> Result<bool, ApiError> {
        self.keys().check_key(key).or_else(|error| {
            if !self.keys().is_key_revoked(&key.key_id) && !key.is_user() {
                self.check_revocations_known(None)?;
            }
            Err(error)
        })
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
        let used_keys = self.list_used_gateway_keys();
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
        // Off the roster, it gets no outbound connection, vetoes no move, and its peers ignore it.
        for (name, incarnation, key_id) in used_keys {
            if self.cluster.is_version_6() && self.keys().is_key_revoked(&key_id) {
                self.apply_decision(Decision::ExpireGateway { name, incarnation });
            }
        }
        self.publish_revocations();
        Ok(())
    }

    /// Returns the name, incarnation and newest key of each registered gateway.
    fn list_used_gateway_keys(&self) -> Vec<(String, Incarnation, String)> {
        let peers = self.cluster.iter_gateways().map(|(_, gateway)| &gateway.peer);
        let used_keys = peers.filter_map(|peer| {
            let key_id = self.keys().get_active_keys(&format!("gateway/{}", peer.name)).last()?;
            Some((peer.name.clone(), peer.incarnation, key_id.clone()))
        });
        used_keys.collect()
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
