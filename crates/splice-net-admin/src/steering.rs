//! Takes the packets of moving connections away from the kernel's TCP, and gives packets to it.

use std::{
    fs::File,
    io,
    net::IpAddr,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::fs::OpenOptionsExt,
    },
};

use anyhow::{Context, Result};
use ipnet::IpNet;
use nix::net::if_::if_nametoindex;

use crate::{
    Flow,
    addresses::run_ip_command,
    programs::{
        INJECTION_MARK, KEY_LEN, build_egress_program, build_ingress_program,
        build_injection_program, encode_address_key, encode_flow_key,
        shared::{
            DIVERSION_KEY, SHARED_INJECTION_MARK, build_fence_program,
            build_network_injection_program, build_shared_program,
        },
    },
    syscalls::{self, Hook},
};

/// A fenced flow takes two keys. They cost memory only while they exist.
const MAX_KEY_COUNT: u32 = 1 << 22;
/// The most that the kernel allows: about 300 ms of a busy gateway's input.
const TAP_QUEUE_LEN: &str = "32767";
const TAP_MTU: &str = "65521";
const SHARED_TAP_NAME: &str = "shared-splice";

/// The kernel objects that steer one interface. They last until every process has closed them.
pub struct Steering {
    /// Yields the steered Ethernet frames. A written frame arrives at the interface, and is not steered.
    pub tap: File,
    /// See [`FenceTable`].
    pub keys: OwnedFd,
    /// Each keeps one program attached.
    pub links: Vec<OwnedFd>,
}

/// The flows whose output is dropped. If their address is steered, so is all of their input.
#[derive(Clone, Copy)]
pub struct FenceTable<'a>(pub BorrowedFd<'a>);

impl Steering {
    /// Steers each packet for `steered_ips` that belongs to no open connection of this machine, from
    /// now on. It needs `CAP_NET_ADMIN`, `CAP_BPF` and Linux 6.6.
    pub fn attach_interface(interface: &str, steered_ips: &[IpAddr]) -> Result<Self> {
        let public_index = find_interface(interface)?;
        let (mut steering, tap_index) = Self::create("splice%d", KEY_LEN, MAX_KEY_COUNT)?;
        let keys = steering.keys.as_fd();
        steering.links = attach_programs([
            (build_injection_program(public_index, INJECTION_MARK), tap_index, Hook::Ingress),
            (build_egress_program(keys), public_index, Hook::Egress),
            (build_ingress_program(keys, tap_index), public_index, Hook::Ingress),
        ])?;
        for &ip in steered_ips {
            syscalls::update_set(keys, &encode_address_key(ip), true)?;
        }
        Ok(steering)
    }

    /// Steers each TCP segment for `networks` that neither belongs to a connection of this machine
    /// nor opens one. It fences nothing, and a machine has at most one. It needs the same as
    /// [`Self::attach_interface`].
    pub fn attach_shared(interface: &str, networks: &[IpNet]) -> Result<Self> {
        let public_index = find_interface(interface)?;
        let (mut steering, tap_index) = Self::create(SHARED_TAP_NAME, DIVERSION_KEY.len(), 1)?;
        let keys = steering.keys.as_fd();
        steering.links = attach_programs([
            (
                build_injection_program(public_index, SHARED_INJECTION_MARK),
                tap_index,
                Hook::Ingress,
            ),
            (build_shared_program(networks, keys, tap_index), public_index, Hook::Ingress),
        ])?;
        Ok(steering)
    }

    /// Passes the input of fenced flows in `networks` to the steering of [`Self::attach_shared`].
    pub fn attach_shared_fence(&mut self, interface: &str, networks: &[IpNet]) -> Result<()> {
        let program =
            build_fence_program(networks, self.keys.as_fd(), find_interface(SHARED_TAP_NAME)?);
        self.links.extend(attach_programs([(program, find_interface(interface)?, Hook::Ingress)])?);
        Ok(())
    }

    /// Leaves the packets for `ip` to the kernel again. It needs no capability.
    pub fn release_address(&self, ip: IpAddr) -> io::Result<()> {
        syscalls::update_set(self.keys.as_fd(), &encode_address_key(ip), false)
    }

