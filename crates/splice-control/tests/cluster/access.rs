//! Authentication, roles and certificate issuance.

use std::time::Duration;

use serde_json::{Value, json};
use splice_api::{
    AgentView, ErrorCode, InstanceReport, JoinToken, LaunchResponse, RenewalResponse, Service,
    ServiceSpec, WatchEvent, path,
};
use splice_client::{ControlClient, Error};
use splice_control::build_openapi_document;
use splice_identity::{Authority, Credentials, SigningRequest};

use crate::fixture::{
    Cluster, build_spec, create_service, get_error_code, issue_credentials, list_service_names,
    wait_until,
};

const UNKNOWN_INSTANCE: &str =
    "instance/00000000000000000000000000000001/00000000000000000000000000000002";

/// Returns the method, path and required role of every endpoint.
fn list_endpoints() -> Vec<[String; 3]> {
    let document = serde_json::to_value(build_openapi_document()).unwrap();
    let mut endpoints = vec![["get", "/v1/openapi.json", "any"].map(String::from)];
    for (template, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let role = operation["tags"][0].as_str().unwrap();
            endpoints.push([method.clone(), path::fill_parameter(template, 1), role.into()]);
        }
    }
    for name in ["append", "vote", "pre-vote", "snapshot", "transfer", "leader", "probe"] {
        endpoints.push(["post".into(), format!("/raft/{name}"), "control".into()]);
    }
    for name in ["", "/script.js", "/style.css", "/overview"] {
        endpoints.push(["get".into(), format!("/dashboard{name}"), "operator".into()]);
    }
    endpoints
}

/// Returns whether `identity` may make an operator's call.
fn is_delegated(identity: &str, method: &str, path: &str) -> bool {
    match (identity, method) {
        ("viewer/a", "get") => path != path::BACKUP,
        ("viewer/a", "post") => [path::ROLLOUT_STATUS, path::DASHBOARD_SESSIONS].contains(&path),
        ("matchmaker/a", "get") => path.starts_with(path::SERVICES),
        ("matchmaker/a", "post") => path == "/v1/templates/1/services",
        ("matchmaker/a", "delete") => path == "/v1/services/1",
        _ => false,
    }
}

fn create_anonymous_client(cluster: &Cluster) -> ControlClient {
    ControlClient::new_anonymous(cluster.operator.addresses(), cluster.root.certificate_pem())
        .unwrap()
}

async fn renew_certificate(client: &ControlClient) -> Result<Value, Error> {
    let request = json!({ "csr_pem": SigningRequest::generate().unwrap().csr_pem });
    client.post(path::CERTIFICATE_RENEWAL).json(&request).send().await
}

#[tokio::test]
async fn every_endpoint_refuses_a_missing_certificate_and_each_wrong_role() {
    let cluster = Cluster::start(1).await;
    let mut callers = vec![("", create_anonymous_client(&cluster), ErrorCode::Unauthenticated)];
    for identity in [
        "operator/a",
        "gateway/a",
        "agent/a",
        "control/a",
        "viewer/a",
        "matchmaker/a",
        UNKNOWN_INSTANCE,
    ] {
        callers.push((identity, cluster.create_client(identity), ErrorCode::Forbidden));
    }
    for [method, path, role] in list_endpoints() {
        let expected_role = match path.split('/').collect::<Vec<_>>()[1..] {
            ["v1", role @ ("gateway" | "agent" | "instance"), _] => role,
            ["v1", "certificate-renewal" | "openapi.json"] => "any",
            ["v1", "join" | "node-join"] => continue,
            ["raft", _] => "control",
            _ => "operator",
        };
        assert_eq!(role, expected_role, "{path}");
        for (identity, client, expected) in &callers {
            if identity.starts_with(&role)
                || (role == "any" && !identity.is_empty())
                || (role == "operator" && is_delegated(identity, &method, &path))
            {
                continue;
            }
            let request = match method.as_str() {
                "get" => client.get(&path),
                "post" => client.post(&path),
                "put" => client.put(&path),
                "patch" => client.patch(&path),
                _ => client.delete(&path),
            };
            assert_eq!(
                get_error_code(request.send_for_bytes().await),
                *expected,
                "{identity:?}: {method} {path}"
            );
        }
    }
}

#[tokio::test]
async fn certificate_of_another_cluster_is_refused() {
    let cluster = Cluster::start(1).await;
    let foreign =
        issue_credentials(&Authority::create_root("other").unwrap(), "operator/a", &cluster.root);
    let client = ControlClient::new(cluster.operator.addresses(), &foreign);
    let result = create_service(&client.with_timeout(Duration::from_secs(1)), "a").await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    assert!(list_service_names(&cluster.operator).await.is_empty());
}

