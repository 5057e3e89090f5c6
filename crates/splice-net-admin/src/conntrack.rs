//! Deletes what the machine's firewall remembers of a connection's earlier stay.

use std::{fs, io, net::IpAddr};

use splice_namespace::network::netlink::{
    Attributes, open_socket, send_requests, start_netfilter_body,
};

use crate::{Flow, programs::list_octets};

const COUNT_FILE: &str = "/proc/sys/net/netfilter/nf_conntrack_count";

// From linux/netfilter/nfnetlink_conntrack.h.
const IPCTNL_MSG_CT_DELETE: i32 = libc::NFNL_SUBSYS_CTNETLINK << 8 | 2;
const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;
const CTA_IP_V4_SRC: u16 = 1;
const CTA_IP_V4_DST: u16 = 2;
const CTA_IP_V6_SRC: u16 = 3;
const CTA_IP_V6_DST: u16 = 4;
const CTA_PROTO_NUM: u16 = 1;
const CTA_PROTO_SRC_PORT: u16 = 2;
const CTA_PROTO_DST_PORT: u16 = 3;

/// Deletes the conntrack entries of the TCP `flows`. It needs `CAP_NET_ADMIN`.
///
/// An entry keeps the sequence numbers with which its connection has left, so it would mark the
/// segments of a connection that returns as invalid.
pub fn delete_conntrack_entries(flows: &[Flow]) -> io::Result<()> {
    // A request would load the conntrack module.
    if !fs::read_to_string(COUNT_FILE).is_ok_and(|count| count.trim() != "0") {
        return Ok(());
    }
    let socket = open_socket(libc::NETLINK_NETFILTER)?;
    flows.iter().try_for_each(|flow| match send_requests(&socket, &encode_request(flow), 1) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

/// The kernel finds an entry by the tuple of either direction.
fn encode_request(flow: &Flow) -> Vec<u8> {
    let Flow { client_address: source, public_address: destination } = flow;
    let (family, kinds) = match source.ip() {
        IpAddr::V4(_) => (libc::AF_INET, [CTA_IP_V4_SRC, CTA_IP_V4_DST]),
        IpAddr::V6(_) => (libc::AF_INET6, [CTA_IP_V6_SRC, CTA_IP_V6_DST]),
    };
    let add_ip = |ips: Attributes, (kind, ip)| ips.add_bytes(kind, &list_octets(ip));
    let ips = kinds.into_iter().zip([source.ip(), destination.ip()]);
    let ports = Attributes::default()
        .add_bytes(CTA_PROTO_NUM, &[libc::IPPROTO_TCP as u8])
        .add_bytes(CTA_PROTO_SRC_PORT, &source.port().to_be_bytes())
        .add_bytes(CTA_PROTO_DST_PORT, &destination.port().to_be_bytes());
    let tuple = Attributes::default()
        .add_nested(CTA_TUPLE_IP, ips.fold(Attributes::default(), add_ip))
        .add_nested(CTA_TUPLE_PROTO, ports);
    let body = start_netfilter_body(family, 0).add_nested(CTA_TUPLE_ORIG, tuple);
    body.into_message(IPCTNL_MSG_CT_DELETE, libc::NLM_F_ACK)
}
