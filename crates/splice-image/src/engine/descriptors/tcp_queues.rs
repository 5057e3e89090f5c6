//! The bytes in flight on a TCP connection whose two ends the engine can reach.
//!
//! The source only peeks, so an abort has nothing to undo. While neither end reads or writes, the
//! kernel can only move bytes from a send queue to a receive queue. Reading them in that order
//! therefore misses none, and sequence numbers remove the overlap.

use std::os::fd::{OwnedFd, RawFd};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use libc::{SOL_SOCKET, SOL_TCP};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::{self, RecvFlags, SendFlags, Shutdown};
use serde::{Deserialize, Serialize};

use super::DescriptionId;
use super::options::{RECEIVE_BUFFER_LOCK, SO_BUF_LOCK};
use super::tcp::{self, TcpInfo, read_addresses};
use crate::engine::sys::descriptor::poll_descriptor;
use crate::engine::sys::descriptor::{
    self, get_option, get_unacknowledged_length, get_unread_length, set_option,
};
use crate::{Cause, ConnectionKey};

/// A peek at a send queue also returns the acknowledged part of its first buffer.
const MAX_ACKNOWLEDGED_PREFIX: usize = 1 << 20;

const REFILL_READ_BYTES: usize = 32 << 10;
const REFILL_TIMEOUT: Duration = Duration::from_secs(1);

/// The state of the program's end of a connection, unless that is open and idle.
#[derive(Serialize, Deserialize)]
pub struct ConnectionState {
    pub id: DescriptionId,
    /// What the peer has written and the program has not read.
    #[serde(with = "serde_bytes")]
    pub input: Vec<u8>,
    /// What the program has written and the relay has not read.
    #[serde(with = "serde_bytes")]
    pub output: Vec<u8>,
    /// Whether the relay has called `shutdown`.
    pub is_input_finished: bool,
    is_output_finished: bool,
    is_read_shut_down: bool,
    /// Whether the next call fails with `ECONNRESET`.
    pub has_error: bool,
}

/// Duplicates the relay's descriptor `fd`, and checks that it is still the connection `key`.
pub fn duplicate_relay_socket(fd: RawFd, key: ConnectionKey) -> Result<OwnedFd> {
    let socket = descriptor::duplicate_raw_fd(fd)?;
    let (local, remote) = read_addresses(&socket)?;
    let is_expected = remote.is_some_and(|remote| ConnectionKey::new(remote, local) == key);
    ensure!(is_expected, "the relay's descriptor {fd} is not the connection {key:?}");
    Ok(socket)
}

/// Returns `None` for an open connection with empty queues.
pub fn capture_relayed_state(
    id: DescriptionId,
    socket: &OwnedFd,
    key: ConnectionKey,
    relay_fd: RawFd,
) -> Result<Option<ConnectionState>> {
    let is_idle = get_unacknowledged_length(&relay_fd)? == 0
        && has_empty_queues(socket)?
        && poll_descriptor(socket, PollFlags::RDHUP).is_empty()
        && poll_descriptor(&relay_fd, PollFlags::IN | PollFlags::RDHUP).is_empty();
    if is_idle {
        return Ok(None);
    }
    let relay_socket = duplicate_relay_socket(relay_fd, key)?;
    let mut state = capture_state(id, socket, Some(&relay_socket))?;
    state.output = peek_stream(socket, &relay_socket)?;
    state.is_input_finished = has_finished_writing(TcpInfo::read(&relay_socket)?.state);
    let is_open = !state.is_input_finished && !state.has_shutdown();
    Ok((!is_open || !state.input.is_empty() || !state.output.is_empty()).then_some(state))
}

fn has_empty_queues(socket: &OwnedFd) -> Result<bool> {
    let [received, _, _, _, _, queued]: [u32; 6] =
        get_option(socket, SOL_SOCKET, libc::SO_MEMINFO)?;
    Ok(received == 0 && queued == 0)
}

/// `peer` is `None` if the other end is closed, and all that it wrote has arrived.
pub fn capture_state(
    id: DescriptionId,
    socket: &OwnedFd,
    peer: Option<&OwnedFd>,
) -> Result<ConnectionState> {
    let input =
        peer.map_or_else(|| peek_received_bytes(socket), |peer| peek_stream(peer, socket))?;
    // A FIN sets RDHUP too, so the state is read second.
    let events = poll_descriptor(socket, PollFlags::RDHUP);
    let state = TcpInfo::read(socket)?.state;
    Ok(ConnectionState {
        id,
        input,
        output: Vec::new(),
        is_input_finished: false,
        is_output_finished: has_finished_writing(state),
        is_read_shut_down: events.contains(PollFlags::RDHUP) && tcp::is_receiving(state),
        has_error: events.contains(PollFlags::ERR),
    })
}

fn has_finished_writing(state: u8) -> bool {
    !matches!(state, tcp::ESTABLISHED | tcp::CLOSE_WAIT | tcp::SYN_SENT)
}

