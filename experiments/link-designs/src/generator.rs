//! Open-loop clients. Each line on stdin, `WORKLOAD RATE DURATION_MS`, runs one step.
use crate::endpoint::{ClientConnection, ClientEndpoint};
use crate::{net::*, *};
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant},
};

const TICK_NS: u64 = 33_333_333;
const WARMUP_NS: u64 = 100_000_000;
const CLIENT_IP: [u8; 4] = [198, 18, 0, 2];
const SOCKET_COUNT: usize = 64;
static IS_OVERLOADED: AtomicBool = AtomicBool::new(false);

pub fn list_cores() -> Vec<usize> {
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sched_getaffinity(0, size_of::<libc::cpu_set_t>(), &mut set);
        (0..1024).filter(|&core| libc::CPU_ISSET(core, &set)).collect()
    }
}
pub fn pin_thread(core: usize) {
    unsafe {
        let mut set = std::mem::zeroed();
        libc::CPU_SET(core, &mut set);
        libc::sched_setaffinity(0, size_of::<libc::cpu_set_t>(), &set);
    }
}

struct QuicClient {
    connection: ClientConnection,
    stream: Option<quinn_proto::StreamId>,
    output: Vec<u8>,
    deadline: Option<Instant>,
    is_dirty: bool,
}
struct Quic {
    poll: mio::Poll,
    events: mio::Events,
    endpoint: ClientEndpoint,
    clients: Vec<QuicClient>,
    dirty_indexes: Vec<usize>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
}
impl Quic {
    fn mark_dirty(&mut self, index: usize) {
        if !std::mem::replace(&mut self.clients[index].is_dirty, true) {
            self.dirty_indexes.push(index);
        }
    }
    fn poll_input(&mut self, timeout_ns: u64, inbox: &mut Inbox) {
        inbox.bytes.clear();
        let timeout = self
            .timers
            .peek()
            .map_or(Duration::MAX, |timer| timer.0.0.saturating_duration_since(Instant::now()))
            .min(Duration::from_nanos(timeout_ns));
        let _ = self.poll.poll(&mut self.events, Some(timeout));
        let mut indexes = vec![];
        for event in self.events.iter().filter(|event| event.token().0 < SOCKET_COUNT) {
            while self.endpoint.receive_batch(event.token().0, |handle, event| {
                self.clients[handle.0].connection.quic.handle_event(event);
                indexes.push(handle.0);
            }) {}
        }
        for index in indexes {
            self.mark_dirty(index);
            let client = &mut self.clients[index];
            let Some(stream) = client.stream else { continue };
            let mut stream = client.connection.quic.recv_stream(stream);
            let (mut chunks, start) = (stream.read(true).unwrap(), inbox.bytes.len());
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                inbox.bytes.extend_from_slice(&chunk.bytes);
            }
            if inbox.bytes.len() > start {
                inbox.parts.push((index as u32, start..inbox.bytes.len()));
            }
        }
        let now = Instant::now();
        while let Some(&Reverse((deadline, index))) =
            self.timers.peek().filter(|timer| timer.0.0 <= now)
        {
            self.timers.pop();
            if self.clients[index].deadline.take_if(|armed| *armed == deadline).is_some() {
                self.clients[index].connection.quic.handle_timeout(now);
                self.mark_dirty(index);
            }
        }
    }
    fn flush_output(&mut self) {
        for index in self.dirty_indexes.drain(..) {
            let client = &mut self.clients[index];
            client.is_dirty = false;
            while let Some(event) = client.connection.quic.poll() {
                if let quinn_proto::Event::ConnectionLost { reason } = event {
                    panic!("{reason}");
                }
            }
            client.stream = client
                .stream
                .or_else(|| client.connection.quic.streams().open(quinn_proto::Dir::Bi));
            if let Some(stream) = client.stream {
                let len = client.connection.write_stream(stream, &client.output).unwrap();
                client.output.drain(..len);
            }
            let _ = self.endpoint.send_packets(&mut client.connection, Instant::now());
            if let Some(deadline) = client
                .connection
                .quic
                .poll_timeout()
                .filter(|deadline| client.deadline.is_none_or(|armed| *deadline < armed))
            {
                client.deadline = Some(deadline);
                self.timers.push(Reverse((deadline, index)));
            }
        }
    }
}
enum Transport {
    Net(Net),
    Quic(Quic),
}
impl Transport {
    fn queue_output(&mut self, index: usize, message: &[u8]) {
        match self {
            Self::Net(net) => net.queue_output(index as u32, [message, &[]]),
            Self::Quic(quic) => {
                quic.clients[index].output.extend_from_slice(message);
                quic.mark_dirty(index)
            }
        }
    }
    fn exchange_packets(&mut self, timeout_ns: u64, inbox: &mut Inbox) {
        match self {
            Self::Net(net) => {
                net.flush_output();
                net.poll_input(timeout_ns, inbox)
            }
            Self::Quic(quic) => {
                quic.flush_output();
                quic.poll_input(timeout_ns, inbox)
            }
        }
    }
}

