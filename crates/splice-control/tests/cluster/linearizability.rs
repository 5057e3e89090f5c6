//! Checks a history of reads and writes on every node, under faults, with Porcupine.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures_util::future::join_all;
use porcupine_rs::{Model, Operation, check_operations};
use rustix::process::Signal;
use splice_api::{ErrorCode, Service, ServiceUpdate, path};
use splice_client::{ControlClient, Error};
use tokio::time::{Instant, sleep};

use crate::fixture::{Cluster, NodeProcess, create_service, wait_until};

/// Sets how often the test goes through all faults. The default is 1.
const ROUND_COUNT_VARIABLE: &str = "SPLICE_FAULT_ROUNDS";
const SERVICE_PATH: &str = "/v1/services/register";
const CLIENTS_PER_NODE: usize = 3;
const WRITES_PER_PHASE: usize = 10;

/// A label of one service. Each write stores a new value.
#[derive(Clone)]
struct Register;

#[derive(Debug, Clone)]
enum Access {
    Read(u64),
    Write(u64),
    Swap { expected: u64, value: u64 },
    FailedSwap { expected: u64 },
}

impl Model for Register {
    type State = u64;
    type Op = Access;
    type Metadata = ();

    fn init() -> u64 {
        0
    }

    fn step(&state: &u64, access: &Access) -> (bool, u64) {
        match *access {
            Access::Read(value) => (value == state, state),
            Access::Write(value) => (true, value),
            Access::Swap { expected, value } => (expected == state, value),
            Access::FailedSwap { expected } => (expected != state, state),
        }
    }
}

struct History {
    started_at: Instant,
    operations: RefCell<Vec<Operation<Register>>>,
    write_count: Cell<usize>,
    is_finished: Cell<bool>,
}

fn build_operation(call_time: i64, return_time: i64, op: Access) -> Operation<Register> {
    Operation { client_id: None, call_time, return_time, op, metadata: None }
}

impl History {
    fn get_time(&self) -> i64 {
        self.started_at.elapsed().as_nanos() as i64
    }

    fn record_access(&self, call_time: i64, access: Access) {
        self.write_count.update(|count| count + usize::from(matches!(access, Access::Write(_))));
        self.operations.borrow_mut().push(build_operation(call_time, self.get_time(), access));
    }

    async fn wait_for_writes(&self) {
        let expected_count = self.write_count.get() + WRITES_PER_PHASE;
        wait_until("more writes", async || self.write_count.get() >= expected_count).await;
    }
}

/// Repeats each call, with its idempotency key, until the node answers. So every outcome is known.
async fn run_client(client: ControlClient, is_writer: bool, history: &History) {
    while !history.is_finished.get() {
        sleep(Duration::from_millis(rand::random_range(0..8))).await;
        let call_time = history.get_time();
        let service: Service = client.get(SERVICE_PATH).send().await.unwrap();
        let expected = service.labels.get("value").map_or(0, |value| value.parse().unwrap());
        history.record_access(call_time, Access::Read(expected));
        if !is_writer {
            continue;
        }
        let (value, is_conditional): (u64, bool) = rand::random();
        let update = ServiceUpdate {
            labels: Some([("value".into(), value.to_string())].into()),
            expected_version: is_conditional.then_some(service.version),
            ..ServiceUpdate::default()
        };
        let call_time = history.get_time();
        let access = match client.patch(SERVICE_PATH).json(&update).send::<Service>().await {
            Ok(_) if is_conditional => Access::Swap { expected, value },
            Ok(_) => Access::Write(value),
            Err(Error::Api(error)) if error.code == ErrorCode::VersionMismatch => {
                Access::FailedSwap { expected }
            }
            Err(error) => panic!("the write failed: {error}"),
        };
        history.record_access(call_time, access);
    }
}

type Step = fn(&mut Cluster, usize);

/// Each fault of the leader, with the step that ends it.
const FAULTS: [(Step, Step); 6] = [
    (|cluster, index| cluster.nodes[index].kill(), |cluster, index| cluster.nodes[index].start()),
    (
        |cluster, index| cluster.nodes[index].send_signal(Signal::STOP),
        |cluster, index| cluster.nodes[index].send_signal(Signal::CONT),
    ),
    (|cluster, index| cluster.isolate_node(Some(index)), |cluster, _| cluster.isolate_node(None)),
    (
        |cluster, index| cluster.nodes[index].kill_and_remove_mark(),
        |cluster, index| cluster.nodes[index].start(),
    ),
    (
        |cluster, index| cluster.nodes[index].kill(),
        |cluster, index| {
            cluster.nodes[index].erase_disk();
            cluster.nodes[index].start();
        },
    ),
    (
        |cluster, _| {
            cluster.nodes.iter_mut().for_each(NodeProcess::kill_and_remove_mark);
            cluster.nodes.iter_mut().for_each(NodeProcess::start);
        },
        |_, _| {},
    ),
];

async fn inject_faults(cluster: &mut Cluster, history: &History) {
    let round_count = std::env::var(ROUND_COUNT_VARIABLE).map_or(1, |count| count.parse().unwrap());
    for (start_fault, end_fault) in FAULTS.repeat(round_count) {
        let leader = cluster.find_leader().await;
        start_fault(cluster, leader);
        history.wait_for_writes().await;
        end_fault(cluster, leader);
        let client = cluster.get_node_client(leader);
        wait_until("three voters", async || {
            client.get(path::MEMBERS).send::<Vec<serde_json::Value>>().await.unwrap().len() == 3
        })
        .await;
        history.wait_for_writes().await;
    }
    history.is_finished.set(true);
}

#[tokio::test]
async fn history_is_linearizable_under_crashes_pauses_partitions_and_disk_loss() {
    let mut cluster = Cluster::start(3).await;
    create_service(&cluster.operator, "register").await.unwrap();
    let history = History {
        started_at: Instant::now(),
        operations: RefCell::default(),
        write_count: Cell::default(),
        is_finished: Cell::default(),
    };
    let clients = join_all((0..3 * CLIENTS_PER_NODE).map(|index| {
        run_client(
            cluster.get_node_client(index / CLIENTS_PER_NODE),
            index % CLIENTS_PER_NODE != 0,
            &history,
        )
    }));
    tokio::join!(clients, inject_faults(&mut cluster, &history));
    let operations = history.operations.into_inner();
    println!("checking {} operations", operations.len());
    assert!(check_operations(&operations));
}

#[test]
fn checker_rejects_a_stale_read_and_a_lost_update() {
    let check_sequence = |first, second| {
        check_operations(&[build_operation(0, 1, first), build_operation(2, 3, second)])
    };
    assert!(check_sequence(Access::Write(1), Access::Read(1)));
    assert!(!check_sequence(Access::Write(1), Access::Read(0)));
    assert!(!check_sequence(Access::Write(1), Access::Swap { expected: 0, value: 2 }));
}