/// Returns the bytes that were written to `sender` and have not been read from `receiver`.
pub fn peek_stream(sender: &OwnedFd, receiver: &OwnedFd) -> Result<Vec<u8>> {
    if get_unacknowledged_length(sender)? > 0 {
        // Usually only an acknowledgement is delayed, and this sends it.
        set_option(receiver, SOL_TCP, libc::TCP_QUICKACK, &1)?;
    }
    let is_reset = || TcpInfo::read(sender).is_ok_and(|info| info.state == tcp::CLOSE);
    if get_unacknowledged_length(sender)? == 0 || is_reset() {
        return peek_received_bytes(receiver);
    }
    let (sent, end_sequence) = peek_send_queue(sender)?;
    let repair = RepairMode::enter(receiver, tcp::RECEIVE_QUEUE)?;
    loop {
        let sequence = repair.get_sequence()?;
        let mut bytes = peek_received_bytes(receiver)?;
        if repair.get_sequence()? == sequence {
            let missing_length = (end_sequence.wrapping_sub(sequence) as i32).max(0) as usize;
            let start = sent
                .len()
                .checked_sub(missing_length)
                .context("a send queue lacks unreceived bytes")?;
            bytes.extend(&sent[start..]);
            return Ok(bytes);
        }
    }
}

/// Returns a suffix of what was written that includes all unacknowledged bytes, and the sequence
/// number of its end.
pub fn peek_send_queue(socket: &OwnedFd) -> Result<(Vec<u8>, u32)> {
    let fin_length = u32::from(has_finished_writing(TcpInfo::read(socket)?.state));
    let mut bytes =
        Vec::with_capacity(get_unacknowledged_length(socket)? + MAX_ACKNOWLEDGED_PREFIX);
    let repair = RepairMode::enter(socket, tcp::SEND_QUEUE)?;
    net::recv(
        socket,
        rustix::buffer::spare_capacity(&mut bytes),
        RecvFlags::PEEK | RecvFlags::DONTWAIT,
    )
    .context("peek at a send queue")?;
    Ok((bytes, repair.get_sequence()?.wrapping_sub(fin_length)))
}

/// Also works for a Unix stream socket.
pub fn peek_received_bytes(socket: &OwnedFd) -> Result<Vec<u8>> {
    let mut bytes = vec![0; get_unread_length(socket)?];
    ensure!(
        !has_urgent_mark(socket, bytes.len())?,
        Cause::Descriptor("a connection with unread urgent data (MSG_OOB)".into())
    );
    if !bytes.is_empty() {
        let (length, _) = net::recv(socket, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        ensure!(length == bytes.len(), "a socket's queue has urgent data or control messages");
    }
    Ok(bytes)
}

/// Without `SO_OOBINLINE`, a TCP socket's `unread_length` ends at the mark, which remains after the
/// program has read the urgent byte.
fn has_urgent_mark(socket: &OwnedFd, unread_length: usize) -> Result<bool> {
    if poll_descriptor(socket, PollFlags::PRI).contains(PollFlags::PRI) {
        return Ok(true);
    }
    if unread_length == 0 {
        return Ok(descriptor::is_at_urgent_mark(socket));
    }
    let is_inline = net::sockopt::socket_oobinline(socket)?;
    net::sockopt::set_socket_oobinline(socket, true)?;
    let total_length = get_unread_length(socket);
    net::sockopt::set_socket_oobinline(socket, is_inline)?;
    // Bytes may have arrived in between.
    Ok(total_length? > get_unread_length(socket)?)
}

struct RepairMode<'a> {
    socket: &'a OwnedFd,
    /// Leaving the mode clears `SO_REUSEADDR`.
    reuses_address: i32,
}

impl<'a> RepairMode<'a> {
    fn enter(socket: &'a OwnedFd, queue: i32) -> Result<Self> {
        let mode =
            Self { socket, reuses_address: get_option(socket, SOL_SOCKET, libc::SO_REUSEADDR)? };
        set_option(socket, SOL_TCP, libc::TCP_REPAIR, &1).context("enter TCP_REPAIR")?;
        set_option(socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &queue)?;
        Ok(mode)
    }

    /// Returns the sequence number after the queue's last byte.
    fn get_sequence(&self) -> Result<u32> {
        Ok(get_option(self.socket, SOL_TCP, libc::TCP_QUEUE_SEQ)?)
    }
}

impl Drop for RepairMode<'_> {
    fn drop(&mut self) {
        let _ = set_option(self.socket, SOL_TCP, libc::TCP_REPAIR_QUEUE, &0);
        let _ = set_option(self.socket, SOL_TCP, libc::TCP_REPAIR, &tcp::REPAIR_OFF);
        let _ = set_option(self.socket, SOL_SOCKET, libc::SO_REUSEADDR, &self.reuses_address);
    }
}

