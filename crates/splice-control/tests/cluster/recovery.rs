//! Restarts, lost and old disks, member changes and overrides.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use splice_api::{AddMemberRequest, Member, path};
use splice_client::Error;
use splice_control::{Recovery, recover_node};

use crate::fixture::{Cluster, NodeProcess, create_service, list_service_names, wait_until};

/// Longer than an election.
const REFUSAL_PERIOD: Duration = Duration::from_secs(3);

async fn assert_unavailable(cluster: &Cluster) {
    let result =
        cluster.operator.get(path::SERVICES).timeout(REFUSAL_PERIOD).send_for_bytes().await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "the cluster answered {result:?}");
}

async fn assert_services_everywhere(cluster: &Cluster, expected: &[&str]) {
    for index in 0..cluster.nodes.len() {
        assert_eq!(list_service_names(&cluster.get_node_client(index)).await, expected);
    }
}

async fn wait_for_replacement(cluster: &Cluster, old: &Member) {
    wait_until("the new member id", async || {
        let members = cluster.list_members().await;
        members.len() == cluster.nodes.len()
            && members.iter().all(|member| member.is_voter && member.member_id != old.member_id)
    })
    .await;
}

/// Returns a stopped cluster in which only nodes 0 and 1 have the service `acknowledged`. Node 1
/// has a saved disk without it.
async fn write_without_last_node() -> (Cluster, Vec<Member>) {
    let mut cluster = Cluster::start(3).await;
    cluster.nodes[1].kill();
    cluster.nodes[1].save_disk();
    cluster.nodes[1].start();
    cluster.nodes[2].kill();
    create_service(&cluster.operator, "acknowledged").await.unwrap();
    let members = cluster.list_members().await;
    cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    (cluster, members)
}

/// Checks that node 1, after `damage`, forms no quorum with the node that lacks the write.
async fn check_damaged_node(damage: impl Fn(&mut NodeProcess)) -> (Cluster, Member) {
    let (mut cluster, members) = write_without_last_node().await;
    damage(&mut cluster.nodes[1]);
    cluster.nodes[1..].iter_mut().for_each(NodeProcess::start);
    assert_unavailable(&cluster).await;
    cluster.nodes[0].start();
    assert_services_everywhere(&cluster, &["acknowledged"]).await;
    (cluster, members[1].clone())
}

#[tokio::test]
async fn empty_or_old_disk_never_outvotes_an_acknowledged_write() {
    let check_rejoin = async |damage: fn(&mut NodeProcess)| {
        let (cluster, old_member) = check_damaged_node(damage).await;
        wait_for_replacement(&cluster, &old_member).await;
    };
    tokio::join!(
        check_rejoin(|node| node.erase_disk()),
        check_rejoin(|node| node.restore_disk()),
        check_damaged_node(|node| {
            node.kill_and_remove_mark();
            node.restore_disk();
        }),
    );
}

/// Also proves that the scenario above loses the write when the check is skipped.
#[tokio::test]
async fn trust_disk_override_starts_even_an_old_disk() {
    let (mut cluster, _) = write_without_last_node().await;
    cluster.nodes[1].restore_disk();
    recover_node(&cluster.nodes[1].config, Recovery::TrustDisk).unwrap();
    cluster.nodes[1..].iter_mut().for_each(NodeProcess::start);
    assert!(list_service_names(&cluster.operator).await.is_empty());
}

#[tokio::test]
async fn process_restart_needs_only_a_majority() {
    let (mut cluster, members) = write_without_last_node().await;
    cluster.nodes[1..].iter_mut().for_each(NodeProcess::start);
    assert_eq!(list_service_names(&cluster.operator).await, ["acknowledged"]);
    assert_eq!(cluster.list_members().await[1].member_id, members[1].member_id);
}

#[tokio::test]
async fn reboot_of_every_node_with_one_old_disk_keeps_the_write() {
    let (mut cluster, _) = write_without_last_node().await;
    cluster.nodes.iter_mut().for_each(NodeProcess::kill_and_remove_mark);
    cluster.nodes[1].restore_disk();
    // The two nodes without the write campaign first.
    cluster.nodes[0].config.election_timeout_ms = 3000;
    cluster.nodes.iter_mut().for_each(NodeProcess::start);
    assert_services_everywhere(&cluster, &["acknowledged"]).await;
}

