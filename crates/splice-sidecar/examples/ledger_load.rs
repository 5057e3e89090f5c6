//! Loads a ledger service over TCP, checks every reply, and prints one JSON document.
//! `experiments/sidecar_comparison.py` runs it against the ledger in each language.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Read, Write},
    net::SocketAddr,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use mio::{Events, Interest, Poll, Token, net::TcpStream};
use serde_json::json;

const PROBE_COUNT: usize = 20;
/// Each tick sends on one probe, in turn, and on one other client, drawn with weight 1 / rank.
const TICK: Duration = Duration::from_micros(250);
const SETTLE_TIME: Duration = Duration::from_millis(200);
const THROUGHPUT_TIME: Duration = Duration::from_secs(2);
const THROUGHPUT_REQUESTS_IN_FLIGHT: usize = 4096;
/// With one request in each write, this program's system calls would set the throughput.
const THROUGHPUT_REQUESTS_PER_WRITE: usize = 16;

#[derive(Parser)]
struct Arguments {
    #[arg(long = "address", required = true)]
    addresses: Vec<SocketAddr>,
    #[arg(long, default_value_t = 2000)]
    connections: usize,
    #[arg(long, default_value_t = 10)]
    moves: usize,
    /// The command that moves the service once.
    #[arg(last = true, required = true)]
    move_command: Vec<String>,
}

struct Client {
    socket: TcpStream,
    input: Vec<u8>,
    /// The unanswered requests, with the times at which they were due.
    requests: VecDeque<(String, Instant)>,
    sequence: u64,
    checksum: crc32fast::Hasher,
    worst_lateness: Duration,
}

impl Client {
    fn connect(address: SocketAddr) -> Result<Self> {
        let socket = std::net::TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let (input, requests, sequence, checksum, worst_lateness) = Default::default();
        Ok(Self {
            socket: TcpStream::from_std(socket),
            input,
            requests,
            sequence,
            checksum,
            worst_lateness,
        })
    }

    /// Sends `count` requests in one write.
    fn send_requests(&mut self, count: usize, due_at: Instant) -> Result<()> {
        let requests: Vec<_> =
            (0..count).map(|_| format!("{:032x}\n", rand::random::<u128>())).collect();
        self.socket.write_all(requests.concat().as_bytes())?;
        self.requests.extend(requests.into_iter().map(|request| (request, due_at)));
        Ok(())
    }

    /// Returns the number of replies.
    fn check_replies(&mut self) -> Result<usize> {
        match self.socket.read_to_end(&mut self.input) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => bail!("the connection ended: {result:?}"),
        }
        let length = self.input.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        let first_sequence = self.sequence;
        for reply in str::from_utf8(&self.input[..length])?.split_inclusive('\n') {
            let (request, due_at) = self.requests.pop_front().context("unrequested reply")?;
            self.sequence += 1;
            self.checksum.update(request.trim_end().as_bytes());
            let prefix = format!("{} {:08x} ", self.sequence, self.checksum.clone().finalize());
            ensure!(
                reply.starts_with(&prefix) && reply.ends_with(&request),
                "wrong reply {reply:?}"
            );
            self.worst_lateness = self.worst_lateness.max(due_at.elapsed());
        }
        self.input.drain(..length);
        Ok((self.sequence - first_sequence) as usize)
    }
}

struct Load {
    poll: Poll,
    events: Events,
    /// The first [`PROBE_COUNT`] are the probes.
    clients: Vec<Client>,
}

impl Load {
    fn connect(arguments: &Arguments) -> Result<Self> {
        let (poll, mut clients) = (Poll::new()?, Vec::new());
        for &address in arguments.addresses.iter().cycle().take(arguments.connections) {
            let mut client = Client::connect(address)?;
            poll.registry().register(
                &mut client.socket,
                Token(clients.len()),
                Interest::READABLE,
            )?;
            client.send_requests(1, Instant::now())?;
            clients.push(client);
        }
        Ok(Self { poll, events: Events::with_capacity(1024), clients })
    }

    fn draw_client(&mut self) -> &mut Client {
        let rank = ((self.clients.len() - PROBE_COUNT) as f64).powf(rand::random());
        &mut self.clients[PROBE_COUNT + rank as usize - 1]
    }

    fn check_replies(&mut self) -> Result<usize> {
        self.poll.poll(&mut self.events, Some(TICK))?;
        self.events.iter().map(|event| self.clients[event.token().0].check_replies()).sum()
    }

    /// Waits for every reply, and returns each probe's worst lateness since the last call.
    fn drain_replies(&mut self) -> Result<Vec<Duration>> {
        while self.clients.iter().any(|client| !client.requests.is_empty()) {
            self.check_replies()?;
        }
        let probes = self.clients[..PROBE_COUNT].iter_mut();
        Ok(probes.map(|probe| std::mem::take(&mut probe.worst_lateness)).collect())
    }

    /// Sends on a fixed schedule from the start of `command` until shortly after its end.
    fn measure_stalls(&mut self, command: &[String]) -> Result<Vec<Duration>> {
        let mut process =
            Command::new(&command[0]).args(&command[1..]).stdout(Stdio::null()).spawn()?;
        let (mut due_at, mut tick_count) = (Instant::now(), 0);
        let mut end = due_at + SETTLE_TIME;
        while due_at < end {
            while due_at <= Instant::now() {
                self.clients[tick_count % PROBE_COUNT].send_requests(1, due_at)?;
                self.draw_client().send_requests(1, due_at)?;
                (due_at, tick_count) = (due_at + TICK, tick_count + 1);
            }
            self.check_replies()?;
            match process.try_wait()? {
                Some(status) => ensure!(status.success(), "the move ended with {status}"),
                None => end = due_at + SETTLE_TIME,
            }
        }
        self.drain_replies()
    }

    fn measure_throughput(&mut self) -> Result<f64> {
        let start = Instant::now();
        let (mut request_count, mut reply_count) = (0, 0);
        while start.elapsed() < THROUGHPUT_TIME {
            while request_count < reply_count + THROUGHPUT_REQUESTS_IN_FLIGHT {
                self.draw_client().send_requests(THROUGHPUT_REQUESTS_PER_WRITE, start)?;
                request_count += THROUGHPUT_REQUESTS_PER_WRITE;
            }
            reply_count += self.check_replies()?;
        }
        Ok(reply_count as f64 / start.elapsed().as_secs_f64())
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    splice_node::raise_descriptor_limit();
    let mut load = Load::connect(&arguments)?;
    load.drain_replies()?;
    let mut stalls = Vec::new();
    for _ in 0..arguments.moves {
        stalls.extend(load.measure_stalls(&arguments.move_command)?);
    }
    let stalls_ms: Vec<_> = stalls.iter().map(|stall| stall.as_secs_f64() * 1e3).collect();
    let requests_per_s = load.measure_throughput()?;
    load.drain_replies()?;
    println!("{}", json!({"stalls_ms": stalls_ms, "requests_per_s": requests_per_s}));
    Ok(())
}
