//! Keeps each UDP flow on its socket, where several sockets have one address.
//!
//! Linux selects a member of a `SO_REUSEPORT` group by a hash with a secret of the host. So each
//! group gets a BPF program with a fixed hash, and the target binds the members in the source's
//! order. See `journal/image-udp-groups.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use libc::{
    BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_JA, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_MISC,
    BPF_MOD, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SOL_SOCKET,
};
use parking_lot::Mutex;

use super::diagnostics::DiagnosticsSocket;
use super::support::list_socket_inodes;
use super::tcp::read_addresses;
use super::udp::DatagramSender;
use crate::ProgramOptions;
use crate::engine::process::{Fields, Process, list_children};
use crate::engine::sys::descriptor::{get_option, set_filter_option, set_option};

/// A change of a group takes effect after one or two of these. In that time, a socket for a single
/// client has been connected.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// While no group has a BPF program, an update is skipped for each this many sockets.
const SOCKET_COUNT_PER_SKIP: usize = 256;
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// `SKF_NET_OFF`: the offset of the IP header in a filter's loads.
const IP_HEADER: u32 = -0x10_0000_i32 as u32;
const HASH_MULTIPLIER: u32 = 0x9e37_79b1;

/// The addresses that the program has bound with `SO_REUSEPORT`.
#[derive(Default)]
pub struct UdpGroups(Mutex<State>);

#[derive(Default)]
struct State {
    groups: BTreeMap<SocketAddr, Group>,
    has_updater: bool,
    /// Whether the program has attached or detached a BPF program itself. No group has ours then.
    has_own_selector: bool,
    /// The number of periodic updates that may still be skipped.
    skip_count: usize,
}

#[derive(Default)]
struct Group {
    /// The inodes of the unconnected sockets at the last update.
    members: Vec<u64>,
    /// The number of members among which the BPF program selects, or 0 without one.
    selected_count: usize,
    /// Linux skips connected members only if no program selects them.
    has_had_connection: bool,
    /// The namespace's count of read datagrams at the first member's `bind`.
    initial_read_count: Option<u64>,
}

/// Where the program's processes and sockets are.
#[derive(Clone)]
pub struct GroupScope {
    pub options: ProgramOptions,
    pub root_host_pid: i32,
}

impl UdpGroups {
    /// Call it after UDP sockets with `SO_REUSEPORT` have been bound. `address` is theirs, if it is
    /// only one socket.
    pub fn add_members(
        self: &Arc<Self>,
        scope: GroupScope,
        address: Option<SocketAddr>,
    ) -> Result<()> {
        let mut state = self.0.lock();
        if state.has_own_selector {
            return Ok(());
        }
        if !state.has_updater {
            let (groups, scope) = (Arc::downgrade(self), scope.clone());
            let builder = std::thread::Builder::new().name("image-udp".into());
            state.has_updater = builder.spawn(move || run_updater(&groups, &scope)).is_ok();
        }
        if let Some(address) = address
            && !state.is_starting_group(&scope, address)?
        {
            return Ok(());
        }
        state.update_groups(&scope, false)
    }

    /// Leaves the selection in all groups to the program. Call it before its own attachment runs.
    pub fn detach_selectors(&self, scope: &GroupScope) -> Result<()> {
        let mut state = self.0.lock();
        state.has_own_selector = true;
        let result = if state.has_selector() { state.update_groups(scope, true) } else { Ok(()) };
        state.groups.clear();
        result
    }

