//! Loopback addresses for a cluster on one machine. Binding them needs no privilege.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, ensure};
use splice_api::AddressPool;
use splice_init::topology::{NodeCounts, NodeSpec, Role, Topology};

const MAX_NODES_PER_ROLE: usize = 1000;
const ROLE_ADDRESS_COUNT: usize = 1024;
const POOL_OFFSET: usize = 8 * ROLE_ADDRESS_COUNT;
const MAX_POOL_SIZE: usize = 50_000;
const RESERVATION_PORT: u16 = 7399;
const INSTANCE_PORT: u16 = 7000;
/// The number of private addresses in a cluster on one machine, unless the caller chooses one.
pub const DEFAULT_POOL_SIZE: usize = 16_000;

/// Exclusive use of `127.N.0.0/16` among the Splice clusters of this machine.
pub struct LoopbackBlock {
    network: Ipv4Addr,
    /// A bound socket is a lock that the kernel releases when this process exits.
    _reservation: TcpListener,
}

impl LoopbackBlock {
    /// Reserves a random free block.
    pub fn reserve_any() -> Result<Self> {
        let first_octet = rand::random_range(16..=250);
        (first_octet..=250)
            .chain(16..first_octet)
            .find_map(|octet| Self::reserve(Ipv4Addr::new(127, octet, 0, 0)).ok())
            .with_context(|| format!("cannot bind port {RESERVATION_PORT} on any 127.N.0.1"))
    }

    /// Reserves the block that contains `ip`.
    pub fn reserve(ip: Ipv4Addr) -> Result<Self> {
        let network = ip & Ipv4Addr::new(255, 255, 0, 0);
        let listener = TcpListener::bind((add_offset(network, 1), RESERVATION_PORT))
            .with_context(|| format!("cannot reserve the addresses {network}/16"))?;
        Ok(Self { network, _reservation: listener })
    }

    /// Returns an address of the block that no node uses.
    pub fn auxiliary_ip(&self) -> Ipv4Addr {
        add_offset(self.network, 1)
    }

    /// Returns a topology with one IP per node, whose hosts share `pool_size` private addresses.
    pub fn create_topology(&self, counts: NodeCounts, pool_size: usize) -> Result<Topology> {
        counts.validate(MAX_NODES_PER_ROLE)?;
        let mut topology = create_single_machine_topology(self.network, counts, pool_size)?;
        for node in &mut topology.nodes {
            node.public_ip = (node.role == Role::Gateway).then_some(node.ip);
        }
        Ok(topology)
    }
}

/// Lays out nodes and a shared pool in the /16 at `network`, and divides the cores among gateways.
pub(crate) fn create_single_machine_topology(
    network: Ipv4Addr,
    counts: NodeCounts,
    pool_size: usize,
) -> Result<Topology> {
    ensure!(
        (1..=MAX_POOL_SIZE).contains(&pool_size),
        "the pool size is {pool_size}, expected 1 to {MAX_POOL_SIZE}"
    );
    let [first_ip, last_ip] = [1, pool_size].map(|index| add_offset(network, POOL_OFFSET + index));
    let pool: AddressPool = format!("{first_ip}-{last_ip}:{INSTANCE_PORT}").parse()?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let worker_count = (core_count / 2 / counts.gateways).clamp(1, 4) as i64;
    Ok(Topology::generate(counts, |role, index| {
        let ip = add_offset(network, (role as usize + 1) * ROLE_ADDRESS_COUNT + index + 1);
        let mut node = NodeSpec::new(role, index, ip);
        match role {
            Role::Control => {}
            Role::Gateway => node.config = toml::toml! { worker_count = worker_count },
            Role::Agent => node.pool = Some(pool),
        }
        node
    }))
}

/// Returns the address `offset` above `network`.
pub(crate) fn add_offset(network: Ipv4Addr, offset: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(network.to_bits() + offset as u32)
}
