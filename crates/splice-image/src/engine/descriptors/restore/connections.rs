//! Refills the queues of TCP connections, and repeats their shutdowns and resets.

use std::os::fd::OwnedFd;

use anyhow::{Result, bail, ensure};
use rustix::net::{self, Shutdown};

use super::DescriptorRestorer;
use crate::engine::descriptors::tcp::{create_connected, reset_connection};
use crate::engine::descriptors::tcp_queues::{
    ConnectionState, duplicate_relay_socket, fill_receive_queue, overfill_send_queue, refill_output,
};
use crate::engine::descriptors::{DescriptionId, Object, TcpPeer};
use crate::engine::skeleton::Skeleton;
use crate::{ConnectionKey, ConnectionQueues, SocketFactory};

impl DescriptorRestorer {
    /// Refills the queues of connections, and returns what the relay has to keep.
    pub fn restore_connections(
        &self,
        skeleton: &Skeleton,
        all_states: Vec<ConnectionState>,
        create_socket: &SocketFactory,
    ) -> Result<Vec<ConnectionQueues>> {
        let mut states = Vec::with_capacity(all_states.len());
        for state in all_states {
            match self.table.descriptions.get(&state.id).map(|it| &it.object) {
                Some(Object::TcpConnection { local, remote, peer: TcpPeer::Closed }) => {
                    let (socket, key) =
                        (self.duplicate(skeleton, state.id)?, ConnectionKey::new(*local, *remote));
                    restore_ended_connection(&socket, key, &state, create_socket)?
                }
                _ => states.push(state),
            }
        }
        for state in states.iter_mut().filter(|state| !state.input.is_empty()) {
            overfill_send_queue(&self.duplicate_peer(skeleton, state.id)?, &mut state.input)?;
            let is_relayed = self.relay_sockets.contains_key(&state.id);
            ensure!(
                is_relayed || state.input.is_empty(),
                "the unread input of a connection does not fit its buffers"
            );
        }
        let mut queues = Vec::new();
        for mut state in states {
            if !state.output.is_empty() {
                let (socket, peer) =
                    (self.duplicate(skeleton, state.id)?, self.duplicate_peer(skeleton, state.id)?);
                state.output = refill_output(&socket, &peer, std::mem::take(&mut state.output))?;
            }
            if state.has_shutdown() {
                state.restore_shutdown(&self.duplicate(skeleton, state.id)?)?;
            }
            if state.input.is_empty() && std::mem::take(&mut state.is_input_finished) {
                net::shutdown(self.duplicate_peer(skeleton, state.id)?, Shutdown::Write)?;
            }
            let ConnectionState { id, input, output, is_input_finished, .. } = state;
            if let Some(&(key, _)) =
                self.relay_sockets.get(&id).filter(|_| !input.is_empty() || !output.is_empty())
            {
                queues.push(ConnectionQueues { key, input, is_input_finished, output });
            }
        }
        Ok(queues)
    }

    fn duplicate_peer(&self, skeleton: &Skeleton, id: DescriptionId) -> Result<OwnedFd> {
        match (
            self.table.descriptions.get(&id).map(|description| &description.object),
            self.relay_sockets.get(&id),
        ) {
            (_, Some((key, fd))) => duplicate_relay_socket(*fd, *key),
            (Some(Object::TcpConnection { peer: TcpPeer::Program(peer_id), .. }), _) => {
                self.duplicate(skeleton, *peer_id)
            }
            _ => bail!("a connection is undefined"),
        }
    }
}

/// A peer exists only to send the FIN or the reset. Either would discard the input in its send queue.
fn restore_ended_connection(
    socket: &OwnedFd,
    key: ConnectionKey,
    state: &ConnectionState,
    create_socket: &SocketFactory,
) -> Result<()> {
    if !state.input.is_empty() {
        fill_receive_queue(socket, &state.input)?;
    }
    let peer =
        create_connected(create_socket, key.relay, key.program, true, state.input.len() as u32)?;
    state.restore_shutdown(socket)?;
    if state.has_error {
        reset_connection(&peer)?;
    }
    Ok(())
}