    /// Returns the inodes of the sockets that share an address, in the order in which to bind them.
    /// The program must be stopped. `sockets` has the address of each of its UDP sockets.
    pub fn list_bind_order(
        &self,
        options: &ProgramOptions,
        sockets: &BTreeMap<u64, SocketAddr>,
        duplicate_socket: impl Fn(u64) -> Result<OwnedFd>,
    ) -> Result<Vec<u64>> {
        let ports = BTreeSet::from_iter(sockets.values().map(SocketAddr::port));
        if ports.len() == sockets.len() {
            return Ok(Vec::new());
        }
        let (state, mut order) = (self.0.lock(), Vec::new());
        for (address, (mut members, _)) in list_addresses(options)?.0 {
            members.retain(|inode| sockets.contains_key(inode));
            if members.len() < 2 {
                continue;
            }
            if state.groups.get(&address).is_some_and(|it| it.selected_count >= members.len()) {
                let others = sockets
                    .iter()
                    .filter(|(inode, it)| it.port() == address.port() && !members.contains(inode));
                let inodes = members.iter().chain(others.clone().map(|(inode, _)| inode));
                let duplicates =
                    inodes.map(|it| duplicate_socket(*it)).collect::<Result<Vec<_>>>()?;
                let result = find_probe_address(address, &others.map(|(_, it)| it.ip()).collect())
                    .and_then(|it| probe_order(options, it, &duplicates, members.len()));
                // The order of the binds is also the kernel's, unless a member has been closed.
                match result {
                    Ok(indexes) => members = indexes.into_iter().map(|it| members[it]).collect(),
                    Err(error) => tracing::warn!(
                        "cannot probe the order of the UDP sockets on {address}, so flows may \
                         change their socket: {error:#}"
                    ),
                }
            }
            order.extend(members);
        }
        Ok(order)
    }
}

/// Returns the local address of the socket `fd` of the stopped thread `host_tid`.
pub fn read_bound_address(host_tid: i32, fd: i32) -> Result<SocketAddr> {
    let host_pid = Fields::read(format!("/proc/{host_tid}/status"))?.parse("Tgid")?;
    Ok(read_addresses(&Process::open(host_pid)?.duplicate_descriptor(fd)?)?.0)
}

fn run_updater(groups: &Weak<UdpGroups>, scope: &GroupScope) {
    loop {
        std::thread::sleep(UPDATE_INTERVAL);
        let Some(groups) = groups.upgrade() else { return };
        let mut state = groups.0.lock();
        if state.has_own_selector {
            return;
        }
        if state.skip_count > 0 && !state.has_selector() {
            state.skip_count -= 1;
        } else if let Err(error) = state.update_groups(scope, true) {
            tracing::debug!("cannot update the groups of UDP sockets: {error:#}");
        }
    }
}

impl State {
    fn has_selector(&self) -> bool {
        self.groups.values().any(|group| group.selected_count > 0)
    }

    /// Returns whether a `bind` to `address` has enlarged a group that needs an update at once.
    /// Unlike an update, this does not list the sockets, of which a server may have one per client.
    fn is_starting_group(&mut self, scope: &GroupScope, address: SocketAddr) -> Result<bool> {
        let group = self.groups.entry(SocketAddr::new(address.ip(), address.port())).or_default();
        if group.has_had_connection {
            return Ok(false);
        }
        let read_count = read_datagram_count(scope.root_host_pid)?;
        let is_starting = group.initial_read_count == Some(read_count);
        group.initial_read_count.get_or_insert(read_count);
        Ok(is_starting)
    }

    fn update_groups(&mut self, scope: &GroupScope, is_periodic: bool) -> Result<()> {
        let read_count = read_datagram_count(scope.root_host_pid)?;
        let (addresses, socket_count) = list_addresses(&scope.options)?;
        self.skip_count = socket_count / SOCKET_COUNT_PER_SKIP;
        self.groups.retain(|address, _| addresses.contains_key(address));
        for (address, (members, has_connection)) in addresses {
            let group = self.groups.entry(address).or_default();
            // A socket for a single client follows that client's first datagram.
            let is_starting = *group.initial_read_count.get_or_insert(read_count) == read_count;
            if !is_starting && !is_periodic {
                continue;
            }
            let is_settled = is_starting || members.iter().all(|it| group.members.contains(it));
            group.has_had_connection |= has_connection;
            group.members = members;
            let count = match group.members.len() {
                _ if group.has_had_connection || self.has_own_selector => 0,
                _ if !is_unicast(address.ip()) => 0,
                count if is_settled && (count > 1 || group.selected_count > 0) => count,
                count => group.selected_count.min(count),
            };
            if count != group.selected_count
                && let Some(socket) = find_socket(scope, group.members[0])
                && get_option(&socket, SOL_SOCKET, libc::SO_REUSEPORT).is_ok_and(|it: i32| it != 0)
            {
                match count {
                    0 => set_option(&socket, SOL_SOCKET, libc::SO_DETACH_REUSEPORT_BPF, &0)?,
                    _ => {
                        let program = build_selector(count as u32);
                        set_filter_option(&socket, libc::SO_ATTACH_REUSEPORT_CBPF, &program)?
                    }
                }
                group.selected_count = count;
            }
        }
        Ok(())
    }
}