/// Removes from `bytes` the prefix that `socket` takes with its limits lifted.
///
/// A new connection's buffers are smaller than those that the kernel had tuned on the source. The
/// queue may therefore end up above its limits, and then blocks writes until the peer has read.
pub fn overfill_send_queue(socket: &OwnedFd, bytes: &mut Vec<u8>) -> Result<()> {
    let buffer_bytes: i32 = get_option(socket, SOL_SOCKET, libc::SO_SNDBUF)?;
    let buffer_locks: i32 = get_option(socket, SOL_SOCKET, SO_BUF_LOCK)?;
    let unsent_limit: i32 = get_option(socket, SOL_TCP, libc::TCP_NOTSENT_LOWAT)?;
    set_option(socket, SOL_SOCKET, libc::SO_SNDBUF, &i32::MAX)?;
    set_option(socket, SOL_TCP, libc::TCP_NOTSENT_LOWAT, &i32::MAX)?;
    write_available(socket, bytes)?;
    set_option(socket, SOL_TCP, libc::TCP_NOTSENT_LOWAT, &unsent_limit)?;
    // The kernel doubles the value.
    set_option(socket, SOL_SOCKET, libc::SO_SNDBUF, &(buffer_bytes / 2))?;
    Ok(set_option(socket, SOL_SOCKET, SO_BUF_LOCK, &buffer_locks)?)
}

/// Puts `bytes` into the receive queue of the new connection `socket`, without a packet.
pub fn fill_receive_queue(socket: &OwnedFd, bytes: &[u8]) -> Result<()> {
    let buffer_bytes: i32 = get_option(socket, SOL_SOCKET, libc::SO_RCVBUF)?;
    let buffer_locks: i32 = get_option(socket, SOL_SOCKET, SO_BUF_LOCK)?;
    let low_water_mark: i32 = get_option(socket, SOL_SOCKET, libc::SO_RCVLOWAT)?;
    set_option(socket, SOL_SOCKET, libc::SO_RCVBUF, &i32::MAX)?;
    // This grows an unlocked buffer beyond `net.core.rmem_max`, as the source's tuning may have.
    set_option(socket, SOL_SOCKET, SO_BUF_LOCK, &0)?;
    set_option(socket, SOL_SOCKET, libc::SO_RCVLOWAT, &i32::MAX)?;
    set_option(socket, SOL_SOCKET, libc::SO_RCVLOWAT, &low_water_mark)?;
    let (repair, mut rest) = (RepairMode::enter(socket, tcp::RECEIVE_QUEUE)?, bytes);
    while !rest.is_empty() {
        let length = net::send(socket, rest, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)
            .context("the unread input of a connection does not fit its buffer")?;
        rest = &rest[length..];
    }
    tcp::set_initial_window(socket, bytes.len() as u32)?;
    drop(repair);
    if buffer_locks & RECEIVE_BUFFER_LOCK != 0 {
        // The kernel doubles the value.
        set_option(socket, SOL_SOCKET, libc::SO_RCVBUF, &(buffer_bytes / 2))?;
    }
    Ok(set_option(socket, SOL_SOCKET, SO_BUF_LOCK, &buffer_locks)?)
}

fn write_available(socket: &OwnedFd, bytes: &mut Vec<u8>) -> Result<()> {
    while !bytes.is_empty() {
        match net::send(socket, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
            Ok(length) => drop(bytes.drain(..length)),
            Err(Errno::AGAIN) => break,
            Err(error) => return Err(error).context("refill a socket's queue"),
        }
    }
    Ok(())
}

/// Writes `output` to the program's `socket`, so that it finds its buffers as full as it left them.
/// Returns the first bytes, which had to be read from `relay_socket` to make room for the rest. The
/// queue is then far above the namespace's `tcp_notsent_lowat`, so the program cannot add to it.
pub fn refill_output(
    socket: &OwnedFd,
    relay_socket: &OwnedFd,
    mut output: Vec<u8>,
) -> Result<Vec<u8>> {
    let (mut prefix, deadline) = (Vec::new(), Instant::now() + REFILL_TIMEOUT);
    loop {
        overfill_send_queue(socket, &mut output)?;
        if output.is_empty() {
            return Ok(prefix);
        }
        ensure!(Instant::now() < deadline, "a connection took no output within {REFILL_TIMEOUT:?}");
        set_option(relay_socket, SOL_TCP, libc::TCP_QUICKACK, &1)?;
        let mut buffer = [0; REFILL_READ_BYTES];
        match net::recv(relay_socket, &mut buffer, RecvFlags::DONTWAIT) {
            Ok((length, _)) => prefix.extend(&buffer[..length]),
            Err(Errno::AGAIN) => std::thread::yield_now(),
            Err(error) => return Err(error).context("make room for a connection's output"),
        }
    }
}

impl ConnectionState {
    pub fn has_shutdown(&self) -> bool {
        self.is_output_finished || self.is_read_shut_down
    }

    /// Repeats the program's `shutdown` calls. The peer's input must be written before.
    pub fn restore_shutdown(&self, socket: &OwnedFd) -> Result<()> {
        let steps = [
            (self.is_output_finished && !self.has_error, Shutdown::Write),
            (self.is_read_shut_down, Shutdown::Read),
        ];
        for (_, direction) in steps.into_iter().filter(|step| step.0) {
            net::shutdown(socket, direction).context("restore a shutdown")?;
        }
        Ok(())
    }
}
