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
        Ok(credentials.replace_certificate(&response.certificate_chain_pem)?)
    }

    /// Renews the certificate of `credentials` when that is due or the cluster's issuer changes.
    /// An instance also takes its roots from the cluster. It never returns.
    pub async fn renew_certificate_periodically(self, credentials: Credentials) {
        let mut announcements = self.announcement.subscribe();
        loop {
            let announcement = announcements.borrow_and_update().clone();
            if let Some(announcement) = &announcement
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
            if !has_old_issuer() {
                let _ = timeout(draw_check_interval(&credentials), announcements.changed()).await;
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