/// Each socket on another kind of address gets every datagram.
fn is_unicast(ip: IpAddr) -> bool {
    let ip = ip.to_canonical();
    !ip.is_multicast() && ip != Ipv4Addr::BROADCAST
}

/// Each address's unconnected sockets in the order of their `bind`, and whether a connected socket
/// may be in their group.
type MembersByAddress = BTreeMap<SocketAddr, (Vec<u64>, bool)>;

/// Also returns the number of all UDP sockets.
fn list_addresses(options: &ProgramOptions) -> Result<(MembersByAddress, usize)> {
    let sockets = DiagnosticsSocket::open(&options.create_socket)?.list_udp_sockets()?;
    let (mut addresses, mut connected) = (MembersByAddress::new(), BTreeSet::new());
    for socket in sockets.iter().rev() {
        let id = &socket.socket_id;
        let address = SocketAddr::new(id.source_address, id.source_port);
        match id.destination_port {
            0 => addresses.entry(address).or_default().0.push(socket.inode.into()),
            // `connect` replaces a wildcard address.
            _ => drop(connected.insert((address.is_ipv6(), address.port()))),
        }
    }
    for (address, (_, has_connection)) in &mut addresses {
        *has_connection = connected.contains(&(address.is_ipv6(), address.port()));
    }
    Ok((addresses, sockets.len()))
}

/// Returns the number of datagrams that the processes in the namespace of `host_pid` have read.
fn read_datagram_count(host_pid: i32) -> Result<u64> {
    let ipv4 = Fields::read(format!("/proc/{host_pid}/net/snmp"))?.0;
    let ipv6 = Fields::read(format!("/proc/{host_pid}/net/snmp6")).map_or(String::new(), |it| it.0);
    let values = [(&ipv4, "Udp:"), (&ipv6, "Udp6InDatagrams")].map(|(text, key)| {
        let mut rests = text.lines().filter_map(|line| line.strip_prefix(key));
        rests.find_map(|rest| rest.split_ascii_whitespace().next()?.parse::<u64>().ok())
    });
    Ok(values.into_iter().flatten().sum())
}

fn find_socket(scope: &GroupScope, inode: u64) -> Option<OwnedFd> {
    let mut pids = vec![scope.options.init_pid, scope.root_host_pid];
    while let Some(pid) = pids.pop() {
        pids.extend(list_children(pid));
        if let Some((fd, _)) = list_socket_inodes(pid).find(|(_, other)| *other == inode) {
            let socket = Process::open(pid).ok()?.duplicate_descriptor(fd).ok()?;
            return (rustix::fs::fstat(&socket).ok()?.st_ino == inode).then_some(socket);
        }
    }
    None
}

fn build_instruction(code: u32, operand: u32, [jt, jf]: [u8; 2]) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt, jf, k: operand }
}

