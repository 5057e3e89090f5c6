//! The node's own credentials and the intermediate authority with which it signs.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail};
use aws_lc_rs::hmac;
use splice_api::{ApiError, ErrorCode};
use splice_identity::{Authority, Credentials, Identity};

use crate::Config;

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Certificates {
    pub node_name: String,
    pub credentials: Credentials,

    /// Derives from the intermediate's key, so every control node has the same one.
    pub session_key: hmac::Key,
    /// Unique to the node and its cluster, since many nodes may share `mark_directory`.
    pub mark_file: PathBuf,
    authority: Authority,
    lifetime: Duration,
    /// The time at `started_at`: the wall clock's, or the own certificate's issuance if later.
    start_time: SystemTime,
    started_at: Instant,
}

impl Certificates {
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let credentials = Credentials::load(&config.credentials)?;
        let Identity::Control { name } = credentials.identity().clone() else {
            bail!("certificate_file names {}, expected a control node", credentials.identity());
        };
        let authority =
            Authority::load(&config.intermediate_certificate_file, &config.intermediate_key_file)
                .context("cannot load the intermediate authority")?;
        let session_key =
            hmac::Key::new(hmac::HMAC_SHA256, authority.to_pem().private_key_pem.as_bytes());
        let cluster_tag = hex::encode(&hmac::sign(&session_key, b"mark").as_ref()[..8]);
        Ok(Self {
            mark_file: config.mark_directory.join(format!("splice-{name}-{cluster_tag}.mark")),
            start_time: SystemTime::now().max(credentials.certificate_info().issued_at),
            started_at: Instant::now(),
            node_name: name,
            credentials,
            session_key,
            authority,
            lifetime: Duration::from_secs(config.certificate_lifetime_s),
        })
    }

    /// Certifies the key of `csr_pem` as `identity`, and returns the chain.
    pub fn sign_request(&self, csr_pem: &str, identity: &Identity) -> Result<String, ApiError> {
        self.authority.sign_request(csr_pem, identity, &[], self.compute_lifetime()).map_err(
            |error| {
                ApiError::new(ErrorCode::InvalidRequest, format!("csr_pem is invalid: {error}"))
            },
        )
    }

    /// Renews the node's own certificate whenever it is due. This needs no quorum, because a quorum
    /// needs valid certificates.
    pub async fn run_renewal(&self) {
        loop {
            tokio::time::sleep(RENEWAL_CHECK_INTERVAL).await;
            let (now, info) = (SystemTime::now(), self.credentials.certificate_info());
            if (now >= info.renew_at() || info.is_postdated(now))
                && let Err(error) = tokio::task::block_in_place(|| self.renew_certificate())
            {
                tracing::error!(%error, "cannot renew the node's certificate");
                tokio::time::sleep(RENEWAL_RETRY_INTERVAL).await;
            }
        }
    }

    /// Adds the time by which the wall clock has stepped back. If that step was an error, the
    /// certificate would otherwise have expired when the clock is corrected.
    fn compute_lifetime(&self) -> Duration {
        let expected_time = self.start_time + self.started_at.elapsed();
        self.lifetime + expected_time.duration_since(SystemTime::now()).unwrap_or_default()
    }

    fn renew_certificate(&self) -> Result<(), splice_identity::Error> {
        let current = self.credentials.certificate_info();
        let request = self.credentials.create_renewal_request()?;
        let chain = self.authority.sign_request(
            &request,
            &current.identity,
            &current.ip_addresses,
            self.compute_lifetime(),
        )?;
        self.credentials.replace_certificate(&chain)
    }
}
