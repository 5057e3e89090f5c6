//! An event loop of clients that connect, verify an echo, and retry after a failure.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    client::build_transport_config,
    random::{Domain, Random},
    telemetry::Histogram,
    time::{Interval, MILLISECOND, Micros, NEVER, TimerQueue},
    transport::{AnyTransport, BATCH_LEN, Closure, ConnectOptions, Input, Network, NetworkPath},
    workload::Protocol,
};

pub const ALPN: &str = "wave";
const ECHO_INTERVAL: Micros = 100 * MILLISECOND;
const MAX_POLL_TIME: Micros = 10 * MILLISECOND;
const FIRST_SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 0);

/// What a client does after each echo.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Behavior {
    Leave,
    Reconnect,
    Stay,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Load {
    pub address: SocketAddr,
    pub ca_pem: String,
    pub protocol: Protocol,
    pub behavior: Behavior,
    pub client_count: usize,
    pub source_count: u32,
    pub is_resuming: bool,
    pub round_trip: Micros,
    /// The mean delay after a failure.
    pub backoff: Micros,
    pub attempt_timeout: Micros,
    /// When the first attempts start, on the clock of [`read_clock`].
    pub arrivals: Interval,
    /// Echoes that complete in it are recorded. Its end stops the load.
    pub window: Interval,
    pub seed: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    /// When each recorded echo completed.
    pub completion_times: Vec<Micros>,
    pub latencies: Histogram,
    pub failure_count: u64,
}

struct Client {
    transport: Option<AnyTransport>,
    /// When the next attempt or echo starts, or the current one times out.
    due_time: Micros,
    timer: Micros,
    echo: Echo,
    was_served: bool,
}

/// Verifies the answer to a request, which is its start time.
#[derive(Default)]
struct Echo {
    start_time: Option<Micros>,
    received: Vec<u8>,
}

struct Generator<'a> {
    load: &'a Load,
    network: Network,
    random: Random,
    timers: TimerQueue<usize>,
    remaining_count: usize,
    outcome: Outcome,
}

/// Returns the Unix time, which the generator processes share.
pub fn read_clock() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

/// Runs `load` until its clients have left, its window has ended or `should_stop` returns true.
pub fn run_load(load: &Load, should_stop: impl Fn() -> bool) -> Result<Outcome> {
    let mut network =
        Network::new(&load.ca_pem, load.address.ip(), Some(ALPN), build_transport_config)?;
    let mut random = Random::new(load.seed, Domain::Client, &[]);
    let create_ip = |index| Ipv4Addr::from_bits(FIRST_SOURCE_IP.to_bits() + index).into();
    network.set_source_ips((1..=load.source_count).map(create_ip).collect(), &mut random)?;
    if load.is_resuming {
        network.enable_resumption(load.client_count, ALPN)?;
    }
    let (timers, outcome, remaining_count) = (TimerQueue::default(), Outcome::default(), 0);
    let mut generator = Generator { load, network, random, timers, remaining_count, outcome };
    let mut clients: Vec<_> = (0..load.client_count).map(|key| generator.add_client(key)).collect();
    while generator.remaining_count > 0 && read_clock() < load.window.end && !should_stop() {
        let timeout = generator.timers.get_next_deadline().saturating_sub(read_clock());
        generator.network.poll_events(Duration::from_micros(timeout.min(MAX_POLL_TIME)))?;
        for (key, arrival) in generator.network.take_arrivals() {
            if let Some(transport) = &mut clients[key].transport {
                transport.get_mut().handle_arrival(arrival, read_clock());
                generator.advance_client(key, &mut clients[key])?;
            }
        }
        for _ in 0..BATCH_LEN {
            let Some((_, key)) = generator.timers.pop_expired(read_clock()) else { break };
            clients[key].timer = NEVER;
            generator.advance_client(key, &mut clients[key])?;
        }
    }
    clients.iter_mut().for_each(|client| generator.close_client(client));
    Ok(generator.outcome)
}

