//! Paths and headers of the API. A call needs the operator role unless another is named.
//! The OpenAPI document lists those that viewers and matchmakers may make too.
//!
//! A failed call answers [`ApiError`](crate::ApiError). "Waits" marks a long poll: it takes
//! [`WaitQuery`](crate::WaitQuery) and answers with the current state when `wait_ms` elapses.

use std::fmt::Display;

/// A write that repeats a recent key gets the first write's result and has no further effect.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// With `ErrorCode::NoVacancy`: the addresses of the control nodes, separated by commas.
pub const MEMBERS_HEADER: &str = "splice-control-members";
/// From an agent: the id of the instance on its host for which it makes an instance's call.
pub const RELAYED_INSTANCE_HEADER: &str = "splice-instance";
/// With [`RELAYED_INSTANCE_HEADER`]: the id of the issuer of that instance's certificate.
pub const RELAYED_ISSUER_HEADER: &str = "splice-instance-issuer";

/// GET: `Status`.
pub const STATUS: &str = "/v1/status";
/// GET with `AuditQuery`: `Vec<AuditEntry>`, oldest first.
pub const AUDIT: &str = "/v1/audit";
/// `GET` the keys that nodes and operators have used.
pub const KEYS: &str = "/v1/keys";
/// `POST` a `RevocationRequest`, with `ForceQuery`.
pub const REVOCATIONS: &str = "/v1/revocations";
/// GET: `Vec<NodeToken>`. POST `NodeTokenRequest`: `CreatedNodeToken`.
pub const NODE_TOKENS: &str = "/v1/node-tokens";
/// DELETE: `Committed`.
pub const NODE_TOKEN: &str = "/v1/node-tokens/{token_id}";
/// POST: `DashboardSession`.
pub const DASHBOARD_SESSIONS: &str = "/v1/dashboard-sessions";

/// GET: `Vec<Service>`. POST `ServiceSpec`: `CreatedService`.
pub const SERVICES: &str = "/v1/services";
/// POST `ApplyRequest`: `ApplyResult`.
pub const SERVICE_BATCHES: &str = "/v1/service-batches";
/// GET (waits for a holder): `Service`. PATCH `ServiceUpdate`: `Service`.
/// DELETE with `VersionQuery`: `Committed`.
pub const SERVICE: &str = "/v1/services/{name}";
/// GET: `Endpoints`.
pub const SERVICE_ENDPOINTS: &str = "/v1/services/{name}/endpoints";
/// GET: `Vec<Endpoints>`, ordered by service name.
pub const ENDPOINTS: &str = "/v1/endpoints";
/// GET: `Vec<ServiceLoad>`, ordered by service name.
pub const SERVICE_LOADS: &str = "/v1/service-loads";
/// GET: `Vec<Gateway>` of the service's group, with only what tells whether they serve it.
pub const SERVICE_GATEWAYS: &str = "/v1/services/{name}/gateways";
/// GET: `Vec<ServiceRevision>`, oldest first.
pub const SERVICE_REVISIONS: &str = "/v1/services/{name}/revisions";
/// POST `LogRequest`: `LogPage`. It changes nothing.
pub const SERVICE_LOGS: &str = "/v1/services/{name}/logs";
/// POST: `Service`. Fences the current generation and starts the next. Connections are reset.
pub const SERVICE_RESTART: &str = "/v1/services/{name}/restart";
/// POST `JoinTokenRequest`: `JoinToken`. DELETE revokes all of the service's tokens: `Committed`.
pub const SERVICE_JOIN_TOKENS: &str = "/v1/services/{name}/join-tokens";

/// GET: `Vec<Ban>`. POST `AddBansRequest`: `Committed`.
pub const BANS: &str = "/v1/bans";
/// POST `RemoveBansRequest`: `Committed`.
pub const BAN_REMOVALS: &str = "/v1/ban-removals";
/// GET: each `ServiceTemplate` by name.
pub const TEMPLATES: &str = "/v1/templates";
/// PUT `ServiceTemplate`: `Committed`. DELETE: `Committed`.
pub const TEMPLATE: &str = "/v1/templates/{name}";
/// POST `TemplateServiceRequest`: `CreatedService`.
pub const TEMPLATE_SERVICES: &str = "/v1/templates/{name}/services";

