//! The keys that nodes and operators have used, and those that are revoked.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_with::As;
use splice_api::{ApiError, ErrorCode, Key, Revocations};
use splice_proto::id::MapVersion;

use crate::{Since3, Since4, TokenHash};

/// A subject is `ROLE/NAME`. A renewal keeps the key, so one key id covers all its certificates.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct KeyRegistry {
    /// The unrevoked key ids of each subject, in order of their first use.
    active: BTreeMap<String, Vec<String>>,
    /// The subject of each revoked key id.
    revoked: BTreeMap<String, String>,
    /// The Unix time at which each subject was last revoked. No clock can prove that a certificate
    /// is later, so the subject's unrecorded keys need an operator's admission.
    min_issue_times_s: BTreeMap<String, u64>,
    /// The version that last revoked anything, which agents must learn.
    #[serde(with = "As::<Since3>")]
    pub(crate) revocation_version: MapVersion,
    /// The issue time of the certificate with which each active key was first used.
    #[serde(with = "As::<Since4>")]
    issue_times_s: BTreeMap<String, u64>,
    /// The revoked join tokens, which a backup may still have.
    #[serde(with = "As::<Since4>")]
    pub(crate) revoked_tokens: BTreeSet<TokenHash>,
}

/// One certificate's claim to a subject.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUse {
    pub subject: String,
    pub key_id: String,
    pub issued_at_s: u64,
}

impl KeyUse {
    pub(crate) fn is_user(&self) -> bool {
        !["gateway/", "agent/"].iter().any(|role| self.subject.starts_with(role))
    }
}

impl KeyRegistry {
    /// Returns whether `key_id` itself is revoked, which no admission reverses.
    pub fn is_key_revoked(&self, key_id: &str) -> bool {
        self.revoked.contains_key(key_id)
    }

