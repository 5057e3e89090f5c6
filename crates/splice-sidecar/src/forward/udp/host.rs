//! The flows of a server that shares the host's network. Each has its own socket, so the server sees
//! an address of the host.

use std::{
    io::{ErrorKind, Read},
    os::fd::AsFd,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use slab::Slab;
use socket2::Socket;
use splice_sdk::{ConnectionId, Context};

use super::FIRST_UDP_KEY;
use crate::forward::{Client, connector::Connector};

/// Datagrams flow for this long after a check that the port belongs to the child.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_TURN_REPLY_COUNT: usize = 256;
const MAX_DATAGRAM_BYTES: usize = 0xffff;

#[derive(Default)]
pub(in crate::forward) struct HostFlows {
    /// By key of `handle_io`, less [`FIRST_UDP_KEY`].
    sockets: Slab<(ConnectionId, Socket)>,
    flows: FxHashMap<ConnectionId, Flow>,
    check_time: Option<Instant>,
    buffer: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Flow {
    index: usize,
    refuses_quic: bool,
}

impl HostFlows {
    pub(super) fn count_flows(&self) -> usize {
        self.sockets.len()
    }

    pub(super) fn open_flow(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        client: Client,
        refuses_quic: bool,
        connector: &mut Connector,
    ) -> Result<()> {
        self.check_port(context.now(), connector)?;
        let socket = connector.connect_udp_socket(client)?;
        context.register_io(socket.as_fd(), FIRST_UDP_KEY + self.sockets.vacant_key() as u32)?;
        self.flows.insert(id, Flow { index: self.sockets.insert((id, socket)), refuses_quic });
        Ok(())
    }

    pub(super) fn close_flow(&mut self, id: ConnectionId) {
        self.flows.remove(&id).map(|flow| self.sockets.remove(flow.index));
    }

    pub(super) fn relay_datagram(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        data: &[u8],
        connector: &mut Connector,
    ) {
        let Some(&Flow { index, refuses_quic }) = self.flows.get(&id) else { return };
        if refuses_quic && let Err(error) = splice_http::refuse_quic_handshake(data) {
            tracing::info!(connection = %id, "closing the UDP flow: {error}");
            context.close_connection(id, 0);
        } else if self.check_port(context.now(), connector).is_ok() {
            // A failure is the loss of one datagram.
            let _ = self.sockets[index].1.send(data);
        }
    }

    pub(super) fn relay_replies(&mut self, context: &mut Context, key: u32) {
        let Some((id, socket)) = self.sockets.get_mut((key - FIRST_UDP_KEY) as usize) else {
            return;
        };
        self.buffer.resize(MAX_DATAGRAM_BYTES, 0);
        for _ in 0..MAX_TURN_REPLY_COUNT {
            match socket.read(&mut self.buffer) {
                Ok(len) => _ = context.send_datagram(*id, &self.buffer[..len]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // An ICMP error for an earlier datagram.
                Err(_) => {}
            }
        }
        context.set_timer(key.into(), Duration::ZERO);
    }

    fn check_port(&mut self, now: Instant, connector: &mut Connector) -> Result<()> {
        if self.check_time.is_none_or(|time| now >= time + CHECK_INTERVAL) {
            ensure!(connector.has_udp_socket()?, "the server has no UDP socket on its port");
            self.check_time = Some(now);
        }
        Ok(())
    }
}
