//! The HTTP API: the table of endpoints, by the role that may call them.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::get,
};
use splice_api::{ApiError, ErrorCode, path};
use splice_identity::Role;
use utoipa::openapi::{HttpMethod, OpenApi};

use self::{
    access::Access,
    body::build_error_response,
    registry::{Endpoint, Registry},
};
use crate::node::Node;

mod access;
mod affinity;
mod bans;
mod body;
mod call;
mod cluster;
mod dashboard;
mod diagnostics;
mod evacuations;
mod flows;
mod issuance;
mod keys;
mod movable_ips;
mod moves;
mod node_tokens;
mod nodes;
mod peer;
mod redaction;
mod registry;
mod relay;
mod rollouts;
mod services;
mod templates;
mod watch;
mod zones;

pub(crate) use access::Caller;

const OPENAPI_PATH: &str = "/v1/openapi.json";

/// Returns the OpenAPI document of the control API.
pub fn build_openapi_document() -> OpenApi {
    register_endpoints().finish().1
}

pub(crate) fn build_router(node: Arc<Node>) -> Router {
    let (router, document) = register_endpoints().finish();
    let serve_document = async |State(node): State<Arc<Node>>,
                                Extension(caller): Extension<Caller>| {
        let check = async {
            caller.authorize(Access::AnyRole)?;
            caller.check_key_linearizably(node.get_consensus()?).await
        };
        check.await.map(|()| axum::Json(document)).map_err(build_error_response).into_response()
    };
    router
        .route(OPENAPI_PATH, get(serve_document))
        .merge(dashboard::build_router(node.clone()))
        .merge(peer::build_router())
        .fallback(reject_unknown_call)
        .method_not_allowed_fallback(async |request: Request| {
            (StatusCode::METHOD_NOT_ALLOWED, reject_unknown_call(request).await)
        })
        .with_state(node)
}

async fn reject_unknown_call(request: Request) -> Response {
    let message = format!("the API has no call {} {}", request.method(), request.uri().path());
    build_error_response(ApiError::new(ErrorCode::NotFound, message))
}

macro_rules! build_registry {
    ($($access:expr => { $($method:ident $path:ident $handler:path, $summary:literal;)* })*) => {{
        let mut registry = Registry::new();
        $(
            registry.access = $access;
            $(registry.add(Endpoint(HttpMethod::$method, path::$path, $summary), $handler);)*
        )*
        registry
    }};
}

