//! Times 160-byte sends and receives on many loopback connections, whose other ends are echoed by
//! busy-polling threads on other cores. See `journal/gateway-cost.md`.
//!
//! `ulimit -n 10000; cargo run --release -- FIRST_CORE [CONNECTION_COUNT]`

use std::{
    io::{Read, Result, Write},
    net::{TcpListener, TcpStream},
    os::fd::AsRawFd,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use io_uring::{IoUring, opcode, squeue::Entry, types::Fixed};
use mio::{Events, Interest, Poll, Token, unix::SourceFd};

const MESSAGE_LEN: usize = 160;
const BATCH_SIZE: usize = 250;
const ECHO_THREAD_COUNT: usize = 3;
const MESSAGE_COUNT: usize = 200_000;

fn main() -> Result<()> {
    let parse_argument = |index| std::env::args().nth(index)?.parse().ok();
    let (first_core, connection_count) =
        (parse_argument(1).unwrap_or(0), parse_argument(2).unwrap_or(4000));
    pin_thread(first_core)?;
    for _ in 0..3 {
        for congestion_control in ["bbr", "cubic"] {
            for uses_ring in [false, true] {
                let [send, receive] =
                    measure_costs(first_core, connection_count, congestion_control, uses_ring)?;
                println!(
                    "{congestion_control:5} io_uring={uses_ring:5} send {send:.2?} receive {receive:.2?}"
                );
            }
        }
    }
    Ok(())
}

fn measure_costs(
    first_core: usize,
    connection_count: usize,
    congestion_control: &str,
    uses_ring: bool,
) -> Result<[Duration; 2]> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    socket2::SockRef::from(&listener).set_tcp_congestion(congestion_control.as_bytes())?;
    socket2::SockRef::from(&listener).set_linger(Some(Duration::ZERO))?;
    let (mut sockets, mut peers) = (Vec::new(), Vec::new());
    for _ in 0..connection_count {
        peers.push(TcpStream::connect(listener.local_addr()?)?);
        sockets.push(listener.accept()?.0);
    }
    sockets.iter().chain(&peers).try_for_each(|socket| socket.set_nodelay(true))?;
    let (echo_count, is_done) = (&AtomicUsize::new(0), &AtomicBool::new(false));
    thread::scope(|scope| {
        for index in 0..ECHO_THREAD_COUNT {
            let peers: Vec<_> = peers.iter().skip(index).step_by(ECHO_THREAD_COUNT).collect();
            scope.spawn(move || {
                run_echo(first_core + 1 + index, &peers, echo_count, is_done).unwrap()
            });
        }
        let result = time_batches(&sockets, uses_ring, echo_count);
        is_done.store(true, SeqCst);
        result
    })
}

fn time_batches(
    sockets: &[TcpStream],
    uses_ring: bool,
    echo_count: &AtomicUsize,
) -> Result<[Duration; 2]> {
    let mut ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256)?;
    ring.submitter().register_files(&sockets.iter().map(AsRawFd::as_raw_fd).collect::<Vec<_>>())?;
    let (mut buffer, mut times) = ([0; MESSAGE_LEN], [Duration::ZERO; 2]);
    for first in (0..MESSAGE_COUNT).step_by(BATCH_SIZE) {
        // A prime stride defeats the prefetcher, as real traffic does.
        let indexes = (first..first + BATCH_SIZE).map(|number| number * 7919 % sockets.len());
        let files = indexes.clone().map(|index| Fixed(index as u32));
        let (pointer, len) = (buffer.as_mut_ptr(), MESSAGE_LEN as u32);
        let start = Instant::now();
        if uses_ring {
            submit_batch(
                &mut ring,
                files.clone().map(|file| opcode::Send::new(file, pointer, len).build()),
            )?;
        } else {
            indexes.clone().try_for_each(|index| (&sockets[index]).write_all(&buffer))?;
        }
        times[0] += start.elapsed();
        while echo_count.load(SeqCst) < first + BATCH_SIZE {}
        let start = Instant::now();
        if uses_ring {
            submit_batch(
                &mut ring,
                files.map(|file| opcode::Recv::new(file, pointer, len).build()),
            )?;
        } else {
            indexes.clone().try_for_each(|index| (&sockets[index]).read_exact(&mut buffer))?;
        }
        times[1] += start.elapsed();
    }
    Ok(times.map(|time| time / MESSAGE_COUNT as u32))
}

fn submit_batch(ring: &mut IoUring, entries: impl Iterator<Item = Entry>) -> Result<()> {
    for entry in entries {
        // SAFETY: the caller's buffer outlives this function, which waits for every completion.
        unsafe { ring.submission().push(&entry) }.expect("the ring holds one batch");
    }
    ring.submit_and_wait(BATCH_SIZE)?;
    assert!(ring.completion().all(|completion| completion.result() == MESSAGE_LEN as i32));
    Ok(())
}

fn run_echo(
    core: usize,
    sockets: &[&TcpStream],
    echo_count: &AtomicUsize,
    is_done: &AtomicBool,
) -> Result<()> {
    pin_thread(core)?;
    let (mut poll, mut events, mut buffer) =
        (Poll::new()?, Events::with_capacity(64), [0; MESSAGE_LEN]);
    for (index, socket) in sockets.iter().enumerate() {
        poll.registry().register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(index),
            Interest::READABLE,
        )?;
    }
    while !is_done.load(SeqCst) {
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for event in &events {
            let mut socket = sockets[event.token().0];
            socket.read_exact(&mut buffer)?;
            socket.write_all(&buffer)?;
            echo_count.fetch_add(1, SeqCst);
        }
    }
    Ok(())
}

fn pin_thread(core: usize) -> Result<()> {
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(core);
    Ok(rustix::thread::sched_setaffinity(None, &cores)?)
}
