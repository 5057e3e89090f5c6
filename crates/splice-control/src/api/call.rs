//! What a handler gets: one authorized and decoded request.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    RequestPartsExt,
    extract::{self, RawPathParams, Request},
    http::header::{DATE, IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE, USER_AGENT},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splice_api::{
    ApiError, ErrorCode, MAX_WAIT_MS, Release, WaitQuery,
    path::{
        AGENT_HEARTBEAT, AGENT_INVENTORY, GATEWAY_HEARTBEAT, GATEWAY_INVENTORY, GATEWAY_WATCH,
        IDEMPOTENCY_KEY_HEADER,
    },
};
use splice_identity::Role;
use splice_map::{Command, RouteMap, Topic};
use tokio::time::{Instant, timeout_at};

use super::{
    access::{Access, Caller},
    body::{Json, MAX_BACKUP_BYTES, RequestBody, read_body},
};
use crate::{
    consensus::Consensus,
    leader_request::{Heartbeat, LeaderRequest},
    node::Node,
    replica::run_in_background,
};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 128;
/// The body limit for instances and matchmakers, which run users' code, and for callers without a certificate.
const MAX_UNTRUSTED_BODY_BYTES: usize = 64 << 10;

pub(super) type JsonResult<T> = Result<Json<T>, ApiError>;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct NoQuery {}

pub(super) struct Call<Query = NoQuery> {
    pub node: Arc<Node>,
    pub consensus: Arc<Consensus>,
    pub caller: Caller,
    /// The value of the path's `{parameter}`. Empty if it has none.
    pub parameter: String,
    pub query: Query,
    pub idempotency_key: Option<String>,
    /// The caller's time, from a valid `Date` header.
    pub date: Option<SystemTime>,
    /// The caller's release, from `User-Agent`. Release 0.4.0 sends none.
    pub release: Option<Release>,
}

impl<Query: DeserializeOwned> Call<Query> {
    /// Checks the caller's role before it reads the body.
    pub async fn decode<Body: RequestBody>(
        node: Arc<Node>,
        caller: Caller,
        access: Access,
        request: Request,
    ) -> Result<(Self, Body), ApiError> {
        caller.authorize(access)?;
        let build_error = |message: String| ApiError::new(ErrorCode::InvalidRequest, message);
        let (mut head, body) = request.into_parts();
        let parameters = head
            .extract::<RawPathParams>()
            .await
            .map_err(|error| build_error(error.body_text()))?;
        let parameter = parameters.iter().map(|(_, value)| value).collect();
        let query = extract::Query::try_from_uri(&head.uri)
            .map_err(|error| build_error(error.body_text()))?
            .0;
        let idempotency_key = match head.headers.get(IDEMPOTENCY_KEY_HEADER).map(|key| key.to_str())
        {
            None => None,
            Some(Ok(key)) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => {
                Some(key.to_owned())
            }
            Some(_) => {
                return Err(build_error(format!(
                    "{IDEMPOTENCY_KEY_HEADER} must be 1 to {MAX_IDEMPOTENCY_KEY_BYTES} ASCII characters"
                )));
            }
        };
        let mut conditions = [IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE].into_iter();
        if !head.method.is_safe()
            && let Some(name) = conditions.find(|name| head.headers.contains_key(name))
        {
            return Err(build_error(format!(
                "header {name} is not supported: use expected_version"
            )));
        }
        let max_bytes = match access {
            _ if matches!(head.uri.path(), AGENT_INVENTORY | GATEWAY_INVENTORY) => MAX_BACKUP_BYTES,
            _ if caller.get_matchmaker().is_some() => MAX_UNTRUSTED_BODY_BYTES,
            Access::Role(role) if role != Role::Instance => Body::MAX_BYTES,
            Access::OperatorOr(_) => Body::MAX_BYTES,
            _ => MAX_UNTRUSTED_BODY_BYTES,
        };
        let body = Body::decode(read_body(body, max_bytes).await?)?;
        let consensus = node.get_consensus()?.clone();
        let key_check = match head.uri.path() {
            // A follower that is slow to apply the log must not make a live node look silent.
            AGENT_HEARTBEAT | GATEWAY_HEARTBEAT if consensus.check_quorum().is_ok() => {
                caller.check_key(&consensus).await
            }
            _ => caller.check_key_linearizably(&consensus).await,
        };
        key_check.map_err(|error| match head.uri.path() {
            // This code makes a gateway of any release stop serving its routes.
            GATEWAY_WATCH if error.code == ErrorCode::Forbidden => {
                ApiError { code: ErrorCode::NotFound, ..error }
            }
            _ => error,
        })?;
        if caller.is_user() {
            consensus
                .replica
                .map
                .read()
                .await
                .check_revocations_known(caller.describe_key().as_ref())?;
        }
        let date =
            head.headers.get(DATE).and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
        let release = head
            .headers
            .get(USER_AGENT)
            .and_then(|it| it.to_str().ok()?.strip_prefix("splice/")?.to_owned().try_into().ok());
        // The agent's relay omits that header, and release 0.4.0 has no relay.
        let is_relayed = head.headers.contains_key(splice_api::path::RELAYED_INSTANCE_HEADER);
        let release = release.or(is_relayed.then_some(Release::FIRST_WITH_UDP));
        Ok((
            Self { node, consensus, caller, parameter, query, idempotency_key, date, release },
            body,
        ))
    }
}

