//! The read-only dashboard. It needs an operator's or viewer's certificate, or a session of one.

mod overview;
mod token;

use std::{sync::Arc, time::Duration};

use aws_lc_rs::hmac;
use axum::{
    Extension, Router,
    extract::{Request, State},
    http::header::{
        ACCESS_CONTROL_ALLOW_ORIGIN, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, COOKIE,
        SET_COOKIE, X_CONTENT_TYPE_OPTIONS,
    },
    middleware::{self, Next},
    response::{Html, IntoResponse, Redirect, Response},
    routing::get,
};
use splice_api::{ApiError, DashboardSession};

use super::{
    access::{Access, Caller},
    body::{Json, NoBody, build_error_response},
    call::{Call, JsonResult},
};
use crate::{clock::get_unix_time_ms, node::Node};

const PAGE_PATH: &str = "/dashboard";
const OVERVIEW_PATH: &str = "/dashboard/overview";
const COOKIE_PREFIX: &str = "__Host-splice-session=";
const SESSION_LIFETIME: Duration = Duration::from_hours(12);
/// Tells the page its session, which it needs to read from another control node.
const SESSION_HEADER: &str = "splice-session";
const SECURITY_POLICY: &str =
    "default-src 'self'; connect-src 'self' https:; img-src data:; frame-ancestors 'none'";

pub(super) async fn create_session(call: Call, _: NoBody) -> JsonResult<DashboardSession> {
    let expires_at_ms = get_unix_time_ms() + SESSION_LIFETIME.as_millis() as u64;
    let token = token::sign_token(&derive_session_key(&call.node)?, expires_at_ms);
    let url =
        format!("https://{}{PAGE_PATH}?token={token}", call.node.config.get_advertised_address());
    Ok(Json::new(&DashboardSession { url, expires_at_ms }))
}

pub(super) fn build_router(node: Arc<Node>) -> Router<Arc<Node>> {
    let serve_script = |text: &'static str| get(([(CONTENT_TYPE, "text/javascript")], text));
    Router::new()
        .route(PAGE_PATH, get(Html(include_str!("index.html"))))
        .route("/dashboard/script.js", serve_script(include_str!("script.js")))
        .route("/dashboard/elements.js", serve_script(include_str!("elements.js")))
        .route("/dashboard/charts.js", serve_script(include_str!("charts.js")))
        .route("/dashboard/sections.js", serve_script(include_str!("sections.js")))
        .route(
            "/dashboard/style.css",
            get(([(CONTENT_TYPE, "text/css")], include_str!("style.css"))),
        )
        .route(OVERVIEW_PATH, get(overview::get_overview))
        .route_layer(middleware::from_fn_with_state(node, authenticate_request))
}

/// Moves a token from the URL into a cookie, and refuses a request with no credential.
async fn authenticate_request(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    // Only the overview has data of the cluster, and this node may have missed a revocation.
    if request.uri().path() == OVERVIEW_PATH
        && let Ok(consensus) = node.get_consensus()
        && let Err(error) = consensus.wait_for_barrier().await
    {
        return build_error_response(error);
    }
    let (key, now_ms) = (derive_session_key(&node), get_unix_time_ms());
    let is_valid =
        |token: &str| key.as_ref().is_ok_and(|key| token::is_token_valid(key, token, now_ms));
    if let Some(token) = request.uri().query().and_then(|query| query.strip_prefix("token="))
        && is_valid(token)
    {
        let cookie = format!("{COOKIE_PREFIX}{token}; Path=/; Secure; HttpOnly; SameSite=Lax");
        return ([(SET_COOKIE, cookie)], Redirect::to(PAGE_PATH)).into_response();
    }
    let cookie_token = (request.headers().get_all(COOKIE).iter())
        .flat_map(|header| header.to_str().unwrap_or_default().split("; "))
        .filter_map(|cookie| cookie.strip_prefix(COOKIE_PREFIX))
        .find(|token| is_valid(token))
        .map(str::to_owned);
    // A page that another control node served has no cookie for this one.
    let has_query_token = (request.uri().query().unwrap_or_default().split('&'))
        .any(|pair| pair.strip_prefix("session=").is_some_and(is_valid));
    let has_session = cookie_token.is_some() || has_query_token;
    let check_certificate = async {
        caller.authorize(Access::READ)?;
        caller.check_key(node.get_consensus()?).await
    };
    if !has_session && let Err(error) = check_certificate.await {
        return build_error_response(ApiError::new(
            error.code,
            "open the link that `splice dashboard` prints",
        ));
    }
    // A session may be one that a later revocation has ended.
    let own_key = caller.describe_key().filter(|_| !has_session);
    if request.uri().path() == OVERVIEW_PATH
        && let Ok(consensus) = node.get_consensus()
        && let Err(error) =
            consensus.replica.map.read().await.check_revocations_known(own_key.as_ref())
    {
        return build_error_response(error);
    }
    let headers = [
        (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    let origin_header = has_query_token.then_some([(ACCESS_CONTROL_ALLOW_ORIGIN, "*")]);
    let session_header = cookie_token.map(|token| [(SESSION_HEADER, token)]);
    (headers, origin_header, session_header, next.run(request).await).into_response()
}

/// Revoking an operator's or viewer's key changes this key, which ends the sessions that it made.
fn derive_session_key(node: &Node) -> Result<hmac::Key, ApiError> {
    let keys = node.get_consensus()?.replica.get_keys().list_keys().into_iter();
    let is_user =
        |subject: &str| subject.starts_with("operator/") || subject.starts_with("viewer/");
    let count = keys.filter(|key| key.is_revoked && is_user(&key.subject)).count();
    let secret = hmac::sign(&node.certificates.get_session_key(), &count.to_le_bytes());
    Ok(hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref()))
}