/// GET with `MoveQuery`: `Vec<Move>`. POST `MoveRequest`: `Move`, as queued.
pub const MOVES: &str = "/v1/moves";
/// GET (waits for `MovePhase::Finished`): `Move`.
pub const MOVE: &str = "/v1/moves/{id}";
/// POST: `Move`.
pub const MOVE_CANCEL: &str = "/v1/moves/{id}/cancel";
/// POST `MoveBatchRequest`: `OperationPlan`.
pub const MOVE_BATCHES: &str = "/v1/move-batches";
/// POST `ReshuffleRequest`: `OperationPlan`.
pub const RESHUFFLES: &str = "/v1/reshuffles";
/// GET: `PolicyStatus`. PUT `PolicyUpdate`: `PolicyStatus`.
pub const RESHUFFLE_POLICY: &str = "/v1/reshuffle-policy";
/// GET: `ClusterOutbound`. PATCH `OutboundUpdate`: `Committed`.
pub const OUTBOUND: &str = "/v1/outbound";
/// POST `RolloutRequest`: `OperationPlan`.
pub const ROLLOUTS: &str = "/v1/rollouts";
/// POST `Selection`: `RolloutStatus`. It changes nothing.
pub const ROLLOUT_STATUS: &str = "/v1/rollout-status";
/// POST `RollbackRequest`: `OperationPlan`.
pub const ROLLBACKS: &str = "/v1/rollbacks";
/// GET: `Vec<Operation>`.
pub const OPERATIONS: &str = "/v1/operations";
/// GET (waits until it is finished): `Operation`.
pub const OPERATION: &str = "/v1/operations/{id}";
/// POST: `Operation`.
pub const OPERATION_CANCEL: &str = "/v1/operations/{id}/cancel";

/// GET: `Vec<Host>`.
pub const HOSTS: &str = "/v1/hosts";
/// DELETE with `ForceQuery`: `Committed`. The operator asserts that its instances have exited.
pub const HOST: &str = "/v1/hosts/{name}";
/// PUT cordons and DELETE uncordons: `Committed`.
pub const HOST_CORDON: &str = "/v1/hosts/{name}/cordon";
/// POST `EvacuateRequest`: `OperationPlan`. Cordons the host too.
pub const HOST_EVACUATE: &str = "/v1/hosts/{name}/evacuate";

/// GET: `Vec<Zone>`.
pub const ZONES: &str = "/v1/zones";
/// POST: `Committed`. The operator asserts that every host and gateway of the silent zone is off.
pub const ZONE_POWER_OFF: &str = "/v1/zones/{name}/power-off";

/// GET: `Vec<Gateway>`.
pub const GATEWAYS: &str = "/v1/gateways";
/// DELETE with `ForceQuery`: `Committed`. The operator asserts that its process has exited.
pub const GATEWAY: &str = "/v1/gateways/{name}";
/// PUT starts and DELETE ends a drain: `Committed`.
pub const GATEWAY_DRAIN: &str = "/v1/gateways/{name}/drain";
/// PUT `PacedDrain`: `Committed`. Either request on [`GATEWAY_DRAIN`] stops the closes.
pub const GATEWAY_PACED_DRAIN: &str = "/v1/gateways/{name}/paced-drain";
/// POST `GatewayEvacuationRequest`, or GET: `GatewayEvacuation`.
pub const GATEWAY_EVACUATION: &str = "/v1/gateways/{name}/evacuation";

/// GET: `Vec<Member>`. POST `AddMemberRequest`: `Vec<Member>`.
pub const MEMBERS: &str = "/v1/members";
/// DELETE: `Vec<Member>`.
pub const MEMBER: &str = "/v1/members/{name}";
/// GET: a map snapshot as `application/octet-stream`.
pub const BACKUP: &str = "/v1/backup";
/// POST a backup as `application/octet-stream`, with `RestoreQuery`: `RestoreResult`.
pub const RESTORE: &str = "/v1/restore";

