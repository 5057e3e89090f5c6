//! Sends Raft's requests. Each names its target's member id, so that a node never answers for an
//! earlier member at the same address.

use std::time::Duration;

use bytes::Bytes;
use openraft::{
    RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    LogId, MemberId, Peer, Snapshot, Types, Vote,
    transport::{self, Connector, PeerClient},
};

/// Allows for a slow disk. The transport's pings detect a dead peer sooner.
const RPC_TIMEOUT: Duration = Duration::from_secs(30);

type RpcResult<T> = Result<T, RPCError<Types>>;

/// The wire form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendResponse {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendResponse {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

pub(crate) struct MemberClient {
    member_id: MemberId,
    client: PeerClient,
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = MemberClient;

    async fn new_client(&mut self, member_id: MemberId, peer: &Peer) -> MemberClient {
        MemberClient { member_id, client: self.create_client(peer.address) }
    }
}

impl MemberClient {
    async fn call<Response: DeserializeOwned>(
        &self,
        path: &str,
        request: impl Serialize,
        timeout: Duration,
    ) -> Result<Response, Unreachable<Types>> {
        let result = self.client.call(path, &(self.member_id, request), timeout).await;
        result.map_err(|error| Unreachable::new(&error))
    }
}

impl RaftNetworkV2<Types> for MemberClient {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        let response = self.call(transport::APPEND_PATH, request, RPC_TIMEOUT).await?;
        Ok(match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        Ok(self.call(transport::VOTE_PATH, request, RPC_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        Ok(self.call(transport::PRE_VOTE_PATH, request, RPC_TIMEOUT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        Ok(self.call(transport::TRANSFER_PATH, request, RPC_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = (vote, meta.last_log_id, meta.last_membership, snapshot);
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = self.call(transport::SNAPSHOT_PATH, request, option.hard_ttl()) => Ok(result?),
        }
    }
}
