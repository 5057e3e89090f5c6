//! The plain HTTP listener with `/metrics`, `/health` and `/ready`.

use std::{
    fmt, io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use axum::{
    Router,
    http::{
        HeaderMap, StatusCode,
        header::{ACCEPT, CONTENT_TYPE},
    },
    response::IntoResponse,
    routing::get,
};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, prometheus_text, text},
    metrics::MetricType,
    metrics::info::Info,
    registry::Registry,
};
use splice_identity::Credentials;
use tokio::{net::TcpListener, task::JoinHandle};

use crate::serve_newest_connections;

/// With these limits, the listener cannot take the descriptors that the node's own work needs.
const MAX_CONNECTION_COUNT: usize = 16;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const PROMETHEUS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What `/ready` answers: 200, or 503 with a reason. It starts as not ready. Clones share the state.
#[derive(Debug, Clone)]
pub struct Readiness(Arc<Mutex<Result<(), String>>>);

impl Default for Readiness {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Err("starting".into()))))
    }
}

impl Readiness {
    /// Makes `/ready` answer 200.
    pub fn set_ready(&self) {
        *self.0.lock() = Ok(());
    }

    /// Makes `/ready` answer 503 with `reason`.
    pub fn set_not_ready(&self, reason: impl Into<String>) {
        *self.0.lock() = Err(reason.into());
    }

    fn build_response(&self) -> (StatusCode, String) {
        match &*self.0.lock() {
            Ok(()) => (StatusCode::OK, "ready\n".into()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
        }
    }
}

/// Binds `address`, serves it on the current Tokio runtime, and returns the bound address.
/// `/metrics` shows `registry` and the expiry of `credentials`.
pub async fn spawn_monitoring_server(
    address: SocketAddr,
    registry: Registry,
    readiness: Readiness,
    credentials: &Credentials,
) -> Result<SocketAddr> {
    let listener = crate::retry_while_in_use(|| std::net::TcpListener::bind(address))
        .with_context(|| format!("cannot bind the metrics address {address}"))?;
    let bound_address = listener.local_addr()?;
    spawn_monitoring_task(listener, registry, readiness, credentials)?;
    Ok(bound_address)
}

/// Like [`spawn_monitoring_server`], for a bound `listener`. Aborting the task closes it.
pub fn spawn_monitoring_task(
    listener: std::net::TcpListener,
    registry: Registry,
    readiness: Readiness,
    credentials: &Credentials,
) -> io::Result<JoinHandle<()>> {
    // A separate registry keeps the name free of the prefix that `registry` may have.
    let mut common_registry = Registry::default();
    common_registry.register_collector(Box::new(CertificateExpiry(credentials.clone())));
    let reload_failed = crate::reload::RELOAD_FAILED.clone();
    common_registry.register(
        "splice_config_reload_failed",
        "1 if the last reload failed",
        reload_failed,
    );
    let build_info = Info::new([("release", env!("CARGO_PKG_VERSION"))]);
    common_registry.register("splice_build", "The release of this process", build_info);
    if let Some(name) = credentials.identity().name() {
        let node_info = Info::new([("name", name.to_owned())]);
        common_registry.register("splice_node", "The name of this node", node_info);
    }
    let registries = Arc::new([common_registry, registry]);
    let router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(move || async move { readiness.build_response() }))
        .route(
            "/metrics",
            get(move |headers: HeaderMap| async move { encode_metrics(&*registries, &headers) }),
        );
    listener.set_nonblocking(true)?;
    Ok(tokio::spawn(serve_connections(TcpListener::from_std(listener)?, router)))
}

/// Serves one request on each connection.
async fn serve_connections(listener: TcpListener, router: Router) {
    let serve_connection = |socket| {
        let service = TowerToHyperService::new(router.clone());
        http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service)
    };
    serve_newest_connections(listener, MAX_CONNECTION_COUNT, CONNECTION_TIMEOUT, serve_connection)
        .await;
}

fn encode_metrics(registries: &[Registry], headers: &HeaderMap) -> impl IntoResponse + use<> {
    let accepts_openmetrics = (headers.get_all(ACCEPT).iter())
        .filter_map(|value| value.to_str().ok())
        .any(|value| value.to_ascii_lowercase().contains("application/openmetrics-text"));
    let mut body = String::new();
    let result = match accepts_openmetrics {
        true => (registries.iter().try_for_each(|it| text::encode_registry(&mut body, it)))
            .and_then(|()| text::encode_eof(&mut body))
            .map(|()| OPENMETRICS_CONTENT_TYPE),
        false => (registries.iter().try_for_each(|it| prometheus_text::encode(&mut body, it)))
            .map(|()| PROMETHEUS_CONTENT_TYPE),
    };
    result
        .map(|content_type| ([(CONTENT_TYPE, content_type)], body))
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

#[derive(Debug)]
struct CertificateExpiry(Credentials);

impl Collector for CertificateExpiry {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let expiry = self.0.certificate_info().expires_at.duration_since(UNIX_EPOCH);
        encoder
            .encode_descriptor(
                "splice_certificate_expiry_timestamp_seconds",
                "Unix time at which the node's cluster certificate expires.",
                None,
                MetricType::Gauge,
            )?
            .encode_gauge(&expiry.unwrap_or_default().as_secs_f64())
    }
}