/// Gateway role. POST `GatewayRegistration`: `Committed`, whose version is the incarnation.
pub const GATEWAY_REGISTER: &str = "/v1/gateway/register";
/// Gateway role. GET with `WatchQuery`: lines of `WatchEvent<GatewayView>`.
pub const GATEWAY_WATCH: &str = "/v1/gateway/watch";
/// Gateway role. POST `GatewayHeartbeat`: `null`.
pub const GATEWAY_HEARTBEAT: &str = "/v1/gateway/heartbeat";
/// `GET` the `TicketKeys` of the gateway's group, or `POST` its `AgedTicketKey`s to get them.
pub const GATEWAY_TICKET_KEYS: &str = "/v1/gateway/ticket-keys";
/// `GET` with a `WatchQuery` the `Committed` version that the gateway's watch must reach to be current.
pub const GATEWAY_MAP_VERSION: &str = "/v1/gateway/map-version";
/// Gateway role. POST `GatewayLoadReport`: `null`.
pub const GATEWAY_LOAD: &str = "/v1/gateway/load";
/// Gateway role. POST `AccountedFlowReport`: `Committed`.
pub const GATEWAY_FLOWS: &str = "/v1/gateway/flows";
/// POST `MovableIpReport`: `MovableIpOrders`.
pub const GATEWAY_MOVABLE_IPS: &str = "/v1/gateway/movable-ips";
/// POST `MovableIpClaim`: `Committed`.
pub const GATEWAY_IP_CLAIMS: &str = "/v1/gateway/ip-claims";
/// Gateway role. POST `GatewayEventReport`: the next sequence number.
pub const GATEWAY_EVENTS: &str = "/v1/gateway/events";
/// Gateway role. POST `GatewayStop`: `Committed`.
pub const GATEWAY_STOP: &str = "/v1/gateway/stop";
/// Gateway role. POST `GatewayInventory`: `null`.
pub const GATEWAY_INVENTORY: &str = "/v1/gateway/inventory";

/// Agent role. POST `HostRegistration`: `Committed`.
pub const AGENT_REGISTER: &str = "/v1/agent/register";
/// Agent role. GET with `WatchQuery`: lines of `WatchEvent<AgentView>`.
pub const AGENT_WATCH: &str = "/v1/agent/watch";
/// Agent role. POST `AgentHeartbeat`: `null`.
pub const AGENT_HEARTBEAT: &str = "/v1/agent/heartbeat";
/// Agent role. POST `AgentLoadReport`: `null`.
pub const AGENT_LOAD: &str = "/v1/agent/load";
/// Agent role. POST `LogAnswer` (waits for a query): `Option<LogQuery>`.
pub const AGENT_LOG_QUERIES: &str = "/v1/agent/log-queries";
/// Agent role. POST `Vec<AgentReport>`: `Committed`.
pub const AGENT_REPORTS: &str = "/v1/agent/reports";
/// Agent role. POST `LaunchRequest`: `LaunchResponse`.
pub const AGENT_LAUNCH: &str = "/v1/agent/launch";
/// Agent role. POST `AgentInventory`: `null`.
pub const AGENT_INVENTORY: &str = "/v1/agent/inventory";
/// `POST` a list of service ids: returns those that the map does not list.
pub const AGENT_UNKNOWN_SERVICES: &str = "/v1/agent/unknown-services";
/// Agent role. POST `Vec<ShutdownQuery>`: `ShutdownStatus`.
pub const AGENT_SHUTDOWN_STATUS: &str = "/v1/agent/shutdown-status";

/// Instance role. GET with `WatchQuery`: lines of `WatchEvent<InstanceView>`.
pub const INSTANCE_WATCH: &str = "/v1/instance/watch";
/// Instance role. POST `InstanceHeartbeat`: `null`.
pub const INSTANCE_HEARTBEAT: &str = "/v1/instance/heartbeat";
/// Instance role. POST `InstanceInventory`: `null`.
pub const INSTANCE_INVENTORY: &str = "/v1/instance/inventory";
/// Instance role. POST `Vec<InstanceReport>`: `Committed`.
pub const INSTANCE_REPORTS: &str = "/v1/instance/reports";

/// No client certificate. POST `JoinRequest`: `LaunchResponse`, or `ErrorCode::NoVacancy`.
pub const JOIN: &str = "/v1/join";
/// No client certificate. POST `NodeJoinRequest`: `NodeJoinResponse`.
pub const NODE_JOIN: &str = "/v1/node-join";
/// Any role. POST `RenewalRequest`: `RenewalResponse`, for the caller's own identity.
pub const CERTIFICATE_RENEWAL: &str = "/v1/certificate-renewal";

/// Returns `template` with its `{parameter}`, if it has one, replaced by `value`.
pub fn fill_parameter(template: &str, value: impl Display) -> String {
    match (template.split_once('{'), template.split_once('}')) {
        (Some((prefix, _)), Some((_, suffix))) => format!("{prefix}{value}{suffix}"),
        _ => template.to_owned(),
    }
}
