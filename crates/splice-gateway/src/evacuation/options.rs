//! The `[evacuation]` table of a gateway's configuration.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Config;

/// Each packet of the interface is compared with every one.
const MAX_SHARED_NETWORK_COUNT: usize = 64;

/// Lets a gateway pass its connections to another machine, and take those of another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvacuationOptions {
    /// The Ethernet interface on which clients' packets arrive and leave.
    pub interface: String,
    /// Covers the public addresses that can move. Those that the machine has are the gateway's.
    #[serde(default)]
    pub public_networks: Vec<IpNet>,
    /// Covers the source addresses of outbound connections that can move. New ones leave from the
    /// first of their family that the machine has.
    #[serde(default)]
    pub outbound_networks: Vec<IpNet>,
    /// The Ethernet interface of the packets of `outbound_networks`. Default: `interface`.
    pub outbound_interface: Option<String>,
    /// The network helper runs this command with two more arguments: `add IP` on the target, which
    /// must assign the address and route it there, and then `remove IP` on the source.
    #[serde(default)]
    pub address_hook: Vec<String>,
    /// The addresses that every gateway of the group serves, such as behind ECMP.
    #[serde(default)]
    pub shared_networks: Vec<IpNet>,
    /// The network helper runs this command with two more arguments: `announce NETWORK` or
    /// `withdraw NETWORK`, which must add or remove this machine as a next hop.
    #[serde(default)]
    pub route_hook: Vec<String>,
    /// The TCP port, on the IP of `quic.forwarding_address`, that other gateways and control dial.
    #[serde(default = "get_default_peer_port")]
    pub peer_port: u16,
}

impl EvacuationOptions {
    pub(super) fn check_lists(&self) -> Result<()> {
        let Self { public_networks, outbound_networks, shared_networks, .. } = self;
        let has_overlap = |networks: &[IpNet], others: &[IpNet]| {
            networks
                .iter()
                .any(|it| others.iter().any(|other| it.contains(other) || other.contains(it)))
        };
        let movable_networks = [&public_networks[..], outbound_networks].concat();
        ensure!(
            !(movable_networks.is_empty() && shared_networks.is_empty()),
            "evacuation.public_networks is empty, and so is shared_networks"
        );
        ensure!(
            self.get_second_interface().is_none()
                || !has_overlap(outbound_networks, public_networks),
            "evacuation.outbound_networks overlaps public_networks, whose interface is another"
        );
        ensure!(
            !has_overlap(shared_networks, &movable_networks),
            "evacuation.shared_networks overlaps public_networks or outbound_networks"
        );
        ensure!(
            shared_networks.len() <= MAX_SHARED_NETWORK_COUNT,
            "evacuation.shared_networks has more than {MAX_SHARED_NETWORK_COUNT} entries"
        );
        ensure!(
            movable_networks.is_empty() || !self.address_hook.is_empty(),
            "evacuation.address_hook is empty"
        );
        ensure!(
            shared_networks.is_empty() || !self.route_hook.is_empty(),
            "evacuation.route_hook is empty"
        );
        Ok(())
    }

    pub(crate) fn validate(&self, config: &Config) -> Result<()> {
        self.check_lists()?;
        ensure!(
            config.bind_wildcard,
            "[evacuation] needs bind_wildcard = true, because the gateway's addresses change"
        );
        ensure!(
            config.advertised_ips.is_empty(),
            "[evacuation] cannot be combined with advertised_ips, which would not follow an address"
        );
        ensure!(
            self.outbound_networks.is_empty() || config.outbound.source_ips.is_empty(),
            "evacuation.outbound_networks replaces outbound.source_ips, so set only one of them"
        );
        Ok(())
    }

    pub(crate) fn is_movable(&self, ip: &IpAddr) -> bool {
        self.is_public(ip) || self.is_outbound(ip)
    }

    pub(super) fn select_outbound_ips(&self, ips: &[IpAddr]) -> Vec<IpAddr> {
        ips.iter().copied().filter(|ip| self.is_outbound(ip)).collect()
    }

    /// Returns the interface of the outbound addresses, unless it is that of the public ones.
    pub(super) fn get_second_interface(&self) -> Option<&str> {
        let interface = self.outbound_interface.as_deref();
        interface.filter(|it| *it != self.interface && !self.outbound_networks.is_empty())
    }

    fn is_public(&self, ip: &IpAddr) -> bool {
        self.public_networks.iter().any(|network| network.contains(ip))
    }

    pub(super) fn is_outbound(&self, ip: &IpAddr) -> bool {
        self.outbound_networks.iter().any(|network| network.contains(ip))
    }

    pub(crate) fn is_shared(&self, ip: &IpAddr) -> bool {
        self.shared_networks.iter().any(|network| network.contains(ip))
    }

    /// Returns the movable addresses that the machine has now, and can use.
    pub(crate) fn list_own_ips(&self) -> Result<Vec<IpAddr>> {
        let mut ips = splice_net_admin::list_assigned_ips()?;
        ips.retain(|ip| self.is_movable(ip));
        if ips.iter().any(IpAddr::is_ipv6) {
            let tentative_ips = splice_net_admin::list_tentative_ips()?;
            ips.retain(|ip| !tentative_ips.contains(ip));
        }
        Ok(ips)
    }

    /// Returns `configured_ips`, with the machine's movable addresses in place of the configured ones.
    pub(crate) fn list_public_ips(&self, configured_ips: &[IpAddr]) -> Vec<IpAddr> {
        let Ok(own_ips) = self.list_own_ips() else { return configured_ips.into() };
        let own_ips = own_ips.into_iter().filter(|ip| self.is_public(ip));
        configured_ips.iter().copied().filter(|ip| !self.is_movable(ip)).chain(own_ips).collect()
    }
}

fn get_default_peer_port() -> u16 {
    7404
}
