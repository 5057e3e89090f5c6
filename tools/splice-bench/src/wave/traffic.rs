//! The traffic of clients that connect, verify an echo, and retry after a failure.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    client::build_transport_config,
    generator::{Connection, Generator, Traffic, run_traffic},
    random::{Domain, Random},
    telemetry::Histogram,
    time::{Interval, MILLISECOND, Micros, NEVER, read_clock},
    transport::{Closure, ConnectOptions, Input, Network, NetworkPath},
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
    /// When the next attempt or echo starts, or the current one times out.
    due_time: Micros,
    echo: Echo,
    was_served: bool,
}

/// Verifies the answer to a request, which is its start time.
#[derive(Default)]
struct Echo {
    start_time: Option<Micros>,
    received: Vec<u8>,
}

struct WaveTraffic<'a> {
    load: &'a Load,
    should_stop: &'a dyn Fn() -> bool,
    generator: Generator<Client>,
    random: Random,
    remaining_count: usize,
    outcome: Outcome,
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
    let create_client = |_| Client {
        due_time: random.draw_time(load.arrivals),
        echo: Echo::default(),
        was_served: false,
    };
    let mut generator = Generator::new(network, (0..load.client_count).map(create_client));
    for key in 0..load.client_count {
        let due_time = generator.get_client(key).due_time;
        generator.schedule_timer(key, due_time, 0);
    }
    let (should_stop, remaining_count, outcome) =
        (&should_stop, load.client_count, Outcome::default());
    let mut traffic =
        WaveTraffic { load, should_stop, generator, random, remaining_count, outcome };
    run_traffic(&mut traffic, None)?;
    (0..load.client_count)
        .for_each(|key| _ = traffic.generator.close_transport(key, &Closure::Abort));
    Ok(traffic.outcome)
}

impl Traffic for WaveTraffic<'_> {
    type Client = Client;

    fn get_generator(&mut self) -> &mut Generator<Client> {
        &mut self.generator
    }

    fn start_turn(&mut self) -> Result<Option<Micros>> {
        let now = read_clock();
        let is_running = self.remaining_count > 0 && now < self.load.window.end;
        Ok((is_running && !(self.should_stop)()).then_some(now + MAX_POLL_TIME))
    }

    fn advance_client(&mut self, key: usize) -> Result<()> {
        let (now, client) = (read_clock(), self.generator.get_client(key));
        if client.echo.start_time.is_none() && client.due_time <= now {
            self.start_echo(key, now)?;
        }
        let deadline = match self.generator.is_connected(key) {
            true => self.exchange_bytes(key, now)?,
            false => NEVER,
        };
        let deadline = deadline.min(self.generator.get_client(key).due_time);
        self.generator.schedule_timer(key, deadline, now);
        Ok(())
    }
}

impl WaveTraffic<'_> {
    /// Returns the time at which the transport next has work.
    fn exchange_bytes(&mut self, key: usize, now: Micros) -> Result<Micros> {
        let result = self.generator.update_transport(key, |client, transport, network| {
            transport.receive(&mut client.echo, now)?;
            transport.transmit(network, now)
        });
        let client = self.generator.get_client(key);
        let should_close = if let Some(start_time) = client.echo.take_if_complete()? {
            self.finish_echo(key, start_time, now);
            self.load.behavior != Behavior::Stay
        } else if result.is_err() || client.due_time <= now {
            self.fail_echo(key, now);
            true
        } else {
            false
        };
        if should_close {
            self.generator.close_transport(key, &Closure::Abort);
        }
        Ok(result.ok().filter(|_| !should_close).unwrap_or(NEVER))
    }

    fn start_echo(&mut self, key: usize, now: Micros) -> Result<()> {
        let Load { address, protocol, round_trip, attempt_timeout, .. } = *self.load;
        if !self.generator.is_connected(key) {
            // rustls keeps a client's ticket under this name.
            let server_name = format!("client-{key}.localhost");
            let path = (round_trip > 0).then(|| NetworkPath::from_round_trip(round_trip));
            let options =
                ConnectOptions { path, ..ConnectOptions::new(address, &server_name, protocol) };
            self.generator.open_transport(key, options, &mut self.random)?;
        }
        let Connection { client, transport, .. } = &mut self.generator.connections[key];
        let transport = transport.as_mut().expect("the client is connected");
        transport.get_mut().write_stream(0, &now.to_be_bytes());
        (client.echo.start_time, client.due_time) = (Some(now), now + attempt_timeout);
        Ok(())
    }

    fn fail_echo(&mut self, key: usize, now: Micros) {
        let client = self.generator.get_client(key);
        // A client that stays is established only after its first echo.
        self.outcome.failure_count +=
            u64::from(client.was_served || self.load.behavior != Behavior::Stay);
        client.echo = Echo::default();
        client.due_time = now + self.load.backoff / 2 + self.random.draw_below(self.load.backoff);
    }

    fn finish_echo(&mut self, key: usize, start_time: Micros, now: Micros) {
        let client = self.generator.get_client(key);
        client.was_served = true;
        if self.load.window.contains(now) {
            self.outcome.completion_times.push(now);
            self.outcome.latencies.record(now - start_time);
        }
        self.remaining_count -= usize::from(self.load.behavior == Behavior::Leave);
        client.due_time = match self.load.behavior {
            Behavior::Leave => NEVER,
            Behavior::Reconnect => now,
            Behavior::Stay => now + self.random.draw_below(2 * ECHO_INTERVAL),
        };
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
