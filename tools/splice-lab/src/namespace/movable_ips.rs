//! Public addresses that an evacuation can move: the router has one route for each.

use std::{
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::Result;
use splice_init::topology::Topology;

use super::{ROUTER, ROUTER_PUBLIC_IP, get_namespace_name};

const MOVABLE_NETWORK: [u8; 2] = [198, 20];

/// Gives each gateway of a lab's `topology` a movable public address and an `[evacuation]` table.
pub fn enable_evacuation(directory: &Path, topology: &mut Topology) -> Result<()> {
    let router = get_namespace_name(directory, ROUTER)?;
    for node in &mut topology.nodes {
        let Some(IpAddr::V4(link_ip)) = node.public_ip else { continue };
        node.public_ip = Some(replace_network(link_ip, MOVABLE_NETWORK).into());
        let network = format!("{}/16", replace_network(Ipv4Addr::UNSPECIFIED, MOVABLE_NETWORK));
        let script = format!(
            "if [ $1 = add ]; then ip address replace $2 dev lo && ip -n {router} route replace $2 via {link_ip}; \
             else ip address flush dev lo to $2; fi"
        );
        node.config.extend(toml::toml! {
            [evacuation]
            interface = "public"
            public_networks = [network]
            address_hook = ["sh", "-c", script, "address-hook"]
        });
    }
    Ok(())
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