#[tokio::test]
async fn certificate_is_issued_only_for_a_committed_launch_and_speaks_only_for_it() {
    let cluster = Cluster::start(1).await;
    let agent = cluster.create_client("agent/host");
    assert_eq!(get_error_code(renew_certificate(&agent).await), ErrorCode::Forbidden);
    let registration = json!({ "pool": "127.0.0.1:7000-7099" });
    agent.post(path::AGENT_REGISTER).json(&registration).send_for_bytes().await.unwrap();
    agent.post(path::AGENT_HEARTBEAT).json(&json!({})).send_for_bytes().await.unwrap();
    renew_certificate(&agent).await.unwrap();
    let mut watch = agent.watch::<AgentView>(path::AGENT_WATCH);
    create_service(&cluster.operator, "own").await.unwrap();
    let instance_id = loop {
        if let WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. } =
            watch.next_event().await.unwrap()
            && let [instance] = &view.instances[..]
        {
            break instance.instance_id;
        }
    };
    create_service(&cluster.operator, "other").await.unwrap();

    let key = SigningRequest::generate().unwrap();
    let request = json!({ "instance_id": instance_id, "csr_pem": key.csr_pem });
    let request_launch = async |agent: &ControlClient| {
        agent.post(path::AGENT_LAUNCH).json(&request).send::<LaunchResponse>().await
    };
    assert!(
        !get_error_code(request_launch(&cluster.create_client("agent/other")).await).is_retryable()
    );
    let chain = request_launch(&agent).await.unwrap().certificate_chain_pem;
    let credentials =
        Credentials::from_pem(cluster.root.certificate_pem(), &chain, &key.private_key_pem)
            .unwrap();
    let instance = ControlClient::new(agent.addresses(), &credentials);
    instance
        .post(path::INSTANCE_REPORTS)
        .json(&[InstanceReport::Ready { pid: 1 }])
        .send_for_bytes()
        .await
        .unwrap();
    for service in cluster.operator.get(path::SERVICES).send::<Vec<Service>>().await.unwrap() {
        assert_eq!(service.holder.is_some(), service.name == "own");
    }
    renew_certificate(&instance).await.unwrap();
    for identity in
        [UNKNOWN_INSTANCE, "gateway/unregistered", "operator/a", "viewer/a", "matchmaker/a"]
    {
        assert_eq!(
            get_error_code(renew_certificate(&cluster.create_client(identity)).await),
            ErrorCode::Forbidden
        );
    }
}

#[tokio::test]
async fn removal_revokes_an_unused_key_that_a_renewal_certified() {
    let cluster = Cluster::start(1).await;
    let agent = cluster.create_client("agent/host");
    let registration = json!({ "pool": "127.0.0.1:7000-7099" });
    agent.post(path::AGENT_REGISTER).json(&registration).send_for_bytes().await.unwrap();
    let key = SigningRequest::generate().unwrap();
    let renewal = agent.post(path::CERTIFICATE_RENEWAL).json(&json!({ "csr_pem": key.csr_pem }));
    let chain = renewal.send::<RenewalResponse>().await.unwrap().certificate_chain_pem;
    let removal_path = path::fill_parameter(path::HOST, "host") + "?force=true";
    cluster.operator.delete(&removal_path).send_for_bytes().await.unwrap();

    let credentials =
        Credentials::from_pem(cluster.root.certificate_pem(), &chain, &key.private_key_pem);
    let client = ControlClient::new(agent.addresses(), &credentials.unwrap());
    let result = client.post(path::AGENT_REGISTER).json(&registration).send_for_bytes().await;
    assert_eq!(get_error_code(result), ErrorCode::Forbidden);
}

#[tokio::test]
async fn join_needs_a_current_token_and_certifies_one_key() {
    let cluster = Cluster::start(1).await;
    let spec = ServiceSpec { command: Vec::new(), ..build_spec("pod") };
    cluster.operator.post(path::SERVICES).json(&spec).send_for_bytes().await.unwrap();
    let tokens_path = path::fill_parameter(path::SERVICE_JOIN_TOKENS, "pod");
    let JoinToken { token } =
        cluster.operator.post(&tokens_path).json(&json!({})).send().await.unwrap();
    let anonymous = create_anonymous_client(&cluster);
    let join_service = async |token: &str, csr_pem: &str| {
        let request = json!({ "token": token, "csr_pem": csr_pem, "private_address": "127.0.0.1:7000", "host": "a" });
        anonymous
            .post(path::JOIN)
            .json(&request)
            .idempotency_key("same")
            .send::<LaunchResponse>()
            .await
    };
    let [csr, other_csr] = [(); 2].map(|()| SigningRequest::generate().unwrap().csr_pem);
    assert_eq!(get_error_code(join_service("wrong", &csr).await), ErrorCode::Unauthenticated);
    assert_eq!(get_error_code(join_service(&token, "").await), ErrorCode::InvalidRequest);
    let launch = join_service(&token, &csr).await.unwrap().launch;
    assert_eq!(launch.service_name, "pod");
    assert_eq!(join_service(&token, &csr).await.unwrap().launch, launch);
    assert_eq!(get_error_code(join_service(&token, &other_csr).await), ErrorCode::NoVacancy);
    cluster.operator.delete(&tokens_path).send_for_bytes().await.unwrap();
    assert_eq!(get_error_code(join_service(&token, &csr).await), ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn node_renews_its_own_certificate_before_it_expires() {
    let mut cluster = Cluster::start(1).await;
    let node = &mut cluster.nodes[0];
    node.kill();
    let identity = "splice://control/control-0".parse().unwrap();
    let certificate = cluster.root.issue_certificate(&identity, &[], Duration::from_secs(6));
    node.config.credentials.write(cluster.root.certificate_pem(), &certificate.unwrap()).unwrap();
    let expires_at =
        Credentials::load(&node.config.credentials).unwrap().certificate_info().expires_at;
    node.start();
    wait_until("the expiry", async || expires_at.elapsed().is_ok_and(|age| age.as_secs() >= 1))
        .await;
    Credentials::load(&node.config.credentials).unwrap();
    list_service_names(&cluster.create_client("operator/new-connection")).await;
}
