//! The read-only dashboard. It needs an operator's certificate, or a session that an operator made.

use std::{sync::Arc, time::Duration};

use aws_lc_rs::hmac;
use axum::{
    Extension, Router,
    extract::{Request, State},
    http::header::{
        CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, COOKIE, SET_COOKIE,
        X_CONTENT_TYPE_OPTIONS,
    },
    middleware::{self, Next},
    response::{Html, IntoResponse, Redirect, Response},
    routing::get,
};
use serde::Serialize;
use serde_json::Value;
use splice_api::{
    ApiError, AuditEntry, AuditQuery, DashboardSession, Move, MoveQuery, Service, Status,
    strip_process_output,
};
use splice_identity::Role;

use super::{
    access::{Access, Caller},
    body::{Json, NoBody, build_error_response},
    call::{Call, JsonResult},
};
use crate::{clock::get_unix_time_ms, leader::LeaderRequest, node::Node};

const PAGE_PATH: &str = "/dashboard";
const COOKIE_PREFIX: &str = "__Host-splice-session=";
const SESSION_LIFETIME: Duration = Duration::from_hours(12);
const MAX_SERVICES: usize = 200;
const MAX_FINISHED_MOVES: usize = 1000;
const MAX_AUDIT_ENTRIES: usize = 50;
const SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Serialize)]
struct Overview {
    status: Status,
    services: Vec<Service>,
    finished_moves: Vec<Move>,
    audit: Vec<AuditEntry>,
}

pub(super) async fn create_session(call: Call, _: NoBody) -> JsonResult<DashboardSession> {
    let expires_at_ms = get_unix_time_ms() + SESSION_LIFETIME.as_millis() as u64;
    let token = sign_token(&derive_session_key(&call.node)?, expires_at_ms);
    let url =
        format!("https://{}{PAGE_PATH}?token={token}", call.node.config.get_advertised_address());
    Ok(Json::new(&DashboardSession { url, expires_at_ms }))
}

pub(super) fn build_router(node: Arc<Node>) -> Router<Arc<Node>> {
    Router::new()
        .route(PAGE_PATH, get(Html(include_str!("index.html"))))
        .route(
            "/dashboard/script.js",
            get(([(CONTENT_TYPE, "text/javascript")], include_str!("script.js"))),
        )
        .route(
            "/dashboard/style.css",
            get(([(CONTENT_TYPE, "text/css")], include_str!("style.css"))),
        )
        .route("/dashboard/overview", get(get_overview))
        .route_layer(middleware::from_fn_with_state(node, authenticate_request))
}

/// Moves a token from the URL into a cookie, and refuses a request with no credential.
async fn authenticate_request(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let key = derive_session_key(&node);
    let is_valid = |token: &str| key.as_ref().is_ok_and(|key| is_token_valid(key, token));
    if let Some(token) = request.uri().query().and_then(|query| query.strip_prefix("token="))
        && is_valid(token)
    {
        let cookie = format!("{COOKIE_PREFIX}{token}; Path=/; Secure; HttpOnly; SameSite=Lax");
        return ([(SET_COOKIE, cookie)], Redirect::to(PAGE_PATH)).into_response();
    }
    let has_session = (request.headers().get_all(COOKIE).iter())
        .flat_map(|header| header.to_str().unwrap_or_default().split("; "))
        .any(|cookie| cookie.strip_prefix(COOKIE_PREFIX).is_some_and(is_valid));
    let check_certificate = async {
        caller.authorize(Access::Role(Role::Operator))?;
        caller.check_key(node.get_consensus()?).await
    };
    if !has_session && let Err(error) = check_certificate.await {
        return build_error_response(ApiError::new(
            error.code,
            "open the link that `splice dashboard` prints",
        ));
    }
    let headers = [
        (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, next.run(request).await).into_response()
}

/// The whole query string is a filter on service names, which need no percent-decoding.
async fn get_overview(State(node): State<Arc<Node>>, request: Request) -> Response {
    let name_filter = request.uri().query().unwrap_or_default().to_owned();
    let overview = read_overview(&node, name_filter).await;
    let document = overview.map(|overview| remove_secrets(serde_json::json!(overview)));
    document.map(axum::Json).map_err(build_error_response).into_response()
}

/// Removes what a viewer must not see: the output of processes, and the arguments of commands.
fn remove_secrets(value: Value) -> Value {
    match value {
        Value::String(text) => strip_process_output(&text).into(),
        Value::Array(items) => items.into_iter().map(remove_secrets).collect(),
        Value::Object(mut fields) => {
            if let Some(Value::Array(command)) = fields.get_mut("command") {
                command.truncate(1);
            }
            fields.into_iter().map(|(key, value)| (key, remove_secrets(value))).collect()
        }
        value => value,
    }
}

async fn read_overview(node: &Node, name_filter: String) -> Result<Overview, ApiError> {
    let consensus = node.get_consensus()?;
    let status =
        Json::from_text(consensus.call_leader(LeaderRequest::GetStatus).await?).decode()?;
    consensus.wait_for_barrier().await?;
    let moves = MoveQuery {
        is_finished: Some(true),
        limit: Some(MAX_FINISHED_MOVES),
        ..MoveQuery::default()
    };
    let overview = consensus.replica.read_in_background(move |map| Overview {
        status,
        services: (map.list_services().into_iter())
            .filter(|service| service.name.contains(&name_filter))
            .take(MAX_SERVICES)
            .collect(),
        finished_moves: map.list_moves(&moves),
        audit: map.list_audit(&AuditQuery { since: None, limit: Some(MAX_AUDIT_ENTRIES) }),
    });
    Ok(overview.await)
}

/// Revoking an operator's key changes this key, which ends the sessions that the operator made.
fn derive_session_key(node: &Node) -> Result<hmac::Key, ApiError> {
    let keys = node.get_consensus()?.replica.get_keys().list_keys().into_iter();
    let count = keys.filter(|key| key.is_revoked && key.subject.starts_with("operator/")).count();
    let secret = hmac::sign(&node.certificates.get_session_key(), &count.to_le_bytes());
    Ok(hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref()))
}

fn sign_token(key: &hmac::Key, expires_at_ms: u64) -> String {
    let expiry = expires_at_ms.to_be_bytes();
    hex::encode([&expiry, hmac::sign(key, &expiry).as_ref()].concat())
}

fn is_token_valid(key: &hmac::Key, token: &str) -> bool {
    hex::decode(token).unwrap_or_default().split_first_chunk().is_some_and(|(expiry, tag)| {
        hmac::verify(key, expiry, tag).is_ok() && u64::from_be_bytes(*expiry) > get_unix_time_ms()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(secret: &str) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
    }

    #[test]
    fn token_needs_the_right_key_and_a_future_expiry() {
        let key = create_key("own");
        assert!(is_token_valid(&key, &sign_token(&key, u64::MAX)));
        assert!(!is_token_valid(&key, &sign_token(&key, get_unix_time_ms() - 1)));
        assert!(!is_token_valid(&key, &sign_token(&create_key("other"), u64::MAX)));
    }

    proptest::proptest! {
        #[test]
        fn arbitrary_token_is_refused(token in "[0-9a-f]{0,90}|.*") {
            assert!(!is_token_valid(&create_key("own"), &token));
        }
    }
}