impl<Query> Call<Query> {
    /// Returns the service that the path names, if the caller may see it.
    pub fn get_service(&self, map: &RouteMap) -> Result<splice_api::Service, ApiError> {
        self.check_service_access(map)?;
        map.get_service(&self.parameter)
    }

    pub fn check_service_access(&self, map: &RouteMap) -> Result<(), ApiError> {
        self.caller
            .get_matchmaker()
            .map_or(Ok(()), |name| map.check_matchmaker(name, &self.parameter))
    }

    pub fn parse_id(&self) -> Result<u64, ApiError> {
        self.parameter.parse().map_err(|_| {
            ApiError::new(
                ErrorCode::InvalidRequest,
                format!("id {:?} is not an unsigned integer", self.parameter),
            )
        })
    }

    /// Commits `command` at most once. A call without a key gets one, because this node repeats
    /// the write when the leader changes.
    pub async fn write<T: Serialize>(&self, command: Command) -> JsonResult<T> {
        let key =
            self.idempotency_key.clone().unwrap_or_else(|| hex::encode(rand::random::<[u8; 16]>()));
        self.propose_command(command, Some(key)).await
    }

    pub async fn propose_command<T: Serialize>(
        &self,
        command: Command,
        idempotency_key: Option<String>,
    ) -> JsonResult<T> {
        let actor = self.caller.to_string();
        let started_at = Instant::now();
        let request = LeaderRequest::Propose { actor, idempotency_key, command: command.into() };
        let result = self.call_leader(request).await;
        self.node.metrics.write_seconds.observe(started_at.elapsed().as_secs_f64());
        result
    }

    pub async fn call_leader<T: Serialize>(&self, request: LeaderRequest) -> JsonResult<T> {
        self.consensus.call_leader(request).await.map(Json::from_text)
    }

    pub async fn forward_heartbeat(&self, heartbeat: Heartbeat) -> JsonResult<()> {
        Ok(Json::new(&self.consensus.heartbeats.submit_item(heartbeat).await?))
    }

    /// Reads linearizably what may be as large as the map.
    pub async fn read_list<T: Serialize + Send + 'static>(
        self,
        read: fn(&RouteMap, &Query) -> Vec<T>,
    ) -> JsonResult<Vec<T>>
    where
        Query: Send + 'static,
    {
        self.consensus.wait_for_barrier().await?;
        let list =
            self.consensus.replica.read_in_background(move |map| read(map, &self.query)).await;
        Ok(run_in_background(move || Json::new(&list)).await)
    }
}

impl Call<WaitQuery> {
    /// Reads linearizably, then again after each change of the value's topic, until `wait_ms`
    /// elapses or `get_pending_topic` returns `None`.
    pub async fn poll_value<T: Serialize>(
        &self,
        read: impl Fn(&RouteMap) -> Result<T, ApiError>,
        get_pending_topic: impl Fn(&T) -> Option<Topic>,
    ) -> JsonResult<T> {
        let deadline = Instant::now() + Duration::from_millis(self.query.wait_ms.min(MAX_WAIT_MS));
        self.consensus.wait_for_barrier().await?;
        let replica = &self.consensus.replica;
        loop {
            let map = replica.map.read().await;
            let value = read(&map)?;
            let Some(topic) = get_pending_topic(&value).filter(|_| Instant::now() < deadline)
            else {
                return Ok(Json::new(&value));
            };
            let mut subscription = replica.subscribe(topic);
            drop(map);
            tokio::select! {
                _ = timeout_at(deadline, subscription.wait_for_change()) => {}
                error = self.consensus.wait_for_quorum_loss() => return Err(error),
            }
        }
    }
}
