//! The clients. They keep their connections across the steps of one measurement.

mod client;
mod shard;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use shard::Shard;

use crate::{
    peers::{
        cores::{Cores, run_on_cores},
        population::Population,
        room_schedule::{RoomSchedule, get_room_weight},
    },
    random::{Domain, Random},
    telemetry::Histogram,
    time::{MILLISECOND, Micros, from_seconds, read_clock},
    workload::Protocol,
};

/// Gives every shard time to start its thread and draw its schedule.
const START_DELAY: Micros = 10 * MILLISECOND;

/// Gives every service time to receive the schedule of its rooms.
const SCHEDULE_DELAY_PER_SERVICE: Micros = 200;
const TICKS_PER_S: f64 = 30.0;

/// What the clients do during one step. A rate counts the messages that cross the proxy, in
/// either direction, per second.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Load {
    /// Every client connects if it has not yet, and echoes once. It proves that nothing was lost.
    Verify,
    /// Poisson echoes.
    Echo(f64),
    /// Poisson posts to rooms.
    Broadcast(f64),
    /// Periodic inputs and ticks.
    Ticks(f64),
    /// Services broadcast to rooms at Poisson times, and clients send their share of the posts.
    Chat(f64),
    /// Players send inputs, and services ticks, at 30 Hz. The rate sets how many rooms play.
    Game(f64),
    /// Closed loop: reconnect after each echo.
    Reconnect,
    /// Closed loop: keep a window of large echoes in flight.
    Bulk,
}

/// How clients reach the services.
pub struct Endpoint {
    /// The public address of each service.
    pub addresses: Vec<SocketAddr>,
    /// Verifies the proxy's certificate.
    pub ca_pem: String,
    pub protocol: Protocol,
}

/// The result of one step.
#[derive(Debug, Default)]
pub struct Statistics {
    /// From the scheduled time of each request to the arrival of each of its responses.
    pub latency: Histogram,
    /// From the scheduled time of each request until the generator sent it.
    pub scheduling_lag: Histogram,
    /// Responses that arrived before the end of the step.
    pub completed_count: u64,
    pub completed_bytes: u64,
    /// All messages that crossed the proxy.
    pub message_count: u64,
    pub is_overloaded: bool,
}

/// All clients, in one shard for each client core.
pub struct Shards {
    shards: Vec<(usize, Shard)>,
    population: Population,
    /// The room of each client, in ascending order.
    client_rooms: Vec<u16>,
    random: Random,
}

/// What the shards of one step share.
struct Step {
    load: Load,
    room_schedule: Option<RoomSchedule>,
    start: Micros,
    end: Micros,
    /// Requested deliveries that have not arrived. One shard receives what another requested.
    outstanding_count: AtomicI64,
    sending_shard_count: AtomicUsize,
    /// Ends the step early, before an overloaded proxy builds up a long queue.
    is_overloaded: AtomicBool,
    has_failed: AtomicBool,
}

impl Shards {
    pub fn new(
        endpoint: Endpoint,
        population: Population,
        cores: &Cores,
        seed: u64,
    ) -> Result<Self> {
        let (endpoint, memberships) = (Arc::new(endpoint), population.list_memberships(seed));
        let shard_count = cores.clients.len().min(memberships.len());
        let create_shard = |index: usize| {
            let members = (1..).zip(memberships.iter().copied()).skip(index).step_by(shard_count);
            let settings = shard::Settings {
                endpoint: endpoint.clone(),
                room_size: population.room_size,
                shard_count,
                should_busy_poll: cores.can_busy_poll(),
            };
            Ok((cores.clients[index], Shard::new(settings, members, seed << 16 | index as u64)?))
        };
        Ok(Self {
            shards: (0..shard_count).map(create_shard).collect::<Result<_>>()?,
            population,
            client_rooms: memberships.iter().map(|membership| membership.room).collect(),
            random: Random::new(seed, Domain::Session, &[]),
        })
    }

