//! The verdict on each run of a capacity search, and the search's result.

use std::fmt;

use serde::Serialize;

use crate::{report::RunReport, workload::Size};

/// From this share of their cores on, a long stall is attributed to the gateways.
const MIN_SATURATED_UTILIZATION: f64 = 0.85;

/// Why a multiple is too large.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The stall was too long, and the gateways' cores were full.
    GatewayCpu,
    /// The stall was too long, although the gateways' cores had idle time.
    Stall,
    /// The run was invalid, so the capacity may be higher.
    Generator,
    Gate,
    /// No larger multiple was tried.
    MaxRuns,
}

/// One run at one multiple.
#[derive(Debug, Clone, Serialize)]
pub struct Step {
    pub multiple: f64,
    pub connections_per_gateway_core: f64,
    /// Messages a second that clients sent or received.
    pub messages_per_gateway_core: f64,
    pub stall_p99_ms: f64,
    /// The gateways' CPU time, as a share of their cores' time.
    pub gateway_utilization: Option<f64>,
    pub gateway_cpu_us_per_message: Option<f64>,
    pub instance_cpu_us_per_message: Option<f64>,
    pub link_packets_per_message: Option<f64>,
    /// `None` if the run passed.
    pub limit: Option<Limit>,
    /// The failed gates, and the reasons why the run is invalid.
    pub failures: Vec<String>,
}

/// The document that `bench capacity --json` prints. The figures are the largest passing step's.
#[derive(Debug, Serialize)]
pub struct CapacityReport {
    pub gateway_cores: usize,
    pub multiple: f64,
    pub connections_per_gateway_core: f64,
    pub messages_per_gateway_core: f64,
    pub instance_cpu_us_per_message: Option<f64>,
    /// The limit of the next larger multiple.
    pub limited_by: Limit,
    pub steps: Vec<Step>,
}

impl Step {
    pub fn new(
        multiple: f64,
        size: &Size,
        core_count: usize,
        run: &RunReport,
        max_stall_ms: f64,
    ) -> Self {
        let (figures, core_count) = (run.figures, core_count as f64);
        let message_count = run.driver.traffic.measured_message_count as f64;
        let messages_per_gateway_core = message_count / size.duration_s / core_count;
        let cost_us = figures.gateway_cpu_us_per_message;
        let gateway_utilization = cost_us.map(|cost_us| cost_us * messages_per_gateway_core / 1e6);
        let is_saturated = gateway_utilization >= Some(MIN_SATURATED_UTILIZATION);
        let is_late = figures.stall_p99_ms > max_stall_ms;
        let limit = [
            (is_late && is_saturated, Limit::GatewayCpu),
            (!run.has_passed_gates(), Limit::Gate),
            (!run.invalid_reasons.is_empty(), Limit::Generator),
            (is_late, Limit::Stall),
        ];
        let gate_failures = run.gates.iter().flat_map(|gate| {
            gate.failures.iter().map(|failure| format!("{}: {failure}", gate.name))
        });
        Self {
            multiple,
            connections_per_gateway_core: size.connections as f64 / core_count,
            messages_per_gateway_core,
            stall_p99_ms: figures.stall_p99_ms,
            gateway_utilization,
            gateway_cpu_us_per_message: cost_us,
            instance_cpu_us_per_message: figures.instance_cpu_us_per_message,
            link_packets_per_message: figures.link_packets_per_message,
            limit: limit.into_iter().find_map(|(applies, limit)| applies.then_some(limit)),
            failures: gate_failures.chain(run.invalid_reasons.iter().cloned()).collect(),
        }
    }
}

impl CapacityReport {
    /// The counts are 0 if none of `steps` passed.
    pub fn new(gateway_cores: usize, steps: Vec<Step>) -> Self {
        let compare_multiples = |a: &&Step, b: &&Step| a.multiple.total_cmp(&b.multiple);
        let best = steps.iter().filter(|step| step.limit.is_none()).max_by(compare_multiples);
        let multiple = best.map_or(0.0, |step| step.multiple);
        let larger_steps = steps.iter().filter(|step| step.multiple > multiple);
        let limit = larger_steps.min_by(compare_multiples).and_then(|step| step.limit);
        Self {
            gateway_cores,
            multiple,
            connections_per_gateway_core: best.map_or(0.0, |it| it.connections_per_gateway_core),
            messages_per_gateway_core: best.map_or(0.0, |it| it.messages_per_gateway_core),
            instance_cpu_us_per_message: best.and_then(|it| it.instance_cpu_us_per_message),
            limited_by: limit.unwrap_or(Limit::MaxRuns),
            steps,
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{:.3}x: {:.0} connections and {:.0} messages/s per core, {:.0}% busy, stall p99 {:.1} ms: ",
            self.multiple,
            self.connections_per_gateway_core,
            self.messages_per_gateway_core,
            100.0 * self.gateway_utilization.unwrap_or(f64::NAN),
            self.stall_p99_ms,
        )?;
        match self.limit {
            Some(limit) => write!(formatter, "missed ({limit})")?,
            None => write!(formatter, "passed")?,
        }
        self.failures.iter().try_for_each(|failure| write!(formatter, "\n  {failure}"))
    }
}

impl fmt::Display for CapacityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "Capacity: {:.0} connections and {:.0} messages/s on each of {} gateway cores, limited by {}",
            self.connections_per_gateway_core,
            self.messages_per_gateway_core,
            self.gateway_cores,
            self.limited_by,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_step(multiple: f64, limit: Option<Limit>) -> Step {
        Step {
            multiple,
            connections_per_gateway_core: 1000.0 * multiple,
            messages_per_gateway_core: 0.0,
            stall_p99_ms: 0.0,
            gateway_utilization: None,
            gateway_cpu_us_per_message: None,
            instance_cpu_us_per_message: None,
            link_packets_per_message: None,
            limit,
            failures: Vec::new(),
        }
    }

    #[test]
    fn result_is_the_largest_pass_with_the_limit_of_the_next_multiple() {
        let results = [
            (1.0, Some(Limit::Stall)),
            (1.0, None),
            (2.0, Some(Limit::Gate)),
            (1.5, None),
            (1.75, Some(Limit::GatewayCpu)),
        ];
        for (step_count, expected) in [
            (1, (0.0, Limit::Stall)),
            (2, (1000.0, Limit::MaxRuns)),
            (5, (1500.0, Limit::GatewayCpu)),
        ] {
            let steps = results[..step_count].iter().map(|it| create_step(it.0, it.1));
            let report = CapacityReport::new(1, steps.collect());
            assert_eq!((report.connections_per_gateway_core, report.limited_by), expected);
        }
    }
}
