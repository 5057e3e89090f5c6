//! `splice dashboard`.
//!
//! A browser does not trust the cluster's authority, so this command serves the page on a loopback
//! port, and fetches it with the user's certificate from whichever control node answers.

use std::{
    io::{self, IsTerminal},
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::State,
    http::{StatusCode, Uri, header},
    response::{IntoResponse, Response},
    routing::get,
};
use clap::Args;
use splice_api::{ApiError, DashboardSession, ErrorCode, path};
use splice_client::ControlClient;
use tokio::net::TcpListener;

use super::session::Session;

/// Below the page's own timeout, so that the page can show the reason.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Args)]
pub struct DashboardArguments {
    /// Serve the page on 127.0.0.1 until Ctrl-C and print its URL, without opening a browser.
    #[arg(long)]
    serve: bool,
    /// The local port to serve on. By default, any free one.
    #[arg(long, requires = "serve")]
    port: Option<u16>,
    /// Print a link to a control node that is valid for 12 hours, and exit.
    #[arg(long, conflicts_with = "serve")]
    link: bool,
}

pub async fn run_command(session: &Session, arguments: DashboardArguments) -> Result<()> {
    let Session { client, output, .. } = session;
    let is_interactive = io::stdout().is_terminal() && !output.is_json && !arguments.link;
    let request = client.post(path::DASHBOARD_SESSIONS);
    if !arguments.serve && !is_interactive {
        return output.print_response(request, |DashboardSession { url, .. }| url).await;
    }
    // A key that may not see the dashboard fails here, not in the browser.
    request.send_for_bytes().await?;
    let port = arguments.port.unwrap_or(0);
    let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
        .with_context(|| format!("cannot bind 127.0.0.1:{port}"))?;
    // The secret is in the path, because a browser sends a cookie to every port of its host.
    let prefix = format!("/{:032x}", rand::random::<u128>());
    let url = format!("http://{}{prefix}/dashboard", listener.local_addr()?);
    output.print(&serde_json::json!({ "url": url }), |_| url.clone())?;
    eprintln!("serving the dashboard until Ctrl-C");
    if !arguments.serve {
        open_browser(&url);
    }
    let pages = Router::new()
        .route("/dashboard", get(forward_request))
        .route("/dashboard/{file}", get(forward_request))
        .with_state(client.with_timeout(CALL_TIMEOUT));
    tokio::select! {
        result = axum::serve(listener, Router::new().nest(&prefix, pages)) => Ok(result?),
        result = tokio::signal::ctrl_c() => Ok(result?),
    }
}

fn open_browser(url: &str) {
    let program = std::env::var("BROWSER").unwrap_or_else(|_| "xdg-open".into());
    let mut command = Command::new(&program);
    // In a process group of its own, the browser outlasts Ctrl-C.
    command.arg(url).process_group(0).stdin(Stdio::null()).stdout(Stdio::null());
    if let Err(error) = command.spawn() {
        eprintln!("cannot run {program} ({error}): open the URL in a browser");
    }
}

async fn forward_request(State(client): State<ControlClient>, uri: Uri) -> Response {
    let content_type = match uri.path() {
        "/dashboard" => "text/html; charset=utf-8",
        path if path.ends_with(".js") => "text/javascript",
        path if path.ends_with(".css") => "text/css",
        _ => "application/json",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let target = uri.path_and_query().map_or(uri.path(), |target| target.as_str());
    match client.get(target).send_for_bytes().await {
        Ok(body) => (headers, body).into_response(),
        Err(error) => {
            let error =
                ApiError::new(error.code().unwrap_or(ErrorCode::Unavailable), error.to_string());
            (StatusCode::BAD_GATEWAY, Json(error)).into_response()
        }
    }
}
