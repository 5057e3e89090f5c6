//! The node's own credentials and the intermediate authority with which it signs.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail};
use aws_lc_rs::hmac;
use parking_lot::RwLock;
use splice_api::{ApiError, ErrorCode};
use splice_identity::{Authority, Credentials, Identity};
use tokio::sync::watch;

use crate::Config;

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Certificates {
    pub node_name: String,
    pub credentials: Credentials,
    /// The issuer of this node's certificate, and of those that it signs.
    pub issuer_id: watch::Sender<String>,
    /// Unique to the node and its cluster, since many nodes may share `mark_directory`.
    pub mark_file: PathBuf,
    signer: RwLock<Signer>,
    /// The time at `started_at`: the wall clock's, or the own certificate's issuance if later.
    start_time: SystemTime,
    started_at: Instant,
}

struct Signer {
    authority: Authority,
    lifetime: Duration,
    session_key: hmac::Key,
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
            issuer_id: watch::Sender::new(credentials.get_issuer_id()),
            credentials,
            signer: RwLock::new(Signer {
                authority,
                lifetime: Duration::from_secs(config.certificate_lifetime_s),
                session_key,
            }),
        })
    }

    /// Uses the files of `config` from now on, or fails and changes nothing.
    pub fn reload(&self, config: &Config) -> anyhow::Result<()> {
        self.credentials.load_replacement(&config.credentials)?;
        let replacement = Self::load(config)?;
        replacement.adopt_issuer()?;
        self.credentials.replace_with(&replacement.credentials);
        *self.signer.write() = replacement.signer.into_inner();
        self.issuer_id.send_replace(self.credentials.get_issuer_id());
        Ok(())
    }

    /// Renews the node's certificate unless its intermediate has signed it.
    pub fn adopt_issuer(&self) -> anyhow::Result<()> {
        if self.signer.read().authority.get_issuer_id()? != self.credentials.get_issuer_id() {
            self.renew_certificate()
                .context("the intermediate cannot issue a certificate that ca_file verifies")?;
            self.issuer_id.send_replace(self.credentials.get_issuer_id());
        }
        Ok(())
    }

    /// Derives from the intermediate's key, so every control node has the same one.
    pub fn get_session_key(&self) -> hmac::Key {
        self.signer.read().session_key.clone()
    }

    /// Certifies the key of `csr_pem` as `identity`, and returns the chain.
    pub fn sign_request(&self, csr_pem: &str, identity: &Identity) -> Result<String, ApiError> {
        let lifetime = self.compute_lifetime();
        self.signer.read().authority.sign_request(csr_pem, identity, &[], lifetime).map_err(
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
        self.signer.read().lifetime
            + expected_time.duration_since(SystemTime::now()).unwrap_or_default()
    }

    fn renew_certificate(&self) -> Result<(), splice_identity::Error> {
        let current = self.credentials.certificate_info();
        let request = self.credentials.create_renewal_request()?;
        let lifetime = self.compute_lifetime();
        let chain = self.signer.read().authority.sign_request(
            &request,
            &current.identity,
            &current.ip_addresses,
            lifetime,
        )?;
        self.credentials.replace_certificate(&chain)
    }
}
