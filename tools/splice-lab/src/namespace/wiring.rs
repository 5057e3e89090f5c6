//! Creates the lab's namespaces, bridges, links and routes.

use std::{fs, net::IpAddr, path::Path};

use anyhow::{Context, Result};
use splice_init::topology::{NodeSpec, Topology};

use super::{
    ANYCAST_PREFIX, OPERATOR, OPERATOR_INTERNET_IP, OPERATOR_PRIVATE_IP, ROUTER,
    ROUTER_INTERNET_IP, ROUTER_PUBLIC_IP, SWITCH,
    movable_ips::{get_link_ip, get_outbound_ip},
    run_in_namespace, run_ip_batch,
};
use crate::loopback::add_offset;

/// Each name is a bridge in the switch, and an interface in each of its members.
const PRIVATE: &str = "private";
const PUBLIC: &str = "public";
const INTERNET: &str = "internet";

/// A namespace attached to the switch.
pub(super) struct Member {
    name: String,
    /// What selects this member and its like in a packet filter.
    role: String,
    interfaces: Vec<(&'static str, IpAddr)>,
    /// Addresses on the loopback interface, to which the router or the operator has a route.
    movable_ips: Vec<IpAddr>,
    /// Arguments of `ip route add`.
    routes: Vec<String>,
}

pub(super) fn list_members(topology: &Topology, client_names: &[String]) -> Vec<Member> {
    let public_ips = topology.nodes.iter().filter_map(|node| node.public_ip);
    let next_hops: Vec<String> =
        public_ips.clone().map(|ip| format!("nexthop via {}", get_link_ip(ip))).collect();
    let movable_ips = public_ips.filter(|&ip| get_link_ip(ip) != ip);
    let mut routes = Vec::from_iter(movable_ips.map(|ip| format!("{ip} via {}", get_link_ip(ip))));
    routes.push(format!("{ANYCAST_PREFIX} {}", next_hops.join(" ")));
    let router = Member {
        name: ROUTER.to_owned(),
        role: ROUTER.to_owned(),
        interfaces: vec![(INTERNET, ROUTER_INTERNET_IP.into()), (PUBLIC, ROUTER_PUBLIC_IP.into())],
        movable_ips: Vec::new(),
        routes,
    };
    let mut operator = describe_client(OPERATOR, OPERATOR, OPERATOR_INTERNET_IP.into());
    operator.interfaces.push((PRIVATE, OPERATOR_PRIVATE_IP.into()));
    let route_outbound_ip = |node| Some(format!("{} via {}", get_outbound_ip(node)?, node.ip));
    operator.routes.extend(topology.nodes.iter().filter_map(route_outbound_ip));
    let clients = client_names.iter().enumerate().map(|(index, name)| {
        describe_client(name, "clients", add_offset(OPERATOR_INTERNET_IP, index + 1).into())
    });
    topology.nodes.iter().map(describe_node).chain([router, operator]).chain(clients).collect()
}

pub(super) fn connect_members(prefix: &str, members: &[Member]) -> Result<()> {
    let names = members.iter().map(|member| member.name.as_str()).chain([SWITCH]);
    let commands: Vec<String> = names.map(|name| format!("netns add {prefix}{name}")).collect();
    run_ip_batch(None, &commands)?;
    let switch_commands = list_switch_commands(prefix, members);
    configure_namespace(&format!("{prefix}{SWITCH}"), false, &switch_commands)?;
    members.iter().try_for_each(|member| {
        let namespace = format!("{prefix}{}", member.name);
        configure_namespace(&namespace, member.name == ROUTER, &list_member_commands(member))
    })
}

fn describe_node(node: &NodeSpec) -> Member {
    let movable_public_ip = node.public_ip.filter(|&ip| get_link_ip(ip) != ip);
    let mut member = Member {
        name: node.name.clone(),
        role: node.role.to_string(),
        interfaces: vec![(PRIVATE, node.ip)],
        movable_ips: movable_public_ip.into_iter().chain(get_outbound_ip(node)).collect(),
        routes: Vec::new(),
    };
    if let Some(public_ip) = node.public_ip {
        member.interfaces.push((PUBLIC, get_link_ip(public_ip)));
        member.routes.push(format!("default via {ROUTER_PUBLIC_IP}"));
        member.routes.push(format!("local {ANYCAST_PREFIX} dev lo"));
    }
    member
}

fn describe_client(name: &str, role: &str, ip: IpAddr) -> Member {
    Member {
        name: name.to_owned(),
        role: role.to_owned(),
        interfaces: vec![(INTERNET, ip)],
        movable_ips: Vec::new(),
        routes: vec![format!("default via {ROUTER_INTERNET_IP}")],
    }
}

fn list_switch_commands(prefix: &str, members: &[Member]) -> Vec<String> {
    let mut commands: Vec<String> = [PRIVATE, PUBLIC, INTERNET]
        .map(|bridge| format!("link add name {bridge} up type bridge"))
        .into();
    for (index, Member { name, role, interfaces, .. }) in members.iter().enumerate() {
        for (bridge, _) in interfaces {
            let port = format!("{bridge}{index}");
            commands.extend([
                format!("link add name {port} type veth peer name {bridge} netns {prefix}{name}"),
                // Packet filters find ports by this alias.
                format!("link set dev {port} master {bridge} alias {role}/{name} addrgenmode none"),
                format!("link set dev {port} up"),
            ]);
        }
    }
    commands
}

fn list_member_commands(member: &Member) -> Vec<String> {
    let mut commands = vec!["link set dev lo up".to_owned()];
    for (interface, ip) in &member.interfaces {
        commands.extend([
            format!("address add {ip}/16 dev {interface}"),
            // Without link-local IPv6 addresses, no solicitations flood the bridge.
            format!("link set dev {interface} addrgenmode none"),
            format!("link set dev {interface} up"),
        ]);
    }
    commands.extend(member.movable_ips.iter().map(|ip| format!("address add {ip} dev lo")));
    commands.extend(member.routes.iter().map(|route| format!("route add {route}")));
    commands
}

fn configure_namespace(namespace: &str, is_router: bool, commands: &[String]) -> Result<()> {
    run_in_namespace(Some(namespace), || {
        // A new namespace inherits the machine's values.
        let settings = [
            ("net.ipv4.ip_forward", u8::from(is_router)),
            // This policy includes the ports.
            ("net.ipv4.fib_multipath_hash_policy", 1),
            // A virtual link passes the sender's flow hash on to the router. A new hash after a
            // retransmission timeout would send the flow to another gateway.
            ("net.core.txrehash", 0),
            // As in deploy/sysctl.conf.
            ("net.ipv4.tcp_shrink_window", 1),
        ];
        for (key, value) in settings {
            let path = Path::new("/proc/sys").join(key.replace('.', "/"));
            // An older kernel lacks the last two.
            if path.exists() {
                fs::write(path, value.to_string())
                    .with_context(|| format!("cannot set {key} in {namespace}"))?;
            }
        }
        run_ip_batch(None, commands)
    })
}
