//! A node's resident memory, measured from outside.

use futures_util::future::try_join_all;
use splice_api::{ServiceSpec, path};

use crate::fixture::{Cluster, NodeProcess, build_spec, wait_until};

const SERVICE_COUNT: usize = 64;
const DEFINITION_BYTES: usize = 60_000;

fn read_heap_bytes(node: &NodeProcess) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.get_pid())).unwrap();
    let size = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1).unwrap();
    size.parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn buffers_of_encoded_snapshots_return_to_the_kernel() {
    let cluster = Cluster::start_with(1, |_| {}).await;
    for index in 0..SERVICE_COUNT {
        let command = vec!["x".repeat(DEFINITION_BYTES)];
        let spec = ServiceSpec { command, ..build_spec(&format!("service-{index}")) };
        cluster.operator.post(path::SERVICES).json(&spec).send_for_bytes().await.unwrap();
    }
    let limit_bytes = read_heap_bytes(&cluster.nodes[0]) + SERVICE_COUNT * DEFINITION_BYTES;
    let backup = cluster.operator.get(path::BACKUP);
    for _ in 0..4 {
        try_join_all([(); 4].map(|()| backup.send_for_bytes())).await.unwrap();
    }
    let is_within_limit = async || read_heap_bytes(&cluster.nodes[0]) < limit_bytes;
    wait_until("the heap to retain less than one snapshot", is_within_limit).await;
}