impl Generator<'_> {
    fn add_client(&mut self, key: usize) -> Client {
        let due_time = self.random.draw_time(self.load.arrivals);
        let mut client = Client {
            transport: None,
            due_time,
            timer: NEVER,
            echo: Echo::default(),
            was_served: false,
        };
        self.timers.set_deadline(key, &mut client.timer, due_time);
        self.remaining_count += 1;
        client
    }

    fn advance_client(&mut self, key: usize, client: &mut Client) -> Result<()> {
        let now = read_clock();
        if client.echo.start_time.is_none() && client.due_time <= now {
            self.start_echo(key, client, now)?;
        }
        let Some(transport) = &mut client.transport else { return Ok(()) };
        let result = transport.update(|transport| {
            transport.receive(&mut client.echo, now)?;
            transport.transmit(&mut self.network, now)
        });
        let mut deadline = *result.as_ref().unwrap_or(&NEVER);
        if let Some(start_time) = client.echo.take_if_complete()? {
            self.finish_echo(client, start_time, now);
        } else if result.is_err() || client.due_time <= now {
            // A client that stays is established only after its first echo.
            self.outcome.failure_count +=
                u64::from(client.was_served || self.load.behavior != Behavior::Stay);
            self.close_client(client);
            client.due_time =
                now + self.load.backoff / 2 + self.random.draw_below(self.load.backoff);
        }
        deadline = client.transport.as_ref().map_or(NEVER, |_| deadline).min(client.due_time);
        self.timers.set_deadline(key, &mut client.timer, deadline);
        Ok(())
    }

    fn start_echo(&mut self, key: usize, client: &mut Client, now: Micros) -> Result<()> {
        let Load { address, protocol, round_trip, attempt_timeout, .. } = *self.load;
        let mut transport = match client.transport.take() {
            Some(transport) => transport,
            None => {
                let options = ConnectOptions {
                    address,
                    // rustls keeps a client's ticket under this name.
                    server_name: &format!("client-{key}.localhost"),
                    protocol,
                    receive_window: None,
                    quic_stream_count: 1,
                    has_own_streams: false,
                    path: (round_trip > 0).then(|| NetworkPath::from_round_trip(round_trip)),
                    close_start: NEVER,
                };
                AnyTransport::connect(options, key, &mut self.network, &mut self.random)?
            }
        };
        transport.get_mut().write_stream(0, &now.to_be_bytes());
        (client.transport, client.echo.start_time) = (Some(transport), Some(now));
        client.due_time = now + attempt_timeout;
        Ok(())
    }

    fn finish_echo(&mut self, client: &mut Client, start_time: Micros, now: Micros) {
        client.was_served = true;
        if self.load.window.contains(now) {
            self.outcome.completion_times.push(now);
            self.outcome.latencies.record(now - start_time);
        }
        if self.load.behavior != Behavior::Stay {
            self.close_client(client);
        }
        self.remaining_count -= usize::from(self.load.behavior == Behavior::Leave);
        client.due_time = match self.load.behavior {
            Behavior::Leave => NEVER,
            Behavior::Reconnect => now,
            Behavior::Stay => now + self.random.draw_below(2 * ECHO_INTERVAL),
        };
    }

    fn close_client(&mut self, client: &mut Client) {
        client.echo = Echo::default();
        if let Some(transport) = client.transport.take() {
            transport.close(&Closure::Abort, &mut self.network);
        }
    }
}

impl Echo {
    /// Returns the start time of a request whose answer is complete. Fails on a wrong byte.
    fn take_if_complete(&mut self) -> Result<Option<Micros>> {
        let expected = self.start_time.map_or(Vec::new(), |time| time.to_be_bytes().into());
        ensure!(expected.starts_with(&self.received), "{expected:?} echoed as {:?}", self.received);
        Ok((expected == self.received).then(|| std::mem::take(self).start_time).flatten())
    }
}

impl Input for Echo {
    fn handle_stream_data(&mut self, _index: usize, data: Option<&[u8]>) -> Result<(), Closure> {
        self.received.extend(data.ok_or_else(|| Closure::from_error("the end of the stream"))?);
        Ok(())
    }
}

#[test]
fn echo_is_complete_only_with_the_bytes_of_its_request() {
    let create_echo = |received: &[u8]| Echo { start_time: Some(1), received: received.into() };
    assert_eq!(create_echo(&[0; 7]).take_if_complete().unwrap(), None);
    assert_eq!(create_echo(&1_u64.to_be_bytes()).take_if_complete().unwrap(), Some(1));
    assert!(create_echo(&[0; 8]).take_if_complete().is_err());
}
