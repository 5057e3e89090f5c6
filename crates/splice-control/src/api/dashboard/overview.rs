//! The document that the dashboard renders.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    extract::{Query, State},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use splice_api::{ApiError, AuditEntry, AuditQuery, Move, MoveQuery, Operation, Service, Status};
use splice_map::{LossRecord, RouteMap};

use crate::{
    api::{
        body::{Json, build_error_response},
        redaction::remove_secrets,
    },
    diagnostics::{DiagnosticRequest, MeasurementQuery, Measurements},
    leader_request::LeaderRequest,
    node::Node,
    replica::run_in_background,
};

const PAGE_SIZE: usize = 100;
const MAX_FINISHED_MOVES: usize = 1000;
const MAX_FINISHED_OPERATIONS: usize = 20;
const MAX_AUDIT_ENTRIES: usize = 50;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct OverviewQuery {
    /// Limits services, moves and resets to one service.
    service: Option<String>,
    search: String,
    page: usize,
}

#[derive(Serialize)]
struct Overview {
    status: Status,
    /// One page of the matches.
    services: Vec<Service>,
    match_count: usize,
    page: usize,
    page_count: usize,
    finished_moves: Vec<Move>,
    operations: Vec<Operation>,
    losses: Vec<LossRecord>,
    audit: Vec<AuditEntry>,
    measurements: Measurements,
}

pub(super) async fn get_overview(
    State(node): State<Arc<Node>>,
    Query(query): Query<OverviewQuery>,
) -> Response {
    match read_overview(&node, query).await {
        Ok(overview) => {
            run_in_background(move || {
                axum::Json(remove_secrets(serde_json::json!(overview))).into_response()
            })
            .await
        }
        Err(error) => build_error_response(error),
    }
}

async fn read_overview(node: &Node, query: OverviewQuery) -> Result<Overview, ApiError> {
    let (consensus, service) = (node.get_consensus()?, query.service.clone());
    let status =
        Json::from_text(consensus.call_leader(LeaderRequest::GetStatus).await?).decode()?;
    consensus.wait_for_barrier().await?;
    let overview =
        consensus.replica.read_in_background(move |map| build_overview(map, status, query)).await;
    let request = DiagnosticRequest::Measure(MeasurementQuery {
        service,
        listed_services: overview.services.iter().map(|service| service.name.clone()).collect(),
        targets: [],
    });
    let measurements = Json::from_text(consensus.call_diagnostics(&request).await?).decode()?;
    Ok(Overview { measurements, ..overview })
}

/// Returns the number of matches, and the page of them that `query` selects with its index.
fn find_services(
    map: &RouteMap,
    status: &Status,
    query: &OverviewQuery,
) -> (usize, usize, Vec<Service>) {
    let get_page = |count: usize| query.page.min(count.saturating_sub(1) / PAGE_SIZE);
    let search = query.search.to_lowercase();
    // Every open page repeats this under the map's lock, so only a search visits every service.
    if query.service.is_none() && search.is_empty() {
        let page = get_page(map.list_service_range(0..0).0);
        let (count, services) = map.list_service_range(page * PAGE_SIZE..(page + 1) * PAGE_SIZE);
        return (count, page, services);
    }
    if let Some(service) = query.service.as_ref().and_then(|name| map.get_service(name).ok()) {
        return (1, 0, vec![service]);
    }
    let zones: BTreeMap<_, _> = (status.hosts.iter())
        .filter_map(|host| Some((host.name.as_str(), host.failure_domain.as_deref()?)))
        .collect();
    let mut services = map.list_services();
    services.retain(|service| match &query.service {
        Some(name) => service.name == *name,
        None => is_search_match(service, &zones, &search),
    });
    let (count, page) = (services.len(), get_page(services.len()));
    (count, page, services.into_iter().skip(page * PAGE_SIZE).take(PAGE_SIZE).collect())
}

fn build_overview(map: &RouteMap, mut status: Status, query: OverviewQuery) -> Overview {
    let (match_count, page, services) = find_services(map, &status, &query);
    // After the loss of a zone, each gateway lists a third of all services. The page shows none.
    for load in status.gateways.iter_mut().filter_map(|gateway| gateway.load.as_mut()) {
        (load.silent_services, load.reachable_suspects, load.holder_silences_ms) =
            Default::default();
    }
    let finished_operations = (map.list_operations().into_iter().rev())
        .filter(|operation| operation.finished_at_ms.is_some())
        .filter(|it| status.operations.iter().all(|other| other.operation_id != it.operation_id))
        .take(MAX_FINISHED_OPERATIONS);
    Overview {
        match_count,
        services,
        page,
        page_count: match_count.div_ceil(PAGE_SIZE).max(1),
        finished_moves: map.list_moves(&MoveQuery {
            service: query.service,
            operation_id: None,
            is_finished: Some(true),
            limit: Some(MAX_FINISHED_MOVES),
        }),
        operations: status.operations.iter().cloned().chain(finished_operations).collect(),
        losses: map.list_losses(),
        audit: map.list_audit(&AuditQuery { since: None, limit: Some(MAX_AUDIT_ENTRIES) }),
        measurements: Measurements::default(),
        status,
    }
}

/// Returns whether each word of `search`, which is in lower case, occurs in a field of `service`.
/// `zones` has the zone of each host.
fn is_search_match(service: &Service, zones: &BTreeMap<&str, &str>, search: &str) -> bool {
    let mut fields = vec![service.name.clone()];
    fields.extend(service.holder.iter().map(|it| format!("{} {}", it.host, it.private_address)));
    fields.extend(service.holder.iter().filter_map(|it| zones.get(&*it.host).map(|&it| it.into())));
    fields.extend(service.listen.iter().map(ToString::to_string));
    fields.extend(service.labels.iter().map(|(key, value)| format!("{key}={value}")));
    let text = fields.join(" ").to_lowercase();
    search.split_whitespace().all(|word| text.contains(word))
}
