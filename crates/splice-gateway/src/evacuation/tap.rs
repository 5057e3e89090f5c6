//! Reads and writes the frames of a `Steering`.

use std::io::{Read, Write};

use splice_net_admin::Steering;

/// Above the TAP device's MTU and its Ethernet header.
pub(super) const MAX_FRAME_LEN: usize = 1 << 16;

/// Returns the next steered frame, or `None` if there is none now.
pub(super) fn read_frame<'a>(steering: &Steering, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
    let len = (&steering.tap).read(buffer).ok()?;
    Some(&buffer[..len])
}

/// Gives a frame to this machine's kernel.
pub(super) fn inject_frame(steering: &Steering, frame: &[u8]) {
    // A failure is a packet loss.
    let _ = (&steering.tap).write(frame);
}
