//! Refuses revoked keys, and records each key's first use so that a removal can revoke it.

use std::time::{Duration, SystemTime};

use splice_api::{ApiError, ErrorCode};
use splice_identity::{CertificateInfo, Identity};
use splice_map::{Command, KeyUse};

use crate::{certificates::Certificates, consensus::Consensus, leader_request::LeaderRequest};

const RECORD_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Returns `None` for an instance, whose key is useless once the map no longer lists it.
pub(crate) fn describe_key(certificate: &CertificateInfo) -> Option<KeyUse> {
    Some(KeyUse {
        subject: format!("{}/{}", certificate.identity.role(), certificate.identity.name()?),
        key_id: certificate.key_id.clone(),
        issued_at_s: to_unix_seconds(certificate.issued_at),
    })
}

impl Consensus {
    /// Fails if the key is revoked. A key that this node does not know goes through the log, so a
    /// node that is still catching up admits no revoked one.
    pub async fn admit_key(&self, certificate: &CertificateInfo) -> Result<(), ApiError> {
        let Some(key) = describe_key(certificate) else { return Ok(()) };
        if self.check_key_locally(&key)? {
            return Ok(());
        }
        let is_recorded = self.read_map().await?.check_key(&key)?;
        if !is_recorded {
            let (actor, command) = (key.subject.clone(), Command::RecordKey(key).into());
            self.call_leader(LeaderRequest::Propose { actor, idempotency_key: None, command })
                .await?;
        }
        Ok(())
    }

    /// Returns whether this node knows the key to be valid. It fails only if no later commit can
    /// admit the key, because the node may be behind.
    pub fn check_key_locally(&self, key: &KeyUse) -> Result<bool, ApiError> {
        let keys = self.replica.get_keys();
        let result = keys.check_key(key);
        if keys.is_key_revoked(&key.key_id) { result } else { Ok(result == Ok(true)) }
    }

    /// Records the node's key now and after each reload. It never returns.
    pub async fn record_own_keys(&self, certificates: &Certificates) {
        let mut reloads = certificates.issuer_id.subscribe();
        loop {
            self.record_own_key(&certificates.credentials.certificate_info()).await;
            reloads.changed().await.expect("certificates has the sender");
        }
    }

    async fn record_own_key(&self, certificate: &CertificateInfo) {
        loop {
            match self.admit_key(certificate).await {
                Ok(()) => return,
                Err(error) if error.code == ErrorCode::Forbidden => return tracing::error!(%error),
                _ => tokio::time::sleep(RECORD_RETRY_INTERVAL).await,
            }
        }
    }

    /// Fails if a control node's key is revoked. A removal revokes the key before it changes the
    /// membership, so the key lasts while it is a member's only one.
    pub fn check_peer_key(&self, certificate: &CertificateInfo) -> Result<(), ApiError> {
        let (Some(key), Identity::Control { name }) =
            (describe_key(certificate), &certificate.identity)
        else {
            return Ok(());
        };
        let keys = self.replica.get_keys();
        let is_leaving = || {
            keys.get_active_keys(&key.subject).is_empty()
                && self.list_members().iter().any(|member| member.name == *name)
        };
        keys.check_key(&key).map(drop).or_else(|error| is_leaving().then_some(()).ok_or(error))
    }
}
