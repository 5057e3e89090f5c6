//! Counts the holders and replicas that a rotation of the authority has not reached.
//!
//! One that is paused or cut off has no connection to count, and cannot renew its certificate once
//! the old root is gone. Each node reports the instances that it knows to have its issuer.

use std::{
    collections::HashMap,
    sync::Weak,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splice_identity::{CertificateInfo, Identity};
use splice_proto::id::InstanceId;
use tokio::time::sleep;

use crate::{consensus::Consensus, diagnostics::DiagnosticRequest, node::Node};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A younger instance does not count, because the report of its issuer may be in transit.
const MIN_INSTANCE_AGE_MS: u64 = 5_000;
const WARNING_INTERVAL: Duration = Duration::from_secs(15);
const MAX_LOGGED_SERVICES: usize = 20;

/// The certificates of instances that this node has signed or accepted.
#[derive(Default)]
pub(crate) struct InstanceCertificates(Mutex<Vec<InstanceCertificate>>);

struct InstanceCertificate {
    instance_id: InstanceId,
    issuer_id: String,
    /// Lives as long as the connection that presented it.
    certificate: Weak<CertificateInfo>,
}

impl InstanceCertificates {
    /// Adds an instance to the next report, and to each later one while `certificate` lives.
    pub fn record_issuer(
        &self,
        identity: &Identity,
        issuer_id: String,
        certificate: Weak<CertificateInfo>,
    ) {
        if let &Identity::Instance { instance_id, .. } = identity {
            self.0.lock().push(InstanceCertificate { instance_id, issuer_id, certificate });
        }
    }

    fn take_report(&self, issuer_id: &str) -> Vec<InstanceId> {
        let mut entries = self.0.lock();
        let matches = entries.iter().filter(|it| it.issuer_id == issuer_id);
        let instance_ids = matches.map(|it| it.instance_id).collect();
        entries.retain(|it| it.certificate.strong_count() > 0);
        instance_ids
    }
}

/// The last issuer that any node has reported to this one for each instance.
pub(crate) type ReportedIssuers = Mutex<HashMap<InstanceId, String>>;

/// While `ca_file` has several roots, adds those instances to the leader's `old_issuer_connections`.
pub(crate) async fn observe_rotation(node: &Node, consensus: &Consensus) {
    let (mut count, mut warned_at) = (0, Instant::now());
    loop {
        sleep(REPORT_INTERVAL).await;
        let issuer_id = node.certificates.issuer_id.borrow().clone();
        let instance_ids = node.instance_certificates.take_report(&issuer_id);
        let ca_pem = node.certificates.credentials.get_ca_pem();
        let mut services = Vec::new();
        if ca_pem.matches("BEGIN CERTIFICATE").count() > 1 {
            let report =
                DiagnosticRequest::RecordIssuer { issuer_id: issuer_id.clone(), instance_ids };
            if let Err(error) = consensus.call_diagnostics(&report).await {
                tracing::debug!(%error, "cannot report the issuer of instances");
            }
            services = list_unrenewed_services(consensus, &issuer_id).await;
        }
        node.metrics.old_issuer_connections.inc_by(services.len() as i64 - count);
        count = services.len() as i64;
        if services.is_empty() {
            warned_at = Instant::now();
        } else if warned_at.elapsed() >= WARNING_INTERVAL {
            warned_at = Instant::now();
            services.truncate(MAX_LOGGED_SERVICES);
            tracing::warn!(count, ?services, "instances have not connected with the new issuer");
        }
    }
}

/// On the leader, names the service of each holder and replica that is not known to have `issuer_id`.
async fn list_unrenewed_services(consensus: &Consensus, issuer_id: &str) -> Vec<String> {
    if !consensus.get_raft_metrics().state.is_leader() {
        return Vec::new();
    }
    let now_ms = consensus.leader_state.clock.get_time_ms();
    let map = consensus.replica.map.read().await;
    let mut issuers = consensus.leader_state.reported_issuers.lock();
    issuers.retain(|&instance_id, _| map.contains_instance(instance_id));
    map.iter_holders_and_replicas(now_ms.saturating_sub(MIN_INSTANCE_AGE_MS))
        .filter(|(_, instance_id)| issuers.get(instance_id).is_none_or(|it| it != issuer_id))
        .map(|(service, _)| service.to_owned())
        .collect()
}
