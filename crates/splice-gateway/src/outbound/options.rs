//! The `[outbound]` section of the configuration.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// How the gateway carries the connections that services open.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OutboundOptions {
    /// The private TCP address that sidecars dial. Default: a free port of the address that reaches
    /// the first control node.
    pub address: Option<SocketAddr>,
    /// While a group has dedicated gateways, only those get outbound connections.
    pub dedicated: bool,
    /// Connections leave from the first of their family. Default: the address of the route.
    pub source_ips: Vec<IpAddr>,
}

impl OutboundOptions {
    /// Lets a written configuration omit the section, which release 0.4.0 would refuse.
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            self.address.is_none_or(|it| !it.ip().is_unspecified()),
            "outbound.address needs the IP address that hosts dial, not a wildcard"
        );
        Ok(())
    }
}
