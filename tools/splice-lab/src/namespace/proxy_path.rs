//! Three namespaces in a row, in which each process pays only for its own side of the network.
//!
//! ```text
//! clients [internet] -- [public] proxy [private] -- [uplink] hosts
//! ```
//!
//! On loopback or a plain veth pair, a send runs the receiver's IP and TCP input and its wake-up.
//! Here a send only fills a ring. A NAPI thread polls that on a timer, as a NIC with interrupt
//! moderation does, and RPS runs the input on the receiver's cores.

use std::{
    fs::{self, File},
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::{Result, ensure};
use rustix::{
    process::Pid,
    thread::{CpuSet, sched_setaffinity},
};
use splice_init::topology::{NodeCounts, Role, Topology};

use super::{
    ANYCAST_PREFIX, NAMESPACES_DIRECTORY, PRIVATE_NETWORK, get_namespace_name, run_in_namespace,
    run_ip_batch, run_tool,
};
use crate::{
    loopback::{DEFAULT_POOL_SIZE, add_offset, create_single_machine_topology},
    syscalls::{Offload, set_offload},
};

const PROXY_PUBLIC_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const CLIENT_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
const PROXY_PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 1, 1);
const FIRST_ANYCAST_IP: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);
const PROXY_POLL_INTERVAL_NS: u32 = 300_000;
const OTHER_POLL_INTERVAL_NS: u32 = 100_000;
/// Linux's default, so that the figures do not depend on the machine's setting.
const ROUTE_OPTIONS: &str = "congctl cubic";

/// The names of the namespaces. The guard of their directory deletes them.
pub struct ProxyPath {
    pub clients: String,
    pub proxy: String,
    pub hosts: String,
}

/// The cores that process the input of each namespace, and those that poll the devices.
pub struct ReceiveCores<'a> {
    pub clients: &'a [usize],
    pub proxy: &'a [usize],
    pub hosts: &'a [usize],
    pub devices: &'a [usize],
}

/// One end of a veth pair.
struct Device<'a> {
    namespace: &'a str,
    name: &'a str,
    ip: Ipv4Addr,
    cores: &'a [usize],
}

impl ProxyPath {
    /// An address of the hosts' namespace.
    pub const HOST_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 1, 2);

    /// Creates the network of the cluster in `directory`. It needs root and iproute2.
    pub fn create(directory: &Path, cores: &ReceiveCores) -> Result<Self> {
        let prefix = get_namespace_name(directory, "")?;
        let names = ["clients", "proxy", "hosts"].map(|name| format!("{prefix}{name}"));
        run_ip_batch(None, &names.each_ref().map(|name| format!("netns add {name}")))?;
        let [clients, proxy, hosts] = names;
        let pairs = [
            format!("link add name public type veth peer name internet netns {clients}"),
            format!("link add name private type veth peer name uplink netns {hosts}"),
        ];
        run_ip_batch(Some(&proxy), &pairs)?;
        // With two device cores, each polls one device of the proxy and one other.
        let devices = [
            Device { namespace: &proxy, name: "public", ip: PROXY_PUBLIC_IP, cores: cores.proxy },
            Device { namespace: &proxy, name: "private", ip: PROXY_PRIVATE_IP, cores: cores.proxy },
            Device { namespace: &hosts, name: "uplink", ip: Self::HOST_IP, cores: cores.hosts },
            Device { namespace: &clients, name: "internet", ip: CLIENT_IP, cores: cores.clients },
        ];
        for (device, &core) in devices.iter().zip(cores.devices.iter().cycle()) {
            let is_proxy = device.namespace == proxy;
            device.configure(if is_proxy {
                PROXY_POLL_INTERVAL_NS
            } else {
                OTHER_POLL_INTERVAL_NS
            })?;
            device.start_napi_thread(core)?;
        }
        for (prefix, sender, next_hop, receiver) in [
            (ANYCAST_PREFIX, &clients, PROXY_PUBLIC_IP, &proxy),
            (&format!("{PRIVATE_NETWORK}/16"), &proxy, Self::HOST_IP, &hosts),
        ] {
            let route = format!("route add {prefix} via {next_hop} {ROUTE_OPTIONS}");
            run_ip_batch(Some(sender), &[route])?;
            run_ip_batch(Some(receiver), &[format!("route add local {prefix} dev lo")])?;
        }
        Ok(Self { clients, proxy, hosts })
    }

    /// Returns the public IP of the service at `index`, which is routed to the proxy.
    pub fn get_public_ip(index: usize) -> IpAddr {
        add_offset(FIRST_ANYCAST_IP, index).into()
    }

    /// Returns a cluster whose one gateway is the proxy.
    pub fn create_topology(&self, counts: NodeCounts) -> Result<Topology> {
        let mut topology =
            create_single_machine_topology(PRIVATE_NETWORK, counts, DEFAULT_POOL_SIZE)?;
        for node in &mut topology.nodes {
            node.namespace = Some(self.hosts.clone());
            if node.role == Role::Gateway {
                (node.namespace, node.ip) = (Some(self.proxy.clone()), PROXY_PRIVATE_IP.into());
                node.config.extend(toml::toml! { bind_wildcard = true });
            }
        }
        Ok(topology)
    }
}

