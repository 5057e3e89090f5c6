//! Creates a socket from an exported state.

use std::{
    fs::File,
    io::{self, Write},
    net::{Ipv4Addr, Shutdown, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use libc::{IPPROTO_TCP, SOL_SOCKET, TCP_QUEUE_SEQ, TCP_REPAIR};
use socket2::{Domain, Socket, Type};
use splice_io::socket::configure_client;

use super::{
    ConnectionState, FinProgress, NegotiatedOptions, Queue, REPAIR_ON, SocketRecord, Window,
    decode_state, select_queue, set_tcp_option,
};
use crate::{
    connection_table::delete_stale_socket,
    packet::Segment,
    syscalls::{self, QueueLen, get_queue_len, get_tcp_info},
};

/// The limit on the kernel's processing of a packet from this machine.
const LOCAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// `TCP_MAXSEG` accepts no more.
const MAX_USER_MSS: u32 = 32_767;

/// Returns a non-blocking socket in repair mode. Its flow must be fenced, and its public IP local.
/// `tap` is that of the [`Steering`](crate::Steering).
pub fn import_socket(
    record: &SocketRecord,
    keepalive_interval: Duration,
    mut tap: &File,
) -> Result<Socket> {
    let state = match record {
        SocketRecord::Tcp(state) => state,
        SocketRecord::ClosedTcp { input, has_error } => {
            return create_closed_socket(input, *has_error);
        }
    };
    // The acknowledgement of one byte in front of the output gives the kernel a round-trip time.
    let placeholder: &[u8] = if state.options.timestamp.is_some() { &[0] } else { &[] };
    let socket = connect_socket(state, placeholder.len(), keepalive_interval)?;
    restore_options(&socket, &state.options)?;
    select_queue(&socket, Queue::Receive)?;
    (&socket).write_all(&state.input)?;
    restore_sent_output(&socket, state, placeholder)?;
    let is_fin_acknowledged = state.own_fin == Some(FinProgress::Acknowledged);
    let segment = Segment {
        flow: state.flow,
        sequence: state.input_end,
        acknowledgement: state.output_start.wrapping_add(is_fin_acknowledged.into()),
        is_fin: false,
        window: (state.window.snd_wnd >> state.options.window_scales.map_or(0, |it| it.0 & 15))
            as u16,
        echoed_timestamp: (state.options.get_next_timestamp())
            .map(|timestamp| timestamp.wrapping_sub(state.rtt_us.div_ceil(1000))),
    };
    tap.write_all(&segment.encode_frame()?)?;
    // Repair mode creates only established connections, so the client's FIN is replayed too.
    // It needs a segment of its own: conntrack marks a flow's first segment invalid if it has a FIN.
    if state.has_received_fin {
        tap.write_all(&Segment { is_fin: true, ..segment }.encode_frame()?)?;
    }
    Ok(socket)
}

/// Waits until the kernel has applied the segments of [`import_socket`].
pub fn wait_for_import(socket: &Socket, record: &SocketRecord) -> Result<()> {
    let Some(state) = record.get_connection() else { return Ok(()) };
    let own_fin = state.own_fin.filter(|it| *it != FinProgress::Unsent);
    let expected_len = state.sent_output.len() + usize::from(own_fin == Some(FinProgress::Sent));
    let is_applied = poll_condition(|| {
        Ok(decode_state(get_tcp_info(socket)?.tcpi_state)
            == Some((state.has_received_fin, own_fin))
            && get_queue_len(socket, QueueLen::Unacknowledged)? == expected_len)
    })?;
    let (client, public) = (state.flow.client_address, state.flow.public_address);
    ensure!(is_applied, "a firewall or reverse-path filter drops TCP from {client} to {public}");
    Ok(())
}

/// Queues the unsent output of a resumed socket. Call it once, before any other write.
///
/// After an error the connection is reset, so that its client never sees a gap.
pub fn finish_import(mut socket: &Socket, record: &SocketRecord) -> io::Result<()> {
    let Some(state) = record.get_connection() else { return Ok(()) };
    let mut finish = || {
        // The buffers are cut differently here, so `net.ipv4.tcp_notsent_lowat` could refuse a part.
        set_tcp_option(socket, libc::TCP_NOTSENT_LOWAT, i32::MAX as u32)?;
        socket.write_all(&state.unsent_output)?;
        set_tcp_option(socket, libc::TCP_NOTSENT_LOWAT, 0)?;
        if state.own_fin == Some(FinProgress::Unsent) {
            socket.shutdown(Shutdown::Write)?;
        }
        socket.set_recv_buffer_size(state.buffer_sizes.0)?;
        socket.set_send_buffer_size(state.buffer_sizes.1)?;
        set_tcp_option(socket, libc::TCP_WINDOW_CLAMP, state.window_clamp.max(1))
    };
    finish().inspect_err(|_| _ = syscalls::disconnect_socket(socket))
}

impl NegotiatedOptions {
    /// The lowest bit selects microseconds, so the exported clock may be rounded down by 1.
    fn get_next_timestamp(&self) -> Option<u32> {
        self.timestamp.map(|timestamp| timestamp.wrapping_add(2))
    }
}

fn connect_socket(
    state: &ConnectionState,
    placeholder_len: usize,
    keepalive_interval: Duration,
) -> Result<Socket> {
    let (flow, domain) = (state.flow, Domain::for_address(state.flow.public_address));
    let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
    set_tcp_option(&socket, TCP_REPAIR, REPAIR_ON)?;
    configure_client(&socket, keepalive_interval)?;
    socket.set_linger(state.linger)?;
    let output_len = state.sent_output.len() + state.unsent_output.len();
    reserve_buffer(&socket, libc::SO_RCVBUFFORCE, state.buffer_sizes.0 + state.input.len())?;
    reserve_buffer(&socket, libc::SO_SNDBUFFORCE, state.buffer_sizes.1 + output_len)?;
    select_queue(&socket, Queue::Send)?;
    set_tcp_option(
        &socket,
        TCP_QUEUE_SEQ,
        state.output_start.wrapping_sub(placeholder_len as u32),
    )?;
    select_queue(&socket, Queue::Receive)?;
    set_tcp_option(&socket, TCP_QUEUE_SEQ, state.input_end.wrapping_sub(state.input.len() as u32))?;
    // `connect` caches the segment size, and `TCP_REPAIR_OPTIONS` does not update that.
    // The call fails for a tiny size, which the option then limits anyway.
    let _ = set_tcp_option(&socket, libc::TCP_MAXSEG, state.options.mss.min(MAX_USER_MSS));
    // IPv6 does not bind an address that has only a local route. The option covers both versions.
    socket.set_freebind_v4(true)?;
    socket.bind(&flow.public_address.into())?;
    let connect = || socket.connect(&flow.client_address.into());
    match connect() {
        // A late copy of the client's SYN has reached this machine's listener.
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            delete_stale_socket(flow).with_context(|| format!("another socket has {flow:?}"))?;
            connect()
        }
        result => result,
    }?;
    Ok(socket)
}

fn restore_options(socket: &Socket, options: &NegotiatedOptions) -> io::Result<()> {
    let encode_scales = |(client, own): (u8, u8)| u32::from(client) | u32::from(own) << 16;
    // Each is a `struct tcp_repair_opt`: the kind of a TCP option, and its value.
    let entries = [
        Some([2, options.mss]),
        // Without this entry the socket would keep the scale that `connect` has chosen.
        Some([3, options.window_scales.map_or(0, encode_scales)]),
        options.has_sack.then_some([4, 0]),
        options.timestamp.map(|_| [8, 0]),
    ];
    for entry in entries.into_iter().flatten() {
        syscalls::set_option(socket, IPPROTO_TCP, libc::TCP_REPAIR_OPTIONS, entry)?;
    }
    // The client's PAWS check would reject a clock that has gone back.
    (options.get_next_timestamp())
        .map_or(Ok(()), |it| set_tcp_option(socket, libc::TCP_TIMESTAMP, it))
}

fn restore_sent_output(
    mut socket: &Socket,
    state: &ConnectionState,
    placeholder: &[u8],
) -> io::Result<()> {
    let (mut window, fin_end) = (state.window, state.input_end.wrapping_add(1));
    // The kernel rejects a window that starts after the FIN, which it has not received yet.
    if window.rcv_wup == fin_end {
        (window.rcv_wup, window.rcv_wnd) = (state.input_end, window.rcv_wnd + 1);
    }
    // The same holds for a segment that a full socket has dropped after it has updated the window.
    if window.snd_wl1.wrapping_sub(state.input_end).cast_signed() > 0 {
        window.snd_wl1 = state.input_end;
    }
    // Bytes that are written to the selected send queue count as sent, but only within the window.
    let snd_wnd = window.snd_wnd.max(state.sent_output.len() as u32 + 2);
    set_window(socket, Window { snd_wnd, max_window: window.max_window.max(snd_wnd), ..window })?;
    select_queue(socket, Queue::Send)?;
    // The placeholder needs its own segment: a partly acknowledged one gives no sample.
    socket.write_all(placeholder)?;
    socket.write_all(&state.sent_output)?;
    if matches!(state.own_fin, Some(FinProgress::Sent | FinProgress::Acknowledged)) {
        socket.shutdown(Shutdown::Write)?;
    }
    // The client would acknowledge bytes that this socket has not sent, and be ignored.
    if get_queue_len(socket, QueueLen::Unsent)? > 0 {
        return Err(io::Error::other("the kernel does not count the restored output as sent"));
    }
    set_window(socket, window)?;
    select_queue(socket, Queue::None)
}

fn set_window(socket: &Socket, window: Window) -> io::Result<()> {
    let Window { snd_wl1, snd_wnd, max_window, rcv_wnd, rcv_wup } = window;
    let fields = [snd_wl1, snd_wnd, max_window, rcv_wnd, rcv_wup];
    syscalls::set_option(socket, IPPROTO_TCP, libc::TCP_REPAIR_WINDOW, fields)
}

/// Makes space for `len` bytes and their overhead, whatever the machine's limit is.
fn reserve_buffer(
    socket: &impl std::os::fd::AsFd,
    name: libc::c_int,
    len: usize,
) -> io::Result<()> {
    syscalls::set_option(socket, SOL_SOCKET, name, [(2 * len).min(1 << 29) as u32])
}

/// Returns a loopback socket that yields `input`, and then an error or the end of the stream.
fn create_closed_socket(input: &[u8], has_error: bool) -> Result<Socket> {
    const MIN_BUFFER_SIZE: usize = 64 << 10;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    reserve_buffer(&socket, libc::SO_RCVBUFFORCE, MIN_BUFFER_SIZE + input.len())?;
    socket.connect(&listener.local_addr()?.into())?;
    let (mut peer, peer_address): (TcpStream, _) = listener.accept()?;
    ensure!(socket.local_addr()? == peer_address.into(), "{peer_address} took a loopback port");
    peer.set_nodelay(true)?;
    peer.set_write_timeout(Some(LOCAL_DELIVERY_TIMEOUT))?;
    peer.write_all(input)?;
    let has_input =
        poll_condition(|| Ok(get_queue_len(&socket, QueueLen::Unread)? == input.len()))?;
    if has_error {
        syscalls::disconnect_socket(&peer)?;
    } else {
        peer.shutdown(Shutdown::Write)?;
        socket.shutdown(Shutdown::Write)?;
    }
    let is_closed =
        poll_condition(|| Ok(decode_state(get_tcp_info(&socket)?.tcpi_state).is_none()))?;
    ensure!(has_input && is_closed, "cannot queue {} bytes of an ended connection", input.len());
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Returns whether `is_met` within [`LOCAL_DELIVERY_TIMEOUT`].
fn poll_condition(is_met: impl Fn() -> io::Result<bool>) -> io::Result<bool> {
    let deadline = Instant::now() + LOCAL_DELIVERY_TIMEOUT;
    loop {
        let is_overdue = Instant::now() >= deadline;
        match is_met()? {
            false if !is_overdue => thread::sleep(POLL_INTERVAL),
            result => return Ok(result),
        }
    }
}