    /// Returns whether the key is recorded, or fails if it is revoked or needs an admission.
    pub fn check_key(&self, key: &KeyUse) -> Result<bool, ApiError> {
        let (is_recorded, KeyUse { subject, key_id, .. }) = (self.check_issue_time(key)?, key);
        if !is_recorded && self.min_issue_times_s.contains_key(subject) {
            let message = format!(
                "key {key_id} is revoked with the name {subject}. If it was issued after that \
                 revocation, run `splice key admit {subject} {key_id}` with another operator key"
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(is_recorded)
    }

    /// Like [`Self::check_key`], but trusts a certificate that claims to postdate a revocation.
    fn check_issue_time(
        &self,
        KeyUse { subject, key_id, issued_at_s }: &KeyUse,
    ) -> Result<bool, ApiError> {
        if self.get_active_keys(subject).contains(key_id) {
            return Ok(true);
        }
        if self.revoked.contains_key(key_id)
            || Some(issued_at_s) < self.min_issue_times_s.get(subject)
        {
            let message =
                format!("key {key_id} of {subject} is revoked: issue a new one with `splice init`");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(false)
    }

    pub fn get_active_keys(&self, subject: &str) -> &[String] {
        self.active.get(subject).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn is_subject_revoked(&self, subject: &str) -> bool {
        self.min_issue_times_s.contains_key(subject)
    }

    /// Returns whether `key_id` is revoked, or recorded for any subject.
    pub(crate) fn is_key_known(&self, key_id: &str) -> bool {
        self.revoked.contains_key(key_id) || self.active.values().flatten().any(|it| it == key_id)
    }

    pub fn list_keys(&self) -> Vec<Key> {
        let active = (self.active.iter()).flat_map(|(subject, key_ids)| {
            key_ids.iter().map(move |key_id| (subject, key_id, false))
        });
        let revoked = self.revoked.iter().map(|(key_id, subject)| (subject, key_id, true));
        let mut keys: Vec<_> = (active.chain(revoked))
            .map(|(subject, key_id, is_revoked)| Key {
                subject: subject.clone(),
                key_id: key_id.clone(),
                is_revoked,
            })
            .collect();
        keys.sort_by(|left, right| left.subject.cmp(&right.subject));
        keys
    }

    /// Returns the keys whose links an instance must refuse.
    pub(crate) fn list_revoked_gateway_keys(&self) -> Vec<String> {
        let keys = self.revoked.iter().filter(|(_, subject)| subject.starts_with("gateway/"));
        keys.map(|(key_id, _)| key_id.clone()).collect()
    }

    pub(crate) fn record_key(&mut self, key: KeyUse) -> Result<(), ApiError> {
        if !self.check_issue_time(&key)? {
            self.issue_times_s.insert(key.key_id.clone(), key.issued_at_s);
            self.active.entry(key.subject).or_default().push(key.key_id);
        }
        Ok(())
    }

    /// Records a key of a revoked subject. The keys of other subjects need no admission.
    pub(crate) fn admit_key(&mut self, subject: String, key_id: String) -> Result<(), ApiError> {
        match self.min_issue_times_s.get(&subject) {
            Some(&issued_at_s) => self.record_key(KeyUse { subject, key_id, issued_at_s }),
            None => self.check_key(&KeyUse { subject, key_id, issued_at_s: 0 }).map(drop),
        }
    }

    /// Revokes the recorded keys of `subject`, except `kept_key_id`.
    pub(crate) fn revoke_subject(&mut self, subject: &str, kept_key_id: Option<&str>) {
        self.revoke_matches(|owner, key_id| owner == subject && Some(key_id) != kept_key_id);
    }

    pub(crate) fn revoke_unused_keys(&mut self, subject: &str, now_s: u64) {
        self.min_issue_times_s.insert(subject.to_owned(), now_s);
    }

    pub(crate) fn get_min_issue_time_s(&self, subject: &str) -> u64 {
        self.min_issue_times_s.get(subject).copied().unwrap_or_default()
    }

    /// Revokes the keys that only `backup` has, if their subject was revoked here but not there.
    pub(crate) fn extend_revocations_to_backup(&mut self, backup: &Self) {
        for (subject, key_ids) in &backup.active {
            let min_time_s = self.get_min_issue_time_s(subject);
            for key_id in key_ids {
                if min_time_s > backup.get_min_issue_time_s(subject)
                    && backup.issue_times_s.get(key_id) < Some(&min_time_s)
                    && !self.get_active_keys(subject).contains(key_id)
                {
                    self.revoked.insert(key_id.clone(), subject.clone());
                }
            }
        }
    }

    /// Returns `false` if the key is unknown.
    pub(crate) fn revoke_key(&mut self, key_id: &str) -> bool {
        self.revoke_matches(|_, candidate| candidate == key_id);
        self.revoked.contains_key(key_id)
    }

    /// Adds the keys of a backup. A key that either side has revoked stays revoked.
    pub(crate) fn merge_backup(&mut self, backup: &Self) {
        for (subject, key_ids) in &backup.active {
            let own_ids = self.active.entry(subject.clone()).or_default();
            let missing_ids: Vec<_> =
                key_ids.iter().filter(|id| !own_ids.contains(id)).cloned().collect();
            own_ids.splice(..0, missing_ids);
        }
        self.merge_revocations(Revocations { exempt_keys: None, ..backup.copy_revocations() });
    }

    pub(crate) fn copy_revocations(&self) -> Revocations {
        let exempt_keys = self.min_issue_times_s.keys().flat_map(|subject| {
            self.get_active_keys(subject).iter().map(|key_id| (key_id.clone(), subject.clone()))
        });
        Revocations {
            exempt_keys: Some(exempt_keys.collect()),
            token_hashes: self.revoked_tokens.clone(),
            keys: self.revoked.clone(),
            min_issue_times_s: self.min_issue_times_s.clone(),
        }
    }

    /// Forgets each key that was recorded without knowledge of a revocation of its subject in
    /// `revocations`. It then needs an admission, as if that revocation had arrived first.
    pub(crate) fn withdraw_unadmitted_keys(&mut self, revocations: &Revocations) {
        let Some(exempt_keys) = &revocations.exempt_keys else { return };
        for (subject, &time_s) in &revocations.min_issue_times_s {
            if time_s > self.get_min_issue_time_s(subject)
                && let Some(key_ids) = self.active.get_mut(subject)
            {
                // `merge_revocations` revokes those that admit to an earlier issue time.
                key_ids.retain(|key_id| {
                    exempt_keys.contains_key(key_id)
                        || self.issue_times_s.get(key_id).is_none_or(|&it| it < time_s)
                });
            }
        }
    }

    pub(crate) fn merge_revocations(&mut self, revocations: Revocations) {
        for (subject, time_s) in revocations.min_issue_times_s {
            if let Some(exempt_keys) = &revocations.exempt_keys
                && time_s >= self.get_min_issue_time_s(&subject)
            {
                self.replay_subject_revocation(&subject, time_s, exempt_keys);
            }
            let own_time_s = self.min_issue_times_s.entry(subject).or_default();
            *own_time_s = time_s.max(*own_time_s);
        }
        self.revoked.extend(revocations.keys);
        self.revoked_tokens.extend(revocations.token_hashes);
        for key_ids in self.active.values_mut() {
            key_ids.retain(|key_id| !self.revoked.contains_key(key_id));
        }
    }

    /// Applies a lost cluster's revocation of `subject` to the keys that this cluster has admitted
    /// without knowing it, and admits those that the revocation kept.
    fn replay_subject_revocation(
        &mut self,
        subject: &str,
        min_time_s: u64,
        exempt_keys: &BTreeMap<String, String>,
    ) {
        let key_ids = self.active.entry(subject.to_owned()).or_default();
        let is_covered = |key_id: &&String| {
            !exempt_keys.contains_key(*key_id)
                && self.issue_times_s.get(*key_id).is_some_and(|&time_s| time_s < min_time_s)
        };
        let covered = key_ids.iter().filter(is_covered);
        self.revoked.extend(covered.map(|key_id| (key_id.clone(), subject.to_owned())));
        for (key_id, owner) in exempt_keys {
            if owner == subject && !key_ids.contains(key_id) {
                key_ids.insert(0, key_id.clone());
            }
        }
    }

    fn revoke_matches(&mut self, is_match: impl Fn(&str, &str) -> bool) {
        self.active.retain(|subject, key_ids| {
            let matches = key_ids.extract_if(.., |key_id| is_match(subject, key_id));
            self.revoked.extend(matches.map(|key_id| (key_id, subject.clone())));
            !key_ids.is_empty()
        });
        self.issue_times_s.retain(|key_id, _| !self.revoked.contains_key(key_id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(key_id: &str, issued_at_s: u64) -> KeyUse {
        KeyUse { subject: "operator/a".into(), key_id: key_id.into(), issued_at_s }
    }

    #[test]
    fn revocation_covers_unused_keys_and_survives_an_older_backup() {
        let mut keys = KeyRegistry::default();
        keys.record_key(build_key("stolen", 1)).unwrap();
        keys.record_key(build_key("kept", 1)).unwrap();
        let backup = keys.clone();
        keys.revoke_subject("operator/a", Some("kept"));
        keys.revoke_unused_keys("operator/a", 10);
        keys.merge_backup(&backup);
        let mut restored = KeyRegistry::default();
        restored.merge_backup(&keys);
        for mut keys in [keys, restored] {
            assert!(keys.check_key(&build_key("stolen", 99)).is_err());
            assert!(keys.check_key(&build_key("unused", 9)).is_err());
            assert_eq!(keys.check_key(&build_key("kept", 1)), Ok(true));
            assert!(keys.check_key(&build_key("reissued", 99)).is_err());
            keys.admit_key("operator/a".into(), "reissued".into()).unwrap();
            assert_eq!(keys.check_key(&build_key("reissued", 99)), Ok(true));
            assert!(keys.admit_key("operator/a".into(), "stolen".into()).is_err());
        }
    }

    #[test]
    fn late_revocations_cover_a_key_that_was_admitted_meanwhile_and_spare_the_kept_one() {
        let (unused, kept) = (build_key("unused", 1), build_key("kept", 2));
        let mut lost = KeyRegistry::default();
        lost.record_key(kept.clone()).unwrap();
        lost.revoke_unused_keys("operator/a", 10);
        let mut restored = KeyRegistry::default();
        restored.record_key(unused.clone()).unwrap();
        restored.merge_revocations(lost.copy_revocations());
        assert!(restored.check_key(&unused).is_err());
        assert_eq!(restored.check_key(&kept), Ok(true));
    }

    #[test]
    fn restore_keeps_the_later_revocation_of_unused_keys() {
        for times_s in [[10, 20], [20, 10]] {
            let [mut keys, backup] = times_s.map(|time_s| {
                let mut keys = KeyRegistry::default();
                keys.revoke_unused_keys("operator/a", time_s);
                keys
            });
            keys.merge_backup(&backup);
            assert!(keys.check_key(&build_key("unused", 15)).is_err());
            assert_eq!(keys.get_min_issue_time_s("operator/a"), 20);
        }
    }
}
