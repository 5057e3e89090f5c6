//! Runs in network namespaces of its own, and is skipped without the privilege to create them.

use std::{fs::File, io::Write, os::fd::AsRawFd, process::Command};

use nix::sched::{CloneFlags, unshare};

use super::*;

const HOST_MAC: &str = "02:00:00:00:00:01";

/// A network namespace that exists while this does.
struct Namespace(File);

impl Namespace {
    /// Moves the calling thread into a new namespace.
    fn enter_new() -> Option<Self> {
        let ip_version = Command::new("ip").arg("-V").output();
        if let Err(error) = ip_version.and_then(|_| Ok(unshare(CloneFlags::CLONE_NEWNET)?)) {
            let is_required =
                std::env::var_os("CI").is_some() && rustix::process::geteuid().is_root();
            assert!(!is_required, "CI is set, so this test must run: {error}");
            // Unlike `eprintln!`, this is not captured by the test harness.
            writeln!(std::io::stderr(), "SKIPPED: needs `ip` and network namespaces: {error}")
                .unwrap();
            return None;
        }
        Some(Self(File::open("/proc/thread-self/ns/net").unwrap()))
    }

    fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    fn run_ip(&self, arguments: &str) -> String {
        let output = Command::new("nsenter")
            .args([&format!("--net={}", self.path()), "ip"])
            .args(arguments.split(' '))
            .output()
            .unwrap();
        assert!(output.status.success(), "ip {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn has_ip(&self, ip: IpAddr) -> bool {
        self.run_ip("address").contains(&format!(" {ip}/"))
    }
}

/// Returns the host, which the calling thread has entered, and its neighbour.
fn create_namespaces() -> Option<(Namespace, Namespace)> {
    let (neighbor, host) = (Namespace::enter_new()?, Namespace::enter_new()?);
    host.run_ip(&format!(
        "link add eth0 address {HOST_MAC} type veth peer eth0 netns {}",
        neighbor.path()
    ));
    for namespace in [&host, &neighbor] {
        namespace.run_ip("link set eth0 up");
    }
    host.run_ip("address add 10.0.0.1/32 dev eth0");
    Some((host, neighbor))
}

#[tokio::test]
async fn ip_is_announced_and_stays_until_its_last_user_leaves() {
    let Some((host, neighbor)) = create_namespaces() else { return };
    let manager = AddressManager::open(Some("eth0")).unwrap();
    for ip in ["10.0.0.7", "fd00::7"].map(|ip| ip.parse::<IpAddr>().unwrap()) {
        neighbor
            .run_ip(&format!("neighbor add {ip} dev eth0 lladdr 02:00:00:00:00:99 nud reachable"));
        // The link may need a moment to come up, so the first announcements may be lost.
        let announcement = async {
            while !neighbor.run_ip(&format!("neighbor show {ip}")).contains(HOST_MAC) {
                manager.add_address(InstanceId(1), (ip, 7000).into()).await.unwrap();
                std::net::TcpListener::bind((ip, 0)).unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(10), announcement).await.unwrap();

        manager.add_address(InstanceId(2), (ip, 7001).into()).await.unwrap();
        manager.remove_all_addresses(InstanceId(1)).await;
        assert!(host.has_ip(ip));
        manager.remove_address(InstanceId(2), (ip, 7001).into()).await;
        assert!(!host.has_ip(ip));
    }
}

#[tokio::test]
async fn only_ips_that_an_agent_added_are_removed() {
    let Some((host, _neighbor)) = create_namespaces() else { return };
    let [host_ip, added_ip] = [[10, 0, 0, 1], [10, 0, 0, 7]].map(IpAddr::from);
    let first_run = AddressManager::open(Some("eth0")).unwrap();
    first_run.add_address(InstanceId(1), (host_ip, 7000).into()).await.unwrap();
    first_run.add_address(InstanceId(2), (added_ip, 7000).into()).await.unwrap();
    first_run.remove_all_addresses(InstanceId(1)).await;

    AddressManager::open(Some("eth0")).unwrap().adopt_addresses(&[]).await.unwrap();
    assert!(host.has_ip(host_ip) && !host.has_ip(added_ip));
}

#[tokio::test]
async fn neighbor_that_misses_the_first_announcements_gets_a_later_one() {
    let Some((_host, neighbor)) = create_namespaces() else { return };
    let manager = AddressManager::open(Some("eth0")).unwrap();
    manager.add_address(InstanceId(1), "10.0.0.7:7000".parse().unwrap()).await.unwrap();
    sleep(Duration::from_millis(1_500)).await;
    neighbor.run_ip("neighbor replace 10.0.0.7 dev eth0 lladdr 02:00:00:00:00:99 nud reachable");
    let announcement = async {
        while !neighbor.run_ip("neighbor show 10.0.0.7").contains(HOST_MAC) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(15), announcement).await.unwrap();
}
