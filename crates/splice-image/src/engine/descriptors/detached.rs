//! Empties the relay's connections for which the program has no descriptor.
//!
//! The queues of such a connection cannot be peeked at. This is the only step of a freeze that
//! changes anything, so it comes last, and the relay learns of each connection also after an error.

use std::collections::{BTreeSet, HashMap};
use std::os::fd::{OwnedFd, RawFd};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SocketFlags};

use super::diagnostics::DiagnosticsSocket;
use super::tcp::{self, TcpInfo, read_addresses, reset_connection};
use super::tcp_queues::{duplicate_relay_socket, peek_send_queue, peek_stream};
use crate::engine::process::Process;
use crate::engine::sys::descriptor::poll_descriptor;
use crate::{Cause, ConnectionKey, DetachedConnection, SocketFactory};

/// The kernel sends a closed socket's remaining output as fast as it is read, unless it has backed
/// off to a retransmission timeout.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const READ_LENGTH: usize = 256 << 10;

pub struct Listener<'a> {
    pub process: &'a Process,
    pub fd: RawFd,
    pub port: u16,
    pub accept_queue_length: u32,
}

/// The relay's ends, by what has happened to the program's.
pub struct UnheldConnections {
    unaccepted: Vec<(ConnectionKey, RawFd)>,
    closed: Vec<(ConnectionKey, RawFd)>,
}

impl UnheldConnections {
    /// Fails if an accept queue has a connection that is not the relay's.
    pub fn classify(
        sockets: Vec<(ConnectionKey, RawFd)>,
        listeners: &[Listener],
        create_socket: &SocketFactory,
    ) -> Result<Self> {
        let is_unaccepted = |(_, fd): &(ConnectionKey, RawFd)| {
            TcpInfo::read(fd).is_ok_and(|info| {
                info.received_bytes == 0
                    && (info.state == tcp::SYN_SENT || tcp::is_receiving(info.state))
            })
        };
        let (unaccepted, closed): (Vec<_>, _) = sockets.into_iter().partition(is_unaccepted);
        let waiting_listeners = listeners.iter().filter(|it| it.accept_queue_length > 0);
        for port in BTreeSet::from_iter(waiting_listeners.map(|listener| listener.port)) {
            // A connection is not in the queue while that is full, or while `TCP_DEFER_ACCEPT` waits.
            let (diagnostics, mut known_count) = (DiagnosticsSocket::open(create_socket)?, 0);
            for (key, _) in unaccepted.iter().filter(|(key, _)| key.program.port() == port) {
                let state = diagnostics.find_tcp_state(*key)?;
                known_count += u32::from(matches!(state, Some(tcp::ESTABLISHED | tcp::CLOSE_WAIT)));
            }
            // The lengths are read again, because a handshake may have completed since the scan.
            let mut queued_count = 0;
            for listener in listeners.iter().filter(|listener| listener.port == port) {
                let socket = listener.process.duplicate_descriptor(listener.fd)?;
                queued_count += TcpInfo::read(&socket)?.accept_queue_length;
            }
            if known_count < queued_count {
                bail!(Cause::Descriptor(format!(
                    "a listener on port {port} with a local or reset connection that it has not accepted"
                )));
            }
        }
        Ok(Self { unaccepted, closed })
    }

    /// Appends each connection to `detached` as soon as it has been changed.
    pub fn detach_all(
        self,
        listeners: &[Listener],
        detached: &mut Vec<DetachedConnection>,
    ) -> Result<()> {
        if !self.unaccepted.is_empty() {
            let listeners =
                listeners.iter().map(|listener| listener.process.duplicate_descriptor(listener.fd));
            detach_unaccepted(&self.unaccepted, &listeners.collect::<Result<Vec<_>>>()?, detached)?;
        }
        for (key, fd) in self.closed {
            detached.push(drain_output(key, &duplicate_relay_socket(fd, key)?));
        }
        Ok(())
    }
}

fn detach_unaccepted(
    sockets: &[(ConnectionKey, RawFd)],
    listeners: &[OwnedFd],
    detached: &mut Vec<DetachedConnection>,
) -> Result<()> {
    let mut accepted = HashMap::new();
    for &(key, fd) in sockets {
        let socket = duplicate_relay_socket(fd, key)?;
        // If the accept queue was full, the peer has no socket yet, and has acknowledged nothing.
        let unsent = peek_send_queue(&socket)?.0;
        let has_peer = TcpInfo::read(&socket)?.acknowledged_bytes > 1;
        accept_all(listeners, &mut accepted)?;
        let input = match accepted.get(&key) {
            Some(peer) => peek_stream(&socket, peer)?,
            None => {
                ensure!(!has_peer, "no process holds the connection {key:?}");
                unsent
            }
        };
        reset_connection(&socket)?;
        detached.push(DetachedConnection::Unaccepted { key, input });
    }
    // A handshake may have completed since. The program must not see that input twice.
    accept_all(listeners, &mut accepted)
}

fn accept_all(listeners: &[OwnedFd], accepted: &mut HashMap<ConnectionKey, OwnedFd>) -> Result<()> {
    for listener in listeners {
        while poll_descriptor(listener, PollFlags::IN).contains(PollFlags::IN) {
            let socket = net::accept_with(listener, SocketFlags::CLOEXEC)
                .context("empty an accept queue")?;
            if let (local, Some(remote)) = read_addresses(&socket)? {
                accepted.insert(ConnectionKey::new(local, remote), socket);
            }
        }
    }
    Ok(())
}

fn drain_output(key: ConnectionKey, socket: &OwnedFd) -> DetachedConnection {
    let (mut output, deadline) = (Vec::new(), Instant::now() + DRAIN_TIMEOUT);
    let is_reset = loop {
        output.reserve(READ_LENGTH);
        match net::recv(socket, rustix::buffer::spare_capacity(&mut output), RecvFlags::DONTWAIT) {
            Ok((0, _)) => break false,
            Ok(_) | Err(Errno::INTR) => {}
            Err(Errno::AGAIN) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_micros(50))
            }
            Err(_) => break true,
        }
    };
    output.shrink_to_fit();
    DetachedConnection::Closed { key, output, is_reset }
}
