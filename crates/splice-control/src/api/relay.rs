//! Calls that an agent makes for an instance of its host.
//!
//! The agent generates that instance's key, so this gives it no new right.

use std::sync::Arc;

use axum::{extract::Request, http::HeaderMap};
use splice_api::{
    ApiError, ErrorCode,
    path::{INSTANCE_WATCH, RELAYED_INSTANCE_HEADER, RELAYED_ISSUER_HEADER},
};
use splice_identity::{CertificateInfo, Identity};
use splice_map::RouteMap;
use splice_proto::id::InstanceId;

use super::Caller;
use crate::node::Node;

/// The instance for which a request claims to be.
pub(super) struct RelayClaim {
    instance_id: InstanceId,
    /// Present in a watch, which lasts as long as a direct connection would.
    issuer_id: Option<String>,
}

impl RelayClaim {
    pub fn decode(request: &Request) -> Result<Option<Self>, ApiError> {
        let get_text = |headers: &HeaderMap, name| {
            headers.get(name).map(|it| String::from_utf8_lossy(it.as_bytes()).into_owned())
        };
        let Some(text) = get_text(request.headers(), RELAYED_INSTANCE_HEADER) else {
            return Ok(None);
        };
        let instance_id = text.parse().map_err(|error| {
            ApiError::new(ErrorCode::InvalidRequest, format!("{RELAYED_INSTANCE_HEADER}: {error}"))
        })?;
        let issuer_id = get_text(request.headers(), RELAYED_ISSUER_HEADER)
            .filter(|_| request.uri().path() == INSTANCE_WATCH);
        Ok(Some(Self { instance_id, issuer_id }))
    }

    /// Returns the instance as the caller. After a refusal, the instance calls by itself.
    pub async fn verify(self, node: &Node, agent: &Caller) -> Result<Caller, ApiError> {
        let Self { instance_id, issuer_id } = self;
        let build_refusal = || {
            let message = format!("{agent} is not the agent of instance {instance_id}");
            ApiError::new(ErrorCode::Forbidden, message)
        };
        let (Identity::Agent { name }, Some(certificate)) = (agent.get_identity()?, &agent.0)
        else {
            return Err(build_refusal());
        };
        let consensus = node.get_consensus()?;
        agent.check_key(consensus).await?;
        let host = name.clone();
        let find_service = move |map: &RouteMap| map.get_hosted_service(&host, instance_id);
        let mut service_id = consensus.replica.read_records(find_service.clone()).await;
        if service_id.is_none() {
            // This node may not have applied the launch yet.
            service_id = consensus.read_records(find_service).await?;
        }
        let identity =
            Identity::Instance { service_id: service_id.ok_or_else(build_refusal)?, instance_id };
        let certificate = Arc::new(CertificateInfo { identity, ..(**certificate).clone() });
        if let Some(issuer_id) = issuer_id {
            let lifetime = Arc::downgrade(&certificate);
            node.instance_certificates.record_issuer(&certificate.identity, issuer_id, lifetime);
        }
        Ok(Caller(Some(certificate)))
    }
}
