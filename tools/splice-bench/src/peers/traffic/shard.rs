//! The traffic of one client core.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    mem,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Result, ensure};
use quinn_proto::TransportConfig;

use super::{Endpoint, Load, Statistics, Step, client::Client};
use crate::{
    generator::{Generator, Traffic, run_traffic},
    peers::{
        message::{Kind, SCHEDULE_MESSAGE_BYTES, draw_message_len},
        population::Membership,
    },
    random::{Domain, Random},
    time::{MILLISECOND, Micros, SECOND, read_clock},
    transport::{BATCH_LEN, Closure, ConnectOptions, Network, QuicLimits, tls::SERVER_NAME},
    workload::Protocol,
};

const BULK_MESSAGE_BYTES: u32 = 32 << 10;
const BULK_WINDOW_COUNT: usize = 32;
/// Clients of one shard that connect or verify at the same time.
const VERIFY_CONCURRENCY: usize = 16;
/// Sigma of the log-normal weights of clients.
const WEIGHT_SIGMA: f64 = 1.0;
const OVERLOAD_LATENCY: Micros = 200 * MILLISECOND;
const DRAIN_TIMEOUT_S: u64 = 120;
/// A datagram that is missing this long after a step is lost, so the step's rate is too high.
const DATAGRAM_TIMEOUT: Micros = SECOND;

pub(super) struct Settings {
    pub endpoint: Arc<Endpoint>,
    pub room_size: usize,
    pub shard_count: usize,
    pub should_busy_poll: bool,
}

pub(super) struct Shard {
    settings: Settings,
    generator: Generator<Client>,
    random: Random,
}

/// One shard's part of a step.
struct StepTraffic<'a> {
    step: &'a Step,
    settings: &'a Settings,
    generator: &'a mut Generator<Client>,
    random: &'a mut Random,
    buffer: Vec<u8>,
    /// The due time of each client's next request.
    schedule: BinaryHeap<Reverse<(Micros, usize)>>,
    /// It still counts in `Step::sending_shard_count`.
    is_sending: bool,
    /// Clients that have not begun the `Verify` step.
    unverified_count: usize,
    /// The change of `Step::outstanding_count` that is not published yet.
    outstanding_delta: i64,
    statistics: Statistics,
}

impl Shard {
    pub fn new(
        settings: Settings,
        members: impl Iterator<Item = (u32, Membership)>,
        seed: u64,
    ) -> Result<Self> {
        let mut random = Random::new(seed, Domain::Peers, &[]);
        let create_client = |(number, membership)| {
            Client::new(
                number,
                membership,
                (WEIGHT_SIGMA * random.draw_normal()).exp(),
                settings.endpoint.protocol == Protocol::Udp,
            )
        };
        let mut clients: Vec<_> = members.map(create_client).collect();
        let total_weight: f64 = clients.iter().map(|client| client.weight).sum();
        clients.iter_mut().for_each(|client| client.weight /= total_weight);
        let Endpoint { addresses, ca_pem, .. } = &*settings.endpoint;
        let network = Network::new(ca_pem, addresses[0].ip(), None, build_transport_config)?;
        Ok(Self { settings, generator: Generator::new(network, clients), random })
    }

    pub fn run_step(&mut self, step: &Step) -> Result<Statistics> {
        let Self { settings, generator, random } = self;
        let mut traffic = StepTraffic {
            step,
            settings,
            random,
            buffer: Vec::new(),
            schedule: BinaryHeap::new(),
            is_sending: true,
            unverified_count: generator.connections.len(),
            generator,
            outstanding_delta: 0,
            statistics: Statistics::default(),
        };
        traffic.start_step()?;
        run_traffic(&mut traffic, None)?;
        Ok(traffic.statistics)
    }
}

