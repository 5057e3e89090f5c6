//! The options of `splice sidecar --forward`, and what its instance's launch says.

use std::{
    env,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
};

use anyhow::{Context, Result};
use ipnet::IpNet;
use splice_api::{AdapterProgram, LAUNCH_FILE_VARIABLE, LaunchFile, Scheme};
use splice_http::{ClientOrigin, RequestRewriter};
use splice_sdk::ClientInfo;

use super::Client;

#[derive(Debug, clap::Args)]
pub(crate) struct ForwardArguments {
    /// Relay each stream and UDP flow to this address, on which COMMAND listens.
    /// With port 0, the sidecar
    /// picks one. COMMAND gets the port as $PORT, and in place of {port} in its arguments.
    #[arg(id = "forward", long, value_name = "HOST:PORT", value_parser = resolve_address)]
    pub(super) address: Option<SocketAddr>,
    /// Start each relayed connection with a PROXY protocol v2 header.
    #[arg(long, requires = "forward")]
    pub(super) proxy_protocol: bool,
    /// Pass on X-Forwarded-For and similar headers unchanged from this address or network, such as
    /// a CDN's. Those of other clients are replaced. It may be repeated.
    #[arg(long = "trusted-proxy", value_name = "CIDR", requires = "forward", value_parser = parse_network)]
    trusted_proxies: Vec<IpNet>,
    /// Offer another TCP port of COMMAND, such as one for metrics, at this address of the holder's
    /// host. It may be repeated.
    #[arg(long = "expose", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub exposed_addresses: Vec<SocketAddr>,
}

impl ForwardArguments {
    pub fn is_enabled(&self) -> bool {
        self.address.is_some()
    }

    /// Returns whether a server without namespaces must get no encrypted request of `client`. It sees
    /// its host as the peer, and may believe a header that the sidecar cannot remove.
    pub(super) fn must_refuse_encryption(&self, client: Client) -> bool {
        matches!(client, Client::Remote(ip) if !self.is_trusted_proxy(ip))
    }

    fn is_trusted_proxy(&self, ip: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&ip))
    }

    /// Returns `None` if `client` is a trusted proxy.
    pub(super) fn create_rewriter(
        &self,
        info: &ClientInfo,
        client: Client,
        has_namespaces: bool,
    ) -> Option<RequestRewriter> {
        let ip = info.client_address.ip().to_canonical();
        let origin =
            ClientOrigin { ip, has_tls: !matches!(info.protocol, Scheme::Ws | Scheme::Tcp) };
        match info.protocol {
            _ if self.is_trusted_proxy(ip) => None,
            Scheme::Ws => Some(RequestRewriter::new(origin)),
            // The gateway does not split a connection whose URL has its own ALPN identifier.
            Scheme::Wss => Some(RequestRewriter::for_raw_stream(origin)),
            _ if !has_namespaces && !self.proxy_protocol && self.must_refuse_encryption(client) => {
                Some(RequestRewriter::for_raw_stream(origin).refuse_tls())
            }
            _ => Some(RequestRewriter::for_raw_stream(origin)),
        }
    }
}

/// What is known before the instance has joined its cluster.
pub(crate) struct LaunchDetails {
    /// `None` for a standby, which learns that only later.
    pub is_move_target: Option<bool>,
    /// Gateways reach the instance on loopback, so they run on its machine.
    pub is_single_machine: bool,
    pub control_addresses: Vec<SocketAddr>,
    /// Set if the instance continues the image of a program under an adapter.
    pub adapter: Option<AdapterProgram>,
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
            return Self {
                is_move_target,
                is_single_machine,
                control_addresses,
                adapter: launch.adapter,
            };
        }
        let address = env::var("SPLICE_PRIVATE_ADDRESS").ok().and_then(|it| it.parse().ok());
        Self {
            is_move_target: address.is_none().then_some(false),
            is_single_machine: address.is_some_and(|it: SocketAddr| it.ip().is_loopback()),
            control_addresses: Vec::new(),
            adapter: None,
        }
    }
}

fn parse_network(text: &str) -> Result<IpNet> {
    let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
    network.context("expected an IP address, or a network such as 192.0.2.0/24")
}

/// Prefers IPv4, because a server that is told `localhost` most often listens there.
fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).context("the host has no address")
}