    /// Applies `load` for `duration`, and then waits for every outstanding message.
    pub fn run_step(&mut self, load: Load, duration: Duration) -> Result<Statistics> {
        let duration = duration.as_micros() as Micros;
        let room_schedule = self.create_room_schedule(load, duration);
        let (mut delivery_count, mut delay) = (0, START_DELAY);
        if let Some(schedule) = room_schedule {
            delivery_count =
                self.client_rooms.iter().flat_map(|&room| schedule.list_due_times(room)).count();
            delay +=
                START_DELAY + SCHEDULE_DELAY_PER_SERVICE * self.population.service_count as u64;
        }
        let start = read_clock() + delay;
        let step = &Step {
            load,
            room_schedule: room_schedule.map(|schedule| RoomSchedule { start, ..schedule }),
            start,
            end: start + duration,
            outstanding_count: AtomicI64::new(delivery_count as i64),
            sending_shard_count: AtomicUsize::new(self.shards.len()),
            is_overloaded: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
        };
        let run_shard = |(core, shard): &mut (usize, Shard)| {
            run_on_cores(&[*core], || shard.run_step(step))
                .inspect_err(|_| step.has_failed.store(true, SeqCst))
        };
        thread::scope(|scope| {
            let threads: Vec<_> =
                self.shards.iter_mut().map(|shard| scope.spawn(move || run_shard(shard))).collect();
            let mut total = Statistics::default();
            for thread in threads {
                let statistics = thread.join().expect("a shard does not panic")?;
                total.latency.merge(&statistics.latency);
                total.scheduling_lag.merge(&statistics.scheduling_lag);
                total.message_count += statistics.message_count;
                total.completed_count += statistics.completed_count;
                total.completed_bytes += statistics.completed_bytes;
            }
            total.is_overloaded = step.is_overloaded.load(SeqCst);
            Ok(total)
        })
    }

    /// Returns the schedule of `load` without its start time, if services send unprompted in it.
    fn create_room_schedule(&mut self, load: Load, duration: Micros) -> Option<RoomSchedule> {
        let (rooms, room_size) = (&self.client_rooms, self.population.room_size as f64);
        let (last_room, interval_s) = match load {
            Load::Chat(rate) => {
                let total_weight: f64 = rooms.iter().copied().map(get_room_weight).sum();
                (u16::MAX, total_weight / (rate * room_size / (room_size + 1.0)))
            }
            // Once every room plays, a higher rate shortens the interval.
            Load::Game(rate) => {
                let player_count = ((rate / 2.0 / TICKS_PER_S) as usize).clamp(1, rooms.len());
                let last_room = rooms[player_count - 1];
                (last_room, 2.0 * rooms.partition_point(|&room| room <= last_room) as f64 / rate)
            }
            _ => return None,
        };
        Some(RoomSchedule {
            start: 0,
            duration,
            interval: from_seconds(interval_s).max(1),
            active_room_count: u64::from(last_room) + 1,
            seed: self.random.draw_word(),
            is_periodic: matches!(load, Load::Game(_)),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use splice_identity::Authority;

    use super::*;
    use crate::peers::backend::SocketBackends;

    #[test]
    fn every_load_verifies_and_a_lost_backend_fails() {
        let cores = Cores::divide(1, false).unwrap();
        let cores = Cores { clients: cores.proxy.clone(), backends: cores.proxy.clone(), ..cores };
        let backends = SocketBackends::start(
            2,
            None,
            Ipv4Addr::LOCALHOST,
            false,
            cores.can_busy_poll(),
            &cores,
        )
        .unwrap();
        let ca_pem = Authority::create_root("test").unwrap().certificate_pem().into();
        let endpoint =
            Endpoint { addresses: backends.addresses.clone(), ca_pem, protocol: Protocol::Tcp };
        let population = Population {
            service_count: 2,
            connection_count: 8,
            room_size: 4,
            zipf: 0.0,
            gateway_count: 1,
        };
        let mut shards = Shards::new(endpoint, population, &cores, 1).unwrap();
        let (rate, duration) = (20_000.0, Duration::from_millis(50));
        for load in [
            Load::Verify,
            Load::Echo(rate),
            Load::Broadcast(rate),
            Load::Ticks(rate),
            Load::Chat(rate),
            Load::Game(rate),
            Load::Bulk,
            Load::Reconnect,
        ] {
            let Statistics { message_count, is_overloaded, .. } =
                shards.run_step(load, duration).unwrap();
            if !is_overloaded && !matches!(load, Load::Verify | Load::Bulk | Load::Reconnect) {
                assert!((800..1200).contains(&message_count), "{message_count} in {load:?}");
            }
        }
        drop(backends);
        assert!(shards.run_step(Load::Verify, duration).is_err());
    }
}
