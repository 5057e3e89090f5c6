//! Certificate renewal.

use std::time::{Duration, SystemTime};

use splice_api::{RenewalRequest, RenewalResponse, path};
use splice_identity::Credentials;
use tokio::time::sleep;

use crate::{ControlClient, Error};

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);

impl ControlClient {
    /// Replaces the certificate of `credentials`, which this client must have been created with.
    pub async fn renew_certificate(&self, credentials: &Credentials) -> Result<(), Error> {
        let request = RenewalRequest { csr_pem: credentials.create_renewal_request()? };
        let response: RenewalResponse =
            self.post(path::CERTIFICATE_RENEWAL).json(&request).send().await?;
        Ok(credentials.replace_certificate(&response.certificate_chain_pem)?)
    }

    /// Renews the certificate of `credentials` each time that is due. It never returns.
    pub async fn renew_certificate_periodically(self, credentials: Credentials) {
        loop {
            let info = credentials.certificate_info();
            if SystemTime::now() >= info.renew_at() {
                let mut result = self.renew_certificate(&credentials).await;
                if matches!(result, Err(Error::Timeout { .. })) {
                    result = self.with_long_timeouts().renew_certificate(&credentials).await;
                }
                match result {
                    Ok(()) => tracing::info!("renewed the certificate"),
                    Err(error) => tracing::warn!(%error, "cannot renew the certificate"),
                }
            }
            sleep(draw_check_interval(&credentials)).await;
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