impl Device<'_> {
    fn configure(&self, poll_interval_ns: u32) -> Result<()> {
        let Self { namespace, name, ip, cores } = *self;
        let subnet = ip & Ipv4Addr::new(255, 255, 255, 0);
        run_in_namespace(Some(namespace), || {
            // A veth device receives through NAPI only with GRO, and only from a peer without TSO.
            set_offload(name, Offload::TcpSegmentation, false)?;
            set_offload(name, Offload::GenericReceive, true)?;
            let commands = [
                "link set dev lo up".to_owned(),
                format!("link set dev {name} up"),
                format!("address add {ip}/24 dev {name} noprefixroute"),
                format!("route add {subnet}/24 dev {name} {ROUTE_OPTIONS}"),
            ];
            run_ip_batch(None, &commands)?;
            // Without a queue, a full ring drops packets.
            let queue = format!("qdisc replace dev {name} root pfifo limit 20000\n");
            run_tool(None, &["tc", "-batch", "-"], &queue)
        })?;
        self.write_attribute("gro_flush_timeout", &poll_interval_ns.to_string())?;
        self.write_attribute("napi_defer_hard_irqs", "50")?;
        self.write_attribute("queues/rx-0/rps_cpus", &format_core_mask(cores))
    }

    fn start_napi_thread(&self, core: usize) -> Result<()> {
        // A thread's name does not tell its namespace, so one process at a time starts one.
        let lock = File::open(NAMESPACES_DIRECTORY)?;
        lock.lock()?;
        let previous_threads = self.list_napi_threads()?;
        self.write_attribute("threaded", "1")?;
        let mut threads = self.list_napi_threads()?;
        threads.retain(|thread| !previous_threads.contains(thread));
        ensure!(!threads.is_empty(), "the NAPI thread of {} is not visible in /proc", self.name);
        let mut core_set = CpuSet::new();
        core_set.set(core);
        Ok(threads.into_iter().try_for_each(|thread| sched_setaffinity(Some(thread), &core_set))?)
    }

    fn list_napi_threads(&self) -> Result<Vec<Pid>> {
        let prefix = format!("napi/{}-", self.name);
        let parse_thread = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            fs::read_to_string(entry.path().join("comm")).ok()?.starts_with(&prefix).then_some(pid)
        };
        Ok(fs::read_dir("/proc")?.flatten().filter_map(parse_thread).collect())
    }

    /// Uses a process, since only `ip netns exec` mounts the namespace's own sysfs.
    fn write_attribute(&self, attribute: &str, value: &str) -> Result<()> {
        let path = format!("/sys/class/net/{}/{attribute}", self.name);
        run_tool(Some(self.namespace), &["tee", &path], value).map(drop)
    }
}

/// Formats `cores` as a sysfs bitmap: 32-bit words, the highest first.
fn format_core_mask(cores: &[usize]) -> String {
    let mut words = vec![0_u32; cores.iter().max().map_or(1, |core| core / 32 + 1)];
    cores.iter().for_each(|core| words[core / 32] |= 1 << (core % 32));
    words.iter().rev().map(|word| format!("{word:x}")).collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    #[test]
    fn core_mask_has_one_word_for_32_cores() {
        assert_eq!(super::format_core_mask(&[0, 4]), "11");
        assert_eq!(super::format_core_mask(&[65, 31]), "2,0,80000000");
    }
}
