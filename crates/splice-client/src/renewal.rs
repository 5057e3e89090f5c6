//! Certificate renewal.

use std::time::{Duration, SystemTime};

use splice_api::{RenewalRequest, RenewalResponse, path};
use splice_identity::{Credentials, Role};
use tokio::time::{sleep, timeout};

use crate::{ControlClient, Error};

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// Spreads the renewals of a fleet after a change of the issuer.
const ROTATION_SPREAD: Duration = Duration::from_secs(5);

impl ControlClient {
    /// Replaces the certificate of `credentials`, which this client must have been created with.
    pub async fn renew_certificate(&self, credentials: &Credentials) -> Result<(), Error> {
        let request = RenewalRequest { csr_pem: credentials.create_renewal_request()? };
        let response: RenewalResponse =
            self.post(path::CERTIFICATE_RENEWAL).json(&request).send().await?;
        let previous_issuer_id = credentials.get_issuer_id();
        credentials.replace_certificate(&response.certificate_chain_pem)?;
        // Control knows a relayed instance's issuer from the opening of its watch.
        if let Some(relay) = &self.relay
            && credentials.get_issuer_id() != previous_issuer_id
        {
            relay.close_connection().await;
        }
        Ok(())
    }

    /// Renews the certificate of `credentials` when that is due or the cluster's issuer changes.
    /// An instance also takes its roots from the cluster. It never returns.
    pub async fn renew_certificate_periodically(self, credentials: Credentials) {
        let mut announcements = self.announcement.subscribe();
        announcements.mark_changed();
        loop {
            let (is_new, announcement) = {
                let latest = announcements.borrow_and_update();
                (latest.has_changed(), latest.clone())
            };
            // An old announcement would remove the roots that the instance's file has added since.
            if let Some(announcement) = announcement.as_ref().filter(|_| is_new)
                && credentials.identity().role() == Role::Instance
                && let Err(error) = credentials.replace_roots(&announcement.ca_pem)
            {
                tracing::warn!(%error, "cannot use the announced roots");
            }
            let has_old_issuer = || {
                announcement
                    .as_ref()
                    .is_some_and(|announced| announced.issuer_id != credentials.get_issuer_id())
            };
            if has_old_issuer() {
                sleep(ROTATION_SPREAD.mul_f64(rand::random_range(0.1..1.0))).await;
            }
            let info = credentials.certificate_info();
            if has_old_issuer() || SystemTime::now() >= info.renew_at() {
                let mut result = self.renew_certificate(&credentials).await;
                if matches!(result, Err(Error::Timeout { .. })) {
                    result = self.with_long_timeouts().renew_certificate(&credentials).await;
                }
                match result {
                    Ok(()) => tracing::info!("renewed the certificate"),
                    Err(error) => tracing::warn!(%error, "cannot renew the certificate"),
                }
            }
            if !has_old_issuer()
                && timeout(draw_check_interval(&credentials), announcements.changed()).await.is_ok()
            {
                announcements.mark_changed();
            }
        }
    }
}

/// Polling follows steps of the wall clock, and the jitter spreads the renewals of a fleet.
fn draw_check_interval(credentials: &Credentials) -> Duration {
    let info = credentials.certificate_info();
    let lifetime = info.expires_at.duration_since(info.issued_at).unwrap_or_default();
    (lifetime / 20)
        .clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
        .mul_f64(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use splice_api::Announcement;
    use splice_identity::{Authority, DEFAULT_LIFETIME};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_new_announcement_removes_a_root() {
        let [old, new] = ["old", "new"].map(|name| Authority::create_root(name).unwrap());
        let identity = format!("splice://instance/{0}/{0}", "1".repeat(32)).parse().unwrap();
        let pem = old.issue_certificate(&identity, &[], DEFAULT_LIFETIME).unwrap();
        let (old_pem, chain_pem) = (old.certificate_pem(), &pem.certificate_chain_pem);
        let credentials = Credentials::from_pem(old_pem, chain_pem, &pem.private_key_pem).unwrap();
        let client = ControlClient::new(Vec::new(), &credentials);
        let announcement = Some(Announcement {
            member_addresses: Vec::new(),
            ca_pem: old_pem.to_owned(),
            issuer_id: credentials.get_issuer_id(),
        });
        client.announcement.send_replace(announcement.clone());
        tokio::spawn(client.clone().renew_certificate_periodically(credentials.clone()));
        sleep(MIN_CHECK_INTERVAL).await;

        let both_pem = format!("{old_pem}\n{}", new.certificate_pem());
        credentials.replace_roots(&both_pem).unwrap();
        sleep(2 * MAX_CHECK_INTERVAL).await;
        assert_eq!(credentials.get_ca_pem(), both_pem);
        client.announcement.send_replace(announcement);
        sleep(MIN_CHECK_INTERVAL).await;
        assert_eq!(credentials.get_ca_pem(), old_pem);
    }
}
