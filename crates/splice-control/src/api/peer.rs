//! The calls that only control nodes make.

use std::sync::Arc;

use axum::{
    Extension, Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{MethodRouter, post},
};
use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};
use serde::{Serialize, de::DeserializeOwned};
use splice_api::{ApiError, ErrorCode};
use splice_identity::Role;
use tokio_util::task::AbortOnDropHandle;

use super::{
    access::{Access, Caller},
    body::{MAX_BACKUP_BYTES, build_error_response, read_body},
};
use crate::{
    consensus::Consensus,
    error::build_internal_error,
    leader_request::LeaderRequest,
    node::Node,
    probe::NodeReport,
    raft::{MemberId, Snapshot, SnapshotMeta, Types, network::AppendResponse, transport},
    record::{decode_record, encode_record},
    storage::install_snapshot,
};

pub(super) fn build_router() -> Router<Arc<Node>> {
    let append = serve_member(async |consensus, request: AppendEntriesRequest<Types>| {
        consensus.check_single_history(Some(request.vote), None)?;
        consensus
            .raft
            .append_entries(request)
            .await
            .map(AppendResponse::from)
            .map_err(build_internal_error)
    });
    let transfer = serve_member(async |consensus, request| {
        consensus.raft.handle_transfer_leader(request).await.map_err(build_internal_error)
    });
    let snapshot =
        serve_member(async |consensus, (vote, last_log_id, last_membership, snapshot)| {
            let snapshot =
                Snapshot { meta: SnapshotMeta { last_log_id, last_membership }, snapshot };
            install_snapshot(&consensus.raft, &consensus.log, vote, snapshot)
                .await
                .map_err(build_internal_error)
        });
    Router::new()
        .route(transport::PROBE_PATH, serve_record(handle_probe))
        .route(transport::LEADER_PATH, serve_record(handle_leader_request))
        .route(transport::APPEND_PATH, append)
        .route(transport::TRANSFER_PATH, transfer)
        .route(transport::SNAPSHOT_PATH, snapshot)
        .route(transport::VOTE_PATH, serve_member(handle_vote::<false>))
        .route(transport::PRE_VOTE_PATH, serve_member(handle_vote::<true>))
}

/// Reports only durable entries. A floor at an entry that a crash then loses would block elections.
async fn handle_probe(node: Arc<Node>, (): ()) -> Result<NodeReport, ApiError> {
    let report = node.get_report();
    if let Ok(consensus) = node.get_consensus() {
        consensus.log.flush().await.map_err(build_internal_error)?;
    }
    Ok(report)
}

/// Takes forwarded API work off the Raft runtime.
async fn handle_leader_request(
    node: Arc<Node>,
    request: LeaderRequest,
) -> Result<Result<Bytes, ApiError>, ApiError> {
    let consensus = node.get_consensus()?.clone();
    let is_read_index = matches!(request, LeaderRequest::GetReadIndex);
    let handling = async move { consensus.handle_leader_request(request).await };
    if is_read_index {
        return Ok(handling.await);
    }
    AbortOnDropHandle::new(node.api_runtime.spawn(handling)).await.map_err(build_internal_error)
}

async fn handle_vote<const IS_PRE_VOTE: bool>(
    consensus: Arc<Consensus>,
    request: VoteRequest<Types>,
) -> Result<VoteResponse<Types>, ApiError> {
    if request.last_log_id < consensus.election_floor {
        let message = format!("last_log_id {:?} is below the election floor", request.last_log_id);
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    consensus.check_single_history(None, request.last_log_id)?;
    let raft = &consensus.raft;
    let result = if IS_PRE_VOTE { raft.pre_vote(request).await } else { raft.vote(request).await };
    result.map_err(build_internal_error)
}

/// Serves a request that is addressed to one member id.
fn serve_member<Request, Response, Output>(
    handler: impl Fn(Arc<Consensus>, Request) -> Output + Copy + Send + Sync + 'static,
) -> MethodRouter<Arc<Node>>
where
    Request: DeserializeOwned + Send + 'static,
    Response: Serialize,
    Output: Future<Output = Result<Response, ApiError>> + Send,
{
    serve_record(move |node, (member_id, request): (MemberId, Request)| async move {
        let consensus = node.get_consensus()?;
        if member_id != *consensus.raft.node_id() {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                format!("this node is not member {member_id}"),
            ));
        }
        handler(consensus.clone(), request).await
    })
}

fn serve_record<Request, Response, Output>(
    handler: impl Fn(Arc<Node>, Request) -> Output + Copy + Send + Sync + 'static,
) -> MethodRouter<Arc<Node>>
where
    Request: DeserializeOwned + Send + 'static,
    Response: Serialize,
    Output: Future<Output = Result<Response, ApiError>> + Send,
{
    post(
        move |State::<Arc<Node>>(node), Extension(caller): Extension<Caller>, body: Body| async move {
            let failure_domain = node.connector.failure_domain.clone().unwrap_or_default();
            let result = async {
                caller.authorize(Access::Role(Role::Control))?;
                if let (Ok(consensus), Some(certificate)) = (node.get_consensus(), &caller.0) {
                    consensus.check_peer_key(certificate)?;
                }
                let request = decode_record(&read_body(body, 2 * MAX_BACKUP_BYTES).await?)
                    .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error.to_string()))?;
                Ok(encode_record(&handler(node, request).await?))
            };
            let response =
                result.await.map_or_else(build_error_response, IntoResponse::into_response);
            let release = [(transport::RELEASE_HEADER, env!("CARGO_PKG_VERSION"))];
            (release, [(transport::FAILURE_DOMAIN_HEADER, failure_domain)], response)
        },
    )
}
