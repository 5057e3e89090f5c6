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
use nix::net::if_::if_nametoindex;

use crate::{
    Flow,
    addresses::run_ip_command,
    programs::{self, KEY_LEN, encode_address_key, encode_flow_key},
    syscalls::{self, Hook},
};

/// A fenced flow takes two keys. They cost memory only while they exist.
const MAX_KEY_COUNT: u32 = 1 << 22;
/// The most that the kernel allows: about 300 ms of a busy gateway's input.
const TAP_QUEUE_LEN: &str = "32767";
const TAP_MTU: &str = "65521";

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
        let public_index = if_nametoindex(interface)
            .with_context(|| format!("network interface {interface} does not exist"))?;
        let mut options = File::options();
        let tap = (options.read(true).write(true).custom_flags(libc::O_NONBLOCK))
            .open("/dev/net/tun")
            .context("cannot open /dev/net/tun")?;
        let name = syscalls::create_tap_device(&tap, "splice%d")
            .context("cannot create a TAP device, which needs CAP_NET_ADMIN")?;
        // Without a link-local address the kernel sends no frames of its own. It fails without IPv6.
        let _ = run_ip_command(&["link", "set", &name, "addrgenmode", "none"]);
        run_ip_command(&["link", "set", &name, "mtu", TAP_MTU, "txqueuelen", TAP_QUEUE_LEN, "up"])?;
        let tap_index = if_nametoindex(name.as_str())?;
        let keys = syscalls::create_set(KEY_LEN, MAX_KEY_COUNT)
            .context("cannot create a BPF map, which needs CAP_BPF")?;
        let links = [
            (programs::build_injection_program(public_index), tap_index, Hook::Ingress),
            (programs::build_egress_program(keys.as_fd()), public_index, Hook::Egress),
            (programs::build_ingress_program(keys.as_fd(), tap_index), public_index, Hook::Ingress),
        ];
        let links = (links.iter())
            .map(|(program, index, hook)| syscalls::attach_program(program, *index, *hook))
            .collect::<io::Result<_>>()
            .context("cannot attach a tcx program, which needs Linux 6.6")?;
        for &ip in steered_ips {
            syscalls::update_set(keys.as_fd(), &encode_address_key(ip), true)?;
        }
        Ok(Self { tap, keys, links })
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