impl Traffic for StepTraffic<'_> {
    type Client = Client;

    fn get_generator(&mut self) -> &mut Generator<Client> {
        self.generator
    }

    fn start_turn(&mut self) -> Result<Option<Micros>> {
        if self.step.has_failed.load(SeqCst) || self.publish_progress()? {
            return Ok(None);
        }
        self.send_due_requests()?;
        Ok(Some(if self.settings.should_busy_poll { 0 } else { read_clock() + MILLISECOND }))
    }

    fn advance_client(&mut self, index: usize) -> Result<()> {
        self.generator.update_transport(index, |client, transport, _| {
            transport.receive(client, read_clock())
        })?;
        let responses = self.generator.get_client(index).responses.drain(..);
        let (response_count, now) = (responses.len(), read_clock());
        for header in responses {
            let latency = now.saturating_sub(header.due);
            self.statistics.latency.record(latency);
            if latency > OVERLOAD_LATENCY {
                self.step.is_overloaded.store(true, SeqCst);
            }
            if now < self.step.end {
                self.statistics.completed_count += 1;
                self.statistics.completed_bytes += u64::from(header.len);
            }
        }
        self.flush_client(index)?;
        self.statistics.message_count += response_count as u64;
        self.outstanding_delta -= response_count as i64;
        match response_count {
            0 => Ok(()),
            _ => self.continue_loop(index, response_count),
        }
    }
}