#[tokio::test]
async fn rebooted_node_rejoins_through_a_quorum_while_a_peer_is_down() {
    let mut cluster = Cluster::start(5).await;
    let members = cluster.list_members().await;
    cluster.nodes[0].kill();
    cluster.nodes[1].kill_and_remove_mark();
    cluster.nodes[1].start();
    wait_for_replacement(&cluster, &members[1]).await;
}

#[tokio::test]
async fn operator_adds_and_removes_members() {
    let mut cluster = Cluster::start(1).await;
    let remove_member = async |cluster: &Cluster, name| {
        cluster
            .operator
            .delete(path::fill_parameter(path::MEMBER, name))
            .send::<Vec<Member>>()
            .await
    };
    create_service(&cluster.operator, "kept").await.unwrap();
    let error = remove_member(&cluster, "control-0").await.unwrap_err();
    assert!(error.to_string().contains("leaves no quorum"), "{error}");

    cluster.create_node().await.start();
    let node = &cluster.nodes[1];
    wait_until("the refusal", async || node.read_log().contains("an operator must add it")).await;
    let request = AddMemberRequest { name: node.peer.name.clone(), address: node.peer.address };
    let members: Vec<Member> =
        cluster.operator.post(path::MEMBERS).json(&request).send().await.unwrap();
    assert_eq!(members.iter().filter(|member| member.is_voter).count(), 2);

    assert_eq!(remove_member(&cluster, "control-0").await.unwrap().len(), 1);
    cluster.nodes[0].kill();
    assert_eq!(list_service_names(&cluster.operator).await, ["kept"]);
}

#[tokio::test]
async fn forced_new_cluster_reuses_no_version() {
    let mut cluster = Cluster::start(3).await;
    // A node outside the write's quorum may apply it before its own disk has it.
    cluster.nodes[2].kill();
    create_service(&cluster.operator, "kept").await.unwrap();
    cluster.nodes[2].start();
    assert_services_everywhere(&cluster, &["kept"]).await;
    cluster.nodes[0].kill();
    let lost = create_service(&cluster.operator, "lost").await.unwrap();
    let backup = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&backup, cluster.operator.get(path::BACKUP).send_for_bytes().await.unwrap())
        .unwrap();
    cluster.nodes.iter_mut().for_each(NodeProcess::kill);

    recover_node(&cluster.nodes[0].config, Recovery::ForceNewCluster { backup_file: None })
        .unwrap();
    cluster.nodes[0].start();
    assert_eq!(list_service_names(&cluster.operator).await, ["kept"]);
    let next = create_service(&cluster.operator, "next").await.unwrap();
    assert!(next.version > lost.version);

    cluster.nodes[0].kill();
    cluster.nodes[0].erase_disk();
    let backup_file = Some(backup.path().to_owned());
    recover_node(&cluster.nodes[0].config, Recovery::ForceNewCluster { backup_file }).unwrap();
    cluster.nodes[0].start();
    assert_eq!(list_service_names(&cluster.operator).await, ["kept", "lost"]);
    assert!(create_service(&cluster.operator, "last").await.unwrap().version > next.version);
}

#[tokio::test]
async fn full_disk_stops_the_node_without_a_false_acknowledgement() {
    let mut cluster = Cluster::start(1).await;
    create_service(&cluster.operator, "before").await.unwrap();
    let limit = Rlimit { current: Some(4096), maximum: Some(4096) };
    prlimit(Some(cluster.nodes[0].get_pid()), Resource::Fsize, limit).unwrap();
    assert!(create_service(&cluster.operator.with_timeout(REFUSAL_PERIOD), "after").await.is_err());
    let child = cluster.nodes[0].child.as_mut().unwrap();
    wait_until("the exit", async || {
        child.try_wait().unwrap().is_some_and(|status| status.code() == Some(1))
    })
    .await;
    assert!(cluster.nodes[0].read_log().contains("File too large"));
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    assert_eq!(list_service_names(&cluster.operator).await, ["before"]);
}

#[tokio::test]
async fn sigterm_transfers_leadership_and_exits_cleanly() {
    let mut cluster = Cluster::start(3).await;
    let leader = cluster.find_leader().await;
    cluster.nodes[leader].send_signal(Signal::TERM);
    let child = cluster.nodes[leader].child.as_mut().unwrap();
    wait_until("the exit", async || {
        child.try_wait().unwrap().is_some_and(|status| status.success())
    })
    .await;
    assert_ne!(cluster.find_leader().await, leader);
}