/// Returns the program that selects one of `count` members by the sender's address. A probe comes
/// from port 0, and has the index as its payload.
fn build_selector(count: u32) -> Vec<libc::sock_filter> {
    let step = |code, operand| build_instruction(code, operand, [0, 0]);
    let load = |size, offset| step(BPF_LD | size | BPF_ABS, IP_HEADER + offset);
    let mix = [step(BPF_ALU | BPF_MUL | BPF_K, HASH_MULTIPLIER), step(BPF_MISC | BPF_TAX, 0)];
    let mut program = vec![load(BPF_B, 0), step(BPF_ALU | BPF_RSH | BPF_K, 4)];
    program.push(build_instruction(BPF_JMP | BPF_JEQ | BPF_K, 4, [0, 5]));
    // The last word of the source address goes to X, and the source port to A.
    program.extend([load(BPF_W, 12), mix[0], mix[1], load(BPF_H, 20), step(BPF_JMP | BPF_JA, 4)]);
    program.extend([load(BPF_W, 20), mix[0], mix[1], load(BPF_H, 40)]);
    program.push(build_instruction(BPF_JMP | BPF_JEQ | BPF_K, 0, [0, 2]));
    program.extend([step(BPF_LD | BPF_W | BPF_ABS, 0), step(BPF_RET | BPF_A, 0)]);
    program.extend([
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
        mix[0],
        step(BPF_ALU | BPF_RSH | BPF_K, 16),
    ]);
    program.extend([step(BPF_ALU | BPF_MOD | BPF_K, count), step(BPF_RET | BPF_A, 0)]);
    program
}

/// Returns a destination that reaches the group on `address`. Other sockets of that port have
/// `other_ips`, and take precedence over a wildcard.
fn find_probe_address(address: SocketAddr, other_ips: &BTreeSet<IpAddr>) -> Result<SocketAddr> {
    let candidates = match address.ip().to_canonical() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => {
            (1..=254).rev().map(|host| IpAddr::from([127, 0, 0, host])).collect()
        }
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => vec![Ipv6Addr::LOCALHOST.into()],
        _ => return Ok(address),
    };
    let is_free = |ip: &IpAddr| other_ips.iter().all(|other| other.to_canonical() != *ip);
    let ip =
        candidates.into_iter().find(is_free).context("other sockets have the loopback address")?;
    Ok(SocketAddr::new(ip, address.port()))
}

/// Returns the indexes of the first `member_count` of `sockets` in the kernel's order, which a
/// `close` changes and no interface shows. `sockets` are all of that port. Each drops the probes,
/// and counts them.
fn probe_order(
    options: &ProgramOptions,
    address: SocketAddr,
    sockets: &[OwnedFd],
    member_count: usize,
) -> Result<Vec<usize>> {
    let filter = [
        build_instruction(BPF_LD | BPF_H | BPF_ABS, 0, [0, 0]),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, 0, [0, 1]),
        build_instruction(BPF_RET | BPF_K, 0, [0, 0]),
        build_instruction(BPF_RET | BPF_K, u32::MAX, [0, 0]),
    ];
    let result = (sockets.iter())
        .try_for_each(|socket| set_filter_option(socket, libc::SO_ATTACH_FILTER, &filter))
        .map_err(Into::into)
        .and_then(|()| send_probes(options, address, &sockets[..member_count]));
    for socket in sockets {
        let _ = set_option(socket, SOL_SOCKET, libc::SO_DETACH_FILTER, &0);
    }
    result
}

fn send_probes(
    options: &ProgramOptions,
    address: SocketAddr,
    members: &[OwnedFd],
) -> Result<Vec<usize>> {
    let read_drop_count =
        |socket| get_option(socket, SOL_SOCKET, libc::SO_MEMINFO).map(|it: [u32; 9]| it[8]);
    let drop_counts = members.iter().map(read_drop_count).collect::<Result<Vec<_>, _>>()?;
    let (mut sender, mut order) = (DatagramSender::new(&options.create_socket), Vec::new());
    let (mut unknown, deadline) =
        (Vec::from_iter(0..members.len()), Instant::now() + PROBE_TIMEOUT);
    for index in 0..members.len() as u32 {
        sender.send(SocketAddr::new(address.ip(), 0), address, &index.to_be_bytes())?;
        let has_dropped =
            |it: &usize| read_drop_count(&members[*it]).ok() != Some(drop_counts[*it]);
        let position = loop {
            let is_late = Instant::now() > deadline;
            if let Some(position) = unknown.iter().position(has_dropped) {
                break position;
            }
            ensure!(!is_late, "probe {index} did not arrive within {PROBE_TIMEOUT:?}");
            std::thread::yield_now();
        };
        order.push(unknown.swap_remove(position));
    }
    Ok(order)
}
