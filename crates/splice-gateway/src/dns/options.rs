//! The `[dns]` table of the gateway's configuration.

use std::{collections::BTreeMap, net::IpAddr};

use anyhow::{Context, Result, ensure};
use hickory_proto::rr::Name;
use serde::{Deserialize, Serialize};

/// Options of the authoritative name server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DnsOptions {
    /// The zones that are delegated to this gateway. With none, it serves no DNS.
    pub zones: Vec<String>,
    /// The NS records of each zone, as in its delegation.
    pub name_servers: Vec<String>,
    /// The UDP and TCP port, on each of `public_ips`.
    pub port: u16,
    /// How long resolvers may keep an answer, also a negative one.
    pub ttl_s: u16,
    /// CNAME records, such as the one that delegates `_acme-challenge`.
    pub aliases: BTreeMap<String, String>,
    /// Fixed A and AAAA records. Each of `name_servers` that is inside a zone needs some.
    pub addresses: BTreeMap<String, Vec<IpAddr>>,
}

/// The parsed form of [`DnsOptions`].
pub(super) struct ZoneSettings {
    pub zones: Vec<Name>,
    /// Not empty unless `zones` is.
    pub name_servers: Vec<Name>,
    pub aliases: BTreeMap<Name, Name>,
    pub addresses: BTreeMap<Name, Vec<IpAddr>>,
    pub ttl_s: u32,
}

impl Default for DnsOptions {
    fn default() -> Self {
        let (zones, name_servers, aliases, addresses) = Default::default();
        Self { zones, name_servers, port: 53, ttl_s: 5, aliases, addresses }
    }
}

impl DnsOptions {
    pub(crate) fn validate(&self) -> Result<()> {
        self.parse_settings().map(drop)
    }

    pub(crate) fn is_enabled(&self) -> bool {
        !self.zones.is_empty()
    }

    pub(super) fn parse_settings(&self) -> Result<ZoneSettings> {
        ensure!(self.port != 0, "dns.port must not be 0");
        ensure!(
            !self.is_enabled() || !self.name_servers.is_empty(),
            "dns.zones needs at least one entry in dns.name_servers"
        );
        let parse_names =
            |names: &[String]| names.iter().map(|it| parse_name(it)).collect::<Result<Vec<_>>>();
        let zones = parse_names(&self.zones)?;
        let is_inside = |name: &Name| zones.iter().any(|zone| zone.zone_of(name));
        let aliases = self.aliases.iter().map(|(alias, target)| {
            let name = parse_name(alias)?;
            ensure!(
                is_inside(&name) && !zones.contains(&name),
                "dns.aliases has {alias:?}, which is not below one of dns.zones"
            );
            Ok((name, parse_name(target)?))
        });
        let aliases: BTreeMap<_, _> = aliases.collect::<Result<_>>()?;
        let addresses = self.addresses.iter().map(|(text, ips)| {
            let name = parse_name(text)?;
            ensure!(
                is_inside(&name) && !aliases.contains_key(&name) && !ips.is_empty(),
                "{text:?} in dns.addresses must be in one of dns.zones, have an IP, and be no alias"
            );
            Ok((name, ips.clone()))
        });
        let addresses: BTreeMap<_, _> = addresses.collect::<Result<_>>()?;
        let name_servers = parse_names(&self.name_servers)?;
        for name in name_servers.iter().filter(|name| is_inside(name)) {
            ensure!(
                addresses.contains_key(name),
                "name server {name} is inside dns.zones, so list its IPs in dns.addresses"
            );
        }
        Ok(ZoneSettings { zones, name_servers, aliases, addresses, ttl_s: self.ttl_s.into() })
    }
}

fn parse_name(text: &str) -> Result<Name> {
    let name =
        Name::from_ascii(text).ok().filter(|name| name.num_labels() > 0 && !name.is_wildcard());
    let mut name = name.with_context(|| format!("{text:?} in [dns] is not a DNS name"))?;
    name.set_fqdn(true);
    Ok(name)
}