async fn add_member(cluster: &Cluster, index: usize) -> Result<(), Error> {
    let node = &cluster.nodes[index];
    wait_until("the refusal", async || node.read_log().contains("must add it")).await;
    let request = AddMemberRequest { name: node.peer.name.clone(), address: node.peer.address };
    cluster.operator.post(path::MEMBERS).json(&request).send_for_bytes().await.map(drop)
}

/// Makes the growth record unwritable, as under systemd.
fn block_growth_record(node: &NodeProcess) {
    let file = node.config.intermediate_key_file.with_file_name("growth.json");
    let _ = std::fs::remove_file(&file);
    std::fs::create_dir(file).unwrap();
}

async fn has_reboot_warning(cluster: &Cluster) -> bool {
    let status: splice_api::Status = cluster.operator.get(path::STATUS).send().await.unwrap();
    status.problems.iter().any(|problem| problem.message.starts_with("after a reboot"))
}

/// Starts node 0, which must wait for its silent members and accept no write.
async fn assert_first_node_waits_at_start(cluster: &mut Cluster) {
    let node = &mut cluster.nodes[0];
    // The delay of the first election, which would otherwise hide the write, is then 0.6 s.
    node.config.election_timeout_ms = 100;
    node.start();
    wait_until("the wait", async || node.read_log().contains("silent members")).await;
    let client = cluster.get_node_client(0).with_timeout(2 * REFUSAL_PERIOD);
    assert!(matches!(create_service(&client, "lost").await, Err(Error::Timeout { .. })));
}

async fn add_two_members(cluster: &mut Cluster) {
    block_growth_record(&cluster.nodes[0]);
    for _ in 1..3 {
        cluster.create_node().await.start();
    }
    let error = add_member(cluster, 1).await.unwrap_err();
    assert!(error.to_string().contains("control_addresses"), "{error}");
    // The restart applies the `control_addresses` that list the new nodes.
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    assert!(has_reboot_warning(cluster).await);
    for index in 1..3 {
        add_member(cluster, index).await.unwrap();
    }
}

fn list_only_own_address(node: &mut NodeProcess) {
    node.config.control_addresses = vec![node.peer.address].into();
}

#[tokio::test]
async fn only_member_does_not_wait_for_an_address_that_forwards_to_itself() {
    let mut cluster = Cluster::start(1).await;
    create_service(&cluster.operator, "kept").await.unwrap();
    let node = &mut cluster.nodes[0];
    block_growth_record(node);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    node.config.control_addresses = vec![listener.local_addr().unwrap()].into();
    let address = node.config.listen_address;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = tokio::net::TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    node.kill_and_remove_mark();
    node.start();
    assert_eq!(list_service_names(&cluster.operator).await, ["kept"]);
}

#[tokio::test]
async fn isolated_disk_of_the_only_member_accepts_no_write_and_then_rejoins() {
    restore_isolated_disk(false).await;
}

#[tokio::test]
async fn growth_record_exposes_an_old_disk_whose_configuration_lists_no_other_node() {
    restore_isolated_disk(true).await;
}

async fn restore_isolated_disk(has_growth_record: bool) {
    let mut cluster = Cluster::start(1).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].save_disk();
    cluster.nodes[0].start();
    if has_growth_record {
        for index in 1..3 {
            cluster.create_node().await.start();
            add_member(&cluster, index).await.unwrap();
        }
        list_only_own_address(&mut cluster.nodes[0]);
    } else {
        add_two_members(&mut cluster).await;
    }
    cluster.nodes[0].kill_and_remove_mark();
    create_service(&cluster.operator, "kept").await.unwrap();
    cluster.isolate_node(Some(0));
    let founder = &mut cluster.nodes[0];
    founder.restore_disk();
    assert_first_node_waits_at_start(&mut cluster).await;
    cluster.isolate_node(None);
    assert_services_everywhere(&cluster, &["kept"]).await;
}

#[tokio::test]
async fn copy_of_the_whole_machine_waits_for_the_listed_nodes() {
    let mut cluster = Cluster::start(1).await;
    for _ in 1..3 {
        cluster.create_node().await.start();
    }
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    create_service(&cluster.operator, "early").await.unwrap();
    let founder = &mut cluster.nodes[0];
    founder.kill();
    founder.save_disk();
    let record_file = founder.config.intermediate_key_file.with_file_name("growth.json");
    let old_record = std::fs::read(&record_file).ok();
    founder.start();
    for index in 1..3 {
        add_member(&cluster, index).await.unwrap();
    }
    cluster.nodes[0].kill_and_remove_mark();
    create_service(&cluster.operator, "kept").await.unwrap();
    cluster.isolate_node(Some(0));
    let founder = &mut cluster.nodes[0];
    founder.restore_disk();
    match old_record {
        Some(content) => std::fs::write(&record_file, content).unwrap(),
        None => std::fs::remove_file(&record_file).unwrap(),
    }
    assert_first_node_waits_at_start(&mut cluster).await;
    cluster.isolate_node(None);
    assert_services_everywhere(&cluster, &["early", "kept"]).await;
}

