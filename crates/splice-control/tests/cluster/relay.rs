//! Instances' calls through an agent's relay.

use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;
use splice_api::{
    AgentView, Committed, ErrorCode, InstanceReport, InstanceView, RelayAccess, RelayToken,
    Service, WatchEvent, path,
};
use splice_client::{ControlClient, Error, bind_relay_socket, serve_relay};
use splice_identity::Authority;
use splice_proto::id::InstanceId;
use tempfile::TempDir;

use crate::fixture::{Cluster, create_service, get_error_code, issue_credentials, wait_until};

const TOKEN: RelayToken = RelayToken([7; 16]);
/// Only calls that must never succeed have this timeout.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the id of the first instance of a new service on the host of `agent`.
async fn launch_instance(cluster: &Cluster, agent: &ControlClient) -> InstanceId {
    let registration = json!({ "pool": "127.0.0.1:7000-7099" });
    agent.post(path::AGENT_REGISTER).json(&registration).send_for_bytes().await.unwrap();
    let heartbeats = agent.clone();
    tokio::spawn(async move {
        loop {
            let _ = heartbeats.post(path::AGENT_HEARTBEAT).json(&json!({})).send_for_bytes().await;
            tokio::time::sleep(splice_api::HEARTBEAT_INTERVAL).await;
        }
    });
    let mut watch = agent.watch::<AgentView>(path::AGENT_WATCH);
    create_service(&cluster.operator, "relayed").await.unwrap();
    loop {
        if let WatchEvent::Snapshot { view, .. } | WatchEvent::Delta { view, .. } =
            watch.next_event().await.unwrap()
            && let [instance] = &view.instances[..]
        {
            return instance.instance_id;
        }
    }
}

fn spawn_relay(agent: ControlClient) -> (TempDir, RelayAccess) {
    let directory = tempfile::tempdir().unwrap();
    // The path exceeds the length of a socket's address.
    let path = directory.path().join("d".repeat(120)).join("relay.sock");
    std::fs::create_dir(path.parent().unwrap()).unwrap();
    tokio::spawn(serve_relay(bind_relay_socket(&path).unwrap(), agent, |_| Some(TOKEN)));
    (directory, RelayAccess { socket_path: path.display().to_string(), token: TOKEN })
}

/// Control refuses this client's own certificate, so only a relayed call can succeed.
fn create_foreign_instance(
    cluster: &Cluster,
    id: InstanceId,
    access: &RelayAccess,
) -> ControlClient {
    let root = Authority::create_root("other").unwrap();
    let credentials = issue_credentials(&root, &format!("instance/{id}/{id}"), &cluster.root);
    ControlClient::new(cluster.operator.addresses(), &credentials).with_relay(Some(access.clone()))
}

async fn has_holder(cluster: &Cluster) -> bool {
    let request = cluster.operator.get(path::fill_parameter(path::SERVICE, "relayed"));
    request.send::<Service>().await.unwrap().holder.is_some()
}

async fn report_ready(client: &ControlClient) -> Result<(), Error> {
    let request = client.post(path::INSTANCE_REPORTS).json(&[InstanceReport::Ready { pid: 1 }]);
    request.send_for_bytes().await.map(drop)
}

#[tokio::test]
async fn relay_speaks_only_for_an_instance_of_its_host_that_has_the_token() {
    let cluster = Cluster::start(1).await;
    let agent = cluster.create_client("agent/host");
    let instance_id = launch_instance(&cluster, &agent).await;
    let (_directory, access) = spawn_relay(agent);
    let (_other_directory, other_access) = spawn_relay(cluster.create_client("agent/other"));
    let (_gateway_directory, gateway_access) = spawn_relay(cluster.create_client("gateway/host"));
    let wrong_token = RelayAccess { token: RelayToken([8; 16]), ..access.clone() };
    for access in [&other_access, &gateway_access, &wrong_token] {
        let client = create_foreign_instance(&cluster, instance_id, access);
        let result = report_ready(&client.with_timeout(REFUSAL_TIMEOUT)).await;
        assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    }
    assert!(!has_holder(&cluster).await);

    let client = create_foreign_instance(&cluster, instance_id, &access);
    wait_until("a relayed report", async || report_ready(&client).await.is_ok()).await;
    assert!(has_holder(&cluster).await);
}

