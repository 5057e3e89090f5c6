//! The event loop of one client core.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    f64::consts::TAU,
    mem,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use mio::{Events, Poll, event::Event};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use splice_io::ReadBuffer;

use super::{Endpoint, Load, Statistics, Step, client::Client};
use crate::peers::{case::Membership, message::Kind};

const MESSAGE_LENS: RangeInclusive<u32> = 64..=256;
const BULK_MESSAGE_LEN: u32 = 32 << 10;
const BULK_WINDOW_COUNT: usize = 32;
/// Clients of one shard that connect or verify at the same time.
const VERIFY_CONCURRENCY: usize = 16;
/// Sigma of the log-normal weights of clients.
const WEIGHT_SIGMA: f64 = 1.0;
const OVERLOAD_LATENCY_NS: u64 = 200_000_000;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);
const BATCH_SIZE: usize = 64;

pub(super) struct Settings {
    pub endpoint: Arc<Endpoint>,
    pub room_size: usize,
    pub shard_count: usize,
    pub should_busy_poll: bool,
}

pub(super) struct Shard {
    settings: Settings,
    poll: Poll,
    clients: Vec<Client>,
    random: SmallRng,
    buffer: ReadBuffer,
    /// Each client's next request, in nanoseconds since the start of the step.
    schedule: BinaryHeap<Reverse<(u64, usize)>>,
    /// The QUIC timers of clients.
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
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
        let mut random = SmallRng::seed_from_u64(seed);
        let create_client = |(number, membership)| {
            let normal =
                (2.0 * draw_exponential(&mut random)).sqrt() * (TAU * random.random::<f64>()).cos();
            Client::new(number, membership, (WEIGHT_SIGMA * normal).exp())
        };
        let mut clients: Vec<_> = members.map(create_client).collect();
        let total_weight: f64 = clients.iter().map(|client| client.weight).sum();
        clients.iter_mut().for_each(|client| client.weight /= total_weight);
        Ok(Self {
            settings,
            poll: Poll::new()?,
            clients,
            random,
            buffer: ReadBuffer::new(),
            schedule: BinaryHeap::new(),
            timers: BinaryHeap::new(),
            unverified_count: 0,
            outstanding_delta: 0,
            statistics: Statistics::default(),
        })
    }

    pub fn run_step(&mut self, step: &Step) -> Result<Statistics> {
        let (mut events, mut is_sending) = (Events::with_capacity(BATCH_SIZE), true);
        let timeout = Duration::from_millis(if self.settings.should_busy_poll { 0 } else { 1 });
        self.start_step(step)?;
        while !step.has_failed.load(SeqCst) {
            self.send_due_requests(step)?;
            self.poll.poll(&mut events, Some(timeout))?;
            events
                .iter()
                .try_for_each(|event| self.handle_event(event.token().0, Some(event), step))?;
            self.run_timers(step)?;
            if self.outstanding_delta != 0 {
                step.outstanding_count.fetch_add(mem::take(&mut self.outstanding_delta), SeqCst);
            }
            if self.schedule.is_empty() && mem::take(&mut is_sending) {
                step.sending_shard_count.fetch_sub(1, SeqCst);
            }
            if step.sending_shard_count.load(SeqCst) == 0 {
                let missing_count = step.outstanding_count.load(SeqCst);
                if missing_count == 0 {
                    break;
                }
                let is_in_time = step.end.elapsed() < DRAIN_TIMEOUT;
                ensure!(is_in_time, "{missing_count} messages are missing after {DRAIN_TIMEOUT:?}");
            }
        }
        Ok(mem::take(&mut self.statistics))
    }

    fn start_step(&mut self, step: &Step) -> Result<()> {
        let client_count = self.clients.len();
        match step.load {
            Load::Verify => {
                self.unverified_count = client_count;
                (0..VERIFY_CONCURRENCY).try_for_each(|_| self.verify_next_client(step))
            }
            Load::Reconnect | Load::Bulk => {
                std::thread::sleep(step.start.saturating_duration_since(Instant::now()));
                (0..client_count)
                    .try_for_each(|index| self.continue_loop(index, BULK_WINDOW_COUNT, step))
            }
            Load::Echo(_) | Load::Broadcast(_) | Load::Ticks(_) => {
                for index in 0..client_count {
                    let phase = if matches!(step.load, Load::Ticks(_)) {
                        self.random.random()
                    } else {
                        1.0
                    };
                    let due_ns = (phase * self.draw_interval_ns(index, step.load)) as u64;
                    self.schedule_request(index, due_ns, step);
                }
                Ok(())
            }
        }
    }

    fn draw_interval_ns(&mut self, index: usize, load: Load) -> f64 {
        let mut draw_poisson = || draw_exponential(&mut self.random) / self.clients[index].weight;
        let shard_interval_s = match load {
            Load::Echo(rate) => draw_poisson() * 2.0 / rate,
            Load::Broadcast(rate) => draw_poisson() * (self.settings.room_size + 1) as f64 / rate,
            Load::Ticks(rate) => self.clients.len() as f64 * 2.0 / rate,
            Load::Verify | Load::Reconnect | Load::Bulk => f64::INFINITY,
        };
        shard_interval_s * self.settings.shard_count as f64 * 1e9
    }

    fn schedule_request(&mut self, index: usize, due_ns: u64, step: &Step) {
        if Duration::from_nanos(due_ns) < step.end - step.start {
            self.schedule.push(Reverse((due_ns, index)));
        }
    }

    fn send_due_requests(&mut self, step: &Step) -> Result<()> {
        if step.is_overloaded.load(SeqCst) {
            self.schedule.clear();
        }
        for _ in 0..BATCH_SIZE {
            let now_ns = get_elapsed_ns(step);
            let Some(&Reverse((due_ns, index))) =
                self.schedule.peek().filter(|next| next.0.0 < now_ns)
            else {
                break;
            };
            self.schedule.pop();
            let kind = match step.load {
                Load::Broadcast(_) => Kind::Broadcast,
                Load::Ticks(_) if self.clients[index].membership.is_first_member => Kind::Tick,
                Load::Ticks(_) => Kind::Input,
                _ => Kind::Echo,
            };
            self.statistics.send_lag.record_sample(now_ns - due_ns);
            self.send_request(index, kind, due_ns)?;
            let interval_ns = self.draw_interval_ns(index, step.load) as u64;
            self.schedule_request(index, due_ns.saturating_add(interval_ns), step);
        }
        Ok(())
    }

    fn send_request(&mut self, index: usize, kind: Kind, scheduled_ns: u64) -> Result<()> {
        self.outstanding_delta += match kind {
            Kind::Input => 0,
            Kind::Echo => 1,
            Kind::Tick | Kind::Broadcast => self.settings.room_size as i64,
        };
        self.clients[index].send_requests(
            kind,
            self.random.random_range(MESSAGE_LENS),
            1,
            scheduled_ns,
        )?;
        self.set_timer(index);
        Ok(())
    }

    fn set_timer(&mut self, index: usize) {
        self.timers
            .extend(self.clients[index].take_deadline().map(|deadline| Reverse((deadline, index))));
    }

    fn run_timers(&mut self, step: &Step) -> Result<()> {
        for _ in 0..BATCH_SIZE {
            let Some(&Reverse((_, index))) =
                self.timers.peek().filter(|next| next.0.0 <= Instant::now())
            else {
                break;
            };
            self.timers.pop();
            self.handle_event(index, None, step)?;
        }
        Ok(())
    }

    fn handle_event(&mut self, index: usize, event: Option<&Event>, step: &Step) -> Result<()> {
        let mut response_count = 0;
        self.clients[index].handle_event(event, &mut self.buffer, |header| {
            let now_ns = get_elapsed_ns(step);
            let latency_ns = now_ns.saturating_sub(header.scheduled_ns);
            self.statistics.latency.record_sample(latency_ns);
            if latency_ns > OVERLOAD_LATENCY_NS {
                step.is_overloaded.store(true, SeqCst);
            }
            if Duration::from_nanos(now_ns) < step.end - step.start {
                self.statistics.completed_count += 1;
                self.statistics.completed_bytes += u64::from(header.len);
            }
            response_count += 1;
        })?;
        self.set_timer(index);
        self.outstanding_delta -= response_count as i64;
        if response_count == 0 { Ok(()) } else { self.continue_loop(index, response_count, step) }
    }

    /// Sends what a closed loop sends after `response_count` responses.
    fn continue_loop(&mut self, index: usize, response_count: usize, step: &Step) -> Result<()> {
        match step.load {
            Load::Verify => self.verify_next_client(step),
            Load::Reconnect if Instant::now() < step.end => {
                self.clients[index].connect(
                    &self.settings.endpoint,
                    self.poll.registry(),
                    index,
                )?;
                self.send_request(index, Kind::Echo, get_elapsed_ns(step))
            }
            Load::Bulk if Instant::now() < step.end => {
                self.outstanding_delta += response_count as i64;
                self.clients[index].send_requests(
                    Kind::Echo,
                    BULK_MESSAGE_LEN,
                    response_count,
                    get_elapsed_ns(step),
                )?;
                self.set_timer(index);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn verify_next_client(&mut self, step: &Step) -> Result<()> {
        let Some(index) = self.unverified_count.checked_sub(1) else { return Ok(()) };
        self.unverified_count = index;
        if !self.clients[index].is_connected() {
            self.clients[index].connect(&self.settings.endpoint, self.poll.registry(), index)?;
        }
        self.send_request(index, Kind::Echo, get_elapsed_ns(step))
    }
}

fn get_elapsed_ns(step: &Step) -> u64 {
    step.start.elapsed().as_nanos() as u64
}

fn draw_exponential(random: &mut SmallRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}