    /// Extends [`Self::attach_interface`] to a second interface, which has the packets of `networks`.
    pub fn attach_second_interface(&mut self, interface: &str, networks: &[IpNet]) -> Result<()> {
        let (index, keys) = (find_interface(interface)?, self.keys.as_fd());
        let tap_index = find_interface(&syscalls::get_tap_name(&self.tap)?)?;
        self.links.extend(attach_programs([
            (build_network_injection_program(networks, index), tap_index, Hook::Ingress),
            (build_egress_program(keys), index, Hook::Egress),
            (build_ingress_program(keys, tap_index), index, Hook::Ingress),
        ])?);
        Ok(())
    }

    /// Makes the steering of [`Self::attach_shared`] take SYNs too. It needs no capability.
    pub fn set_diverting(&self, is_diverting: bool) -> io::Result<()> {
        syscalls::update_set(self.keys.as_fd(), &DIVERSION_KEY, is_diverting)
    }

    /// Returns a steering without programs, and the index of its TAP device.
    fn create(name_template: &str, key_len: usize, max_key_count: u32) -> Result<(Self, u32)> {
        let mut options = File::options();
        let tap = (options.read(true).write(true).custom_flags(libc::O_NONBLOCK))
            .open("/dev/net/tun")
            .context("cannot open /dev/net/tun")?;
        let name = syscalls::create_tap_device(&tap, name_template)
            .context("cannot create a TAP device, which needs CAP_NET_ADMIN")?;
        // Without a link-local address the kernel sends no frames of its own. It fails without IPv6.
        let _ = run_ip_command(&["link", "set", &name, "addrgenmode", "none"]);
        run_ip_command(&["link", "set", &name, "mtu", TAP_MTU, "txqueuelen", TAP_QUEUE_LEN, "up"])?;
        let keys = syscalls::create_set(key_len, max_key_count)
            .context("cannot create a BPF map, which needs CAP_BPF")?;
        Ok((Self { tap, keys, links: Vec::new() }, find_interface(&name)?))
    }

    /// Reverses [`Self::list_descriptors`].
    pub fn from_descriptors(descriptors: Vec<OwnedFd>) -> Option<Self> {
        let mut descriptors = descriptors.into_iter();
        let (tap, keys) = descriptors.next().zip(descriptors.next())?;
        Some(Self { tap: tap.into(), keys, links: descriptors.collect() })
    }

    /// Returns copies of the descriptors, for another process.
    pub fn list_descriptors(&self) -> io::Result<Vec<OwnedFd>> {
        let links = self.links.iter().map(AsFd::as_fd);
        let descriptors = [self.tap.as_fd(), self.keys.as_fd()].into_iter().chain(links);
        descriptors.map(|descriptor| descriptor.try_clone_to_owned()).collect()
    }

    pub fn get_fence_table(&self) -> FenceTable<'_> {
        FenceTable(self.keys.as_fd())
    }
}

impl FenceTable<'_> {
    /// It needs `CAP_BPF` on older kernels, and is idempotent.
    pub fn set_fenced(self, flow: Flow, is_fenced: bool) -> io::Result<()> {
        let Flow { client_address, public_address } = flow;
        // A segment that arrives between the two updates is not acknowledged in either order.
        let keys = [(public_address, client_address), (client_address, public_address)];
        keys.into_iter().try_for_each(|(source, destination)| {
            syscalls::update_set(self.0, &encode_flow_key(source, destination), is_fenced)
        })
    }
}

/// Returns the index of the network interface `name`.
pub fn find_interface(name: &str) -> Result<u32> {
    if_nametoindex(name).with_context(|| format!("network interface {name} does not exist"))
}

/// Each program runs before those that its hook already has.
fn attach_programs<const N: usize>(
    programs: [(Vec<[u8; 8]>, u32, Hook); N],
) -> Result<Vec<OwnedFd>> {
    (programs.iter())
        .map(|(program, index, hook)| syscalls::attach_program(program, *index, *hook))
        .collect::<io::Result<_>>()
        .context("cannot attach a tcx program, which needs Linux 6.6")
}