#[derive(Default)]
struct Client {
    number: usize,
    service: usize,
    is_first: bool,
    next_input: u64,
    next_output: u64,
    partial: Vec<u8>,
}
#[derive(Clone)]
struct Step {
    workload: String,
    rate: f64,
    start_ns: u64,
    end_ns: u64,
}
#[derive(Default)]
struct Statistics {
    message_count: u64,
    latencies_us: Vec<u32>,
    lags_us: Vec<u32>,
}
struct Shard {
    transport: Transport,
    clients: Vec<Client>,
    inbox: Inbox,
    statistics: Statistics,
    window: std::ops::Range<u64>,
    outstanding_count: usize,
    input_ns: u64,
    random: Random,
}
impl Shard {
    fn send_message(&mut self, index: usize, kind: u64, due_ns: u64, arguments: [u64; 3]) {
        let client = &mut self.clients[index];
        self.transport.queue_output(
            index,
            &encode_message([
                kind,
                client.number as u64,
                client.next_output,
                due_ns,
                client.service as u64,
                arguments[0],
                arguments[1],
                arguments[2],
            ]),
        );
        client.next_output += 1;
        self.outstanding_count += (kind == ECHO) as usize;
        self.statistics.message_count += self.window.contains(&due_ns) as u64;
    }
    fn run_turn(&mut self, timeout_ns: u64) {
        self.transport.exchange_packets(timeout_ns, &mut self.inbox);
        let now = get_time_ns();
        for (index, range) in self.inbox.parts.drain(..) {
            let client = &mut self.clients[index as usize];
            self.input_ns = now;
            split_messages(&mut client.partial, &self.inbox.bytes[range], MESSAGE_LEN, |message| {
                let [kind, number, sequence, due_ns, input_latency_ns, ..] =
                    decode_message(message);
                if kind != BROADCAST {
                    assert_eq!((number, sequence), (client.number as u64, client.next_input));
                    client.next_input += 1;
                }
                self.outstanding_count -= (kind == ECHO) as usize;
                if self.window.contains(&due_ns) {
                    self.statistics.message_count += 1;
                    self.statistics
                        .latencies_us
                        .push(((now - due_ns + input_latency_ns) / 1000) as u32);
                    if now - due_ns > 150_000_000 {
                        IS_OVERLOADED.store(true, Relaxed);
                    }
                }
            });
        }
    }
    fn run_step(&mut self, step: Step, shard_count: usize) -> Statistics {
        let (client_count, service_count) = (get_setting("CLIENTS", 0), get_setting("SERVICES", 0));
        let (is_game, is_chat) = (step.workload.starts_with("game"), step.workload == "chat");
        self.window = step.start_ns + WARMUP_NS..step.end_ns;
        // Players keep 30 Hz, so the rate selects how many whole services are active.
        let active_service_count = if is_game {
            (step.rate / 60.0 * service_count as f64 / client_count as f64).round() as usize
        } else {
            service_count
        };
        let active_count =
            self.clients.partition_point(|client| client.service < active_service_count);
        let interval_ns =
            if is_chat { (client_count as f64 * 1.1e9 / step.rate) as u64 } else { TICK_NS };
        let options = (get_setting("GATEWAYS", 40) as u64) << 8
            | is_chat as u64
            | ((step.workload == "game_sync") as u64) << 1;
        let mut schedule = BinaryHeap::new();
        for index in 0..active_count {
            if self.clients[index].is_first && (is_game || is_chat) {
                self.send_message(index, START, step.start_ns, [step.end_ns, interval_ns, options]);
            }
            if is_game {
                schedule.push(Reverse((
                    step.start_ns + (self.random.draw_uniform() * TICK_NS as f64) as u64,
                    index,
                )));
            }
        }
        if !is_game {
            schedule.push(Reverse((step.start_ns, 0)));
        }
        let mean_gap_ns = shard_count as f64 * if is_chat { 11e9 } else { 2e9 } / step.rate;
        loop {
            let now = get_time_ns();
            if IS_OVERLOADED.load(Relaxed) {
                schedule.clear();
            }
            for _ in 0..64 {
                let Some(&Reverse((due_ns, index))) =
                    schedule.peek().filter(|next| next.0.0 <= now)
                else {
                    break;
                };
                schedule.pop();
                self.send_message(
                    index,
                    if is_game || is_chat { INPUT } else { ECHO },
                    due_ns,
                    [0; 3],
                );
                if self.window.contains(&due_ns) {
                    self.statistics.lags_us.push(((now - due_ns) / 1000) as u32);
                }
                let next = if is_game {
                    (due_ns + TICK_NS, index)
                } else {
                    (
                        due_ns + (self.random.draw_exponential() * mean_gap_ns) as u64,
                        (self.random.draw_uniform() * active_count as f64) as usize,
                    )
                };
                if next.0 < step.end_ns {
                    schedule.push(Reverse(next));
                }
            }
            self.run_turn(0);
            let quiet_ns = if IS_OVERLOADED.load(Relaxed) { 150_000_000 } else { 30_000_000 };
            if schedule.is_empty()
                && self.outstanding_count == 0
                && now > step.end_ns.max(self.input_ns + quiet_ns)
            {
                return std::mem::take(&mut self.statistics);
            }
            assert!(
                now < step.end_ns + 30_000_000_000,
                "{} echoes are missing",
                self.outstanding_count
            );
        }
    }
}

