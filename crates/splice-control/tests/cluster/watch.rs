//! Watch streams under concurrent writes, partitions and log compaction.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use serde_json::json;
use splice_api::{ErrorCode, GatewayService, GatewayView, Service, WatchEvent, path};
use splice_client::{ControlClient, Watch};
use splice_proto::id::ServiceId;
use tokio::time::{sleep, timeout};

use crate::fixture::{Cluster, TEST_TIMEOUT, create_service, get_error_code, wait_until};

/// A gateway's copy of its view.
struct Mirror {
    watch: Watch<GatewayView>,
    services: BTreeMap<ServiceId, GatewayService>,
}

impl Mirror {
    fn new(gateway: &ControlClient) -> Self {
        Self { watch: gateway.watch(path::GATEWAY_WATCH), services: BTreeMap::new() }
    }

    async fn wait_for_service(&mut self, name: &str) {
        let following = async {
            while !self.services.values().any(|service| service.name == name) {
                let view = match self.watch.next_event().await.unwrap() {
                    WatchEvent::Snapshot { view, .. } => {
                        self.services.clear();
                        view
                    }
                    WatchEvent::Delta { view, .. } => view,
                    WatchEvent::Keepalive { .. } => continue,
                };
                self.services.retain(|id, _| !view.removed_services.contains(id));
                self.services.extend(
                    view.services.into_iter().map(|service| (service.route.service_id, service)),
                );
            }
        };
        timeout(TEST_TIMEOUT, following).await.unwrap();
    }

    async fn assert_equal_to_map(&self, operator: &ControlClient) {
        let services: Vec<Service> = operator.get(path::SERVICES).send().await.unwrap();
        let expected: BTreeMap<_, _> =
            services.iter().map(|service| (&service.name, &service.listen)).collect();
        assert_eq!(
            expected,
            self.services.values().map(|service| (&service.name, &service.listen)).collect()
        );
    }
}

async fn register_gateway(cluster: &Cluster) -> ControlClient {
    let gateway = cluster.create_client("gateway/gateway-1");
    gateway.post(path::GATEWAY_REGISTER).json(&json!({})).send_for_bytes().await.unwrap();
    gateway
}

async fn delete_service(operator: &ControlClient, name: &str) {
    operator.delete(path::fill_parameter(path::SERVICE, name)).send_for_bytes().await.unwrap();
}

/// Commits 240 changes, which is several snapshot intervals.
async fn write_many_changes(operator: &ControlClient) {
    join_all((0..8).map(async |writer| {
        for index in 0..20 {
            create_service(operator, &format!("s{writer}-{index}")).await.unwrap();
            if index % 2 == 1 {
                delete_service(operator, &format!("s{writer}-{}", index / 2)).await;
            }
        }
    }))
    .await;
    create_service(operator, "last").await.unwrap();
}

#[tokio::test]
async fn watchers_that_start_at_different_versions_converge() {
    let cluster = Cluster::start(3).await;
    let gateway = register_gateway(&cluster).await;
    let watchers = join_all((0..30).map(async |index| {
        sleep(Duration::from_millis(10 * index)).await;
        let mut mirror = Mirror::new(&gateway);
        mirror.wait_for_service("last").await;
        mirror.assert_equal_to_map(&cluster.operator).await;
    }));
    tokio::join!(watchers, write_many_changes(&cluster.operator));
}

#[tokio::test]
async fn isolated_watcher_is_cut_off_and_sees_a_deletion_after_compaction() {
    let cluster = Cluster::start(3).await;
    let isolated = cluster.find_leader().await;
    let gateway = register_gateway(&cluster)
        .await
        .with_addresses(vec![cluster.nodes[isolated].config.listen_address]);
    create_service(&cluster.operator, "deleted").await.unwrap();
    create_service(&cluster.operator, "changed").await.unwrap();
    let mut mirror = Mirror::new(&gateway);
    mirror.wait_for_service("changed").await;

    // This request returns only when the node ends the stream.
    let stream = gateway.get(path::GATEWAY_WATCH);
    let isolation = async {
        wait_until("two streams", async || {
            cluster.nodes[isolated].read_metric("watchers").await == 2.0
        })
        .await;
        cluster.isolate_node(Some(isolated));
    };
    tokio::join!(stream.send_for_bytes(), isolation).0.unwrap();

    let connected = (isolated + 1) % 3;
    let operator = cluster.get_node_client(connected);
    delete_service(&operator, "deleted").await;
    let update = json!({ "listen": ["tcp://0.0.0.0:1"] });
    operator.patch("/v1/services/changed").json(&update).send_for_bytes().await.unwrap();
    write_many_changes(&operator).await;
    // The log no longer reaches back to the isolated node's last entry.
    wait_until("compaction", async || {
        cluster.nodes[connected].read_metric("log_entries").await < 240.0
    })
    .await;

    cluster.isolate_node(None);
    mirror.wait_for_service("last").await;
    mirror.assert_equal_to_map(&operator).await;
}

#[tokio::test]
async fn watch_of_a_removed_gateway_fails() {
    let cluster = Cluster::start(1).await;
    let mut watch = register_gateway(&cluster).await.watch::<GatewayView>(path::GATEWAY_WATCH);
    watch.next_event().await.unwrap();
    cluster.operator.delete("/v1/gateways/gateway-1").send_for_bytes().await.unwrap();
    wait_until("an error", async || watch.next_event().await.is_err()).await;
    assert_eq!(get_error_code(watch.next_event().await), ErrorCode::NotFound);
}
