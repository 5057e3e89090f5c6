use std::time::Duration;

use splice_api::{GatewayHeartbeat, Release, ServiceTraffic};
use splice_proto::id::{MapVersion, ServiceId};

use super::{format::*, *};
use crate::test_support::get_start_time;

fn create_table(versions: &[u64]) -> ProcessTable {
    let mut table = ProcessTable::default();
    for (index, &version) in (0..).zip(versions) {
        table.record_status(
            index,
            PredecessorStatus { applied_version: MapVersion(version), connection_count: 2 },
        );
    }
    table
}

fn create_heartbeat(silent_ids: &[u128], reachable_ids: &[u128]) -> GatewayHeartbeat {
    let [silent_services, reachable_suspects] =
        [silent_ids, reachable_ids].map(|ids| ids.iter().copied().map(ServiceId).collect());
    GatewayHeartbeat {
        applied_version: MapVersion(9),
        silent_services,
        reachable_suspects,
        release: Some(Release::get_current()),
        supports_replicas: true,
        ..GatewayHeartbeat::default()
    }
}

fn merge_heartbeat(
    table: &ProcessTable,
    elapsed_s: u64,
    mut own: GatewayHeartbeat,
) -> GatewayHeartbeat {
    table.merge_heartbeat(&mut own, get_start_time() + Duration::from_secs(elapsed_s));
    own
}

#[test]
fn node_confirms_only_the_version_of_its_slowest_process() {
    let mut table = create_table(&[7, 5, 12]);
    for (index, expected_version) in [(1, 5), (0, 7), (2, 9)] {
        let heartbeat = merge_heartbeat(&table, 0, create_heartbeat(&[], &[]));
        assert_eq!(heartbeat.applied_version, MapVersion(expected_version));
        table.remove_process(index);
    }
}

#[test]
fn node_reports_the_holders_of_each_process_that_answers() {
    let mut table = create_table(&[9]);
    let summary =
        ProcessSummary { heartbeat: create_heartbeat(&[1, 2], &[3]), ..Default::default() };
    table.record_summary(0, summary, get_start_time());
    for (elapsed_s, expected) in
        [(0, create_heartbeat(&[1], &[2, 3])), (60, create_heartbeat(&[3], &[2]))]
    {
        let heartbeat = merge_heartbeat(&table, elapsed_s, create_heartbeat(&[3], &[2]));
        assert_eq!(
            heartbeat,
            GatewayHeartbeat { connection_count: 2, upgrade_id: Some(0), ..expected }
        );
    }
}

#[test]
fn process_without_a_summary_gets_no_poll_and_has_no_release() {
    let mut table = create_table(&[9, 9]);
    let summary = ProcessSummary { heartbeat: create_heartbeat(&[], &[]), ..Default::default() };
    table.record_summary(1, summary, get_start_time());
    assert_eq!([0, 1, 1].map(|index| table.take_poll(index)), [false, true, false]);
    let heartbeat = merge_heartbeat(&table, 0, create_heartbeat(&[], &[]));
    assert_eq!(heartbeat.release, None);
}

#[test]
fn messages_are_reported_once_and_connections_each_time() {
    let create_traffic = |connection_count, message_count| {
        vec![ServiceTraffic {
            service_id: ServiceId(1),
            connection_count,
            arrival_count: 0,
            message_count,
            packet_count: 0,
        }]
    };
    let mut table = create_table(&[9]);
    for traffic in [create_traffic(5, 10), create_traffic(2, 20)] {
        table.record_summary(0, ProcessSummary { traffic, ..Default::default() }, get_start_time());
    }
    assert_eq!(table.merge_traffic(create_traffic(1, 100)), create_traffic(3, 130));
    assert_eq!(table.merge_traffic(Vec::new()), create_traffic(2, 0));
}

#[test]
fn commit_that_is_queued_at_the_timeout_counts() {
    use {PredecessorAction::*, PredecessorInput as Input};
    for (last_input, expected) in [
        (Input::Reply(Reply::Commit), Ok(Release)),
        (Input::Closed, Err(UpgradeError::Timeout(Reply::Commit))),
    ] {
        let mut predecessor = Predecessor::new(2, Duration::from_secs(1), get_start_time());
        let inputs = [
            Input::Reply(Reply::Prepared),
            Input::WorkerExported,
            Input::WorkerExported,
            Input::Timeout,
            last_input,
        ];
        let actions = inputs.map(|input| predecessor.handle_input(input, get_start_time()));
        assert_eq!(
            actions,
            [Ok(FreezeWorkers), Ok(WaitForWorker), Ok(SendEnd), Ok(ShutDownChannel), expected]
        );
    }
}

#[test]
fn tunnel_of_a_worker_that_does_not_exist_fails_the_upgrade() {
    let mut successor = Successor::new(2, 2);
    successor.handle_input(SuccessorInput::WorkersIdle).unwrap();
    let input = SuccessorInput::Tunnel { worker_index: 2, client_count: 0 };
    assert_eq!(successor.handle_input(input), Err(UpgradeError::Protocol));
}