fn connect_shard(shard_index: usize, shard_count: usize, wake_fd: i32) -> Shard {
    let (client_count, service_count, kind) =
        (get_setting("CLIENTS", 0), get_setting("SERVICES", 0), get_text("CLIENT"));
    let get_service = |number: usize| number * service_count / client_count;
    let clients: Vec<_> = (shard_index..client_count)
        .step_by(shard_count)
        .map(|number| Client {
            number,
            service: get_service(number),
            is_first: number == 0 || get_service(number - 1) != get_service(number),
            ..Default::default()
        })
        .collect();
    let config = build_client_config(&get_text("CA_FILE"));
    let transport = if kind == "quic" {
        let poll = mio::Poll::new().unwrap();
        poll.registry()
            .register(
                &mut mio::unix::SourceFd(&wake_fd),
                mio::Token(SOCKET_COUNT),
                mio::Interest::READABLE,
            )
            .unwrap();
        let endpoint =
            ClientEndpoint::bind(CLIENT_IP.into(), poll.registry(), 0..SOCKET_COUNT).unwrap();
        Transport::Quic(Quic {
            poll,
            events: mio::Events::with_capacity(128),
            endpoint,
            clients: vec![],
            dirty_indexes: vec![],
            timers: BinaryHeap::new(),
        })
    } else {
        let mut net = Net::new();
        if kind != "tcp" {
            (0..SOCKET_COUNT).for_each(|_| _ = net.add_udp_socket((CLIENT_IP, 0)));
        }
        for (index, client) in clients.iter().enumerate() {
            if kind == "tcp" {
                net.add_peer(connect_peer(get_public_address(client.service), &config, false));
            } else {
                net.add_datagram_peer(
                    (index % SOCKET_COUNT) as u32,
                    client.number as u32,
                    PUBLIC_ADDRESS,
                    false,
                );
            }
        }
        net.start_polling(false);
        net.register_fd(wake_fd, WAKE_TOKEN);
        Transport::Net(net)
    };
    let mut shard = Shard {
        transport,
        clients,
        inbox: Inbox::default(),
        statistics: Statistics::default(),
        window: 0..0,
        outstanding_count: 0,
        input_ns: 0,
        random: Random(get_time_ns()),
    };
    for index in 0..shard.clients.len() {
        if let Transport::Quic(quic) = &mut shard.transport {
            let mut quic_config = quinn_proto::ClientConfig::new(Arc::new(
                quinn_proto::crypto::rustls::QuicClientConfig::try_from(config.clone()).unwrap(),
            ));
            let mut transport_config = quinn_proto::TransportConfig::default();
            transport_config.max_idle_timeout(None);
            quic_config.transport_config(transport_config.into());
            let mut connection = quic
                .endpoint
                .connect(
                    quic_config,
                    SocketAddr::from(get_public_address(shard.clients[index].service)),
                    "localhost",
                )
                .unwrap();
            connection.socket_index = index % SOCKET_COUNT;
            quic.clients.push(QuicClient {
                connection,
                stream: None,
                output: vec![],
                deadline: None,
                is_dirty: false,
            });
        }
        shard.send_message(index, ECHO, 1, [0; 3]);
        while shard.outstanding_count > if index + 1 == shard.clients.len() { 0 } else { 16 } {
            shard.run_turn(1_000_000);
        }
    }
    shard
}