impl StepTraffic<'_> {
    /// Returns whether every shard has sent its requests and received every response.
    fn publish_progress(&mut self) -> Result<bool> {
        let step = self.step;
        if self.outstanding_delta != 0 {
            step.outstanding_count.fetch_add(mem::take(&mut self.outstanding_delta), SeqCst);
        }
        if self.schedule.is_empty() && mem::take(&mut self.is_sending) {
            step.sending_shard_count.fetch_sub(1, SeqCst);
        }
        if step.sending_shard_count.load(SeqCst) > 0 {
            return Ok(false);
        }
        let missing_count = step.outstanding_count.load(SeqCst);
        if self.settings.endpoint.protocol == Protocol::Udp
            && step.load != Load::Verify
            && missing_count != 0
            && read_clock() >= step.end + DATAGRAM_TIMEOUT
        {
            step.is_overloaded.store(true, SeqCst);
            return Ok(true);
        }
        ensure!(
            missing_count == 0 || read_clock() < step.end + DRAIN_TIMEOUT_S * SECOND,
            "{missing_count} messages are missing after {DRAIN_TIMEOUT_S} s"
        );
        Ok(missing_count == 0)
    }

    fn start_step(&mut self) -> Result<()> {
        let client_count = self.generator.connections.len();
        match self.step.load {
            Load::Verify => (0..VERIFY_CONCURRENCY).try_for_each(|_| self.verify_next_client()),
            Load::Reconnect | Load::Bulk => {
                std::thread::sleep(Duration::from_micros(
                    self.step.start.saturating_sub(read_clock()),
                ));
                (0..client_count).try_for_each(|index| self.continue_loop(index, BULK_WINDOW_COUNT))
            }
            _ => (0..client_count).try_for_each(|index| self.start_open_loop(index)),
        }
    }

    fn start_open_loop(&mut self, index: usize) -> Result<()> {
        let Membership { room, is_first_client, .. } = self.generator.get_client(index).membership;
        match self.step.room_schedule {
            Some(schedule) if !schedule.is_active(room) => return Ok(()),
            Some(schedule) if is_first_client => {
                let header = self.generator.get_client(index).create_header(
                    Kind::Schedule,
                    SCHEDULE_MESSAGE_BYTES,
                    0,
                );
                header.encode_with_arguments(&schedule.to_words(), &mut self.buffer);
                self.statistics.message_count += 1;
                self.flush_client(index)?;
            }
            _ => {}
        }
        let is_periodic = matches!(self.step.load, Load::Ticks(_) | Load::Game(_));
        let phase = if is_periodic { self.random.draw_fraction() } else { 1.0 };
        let delay_s = phase * self.draw_interval_s(index);
        self.schedule_request(index, self.step.start, delay_s);
        Ok(())
    }

    fn draw_interval_s(&mut self, index: usize) -> f64 {
        let mut draw_poisson =
            || self.random.draw_standard_exponential() / self.generator.get_client(index).weight;
        let shard_interval_s = match self.step.load {
            Load::Echo(rate) => draw_poisson() * 2.0 / rate,
            Load::Broadcast(rate) | Load::Chat(rate) => {
                draw_poisson() * (self.settings.room_size + 1) as f64 / rate
            }
            Load::Ticks(rate) => self.generator.connections.len() as f64 * 2.0 / rate,
            Load::Game(_) => {
                return self.step.room_schedule.expect("a game has a schedule").interval as f64
                    / 1e6;
            }
            Load::Verify | Load::Reconnect | Load::Bulk => f64::INFINITY,
        };
        shard_interval_s * self.settings.shard_count as f64
    }

    fn schedule_request(&mut self, index: usize, previous: Micros, delay_s: f64) {
        let due = previous.saturating_add((delay_s * 1e6).round() as Micros);
        if due < self.step.end {
            self.schedule.push(Reverse((due, index)));
        }
    }

    fn send_due_requests(&mut self) -> Result<()> {
        if self.step.is_overloaded.load(SeqCst) {
            self.schedule.clear();
        }
        for _ in 0..BATCH_LEN {
            let now = read_clock();
            let Some(&Reverse((due, index))) = self.schedule.peek().filter(|next| next.0.0 < now)
            else {
                break;
            };
            self.schedule.pop();
            let kind = match self.step.load {
                Load::Broadcast(_) => Kind::Broadcast,
                Load::Ticks(_) if self.generator.get_client(index).membership.is_first_member => {
                    Kind::Tick
                }
                Load::Ticks(_) | Load::Chat(_) | Load::Game(_) => Kind::Input,
                _ => Kind::Echo,
            };
            self.statistics.scheduling_lag.record(now - due);
            self.send_request(index, kind, due)?;
            let delay_s = self.draw_interval_s(index);
            self.schedule_request(index, due, delay_s);
        }
        Ok(())
    }

    fn send_request(&mut self, index: usize, kind: Kind, due: Micros) -> Result<()> {
        self.outstanding_delta += match kind {
            Kind::Input | Kind::Schedule => 0,
            Kind::Echo => 1,
            Kind::Tick | Kind::Broadcast => self.settings.room_size as i64,
        };
        self.statistics.message_count += 1;
        let len = draw_message_len(self.random);
        self.generator
            .get_client(index)
            .create_header(kind, len, due)
            .encode_message(&mut self.buffer);
        self.flush_client(index)
    }

    /// Sends the contents of `self.buffer` from the client `index`, and sets that client's timer.
    fn flush_client(&mut self, index: usize) -> Result<()> {
        let now = read_clock();
        let deadline = self.generator.send_data(index, &self.buffer, now)?;
        self.buffer.clear();
        self.generator.schedule_timer(index, deadline, now);
        Ok(())
    }

    /// Sends what a closed loop sends after `response_count` responses.
    fn continue_loop(&mut self, index: usize, response_count: usize) -> Result<()> {
        let now = read_clock();
        match self.step.load {
            Load::Verify => self.verify_next_client(),
            Load::Reconnect if now < self.step.end => {
                self.connect_client(index)?;
                self.send_request(index, Kind::Echo, now)
            }
            Load::Bulk if now < self.step.end => {
                self.outstanding_delta += response_count as i64;
                for _ in 0..response_count {
                    let header = self.generator.get_client(index).create_header(
                        Kind::Echo,
                        BULK_MESSAGE_BYTES,
                        now,
                    );
                    header.encode_message(&mut self.buffer);
                }
                self.flush_client(index)
            }
            _ => Ok(()),
        }
    }

    fn verify_next_client(&mut self) -> Result<()> {
        let Some(index) = self.unverified_count.checked_sub(1) else { return Ok(()) };
        self.unverified_count = index;
        if !self.generator.is_connected(index) {
            self.connect_client(index)?;
        }
        self.send_request(index, Kind::Echo, read_clock())
    }

    /// Closes the client's previous connection cleanly, if there is one, and starts a new one.
    fn connect_client(&mut self, index: usize) -> Result<()> {
        let Endpoint { addresses, protocol, .. } = &*self.settings.endpoint;
        if self.generator.is_connected(index) && *protocol != Protocol::Quic {
            self.generator.finish_output(index)?;
        }
        self.generator.close_transport(index, &Closure::Complete);
        let client = self.generator.get_client(index);
        client.reset_sequences();
        let address = addresses[client.membership.service_index];
        let options = ConnectOptions::new(address, SERVER_NAME, *protocol);
        self.generator.open_transport(index, options, self.random)
    }
}

/// Returns quinn's defaults without an idle timeout, since clients do not run between steps.
fn build_transport_config(_: QuicLimits) -> TransportConfig {
    let mut config = TransportConfig::default();
    config.max_idle_timeout(None);
    config
}
