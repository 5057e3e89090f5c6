//! Asks an interface's driver about it.
#![allow(unsafe_code)]

use std::{
    ffi::CStr,
    os::{fd::AsRawFd, unix::net::UnixDatagram},
};

const ETHTOOL_GDRVINFO: u32 = 0x03;
const ETHTOOL_GCHANNELS: u32 = 0x3c;
/// Holds `struct ethtool_drvinfo` and `struct ethtool_channels`.
const RESPONSE_WORD_COUNT: usize = 49;

/// Returns the number of active queues. The AF_XDP library reports only the driver's maximum.
pub(crate) fn count_queues(interface_name: &str) -> u32 {
    let [_, _, _, _, _, receive_count, _, _, combined_count, ..] =
        query_driver(interface_name, ETHTOOL_GCHANNELS);
    // After a failure only the first queue is used. The packets of others reach the sockets.
    (receive_count + combined_count).max(1)
}

/// Returns an empty string if the driver does not tell its name.
pub(crate) fn read_driver_name(interface_name: &str) -> String {
    let bytes = query_driver(interface_name, ETHTOOL_GDRVINFO).map(u32::to_ne_bytes);
    let name = CStr::from_bytes_until_nul(bytes[1..].as_flattened());
    name.unwrap_or_default().to_string_lossy().into()
}

/// Returns the response to `command`, which is one of the above. After a failure its fields are zero.
fn query_driver(interface_name: &str, command: u32) -> [u32; RESPONSE_WORD_COUNT] {
    let mut response = [0; _];
    response[0] = command;
    let Ok(socket) = UnixDatagram::unbound() else { return response };
    // SAFETY: zero is valid for `ifreq`, and the kernel writes at most `response` through it.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        let name_bytes = request.ifr_name.iter_mut().zip(interface_name.bytes());
        name_bytes.for_each(|(slot, byte)| *slot = byte as libc::c_char);
        request.ifr_ifru.ifru_data = response.as_mut_ptr().cast();
        libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request);
    }
    response
}
