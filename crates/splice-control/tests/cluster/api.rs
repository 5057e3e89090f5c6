//! Idempotent and conditional writes, limits, backups and the OpenAPI document.

use serde_json::json;
use splice_api::{AuditEntry, Committed, ErrorCode, Service, path};

use crate::fixture::{
    Cluster, NodeProcess, build_spec, create_service, get_error_code, list_service_names,
    wait_until,
};

#[tokio::test]
async fn repeated_key_has_one_effect_across_nodes_and_restarts() {
    let mut cluster = Cluster::start(3).await;
    let create_with_key = async |cluster: &Cluster, index, key: &str| {
        let client = cluster.get_node_client(index);
        client
            .post(path::SERVICES)
            .json(&build_spec("once"))
            .idempotency_key(key)
            .send::<Service>()
            .await
    };
    let first = create_with_key(&cluster, 0, "key").await.unwrap();
    cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    cluster.nodes.iter_mut().for_each(NodeProcess::start);
    assert_eq!(create_with_key(&cluster, 1, "key").await.unwrap(), first);
    assert_eq!(get_error_code(create_with_key(&cluster, 2, "other").await), ErrorCode::Conflict);

    let audit: Vec<AuditEntry> = cluster.operator.get(path::AUDIT).send().await.unwrap();
    let actors: Vec<_> = audit
        .iter()
        .filter(|entry| entry.action == "create service once")
        .map(|entry| &entry.actor)
        .collect();
    assert_eq!(actors, ["splice://operator/alice"]);
}

#[tokio::test]
async fn malformed_request_gets_an_error_that_names_the_fault() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.operator;
    for (request, expected) in [
        (client.post(path::SERVICES).bytes("{"), "line 1 column 1"),
        (client.post(path::SERVICES).json(&json!({ "typo": 1 })), "unknown field `typo`"),
        (client.post(path::SERVICES).json(&json!({ "name": "a/b" })), "a/b"),
        (client.post(path::SERVICES).bytes(vec![b' '; (8 << 20) + 1]), "limit 8388608 bytes"),
        (client.post(path::SERVICES).idempotency_key("k".repeat(129)), "1 to 128"),
        (client.post(path::JOIN).bytes(vec![b' '; (64 << 10) + 1]), "limit 65536 bytes"),
        (client.delete("/v1/services/a").json(&json!({ "expected_version": 1 })), "takes no body"),
        (client.post("/v1/services/a/restart").json(&json!({ "dry_run": true })), "takes no body"),
        (client.delete("/v1/services/a").bytes(" {}\r\n"), "does not exist"),
        (client.post(path::RESTORE).bytes("text"), "invalid backup"),
        (client.get("/v1/moves/first"), "\"first\" is not an unsigned integer"),
        (client.get("/v1/moves?limit=-1"), "limit"),
        (client.get("/v1/services/%ff"), "UTF-8"),
        (client.get("/v2/status"), "no call GET /v2/status"),
        (client.put(path::STATUS), "no call PUT /v1/status"),
    ] {
        let message = request.send_for_bytes().await.unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

#[tokio::test]
async fn restore_recreates_a_service_at_a_higher_version() {
    let cluster = Cluster::start(3).await;
    let client = &cluster.operator;
    let service = create_service(client, "saved").await.unwrap();
    let backup = client.get(path::BACKUP).send_for_bytes().await.unwrap();
    let delete_at = async |version: u64| {
        client
            .delete("/v1/services/saved")
            .query(&[("expected_version", version)])
            .send::<Committed>()
            .await
    };
    assert_eq!(get_error_code(delete_at(service.version.0 + 1).await), ErrorCode::VersionMismatch);
    let deleted = delete_at(service.version.0).await.unwrap();
    let restored: Committed = client.post(path::RESTORE).bytes(backup).send().await.unwrap();
    assert!(restored.version > deleted.version);
    assert_eq!(list_service_names(client).await, ["saved"]);
}

#[tokio::test]
async fn large_refused_requests_do_not_stay_in_the_log() {
    let cluster = Cluster::start_with(1, |_| {}).await;
    let matchmaker = cluster.create_client("matchmaker/lobby");
    let body = json!({ "name": "x".repeat(1_000) });
    let result = matchmaker.post("/v1/templates/a/services").json(&body).send_for_bytes().await;
    assert_eq!(get_error_code(result), ErrorCode::InvalidRequest);

    let spec = splice_api::ServiceSpec { command: vec!["x".repeat(1 << 20)], ..build_spec("a") };
    for _ in 0..70 {
        let result = cluster.operator.post(path::SERVICES).json(&spec).send_for_bytes().await;
        assert_eq!(get_error_code(result), ErrorCode::InvalidRequest);
    }
    let node = &cluster.nodes[0];
    wait_until("the purge", async || node.read_metric("log_entries").await < 40.0).await;
}

#[tokio::test]
async fn inventory_may_exceed_the_limit_of_other_bodies() {
    let cluster = Cluster::start(1).await;
    let mut body = serde_json::to_vec(&splice_api::GatewayInventory::default()).unwrap();
    body.resize(9 << 20, b' ');
    let gateway = cluster.create_client("gateway/g0");
    gateway.post(path::GATEWAY_INVENTORY).bytes(body).send::<()>().await.unwrap();
}

#[tokio::test]
async fn idle_single_node_keeps_its_scheduler() {
    let cluster = Cluster::start_with(1, |config| config.election_timeout_ms = 200).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(cluster.find_leader().await, 0);
}

#[test]
fn every_reference_in_the_openapi_document_resolves() {
    let document = serde_json::to_value(splice_control::build_openapi_document()).unwrap();
    let text = document.to_string();
    let references: Vec<_> =
        text.split('"').filter_map(|string| string.strip_prefix('#')).collect();
    assert!(references.contains(&"/components/schemas/ErrorCode"));
    for pointer in references {
        assert!(document.pointer(pointer).is_some(), "{pointer} is missing");
    }
}
