//! Open-loop Poisson echo clients that check every byte.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rand::{distr::weighted::WeightedIndex, prelude::*};
use splice_io::Stream;

use crate::event_loop::EventLoop;

const MESSAGE_LEN: usize = 128;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// The messages of one client that await their echo.
#[derive(Default)]
struct InFlight {
    expected_bytes: VecDeque<u8>,
    scheduled_times: VecDeque<Instant>,
}

impl InFlight {
    fn check_echo(&mut self, data: &[u8], latencies: &mut Vec<Duration>) {
        let is_expected = self.expected_bytes.make_contiguous().starts_with(data);
        assert!(is_expected, "echo of {} bytes differs from the bytes sent", data.len());
        self.expected_bytes.drain(..data.len());
        let complete_count =
            self.scheduled_times.len() - self.expected_bytes.len().div_ceil(MESSAGE_LEN);
        latencies.extend(self.scheduled_times.drain(..complete_count).map(|time| time.elapsed()));
    }
}

pub struct Generator {
    event_loop: EventLoop,
    in_flight: Vec<InFlight>,
    shares: WeightedIndex<f64>,
    rng: SmallRng,
}

impl Generator {
    /// Each of `clients` comes with its share of the traffic of all generators.
    pub fn new(clients: Vec<(Stream, f64)>, seed: u64) -> Self {
        let (streams, shares): (Vec<_>, Vec<_>) = clients.into_iter().unzip();
        Self {
            in_flight: streams.iter().map(|_| InFlight::default()).collect(),
            event_loop: EventLoop::new(streams),
            shares: WeightedIndex::new(shares).unwrap(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Sends its share of `total_rate` messages a second for `duration` and waits for every echo.
    /// Returns the latencies, which count from the scheduled send times.
    pub fn run_step(&mut self, total_rate: f64, duration: Duration) -> Vec<Duration> {
        let rate = total_rate * self.shares.total_weight();
        let mut next_time = Instant::now();
        let end_time = next_time + duration;
        let (mut sent_count, mut latencies) = (0, Vec::new());
        while next_time < end_time || latencies.len() < sent_count {
            let (now, missing_count) = (Instant::now(), sent_count - latencies.len());
            assert!(now < end_time + DRAIN_TIMEOUT, "{missing_count} echoes are missing");
            while next_time < now.min(end_time) {
                let index = self.shares.sample(&mut self.rng);
                let mut message = [0; MESSAGE_LEN];
                self.rng.fill_bytes(&mut message);
                self.event_loop.outputs.get_buffer(index).extend_from_slice(&message);
                self.in_flight[index].expected_bytes.extend(&message);
                self.in_flight[index].scheduled_times.push_back(next_time);
                sent_count += 1;
                let interval = -(1.0 - self.rng.random::<f64>()).ln() / rate;
                next_time += Duration::from_secs_f64(interval);
            }
            self.event_loop.write_streams(|_| {});
            self.event_loop.read_streams(Some(Duration::ZERO), |index, data, _| {
                self.in_flight[index].check_echo(data, &mut latencies);
            });
        }
        latencies
    }
}

#[test]
#[should_panic(expected = "differs from the bytes sent")]
fn altered_echo_fails_the_check() {
    let mut in_flight = InFlight { expected_bytes: [1, 2, 3].into(), ..InFlight::default() };
    in_flight.check_echo(&[1, 2, 4], &mut Vec::new());
}
