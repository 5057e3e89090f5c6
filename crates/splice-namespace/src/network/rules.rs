//! The nftables rules of the namespace, sent by netlink so that no host needs the `nft` program.
//!
//! Attribute numbers are those of `linux/netfilter/nf_tables.h`.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr},
};

use libc::{NFPROTO_INET, NFPROTO_IPV4, NFPROTO_IPV6, NFT_CMP_EQ, NFT_CMP_NEQ, NFT_REG_1};

use socket2::Socket;

use super::{
    DIVERT_PORT, PROGRAM_IPV4, PROGRAM_IPV6, Verdict,
    netlink::{self, Attributes, CREATE_FLAGS, start_netfilter_body},
    queue::{QUEUE_NUMBER, REPLY_QUEUE_NUMBER},
};

const TCP_FLAGS_OFFSET: i32 = 13;
const TCP_SYN: u8 = 0x02;
const TCP_ACK: u8 = 0x10;
const IPV4_DESTINATION_OFFSET: i32 = 16;
const IPV6_DESTINATION_OFFSET: i32 = 24;
const NFT_SOCKET_WILDCARD: i32 = 2;

/// The expressions of one rule. Each load and comparison uses register 1.
#[derive(Default, Clone)]
struct Rule(Attributes);

pub(super) fn install_rules(has_ipv6: bool) -> io::Result<()> {
    try_queue_expressions(QUEUE_NUMBER, |name, data| {
        let chains = [(0, list_queue_rules(name, data)), (1, list_verdict_rules(has_ipv6))];
        send_table(&netlink::open_socket(libc::NETLINK_NETFILTER)?, "splice", chains)
    })
}

/// Queues each unmarked datagram from `port`, ahead of the other rules. Returns its netlink socket,
/// whose close would wait for an RCU grace period.
pub(super) fn install_reply_rule(
    open_socket: impl Fn() -> io::Result<Socket>,
    port: u16,
) -> io::Result<Socket> {
    try_queue_expressions(REPLY_QUEUE_NUMBER, |name, data| {
        let rule = (Rule::default().match_byte(libc::NFT_META_L4PROTO, libc::IPPROTO_UDP))
            .load_meta(libc::NFT_META_MARK)
            .compare(NFT_CMP_EQ, &[0; 4])
            .load_payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, 0, 2)
            .compare(NFT_CMP_EQ, &port.to_be_bytes());
        let socket = open_socket()?;
        send_table(&socket, "replies", [(-1, vec![rule.add_expression(name, data)])])?;
        Ok(socket)
    })
}

/// Calls `install` with each expression that sends a packet to the queue `number`, until one works.
fn try_queue_expressions<T>(
    number: u16,
    install: impl Fn(&str, Attributes) -> io::Result<T>,
) -> io::Result<T> {
    // Some kernels have only the xtables target of the same function.
    let queue = Attributes::default().add_bytes(1, &number.to_be_bytes());
    let target = Attributes::default()
        .add_string(1, "NFQUEUE")
        .add_integer(2, 0)
        .add_bytes(3, &u64::from(number).to_ne_bytes());
    install("queue", queue).or_else(|_| install("target", target))
}