#[tokio::test]
async fn copy_of_the_whole_machine_from_after_an_override_waits_for_the_listed_nodes() {
    let mut cluster = Cluster::start(3).await;
    cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    let survivor = &mut cluster.nodes[0];
    recover_node(&survivor.config, Recovery::ForceNewCluster { backup_file: None }).unwrap();
    // Whether the cluster has regrown since, nothing on this machine can tell after a reboot.
    survivor.start();
    create_service(&cluster.operator, "early").await.unwrap();
    let survivor = &mut cluster.nodes[0];
    survivor.kill_and_remove_mark();
    assert_first_node_waits_at_start(&mut cluster).await;
}

#[tokio::test]
async fn disk_of_the_only_member_accepts_no_write_before_later_members_can_call() {
    let mut cluster = Cluster::start(1).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].save_disk();
    cluster.nodes[0].start();
    add_two_members(&mut cluster).await;
    cluster.nodes[0].kill_and_remove_mark();
    create_service(&cluster.operator, "kept").await.unwrap();
    cluster.isolate_node(Some(0));
    let founder = &mut cluster.nodes[0];
    founder.restore_disk();
    list_only_own_address(founder);
    founder.config.election_timeout_ms = 8_000;
    founder.start();
    let client = cluster.get_node_client(0).with_timeout(2 * REFUSAL_PERIOD);
    assert!(matches!(create_service(&client, "lost").await, Err(Error::Timeout { .. })));
    cluster.isolate_node(None);
    wait_until("the exit", async || cluster.nodes[0].read_log().contains("cluster grew")).await;
}

#[tokio::test]
async fn disk_from_before_the_cluster_grew_leaves_no_second_cluster() {
    for is_growth_recorded in [true, false] {
        let mut cluster = Cluster::start(1).await;
        add_two_members(&mut cluster).await;
        cluster.nodes[0].kill_and_remove_mark();
        create_service(&cluster.operator, "kept").await.unwrap();
        let peers: Vec<_> = cluster.nodes.iter().map(|node| node.peer.clone()).collect();
        cluster.isolate_node(Some(0));
        let founder = &mut cluster.nodes[0];
        founder.restore_disk();
        let addresses = founder.config.control_addresses.clone();
        list_only_own_address(founder);
        if is_growth_recorded {
            splice_control::record_planned_members(&founder.config.data_directory, &peers).unwrap();
        }
        founder.start();
        if is_growth_recorded {
            wait_until("the wait", async || founder.read_log().contains("silent members")).await;
            cluster.isolate_node(None);
        } else {
            list_service_names(&cluster.get_node_client(0)).await;
            cluster.isolate_node(None);
            let founder = &mut cluster.nodes[0];
            wait_until("the exit", async || founder.read_log().contains("cluster grew")).await;
            founder.kill();
            founder.config.control_addresses = addresses;
            founder.start();
        }
        assert_services_everywhere(&cluster, &["kept"]).await;
    }
}

#[tokio::test]
async fn forced_new_cluster_waits_for_no_planned_member_after_a_reboot() {
    let mut cluster = Cluster::start(1).await;
    create_service(&cluster.operator, "kept").await.unwrap();
    add_two_members(&mut cluster).await;
    cluster.nodes.iter_mut().for_each(NodeProcess::kill);
    let peers: Vec<_> = cluster.nodes.iter().map(|node| node.peer.clone()).collect();
    let founder = &mut cluster.nodes[0];
    splice_control::record_planned_members(&founder.config.data_directory, &peers).unwrap();
    recover_node(&founder.config, Recovery::ForceNewCluster { backup_file: None }).unwrap();
    founder.start();
    wait_until("the warning", async || has_reboot_warning(&cluster).await).await;
    let founder = &mut cluster.nodes[0];
    founder.kill_and_remove_mark();
    list_only_own_address(founder);
    founder.start();
    assert_eq!(list_service_names(&cluster.operator).await, ["kept"]);
}
