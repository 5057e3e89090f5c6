//! Load steps and the search for the highest rate within the latency limit.

use std::{fmt, sync::atomic::Ordering::Relaxed, thread, time::Duration};

use crate::{
    system::{get_cpu_microseconds, get_segment_count, pin_thread},
    topology::Topology,
};

const P99_LIMIT_MS: f64 = 10.0;
const SEARCH_RANGE: (f64, f64) = (15_000.0, 200_000.0);
/// Resolves the rate to 4%.
const BISECTION_COUNT: usize = 6;

/// The result of one step. CPU times and packets are per echoed message.
pub struct Step {
    rate: f64,
    p50_ms: f64,
    p99_ms: f64,
    frames_per_write: f64,
    link_packets: f64,
    gateway_cpu_us: f64,
    host_cpu_us: f64,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.0}k/s p50={:.2} p99={:.1} frames={:.2} packets={:.2} gateway={:.1} hosts={:.1}",
            self.rate / 1e3,
            self.p50_ms,
            self.p99_ms,
            self.frames_per_write,
            self.link_packets,
            self.gateway_cpu_us,
            self.host_cpu_us,
        )
    }
}

pub fn measure_step(topology: &mut Topology, rate: f64, duration: Duration) -> Step {
    let before = read_counters(topology);
    let mut latencies: Vec<_> = thread::scope(|scope| {
        let mut threads = Vec::new();
        for (generator, cpu) in &mut topology.generators {
            threads.push(scope.spawn(move || {
                pin_thread(&[*cpu]);
                generator.run_step(rate, duration)
            }));
        }
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let after = read_counters(topology);
    let [frames, link_writes, link_packets, gateway_cpu_us, host_cpu_us] =
        std::array::from_fn(|index| (after[index] - before[index]) / latencies.len() as f64);
    latencies.sort_unstable();
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
    let frames_per_write = frames / link_writes;
    Step { rate, p50_ms, p99_ms, frames_per_write, link_packets, gateway_cpu_us, host_cpu_us }
}

/// Returns the fastest step within [`P99_LIMIT_MS`]. Each rate gets two attempts, because one
/// pause of the machine would otherwise discard the upper half of the range.
pub fn find_capacity(topology: &mut Topology, duration: Duration) -> Option<Step> {
    let ((mut low_rate, mut high_rate), mut fastest_step) = (SEARCH_RANGE, None);
    for _ in 0..BISECTION_COUNT {
        let rate = (low_rate * high_rate).sqrt();
        let mut attempts = (0..2).map(|_| measure_step(topology, rate, duration));
        match attempts.find(|step| step.p99_ms <= P99_LIMIT_MS) {
            Some(step) => (low_rate, fastest_step) = (rate, Some(step)),
            None => high_rate = rate,
        }
    }
    fastest_step
}

fn read_counters(topology: &Topology) -> [f64; 5] {
    [
        topology.counters.frame_count.load(Relaxed) as f64,
        topology.counters.link_write_count.load(Relaxed) as f64,
        topology.link_sockets.iter().map(get_segment_count).sum(),
        get_cpu_microseconds(&topology.gateway_thread),
        topology.host_threads.iter().map(get_cpu_microseconds).sum(),
    ]
}