fn register_endpoints() -> Registry {
    build_registry! {
        Access::Role(Role::Operator) => {
            Post SERVICES services::create_service, "Create a service";
            Post SERVICE_BATCHES services::apply_services, "Create or change many services";
            Patch SERVICE services::update_service, "Change a service's definition";
            Post SERVICE_LOGS diagnostics::read_logs, "Read the output of a service's instances";
            Put TEMPLATE templates::set_template, "Create or replace a template";
            Delete TEMPLATE templates::delete_template, "Delete a template without services";
            Post SERVICE_RESTART services::restart_service, "Fail over, or start an empty instance";
            Post SERVICE_JOIN_TOKENS issuance::create_join_token, "Create a join token";
            Delete SERVICE_JOIN_TOKENS issuance::revoke_join_tokens, "Revoke all join tokens";

            Post MOVES moves::request_move, "Queue a move or readdress";
            Post MOVE_CANCEL moves::cancel_move, "Cancel a move";
            Post MOVE_BATCHES moves::request_batch, "Queue many moves in one commit";
            Post RESHUFFLES moves::request_reshuffle, "Move each selected service once";
            Put RESHUFFLE_POLICY moves::set_policy, "Set or end the recurring reshuffle";
            Patch OUTBOUND cluster::update_outbound, "Change the destinations of outbound connections";
            Post ROLLOUTS rollouts::start_rollout, "Deploy pending revisions in stages";
            Post ROLLBACKS rollouts::start_rollback, "Undo a deployment";
            Get SERVICE_REVISIONS rollouts::list_revisions, "List a service's revisions";
            Post OPERATION_CANCEL moves::cancel_operation, "Cancel an operation";
            Post HOST_EVACUATE moves::evacuate_host, "Cordon a host and move its services";

            Delete HOST nodes::remove_host, "Remove a host whose instances have exited";
            Put HOST_CORDON nodes::cordon_host, "Place no new instances on a host";
            Delete HOST_CORDON nodes::uncordon_host, "Place instances on a host again";
            Post ZONE_POWER_OFF zones::confirm_power_off, "Confirm that a silent zone is off";
            Delete GATEWAY nodes::remove_gateway, "Remove a gateway that has exited";
            Put GATEWAY_DRAIN nodes::start_drain, "Stop a gateway from accepting clients";
            Put GATEWAY_PACED_DRAIN nodes::start_paced_drain, "Drain a gateway and close its connections";
            Post GATEWAY_EVACUATION evacuations::start_evacuation, "Pass a gateway's connections to another";
            Get GATEWAY_EVACUATION evacuations::get_evacuation, "Read a gateway's latest evacuation";
            Delete GATEWAY_EVACUATION evacuations::cancel_evacuation, "Cancel a gateway's evacuation, and announce its routes";
            Delete GATEWAY_DRAIN nodes::end_drain, "Let a gateway accept clients again";

            Post BANS bans::add_bans, "Refuse client prefixes, and reset their connections";
            Post BAN_REMOVALS bans::remove_bans, "End bans";

            Post KEYS keys::admit_key, "Admit a new key of a revoked name";
            Post REVOCATIONS keys::revoke_keys, "Revoke a key, or the keys of a subject";
            Post NODE_TOKENS node_tokens::create_token, "Create a token for new hosts or gateways";
            Get NODE_TOKENS node_tokens::list_tokens, "List the valid node tokens, without secrets";
            Delete NODE_TOKEN node_tokens::revoke_token, "Revoke a node token";
            Post MEMBERS cluster::add_member, "Add a control node";
            Delete MEMBER cluster::remove_member, "Remove a control node";
            Get BACKUP cluster::get_backup, "Get a snapshot of the map";
            Post RESTORE cluster::restore_backup, "Restore a backup";
        }
        Access::READ => {
            Get SERVICE_LOADS affinity::list_service_loads, "List every service's measured load";
            Get ENDPOINTS affinity::list_endpoints, "List every service's preferred gateways";
            Get MOVES moves::list_moves, "List unfinished and recent moves";
            Get MOVE moves::get_move, "Get a move, or wait until it is finished";
            Get RESHUFFLE_POLICY moves::get_policy, "Get the recurring reshuffle";
            Get OUTBOUND cluster::get_outbound, "Get the destinations of outbound connections";
            Post ROLLOUT_STATUS rollouts::get_status, "Get pending revisions and the latest rollout";
            Get OPERATIONS moves::list_operations, "List batches, reshuffles and evacuations";
            Get OPERATION moves::get_operation, "Get an operation, or wait until it is finished";
            Get HOSTS nodes::list_hosts, "List hosts";
            Get GATEWAYS nodes::list_gateways, "List gateways";
            Get ZONES zones::list_zones, "List failure domains";
            Get STATUS cluster::get_status, "Get the state of the cluster";
            Get AUDIT cluster::list_audit, "List recent changes and who made them";
            Get BANS bans::list_bans, "List the banned client prefixes";
            Get KEYS keys::list_keys, "List the keys of nodes and operators";
            Get MEMBERS cluster::list_members, "List control nodes";
            Post DASHBOARD_SESSIONS dashboard::create_session, "Create a link to the dashboard";
            Get TEMPLATES templates::list_templates, "List templates";
        }
        Access::OperatorOr(&[Role::Viewer, Role::Matchmaker]) => {
            Get SERVICES services::list_services, "List services";
            Get SERVICE services::get_service, "Get a service, or wait for its holder";
            Get SERVICE_ENDPOINTS affinity::get_endpoints, "Get a service's preferred gateways";
            Get SERVICE_GATEWAYS services::list_service_gateways, "List its group's gateways";
        }
        Access::OperatorOr(&[Role::Matchmaker]) => {
            Delete SERVICE services::delete_service, "Delete a service";
            Post TEMPLATE_SERVICES templates::create_from_template, "Create a template's service";
        }
        Access::Role(Role::Gateway) => {
            Post GATEWAY_REGISTER nodes::register_gateway, "Register a new incarnation";
            Get GATEWAY_WATCH watch::watch_gateway, "Watch the routes of the gateway's group";
            Get GATEWAY_MAP_VERSION watch::get_gateway_map_version, "Check that a watch is current";
            Get GATEWAY_TICKET_KEYS nodes::get_ticket_keys, "Get the group's session ticket keys";
            Post GATEWAY_TICKET_KEYS nodes::exchange_ticket_keys, "Exchange session ticket keys";
            Post GATEWAY_HEARTBEAT nodes::record_gateway_heartbeat, "Report progress and load";
            Post GATEWAY_LOAD affinity::record_gateway_load, "Report each service's traffic";
            Post GATEWAY_FLOWS flows::record_flows, "Record the changes of UDP flows";
            Post GATEWAY_MOVABLE_IPS movable_ips::reconcile_ips, "Reconcile the machine's movable addresses";
            Post GATEWAY_IP_CLAIMS movable_ips::claim_ips, "Become the owner of movable addresses";
            Post GATEWAY_EVENTS diagnostics::record_gateway_events, "Report stalls and resets";
            Post GATEWAY_STOP nodes::confirm_gateway_stop, "Confirm the exit of an incarnation";
            Post GATEWAY_INVENTORY nodes::record_gateway_inventory, "List routes after a restore";
        }
        Access::Role(Role::Agent) => {
            Post AGENT_REGISTER nodes::register_host, "Register the host";
            Post AGENT_INVENTORY nodes::record_agent_inventory, "List instances after a restore";
            Get AGENT_WATCH watch::watch_agent, "Watch the host's instances";
            Post AGENT_HEARTBEAT nodes::record_agent_heartbeat, "Report liveness and load";
            Post AGENT_LOAD affinity::record_agent_load, "Report each instance's CPU time";
            Post AGENT_LOG_QUERIES diagnostics::poll_log_queries, "Answer and await log queries";
            Post AGENT_REPORTS nodes::commit_agent_reports, "Report addresses and exits";
            Post AGENT_UNKNOWN_SERVICES nodes::find_unknown_services, "Find deleted services";
            Post AGENT_SHUTDOWN_STATUS nodes::get_shutdown_status, "Follow the host's shutdown";
            Post AGENT_LAUNCH issuance::launch_instance, "Get a committed launch's certificate";
        }
        Access::Role(Role::Instance) => {
            Get INSTANCE_WATCH watch::watch_instance, "Watch the instance's route";
            Post INSTANCE_HEARTBEAT nodes::record_instance_heartbeat, "Report liveness";
            Post INSTANCE_INVENTORY nodes::record_instance_inventory, "Give the route after a restore";
            Post INSTANCE_REPORTS nodes::commit_instance_reports, "Report handover steps";
        }
        Access::AnyRole => {
            Post CERTIFICATE_RENEWAL issuance::renew_certificate, "Renew the caller's certificate";
        }
        Access::Token => {
            Post JOIN issuance::join_service, "Start an instance with a join token";
            Post NODE_JOIN node_tokens::join_node, "Certify a new host or gateway with a node token";
        }
    }
}
