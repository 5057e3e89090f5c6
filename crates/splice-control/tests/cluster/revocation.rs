//! Revocations and removals of members, on a lagging node and when they are repeated.

use std::time::{Duration, SystemTime};

use splice_api::{
    AddMemberRequest, Committed, ErrorCode, KeyAdmission, Member, RevocationRequest, path,
};
use splice_identity::{DEFAULT_LIFETIME, Identity};
use tokio::time::sleep;

use crate::fixture::{Cluster, create_service, get_error_code, list_service_names, wait_until};

async fn revoke_subject(cluster: &Cluster, subject: &str) -> Committed {
    let body = RevocationRequest { target: subject.into() };
    let request = cluster.operator.post(path::REVOCATIONS).json(&body);
    request.idempotency_key(subject).send().await.unwrap()
}

#[tokio::test]
async fn node_that_missed_a_revocation_refuses_the_key() {
    let cluster = Cluster::start(3).await;
    let follower = (cluster.find_leader().await + 1) % 3;
    let addresses = cluster.get_node_client(follower).addresses();
    let client = cluster.create_client("operator/former").with_addresses(addresses);
    list_service_names(&client).await;
    cluster.isolate_node(Some(follower));
    revoke_subject(&cluster, "operator/former").await;
    let heal_partition = async {
        sleep(Duration::from_millis(300)).await;
        cluster.isolate_node(None);
    };
    let read = client.get(path::BACKUP);
    let (backup, creation, ()) =
        tokio::join!(read.send_for_bytes(), create_service(&client, "new"), heal_partition);
    assert_eq!(get_error_code(backup.map(drop)), ErrorCode::Forbidden);
    assert_eq!(get_error_code(creation), ErrorCode::Forbidden);
}

#[tokio::test]
async fn revocation_covers_exactly_the_keys_issued_before_its_first_call() {
    let cluster = Cluster::start(1).await;
    let fraction_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_millis();
    sleep(Duration::from_millis(1_000 - u64::from(fraction_ms))).await;
    let earlier = cluster.create_client("operator/bob");
    let committed = revoke_subject(&cluster, "operator/bob").await;
    let later = cluster.create_client("operator/bob");
    for path in [path::SERVICES, "/v1/openapi.json"] {
        let result = earlier.get(path).send_for_bytes().await.map(drop);
        assert_eq!(get_error_code(result), ErrorCode::Forbidden);
    }
    let refusal = later.get(path::SERVICES).send_for_bytes().await.unwrap_err().to_string();
    let key_id = refusal.split_once("key ").unwrap().1.split(' ').next().unwrap().to_owned();
    let admission = KeyAdmission { subject: "operator/bob".into(), key_id };
    cluster.operator.post(path::KEYS).json(&admission).send_for_bytes().await.unwrap();
    list_service_names(&later).await;
    assert_eq!(revoke_subject(&cluster, "operator/bob").await, committed);
    list_service_names(&later).await;
}

#[tokio::test]
async fn removal_counts_no_voter_that_has_just_crashed() {
    let mut cluster = Cluster::start_with(3, |config| config.election_timeout_ms = 3_000).await;
    let leader = cluster.find_leader().await;
    cluster.nodes[(leader + 1) % 3].kill();
    let path = path::fill_parameter(path::MEMBER, &cluster.nodes[(leader + 2) % 3].peer.name);
    let result = cluster.operator.delete(path).send::<Vec<Member>>().await;
    assert_eq!(get_error_code(result), ErrorCode::Refused);
    create_service(&cluster.operator, "written").await.unwrap();
}

#[tokio::test]
async fn repeated_change_of_members_has_no_further_effect() {
    let mut cluster = Cluster::start(3).await;
    let (client, peer) = (cluster.operator.clone(), cluster.nodes[2].peer.clone());
    let client = client.with_addresses(client.addresses()[..2].to_vec());
    let build_removal = || client.delete(path::fill_parameter(path::MEMBER, &peer.name));
    let removal = build_removal();
    let remaining: Vec<Member> = removal.send().await.unwrap();

    let identity = Identity::Control { name: peer.name.clone() };
    let pem = cluster.root.issue_certificate(&identity, &[peer.address.ip()], DEFAULT_LIFETIME);
    let node = &mut cluster.nodes[2];
    node.kill();
    node.erase_disk();
    node.config.credentials.write(cluster.root.certificate_pem(), &pem.unwrap()).unwrap();
    node.start();
    wait_until("the refusal", async || node.read_log().contains("an operator must add it")).await;
    let body = AddMemberRequest { name: peer.name.clone(), address: peer.address };
    let addition = client.post(path::MEMBERS).json(&body);
    let members: Vec<Member> = addition.send().await.unwrap();

    assert_eq!(removal.send::<Vec<Member>>().await.unwrap(), remaining);
    assert_eq!(cluster.list_members().await.len(), 3);
    build_removal().send::<Vec<Member>>().await.unwrap();
    assert_eq!(addition.send::<Vec<Member>>().await.unwrap(), members);
}
