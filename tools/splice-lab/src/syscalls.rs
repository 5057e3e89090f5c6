//! The calls of this crate that need `unsafe`.
#![allow(unsafe_code)]

use std::{
    io,
    os::{
        fd::AsRawFd,
        unix::{net::UnixDatagram, process::CommandExt},
    },
    process::Command,
};

/// Makes the process that `command` starts the leader of a new session.
pub fn request_new_session(command: &mut Command) -> &mut Command {
    // SAFETY: `setsid` is async-signal-safe, and the closure does not allocate.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }
}

/// The `ETHTOOL_S*` commands that switch an offload of a network device.
#[derive(Clone, Copy)]
pub enum Offload {
    TcpSegmentation = 0x1f,
    GenericReceive = 0x2c,
}

/// Switches `offload` of `device`, in the network namespace of the calling thread.
pub fn set_offload(device: &str, offload: Offload, is_enabled: bool) -> io::Result<()> {
    let socket = UnixDatagram::unbound()?;
    let mut ifr_name = [0; libc::IFNAMSIZ];
    for (target, byte) in ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(device.bytes()) {
        *target = byte as libc::c_char;
    }
    let mut value = [offload as u32, is_enabled.into()];
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: value.as_mut_ptr().cast() };
    let mut request = libc::ifreq { ifr_name, ifr_ifru };
    // SAFETY: `ifr_name` ends in NUL, and `value` is a `struct ethtool_value` that outlives the call.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
