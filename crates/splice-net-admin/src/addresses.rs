//! The machine's IP addresses, and those that it uses before they are routed to it.

use std::{
    fs,
    net::{IpAddr, Ipv6Addr},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use procfs::net::TcpState;

/// Tells these routes from the one that the kernel adds for an assigned address.
const ROUTE_METRIC: &str = "7400";
/// With these minimums the kernel names only an interface's own addresses in ARP.
const IPV4_SETTINGS: [(&str, RangeInclusive<i32>); 2] =
    [("arp_ignore", 1..=i32::MAX), ("arp_announce", 2..=i32::MAX)];
/// The machine that still has the address would answer the duplicate address detection.
const IPV6_SETTINGS: [(&str, RangeInclusive<i32>); 1] = [("accept_dad", i32::MIN..=0)];

/// Addresses that sockets may use although no interface has them, until this is dropped. The
/// machine does not announce them to its neighbours.
pub struct PendingAddresses {
    ips: Vec<IpAddr>,
    replaced_settings: Vec<(PathBuf, i32)>,
}

impl PendingAddresses {
    /// It needs `CAP_NET_ADMIN`.
    pub fn add_routes(interface: &str, ips: &[IpAddr]) -> Result<Self> {
        let mut pending = Self { ips: ips.into(), replaced_settings: Vec::new() };
        if ips.iter().any(IpAddr::is_ipv4) {
            pending.clamp_settings("ipv4", interface, &IPV4_SETTINGS)?;
        }
        if ips.iter().any(IpAddr::is_ipv6) {
            pending.clamp_settings("ipv6", interface, &IPV6_SETTINGS)?;
        }
        ips.iter().try_for_each(|&ip| change_route("replace", ip))?;
        Ok(pending)
    }

    fn clamp_settings(
        &mut self,
        family: &str,
        interface: &str,
        settings: &[(&str, RangeInclusive<i32>)],
    ) -> Result<()> {
        for (key, range) in settings {
            let path =
                Path::new("/proc/sys/net").join(family).join("conf").join(interface).join(key);
            let describe_error = || format!("cannot change {}", path.display());
            let value: i32 =
                fs::read_to_string(&path).with_context(describe_error)?.trim().parse()?;
            if !range.contains(&value) {
                let clamped_value = value.clamp(*range.start(), *range.end());
                fs::write(&path, clamped_value.to_string()).with_context(describe_error)?;
                self.replaced_settings.push((path, value));
            }
        }
        Ok(())
    }

    /// Deletes the routes for `ips`, which may be those of an earlier process.
    pub fn delete_routes(ips: &[IpAddr]) {
        // It fails for a route that does not exist.
        ips.iter().for_each(|&ip| _ = change_route("delete", ip));
    }
}

impl Drop for PendingAddresses {
    fn drop(&mut self) {
        Self::delete_routes(&self.ips);
        // It fails only if the interface is gone.
        self.replaced_settings
            .iter()
            .for_each(|(path, value)| _ = fs::write(path, value.to_string()));
    }
}

/// Returns the addresses of all interfaces, in ascending order.
pub fn list_assigned_ips() -> Result<Vec<IpAddr>> {
    let interfaces = nix::ifaddrs::getifaddrs().context("cannot list the machine's addresses")?;
    let mut ips: Vec<_> = (interfaces.filter_map(|interface| interface.address))
        .filter_map(|address| {
            let ipv4 = address.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
            ipv4.or_else(|| Some(address.as_sockaddr_in6()?.ip().into()))
        })
        .collect();
    ips.sort_unstable();
    ips.dedup();
    Ok(ips)
}

/// Returns the assigned IPv6 addresses that get no packets, because their duplicate address detection
/// is running or has failed.
pub fn list_tentative_ips() -> Result<Vec<IpAddr>> {
    const PATH: &str = "/proc/net/if_inet6";
    let parse_row = |row: &str| {
        let mut fields = row.split_whitespace();
        let ip = Ipv6Addr::from(u128::from_str_radix(fields.next()?, 16).ok()?);
        let flags = u32::from_str_radix(fields.nth(3)?, 16).ok()?;
        (flags & libc::IFA_F_TENTATIVE != 0).then_some(ip.into())
    };
    let table = fs::read_to_string(PATH).with_context(|| format!("cannot read {PATH}"))?;
    Ok(table.lines().filter_map(parse_row).collect())
}

/// Counts the connections in `networks` that only the kernel holds: those that are not accepted yet, and
/// closed ones with unacknowledged output.
pub fn count_ownerless_sockets(networks: &[IpNet]) -> Result<usize> {
    let mut sockets = procfs::net::tcp()?;
    if networks.iter().any(|network| network.addr().is_ipv6()) {
        sockets.extend(procfs::net::tcp6()?);
    }
    sockets.retain(|socket| socket.inode == 0);
    sockets.retain(|socket| networks.iter().any(|it| it.contains(&socket.local_address.ip())));
    sockets.retain(|socket| !matches!(socket.state, TcpState::TimeWait | TcpState::FinWait2));
    Ok(sockets.len())
}

pub(crate) fn run_ip_command(arguments: &[&str]) -> Result<()> {
    let output = Command::new("ip").args(arguments).output().context("cannot run ip (iproute2)")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {}` failed: {}", arguments.join(" "), message.trim());
    Ok(())
}

fn change_route(verb: &str, ip: IpAddr) -> Result<()> {
    run_ip_command(&["route", verb, "local", &ip.to_string(), "dev", "lo", "metric", ROUTE_METRIC])
}
