//! Private IP addresses on the host's interface, by netlink.

use std::{
    collections::{HashMap, HashSet},
    io::ErrorKind,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use rtnetlink::{
    AddressMessageBuilder,
    packet_route::address::{AddressAttribute, AddressFlags, AddressMessage, AddressProtocol},
};
use splice_api::AgentInstance;
use splice_proto::id::InstanceId;
use tokio::{sync::Mutex, time::sleep};

use crate::announcement::Announcer;

/// Tags the addresses that an agent added (`proto 0x53` in `ip address`). It removes no others.
const ADDRESS_TAG: AddressProtocol = AddressProtocol::Other(0x53);
/// An announcement may be lost, so it is repeated after each of these delays. They cover the time
/// for which Linux may trust the former owner's MAC address, and grow to limit the broadcasts.
const ANNOUNCEMENT_DELAYS_MS: [u64; 18] = [
    50, 450, 500, 1_000, 1_000, 1_000, 1_000, 2_000, 2_000, 2_000, 3_000, 3_000, 4_000, 4_000,
    5_000, 5_000, 5_000, 5_000,
];
const REMOVAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps an IP on the interface while any instance uses one of its ports.
pub(crate) struct AddressManager {
    /// `None` if the pool's IPs are already local. Every operation then has no effect.
    interface: Option<Interface>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The instances and ports on each IP. No set is empty.
    users: HashMap<IpAddr, HashSet<(InstanceId, u16)>>,
    /// The IPs that this or an earlier run of the agent added.
    added_ips: HashSet<IpAddr>,
}

impl AddressManager {
    pub fn open(interface_name: Option<&str>) -> Result<Arc<Self>> {
        let interface = interface_name.map(Interface::open).transpose()?;
        Ok(Arc::new(Self { interface, state: Mutex::default() }))
    }

    /// Takes over the IPs that an earlier run added, and removes those that `instances` do not use.
    pub async fn adopt_addresses(&self, instances: &[AgentInstance]) -> Result<()> {
        let Some(interface) = &self.interface else { return Ok(()) };
        let State { users, added_ips } = &mut *self.state.lock().await;
        for instance in instances {
            for address in instance.addresses.iter().map(|assigned| assigned.address) {
                users
                    .entry(address.ip())
                    .or_default()
                    .insert((instance.instance_id, address.port()));
            }
        }
        for ip in interface.list_tagged_ips().await? {
            if users.contains_key(&ip) {
                added_ips.insert(ip);
            } else {
                interface.remove_ip(ip).await;
            }
        }
        Ok(())
    }

    /// Adds the IPs in use that something else has removed. Returns how many stay missing.
    pub async fn restore_addresses(&self) -> usize {
        let Some(interface) = &self.interface else { return 0 };
        let State { users, added_ips } = &mut *self.state.lock().await;
        let tagged_ips = async {
            interface.follow_device()?;
            interface.list_tagged_ips().await
        };
        let tagged_ips = tagged_ips.await.unwrap_or_default();
        let mut missing_count = 0;
        for &ip in users.keys().filter(|ip| !tagged_ips.contains(ip)) {
            match interface.add_ip(ip).await {
                Ok(false) => {}
                Ok(true) => {
                    tracing::warn!(%ip, "restored an address that was removed from the interface");
                    added_ips.insert(ip);
                    interface.announce_ip(ip);
                }
                Err(_) => missing_count += 1,
            }
        }
        missing_count
    }

    /// Makes `address` usable by the instance. Repeating it is harmless.
    pub async fn add_address(
        self: &Arc<Self>,
        instance_id: InstanceId,
        address: SocketAddr,
    ) -> Result<()> {
        let Some(interface) = &self.interface else { return Ok(()) };
        let ip = address.ip();
        let mut state = self.state.lock().await;
        if interface.add_ip(ip).await? {
            state.added_ips.insert(ip);
        }
        state.users.entry(ip).or_default().insert((instance_id, address.port()));
        interface.announce_ip(ip);
        tokio::spawn(self.clone().repeat_announcement(ip));
        Ok(())
    }

    /// Ends the instance's use of `address`, if it has any.
    pub async fn remove_address(&self, instance_id: InstanceId, address: SocketAddr) {
        self.remove_users(|user_id, used_address| {
            (user_id, used_address) == (instance_id, address)
        })
        .await;
    }

    pub async fn remove_all_addresses(&self, instance_id: InstanceId) {
        self.remove_users(|user_id, _| user_id == instance_id).await;
    }

    async fn remove_users(&self, should_remove: impl Fn(InstanceId, SocketAddr) -> bool) {
        let Some(interface) = &self.interface else { return };
        let State { users, added_ips } = &mut *self.state.lock().await;
        let unused = users.extract_if(|&ip, users| {
            users.retain(|&(instance_id, port)| !should_remove(instance_id, (ip, port).into()));
            users.is_empty()
        });
        for (ip, _) in unused.collect::<Vec<_>>() {
            if added_ips.remove(&ip) {
                interface.remove_ip(ip).await;
            }
        }
    }

    async fn repeat_announcement(self: Arc<Self>, ip: IpAddr) {
        let Some(interface) = &self.interface else { return };
        for delay_ms in ANNOUNCEMENT_DELAYS_MS {
            sleep(Duration::from_millis(delay_ms)).await;
            if !self.state.lock().await.users.contains_key(&ip) {
                return;
            }
            interface.announce_ip(ip);
        }
    }
}

struct Interface {
    name: String,
    netlink: rtnetlink::Handle,
    device: parking_lot::Mutex<Device>,
}

/// The kernel's device behind an interface name. A network manager may replace it.
struct Device {
    index: u32,
    announcer: Announcer,
}

impl Device {
    fn open(name: &str) -> Result<Self> {
        let index = nix::net::if_::if_nametoindex(name)
            .with_context(|| format!("cannot find interface {name:?}"))?;
        let announcer = Announcer::open(name).with_context(|| {
            format!("cannot open a packet socket on {name}, which needs CAP_NET_RAW")
        })?;
        Ok(Self { index, announcer })
    }
}

impl Interface {
    fn open(name: &str) -> Result<Self> {
        let device = Device::open(name)?.into();
        let (connection, netlink, _) = rtnetlink::new_connection()?;
        tokio::spawn(connection);
        Ok(Self { name: name.to_owned(), netlink, device })
    }

    fn get_index(&self) -> u32 {
        self.device.lock().index
    }

    fn is_device_current(&self) -> bool {
        nix::net::if_::if_nametoindex(&*self.name) == Ok(self.get_index())
    }

    fn follow_device(&self) -> Result<()> {
        if !self.is_device_current() {
            *self.device.lock() = Device::open(&self.name)?;
        }
        Ok(())
    }

    fn announce_ip(&self, ip: IpAddr) {
        self.device.lock().announcer.announce_ip(ip);
    }

    /// Returns false if the interface already had `ip`.
    async fn add_ip(&self, ip: IpAddr) -> Result<bool> {
        // A preferred lifetime of 0 keeps the address from being the source of outgoing IPv6
        // connections, which its removal would break. Control rules out duplicates, so detection
        // would only add a delay.
        let message = self
            .start_message(ip)
            .protocol(ADDRESS_TAG)
            .lifetimes(0, u32::MAX)
            .flags(AddressFlags::NoDad | AddressFlags::NoPrefixRoute);
        match self.netlink.address().add(message.build()).execute().await {
            Ok(()) => Ok(true),
            Err(error) if get_error_kind(&error) == Some(ErrorKind::AlreadyExists) => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot add {ip} to {}", self.name)),
        }
    }

    /// Retries until `ip` is absent, because another host may get it next.
    async fn remove_ip(&self, ip: IpAddr) {
        while let Err(error) =
            self.netlink.address().del(self.start_message(ip).build()).execute().await
        {
            if !self.is_device_current()
                || get_error_kind(&error) == Some(ErrorKind::AddrNotAvailable)
            {
                return;
            }
            tracing::warn!(%ip, interface = self.name, %error, "cannot remove the address");
            sleep(REMOVAL_RETRY_INTERVAL).await;
        }
    }

    async fn list_tagged_ips(&self) -> Result<HashSet<IpAddr>> {
        let messages: Vec<AddressMessage> =
            self.netlink.address().dump().execute().try_collect().await?;
        let tag = AddressAttribute::Protocol(ADDRESS_TAG);
        let ips = messages
            .iter()
            .filter(|message| {
                message.header.index == self.get_index() && message.attributes.contains(&tag)
            })
            .flat_map(|message| &message.attributes)
            .filter_map(|attribute| match attribute {
                AddressAttribute::Address(ip) => Some(*ip),
                _ => None,
            });
        Ok(ips.collect())
    }

    fn start_message(&self, ip: IpAddr) -> AddressMessageBuilder<IpAddr> {
        let prefix_length = if ip.is_ipv4() { 32 } else { 128 };
        AddressMessageBuilder::<IpAddr>::new().ifindex(self.get_index()).address(ip, prefix_length)
    }
}

fn get_error_kind(error: &rtnetlink::Error) -> Option<ErrorKind> {
    match error {
        rtnetlink::Error::NetlinkError(message) => Some(message.to_io().kind()),
        _ => None,
    }
}

#[cfg(test)]
mod tests;
