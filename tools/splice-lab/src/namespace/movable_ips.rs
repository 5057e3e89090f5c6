//! Public addresses that an evacuation can move: the router has one route for each.

use std::{
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::Result;
use splice_init::topology::{NodeSpec, Topology};

use super::{ANYCAST_PREFIX, OPERATOR, ROUTER, ROUTER_PUBLIC_IP, get_namespace_name};

const MOVABLE_NETWORK: [u8; 2] = [198, 20];
/// The operator's machine, which stands for the databases, has one route for each of these.
const OUTBOUND_NETWORK: [u8; 2] = [10, 20];
/// Rewrites the router's multipath route, which rehashes the flows of every gateway.
const ROUTE_SCRIPT: &str = r#"
router=$1 link_ip=$2 verb=$3 prefix=$4
exec 9< "/run/netns/$router"
flock 9
hops=$(ip -n "$router" route show "$prefix" | grep -o 'via [0-9.]*' | grep -vxF "via $link_ip" || true)
if [ "$verb" = announce ]; then hops=$(printf '%s\nvia %s' "$hops" "$link_ip"); fi
ip -n "$router" route replace "$prefix" $(echo "$hops" | sort | sed -n 's/^via/nexthop via/p')
"#;

/// Gives each gateway of a lab's `topology` a movable public address and an `[evacuation]` table.
pub fn enable_evacuation(
    directory: &Path,
    topology: &mut Topology,
    shares_addresses: bool,
) -> Result<()> {
    let operator = get_namespace_name(directory, OPERATOR)?;
    let router = get_namespace_name(directory, ROUTER)?;
    for node in &mut topology.nodes {
        let Some(IpAddr::V4(link_ip)) = node.public_ip else { continue };
        node.public_ip = Some(replace_network(link_ip, MOVABLE_NETWORK).into());
        let network = format!("{}/16", replace_network(Ipv4Addr::UNSPECIFIED, MOVABLE_NETWORK));
        let private_ip = node.ip;
        let script = format!(
            "case $2 in 10.*) n={operator} via={private_ip};; *) n={router} via={link_ip};; esac; \
             if [ $1 = add ]; then ip address replace $2 dev lo && ip -n $n route replace $2 via $via; \
             else ip address flush dev lo to $2; fi"
        );
        let mut options = toml::toml! {
            interface = "public"
            public_networks = [network]
            address_hook = ["sh", "-c", script, "address-hook"]
        };
        if shares_addresses {
            let (router, link_ip) = (router.as_str(), link_ip.to_string());
            options.extend(toml::toml! {
                shared_networks = [ANYCAST_PREFIX]
                route_hook = ["sh", "-ec", ROUTE_SCRIPT, "route-hook", router, link_ip]
            });
        }
        node.config.insert("evacuation".to_owned(), options.into());
    }
    Ok(())
}

/// Gives each gateway that has an `[evacuation]` table a movable outbound address too.
pub fn enable_outbound_ips(topology: &mut Topology) {
    let tables = topology.nodes.iter_mut().filter_map(|node| node.config.get_mut("evacuation"));
    for table in tables.filter_map(toml::Value::as_table_mut) {
        let network = format!("{}/16", replace_network(Ipv4Addr::UNSPECIFIED, OUTBOUND_NETWORK));
        table.extend(toml::toml! {
            outbound_interface = "private"
            outbound_networks = [network]
        });
    }
}

/// Returns the outbound address with which `node` starts, if it has one.
pub(super) fn get_outbound_ip(node: &NodeSpec) -> Option<IpAddr> {
    node.config.get("evacuation")?.get("outbound_networks")?;
    let IpAddr::V4(public_ip) = node.public_ip? else { return None };
    Some(replace_network(public_ip, OUTBOUND_NETWORK).into())
}

/// Returns the address of the public interface of the gateway that starts with `public_ip`.
pub(super) fn get_link_ip(public_ip: IpAddr) -> IpAddr {
    let [first, second, ..] = ROUTER_PUBLIC_IP.octets();
    match public_ip {
        IpAddr::V4(ip) if ip.octets().starts_with(&MOVABLE_NETWORK) => {
            replace_network(ip, [first, second]).into()
        }
        _ => public_ip,
    }
}

fn replace_network(ip: Ipv4Addr, [first, second]: [u8; 2]) -> Ipv4Addr {
    Ipv4Addr::new(first, second, ip.octets()[2], ip.octets()[3])
}