/// Queues each unmarked SYN, and each unmarked datagram for which the program has no socket.
fn list_queue_rules(queue_name: &str, queue_data: Attributes) -> Vec<Rule> {
    let [tcp, udp] = [libc::IPPROTO_TCP, libc::IPPROTO_UDP]
        .map(|protocol| Rule::default().match_byte(libc::NFT_META_L4PROTO, protocol));
    let mut rules = vec![
        (tcp.clone().load_payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, TCP_FLAGS_OFFSET, 1))
            .mask_byte(TCP_SYN | TCP_ACK)
            .compare(NFT_CMP_NEQ, &[TCP_SYN])
            .accept(),
        Rule::default().load_meta(libc::NFT_META_MARK).compare(NFT_CMP_NEQ, &[0; 4]).accept(),
    ];
    for (family, offset, prefix) in [
        (NFPROTO_IPV4, IPV4_DESTINATION_OFFSET, &Ipv4Addr::LOCALHOST.octets()[..1]),
        (NFPROTO_IPV4, IPV4_DESTINATION_OFFSET, &PROGRAM_IPV4.octets()),
        (NFPROTO_IPV6, IPV6_DESTINATION_OFFSET, &Ipv6Addr::LOCALHOST.octets()),
        (NFPROTO_IPV6, IPV6_DESTINATION_OFFSET, &PROGRAM_IPV6.octets()),
    ] {
        let socket = Attributes::default().add_integer(1, NFT_SOCKET_WILDCARD);
        let rule = (udp.clone().match_byte(libc::NFT_META_NFPROTO, family))
            .load_payload(libc::NFT_PAYLOAD_NETWORK_HEADER, offset, prefix.len() as i32)
            .compare(NFT_CMP_EQ, prefix);
        // Loading any key of the packet's socket ends the rule if there is no such socket.
        rules.push(rule.add_expression("socket", socket.add_integer(2, NFT_REG_1)).accept());
    }
    rules.extend([tcp, udp].map(|rule| rule.add_expression(queue_name, queue_data.clone())));
    rules
}

fn list_verdict_rules(has_ipv6: bool) -> Vec<Rule> {
    let match_verdict = |verdict: Verdict| {
        let mark = (verdict as u32).to_ne_bytes();
        Rule::default().load_meta(libc::NFT_META_MARK).compare(NFT_CMP_EQ, &mark)
    };
    let match_tcp = |rule: Rule| rule.match_byte(libc::NFT_META_L4PROTO, libc::IPPROTO_TCP);
    let reset = Attributes::default().add_integer(1, libc::NFT_REJECT_TCP_RST);
    let mut rules = vec![
        (Rule::default().load_meta(libc::NFT_META_MARK).compare(NFT_CMP_EQ, &[0; 4])).accept(),
        match_verdict(Verdict::Deliver).accept(),
        match_tcp(match_verdict(Verdict::Refuse)).add_expression("reject", reset),
    ];
    for (verdict, code) in [
        (Verdict::Refuse, libc::NFT_REJECT_ICMPX_PORT_UNREACH),
        (Verdict::HostUnreachable, libc::NFT_REJECT_ICMPX_HOST_UNREACH),
        (Verdict::NetworkUnreachable, libc::NFT_REJECT_ICMPX_NO_ROUTE),
    ] {
        let data = Attributes::default().add_integer(1, libc::NFT_REJECT_ICMPX_UNREACH);
        rules.push(
            match_verdict(verdict).add_expression("reject", data.add_bytes(2, &[code as u8])),
        );
    }
    let listeners = [
        (NFPROTO_IPV4, &Ipv4Addr::LOCALHOST.octets()[..]),
        (NFPROTO_IPV6, &Ipv6Addr::LOCALHOST.octets()),
    ];
    for (family, address) in listeners.into_iter().take(1 + usize::from(has_ipv6)) {
        let data = Attributes::default()
            .add_integer(1, family)
            .add_integer(2, NFT_REG_1)
            .add_integer(3, libc::NFT_REG_2);
        // See `redirect_to_loopback`.
        let rule = (match_tcp(Rule::default()).match_byte(libc::NFT_META_NFPROTO, family))
            .load_meta(libc::NFT_META_MARK)
            .compare(NFT_CMP_EQ, &Ipv4Addr::LOCALHOST.octets()[..1]);
        let rule = match family {
            NFPROTO_IPV4 => rule,
            _ => rule.set_register(NFT_REG_1, encode_value(address)),
        };
        let redirect = Attributes::default().add_integer(1, family).add_integer(2, NFT_REG_1);
        rules.push(rule.add_expression("tproxy", redirect).accept());
        let rule = match_tcp(match_verdict(Verdict::Divert))
            .match_byte(libc::NFT_META_NFPROTO, family)
            .set_register(NFT_REG_1, encode_value(address))
            .set_register(libc::NFT_REG_2, encode_value(&DIVERT_PORT.to_be_bytes()));
        rules.push(rule.add_expression("tproxy", data).accept());
    }
    rules
}