#[tokio::test]
async fn instance_calls_directly_if_the_relay_is_absent_hung_or_refused() {
    let cluster = Cluster::start(1).await;
    let instance_id = launch_instance(&cluster, &cluster.create_client("agent/host")).await;
    let (directory, refused) = spawn_relay(cluster.create_client("agent/other"));
    let foreign_root = Authority::create_root("other").unwrap();
    let distrusting_agent = issue_credentials(&foreign_root, "agent/host", &foreign_root);
    let (_directory, distrusting) =
        spawn_relay(ControlClient::new(cluster.operator.addresses(), &distrusting_agent));
    let [absent, hung] = ["absent", "hung"].map(|name| RelayAccess {
        socket_path: directory.path().join(name).display().to_string(),
        token: TOKEN,
    });
    let _listener = bind_relay_socket(hung.socket_path.as_ref()).unwrap();
    for access in [absent, hung, refused, distrusting] {
        let client = cluster.create_client(&format!("instance/{instance_id}/{instance_id}"));
        let client = client.with_relay(Some(access));
        report_ready(&client).await.unwrap();
        let request = client.post(path::AGENT_HEARTBEAT).json(&json!({}));
        assert_eq!(get_error_code(request.send_for_bytes().await), ErrorCode::Forbidden);
    }
    assert!(has_holder(&cluster).await);
}

// On one thread, the handshakes of the watches can delay the heartbeats until the host is silent.
#[tokio::test(flavor = "multi_thread")]
async fn instances_at_the_descriptor_limit_leave_room_for_agents_relays_and_storage() {
    const DESCRIPTOR_LIMIT: u64 = 200;
    let cluster = Cluster::start(1).await;
    let instance_id = launch_instance(&cluster, &cluster.create_client("agent/host")).await;
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Some(cluster.nodes[0].get_pid()), Resource::Nofile, limit).unwrap();
    let identity = format!("instance/{instance_id}/{instance_id}");
    let watch_directly =
        |_| cluster.create_client(&identity).watch::<InstanceView>(path::INSTANCE_WATCH);
    let _watches: Vec<_> = (0..DESCRIPTOR_LIMIT).map(watch_directly).collect();
    let is_full = async || cluster.nodes[0].read_metric("watchers").await >= 80.0;
    wait_until("the instances' share of the descriptors", is_full).await;

    let (_directory, access) = spawn_relay(cluster.create_client("agent/host"));
    let client = create_foreign_instance(&cluster, instance_id, &access);
    wait_until("a relayed report", async || report_ready(&client).await.is_ok()).await;
    // These cause a snapshot, which opens files.
    let operator = cluster.create_client("operator/new");
    for index in 0..60 {
        create_service(&operator, &format!("service-{index}")).await.unwrap();
    }
    assert!(has_holder(&cluster).await);
    assert!(cluster.nodes[0].read_metric("watchers").await < 104.0);
}

#[tokio::test]
async fn burst_of_reports_is_committed_and_copies_of_a_call_share_one_entry() {
    const CALL_COUNT: u64 = 90;
    let cluster = Cluster::start(3).await;
    let instance = cluster.create_client(&format!("instance/{0}/{0}", InstanceId(1)));
    let clients = instance.addresses().into_iter().map(|it| instance.with_addresses(vec![it]));
    let clients: Vec<_> = clients.collect();
    let reports = [InstanceReport::HolderLost { epoch: Default::default() }];
    let send_calls = async |keys: Vec<u64>| {
        let calls = keys.iter().zip(clients.iter().cycle()).map(async |(key, client)| {
            let request = client.post(path::INSTANCE_REPORTS).json(&reports);
            let request = request.idempotency_key(key.to_string());
            request.send_until_served::<Committed>().await.unwrap().version.0
        });
        join_all(calls).await.into_iter().max().unwrap()
    };
    let initial_version = send_calls(vec![0]).await;
    let version = send_calls((1..=CALL_COUNT).collect()).await;
    assert!(version >= initial_version + CALL_COUNT, "{initial_version} to {version}");
    // The bound allows for the cluster's own entries, and for one more after each election.
    let final_version = send_calls(vec![CALL_COUNT + 1; CALL_COUNT as usize]).await;
    assert!((version + 1..version + CALL_COUNT / 3).contains(&final_version), "{final_version}");
}
