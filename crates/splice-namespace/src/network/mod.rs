//! The network namespace. It has only a loopback device, on which every address is local.
//!
//! So the caller can connect from any client's address. The program's own connection attempts and
//! datagrams wait in the [`PacketQueue`], until the caller has decided where they go.

pub mod netlink;
mod queue;
mod rules;

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use anyhow::{Context, Result};
use socket2::{Domain, Protocol, Socket, Type};

use self::netlink::{Attributes, CREATE_FLAGS};
pub use self::queue::{PacketId, PacketQueue, ReplyQueue, Verdict};
use crate::SocketFactory;

/// The program's own address, from the range that RFC 7335 reserves for use inside one host.
pub const PROGRAM_IPV4: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 2);
/// A unique local address, so that `getaddrinfo` prefers IPv4, which a host more surely has.
pub const PROGRAM_IPV6: Ipv6Addr = Ipv6Addr::new(0xfd73, 0x706c, 0x6963, 0, 0, 0, 0, 2);
/// The loopback port whose listener gets the connections of [`Verdict::Divert`].
pub const DIVERT_PORT: u16 = 1;

const LOOPBACK_INDEX: u32 = 1;
/// A new namespace would have the kernel's defaults for these, and not the host's values.
const INHERITED_SETTINGS: [&str; 5] = [
    "core/somaxconn",
    "ipv4/tcp_keepalive_intvl",
    "ipv4/tcp_keepalive_probes",
    "ipv4/tcp_keepalive_time",
    "ipv6/bindv6only",
];
/// A move's pause carries the buffers of every slow client, and loopback needs no large ones.
/// A restore can exceed `tcp_notsent_lowat`, so whatever a program has queued fits again.
/// A connection that has a SYN cookie is reset if the accept queue is full. The relays of one
/// client address would fill the port range with `TIME_WAIT` sockets.
const FIXED_SETTINGS: &[(&str, &str)] = &[
    ("ipv4/tcp_syncookies", "0"),
    ("ipv4/tcp_tw_reuse", "1"),
    ("ipv4/ip_unprivileged_port_start", "0"),
    ("ipv4/tcp_notsent_lowat", "131072"),
    ("ipv4/tcp_rmem", "4096 131072 524288"),
    ("ipv4/tcp_wmem", "4096 16384 524288"),
];

impl SocketFactory {
    /// Returns a non-blocking socket that may use any source address, and whose packets get
    /// `verdict` without waiting in the queue.
    pub fn create_transparent_socket(
        &self,
        domain: Domain,
        kind: Type,
        protocol: Option<Protocol>,
        verdict: Verdict,
    ) -> io::Result<Socket> {
        let socket = self.create_socket(domain, kind, protocol)?;
        socket.set_nonblocking(true)?;
        socket.set_mark(verdict as u32)?;
        match domain {
            Domain::IPV6 => socket.set_ip_transparent_v6(true)?,
            _ => socket.set_ip_transparent_v4(true)?,
        }
        Ok(socket)
    }
}

/// Makes the connection of the transparent `socket` to the program's own address reach the listener
/// on `loopback_ip`, which must be transparent too.
pub fn redirect_to_loopback(socket: &Socket, loopback_ip: IpAddr) -> io::Result<()> {
    // The mark is the listener's address. IPv6 has only one on loopback.
    let ip = if let IpAddr::V4(ip) = loopback_ip { ip } else { Ipv4Addr::LOCALHOST };
    socket.set_mark(u32::from_ne_bytes(ip.octets()))
}

/// Returns whether a socket of the program, if it has one at `ip`, takes precedence over the host's.
pub fn is_internal_address(ip: IpAddr) -> bool {
    ip.is_loopback() || ip == PROGRAM_IPV4 || ip == PROGRAM_IPV6
}

pub(crate) fn read_host_settings() -> Vec<(&'static str, String)> {
    let read_setting = |name| Some((name, fs::read_to_string(get_setting_path(name)).ok()?));
    INHERITED_SETTINGS.into_iter().filter_map(read_setting).collect()
}

/// Sets up the caller's new network namespace, and returns whether it has IPv6.
pub(crate) fn configure_network(host_settings: &[(&str, String)]) -> Result<bool> {
    let socket = netlink::open_socket(libc::NETLINK_ROUTE)?;
    let send_request = |kind: u16, flags, body: Attributes| {
        netlink::send_requests(&socket, &body.into_message(kind.into(), flags), 1)
    };
    // `struct ifinfomsg`: the family and type, the index, the flags, and the mask of their change.
    let link = [0, LOOPBACK_INDEX, libc::IFF_UP as u32, libc::IFF_UP as u32];
    let body = Attributes(link.map(u32::to_ne_bytes).concat());
    send_request(libc::RTM_NEWLINK, libc::NLM_F_ACK, body)
        .context("cannot bring the loopback device up")?;
    let add_address = |family, octets: &[u8]| {
        send_request(libc::RTM_NEWADDR, CREATE_FLAGS, encode_address(family, octets))?;
        send_request(libc::RTM_NEWROUTE, CREATE_FLAGS, encode_default_route(family, octets))
    };
    add_address(libc::AF_INET as u8, &PROGRAM_IPV4.octets()).context("cannot add a route")?;
    let has_ipv6 = add_address(libc::AF_INET6 as u8, &PROGRAM_IPV6.octets()).is_ok();
    rules::install_rules(has_ipv6).context(
        "cannot install the nftables rules, which need the kernel modules nf_tables, nft_socket, \
         nft_tproxy, nft_reject_inet and nft_queue",
    )?;
    // A read-only `/proc/sys` leaves the defaults.
    for (name, value) in FIXED_SETTINGS {
        let _ = fs::write(get_setting_path(name), value);
    }
    for (name, value) in host_settings {
        let _ = fs::write(get_setting_path(name), value);
    }
    Ok(has_ipv6)
}

fn get_setting_path(name: &str) -> String {
    format!("/proc/sys/net/{name}")
}

fn encode_address(family: u8, octets: &[u8]) -> Attributes {
    // `struct ifaddrmsg`.
    let header = [family, octets.len() as u8 * 8, libc::IFA_F_NODAD as u8, libc::RT_SCOPE_UNIVERSE];
    Attributes([header, LOOPBACK_INDEX.to_ne_bytes()].concat()).add_bytes(libc::IFA_LOCAL, octets)
}

/// As `ip route add local default dev lo src ADDRESS`.
fn encode_default_route(family: u8, source_octets: &[u8]) -> Attributes {
    // `struct rtmsg`.
    let route = [libc::RT_TABLE_LOCAL, libc::RTPROT_BOOT, libc::RT_SCOPE_HOST, libc::RTN_LOCAL];
    Attributes([[family, 0, 0, 0], route, [0; 4]].concat())
        .add_bytes(libc::RTA_OIF, &LOOPBACK_INDEX.to_ne_bytes())
        .add_bytes(libc::RTA_PREFSRC, source_octets)
}
