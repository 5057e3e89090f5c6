//! Exports and imports TCP sockets. `journal/gateway-evacuation.md` explains each special step.
//!
//! | Source | Target | Needs `CAP_NET_ADMIN` |
//! |---|---|---|
//! | Fence the flow, [`export_socket`] | | yes |
//! | | Fence the flow, [`import_socket`], [`wait_for_import`] | yes |
//! | [`discard_socket`], or unfence and [`resume_socket`] | | yes |
//! | | Unfence and [`resume_socket`], or [`discard_socket`] | yes |
//! | | [`finish_import`] | no |

mod export;
mod import;
#[cfg(test)]
mod tests;

use std::{io, time::Duration};

pub use export::export_socket;
pub use import::{finish_import, import_socket, wait_for_import};
use libc::{IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_QUEUE, c_int};
use serde::{Deserialize, Serialize};
use socket2::Socket;

use crate::{Flow, syscalls};

// From linux/tcp.h.
const REPAIR_ON: u32 = 1;
const REPAIR_OFF: u32 = 0;
const REPAIR_OFF_WITHOUT_PROBE: u32 = -1_i32 as u32;

/// A socket on its way to another machine. The encoding is positional, so variants are only appended.
#[derive(Clone, Serialize, Deserialize)]
pub enum SocketRecord {
    Tcp(Box<ConnectionState>),
    /// The connection has ended, but its reader may not know yet.
    ClosedTcp {
        #[serde(with = "serde_bytes")]
        input: Vec<u8>,
        has_error: bool,
    },
}

/// The kernel's state of an open or half-closed connection.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConnectionState {
    flow: Flow,
    options: NegotiatedOptions,
    window: Window,
    rtt_us: u32,
    /// The sequence number that follows `input`.
    input_end: u32,
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    has_received_fin: bool,
    /// The sequence number of the first byte of `sent_output`.
    output_start: u32,
    /// Not acknowledged yet.
    #[serde(with = "serde_bytes")]
    sent_output: Vec<u8>,
    #[serde(with = "serde_bytes")]
    unsent_output: Vec<u8>,
    own_fin: Option<FinProgress>,
    /// The values of `SO_RCVBUF` and `SO_SNDBUF` before the kernel doubles them.
    buffer_sizes: (usize, usize),
    window_clamp: u32,
    linger: Option<Duration>,
}

#[derive(Clone, Serialize, Deserialize)]
struct NegotiatedOptions {
    mss: u32,
    /// The shifts of the client's window and of this end's.
    window_scales: Option<(u8, u8)>,
    has_sack: bool,
    /// This end's timestamp clock.
    timestamp: Option<u32>,
}

/// `struct tcp_repair_window`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Window {
    snd_wl1: u32,
    snd_wnd: u32,
    max_window: u32,
    rcv_wnd: u32,
    rcv_wup: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum FinProgress {
    Unsent,
    Sent,
    Acknowledged,
}

/// What reads, writes and `TCP_QUEUE_SEQ` refer to in repair mode.
#[derive(Clone, Copy)]
enum Queue {
    None,
    Receive,
    Send,
}

impl SocketRecord {
    /// Returns `None` for a connection that has ended.
    pub fn get_flow(&self) -> Option<Flow> {
        self.get_connection().map(|state| state.flow)
    }

    /// Returns whether [`resume_socket`] should ask the client for its window.
    pub fn has_unsent_output(&self) -> bool {
        self.get_connection().is_some_and(|state| !state.unsent_output.is_empty())
    }

    /// Returns the length of the input and output.
    pub fn get_queued_len(&self) -> usize {
        match self {
            Self::Tcp(it) => it.input.len() + it.sent_output.len() + it.unsent_output.len(),
            Self::ClosedTcp { input, .. } => input.len(),
        }
    }

    fn get_connection(&self) -> Option<&ConnectionState> {
        if let Self::Tcp(state) = self { Some(state) } else { None }
    }
}

/// Ends repair mode. The answer to a window probe replaces a window update that was lost. Idempotent.
pub fn resume_socket(socket: &Socket, should_probe_window: bool) -> io::Result<()> {
    let mode = if should_probe_window { REPAIR_OFF } else { REPAIR_OFF_WITHOUT_PROBE };
    set_tcp_option(socket, TCP_REPAIR, mode)?;
    // Repair mode clears the option, and the port's listener could then not be bound again.
    socket.set_reuse_address(true)
}

/// Ends the connection for every descriptor of `socket`, and sends nothing. Idempotent.
pub fn discard_socket(socket: &Socket) -> io::Result<()> {
    set_tcp_option(socket, TCP_REPAIR, REPAIR_ON)?;
    syscalls::disconnect_socket(socket)
}

/// Returns the number of connections that wait for `accept` on `listener`.
pub fn count_queued_connections(listener: &impl std::os::fd::AsFd) -> io::Result<usize> {
    Ok(syscalls::get_tcp_info(listener)?.tcpi_unacked as usize)
}

fn set_tcp_option(socket: &Socket, name: c_int, value: u32) -> io::Result<()> {
    syscalls::set_option(socket, IPPROTO_TCP, name, [value])
}

fn select_queue(socket: &Socket, queue: Queue) -> io::Result<()> {
    set_tcp_option(socket, TCP_REPAIR_QUEUE, queue as u32)
}

/// Returns whether the client's FIN has arrived in the TCP `state`, and whether this end's is
/// queued or acknowledged. Returns `None` for a connection that has ended.
fn decode_state(state: u8) -> Option<(bool, Option<FinProgress>)> {
    use procfs::net::TcpState::{self, *};
    Some(match TcpState::from_u8(state)? {
        Established => (false, None),
        FinWait1 => (false, Some(FinProgress::Sent)),
        FinWait2 => (false, Some(FinProgress::Acknowledged)),
        CloseWait => (true, None),
        LastAck | Closing => (true, Some(FinProgress::Sent)),
        _ => return None,
    })
}