/// Creates one table, with a prerouting chain for each priority. A queued packet continues in the next.
fn send_table(
    socket: &Socket,
    table_name: &str,
    chains: impl IntoIterator<Item = (i32, Vec<Rule>)>,
) -> io::Result<()> {
    let start_body = || start_netfilter_body(NFPROTO_INET, 0).add_string(1, table_name);
    let encode_request = |kind: i32, body: Attributes| {
        body.into_message(libc::NFNL_SUBSYS_NFTABLES << 8 | kind, CREATE_FLAGS | libc::NLM_F_APPEND)
    };
    let mut requests = vec![encode_request(libc::NFT_MSG_NEWTABLE, start_body())];
    for (priority, rules) in chains {
        let name = format!("step{priority}");
        let hook = Attributes::default()
            .add_integer(1, libc::NF_INET_PRE_ROUTING)
            .add_integer(2, priority);
        let chain = start_body().add_string(3, &name).add_nested(4, hook).add_string(7, "filter");
        requests.push(encode_request(libc::NFT_MSG_NEWCHAIN, chain));
        for Rule(expressions) in rules {
            let rule = start_body().add_string(2, &name).add_nested(4, expressions);
            requests.push(encode_request(libc::NFT_MSG_NEWRULE, rule));
        }
    }
    let [begin, end] = [libc::NFNL_MSG_BATCH_BEGIN, libc::NFNL_MSG_BATCH_END].map(|kind| {
        let subsystem = libc::NFNL_SUBSYS_NFTABLES as u16;
        start_netfilter_body(libc::AF_UNSPEC, subsystem).into_message(kind, 0)
    });
    netlink::send_requests(socket, &[begin, requests.concat(), end].concat(), requests.len())
}

fn encode_value(value: &[u8]) -> Attributes {
    Attributes::default().add_bytes(1, value)
}

impl Rule {
    fn add_expression(self, name: &str, data: Attributes) -> Self {
        Self(self.0.add_nested(1, Attributes::default().add_string(1, name).add_nested(2, data)))
    }

    fn load_meta(self, key: i32) -> Self {
        let data = Attributes::default().add_integer(1, NFT_REG_1).add_integer(2, key);
        self.add_expression("meta", data)
    }

    fn load_payload(self, base: i32, offset: i32, length: i32) -> Self {
        let data = Attributes::default().add_integer(1, NFT_REG_1).add_integer(2, base);
        self.add_expression("payload", data.add_integer(3, offset).add_integer(4, length))
    }

    fn mask_byte(self, mask: u8) -> Self {
        let data = Attributes::default().add_integer(1, NFT_REG_1).add_integer(2, NFT_REG_1);
        let data = data.add_integer(3, 1).add_nested(4, encode_value(&[mask]));
        self.add_expression("bitwise", data.add_nested(5, encode_value(&[0])))
    }

    fn compare(self, operator: i32, value: &[u8]) -> Self {
        let data = Attributes::default().add_integer(1, NFT_REG_1).add_integer(2, operator);
        self.add_expression("cmp", data.add_nested(3, encode_value(value)))
    }

    fn match_byte(self, meta_key: i32, value: i32) -> Self {
        self.load_meta(meta_key).compare(NFT_CMP_EQ, &[value as u8])
    }

    fn set_register(self, register: i32, value: Attributes) -> Self {
        let data = Attributes::default().add_integer(1, register).add_nested(2, value);
        self.add_expression("immediate", data)
    }

    fn accept(self) -> Self {
        let verdict = Attributes::default().add_integer(1, libc::NF_ACCEPT);
        self.set_register(libc::NFT_REG_VERDICT, Attributes::default().add_nested(2, verdict))
    }
}