pub fn run_generator() {
    let (cores, wake_fd) = (list_cores(), unsafe { libc::eventfd(0, 0) });
    let (shard_count, (result_sender, results)) = (cores.len(), mpsc::channel());
    let senders: Vec<_> = cores
        .into_iter()
        .enumerate()
        .map(|(shard_index, core)| {
            let ((sender, steps), result_sender) = (mpsc::channel::<Step>(), result_sender.clone());
            std::thread::spawn(move || {
                pin_thread(core);
                let mut shard = connect_shard(shard_index, shard_count, wake_fd);
                result_sender.send(Statistics::default()).unwrap();
                loop {
                    match steps.try_recv() {
                        Ok(step) => result_sender.send(shard.run_step(step, shard_count)).unwrap(),
                        Err(_) => shard.run_turn(1_000_000_000),
                    }
                }
            });
            sender
        })
        .collect();
    results.iter().take(shard_count).for_each(drop);
    println!("ready");
    for line in std::io::stdin().lines() {
        let line = line.unwrap();
        let words: Vec<_> = line.split(' ').collect();
        let (start_ns, duration_ns) =
            (get_time_ns() + 30_000_000, words[2].parse::<u64>().unwrap() * 1_000_000);
        let step = Step {
            workload: words[0].into(),
            rate: words[1].parse().unwrap(),
            start_ns,
            end_ns: start_ns + WARMUP_NS + duration_ns,
        };
        IS_OVERLOADED.store(false, Relaxed);
        senders.iter().for_each(|sender| sender.send(step.clone()).unwrap());
        unsafe { libc::eventfd_write(wake_fd, 1) };
        println!("{} {}", start_ns + WARMUP_NS, step.end_ns);
        let mut total = Statistics::default();
        for result in results.iter().take(shard_count) {
            total.message_count += result.message_count;
            total.latencies_us.extend(result.latencies_us);
            total.lags_us.extend(result.lags_us);
        }
        let get_quantile_ms = |values: &mut Vec<u32>, quantile: f64| {
            values.sort_unstable();
            values
                .get((values.len() as f64 * quantile) as usize)
                .map_or(999.0, |&value| value as f64 / 1e3)
        };
        println!(
            r#"{{"rate":{},"p50_ms":{},"p99_ms":{},"lag_p99_ms":{},"is_overloaded":{}}}"#,
            total.message_count as f64 * 1e9 / duration_ns as f64,
            get_quantile_ms(&mut total.latencies_us, 0.5),
            get_quantile_ms(&mut total.latencies_us, 0.99),
            get_quantile_ms(&mut total.lags_us, 0.99),
            IS_OVERLOADED.load(Relaxed)
        );
    }
}
