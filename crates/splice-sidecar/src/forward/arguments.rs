//! The options of `splice sidecar --forward`, and what its instance's launch says.

use std::{
    env,
    net::{SocketAddr, ToSocketAddrs},
};

use anyhow::{Context, Result};
use splice_api::{LAUNCH_FILE_VARIABLE, LaunchFile};

#[derive(Debug, clap::Args)]
pub(crate) struct ForwardArguments {
    /// Relay each stream to this TCP address, on which COMMAND listens. With port 0, the sidecar
    /// picks one. COMMAND gets the port as $PORT, and in place of {port} in its arguments.
    #[arg(id = "forward", long, value_name = "HOST:PORT", value_parser = resolve_address)]
    pub(super) address: Option<SocketAddr>,
    /// Start each relayed connection with a PROXY protocol v2 header.
    #[arg(long, requires = "forward")]
    pub(super) proxy_protocol: bool,
    /// Offer another TCP port of COMMAND, such as one for metrics, at this address of the holder's
    /// host. It may be repeated.
    #[arg(long = "expose", value_name = "HOST:PORT", requires = "forward", value_parser = resolve_address)]
    pub(super) exposed_addresses: Vec<SocketAddr>,
}

impl ForwardArguments {
    pub fn is_enabled(&self) -> bool {
        self.address.is_some()
    }
}

/// What is known before the instance has joined its cluster.
pub(super) struct LaunchDetails {
    /// `None` for a standby, which learns that only later.
    pub is_move_target: Option<bool>,
    /// Gateways reach the instance on loopback, so they run on its machine.
    pub is_single_machine: bool,
    pub control_addresses: Vec<SocketAddr>,
}

impl LaunchDetails {
    /// The SDK reports an invalid launch.
    pub fn read() -> Self {
        let read_file = |path| serde_json::from_slice(&std::fs::read(path).ok()?).ok();
        if let Some(LaunchFile { launch, control_addresses, .. }) =
            env::var_os(LAUNCH_FILE_VARIABLE).and_then(read_file)
        {
            let is_single_machine = launch.placement.private_address.ip().is_loopback();
            let is_move_target = Some(launch.is_move_target);
            return Self { is_move_target, is_single_machine, control_addresses };
        }
        let address = env::var("SPLICE_PRIVATE_ADDRESS").ok().and_then(|it| it.parse().ok());
        Self {
            is_move_target: address.is_none().then_some(false),
            is_single_machine: address.is_some_and(|it: SocketAddr| it.ip().is_loopback()),
            control_addresses: Vec::new(),
        }
    }
}

/// Prefers IPv4, because a server that is told `localhost` most often listens there.
fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the host has no address")
}
