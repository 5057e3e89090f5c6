//! The figures of `bench wave`.

use std::{hint::black_box, time::Instant};

use anyhow::{Context, Result, ensure};
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::{
    SignatureScheme,
    crypto::aws_lc_rs::{kx_group::X25519, sign::any_supported_type},
};
use serde::Serialize;

use super::traffic::{Load, Outcome};
use crate::{
    telemetry::Percentiles,
    time::{Micros, SECOND},
};

const ROOFLINE_ROUND_COUNT: usize = 10;
const ROOFLINE_ROUND_LEN: u32 = 200;
/// The length of what a TLS 1.3 server signs, with SHA-256.
const SIGNED_LEN: usize = 130;

#[derive(Serialize)]
pub struct Report {
    pub rate: HandshakeRate,
    pub wave: Option<Wave>,
}

/// A connection includes its stream to the service, one echo and its close.
#[derive(Serialize)]
pub struct HandshakeRate {
    connections_per_s: f64,
    connections_per_cpu_s: f64,
    /// If a connection cost only X25519 and, unless it resumes, an ECDSA P-256 signature.
    roofline_per_cpu_s: f64,
}

#[derive(Serialize)]
pub struct Wave {
    client_count: usize,
    served_count: usize,
    failed_attempt_count: u64,
    /// From the first arrival to the last echo.
    duration_s: f64,
    /// The rate at which the first 99% were served, over the handshake rate.
    goodput_ratio: f64,
    served_by_second: Vec<usize>,
    tls: Established,
    quic: Established,
}

/// The echoes of established clients.
#[derive(Serialize)]
struct Established {
    before: Percentiles,
    during: Percentiles,
    failure_count: u64,
}

impl HandshakeRate {
    pub fn new(
        outcome: &Outcome,
        duration: Micros,
        cpu_time: Micros,
        is_resuming: bool,
    ) -> Result<Self> {
        let count = outcome.completion_times.len();
        ensure!(count > 0, "no client connected, and {} attempts failed", outcome.failure_count);
        Ok(Self {
            connections_per_s: count as f64 / to_seconds(duration),
            connections_per_cpu_s: count as f64 / to_seconds(cpu_time),
            roofline_per_cpu_s: measure_roofline(is_resuming)?,
        })
    }
}

impl Wave {
    /// `established` has the outcomes before and during the wave, of TLS and then of QUIC clients.
    pub fn new(
        load: &Load,
        outcome: Outcome,
        rate: &HandshakeRate,
        established: &[[Outcome; 2]; 2],
    ) -> Self {
        let Outcome { mut completion_times, failure_count, .. } = outcome;
        completion_times.sort_unstable();
        let get_duration_s = |count: usize| {
            to_seconds(
                completion_times.get(count - 1).unwrap_or(&load.window.end) - load.window.start,
            )
        };
        let mut served_by_second = Vec::new();
        for time in &completion_times {
            let second = ((time - load.window.start) / SECOND) as usize;
            served_by_second.resize(second + 1, 0);
            served_by_second[second] += 1;
        }
        let most_count = (load.client_count * 99).div_ceil(100);
        let goodput = most_count.min(completion_times.len()) as f64 / get_duration_s(most_count);
        let [tls, quic] = established.each_ref().map(|[before, during]| Established {
            before: before.latencies.get_percentiles(),
            during: during.latencies.get_percentiles(),
            failure_count: during.failure_count,
        });
        Self {
            client_count: load.client_count,
            served_count: completion_times.len(),
            failed_attempt_count: failure_count,
            duration_s: get_duration_s(load.client_count),
            goodput_ratio: goodput / rate.connections_per_s,
            served_by_second,
            tls,
            quic,
        }
    }
}

impl Report {
    pub fn print(&self, is_json: bool) -> Result<()> {
        if is_json {
            println!("{}", serde_json::to_string(self)?);
            return Ok(());
        }
        let HandshakeRate { connections_per_s, connections_per_cpu_s, roofline_per_cpu_s } =
            self.rate;
        println!(
            "{connections_per_s:.0} connections a second, {connections_per_cpu_s:.0} for each core: \
             {:.0}% of the roofline of {roofline_per_cpu_s:.0}",
            100.0 * connections_per_cpu_s / roofline_per_cpu_s
        );
        let Some(wave) = &self.wave else { return Ok(()) };
        println!(
            "{} of {} clients served in {:.1} s, at {:.0}% of that rate, after {} failed attempts",
            wave.served_count,
            wave.client_count,
            wave.duration_s,
            100.0 * wave.goodput_ratio,
            wave.failed_attempt_count
        );
        println!("  served in each second: {:?}", wave.served_by_second);
        for (name, Established { before, during, failure_count }) in
            [("TLS", &wave.tls), ("QUIC", &wave.quic)]
        {
            println!(
                "  established {name:<4} p99 {:.1} ms before, {:.1} ms during, max {:.1} ms, {failure_count} failed",
                before.p99_ms, during.p99_ms, during.max_ms
            );
        }
        Ok(())
    }
}

/// Returns how many times a second this core can do a server's public-key operations.
fn measure_roofline(is_resuming: bool) -> Result<f64> {
    let key = any_supported_type(&KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?.into())?;
    let signer = key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
    let (signer, client) = (signer.context("the key is not ECDSA P-256")?, X25519.start()?);
    let mut best_rate = 0.0_f64;
    for _ in 0..ROOFLINE_ROUND_COUNT {
        let start_time = Instant::now();
        for _ in 0..ROOFLINE_ROUND_LEN {
            black_box(X25519.start_and_complete(client.pub_key())?);
            if !is_resuming {
                black_box(signer.sign(&[0; SIGNED_LEN])?);
            }
        }
        best_rate =
            best_rate.max(f64::from(ROOFLINE_ROUND_LEN) / start_time.elapsed().as_secs_f64());
    }
    Ok(best_rate)
}

fn to_seconds(duration: Micros) -> f64 {
    duration as f64 / SECOND as f64
}
