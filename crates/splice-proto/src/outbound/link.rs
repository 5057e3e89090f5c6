//! The buffers between a session's link and its socket.

use std::{io, time::Instant};

use serde::{Deserialize, Serialize};

use super::{Network, SocketKey};
use crate::{
    link::{Link, LinkState},
    tunnel::Tunnel,
};

/// The most that one socket is read in one turn, so that a busy one cannot starve the others.
pub(super) const READ_QUANTUM: usize = 256 << 10;
const BATCH_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(super) struct BufferedLink {
    pub link: Link,
    /// What was read and not handled.
    pub input: Vec<u8>,
    /// What the socket did not accept of the last batch.
    unsent_output: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct BufferedLinkState {
    link: LinkState,
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    #[serde(with = "serde_bytes")]
    unsent_output: Vec<u8>,
}

impl BufferedLink {
    pub fn new(now: Instant) -> Self {
        Self { link: Link::new(now), input: Vec::new(), unsent_output: Vec::new() }
    }

    /// Reads once, through `buffer`. Returns whether the socket may have more.
    pub fn read_input(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        buffer: &mut [u8],
        now: Instant,
    ) -> io::Result<bool> {
        match network.read(key, buffer)? {
            None => return Ok(false),
            Some(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Some(byte_count) => self.input.extend_from_slice(&buffer[..byte_count]),
        }
        self.link.record_input(now);
        Ok(true)
    }

    /// Writes until the socket is full or nothing is due.
    pub fn write_output(
        &mut self,
        network: &mut impl Network,
        key: SocketKey,
        mut tunnel: Option<&mut Tunnel<()>>,
    ) -> io::Result<()> {
        loop {
            if self.unsent_output.is_empty() && self.link.has_output(tunnel.as_deref()) {
                self.link.write_output(tunnel.as_deref_mut(), &mut self.unsent_output, BATCH_BYTES);
            }
            let byte_count = network.write(key, &self.unsent_output)?;
            self.unsent_output = self.unsent_output.split_off(byte_count);
            if !self.unsent_output.is_empty() || !self.link.has_output(tunnel.as_deref()) {
                return Ok(());
            }
        }
    }

    /// Returns whether the peer has stopped reading. Its pings then need no answer.
    pub fn is_blocked(&self) -> bool {
        !self.unsent_output.is_empty()
    }

    pub fn export_state(&self, now: Instant) -> BufferedLinkState {
        let (input, unsent_output) = (self.input.clone(), self.unsent_output.clone());
        BufferedLinkState { link: self.link.export_state(now), input, unsent_output }
    }

    pub fn import_state(state: BufferedLinkState, now: Instant) -> Self {
        let BufferedLinkState { link, input, unsent_output } = state;
        Self { link: Link::import_state(link, now), input, unsent_output }
    }
}
