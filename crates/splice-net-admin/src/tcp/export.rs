//! Reads a socket's state without changing it.

use std::os::fd::AsFd;

use anyhow::{Result, bail, ensure};
use libc::{TCP_QUEUE_SEQ, TCP_REPAIR};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::Socket;

use super::{
    ConnectionState, FinProgress, NegotiatedOptions, Queue, REPAIR_ON, SocketRecord, Window,
    decode_state, select_queue, set_tcp_option,
};
use crate::{
    Flow,
    syscalls::{self, QueueLen, get_queue_len, get_tcp_info, get_tcp_option},
};

/// The send queue's first buffer may be partly acknowledged, and has at most this size with BIG TCP.
const MAX_ACKNOWLEDGED_LEN: usize = 512 << 10;
const MAX_ATTEMPT_COUNT: usize = 16;

// From linux/tcp.h.
const TCPI_OPT_TIMESTAMPS: u8 = 1;
const TCPI_OPT_SACK: u8 = 2;
const TCPI_OPT_WSCALE: u8 = 4;

/// Returns the state of a socket whose flow is fenced, and leaves it in repair mode.
pub fn export_socket(socket: &Socket) -> Result<SocketRecord> {
    set_tcp_option(socket, TCP_REPAIR, REPAIR_ON)?;
    // A segment that has passed the ingress program before the fence can still change the socket.
    for _ in 0..MAX_ATTEMPT_COUNT {
        let progress = read_progress(socket)?;
        let result = read_record(socket);
        if read_progress(socket)? == progress {
            return result;
        }
    }
    bail!("the socket of {:?} receives segments that bypass the fence", Flow::from_socket(socket))
}

/// Returns values that any accepted segment changes. It leaves the receive queue selected.
fn read_progress(socket: &Socket) -> Result<(u8, [u32; 1], usize)> {
    select_queue(socket, Queue::Receive)?;
    Ok((
        get_tcp_info(socket)?.tcpi_state,
        get_tcp_option(socket, TCP_QUEUE_SEQ)?,
        get_queue_len(socket, QueueLen::Unacknowledged)?,
    ))
}

fn read_record(socket: &Socket) -> Result<SocketRecord> {
    let info = get_tcp_info(socket)?;
    let input = peek_input(socket)?;
    let Some(((has_received_fin, own_fin), flow)) =
        decode_state(info.tcpi_state).zip(Flow::from_socket(socket))
    else {
        return Ok(SocketRecord::ClosedTcp { input, has_error: has_pending_error(socket)? });
    };
    let [receive_next] = get_tcp_option(socket, TCP_QUEUE_SEQ)?;
    let [snd_wl1, snd_wnd, max_window, rcv_wnd, rcv_wup] =
        get_tcp_option(socket, libc::TCP_REPAIR_WINDOW)?;
    let fin_len = usize::from(own_fin == Some(FinProgress::Sent));
    let output_len = get_queue_len(socket, QueueLen::Unacknowledged)?.saturating_sub(fin_len);
    let unsent_len = get_queue_len(socket, QueueLen::Unsent)?;
    select_queue(socket, Queue::Send)?;
    let [write_next] = get_tcp_option(socket, TCP_QUEUE_SEQ)?;
    let mut sent_output = peek_output(socket, output_len)?;
    let unsent_output =
        sent_output.split_off(output_len.saturating_sub(unsent_len.saturating_sub(fin_len)));
    Ok(SocketRecord::Tcp(Box::new(ConnectionState {
        flow,
        options: read_options(socket, &info)?,
        window: Window { snd_wl1, snd_wnd, max_window, rcv_wnd, rcv_wup },
        rtt_us: info.tcpi_rtt,
        input_end: receive_next.wrapping_sub(has_received_fin.into()),
        input,
        has_received_fin,
        output_start: write_next.wrapping_sub(output_len as u32 + u32::from(own_fin.is_some())),
        sent_output,
        unsent_output,
        own_fin: own_fin.map(|it| if unsent_len > 0 { FinProgress::Unsent } else { it }),
        buffer_sizes: (socket.recv_buffer_size()? / 2, socket.send_buffer_size()? / 2),
        window_clamp: get_tcp_option::<1>(socket, libc::TCP_WINDOW_CLAMP)?[0],
        linger: socket.linger()?,
    })))
}

fn read_options(socket: &Socket, info: &libc::tcp_info) -> Result<NegotiatedOptions> {
    let has_option = |flag| info.tcpi_options & flag != 0;
    let (low, high) = (info.tcpi_snd_rcv_wscale & 15, info.tcpi_snd_rcv_wscale >> 4);
    let scales = if cfg!(target_endian = "little") { (low, high) } else { (high, low) };
    let [timestamp] = get_tcp_option(socket, libc::TCP_TIMESTAMP)?;
    Ok(NegotiatedOptions {
        mss: get_tcp_option::<1>(socket, libc::TCP_MAXSEG)?[0],
        window_scales: has_option(TCPI_OPT_WSCALE).then_some(scales),
        has_sack: has_option(TCPI_OPT_SACK),
        timestamp: has_option(TCPI_OPT_TIMESTAMPS).then_some(timestamp),
    })
}

fn peek_input(socket: &Socket) -> Result<Vec<u8>> {
    let len = get_queue_len(socket, QueueLen::Unread)?;
    if len == 0 {
        return Ok(Vec::new());
    }
    let mut input = syscalls::peek_queue(socket, len)?;
    // A read stops in front of an urgent byte, and an offset lets the next one continue there.
    while input.len() < len {
        syscalls::set_option(socket, libc::SOL_SOCKET, libc::SO_PEEK_OFF, [input.len() as u32])?;
        let rest = syscalls::peek_queue(socket, len - input.len());
        syscalls::set_option(socket, libc::SOL_SOCKET, libc::SO_PEEK_OFF, [u32::MAX])?;
        ensure!(rest.as_ref().is_ok_and(|it| !it.is_empty()), "cannot read {len} queued bytes");
        input.extend(rest?);
    }
    Ok(input)
}

/// Returns the last `len` bytes of the send queue, which must be selected.
fn peek_output(socket: &Socket, len: usize) -> Result<Vec<u8>> {
    if len == 0 {
        return Ok(Vec::new());
    }
    let capacity = len + MAX_ACKNOWLEDGED_LEN;
    let queue = syscalls::peek_queue(socket, capacity)?;
    ensure!((len..capacity).contains(&queue.len()), "cannot read {len} unacknowledged bytes");
    Ok(queue[queue.len() - len..].to_vec())
}

/// Unlike `SO_ERROR`, this leaves the error for a reader after a failed transfer.
fn has_pending_error(socket: &Socket) -> Result<bool> {
    let mut descriptors = [PollFd::new(socket.as_fd(), PollFlags::empty())];
    poll(&mut descriptors, PollTimeout::ZERO)?;
    Ok(descriptors[0].revents().is_some_and(|events| events.contains(PollFlags::POLLERR)))
}
